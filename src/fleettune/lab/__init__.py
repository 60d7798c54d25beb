"""The laboratory: the emulator, workloads, the audit, scoring and leakage. Nothing outside it imports it."""
