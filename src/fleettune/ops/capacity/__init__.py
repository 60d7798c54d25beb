"""`fleettune plan`: where to cut the model, the limits on a night's length, and the one that binds."""
