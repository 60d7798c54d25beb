"""Runs a workload on real servers and real device processes, behind emulated links and faults."""
