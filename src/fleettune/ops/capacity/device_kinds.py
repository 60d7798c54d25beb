"""The devices that a plan assumes unless it is told otherwise. Made-up workloads use the same."""

MEMORY_MB = {"scanner": 1024, "tablet": 8192, "box": 24576}
LINKS = {"scanner": (80, 5), "tablet": (30, 30), "box": (5, 200)}  # round trip in ms, Mbit/s
GFLOPS = {"scanner": 10, "tablet": 30, "box": 60}  # a device computes on one core
SLOWDOWN = 10
SIZE_SPREAD = 0.5  # of the logarithm of a device's number of examples
AT_REST_MB = 64  # a device's process before it trains
