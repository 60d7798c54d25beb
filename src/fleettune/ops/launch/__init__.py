"""Starts and supervises one machine's servers from the deployment file."""
