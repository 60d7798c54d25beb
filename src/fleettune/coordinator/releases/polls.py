"""The devices' votes on a night's last version, as they stand, with the voters that have not been heard."""

import math
from collections import Counter
from collections.abc import Callable, Collection
from typing import NamedTuple

import numpy as np

from fleettune.ledger.release_records import Measurement
from fleettune.ledger.review import Loss, Review
from fleettune.ledger.state import State
from fleettune.model.votes import (
    FAR_WORSE,
    SURELY_RIGHT,
    Rise,
    Tally,
    badness,
    rightness,
    rises_of_the_mean,
    ruined_night,
    tally,
)

LEAST_HEARD, ALWAYS_ENOUGH = 0.25, 8
"""The share of the drawn devices that must vote, of those that are switched off or shut out too; or else so many."""
SMALL_PANEL = 50
"""Up to so many voters, one that finished its work and never came for its ticket objects too. More are a fair sample
without it."""
MOST_KINDS = 8

Objections = dict[str, tuple[int, ...]]
"""The devices at whose work a version is far worse, each with the nights whose examples show that together."""


class Poll(NamedTuple):
    """Some devices' votes on the examples of some nights."""

    reports: list[Measurement]
    nights: set[int]

    def of_each(self, values: Callable[[Measurement], np.ndarray]) -> list[np.ndarray]:
        return [values(each)[[night in self.nights for night in each.nights]] for each in self.reports]

    def rises(self, least_loss: float = 0.0) -> list[np.ndarray]:
        """Returns each device's rises in `badness`. A loss below `least_loss` counts as that."""

        def rises_E(report: Measurement) -> np.ndarray:
            new_E, before_E = badness(np.maximum([report.losses, report.released_losses], least_loss))
            return np.asarray(new_E - before_E)

        return self.of_each(rises_E)

    def rightness(self) -> list[np.ndarray]:
        return self.of_each(lambda each: rightness(each.losses))

    def released_rightness(self) -> list[np.ndarray]:
        return self.of_each(lambda each: rightness(each.released_losses))

    def rises_of_the_means(self) -> list[np.ndarray]:
        """Takes each of a device's answers to be of its mean length, as the loss that is shown does."""
        own = zip(self.losses(), self.released_losses(), self.reports, strict=True)
        return [
            rises_of_the_mean(np.mean(report.tokens) * new_E, np.mean(report.tokens) * before_E)
            for new_E, before_E, report in own
        ]

    def tally(self, drift: float = 0.0, among: "Poll | None" = None) -> Tally:
        """Counts the votes. How sure a version is of its right answers wanders by itself once a task is learnt, so
        a rise in that alone does not count, and no rise is clear unless the devices' mean losses have risen too."""
        spread = among.rises() if among else ()
        typical = tally(self.rises(), drift, spread)
        if typical.rise == Rise.NONE:
            return typical
        rises_of_the_means = self.rises_of_the_means()
        if typical.mean + typical.noise < FAR_WORSE:
            but_for_sureness = tally(self.rises(SURELY_RIGHT), drift, spread)
            if but_for_sureness.rise == tally(rises_of_the_means, drift, spread).rise == Rise.NONE:
                return but_for_sureness
        if tally(rises_of_the_means, among=spread).rise == Rise.NONE:
            return typical._replace(noise=math.inf)
        return typical

    def objections(self) -> Objections:
        """Looks at each device by itself, since a mean would take their disagreement for noise."""
        own = zip(self.reports, self.rises(), self.of_each(lambda each: np.array(each.nights)), strict=True)
        found = sorted((report.device, _showing_ruin(rises_E, nights_E)) for report, rises_E, nights_E in own)
        return {device: nights for device, nights in found if nights}

    def losses(self) -> list[np.ndarray]:
        return self.of_each(lambda each: np.divide(each.losses, each.tokens))

    def released_losses(self) -> list[np.ndarray]:
        return self.of_each(lambda each: np.divide(each.released_losses, each.tokens))

    def loss(self) -> Loss:
        new_E, before_E = np.concatenate(self.losses()), np.concatenate(self.released_losses())
        return Loss(len(new_E), float(new_E.mean()), float(before_E.mean()))

    def groups(self) -> dict[str, "Poll"]:
        """Splits it into the slow devices, and the most common kinds of device."""
        groups = {"slow": [each for each in self.reports if each.is_slow]}
        for kind, _ in Counter(each.kind for each in self.reports).most_common(MOST_KINDS):
            groups[f"kind:{kind}"] = [each for each in self.reports if each.kind == kind]
        return {name: Poll(reports, self.nights) for name, reports in groups.items()}


class Votes(NamedTuple):
    """All that the devices' verdict depends on. It is a copy, so another thread may count it as the ledger goes on."""

    reports: list[Measurement]
    trainers: set[str]
    voters: set[str]
    awaited: set[str]
    silent: set[str]
    """Those whose silence counts as an objection, unless the operator has overruled it."""
    fresh_nights: set[int]
    released_nights: set[int]
    earlier_objections: Objections
    """Those that made the last night wait."""
    overruled_objectors: set[str]
    overruled_silent: set[str]
    is_first: bool
    drift: float

    @classmethod
    def of(cls, state: State, name: str) -> "Votes":
        cluster = state.clusters[name]
        measuring = cluster.measuring
        assert measuring
        heard = {each.device for each in measuring.reports}
        awaited = set(measuring.awaited)
        silent = awaited & measuring.tickets.keys()
        if len(heard | awaited) <= SMALL_PANEL:
            silent |= {each for each in awaited if state.devices[each].done}
        earlier_objections = {}
        if cluster.reviews and cluster.reviews[-1].outcome == "unmeasured":
            last = cluster.reviews[-1]
            silent |= ({*last.unheard} & {*measuring.trainers, *measuring.voters}) - heard
            objections = zip(last.objectors, last.ruined_nights, strict=True)
            earlier_objections = {each: nights for each, nights in objections if not state.devices[each].revoked}
        overruled = [each for each in cluster.reviews if each.outcome == "overruled"]
        return cls(
            reports=list(measuring.reports),
            trainers=set(measuring.trainers),
            voters=set(measuring.voters),
            awaited=awaited,
            silent=silent,
            fresh_nights=cluster.fresh_nights(state.round.number),
            released_nights={each.round for each in cluster.trusted_reviews},
            earlier_objections=earlier_objections,
            overruled_objectors={device for each in overruled for device in each.objectors},
            overruled_silent=_overruled_silent(cluster.reviews),
            is_first=not cluster.baseline.weights,
            drift=next((each.drift for each in cluster.trusted_reviews), 0.0),
        )

    def tonight(self) -> Poll:
        """The trainers' votes on the nights in question. It has none unless enough of them voted."""
        return self._poll(self.trainers, self.fresh_nights)

    def earlier(self) -> Poll:
        """The votes on the nights that have passed. It has none unless enough of those nights' devices voted."""
        return self._poll(self.voters, self.released_nights)

    def both(self) -> Poll:
        reports = {each.device: each for each in self.tonight().reports + self.earlier().reports}
        return Poll([*reports.values()], self.fresh_nights | self.released_nights)

    def objections(self) -> Objections:
        """Those that count. An earlier one stands until its device votes again on every night that showed the harm."""
        heard = {(each.device, night) for each in self.reports for night in each.nights}
        standing = {
            device: nights
            for device, nights in self.earlier_objections.items()
            if any((device, night) not in heard for night in nights)
        }
        made = Poll(self.reports, self.fresh_nights | self.released_nights).objections() | standing
        return {device: made[device] for device in sorted(made.keys() - self.overruled_objectors)}

    def supposing(self, devices: Collection[str], loss: float, released_loss: float) -> "Votes":
        """Returns the votes as they would be if these devices reported these losses on each night's examples."""
        nights = sorted(self.fresh_nights) * 2 + sorted(self.released_nights) * 2
        supposed = [
            Measurement(
                cluster="",
                round=0,
                weights="",
                device=device,
                kind="",
                is_slow=False,
                nights=nights,
                tokens=[1] * len(nights),
                losses=[loss] * len(nights),
                released_losses=[released_loss] * len(nights),
                base_losses=[released_loss] * 2 * len(self.fresh_nights),
            )
            for device in devices
        ]
        return self._replace(
            reports=self.reports + supposed, awaited=self.awaited - {*devices}, silent=self.silent - {*devices}
        )

    def _poll(self, drawn: set[str], nights: set[int]) -> Poll:
        heard = [each for each in self.reports if each.device in drawn]
        voted = [each for each in heard if nights.intersection(each.nights)]
        able = len(drawn) - (len(heard) - len(voted))
        fewest = max(2 if able > 2 else 1, min(LEAST_HEARD * able, ALWAYS_ENOUGH))
        is_enough = len(voted) >= fewest and len(self.reports) >= len(self.awaited)
        return Poll(voted if is_enough else [], nights)


def _showing_ruin(rises_E: np.ndarray, nights_E: np.ndarray) -> tuple[int, ...]:
    if not (night := ruined_night(rises_E, nights_E)):
        return ()
    is_enough = ruined_night(rises_E[nights_E == night], nights_E[nights_E == night])
    return (night,) if is_enough else tuple(np.unique(nights_E[nights_E <= night]).tolist())


def _overruled_silent(reviews: list[Review]) -> set[str]:
    """The devices without whose votes the operator released a night, and which have been silent on every one since."""
    devices: set[str] = set()
    for each in reviews:
        is_overruled = each.outcome == "overruled" and each.doubt in ("disputed", "incomplete")
        devices = {*each.unheard} if is_overruled else devices & {*each.unheard}
    return devices
