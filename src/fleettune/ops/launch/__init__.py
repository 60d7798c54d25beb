"""Starts and supervises one machine's servers from the cluster file."""
