"""Workloads, and real device processes behind emulated links and faults."""
