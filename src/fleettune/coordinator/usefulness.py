"""Whether two clusters are worth keeping apart, judged by losses on examples that neither has trained. No I/O.

A device *tries* the adapters of other clusters. An adapter's *transfer* is how much it lowers the device's loss from
the base model's, as a share of what its own cluster's does. Depots of one task show about 0.8, and tasks 0 to 0.6.
"""

import math
from collections.abc import Sequence
from statistics import median_low
from typing import NamedTuple

BOTH_WAYS, ONE_WAY = 0.7, 0.85
"""The least transfer for a union, if the devices of both clusters have shown it, and if only those of the smaller."""
HOPELESS, PROMISING = 0.35, 0.5
MOST_TRANSFER = 1.2
"""More is a sign of a device in the wrong cluster."""
MISLEADS = -0.1
LEAST_GAIN = 0.2
"""Nats a token. A smaller gain is no measure of another."""
READY = 200
"""Examples that a cluster must have learnt to be tried, unless it has few."""


class Losses(NamedTuple):
    """A device's mean loss under one adapter: on its examples, and with each prompt given another's answer."""

    plain: float
    mismatched: float

    @property
    def reading(self) -> float:
        """How much the adapter gains from reading the prompt."""
        return self.mismatched - self.plain


class Finding(NamedTuple):
    transfer: float
    reading: float
    own_reading: float

    @classmethod
    def of(cls, base: Losses, own: Losses, other: Losses) -> "Finding":
        gain = base.plain - own.plain
        return cls(
            min((base.plain - other.plain) / gain, MOST_TRANSFER) if gain > LEAST_GAIN else 0.0,
            other.reading,
            own.reading,
        )


def transfer(findings: Sequence[Finding], are_twins: bool) -> float:
    """The median over devices, so that no one of them decides.

    Twins share all that an adapter learns first, such as which answers there are. So it counts for nothing if the
    prompt misleads the other's adapter; nor, between known twins, until the prompt is seen to help it.
    """
    typical = Finding(*map(median_low, zip(*findings, strict=True)))
    least_reading = max(typical.own_reading / 2, LEAST_GAIN) if are_twins else MISLEADS
    return typical.transfer if typical.reading >= least_reading else min(typical.transfer, HOPELESS)


def quorum(learnt: float) -> int:
    """How many of a cluster's devices must be heard. More as it has more to lose."""
    return min(1 + 2 * int(math.log10(max(learnt / 1000, 1)) + 0.5), 7)


def why_unite(
    of_smaller: Sequence[Finding], of_larger: Sequence[Finding], quorums: tuple[int, int], are_twins: bool
) -> str | None:
    """From what each cluster's devices found of the other's adapter."""
    if len(of_smaller) < quorums[0]:
        return None
    inward = transfer(of_smaller, are_twins)
    if len(of_larger) >= quorums[1]:
        # An adapter that has had more examples gains more both at home and away. In the product, that cancels.
        both = math.sqrt(max(inward, 0) * max(transfer(of_larger, are_twins), 0))
        if both >= BOTH_WAYS:
            return f"each one's adapter gains the other's devices {both:.0%} of what their own does"
        if both <= HOPELESS:
            return None
    if len(of_smaller) > quorums[0] and inward >= ONE_WAY:
        return f"the larger one's adapter gains the smaller one's devices {inward:.0%} of what their own does"
    return None
