"""A split server's arithmetic on a GPU, in PyTorch. Only `claim.py` can be imported without it.

Many legs' positions lie end to end and share each frozen product. Besides the letters of `arrays.py`:
N counts legs, E examples, Y layers, and W is the widths of all of a layer's factors, side by side.
"""
