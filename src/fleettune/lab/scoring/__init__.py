"""What a run learnt: held-out loss, and data efficiency against pooled training."""
