"""A cluster's verdict: its night's last version against its own release, by the evaluation set or by devices' votes.

One that is clearly worse is held. One that is not shown to be no worse is built on, and devices keep what they have.
"""

from collections import Counter
from collections.abc import Collection, Sequence

import numpy as np

from fleettune.coordinator.releases.verdict import OUTCOMES, Verdict
from fleettune.ledger.release_records import Measurement
from fleettune.ledger.release_state import Measuring
from fleettune.ledger.review import UNIT, Loss, Review
from fleettune.ledger.state import Cluster, State
from fleettune.model.votes import Rise, badness, consensus, rise

LEAST_HEARD, ALWAYS_ENOUGH = 0.25, 8
"""The share of the drawn devices that must vote, of those that are switched off or shut out too; or else so many."""
STRAGGLERS_S = 10.0
MOST_KINDS = 8
BY_VOTES = ", and by the devices' votes it is a little worse than the best release, which may be chance"
"""Votes discount the answers that both versions get wrong, so the mean loss may have fallen."""


class Poll:
    """The votes of some drawn devices on the examples of some nights. It has none unless enough of them voted."""

    def __init__(self, measuring: Measuring, drawn: Collection[str], nights: Collection[int]) -> None:
        heard = [each for _, each in measuring.reports if measuring.has_quorum and each.device in drawn]
        voted = [each for each in heard if set(each.nights) & set(nights)]
        able = len(drawn) - (len(heard) - len(voted))
        self._is_large, self.nights = able > 2, nights
        self.reports = voted if len(voted) >= max(1 + self._is_large, min(LEAST_HEARD * able, ALWAYS_ENOUGH)) else []

    def rises(self) -> list[np.ndarray]:
        return [
            badness(self._of(each, each.losses)) - badness(self._of(each, each.released_losses))
            for each in self.reports
        ]

    def rise(self, used: float = 0.0) -> Rise:
        """Neither of two votes can be clipped, so two that speak for a larger cluster must agree."""
        if len(rises := self.rises()) == 2 and self._is_large:
            first, second = (rise([each_E], used=used) for each_E in rises)
            return first if first == second else Rise.UNCLEAR
        return rise(rises, used=used) if rises else Rise.UNCLEAR

    def prefers_the_base(self) -> bool:
        rises = [badness(each.losses[: len(each.base_losses)]) - badness(each.base_losses) for each in self.reports]
        return bool(rises) and consensus(rises) > 0

    def _of(self, report: Measurement, losses: list[float]) -> np.ndarray:
        return np.array(losses)[np.isin(report.nights, [*self.nights])]


def has_heard_enough(measuring: Measuring, began_at: float, now: float, longest_s: float, ends_at: float) -> bool:
    """Waits for half of the panel, since fewer may mean an outage, and then twice as long again, within the window."""
    if not measuring.awaited or now >= began_at + longest_s:
        return True
    if not measuring.has_quorum:
        return False
    half_at, _ = measuring.reports[(len(measuring.awaited) + len(measuring.reports) - 1) // 2]
    return now >= min(half_at + 2 * (half_at - began_at) + STRAGGLERS_S, ends_at - 1)


def review(
    state: State, name: str, by_set: Verdict | None = None, *, is_gated: bool = True, needs_approval: bool = False
) -> Review:
    """`by_set` is the evaluation set's verdict. Without that or `is_gated`, every version passes."""
    cluster, night = state.clusters[name], state.round.number
    assert cluster.measuring
    tonight = Poll(cluster.measuring, set(cluster.measuring.trainers), cluster.fresh_nights(night))
    earlier = Poll(cluster.measuring, set(cluster.measuring.voters), {each.round for each in cluster.trusted_reviews})
    losses = _losses(tonight, earlier)
    by_devices = _by_devices(cluster, tonight, earlier, losses)
    ungated = Verdict("released", "nothing measured it, since coordinator.held_back is 0")
    verdict = by_set or (by_devices if is_gated else ungated)
    dissent = ""
    if {verdict.outcome, by_devices.outcome} == {"held", "released"} and by_set:
        dissent = f"the devices would have {by_devices.outcome} it: {by_devices.why}"
    former_sets = [each.scores.evaluation_set for each in cluster.trusted_reviews if each.scores]
    return Review(
        cluster=name,
        round=night,
        version=cluster.head.number,
        weights=cluster.head.weights,
        outcome="passed" if needs_approval and verdict.outcome == "released" else verdict.outcome,
        why=verdict.why,
        devices=len({each.device for poll in (tonight, earlier) for each in poll.reports}),
        losses=losses,
        scores=verdict.scores,
        dissent=dissent,
        drift=verdict.drift,
        is_change=bool(verdict.scores and verdict.scores.evaluation_set not in former_sets),
    )


def _by_devices(cluster: Cluster, tonight: Poll, earlier: Poll, losses: dict[str, Loss]) -> Verdict:
    is_first = not cluster.baseline.number

    def on(group: str, examples: str) -> str:
        loss, before = losses[group], "the base model" if is_first else "its predecessor"
        figures = f"{loss.loss:.3f} {UNIT}, and that of {before} {loss.released_loss:.3f}"
        return f"its loss on {loss.examples} {examples} is {figures}"

    if tonight.prefers_the_base():
        return Verdict("held", "its loss on tonight's examples is higher than that of the base model")
    if not (tonight if is_first else earlier).reports and tonight.rise() != Rise.CLEAR:
        return Verdict(
            "unmeasured", f"too few of its devices measured it{'' if is_first else ' on examples of released nights'}"
        )
    drift = next((each.drift for each in cluster.trusted_reviews), 0.0)
    found = [(earlier.rise(drift), on("earlier", "examples held back on released nights"))] if earlier.reports else []
    found += [(tonight.rise(), on("tonight", "examples held back tonight"))] if tonight.reports else []
    worst, why = max(found, key=lambda each: each[0])
    if worst != Rise.NONE:
        return Verdict(OUTCOMES[worst], why + BY_VOTES * (worst == Rise.UNCLEAR))
    drift = max(0.0, drift + consensus(earlier.rises())) if earlier.reports else 0.0
    return Verdict("released", on("all", "held-back examples"), drift=drift)


def _losses(tonight: Poll, earlier: Poll) -> dict[str, Loss]:
    reports = [*{each.device: each for poll in (tonight, earlier) for each in poll.reports}.values()]
    every = {*tonight.nights, *earlier.nights}
    groups: dict[str, tuple[Sequence[Measurement], Collection[int]]] = {
        "all": (reports, every),
        "tonight": (tonight.reports, tonight.nights),
        "earlier": (earlier.reports, earlier.nights),
        "slow": ([each for each in reports if each.is_slow], every),
    }
    for kind, _ in Counter(each.kind for each in reports).most_common(MOST_KINDS):
        groups[f"kind:{kind}"] = [each for each in reports if each.kind == kind], every
    return {group: _loss(members, nights) for group, (members, nights) in groups.items() if members}


def _loss(reports: Sequence[Measurement], nights: Collection[int]) -> Loss:
    def per_token(report: Measurement, losses: list[float]) -> np.ndarray:
        return np.divide(losses, report.tokens)[np.isin(report.nights, [*nights])]

    new = [per_token(each, each.losses) for each in reports]
    return Loss(
        sum(map(len, new)), consensus(new), consensus([per_token(each, each.released_losses) for each in reports])
    )
