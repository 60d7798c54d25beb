"""Which devices keep the adapter that they have, or the base model, when their cluster has a release.

The verdict speaks for most of a cluster, since it clips the votes at each end. Here each device speaks for itself.
"""

from collections import Counter
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from fleettune.coordinator.releases.evidence import Evidence
from fleettune.coordinator.releases.votes import TOLERANCE, Rise, badness, rise
from fleettune.ledger.records import Measurement
from fleettune.ledger.review import Outcome
from fleettune.ledger.state import State

MARGIN = 0.5
"""On the scale of `badness`: from a sure answer to one that is as likely wrong as right."""
FEWEST_EXAMPLES = 4
NAMED = 5


class Handover:
    def __init__(self, state: State, name: str, evidence: Evidence, outcome: Outcome, is_gated: bool) -> None:
        self._state, self._name, self._evidence, self._outcome = state, name, evidence, outcome
        self._cluster = cluster = state.clusters[name]
        assert cluster.measuring
        self._measuring, self._night = cluster.measuring, state.round.number
        self._is_released = outcome in ("released", "changed")
        self._reports = {each.device: each for _, each in self._measuring.reports if each.nights}
        self._users = {*cluster.served, *(each for each, device in state.devices.items() if device.uses == name)}
        has_release = is_gated and (self._is_released or cluster.has_own_release)
        measured = [each for each in self._reports.values() if has_release and len(self._served(each))]
        self._usual = float(np.median([self._served(each).mean() for each in measured] or 0))
        stale = cluster.served if outcome == "changed" else ()  # what they keep gives the old answers
        self.withheld = {each: kept for each, kept in cluster.withheld.items() if is_gated and each not in stale}
        self.failed = sorted(each.device for each in measured if self._judge(each))
        self._is_linked = evidence.is_linked([(each.new_E, each.swapped_E) for each in evidence.tonight])
        told = [report for each in self._measuring.guests if (report := self._telling(each))]
        self.is_new_task = self._is_linked and 2 * sum(each.has_new_answers for each in told) > len(told)
        guests = self._measuring.guests.keys() - self.withheld.keys() if self._is_released else ()
        self.strays = sorted(each for each in {*cluster.waiting, *guests} if not self._may_move(each, is_gated))

    @property
    def notice(self) -> str:
        def some(names: Sequence[str]) -> str:
            return ", ".join(names[:NAMED]) + (f" and {len(names) - NAMED} more" if names[NAMED:] else "")

        here = {each for each, device in self._state.devices.items() if device.cluster == self._name}
        kept = sorted({*self.withheld, *self.strays} & here.union(self.failed))
        fails = (
            f"the release fails the examples of {some(self.failed)}: if those are of another task, declare both "
            "with `fleettune task`, and otherwise check their answers"
        )
        keeps = (
            f"nothing changes on {some(kept)} until it is shown to suit the work there, "
            f"or you run `fleettune release {self._state.title(self._name)}`"
        )
        return "; and ".join([fails] * bool(self.failed) + [keeps] * bool(kept))

    def _judge(self, report: Measurement) -> bool:
        """Whether the release fails this device. It is withheld if worse than what that has, or if another task's."""
        served_E, rows_E, name = self._served(report), self._rows(report), report.device
        is_enough, is_first = len(served_E) >= FEWEST_EXAMPLES, name not in self._users
        if not (is_enough or is_first or name in self.withheld):
            return False
        has_none = is_first and name not in self._measuring.guests
        had_E = badness(report.base_losses) if has_none else badness(report.released_losses)[rows_E]
        if name in self.withheld and not is_first:  # it has an older release than the one that it measured
            had_E = np.full(len(served_E), max(self.withheld[name], self._usual))
        is_worse = rise([served_E - had_E], TOLERANCE if is_first and is_enough else MARGIN) == Rise.CLEAR
        is_odd = is_enough and self._usual < MARGIN and not self._is_usual(served_E)
        tonight_E = badness(report.losses)[np.equal(report.nights, self._night)]
        is_linked = not report.swapped_losses or rise([badness(report.swapped_losses) - tonight_E]) == Rise.CLEAR
        if is_worse or (is_odd and not is_linked):
            self.withheld.setdefault(name, float(had_E.mean()))
        elif np.mean(served_E - had_E) <= MARGIN:
            self.withheld.pop(name, None)
        return is_worse or is_odd

    def _may_move(self, name: str, is_gated: bool) -> bool:
        """One night of spoilt answers looks just like a change of task, so where both could be, it takes two."""
        cluster, device, report = self._cluster, self._state.devices[name], self._reports.get(name)
        if device.uses in (None, self._name) or (old := self._state.clusters[device.uses or ""]).ended:
            return True
        if name in self.withheld:
            return False
        is_guest, is_proven = name in self._measuring.guests, self._evidence.earlier or self._outcome == "changed"
        if is_guest and device.uses == self._measuring.home and (is_proven or not is_gated):
            return True  # the verdict was on that cluster's work, and by its evaluation set
        if is_guest and report and self._does_its_earlier_work(report):
            return True
        is_again = bool(cluster.waiting.get(name)) and self._name in device.pulls and self._outcome != "held"
        telling = self._telling(name)
        if telling.is_new_work if telling else device.uses in self._have_new_work:
            return is_again or self._is_known_task(report)
        if old.evaluation_set in ("", cluster.evaluation_set):
            return not is_gated or (is_again and self._is_linked)
        return is_again and not report and bool(cluster.label or cluster.evaluation_set)

    def _telling(self, name: str) -> Measurement | None:
        """Its report, unless that has too few examples to tell new work from old."""
        report = self._reports.get(name)
        return report if report and (report.is_new_work or report.nights.count(self._night) > 1) else None

    def _does_its_earlier_work(self, report: Measurement) -> bool:
        rises_E, earlier = badness(report.losses) - badness(report.released_losses), {*report.nights} - {self._night}
        nights = [rises_E[np.equal(report.nights, night)] for night in earlier]
        return bool(nights) and all(each_E.mean() <= MARGIN and rise([each_E]) != Rise.CLEAR for each_E in nights)

    def _is_known_task(self, report: Measurement | None) -> bool:
        """Whether the last release knew its answers before it could teach them. A first needs a name, or new ones."""
        if not self._cluster.has_own_release:
            return bool(self._cluster.label) or self.is_new_task
        return bool(report and self._is_usual(self._last_release(report)) and self._night in report.nights)

    @cached_property
    def _have_new_work(self) -> set[str | None]:
        """The clusters from which most, and not just one, say so. Devices that cannot tell count as those do."""
        lead = Counter[str | None]()
        for report in filter(None, map(self._telling, self._reports)):
            lead[self._state.devices[report.device].uses] += 1 if report.is_new_work else -1
        return {cluster for cluster, devices in lead.items() if devices > 1}

    def _is_usual(self, own_E: np.ndarray) -> bool:
        return bool(len(own_E)) and rise([own_E - self._usual], MARGIN) != Rise.CLEAR

    def _served(self, report: Measurement) -> np.ndarray:
        return badness(report.losses)[self._rows(report)] if self._is_released else self._last_release(report)

    def _last_release(self, report: Measurement) -> np.ndarray:
        if report.device in self._measuring.guests:
            return badness(report.candidate_losses)
        return badness(report.released_losses)[self._rows(report)]

    def _rows(self, report: Measurement) -> np.ndarray:
        """Tonight's examples. If those are few, earlier ones too, unless they may be of other answers."""
        is_tonight_E = np.equal(report.nights, self._night)
        is_changed = self._outcome == "changed" or report.device not in self._users
        return is_tonight_E | (is_tonight_E.sum() < FEWEST_EXAMPLES and not is_changed)
