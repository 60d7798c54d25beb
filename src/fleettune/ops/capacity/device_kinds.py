"""The devices that a plan assumes unless it is told otherwise. Made-up workloads use the same."""

import math
from statistics import NormalDist

MEMORY_MB = {"scanner": 1024, "tablet": 8192, "box": 24576}
LINKS = {"scanner": (80, 5), "tablet": (30, 30), "box": (5, 200)}  # round trip in ms, Mbit/s
GFLOPS = {"scanner": 10, "tablet": 30, "box": 60}  # a device computes on one core
SLOWDOWN = 10
SIZE_SPREAD = 0.5  # of the logarithm of a device's number of examples
AT_REST_MB = 64  # a device's process before it trains


def long_day(devices: int) -> float:
    """Returns the examples of the busiest of so many devices, or of one in a hundred, over the mean."""
    logarithm = NormalDist(-(SIZE_SPREAD**2) / 2, SIZE_SPREAD).inv_cdf(min(devices / (devices + 1), 0.99))
    return max(math.exp(logarithm), 1.0)
