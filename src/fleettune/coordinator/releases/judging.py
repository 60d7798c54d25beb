"""Decides whether a night's last version is released: only if the evaluation set, or else the devices, show that it
is no worse. One that they show to be worse is held. Any other is built on, and devices keep what they have."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fleettune.coordinator.releases.evaluation_set import Marks
from fleettune.coordinator.releases.evidence import Evidence, Sample
from fleettune.coordinator.releases.handover import Handover
from fleettune.coordinator.releases.votes import TOLERANCE, Rise, badness, consensus, rise
from fleettune.coordinator.settings import Settings
from fleettune.ledger.release_state import Measuring
from fleettune.ledger.review import Outcome, Review, Scores
from fleettune.ledger.state import Cluster, State

MATCH_TOLERANCE = 0.02
UNLEARNT = 0.5
"""How much worse than earlier answers tonight's must fit, to be suspected of being noise."""
STILL_RIGHT = float(badness(np.log(2)))
"""Up to this badness, the right answer is likelier than all others together."""
STRAGGLERS_S = 10.0
OUTCOMES: dict[Rise, Outcome] = {Rise.NONE: "released", Rise.UNCLEAR: "unmeasured", Rise.CLEAR: "held"}
UNCLEAR = ", which is slight or may be chance"
SECOND_NIGHT = ". If the answers have changed, a second night that agrees will be released"
BEHIND = ", so its devices keep the retired cluster's adapter until it has caught up"


class Verdict(NamedTuple):
    outcome: Outcome
    why: str
    is_noise: bool = False
    drift: float = 0.0
    is_behind: bool = False
    """Whether it is held only for being worse than the version in use."""


class Evaluated(NamedTuple):
    """The marks of three versions on one evaluation set."""

    blob: str
    new: Marks
    released: Marks
    base: Marks


def has_heard_enough(measuring: Measuring, began_at: float, now: float, longest_s: float, ends_at: float) -> bool:
    """Waits for half of the panel, since fewer may mean an outage, and then twice as long again, within the window."""
    if not measuring.awaited or now >= began_at + longest_s:
        return True
    if not measuring.has_quorum:
        return False
    half_at, _ = measuring.reports[(len(measuring.awaited) + len(measuring.reports) - 1) // 2]
    return now >= min(half_at + 2 * (half_at - began_at) + STRAGGLERS_S, ends_at - 1)


def harm_of_tail(state: State, name: str, evaluated: Evaluated | None = None, before: Marks | None = None) -> str:
    """Empty unless the night's tail is to be cut off. `before` are the marks without it, on the cluster's own set.

    Only the operator can undo a cut, so the tail must have spoilt answers, or be all that would have the night held.
    """
    cluster, night = state.clusters[name], state.round.number
    assert cluster.measuring
    evidence = Evidence(cluster.measuring, night, cluster.fresh_nights(night))
    forgotten = [each.before_tail_E - each.released_E for each in evidence.earlier]
    if cluster.measuring.unheard_night and forgotten and evidence.rise(forgotten) != Rise.NONE:
        return ""  # that night may be the spoilt one
    is_the_fleets = cluster.tail and cluster.tail.is_from_an_opening and evidence.tonight  # one device at a time
    pairs = [(each.new_E, each.before_tail_E) for each in (evidence.tonight if is_the_fleets else evidence.unreleased)]
    harm = evidence.rise([new_E - old_E for new_E, old_E in pairs]) if evidence.can_judge_a_tail else Rise.UNCLEAR
    if evaluated and before and _speaks_for_the_earlier_version(evaluated, before):
        new_E, old_E = badness(evaluated.new.losses_E), badness(before.losses_E)
        is_real = rise([_spoilt(new_E, old_E)]) != Rise.NONE or _by_evaluation_set(evaluated, []).outcome == "held"
        may_be_out_of_date = cluster.has_own_release and harm == Rise.NONE
        if rise([new_E - old_E]) != Rise.CLEAR or not is_real or may_be_out_of_date:
            return ""
        earlier, later = before.score.loss, evaluated.new.score.loss
        return f"it raised the loss on the evaluation set from {earlier:.3f} to {later:.3f}"
    if harm != Rise.CLEAR:
        return ""
    is_real = evidence.rise([_spoilt(*each) for each in pairs]) != Rise.NONE
    if not is_real and (before or not _costs_the_night(evidence)):
        return ""
    earlier = consensus([np.expm1(old_E) for _, old_E in pairs])
    later = consensus([np.expm1(new_E) for new_E, _ in pairs])
    return f"it raised the loss on the latest held-back examples from {earlier:.3f} to {later:.3f}"


def _speaks_for_the_earlier_version(evaluated: Evaluated, before: Marks) -> bool:
    """A set that holds the night without its tail too may be out of date, and then prefers whatever learnt less."""
    return _by_evaluation_set(evaluated._replace(new=before), []).outcome != "held"


def _spoilt(new_E: np.ndarray, old_E: np.ndarray) -> np.ndarray:
    """The part of each rise in badness that may have changed the answer."""
    return np.maximum(new_E, STILL_RIGHT) - np.maximum(old_E, STILL_RIGHT)


def _costs_the_night(evidence: Evidence) -> bool:
    """Whether devices find it clearly worse than the model in use with its tail, and not without."""
    groups = [group for group in (evidence.trainers, evidence.earlier) if group]
    whole = [evidence.rise([each.new_E - each.released_E for each in group]) for group in groups]
    cut = [evidence.rise([each.before_tail_E - each.released_E for each in group]) for group in groups]
    return Rise.CLEAR in whole and Rise.CLEAR not in cut


def review(state: State, name: str, settings: Settings, evaluated: Evaluated | None = None) -> Review:
    cluster, night = state.clusters[name], state.round.number
    measuring = cluster.measuring
    assert measuring
    evidence = Evidence(measuring, night, cluster.fresh_nights(night), {*cluster.withheld, *cluster.waiting})
    trusted = cluster.trusted_reviews
    if settings.held_back:
        is_first = not (cluster.has_own_release or _may_be_old_work(state, cluster, evidence))
        may_be_other_work = bool(evidence.earlier) and not (cluster.has_own_release or evidence.is_same_work)
        verdict = _by_devices(evidence, is_first, may_be_other_work, trusted[0].drift if trusted else 0.0)
    else:
        verdict = Verdict("released", "nothing measured it, since coordinator.held_back is 0")
    if verdict.outcome == "changed" and _is_one_against_its_home(state, cluster, evidence):
        why = "one device gives other answers than those that it has left"
        verdict = Verdict("unmeasured", f"{why}. If its work is another task, release it or give it a name")
    scores, dissent = None, ""
    is_same_task = measuring.examiner in (None, measuring.home) and (evidence.is_same_work or not settings.held_back)
    if evaluated and measuring.examiner and not (is_same_task or cluster.evaluation_set):
        # It may be a new task, or that one with its prompts in another form. Only the operator can tell.
        if verdict.outcome != "held" and _by_evaluation_set(evaluated, []).outcome != "released":
            why = f"it fails the evaluation set of {state.title(measuring.examiner)}, which its devices came from"
            verdict = Verdict("unmeasured", f"{why}. If their work is another task, release it or give it a name")
    elif evaluated:
        scores = Scores(evaluated.blob, evaluated.new.score, evaluated.released.score, evaluated.base.score)
        devices, verdict = verdict, _by_evaluation_set(evaluated, trusted)
        is_held, would_hold = verdict.outcome == "held", devices.outcome == "held"
        if evidence.heard and "unmeasured" not in (devices.outcome, verdict.outcome) and is_held != would_hold:
            dissent = f"the devices would have {'held' if would_hold else 'released'} it: {devices.why}"
        if devices.outcome == "changed" and verdict.outcome == "released":
            verdict = verdict._replace(outcome="changed")
    if verdict.is_behind and _succeeds_a_retired_cluster(state, cluster, measuring, evidence):
        verdict = Verdict("unmeasured", verdict.why.removesuffix(SECOND_NIGHT) + BEHIND)
    head, (outcome, why, is_noise, drift, _) = cluster.head, verdict
    handover = Handover(state, name, evidence, outcome, is_gated=bool(settings.held_back))
    dissent = "; and ".join(filter(None, [measuring.notice, dissent, handover.notice]))
    about = name, night, head.number, head.weights, outcome, why, len(evidence.reports), evidence.losses
    each_device = handover.failed, handover.strays, sorted(handover.withheld)
    findings = evidence.is_base_better, bool(measuring.home) and not handover.is_new_task
    rest = not evidence.can_judge_a_tail, sorted(handover.better_off)
    judged = Review(*about, scores, dissent, is_noise, 0, drift, *each_device, *findings, *rest)
    return replace(judged, latest_rises=handover.latest_rises)


def _succeeds_a_retired_cluster(state: State, cluster: Cluster, measuring: Measuring, evidence: Evidence) -> bool:
    """It did not begin from that one's weights, so each hold would take it back to where it is far worse still."""
    if measuring.home:
        if state.clusters[measuring.home].ended:
            return True
        judges = evidence.with_earlier or measuring.guests
        used = filter(None, (state.devices[each].uses for each in judges))
        ended = [bool(state.clusters[name].ended) for name in used]
        return any(ended) and (judges is measuring.guests or 2 * sum(ended) >= len(ended))
    retired = (each.released.weights for each in state.clusters.values() if each.ended)
    return cluster.stands_in and measuring.released.weights in retired


def _is_one_against_its_home(state: State, cluster: Cluster, evidence: Evidence) -> bool:
    """Whether a new cluster's only witness comes from one that still serves other devices."""
    home = cluster.measuring and cluster.measuring.home
    if not home or cluster.label or state.clusters[home].ended or evidence.heard != 1:
        return False
    return bool(state.clusters[home].served.keys() - cluster.unreviewed.keys())


def _may_be_old_work(state: State, cluster: Cluster, evidence: Evidence) -> bool:
    """Whether most of a new cluster's devices have an adapter, and cannot say that they are now asked other things.

    That they have no earlier examples does not show it. A name is the operator's word that it is another task.
    """
    home = cluster.measuring and cluster.measuring.home
    if not home or cluster.label:
        return False
    movers = [each for each in evidence.reports if state.devices[each.device].uses == home]
    return 2 * len(movers) > len(evidence.reports) and 2 * sum(each.is_new_work for each in movers) < len(movers)


def _by_evaluation_set(evaluated: Evaluated, trusted: Sequence[Review]) -> Verdict:
    """The tolerance counts from the best release, so that small losses do not add up."""
    blob, new, released, base = evaluated

    def beside(other: Marks, who: str) -> str:
        return (
            f"on the {len(new.losses_E)} examples of the evaluation set its loss is {new.score.loss:.3f} with "
            f"{new.score.exact_match:.1%} exact, and that of {who} {other.score.loss:.3f} with "
            f"{other.score.exact_match:.1%}"
        )

    if new.score.loss > base.score.loss or rise([base.matches_E - new.matches_E], MATCH_TOLERANCE) == Rise.CLEAR:
        return Verdict("held", beside(base, "the base model"))
    marked = [(each.outcome, each.scores) for each in trusted if each.scores and each.scores.evaluation_set == blob]
    scores = [released.score, *(each.new for _, each in marked)]
    scores += [each.released for outcome, each in marked if outcome == "released"]
    lost = float(badness(released.score.loss) - badness(min(each.loss for each in scores)))
    missed = max(each.exact_match for each in scores) - released.score.exact_match
    worst = max(
        rise([badness(new.losses_E) - badness(released.losses_E)], used=lost),
        rise([released.matches_E - new.matches_E], MATCH_TOLERANCE, missed),
    )
    why = beside(released, "the base model" if released is base else "the released version")
    return Verdict(OUTCOMES[worst], why + UNCLEAR * (worst == Rise.UNCLEAR), is_behind=worst == Rise.CLEAR)


def _by_devices(evidence: Evidence, is_first: bool, may_be_other_work: bool, drift: float) -> Verdict:
    def on(group: str, examples: str = "") -> str:
        loss = evidence.losses[group]
        return (
            f"its loss on {loss.examples} {examples}held-back examples is {loss.loss:.3f}, "
            f"and that of the model in use {loss.released_loss:.3f}"
        )

    is_noise = _is_noise(evidence) and not (evidence.is_one_for_many or may_be_other_work)
    if trainers := evidence.trainers:
        if consensus([each.new_E - each.base_E for each in trainers]) > 0:
            return Verdict("held", "its loss on tonight's examples is higher than that of the base model")
        if evidence.rise([each.new_E - each.released_E for each in trainers]) == Rise.CLEAR:
            return Verdict("held", on("tonight", "of tonight's "), is_behind=not is_noise)
    if is_noise:
        why = "tonight's answers are unlike earlier ones, and fit other prompts as well as their own"
        return Verdict("held", why, is_noise=True)

    proof = evidence.earlier or (evidence.unreleased if is_first else [])
    rises = [each.new_E - each.released_E for each in proof]
    if proof and evidence.rise(rises, drift) == Rise.NONE:
        return Verdict("released", on("all"), drift=max(0.0, drift + consensus(rises)))
    if _is_confirmed(evidence):
        if not proof:
            return Verdict("changed", "its devices have no earlier examples, and two nights running agree")
        return Verdict("changed", "the right answers have changed, since two nights running contradict earlier ones")
    if not proof:
        lacking = " on examples of released nights" if evidence.heard and not is_first else ""
        return Verdict("unmeasured", f"too few of its devices measured it{lacking}")
    why = on("earlier", "of earlier nights' ") if evidence.earlier else on("all")
    if may_be_other_work:
        return Verdict("unmeasured", f"{why}, but its devices hold back too few to tell whether this is another task")
    if evidence.rise(rises) != Rise.CLEAR or evidence.is_one_for_many:
        return Verdict("unmeasured", why + UNCLEAR)
    return Verdict("held", why + SECOND_NIGHT, is_behind=True)


def _is_noise(evidence: Evidence) -> bool:
    """Whether tonight's answers have no link with their prompts, and the released version finds them far worse than
    those of earlier nights. A small night of them does little harm, but later nights would be measured on it."""
    tonight = [each for each in evidence.tonight if len(each.swapped_E)]
    if not (tonight and evidence.earlier and evidence.is_most(len(tonight))):
        return False
    usual = consensus([each.released_E for each in evidence.earlier])
    is_unlike = evidence.rise([each.released_E - usual - UNLEARNT for each in tonight]) == Rise.CLEAR
    return is_unlike and not evidence.is_linked([(each.new_E, each.swapped_E) for each in tonight])


def _is_confirmed(evidence: Evidence) -> bool:
    """Whether tonight's answers are a new truth. The candidate, which is the last night's unreleased version, never
    saw tonight's examples, and must know their answers."""

    def shows_it(each: Sample) -> bool:
        return bool(np.mean(each.released_E - each.new_E) > 2 * TOLERANCE)

    tonight = [each for each in evidence.tonight if evidence.has_candidate and len(each.candidate_E)]
    if not evidence.is_linked([(each.candidate_E, each.candidate_swapped_E) for each in tonight]):
        return False
    if evidence.rise([each.candidate_E - (each.new_E + each.released_E) / 2 for each in tonight]) != Rise.NONE:
        return False
    if not evidence.earlier:
        return True
    is_learnt = consensus([each.new_E for each in tonight]) < consensus([each.new_E for each in evidence.earlier])
    return is_learnt and evidence.is_most(sum(map(shows_it, tonight)))
