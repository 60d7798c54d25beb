"""What `fleettune status` says of the ledger, worked out by a coordinator, which has read it already."""
