"""A split server's arithmetic in PyTorch, for a GPU. Only `claim.py` may be imported without PyTorch."""
