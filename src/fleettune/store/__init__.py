"""All durable server state, on NATS JetStream: the log and its followers, the blobs, and the heartbeats."""
