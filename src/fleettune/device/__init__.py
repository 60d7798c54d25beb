"""The program on a device: its examples, its fingerprint, its legs and its outbox."""
