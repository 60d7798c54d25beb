"""The turnarounds to which devices fit their passes. A turnaround lasts from a prediction to its gradient."""

DEADLINE_S = 0.3
"""A graph is held until its gradient comes, and at this turnaround the graphs of a 1B model fit on a GPU."""
SLOW_EXTRA_S = 1.0
"""A device that cannot make the deadline with one example is slow, and may take so much longer."""
SLOW_DEADLINE_S = DEADLINE_S + SLOW_EXTRA_S


def deadline_s(product_s: float) -> float:
    """Returns the deadline for a worker whose forward products take `product_s` each.

    Where engines are cores, a product can take seconds. A shorter deadline would then only make passes small.
    """
    return max(DEADLINE_S, product_s)
