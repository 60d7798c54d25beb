"""Attacks that measure what a server can learn of a device's text."""
