"""A cluster's verdict: its night's last version against its own release, by the evaluation set or by devices' votes.

One that is clearly worse is held. One that is not shown to be no worse is built on, and devices keep what they have.
"""

import math
from collections.abc import Collection

from fleettune.coordinator.releases.polls import Poll, Votes
from fleettune.coordinator.releases.verdict import UNUSABLE_SET, Verdict
from fleettune.ledger import secret_rules
from fleettune.ledger.adapter_links import is_confirmed
from fleettune.ledger.review import UNIT, Review
from fleettune.ledger.state import Cluster, State
from fleettune.model.votes import (
    CLIPPED,
    TOLERANCE,
    Rise,
    Tally,
    badness,
    consensus,
    loses_right_answers,
    vote_in_words,
)

UNHEEDED = 0.05
"""So few of the voters cannot make a release wait. In a large fleet, some are always silent or lying."""
EXTREME_LOSS = 1e5
UNCONFIRMED = ". It is a new task or spoilt work, so no device gives up another for it until you name or release it"


def review(
    state: State,
    name: str,
    by_set: Verdict | None = None,
    *,
    is_gated: bool = True,
    needs_approval: bool = False,
    token_limit: int = 0,
) -> Review:
    """Returns the record of the verdict on a cluster's last version, if it were given now.

    `by_set` is the evaluation set's verdict. Without that or `is_gated`, all pass but private versions.
    """
    cluster, votes = state.clusters[name], Votes.of(state, name)
    by_devices = by_votes(votes)
    if by_set is UNUSABLE_SET and by_devices.outcome == "held":
        verdict = by_devices
    elif by_set:
        verdict = by_set
    elif is_gated:
        verdict = by_devices
    elif state.is_private:
        verdict = Verdict("unmeasured", "it has no evaluation set, and under privacy.epsilon devices do not vote")
    else:
        verdict = Verdict("released", "nothing measured it, since coordinator.held_back is 0")
    if verdict.outcome == "released":
        verdict = _unless_barred(verdict, state, name, was_compared=bool(by_set or is_gated))
    has_dissent = by_set and {verdict.outcome, by_devices.outcome} == {"held", "released"}
    waits_for_devices = verdict.outcome == "unmeasured" and by_devices.doubt in ("disputed", "incomplete")
    objections = votes.objections() if waits_for_devices else {}
    both = votes.both()
    polls = {"all": both, **both.groups(), "tonight": votes.tonight(), "earlier": votes.earlier()}
    others_began = (each.reviews[0].round for each in state.clusters.values() if each.reviews)
    is_new = not cluster.reviews and any(night < state.round.number for night in others_began)
    return Review(
        cluster=name,
        round=state.round.number,
        version=cluster.head.number,
        weights=cluster.head.weights,
        outcome="passed" if needs_approval and verdict.outcome == "released" else verdict.outcome,
        doubt=verdict.doubt,
        why=verdict.why + (UNCONFIRMED if is_new and not is_confirmed(state, name) else ""),
        devices=len(both.reports),
        losses={group: poll.loss() for group, poll in polls.items() if poll.reports},
        scores=verdict.scores,
        dissent=f"the devices would have {by_devices.outcome} it: {by_devices.why}" if has_dissent else "",
        drift=verdict.drift,
        is_change=by_devices.outcome == "held" and _has_new_answers(cluster, verdict),
        usual_loss=consensus(both.losses()) if both.reports else None,
        token_limit=token_limit,
        caveat=verdict.caveat,
        objectors=tuple(objections),
        ruined_nights=tuple(objections.values()),
        unheard=tuple(sorted(votes.silent)),
    )


def could_change(votes: Votes, missing: Collection[str]) -> bool:
    """Whether these devices' votes, at their best or their worst, would give another outcome than their silence."""
    if not missing or len(missing) > len(votes.reports):
        return bool(missing)
    best = votes.supposing(missing, loss=0, released_loss=EXTREME_LOSS)
    worst = votes.supposing(missing, loss=EXTREME_LOSS, released_loss=0)
    now = by_votes(votes)
    return any((each.outcome, each.doubt) != (now.outcome, now.doubt) for each in map(by_votes, (worst, best)))


def by_votes(votes: Votes) -> Verdict:
    """Returns the devices' verdict: the first of these reasons that there is to withhold the version, if any."""
    tonight, earlier, both = votes.tonight(), votes.earlier(), votes.both()
    over_base = [badness(each.losses[: len(each.base_losses)]) - badness(each.base_losses) for each in tonight.reports]
    if over_base and consensus(over_base) > 0:
        vote = vote_in_words(consensus(over_base))
        return Verdict("held", f"the devices vote it {vote} than the base model, on tonight's examples")

    rises = _rises(votes)
    if Rise.CLEAR in rises:
        return Verdict("held", rises[Rise.CLEAR])

    silent = votes.silent - votes.overruled_silent
    objectors = votes.objections().keys()
    voters = len({each.device for each in both.reports} | objectors | silent)
    ruined = both.objections()
    far_worse = f"it is far worse on the examples of {_some(ruined, len(both.reports), 'devices that measured it')}"
    if len(ruined) > CLIPPED * voters:
        return Verdict("held", far_worse)

    is_objected_to = len(objectors | silent) > UNHEEDED * voters
    is_measured = bool(tonight.reports if votes.is_first else earlier.reports)
    if is_objected_to and (objectors or is_measured):
        return _objected_to(objectors, silent, voters)
    if not is_measured:
        where = "" if votes.is_first else " on examples of released nights"
        return Verdict("unmeasured", f"too few of its devices measured it{where}")

    if Rise.UNCLEAR in rises:
        why = f"{rises[Rise.UNCLEAR]}. That is too slight or too uncertain to hold it"
        if tonight.reports and earlier.reports:  # wrong labels would show a gain here too, so the operator must judge
            newer = f"{vote_in_words(consensus(tonight.rises()))} on {tonight.loss().examples} newer examples"
            why += f". If the latest answers are right, it is {newer}"
        return Verdict("unmeasured", why, doubt="inconclusive")

    why, caveat = rises[Rise.NONE], ""
    if votes.is_first:
        why += ". Votes cannot see wrong labels on a first night"
        caveat = "only the base model was there to compare it with, so wrong labels would have passed too"
    if ruined:
        why += f". But {far_worse}"
        caveat = f"{far_worse}, which did not stop it"
    drift = max(0.0, votes.drift + consensus(earlier.rises())) if earlier.reports else 0.0
    return Verdict("released", why, drift=drift, caveat=caveat)


def _rises(votes: Votes) -> dict[Rise, str]:
    """Returns what the votes show on all examples, on released nights' and on tonight's, each in words."""

    def in_words(poll: Poll, examples: str, counted: Tally) -> str:
        loss, before = poll.loss(), "the base model" if votes.is_first else "its predecessor"
        allowed = f", where {math.expm1(counted.allowed):.2%} is allowed," if counted.mean > 0 else ""
        words = f"the devices vote it {vote_in_words(counted.mean)}{allowed} on {loss.examples} {examples}"
        if (loss.loss > loss.released_loss) != (counted.mean > 0):  # a few examples can move a mean, and not a vote
            return words
        return f"{words}. Its loss there is {loss.loss:.3f} {UNIT}, and that of {before} {loss.released_loss:.3f}"

    tonight, earlier, both = votes.tonight(), votes.earlier(), votes.both()
    found: dict[Rise, str] = {}
    if both.reports:
        counted = both.tally()
        found[counted.rise] = in_words(both, "held-back examples", counted)
    if earlier.reports:
        counted = earlier.tally(votes.drift)
        if counted.rise != Rise.NONE:
            found[counted.rise] = in_words(earlier, "examples held back on released nights", counted)
        elif loses_right_answers(earlier.rightness(), earlier.released_rightness()):
            found[Rise.UNCLEAR] = (
                f"it gets about {consensus(earlier.rightness()):.0%} of {earlier.loss().examples} examples held back "
                f"on released nights right, and its predecessor {consensus(earlier.released_rightness()):.0%}"
            )
    if tonight.reports:
        counted = tonight.tally(among=both)
        if counted.rise == Rise.CLEAR:
            found[counted.rise] = in_words(tonight, "examples held back tonight", counted)
    return found


def _objected_to(objectors: Collection[str], silent: Collection[str], voters: int) -> Verdict:
    unheard = f"no vote came from {_some(silent, voters, 'voters')}, and it may be worse for their work"
    if not objectors:
        advice = "A device votes only if it stays on until the round has closed, and `coordinator.measure_s` limits it"
        return Verdict("unmeasured", f"{unheard}. {advice}", caveat=unheard, doubt="incomplete")
    why = f"it is far worse on the examples of {_some(objectors, voters, 'voters')}"
    also = f". Also, {unheard}" if silent else ""
    advice = "Roll it back if they are right, and release it if not"
    return Verdict("unmeasured", f"{why}{also}. {advice}", caveat=why, doubt="disputed")


def _some(devices: Collection[str], among: int, what: str) -> str:
    return f"{len(devices)} of the {among} {what}, such as {', '.join(sorted(devices)[:3])}"


def _unless_barred(released: Verdict, state: State, name: str, was_compared: bool) -> Verdict:
    """Returns the verdict, or another if the night must wait however well it measures."""
    cluster = state.clusters[name]
    if was_compared and cluster.baseline.weights == cluster.stand_in:
        return released._replace(outcome="unmeasured", why="the release to compare it with is lost")
    if cluster.has_lost_evaluation_set:
        why = "its evaluation set is lost: run `fleettune evaluation-set`, with it or --remove"
        return Verdict("unmeasured", why)
    if sentence := secret_rules.why_night_waits(state, name):
        why = sentence[0].lower() + sentence[1:].rstrip(".")
        return released._replace(outcome="unmeasured", why=why, doubt="masked")
    return released


def _has_new_answers(cluster: Cluster, verdict: Verdict) -> bool:
    """Whether the night was judged by a new evaluation set, which it answers better than the release does."""
    former_sets = [each.scores.evaluation_set for each in cluster.trusted_reviews if each.scores]
    scores = verdict.scores
    if scores is None or scores.evaluation_set in former_sets:
        return False
    return bool(badness(scores.released.loss) - badness(scores.new.loss) > TOLERANCE)
