"""Which adapter a device should be using, as a pure function of what the ledger says and what the device has measured.

Weights are known by their hash. Nothing here depends on how the device came to its situation, so one that has missed an
event, or was killed in the middle of one, ends where the others do.
"""

from collections.abc import Collection
from dataclasses import dataclass
from enum import Enum, auto

from fleettune.device.adapter_files import Facts
from fleettune.device.memo import Finding
from fleettune.wire import fleet_pb2 as pb


class Step(Enum):
    KEEP = auto()
    """All is as it should be."""
    WAIT = auto()
    """It is not, or the device cannot tell, and nothing can be done just now."""
    MEASURE = auto()
    TAKE = auto()
    STAND_IN = auto()
    """Put an adapter that does nothing in the place of withdrawn weights."""


@dataclass(frozen=True)
class Situation:
    """Of one cluster's adapter."""

    offer: pb.AdapterReply
    """The answer to a request that named the weights of `have`."""
    have: Facts | None
    finding: Finding | None
    nights: Collection[int]
    """Those that count, of which it has held-back examples."""
    is_needed: bool = False
    """Whether the application waits for an adapter: it has asked for one, or its last was withdrawn."""
    can_measure: bool = True
    can_take: bool = True

    @property
    def is_withdrawn(self) -> bool:
        return bool(self.have and self.have.sha256 not in ("", self.offer.sha256.hex()) and self.offer.is_rolled_back)

    @property
    def own(self) -> Facts | None:
        """The release that it has, and may keep."""
        return self.have if self.have and self.have.version and not self.is_withdrawn else None

    @property
    def own_sha256(self) -> str:
        """What a release is compared with. It is empty for the base model."""
        return self.own.sha256 if self.own else ""

    @property
    def standing(self) -> Finding | None:
        """The finding, while the device has the adapter that it compared with, and the nights behind it count."""
        if not (self.finding and self.finding.own_sha256 == self.own_sha256):
            return None
        if self.offer.undone_sha256 and self.offer.undone_sha256.hex() == self.finding.offered_sha256:
            return None  # a rollback has taken out whatever did the harm
        counted = {each.night for each in self.offer.counted if each.cluster == self.offer.cluster}
        return self.finding if counted.intersection(self.finding.nights) or not self.finding.nights else None


def next_step(now: Situation) -> Step:
    """Towards the weights that `adapters/<cluster>` should have."""
    step = _towards_the_offer(now) if now.offer.is_released else Step.KEEP
    return Step.STAND_IN if now.is_withdrawn and step in (Step.KEEP, Step.WAIT) else step


def _towards_the_offer(now: Situation) -> Step:
    offer, own, finding = now.offer, now.own, now.standing
    take = Step.TAKE if now.can_take else Step.WAIT
    if own and own.sha256 == offer.sha256.hex():
        return take if offer.version >= own.version and own != Facts.of(offer, own.file_sha256) else Step.KEEP
    if own and offer.is_fallback and not offer.is_ordered:  # the verdict was for its own, and a few examples may err
        return Step.KEEP
    if offer.is_ordered and not own and (now.is_withdrawn or now.is_needed):
        return take
    if finding and finding.offered_sha256 == offer.sha256.hex():
        if finding.is_worse:
            return take if offer.is_ordered else Step.KEEP
        if set(now.nights) <= set(finding.nights):
            return take
    if now.nights and now.can_measure:
        return Step.MEASURE
    if offer.is_ordered:
        return take
    if finding and finding.is_worse:  # this release builds on that one, and nothing shows that it is mended
        return Step.WAIT
    is_better_than_none = not own and (now.is_withdrawn or now.is_needed)
    return take if is_better_than_none or not now.nights else Step.WAIT


def next_step_of_link(
    offer: pb.AdapterReply, sha256: str, *, is_first: bool, is_named: bool, awaits_other: bool
) -> Step:
    """Whether `adapter` should move to these weights, which are a release of the cluster that the device is in.

    A night of spoilt answers takes a device to another cluster too, so being there is not enough. `is_first` is whether
    it has no link yet, `is_named` whether the application has named this task, and `awaits_other` whether withdrawn
    weights in use have no successor yet.
    """
    is_ordered = offer.moves_link and sha256 == offer.sha256.hex()
    if is_first or is_named or is_ordered:
        return Step.TAKE
    if not offer.is_confirmed:
        return Step.KEEP
    return Step.WAIT if awaits_other else Step.MEASURE
