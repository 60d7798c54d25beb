"""What an operator sees: status, report and dashboard."""
