"""The split server: seats, batching and the server half of every step."""
