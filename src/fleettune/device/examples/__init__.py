"""A device's examples: reading them, and knowing which have been trained."""
