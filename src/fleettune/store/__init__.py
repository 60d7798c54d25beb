"""All durable server state: the log and its followers, the blobs, and the heartbeats."""
