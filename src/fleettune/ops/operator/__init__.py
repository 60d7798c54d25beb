"""The commands that act on a running deployment."""
