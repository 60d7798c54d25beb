"""What the ledger needs of the blobs, and how it goes on when a restored backup lacks some of them."""

from fleettune.store.ledger.state import Answer, Cluster, Saved, State, Version
from fleettune.wire.refusals import Reason


def needed_blobs(state: State) -> set[str]:
    keys: set[str] = set()
    for cluster in state.clusters.values():
        keys |= {version.weights for version in cluster.versions}
        keys |= {key for saved in cluster.pending.values() for key in _halves(saved)}
    return keys - {""}


def do_without(state: State, missing: set[str]) -> None:
    for cluster in state.clusters.values():
        for leg in sorted(cluster.pending, reverse=True):
            if _halves(cluster.pending[leg]) & missing:
                _give_up(state, cluster, cluster.pending.pop(leg))
        cluster.kept = {night: kept for night, kept in cluster.kept.items() if kept.weights not in missing}
        if cluster.released.weights in missing:
            cluster.released, cluster.measuring = Version(0, 0), None
        if cluster.head.weights in missing:
            older = max(cluster.kept.values(), key=lambda kept: kept.number, default=Version(0, 0))
            cluster.head = Version(state.number, cluster.head.generation + 1, older.weights, rank=older.rank)


def _give_up(state: State, cluster: Cluster, saved: Saved) -> None:
    """Its examples are trained again, unless later ones stand: none may be counted twice."""
    seating, examples = saved.leg.seating, saved.update.work.examples
    device = state.devices[seating.device]
    if device.position == seating.position + examples:
        device.position = seating.position
    cluster.trained = max(0, cluster.trained - examples)
    why = "the update was saved, but is not in the backup that has been restored"
    state.answers[saved.leg.number] = Answer(state.round.number, reason=Reason.LEG_VOID, why=why)


def _halves(saved: Saved) -> set[str]:
    return {saved.update.device_half, saved.update.server_half}
