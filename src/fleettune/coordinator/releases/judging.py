"""Decides from the devices' held-out losses whether a night's last version is released, and when enough are in."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import Loss, Measurement, Outcome, Review
from fleettune.ledger.releases import KEPT_REVIEWS
from fleettune.ledger.state import Cluster, Measuring, State

LEAST_RISE = 0.01
STANDARD_ERRORS = 2
OUTLYING = 0.02
"""This share of the loss differences at each end is clipped (winsorized), so that a few lying devices cannot decide."""
LEAST_WAIT_S = 30.0
SLOWEST_TIMES = 12
MOST_KINDS = 8


def is_worse(new_E: np.ndarray, old_E: np.ndarray) -> bool:
    """Whether the new loss is higher by more than sampling error. Both are losses on the same examples."""
    if not len(rise_E := new_E - old_E):
        return False
    rise_E = rise_E.clip(
        np.quantile(rise_E, OUTLYING, method="lower"), np.quantile(rise_E, 1 - OUTLYING, method="higher")
    )
    most_noise = min(0.25, 0.05 + old_E.mean() / 4)  # however few the examples, more is not put down to chance
    noise = min(STANDARD_ERRORS * rise_E.std() / np.sqrt(len(rise_E)), most_noise)
    return bool(rise_E.mean() > max(LEAST_RISE, noise))


def has_heard_enough(measuring: Measuring, began_at: float, now: float, longest_s: float) -> bool:
    """Waits for half of the devices, since fewer may mean an outage. Then the rest get the time that the slowest
    needs."""
    if not measuring.awaited or now >= began_at + longest_s:
        return True
    half = (len(measuring.awaited) + len(measuring.reports) - 1) // 2
    if len(measuring.reports) <= half:
        return False
    return now >= began_at + LEAST_WAIT_S + SLOWEST_TIMES * max(0.0, measuring.reports[half][0] - began_at)


def history(state: State, name: str) -> list[Review]:
    """A cluster's reviews, continuing its parent's. Otherwise wrong labels could avoid review by forming a new
    cluster."""
    cluster = state.clusters[name]
    first = cluster.reviews[0].round if cluster.reviews else state.round.number
    before = [each for each in history(state, cluster.parent) if each.round < first] if cluster.parent else []
    return (before + cluster.reviews)[-KEPT_REVIEWS:]


def trusted_nights(reviews: Sequence[Review]) -> dict[int, str]:
    """Those whose examples a new version must not have got worse on, the latest first, each with its cluster.

    They are the nights that were released, since the task last changed.
    """
    nights = {}
    for review in reversed(reviews):
        if review.outcome in ("released", "changed", "overruled"):
            nights[review.round] = review.cluster
        if review.outcome in ("changed", "overruled"):
            break
    return nights


def review(state: State, name: str, reports: Sequence[Measurement], settings: Settings) -> Review:
    cluster, night, earlier = state.clusters[name], state.round.number, history(state, name)
    losses_E = np.array([loss for report in reports for loss in report.losses])
    released_E = np.array([loss for report in reports for loss in report.released_losses])
    nights_E = np.array([each for report in reports for each in report.nights])
    kinds_E = np.array([report.kind for report in reports for _ in report.nights])
    tonight_E, earlier_E = nights_E == night, np.isin(nights_E, list(trusted_nights(earlier)))
    counted_E = tonight_E | earlier_E
    groups = {"all": counted_E, "tonight": tonight_E, "earlier": earlier_E}
    groups["slow"] = counted_E & np.array([report.is_slow for report in reports for _ in report.nights], bool)
    for kind, _ in Counter(report.kind for report in reports).most_common(MOST_KINDS):
        groups[f"kind:{kind}"] = counted_E & (kinds_E == kind)
    losses = {
        group: Loss(int(chosen_E.sum()), float(losses_E[chosen_E].mean()), float(released_E[chosen_E].mean()))
        for group, chosen_E in groups.items()
        if chosen_E.any()
    }
    worse = [group for group in ("tonight", "earlier") if is_worse(losses_E[groups[group]], released_E[groups[group]])]
    outcome, why = _decide(cluster, earlier, losses, worse, settings)
    if outcome == "unmeasured" and not any(
        each.cluster == name for each in state.devices.values() if each.backlog_report
    ):
        outcome, why = "deserted", "its devices have left, and may first have trained it on what made them leave"
    return Review(name, night, cluster.head.number, cluster.head.weights, outcome, why, len(reports), losses)


def _decide(
    cluster: Cluster, earlier: list[Review], losses: dict[str, Loss], worse: list[str], settings: Settings
) -> tuple[Outcome, str]:
    if not losses:
        if not settings.held_back:
            return "released", "nothing measured it, since coordinator.held_back is 0"
        if not cluster.released.number:
            return "released", "no device measured it, and it is the first"
        return "unmeasured", "no device measured it"
    # A changed task and a night of wrong labels look alike, except that the change lasts.
    patience = settings.changed_after_nights - 1
    latest = [review.outcome for review in earlier if review.outcome not in ("unmeasured", "deserted")][-patience:]
    if latest == ["held"] * patience and "tonight" in losses and worse == ["earlier"]:
        return "changed", f"the task has changed, since {patience + 1} nights in a row have contradicted earlier ones"
    group = worse[0] if worse else "all"
    examples = {"all": "held-back", "tonight": "of tonight's held-back", "earlier": "of earlier nights' held-back"}
    loss, before = losses[group], "the released version" if cluster.released.number else "the base model"
    return "held" if worse else "released", (
        f"its loss on {loss.examples} {examples[group]} examples is {loss.loss:.3f}, "
        f"and that of {before} {loss.released_loss:.3f}"
    )
