"""What the devices' reports show of a night's last version, by groups of examples that enough of them have."""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.releases.votes import CLIPPED, Rise, badness, consensus, rise
from fleettune.ledger.release_records import Measurement
from fleettune.ledger.release_state import Measuring
from fleettune.ledger.review import Loss
from fleettune.wire.calls import can_compare

LEAST_HEARD, ALWAYS_ENOUGH = 0.25, 8
"""The share of the witnesses that must report, of those that are switched off or shut out too; or else so many."""
MOST_KINDS = 8
SURE_OF_PROMPTS = 7
"""Examples beyond each device's first. One with two to four takes another task for its own a third of the time."""


class Sample(NamedTuple):
    """One device's `badness` on some examples. Those after `before_tail_E` are of tonight's, or empty."""

    new_E: np.ndarray
    released_E: np.ndarray
    before_tail_E: np.ndarray
    base_E: np.ndarray
    swapped_E: np.ndarray
    candidate_E: np.ndarray
    candidate_swapped_E: np.ndarray


class Evidence:
    """A group of examples is empty unless half of the devices that were heard have some of it."""

    def __init__(self, measuring: Measuring, night: int, fresh: Collection[int], apart: Collection[str] = ()) -> None:
        """`fresh` are the nights whose work is in question. All other examples are of released nights.

        Guests, and the devices that are kept `apart` from the release, speak only for themselves unless drawn.
        """
        self.reports = [report for _, report in measuring.reports if measuring.has_quorum and report.nights]
        witnesses = set(measuring.witnesses)
        heard = [each for each in self.reports if each.device in witnesses or not witnesses]
        self._is_large = len(witnesses) > 2
        enough = max(1 + self._is_large, min(LEAST_HEARD * len(witnesses), ALWAYS_ENOUGH))
        self.heard = len(heard) if len(heard) >= enough else 0
        """How many witnesses reported, if that is enough to judge by."""
        self.is_one_for_many = self.heard == 1 and len(self.reports) > 2
        """As when a fleet grows from one device. Its word alone then sets no work aside."""
        earlier = {each for report in self.reports for each in report.nights} - set(fresh)
        self.earlier, self.unreleased = self._group(heard, earlier), self._group(heard, fresh)
        self.tonight = self._group(heard, [night])
        self.has_candidate = measuring.candidate is not None
        self.is_same_work = bool(self.earlier) and _is_same_work(heard, earlier)
        """Whether a new cluster's prompts are shown to be like those of the `earlier` examples."""
        voteless = {*measuring.guests, *apart} - witnesses
        own = [each for each in self.reports if each.device not in voteless] or heard
        self.trainers = self._group(own, [night])
        """Tonight's examples again, with those of newcomers, who can speak against a version and not for it."""
        self.losses = _losses(own, heard, night, earlier)
        tonight = [each for _, each in measuring.reports if night in each.nights]
        in_use = measuring.released
        self.with_earlier = [each.device for each in heard if self.earlier and earlier & set(each.nights)]
        """The devices whose examples are the `earlier` ones."""
        others = {each for each, own in measuring.guests.items() if own.weights != in_use.weights}
        users = [each for each in tonight if each.device not in others and others.issuperset(self.with_earlier)]
        self.is_base_better = _prefer_the_base(users, night) or (not self.earlier and _prefer_the_base(tonight, night))
        """Than the version in use. With earlier examples of the same prompts, tonight's answers may be at fault."""

    def rise(self, rises: Sequence[np.ndarray], used: float = 0.0) -> Rise:
        """Neither of two votes can be clipped, so two that speak for a larger cluster must agree."""
        if len(rises) == 2 and self._is_large:
            first, second = (rise([each_E], used=used) for each_E in rises)
            return first if first == second else Rise.UNCLEAR
        return rise(rises, used=used)

    def is_linked(self, pairs: Sequence[tuple[np.ndarray, np.ndarray]]) -> bool:
        """Whether answers fit their own prompts better than others. Shuffled labels do not, nor does a constant one."""
        rises = [swapped_E - own_E for own_E, swapped_E in pairs if len(swapped_E)]
        return self.is_most(len(rises)) and self.rise(rises) == Rise.CLEAR

    @property
    def can_judge_a_tail(self) -> bool:
        return bool(self.unreleased) and not self.is_one_for_many

    def is_most(self, devices: int) -> bool:
        return 2 * devices > self.heard

    def _group(self, reports: Sequence[Measurement], nights: Collection[int]) -> list[Sample]:
        samples = [_sample(each, nights) for each in reports if set(each.nights) & set(nights)]
        return samples if self.heard and len(samples) >= max(1 + self._is_large, len(reports) / 2) else []


def _prefer_the_base(reports: Sequence[Measurement], night: int) -> bool:
    samples = [_sample(each, [night]) for each in reports]
    return bool(samples) and consensus([each.released_E - each.base_E for each in samples]) > 0


def _is_same_work(reports: Sequence[Measurement], earlier: Collection[int]) -> bool:
    """A device leaves out earlier examples that it finds to be of other work, and sends them if it cannot tell."""
    olds = [sum(night in earlier for night in each.nights) for each in reports]
    counts = [(len(each.nights) - old, old) for each, old in zip(reports, olds, strict=True)]
    alike = [min(each) - 1 for each in counts if can_compare(*each)]
    unlike = sum(each.is_new_work for each in reports)
    return 2 * len(alike) >= len(reports) and sum(alike) >= SURE_OF_PROMPTS and unlike < CLIPPED * len(reports)


def _sample(report: Measurement, nights: Collection[int]) -> Sample:
    tonights = report.base_losses, report.swapped_losses, report.candidate_losses, report.candidate_swapped_losses
    of_all = report.losses, report.released_losses, report.before_tail_losses or report.losses
    return Sample(*(badness(_of(report, each, nights)) for each in of_all), *map(badness, tonights))


def _losses(
    reports: Sequence[Measurement], heard: Sequence[Measurement], night: int, earlier: Collection[int]
) -> dict[str, Loss]:
    every = {each for report in reports for each in report.nights}
    groups = {"all": (reports, every), "tonight": (reports, {night}), "earlier": (heard, {*earlier})}
    groups["slow"] = [each for each in reports if each.is_slow], every
    for kind, _ in Counter(each.kind for each in reports).most_common(MOST_KINDS):
        groups[f"kind:{kind}"] = [each for each in reports if each.kind == kind], every
    losses = {}
    for group, (members, nights) in groups.items():
        if voters := [each for each in members if set(each.nights) & nights]:
            new = [_of(each, each.losses, nights) for each in voters]
            released = [_of(each, each.released_losses, nights) for each in voters]
            losses[group] = Loss(sum(map(len, new)), consensus(new), consensus(released))
    return losses


def _of(report: Measurement, losses: list[float], nights: Collection[int]) -> np.ndarray:
    return np.array(losses)[np.isin(report.nights, [*nights])]
