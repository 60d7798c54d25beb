"""Seeded workloads: a fleet of devices, and the examples that each of them gathers."""
