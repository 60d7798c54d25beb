"""`fleettune plan`: the limits on a night's length, and the one that binds."""
