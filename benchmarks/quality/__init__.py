"""What a night learns, and whether the morning judges it rightly."""
