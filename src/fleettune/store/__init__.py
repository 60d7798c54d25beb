"""All durable server state: the ledger and the blobs, on NATS JetStream."""
