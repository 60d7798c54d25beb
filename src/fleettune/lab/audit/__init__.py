"""Checks a finished run against the promises."""
