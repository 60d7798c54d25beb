"""Faults, malformed messages and hostile devices."""
