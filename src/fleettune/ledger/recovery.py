"""What the ledger needs of the blobs, and how it goes on when a restored backup lacks some of them."""

from fleettune.ledger.answers import Answer
from fleettune.ledger.state import Cluster, Saved, SavedLeg, SavedReplica, State, Version
from fleettune.wire.refusals import Reason

_LOST = "the update was saved, but is not in the backup that has been restored"


def needed_blobs(state: State) -> set[str]:
    keys: set[str] = set()
    for cluster in state.clusters.values():
        keys |= {cluster.evaluation_set, *(version.weights for version in cluster.versions)}
        keys |= {saved.update.factors for saved in cluster.pending.values()}
    return keys - {""}


def lost_updates(cluster: Cluster, missing: set[str]) -> list[Saved]:
    """Those that lack their blob, and the legs that have steps in such an update."""
    unreadable = [saved for saved in cluster.pending.values() if saved.update.factors in missing]
    numbers = {saved.number for saved in unreadable}
    numbers |= {each.leg for saved in unreadable if isinstance(saved, SavedReplica) for each in saved.update.legs}
    return [saved for saved in cluster.pending.values() if saved.number in numbers]


def do_without(state: State, missing: set[str]) -> None:
    for cluster in state.clusters.values():
        for saved in sorted(lost_updates(cluster, missing), key=lambda saved: saved.number, reverse=True):
            del cluster.pending[saved.number]
            if isinstance(saved, SavedLeg):
                _give_up(state, cluster, saved)
            else:
                state.answers[saved.number] = Answer(state.round.number, reason=Reason.LEG_VOID, why=_LOST)
        cluster.kept = {night: kept for night, kept in cluster.kept.items() if kept.weights not in missing}
        if cluster.evaluation_set in missing:
            cluster.evaluation_set = ""
        if cluster.released.weights in missing:
            cluster.released, cluster.measuring = Version(0, 0), None
        if cluster.head.weights in missing:
            older = max(cluster.kept.values(), key=lambda kept: kept.number, default=Version(0, 0))
            cluster.head = Version(state.number, cluster.head.generation + 1, older.weights, rank=older.rank)


def _give_up(state: State, cluster: Cluster, saved: SavedLeg) -> None:
    """Its examples are trained again, unless later ones stand: none may be counted twice."""
    assignment, examples = saved.leg.assignment, saved.update.work.examples
    device = state.devices[assignment.device]
    if device.position == assignment.position + examples:
        device.position = assignment.position
    cluster.trained = max(0, cluster.trained - examples)
    state.answers[saved.leg.number] = Answer(state.round.number, reason=Reason.LEG_VOID, why=_LOST)
