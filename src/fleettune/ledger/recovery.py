"""What the ledger needs of the blobs, and how it goes on when a restored backup lacks some of them."""

from collections.abc import Iterable

from msgspec.structs import replace

from fleettune.ledger import line_lists, replay, stints
from fleettune.ledger.answers import Answer
from fleettune.ledger.release_records import Rollback
from fleettune.ledger.state import Cluster, Saved, State, Version
from fleettune.wire.refusals import Reason

_LOST = "the update was saved, but is not in the backup that has been restored"


def needed_blobs(state: State) -> set[str]:
    return clusters_blobs(state) | lists_blobs(state)


def needed_among(state: State, keys: Iterable[str]) -> set[str]:
    """Returns those of the keys that are needed. It looks at every device only if some key is no cluster's."""
    others = set(keys) - clusters_blobs(state)
    return set(keys) - (others - lists_blobs(state) if others else others)


def lists_blobs(state: State) -> set[str]:
    return {key for device in state.devices.values() for key in line_lists.blobs_of(device)}


def clusters_blobs(state: State) -> set[str]:
    keys: set[str] = set()
    for cluster in state.clusters.values():
        keys |= {cluster.evaluation_set, *(key for version in cluster.versions for key in version.blobs)}
        keys |= {version.weights for version in cluster.former_releases}
        keys |= {saved.update.factors for saved in cluster.pending.values()}
    return keys - {""}


def lost_updates(cluster: Cluster, missing: set[str]) -> list[Saved]:
    return [saved for saved in cluster.pending.values() if saved.update.factors in missing]


def is_lost(state: State, rollback: Rollback, missing: list[str]) -> bool:
    """Whether the weights that it goes back to are."""
    versions = state.clusters[rollback.cluster].versions if rollback.cluster in state.clusters else []
    return any(each.number == rollback.version and each.weights in missing for each in versions)


def do_without(state: State, missing: set[str]) -> None:
    for cluster in state.clusters.values():
        _keep_bare_weights(cluster, missing)
        for lost in (each for each in cluster.offers if each.weights in missing):
            cluster.note_former(lost)  # or devices would take it for another history's, and delete their sound copies
        cluster.keep_only(lambda _, kept: kept.weights not in missing)
        cluster.former_releases = [each for each in cluster.former_releases if each.weights not in missing]
        if cluster.trial and cluster.trial.version.weights in missing:
            cluster.trial = None
        if has_lost_baseline := cluster.baseline.weights in missing:
            cluster.candidate = cluster.measuring = None
        if cluster.evaluation_set in missing:
            cluster.evaluation_set, cluster.has_lost_evaluation_set = "", True
        if cluster.released.weights in missing:
            former = (x for x in cluster.sound_releases if x not in cluster.offers and _was_released(cluster, x))
            cluster.released = max(former, key=cluster.made_in, default=Version(0, 0))
        if has_lost_baseline:
            cluster.stand_in = cluster.baseline.weights
        if cluster.head.weights in missing:
            sound = (each for each in (cluster.released, *cluster.kept.values()) if _is_sound(cluster, each))
            older = max(sound, key=lambda each: each.number, default=Version(0, 0))
            stints.begin(state, cluster, older.weights, "the backup that was restored lacked its version")
            cluster.head = replace(older, number=state.number, generation=cluster.head.generation + 1)
    line_lists.do_without(state, missing)
    updates = [saved for cluster in state.clusters.values() for saved in lost_updates(cluster, missing)]
    for saved in sorted(updates, key=lambda saved: saved.number, reverse=True):
        _give_up(state, saved)


def _keep_bare_weights(cluster: Cluster, missing: set[str]) -> None:
    """A version is of use without its lead."""

    def bare(version: Version) -> Version:
        return replace(version, lead="") if version.lead in missing else version

    cluster.head, cluster.released = bare(cluster.head), bare(cluster.released)
    cluster.kept = {night: bare(kept) for night, kept in cluster.kept.items()}
    cluster.spares = {night: bare(spare) for night, spare in cluster.spares.items()}
    cluster.candidate = cluster.candidate and bare(cluster.candidate)
    if cluster.trial:
        cluster.trial.version = bare(cluster.trial.version)


def _was_released(cluster: Cluster, version: Version) -> bool:
    """Of a version that has been offered: whether it was to all, and not only in a trial."""
    return not (review := cluster.review_of(version)) or review.outcome in ("released", "overruled")


def _is_sound(cluster: Cluster, version: Version) -> bool:
    """Whether a version is the released one, or was released and has not been withdrawn."""
    return version == cluster.released or bool((review := cluster.review_of(version)) and review.has_passed)


def _give_up(state: State, saved: Saved) -> None:
    """Drops an update. Its examples are replayed if the head has their passes, and trained anew if not.

    They stay saved where either would count some twice: later ones stand, or a later leg has taught the replica.
    """
    assignment, examples = saved.leg.assignment, saved.update.work.examples
    device, cluster = state.devices[assignment.device], state.clusters[assignment.cluster]
    del cluster.pending[saved.number]
    stint, can_replay = cluster.stint_of(saved.leg.taught_by), device.taught.leg <= saved.number
    if device.position == assignment.position + examples and (can_replay or (stint and stint.why_set_aside)):
        device.position = assignment.position
        cluster.trained = max(0, cluster.trained - examples)
        stints.count(cluster, saved.leg.taught_by, -examples)
        if can_replay:
            replay.count_saved(device, assignment, -examples)
    state.answers[saved.leg.number] = Answer(state.round.number, reason=Reason.LEG_VOID, why=_LOST)
