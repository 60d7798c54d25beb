"""What the ledger needs of the blobs, and how it goes on when a restored backup lacks some of them."""

from msgspec.structs import replace

from fleettune.ledger import stints
from fleettune.ledger.answers import Answer
from fleettune.ledger.state import Cluster, Saved, State, Version
from fleettune.wire.refusals import Reason

_LOST = "the update was saved, but is not in the backup that has been restored"


def needed_blobs(state: State) -> set[str]:
    keys = {key for each in state.clusters.values() if each.measuring for key in each.measuring.released.blobs}
    keys |= {key for each in state.clusters.values() if each.tail for key in each.tail.before.blobs}
    for cluster in state.clusters.values():
        keys |= {cluster.evaluation_set, *(key for version in cluster.versions for key in version.blobs)}
        keys |= {version.weights for devices in _on_devices(cluster) for version in devices.values()}
        keys |= {saved.update.factors for saved in cluster.pending.values()}
    return keys - {""}


def _on_devices(cluster: Cluster) -> list[dict[str, Version]]:
    """The versions that single devices keep, and are asked to measure. No cluster need have them any more."""
    return [cluster.withheld, *([cluster.measuring.guests, cluster.measuring.retired] if cluster.measuring else [])]


def lost_updates(cluster: Cluster, missing: set[str]) -> list[Saved]:
    return [saved for saved in cluster.pending.values() if saved.update.factors in missing]


def do_without(state: State, missing: set[str]) -> None:
    for cluster in state.clusters.values():
        for saved in sorted(lost_updates(cluster, missing), key=lambda saved: saved.number, reverse=True):
            del cluster.pending[saved.number]
            _give_up(state, cluster, saved)
        _keep_bare_weights(cluster, missing)
        cluster.kept = {night: kept for night, kept in cluster.kept.items() if kept.weights not in missing}
        for devices in _on_devices(cluster):
            devices |= {each: Version(0, 0) for each, kept in devices.items() if kept.weights in missing}
        if cluster.tail and cluster.tail.before.blobs & missing:
            cluster.tail = None
        if cluster.spare and cluster.spare.weights in missing:
            cluster.spare = None
        if cluster.evaluation_set in missing:
            cluster.evaluation_set = ""
        if cluster.released.weights in missing:
            cluster.released = Version(0, 0)
        if cluster.measuring and cluster.measuring.released.weights in missing:
            cluster.measuring = None
        if cluster.measuring and cluster.measuring.candidate and cluster.measuring.candidate.weights in missing:
            cluster.measuring.candidate = None
        if cluster.head.weights in missing:
            sound = (each for each in (cluster.released, *cluster.kept.values()) if _is_sound(cluster, each))
            older = max(sound, key=lambda each: each.number, default=Version(0, 0))
            stints.begin(state, cluster, older.weights, "the backup that was restored lacked its version")
            cluster.head = replace(older, number=state.number, generation=cluster.head.generation + 1)


def _keep_bare_weights(cluster: Cluster, missing: set[str]) -> None:
    """A version is of use without its lead."""

    def bare(version: Version) -> Version:
        return replace(version, lead="") if version.lead in missing else version

    cluster.head, cluster.released = bare(cluster.head), bare(cluster.released)
    cluster.kept = {night: bare(kept) for night, kept in cluster.kept.items()}
    cluster.spare = cluster.spare and bare(cluster.spare)
    if measuring := cluster.measuring:
        measuring.released, measuring.candidate = (
            bare(measuring.released),
            measuring.candidate and bare(measuring.candidate),
        )


def _is_sound(cluster: Cluster, version: Version) -> bool:
    """Whether a version is the released one, or was released and has not been withdrawn."""
    return version == cluster.released or bool((review := cluster.review_of(version)) and review.is_release)


def _give_up(state: State, cluster: Cluster, saved: Saved) -> None:
    """Drops an update. Its examples are trained again, unless later ones stand: none may be counted twice."""
    assignment, examples = saved.leg.assignment, saved.update.work.examples
    device = state.devices[assignment.device]
    if device.position == assignment.position + examples:
        device.position = assignment.position
    cluster.trained = max(0, cluster.trained - examples)
    stints.count(cluster, saved.number, -examples)
    state.answers[saved.leg.number] = Answer(state.round.number, reason=Reason.LEG_VOID, why=_LOST)
