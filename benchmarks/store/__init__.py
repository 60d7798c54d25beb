"""The store's speed, and what crashes and slow disks cost it."""
