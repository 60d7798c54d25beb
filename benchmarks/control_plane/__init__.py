"""What the coordinators and the ledger bear: floods, ten times the fleet, a year of nights."""
