"""The numbers that decide how much a night learns. `docs/learning.md` says where each comes from."""

from dataclasses import dataclass

TUNED_WIDTH = 128
"""The optimizer moves every value about as far, so the same rate moves a wider model's outputs further."""
LEGS_FOR_HALF_STRIDE = 7
TRUSTED_SHARE = 1 / 16
"""A cycle that holds this much of the night so far moves its version in full."""
SETTLED_AFTER_NIGHTS = 9
"""The rate falls from night to night until then, and no further, so that a cluster can still follow its task."""


@dataclass(frozen=True)
class Recipe:
    version_rank: int = 32
    server_rank: int = 16
    batch: int = 16
    """Examples in a step, on a device that has the memory for them."""
    leg_steps: int = 16
    """The most steps that a normal device should get in one cycle."""
    peak_rate: float = 0.009
    """At a width of 128. A model n times as wide gets an nth of it."""
    final_share: float = 0.04
    """The share of the peak rate that is left when the round's examples run out."""
    most_stride: float = 13.0
    """How many times the mean of its updates a version moves, when they are very many."""

    def rate(self, progress: float, night: int, width: int = TUNED_WIDTH) -> float:
        """The local learning rate, `progress` of the way through a cluster's examples on its `night`th night."""
        left = 1 - min(max(progress, 0.0), 1.0)
        settled = min(max(night, 1), SETTLED_AFTER_NIGHTS)
        peak = self.peak_rate * min(1.0, TUNED_WIDTH / width)
        return peak * (self.final_share + (1 - self.final_share) * left) / settled**0.5

    def stride(self, legs: float) -> float:
        """The mean of more legs holds less noise, so it can be followed further."""
        return self.most_stride * legs / (legs + LEGS_FOR_HALF_STRIDE)

    def trust(self, share: float) -> float:
        """Or the last few slow devices, with cycles to themselves, would pull the version to their own habits."""
        return min(share / TRUSTED_SHARE, 1.0) ** 0.5
