"""The contract between processes: messages, stamps, refusals and identities."""
