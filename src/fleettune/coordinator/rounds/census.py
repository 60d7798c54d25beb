"""A count of what the fleet has left to do. It reads every device, so it is taken now and then and not at each call."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from statistics import median_low

import numpy as np

from fleettune.coordinator.rounds.company import Company
from fleettune.coordinator.rounds.usual import Usual, usual_of
from fleettune.coordinator.rounds.waits import awaits_founders
from fleettune.ledger.roll_call import FEWEST_USUAL, count_invited
from fleettune.ledger.state import Device, State
from fleettune.wire.refusals import WANT_OF_COMPANY

MOST_OVER_USUAL = 30
"""A device's examples count for at most this many usual devices', so that a false claim cannot take the servers."""


@dataclass(frozen=True)
class FleetCensus:
    """A periodic count of the fleet's devices and of each cluster's examples in this round."""

    round: int = 0
    enrolled: int = 0
    reported: int = 0
    unexpected: int = 0
    """The devices that missed the last round or have another release, and have not called in this one."""
    unfinished: int = 0
    examples: dict[str, float] = field(default_factory=dict)
    """Each cluster's examples in this round, trained or not."""
    unable: int = 0
    """The devices that were refused, have another release or have no data to train. They are not unfinished."""
    grew_at: float = 0.0
    """When a census last found that more devices had called."""
    sizes: Counter[str | None] = field(default_factory=Counter)
    """Each cluster's devices that have called in this round."""
    usual: dict[str, Usual] = field(default_factory=dict)
    legs: dict[str | None, int] = field(default_factory=dict)
    """How many each cluster's median device has been given in this round."""
    strays: int = 0
    """The unfinished devices that wait for a cluster to be founded."""
    companies: dict[str, Company] = field(default_factory=dict)
    largest: dict[str | None, int] = field(default_factory=dict)
    """The most examples that one of each cluster's devices has had in this round."""
    maybe_upgraded: int = 0
    """The devices that had another release when they last called, and have missed no round since. One that was
    refused in this round counts only if another has been upgraded in it."""

    @classmethod
    def of(cls, state: State, earlier: "FleetCensus | None" = None) -> "FleetCensus":
        enrolled = unexpected = unfinished = unable = strays = 0
        maybe_upgraded = upgraded = turned_away = 0
        claims: dict[str | None, list[int]] = defaultdict(list)
        legs: dict[str | None, list[int]] = defaultdict(list)
        for device in state.devices.values():
            if not device.revoked:
                enrolled += 1
                if device.outdated_in == state.round.number:
                    upgraded += not device.is_outdated
                    turned_away += device.is_outdated and not (device.was_absent or device.backlog_report)
                if device.backlog_report is None:
                    unfinished += not device.is_outdated
                    unable += device.is_outdated
                    unexpected += device.was_absent or device.is_outdated
                    maybe_upgraded += device.is_outdated and not device.was_absent
                    continue
                claims[device.cluster].append(left := device.remaining)
                legs[device.cluster].append(device.legs)
                if left or not device.done:
                    unfinished += 1
                    strays += device.backlog_report.is_stray
                else:
                    unable += bool(device.excuse or device.is_outdated or device.is_blocked_by_data)
        sizes = Counter({cluster: len(each) for cluster, each in claims.items()})
        reported, remaining = sizes.total(), _believed(state, claims)
        centres = state.centres
        # Devices that are not in a cluster yet are taken to divide as the others do.
        scale = remaining.total() / max(1, sum(remaining[name] for name in centres))
        examples = {name: state.clusters[name].trained + scale * remaining[name] for name in centres}
        number = state.round.number
        grew_at = earlier.grew_at if earlier and (earlier.round, earlier.reported) == (number, reported) else state.time
        usual, companies, largest = _by_cluster(state)
        return cls(
            round=number,
            enrolled=enrolled,
            reported=reported,
            unexpected=unexpected,
            unfinished=unfinished,
            examples=examples,
            unable=unable,
            grew_at=grew_at,
            sizes=sizes,
            usual=usual,
            legs={cluster: median_low(each) for cluster, each in legs.items()},
            strays=strays,
            companies=companies,
            largest=largest,
            maybe_upgraded=maybe_upgraded if upgraded else maybe_upgraded - turned_away,
        )

    def expected(self, cluster: str | None) -> tuple[int, int]:
        """Its examples and its devices in this round, if those that have yet to call or to choose are like the rest."""
        examples = self.examples.get(cluster or "", 0) * self.enrolled / max(self.reported, 1)
        return round(examples), round(self.sizes[cluster] * self.enrolled / max(self.reported - self.sizes[None], 1))

    def remaining(self, state: State, cluster: str) -> float:
        return max(1.0, self.examples.get(cluster, 0) - state.clusters[cluster].trained)


def _by_cluster(state: State) -> tuple[dict[str, Usual], dict[str, Company], dict[str | None, int]]:
    """A cluster's devices are those that have trained it tonight, or are in it and may have more for it."""
    members: dict[str | None, list[Device]] = defaultdict(list)
    for device in state.devices.values():
        if not device.revoked:
            has_no_more = (device.done and device.excuse not in WANT_OF_COMPANY) or awaits_founders(state, device)
            for name in device.pulls if has_no_more else {*device.pulls, device.cluster}:
                members[name].append(device)
    unplaced, usual, companies = members[None], {}, {}
    may_come = sum(each.is_expected for each in unplaced)
    invited = [Device(was_absent=True)] * count_invited(state)
    for name in state.centres:
        usual[name] = usual_of(members[name], unplaced + invited)
        companies[name] = Company.of(state, name, (each for each in members[name] if each.is_expected), may_come)
    return usual, companies, {name: max((each.backlog for each in own), default=0) for name, own in members.items()}


def _believed(state: State, claims: dict[str | None, list[int]]) -> Counter[str | None]:
    """Each cluster's remaining examples, from what each of its devices says that it has left."""
    if not claims:
        return Counter()
    lefts = {cluster: np.array(each, float) for cluster, each in claims.items()}
    every = np.concatenate(list(lefts.values()))
    trained = sum(cluster.trained for cluster in state.clusters.values())
    usual = np.quantile(every, 0.5, method="lower") + trained // len(every)
    most = MOST_OVER_USUAL * max(float(usual), FEWEST_USUAL)
    return Counter({cluster: int(np.minimum(each, most).sum()) for cluster, each in lefts.items()})
