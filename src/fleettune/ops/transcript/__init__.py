"""What happened in a run, in formats that need none of the ledger's code: read by the console and the audit."""
