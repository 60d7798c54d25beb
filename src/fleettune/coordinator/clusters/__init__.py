"""Finds which devices do the same task."""
