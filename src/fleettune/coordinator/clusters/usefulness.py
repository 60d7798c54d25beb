"""Whether two clusters are worth keeping apart, judged by losses on examples that neither has trained. No I/O.

A device *tries* the adapters of other clusters. Two unite only if each one's adapter passes two tests on the other's
devices. Its *transfer*, what it gains over the base model as a share of what their own gains, must be large. And its
*excess*, its loss less that of their own, must be small. Losses are in nats for a whole answer.
"""

import math
from collections.abc import Sequence
from statistics import fmean, median_low
from typing import NamedTuple

TRANSFER, TRANSFER_IF_YOUNG, TRANSFER_ONE_WAY = 0.62, 0.77, 0.85
"""The least geometric mean of the two directions, or the least of one if the other is not known."""
PROMISING = 0.5
EXCESS = 1 / 12
"""The excess that is allowed, as a share of the devices' own loss. A small cluster gets `allowance` on top."""
PLENTY = 5000
MISLEADS, LEAST_GAIN, READING_SLACK = -0.3, 0.5, 2.0
READY, GROWN, MATURE = 250, 500, 1000
"""The ages at which a cluster is first tried (unless it is small), stops being young, and is trusted in one
direction."""


class TrialLosses(NamedTuple):
    """A device's mean loss under one adapter: on its examples, and with each prompt given another's answer."""

    plain: float
    mismatched: float

    @property
    def reading(self) -> float:
        """How much the adapter gains from reading the prompt."""
        return self.mismatched - self.plain


class TrialResult(NamedTuple):
    """How another cluster's adapter compares with a device's own, on that device's examples."""

    transfer: float
    excess: float
    """The loss above the device's own adapter's, less the share that `EXCESS` allows."""
    reading: float
    own_reading: float

    @classmethod
    def of(cls, base: TrialLosses, own: TrialLosses, other: TrialLosses) -> "TrialResult":
        gain = base.plain - own.plain
        transfer = min(max((base.plain - other.plain) / gain, 0.0), 1.0) if gain > LEAST_GAIN else 0.0
        return cls(transfer, max(other.plain - own.plain * (1 + EXCESS), 0.0), other.reading, own.reading)


class ClusterProgress(NamedTuple):
    """How far a cluster has got, counted in examples and not in loss."""

    learnt: float
    """Roughly how many examples are in its head."""
    examples: float
    """Tonight's, trained or not."""

    @property
    def age(self) -> float:
        """What it has learnt, in the examples of a small cluster, whose steps are shorter and whose rate is higher."""
        return self.learnt / max(1.0, math.sqrt(self.examples / 2000), self.examples / 10_000)

    @property
    def quorum(self) -> int:
        """How many of its devices must be heard. More as it has more to lose."""
        return min(1 + 2 * int(math.log10(max(self.learnt / 1000, 1)) + 0.5), 7)


class ClusterFindings(NamedTuple):
    """What one cluster's devices have found of another's adapter, and where the two stood then."""

    own: ClusterProgress
    other: ClusterProgress
    findings: dict[str, TrialResult]

    def is_promising(self, fleet_examples: float) -> bool:
        most = allowance(self.own, self.other, fleet_examples)
        return any(each.transfer >= PROMISING and each.excess <= 2 * most for each in self.findings.values())

    @property
    def typical(self) -> TrialResult:
        """The median over devices, so that no one of them decides."""
        return TrialResult(*map(median_low, zip(*self.findings.values(), strict=True)))


def allowance(one: ClusterProgress, other: ClusterProgress, fleet_examples: float) -> float:
    """The extra excess that is accepted. The smaller a cluster's share of the fleet, the more it gains by a union."""
    smaller = max(min(one.examples, other.examples), 1)
    return math.log(max(fleet_examples / smaller, 1)) * min(1.0, PLENTY / smaller)


def why_unite(evidence: Sequence[ClusterFindings], fleet_examples: float, are_twins: bool) -> str | None:
    """The reason to unite, if the results in one or both directions give one. A union is final, so doubt means no."""
    if not (heard := [each for each in evidence if len(each.findings) >= each.own.quorum]):
        return None
    typical, ages = [each.typical for each in heard], [each.own.age for each in heard]
    if len(heard) == 2 and max(ages) >= GROWN:
        enough = TRANSFER if min(ages) >= GROWN else TRANSFER_IF_YOUNG
    elif ages[0] >= MATURE and len(heard[0].findings) > 1:
        enough = TRANSFER_ONE_WAY
    else:
        return None  # any adapter does as well as one that has learnt little
    transfer = math.prod(each.transfer for each in typical) ** (1 / len(typical))
    excess = fmean(each.excess for each in typical)
    if transfer < enough or excess > allowance(heard[0].own, heard[0].other, fleet_examples):
        return None
    if not all(_reads_alike(each, are_twins) for each in typical):
        return None
    return (
        f"one's adapter gains the other's devices {transfer:.0%} of what their own does, with an excess of {excess:.1f}"
    )


def _reads_alike(finding: TrialResult, are_twins: bool) -> bool:
    """An adapter may know a task's answers, from its twin or from drifters, but not which prompt gets which.

    So the prompt must help it about half as much as it helps the device's own. Known twins must show that it does.
    """
    half = finding.own_reading / 2
    return finding.reading >= (max(half, LEAST_GAIN) if are_twins else max(half - READING_SLACK, MISLEADS))
