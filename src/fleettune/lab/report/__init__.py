"""An emulated run's report: what the ledger says, and what only devices and the emulator know."""
