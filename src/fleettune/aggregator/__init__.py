"""Intake of updates, their merge, and the publishing of versions."""
