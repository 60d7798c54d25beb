"""Checks of a finished run: the promises, the scores, the leakage."""
