"""Decides whether a night's adapter is given to devices, and serves it."""
