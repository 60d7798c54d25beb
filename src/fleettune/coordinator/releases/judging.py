"""Decides whether a night's last version is released: by the operator's evaluation set, or else by the devices."""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.releases.evaluation_set import Marks
from fleettune.coordinator.releases.votes import consensus, is_higher
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import Measurement
from fleettune.ledger.releases import KEPT_REVIEWS
from fleettune.ledger.review import Loss, Outcome, Review, Scores
from fleettune.ledger.state import Cluster, Measuring, State
from fleettune.wire.fingerprint import FORM, SAME_FORM, decode_centres

LOSS_TOLERANCE = 0.05
MATCH_TOLERANCE = 0.02
STRAGGLERS_S = 10.0
MOST_KINDS = 8


class Verdict(NamedTuple):
    outcome: Outcome
    why: str
    is_noise: bool = False


class Evaluated(NamedTuple):
    """The marks of three versions on one evaluation set."""

    blob: str
    new: Marks
    released: Marks
    base: Marks


def is_worse(new_E: np.ndarray, old_E: np.ndarray) -> bool:
    """Whether the new loss is higher by enough to matter. Both are losses on the same trusted examples."""
    return is_higher([new_E - old_E], LOSS_TOLERANCE)


def has_heard_enough(measuring: Measuring, began_at: float, now: float, longest_s: float, ends_at: float) -> bool:
    """Waits for half of the panel, since fewer may mean an outage, and then twice as long again, within the window."""
    if not measuring.awaited or now >= began_at + longest_s:
        return True
    if not measuring.has_quorum:
        return False
    half_at, _ = measuring.reports[(len(measuring.awaited) + len(measuring.reports) - 1) // 2]
    return now >= min(half_at + 2 * (half_at - began_at) + STRAGGLERS_S, ends_at - 1)


def history(state: State, name: str) -> list[Review]:
    """A cluster's reviews, continuing its parent's. Otherwise wrong labels could avoid review by forming a new
    cluster."""
    cluster = state.clusters[name]
    first = cluster.reviews[0].round if cluster.reviews else state.round.number
    before = [each for each in history(state, cluster.parent) if each.round < first] if cluster.parent else []
    return (before + cluster.reviews)[-KEPT_REVIEWS:]


def trusted_nights(reviews: Sequence[Review]) -> dict[int, str]:
    """The nights that were released since the answers last changed, the latest first, each with its cluster."""
    nights = {}
    for review in reversed(reviews):
        if review.is_release:
            nights[review.round] = review.cluster
        if review.outcome in ("changed", "overruled"):
            break
    return nights


def review(state: State, name: str, settings: Settings, evaluated: Evaluated | None = None) -> Review:
    cluster, night, earlier = state.clusters[name], state.round.number, history(state, name)
    assert cluster.measuring
    reports = [report for _, report in cluster.measuring.reports if cluster.measuring.has_quorum]
    trusted = trusted_nights(earlier)
    losses = _losses(reports, night, trusted)
    if losses:
        was_held = [each.outcome for each in earlier if each.outcome != "unmeasured"][-1:] == ["held"]
        verdict = _by_devices(
            reports,
            night,
            trusted,
            losses,
            _is_new_kind_of_work(state, cluster),
            was_held and not cluster.is_rolled_back,
        )
    elif not settings.held_back:
        verdict = Verdict("released", "nothing measured it, since coordinator.held_back is 0")
    elif not (cluster.measuring.released.number or cluster.measuring.awaited or reports):
        verdict = Verdict("released", "none of its devices holds examples back, and it is the first")
    else:
        verdict = Verdict("unmeasured", "too few devices measured it")
    scores, dissent = None, ""
    if evaluated:
        scores = Scores(evaluated.blob, evaluated.new.score, evaluated.released.score, evaluated.base.score)
        devices, verdict = verdict, _by_evaluation_set(evaluated)
        if losses and (devices.outcome == "held") != (verdict.outcome == "held"):
            dissent = f"the devices would have {'held' if devices.outcome == 'held' else 'released'} it: {devices.why}"
        if devices.outcome == "changed" and verdict.outcome == "released":
            verdict = verdict._replace(outcome="changed")
    head, (outcome, why, is_noise) = cluster.head, verdict
    return Review(name, night, head.number, head.weights, outcome, why, len(reports), losses, scores, dissent, is_noise)


def _is_new_kind_of_work(state: State, cluster: Cluster) -> bool:
    """Whether the cluster has had no release, and was founded for examples of another form than its parent's."""
    if cluster.released.number or not cluster.parent:
        return False
    own_CF, parents_PF = (decode_centres(each.centres)[:, FORM] for each in (cluster, state.clusters[cluster.parent]))
    return bool(np.linalg.norm(own_CF[:, None] - parents_PF, axis=2).min(initial=np.inf) > SAME_FORM)


def _by_evaluation_set(evaluated: Evaluated) -> Verdict:
    _, new, released, base = evaluated

    def beside(other: Marks, who: str) -> str:
        return (
            f"on the {len(new.losses_E)} examples of the evaluation set its loss is {new.score.loss:.3f} with "
            f"{new.score.exact_match:.1%} exact, and that of {who} {other.score.loss:.3f} with "
            f"{other.score.exact_match:.1%}"
        )

    def misses_more(other: Marks) -> bool:
        return is_higher([other.matches_E - new.matches_E], MATCH_TOLERANCE)

    if new.score.loss > base.score.loss or misses_more(base):
        return Verdict("held", beside(base, "the base model"))
    is_held = is_worse(new.losses_E, released.losses_E) or misses_more(released)
    why = beside(released, "the base model" if released is base else "the released version")
    return Verdict("held" if is_held else "released", why)


def _by_devices(
    reports: Sequence[Measurement],
    night: int,
    trusted: Collection[int],
    losses: dict[str, Loss],
    is_new_work: bool,
    was_held: bool,
) -> Verdict:
    def on(group: str, examples: str) -> str:
        loss = losses[group]
        return (
            f"its loss on {loss.examples} {examples} examples is {loss.loss:.3f}, "
            f"and that of the model in use {loss.released_loss:.3f}"
        )

    def rises(nights: Collection[int]) -> list[np.ndarray]:
        return [np.subtract(each.losses, each.released_losses)[np.isin(each.nights, [*nights])] for each in reports]

    tonight = [(each, _of(each, each.losses, [night])) for each in reports if night in each.nights]
    if tonight and consensus(np.array([np.mean(own_E - each.base_losses) for each, own_E in tonight])) > 0:
        new, base = losses["tonight"].loss, consensus(np.array([np.mean(each.base_losses) for each, _ in tonight]))
        return Verdict("held", f"its loss on tonight's examples is {new:.3f}, and that of the base model {base:.3f}")
    if is_higher(rises([night]), LOSS_TOLERANCE):
        return Verdict("held", on("tonight", "of tonight's held-back"))
    if not is_higher(earlier := rises(trusted), LOSS_TOLERANCE):
        return Verdict("released", on("all", "held-back"))

    # Tonight's answers contradict earlier ones. They are noise, or a mistake, or the new truth.
    contradiction = on("earlier", "of earlier nights' held-back")
    swapped = [each.swapped_losses - own_E for each, own_E in tonight if each.swapped_losses]
    is_noise = not tonight or (bool(swapped) and not is_higher(swapped, 0.0))
    if is_noise and not (tonight and is_new_work and was_held):  # a hard task may take nights to show its link
        why = f"{contradiction}, and tonight's answers fit other prompts as well as their own"
        return Verdict("held", why, is_noise=not is_new_work)
    if is_new_work or 2 * sum(len(each_E) > 0 for each_E in earlier) < len(reports):
        return Verdict("changed", f"the task is new to most of its devices, and {on('tonight', 'held-back')}")
    if was_held:
        return Verdict("changed", "the right answers have changed, since two nights running contradict earlier ones")
    return Verdict("held", f"{contradiction}. If the answers have changed, the next night's version will be released")


def _losses(reports: Sequence[Measurement], night: int, trusted: Collection[int]) -> dict[str, Loss]:
    counted = [night, *trusted]
    groups = {"all": (reports, counted), "tonight": (reports, [night]), "earlier": (reports, [*trusted])}
    groups["slow"] = [each for each in reports if each.is_slow], counted
    for kind, _ in Counter(each.kind for each in reports).most_common(MOST_KINDS):
        groups[f"kind:{kind}"] = [each for each in reports if each.kind == kind], counted
    losses = {}
    for group, (members, nights) in groups.items():
        if voters := [each for each in members if set(each.nights) & set(nights)]:
            new = [_of(each, each.losses, nights) for each in voters]
            released = [_of(each, each.released_losses, nights) for each in voters]
            means = (consensus(np.array([each_E.mean() for each_E in side])) for side in (new, released))
            losses[group] = Loss(sum(map(len, new)), *means)
    return losses


def _of(report: Measurement, losses: list[float], nights: list[int]) -> np.ndarray:
    return np.array(losses)[np.isin(report.nights, nights)]
