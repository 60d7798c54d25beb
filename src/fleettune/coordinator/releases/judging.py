"""A cluster's verdict: its night's last version against its own release, by the evaluation set or by devices' votes.

One that is clearly worse is held. One that is not shown to be no worse is built on, and devices keep what they have.
"""

import math
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.releases.verdict import UNCLEAR, UNUSABLE_SET, Verdict
from fleettune.ledger.release_records import Measurement
from fleettune.ledger.release_state import Measuring
from fleettune.ledger.review import UNIT, Loss, Review
from fleettune.ledger.state import Cluster, State
from fleettune.model.votes import (
    CLIPPED,
    TOLERANCE,
    Rise,
    Tally,
    badness,
    consensus,
    ruined_night,
    tally,
    vote_in_words,
)

LEAST_HEARD, ALWAYS_ENOUGH = 0.25, 8
"""The share of the drawn devices that must vote, of those that are switched off or shut out too; or else so many."""
UNHEEDED = 0.05
"""So few of the voters, or one alone, cannot make a release wait. Liars could otherwise take turns to."""
STRAGGLERS_S = 10.0
MOST_KINDS = 8
UNCONFIRMED = ". It is a new task or spoilt work, so no device gives up another for it until you name or release it"


class Poll(NamedTuple):
    """Some devices' votes on the examples of some nights."""

    reports: list[Measurement]
    nights: set[int]

    @classmethod
    def of(cls, measuring: Measuring, drawn: set[str], nights: set[int]) -> "Poll":
        """It has no reports unless enough of the drawn devices voted."""
        heard = [each for _, each in measuring.reports if measuring.has_quorum and each.device in drawn]
        voted = [each for each in heard if nights.intersection(each.nights)]
        able = len(drawn) - (len(heard) - len(voted))
        is_enough = len(voted) >= max(1 + (able > 2), min(LEAST_HEARD * able, ALWAYS_ENOUGH))
        return cls(voted * is_enough, nights)

    def of_each(self, values: Callable[[Measurement], np.ndarray]) -> list[np.ndarray]:
        return [values(each)[np.isin(each.nights, [*self.nights])] for each in self.reports]

    def rises(self) -> list[np.ndarray]:
        return self.of_each(lambda each: badness(each.losses) - badness(each.released_losses))

    def ruined(self) -> dict[str, tuple[int, ...]]:
        """The devices at whose work the version is far worse, with the nights whose examples show it together.

        A mean would take their disagreement for noise.
        """
        own = zip(self.reports, self.rises(), self.of_each(lambda each: np.array(each.nights)), strict=True)
        found = sorted((report.device, _showing_ruin(rises_E, nights_E)) for report, rises_E, nights_E in own)
        return {device: nights for device, nights in found if nights}

    def losses(self) -> list[np.ndarray]:
        return self.of_each(lambda each: np.divide(each.losses, each.tokens))

    def loss(self) -> Loss:
        new_E = np.concatenate(self.losses())
        before_E = np.concatenate(self.of_each(lambda each: np.divide(each.released_losses, each.tokens)))
        return Loss(len(new_E), float(new_E.mean()), float(before_E.mean()))


def _showing_ruin(rises_E: np.ndarray, nights_E: np.ndarray) -> tuple[int, ...]:
    if not (night := ruined_night(rises_E, nights_E)):
        return ()
    is_enough = ruined_night(rises_E[nights_E == night], nights_E[nights_E == night])
    return (night,) if is_enough else tuple(np.unique(nights_E[nights_E <= night]).tolist())


def has_heard_enough(
    measuring: Measuring,
    began_at: float,
    now: float,
    longest_s: float,
    ends_at: float,
    troubled_at: float | None = 0.0,
    asked_at: float | None = None,
) -> bool:
    """Waits for half of the panel, since fewer may mean an outage, and then twice as long again, within the window.

    Time counts from `troubled_at`, when the servers last could not serve. If that leaves devices none in the window,
    they get as long as the servers were late. Give None where the votes do not decide.
    The half's time counts from `asked_at` if that is earlier, as it is once a wait has begun again.
    What that adds ends `longest_s` after `asked_at`, however often it begins again.
    """
    if not measuring.awaited or now >= began_at + longest_s:
        return True
    able_at, last_at = max(began_at, troubled_at or 0.0), ends_at - 1
    if troubled_at is not None:
        last_at = max(last_at, able_at + STRAGGLERS_S + max(0.0, able_at - ends_at))
    if measuring.has_quorum:
        half_at, _ = measuring.reports[(len(measuring.awaited) + len(measuring.reports) - 1) // 2]
        asked_at = began_at if asked_at is None else asked_at
        slower_s = min(3 * (half_at - asked_at), asked_at + longest_s - able_at)
        last_at = min(last_at, able_at + max(0.0, 3 * (half_at - began_at), slower_s) + STRAGGLERS_S)
    return now >= last_at


def review(
    state: State,
    name: str,
    by_set: Verdict | None = None,
    *,
    is_gated: bool = True,
    needs_approval: bool = False,
    token_limit: int = 0,
) -> Review:
    """`by_set` is the evaluation set's verdict. Without that or `is_gated`, all pass but private versions."""
    cluster, night = state.clusters[name], state.round.number
    polls = _polls(cluster, night)
    by_devices = _by_devices(state, cluster, polls["tonight"], polls["earlier"], polls["all"])
    ungated = Verdict("released", "nothing measured it, since coordinator.held_back is 0")
    if state.is_private:
        ungated = Verdict("unmeasured", "it has no evaluation set, and under privacy.epsilon devices do not vote")
    verdict = by_set or (by_devices if is_gated else ungated)
    if verdict is UNUSABLE_SET and by_devices.outcome == "held":
        verdict = by_devices
    if verdict.outcome == "released" and verdict is not ungated and cluster.baseline.weights == cluster.stand_in:
        verdict = verdict._replace(outcome="unmeasured", why="the release to compare it with is lost")
    if verdict.outcome == "released" and cluster.has_lost_evaluation_set:
        verdict = Verdict(
            "unmeasured", "its evaluation set is lost: run `fleettune evaluation-set`, with it or --remove"
        )
    dissent = ""
    if {verdict.outcome, by_devices.outcome} == {"held", "released"} and by_set:
        dissent = f"the devices would have {by_devices.outcome} it: {by_devices.why}"
    former_sets = [each.scores.evaluation_set for each in cluster.trusted_reviews if each.scores]
    new_set = verdict.scores if verdict.scores and verdict.scores.evaluation_set not in former_sets else None
    has_new_answers = bool(new_set and badness(new_set.released.loss) - badness(new_set.new.loss) > TOLERANCE)
    return Review(
        cluster=name,
        round=night,
        version=cluster.head.number,
        weights=cluster.head.weights,
        outcome="passed" if needs_approval and verdict.outcome == "released" else verdict.outcome,
        why=verdict.why + UNCONFIRMED * (cluster.is_unconfirmed and not cluster.reviews),
        devices=len(polls["all"].reports),
        losses={group: poll.loss() for group, poll in polls.items() if poll.reports},
        scores=verdict.scores,
        dissent=dissent,
        drift=verdict.drift,
        is_change=has_new_answers and by_devices.outcome == "held",  # or their examples are as right as they were
        usual_loss=consensus(polls["all"].losses()) if polls["all"].reports else None,
        token_limit=token_limit,
        caveat=verdict.caveat,
        objectors=by_devices.objectors if verdict.outcome == "unmeasured" else (),
        ruined_nights=by_devices.ruined_nights if verdict.outcome == "unmeasured" else (),
    )


def _polls(cluster: Cluster, night: int) -> dict[str, Poll]:
    assert cluster.measuring
    tonight = Poll.of(cluster.measuring, {*cluster.measuring.trainers}, cluster.fresh_nights(night))
    earlier = Poll.of(cluster.measuring, {*cluster.measuring.voters}, {each.round for each in cluster.trusted_reviews})
    reports = [*{each.device: each for each in tonight.reports + earlier.reports}.values()]
    groups = {"all": reports, "slow": [each for each in reports if each.is_slow]}
    for kind, _ in Counter(each.kind for each in reports).most_common(MOST_KINDS):
        groups[f"kind:{kind}"] = [each for each in reports if each.kind == kind]
    polls = {name: Poll(each, tonight.nights | earlier.nights) for name, each in groups.items()}
    return polls | {"tonight": tonight, "earlier": earlier}


def _objections(state: State, cluster: Cluster, both: Poll) -> dict[str, tuple[int, ...]]:
    """Each stands until its device votes again on every night that showed the harm. The lately overruled make none."""
    overruled = {name for each in cluster.reviews if each.outcome == "overruled" for name in each.objectors}
    heard = {(each.device, night) for each in both.reports for night in each.nights}
    waiting = (each for each in cluster.reviews[-1:] if each.outcome == "unmeasured")
    made = {pair for each in waiting for pair in zip(each.objectors, each.ruined_nights, strict=True)}
    unheard = ((name, nights) for name, nights in made if any((name, night) not in heard for night in nights))
    standing = {name: nights for name, nights in unheard if not state.devices[name].revoked}
    return {name: nights for name, nights in sorted((both.ruined() | standing).items()) if name not in overruled}


def _by_devices(state: State, cluster: Cluster, tonight: Poll, earlier: Poll, both: Poll) -> Verdict:
    is_first, drift = not cluster.baseline.weights, next((each.drift for each in cluster.trusted_reviews), 0.0)

    def on(poll: Poll, examples: str) -> str:
        loss, before = poll.loss(), "the base model" if is_first else "its predecessor"
        figures = f"{loss.loss:.3f} {UNIT}, and that of {before} {loss.released_loss:.3f}"
        return f"its loss on {loss.examples} {examples} is {figures}"

    def voted(poll: Poll, examples: str, votes: Tally) -> dict[Rise, str]:
        allowed = f", where {math.expm1(votes.allowed):.2%} is allowed" * (votes.mean > 0)
        return {votes.rise: f"{on(poll, examples)}; the devices vote it {vote_in_words(votes.mean)}{allowed}"}

    over_base = [badness(each.losses[: len(each.base_losses)]) - badness(each.base_losses) for each in tonight.reports]
    if over_base and consensus(over_base) > 0:
        return Verdict(
            "held",
            f"on tonight's examples the devices vote it {vote_in_words(consensus(over_base))} than the base model",
        )
    found = dict[Rise, str]()
    if both.reports:
        found |= voted(both, "held-back examples", tally(both.rises()))
    if earlier.reports and (votes := tally(earlier.rises(), drift)).rise != Rise.NONE:
        found |= voted(earlier, "examples held back on released nights", votes)
    if tonight.reports and (votes := tally(tonight.rises(), among=both.rises())).rise == Rise.CLEAR:
        found |= voted(tonight, "examples held back tonight", votes)
    if Rise.CLEAR in found:
        return Verdict("held", found[Rise.CLEAR])
    ruined = [*both.ruined()]
    whose = f"{len(ruined)} of the {len(both.reports)} devices that measured it, such as {', '.join(ruined[:3])}"
    if len(ruined) > CLIPPED * len(both.reports):
        return Verdict("held", f"it is far worse on the examples of {whose}")
    objections = _objections(state, cluster, both)
    if len(objectors := tuple(objections)) > max(1, UNHEEDED * len(both.reports)):
        why = f"it is far worse on the examples of {len(objectors)} devices, such as {', '.join(objectors[:3])}"
        advice = ". They are too few to hold it: roll it back if they are right, and release it if not"
        return Verdict(
            "unmeasured", why + advice, caveat=why, objectors=objectors, ruined_nights=(*objections.values(),)
        )
    if not (tonight if is_first else earlier).reports:
        where = "" if is_first else " on examples of released nights"
        return Verdict("unmeasured", f"too few of its devices measured it{where}")
    if Rise.UNCLEAR in found:
        why = found[Rise.UNCLEAR] + UNCLEAR
        if tonight.reports and earlier.reports:  # wrong labels would show a gain here too, so the operator must judge
            why += f". If the latest answers are right, {on(tonight, 'newer examples')}"
        return Verdict("unmeasured", why)
    drift = max(0.0, drift + consensus(earlier.rises())) if earlier.reports else 0.0
    though = f", though it is far worse on the examples of {whose}" * bool(ruined)
    though += ", and votes cannot see wrong labels on a first night" * is_first
    caveat = "only the base model was there to compare it with, so wrong labels would have passed too" * is_first
    if ruined:
        caveat = f"it is far worse on the examples of {whose}, who are too few to hold it"
    return Verdict("released", found[Rise.NONE] + though, drift=drift, caveat=caveat)
