"""Which devices keep the adapter that they have, or the base model, when their cluster has a release.

The verdict speaks for most of a cluster, since it clips the votes at each end. Here each device speaks for itself.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property
from statistics import median_low

import numpy as np

from fleettune.coordinator.releases.evidence import Evidence
from fleettune.coordinator.releases.votes import TOLERANCE, Rise, badness, consensus, rise
from fleettune.ledger.release_records import Measurement
from fleettune.ledger.review import Outcome
from fleettune.ledger.serving import kept_by
from fleettune.ledger.state import State

MARGIN = 0.5
"""On the scale of `badness`: from a sure answer to one that is as likely wrong as right."""
FEWEST_EXAMPLES = 4
ENOUGH_EXAMPLES = 8
"""To give up a retired cluster's adapter, its users together measure so many, over as many nights as that takes."""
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
        measured = [each for each in self._reports.values() if has_release and self._has_measured_the_release(each)]
        self._usual = float(median_low([self._served(each).mean() for each in measured] or [0]))
        self.better_off = {each for review in cluster.reviews[-1:] for each in review.better_off}
        silent = cluster.served.keys() - self._reports.keys() if outcome == "changed" else set()
        early = silent - self.better_off  # their answers may have changed before the others'
        self.withheld = {each for each in cluster.withheld if is_gated and each not in early}
        self.failed = sorted(each.device for each in measured if self._judge(each))
        self.better_off &= self.withheld
        self._is_linked = evidence.is_linked([(each.new_E, each.swapped_E) for each in evidence.tonight])
        told = [report for each in self._measuring.guests if (report := self._telling(each))]
        self.is_new_task = self._is_linked and 2 * sum(each.has_new_answers for each in told) > len(told)
        self._said: dict[str | None, list[bool]] = {}
        here = (each for each in (*cluster.served, *cluster.unreviewed) if state.devices[each].cluster == name)
        arrivals = {each for each in (*here, *self._measuring.guests) if self._is_released or each in cluster.served}
        movers = {*cluster.waiting, *(each for each in arrivals - self.withheld if not state.devices[each].revoked)}
        self.strays = sorted(each for each in movers if not self._may_move(each, is_gated))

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
        bare = [each for each in sorted(self.withheld & here) if not kept_by(self._state, each, self._name).weights]
        lacks = f"there is no adapter on {some(bare)} meanwhile"
        return "; and ".join([fails] * bool(self.failed) + [keeps] * bool(kept) + [lacks] * bool(bare))

    def _has_measured_the_release(self, report: Measurement) -> bool:
        """One that is withheld measures only the night's version and its own."""
        return (self._is_released or report.device not in self._cluster.withheld) and bool(len(self._served(report)))

    def _judge(self, report: Measurement) -> bool:
        """Whether the release fails this device. It takes evidence to withhold it, and evidence to end that."""
        served_E, name = self._served(report), report.device
        is_enough, is_first = len(served_E) >= FEWEST_EXAMPLES, name not in self._users
        is_withheld = name in self.withheld
        has_none = is_first and not is_withheld and name not in self._measuring.guests
        had_E = badness(report.base_losses) if has_none else badness(report.released_losses)[self._rows(report)]
        allowed = TOLERANCE if is_first and is_enough else MARGIN
        is_worse = (is_enough or is_first or is_withheld) and rise([served_E - had_E], allowed) == Rise.CLEAR
        if self._is_released and not is_first and np.mean(had_E - served_E) <= MARGIN:
            is_worse = is_worse or self._forgets_its_earlier_work(report)
        if is_worse:
            self.better_off.add(name)
        is_others = self._usual < MARGIN < served_E.mean() - self._usual
        is_odd = is_others and (is_withheld or (is_enough and not self._is_usual(served_E)))
        if is_worse or (is_odd and not self._fits_its_prompts(report, if_untold=not is_withheld)):
            if self._is_released or is_first:  # or else it has those weights already
                self.withheld.add(name)
        elif np.mean(served_E - had_E) <= allowed:
            self.withheld.discard(name)
        return is_worse or is_odd

    def _forgets_its_earlier_work(self, report: Measurement) -> bool:
        """On a night whose answers its adapter knows, and which were therefore not spoilt."""
        new_E, had_E = badness(report.losses), badness(report.released_losses)
        nights = [np.equal(report.nights, each) for each in {*report.nights} - {self._night}]
        return self._outcome != "changed" and any(
            rows_E.sum() >= FEWEST_EXAMPLES
            and had_E[rows_E].mean() - self._usual <= MARGIN
            and rise([(new_E - had_E)[rows_E]], MARGIN) == Rise.CLEAR
            for rows_E in (*nights, np.not_equal(report.nights, self._night))
        )

    def _fits_its_prompts(self, report: Measurement, if_untold: bool) -> bool:
        """Whether tonight's answers fit their own prompts better than others, as those of a half-learnt task do."""
        if len(report.swapped_losses) < (1 if if_untold else FEWEST_EXAMPLES):
            return if_untold
        return rise([badness(report.swapped_losses) - self._tonights(report, report.losses)]) == Rise.CLEAR

    def _may_move(self, name: str, is_gated: bool) -> bool:
        """One night of spoilt answers looks just like a change of task, so where both could be, it takes two."""
        cluster, device, report = self._cluster, self._state.devices[name], self._reports.get(name)
        if device.uses is None or device.uses == self._name:
            return True
        if name in self.withheld or not self._is_released:
            return False
        is_guest, is_waiting = name in self._measuring.guests, name in cluster.waiting
        if (old := self._state.clusters[device.uses]).ended:
            if is_guest and device.uses == self._measuring.home:
                has_enough = report is not None and report.nights.count(self._night) >= FEWEST_EXAMPLES
                return has_enough or device.uses not in self._are_in_doubt  # the verdict compared the two
            return self._says(name, self._has_caught_up, if_untold=not (is_gated and (is_guest or is_waiting)))
        is_back = name in cluster.served and not is_waiting and device.uses not in self._have_one_answer
        if is_back and self._says(name, self._knew_its_answers, if_untold=not is_gated):
            return True
        is_proven = self._evidence.earlier or self._outcome == "changed"
        if is_guest and device.uses == self._measuring.home and (is_proven or not is_gated):
            return True  # the verdict was on that cluster's work, and by its evaluation set
        if is_guest and report and self._does_its_earlier_work(report):
            return True
        is_again = bool(cluster.waiting.get(name)) and self._name in device.pulls
        telling = self._telling(name)
        if telling.is_new_work if telling else device.uses in self._have_new_work:
            return is_again or self._is_known_task(report)
        if old.evaluation_set in ("", cluster.evaluation_set):
            return not is_gated or (is_again and self._is_linked)
        return is_again and not report and bool(cluster.label or cluster.evaluation_set)

    def _says(self, name: str, test: Callable[[Measurement], bool], if_untold: bool) -> bool:
        """One that did not measure tonight's work goes by most of those that did, and use the same adapter."""
        if (report := self._reports.get(name)) and self._night in report.nights:
            return test(report)
        devices = self._state.devices
        if (uses := devices[name].uses) not in self._said:
            peers = (each for each in self._reports.values() if devices[each.device].uses == uses)
            self._said[uses] = [test(each) for each in peers if self._night in each.nights]
        said = self._said[uses]
        return 2 * sum(said) > len(said) if said else if_untold and not report

    def _has_caught_up(self, report: Measurement) -> bool:
        """With the retired cluster's adapter that it uses. A large rise forbids it, however few examples show that."""
        if not len(rises_E := self._rises_over_own(report)) or rises_E.mean() > MARGIN:
            return False
        uses = self._state.devices[report.device].uses
        if report.nights.count(self._night) < FEWEST_EXAMPLES and uses in self._may_be_better:
            return False
        if report.device in self._measuring.guests:
            return report.device not in self.withheld
        return rise([rises_E]) != Rise.CLEAR

    def _rises_over_own(self, report: Measurement) -> np.ndarray:
        """From the other cluster's adapter that it uses. Empty if it has not measured that."""
        if report.device in self._measuring.guests:
            is_tonights_E = np.equal(report.nights, self._night)
            rows_E = is_tonights_E | (is_tonights_E.sum() < FEWEST_EXAMPLES)
            return (badness(report.losses) - badness(report.released_losses))[rows_E]
        if report.device not in self._measuring.retired or not report.candidate_losses:
            return np.empty(0)
        return self._tonights(report, report.losses) - badness(report.candidate_losses)

    @cached_property
    def _rises(self) -> dict[str, list[np.ndarray]]:
        """Tonight's, over each retired cluster's adapter, for each device that uses it."""
        rises = defaultdict[str, list[np.ndarray]](list)
        for report in self._reports.values():
            if self._night not in report.nights or not len(rises_E := self._rises_over_own(report)):
                continue
            if (uses := self._state.devices[report.device].uses) and self._state.clusters[uses].ended:
                rises[uses].append(rises_E)
        return rises

    @cached_property
    def latest_rises(self) -> dict[str, list[float]]:
        latest = {name: each for review in self._cluster.reviews[-1:] for name, each in review.latest_rises.items()}
        for name, tonights in self._rises.items() if self._is_released else ():
            latest[name] = [*latest.get(name, []), *np.hstack(tonights).tolist()][-ENOUGH_EXAMPLES:]
        return latest

    @cached_property
    def _are_in_doubt(self) -> set[str]:
        """The retired clusters whose users have measured too little tonight, unless earlier nights make up for it."""
        few = (name for name, each in self._rises.items() if sum(map(len, each)) < ENOUGH_EXAMPLES)
        latest = self.latest_rises
        return {name for name in few if len(latest[name]) < ENOUGH_EXAMPLES or np.mean(latest[name]) > TOLERANCE}

    @cached_property
    def _may_be_better(self) -> set[str]:
        """The retired clusters whose adapter may be, by what its users measure. A few examples alone can miss that."""
        return self._are_in_doubt | {name for name, each in self._rises.items() if consensus(each) > TOLERANCE}

    def _knew_its_answers(self, report: Measurement) -> bool:
        """Whether the last release did, as well as it knows those of its own nights. Tonight's may all be spoilt."""
        is_guest, earlier = report.device in self._measuring.guests, self._evidence.earlier
        own_E = badness(report.candidate_losses) if is_guest else self._tonights(report, report.released_losses)
        usual = consensus([each.released_E for each in earlier]) if earlier else self._usual
        return bool(len(own_E) and own_E.mean() - usual <= MARGIN)

    def _tonights(self, report: Measurement, losses: list[float]) -> np.ndarray:
        return badness(losses)[np.equal(report.nights, self._night)]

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
        return bool(report and self._knew_its_answers(report))

    @cached_property
    def _have_new_work(self) -> set[str | None]:
        """The clusters from which most, and not just one, say so. Devices that cannot tell count as those do."""
        lead = Counter[str | None]()
        for report in filter(None, map(self._telling, self._reports)):
            lead[self._state.devices[report.device].uses] += 1 if report.is_new_work else -1
        return {cluster for cluster, devices in lead.items() if devices > 1}

    @cached_property
    def _have_one_answer(self) -> set[str | None]:
        """The clusters whose users kept their prompts, and gave answers that fit any. A release may guess those."""
        rises = defaultdict[str | None, list[float]](list)
        for report in self._reports.values():
            if report.swapped_losses and not report.is_new_work:
                rises_E = badness(report.swapped_losses) - self._tonights(report, report.losses)
                rises[self._state.devices[report.device].uses].extend(rises_E)
        return {cluster for cluster, each in rises.items() if len(each) >= FEWEST_EXAMPLES and max(each) <= MARGIN}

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
        name, is_changed = report.device, self._outcome == "changed"
        is_withheld = name in self._cluster.withheld and name not in self._measuring.guests
        is_latest_E = np.equal(report.nights, max(report.nights) if is_withheld and is_changed else self._night)
        is_own = is_withheld or name in self._users
        return is_latest_E | (is_latest_E.sum() < FEWEST_EXAMPLES and is_own and not is_changed)
