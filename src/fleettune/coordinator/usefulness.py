"""Whether two clusters are worth keeping apart, judged by losses on examples that neither has trained. No I/O.

A device *tries* the adapters of other clusters. An adapter's *transfer* is how much it lowers the device's loss from
the base model's, as a share of what its own cluster's does. Depots of one task show about 0.8, and tasks 0 to 0.6.
"""

import math
from collections.abc import Sequence
from statistics import median_low
from typing import NamedTuple

BOTH_WAYS, BOTH_WAYS_IF_YOUNG, ONE_WAY = 0.62, 0.77, 0.85
"""For a union: the geometric mean of the transfers in the two directions, or one alone if the other is not known."""
HOPELESS, PROMISING = 0.35, 0.5
MISLEADS = -0.1
LEAST_GAIN = 0.2
"""Nats a token. A smaller gain is no measure of another."""
READY, GROWN, MATURE = 250, 450, 1000
"""Examples learnt before a cluster is tried (unless it has few), is no longer young, and has its word taken alone."""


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
            min((base.plain - other.plain) / gain, 1.0) if gain > LEAST_GAIN else 0.0,
            other.reading,
            own.reading,
        )


class Evidence(NamedTuple):
    """What one cluster's devices have found of another's adapter, and how much the two had learnt by then."""

    learnt: float
    other_learnt: float
    findings: dict[str, Finding]

    @property
    def best(self) -> float:
        return max((finding.transfer for finding in self.findings.values()), default=0.0)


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


def why_unite(one: Evidence, other: Evidence, are_twins: bool) -> str | None:
    """A young cluster's word alone is not enough: any adapter does as well as one that has learnt little."""
    heard = [each for each in (one, other) if len(each.findings) >= quorum(each.learnt)]
    transfers = [max(transfer([*each.findings.values()], are_twins), 0) for each in heard]
    if len(heard) == 2 and max(one.learnt, other.learnt) >= GROWN:
        enough = BOTH_WAYS if min(one.learnt, other.learnt) >= GROWN else BOTH_WAYS_IF_YOUNG
        if (both := math.sqrt(math.prod(transfers))) < enough:
            return None
        return f"each one's adapter gains the other's devices {both:.0%} of what their own does"
    if len(heard) == 1 and heard[0].learnt >= MATURE and len(heard[0].findings) > 1 and transfers[0] >= ONE_WAY:
        return f"one's adapter gains the other's devices {transfers[0]:.0%} of what their own does"
    return None
