"""Faults in servers, all injected from outside their code and without root."""
