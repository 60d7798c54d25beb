"""Capacity planning: the servers, bandwidth and storage that a fleet needs, and which devices finish in time."""
