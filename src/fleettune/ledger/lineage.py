"""The rules that end a cluster's lineage, so that work which can no longer be trusted never moves its adapter.

Each gives the cluster a new head, and ends its momentum. Legs in flight are void, and their examples are trained again,
except that other devices' legs outlive a revocation. An acknowledged update cannot be taken back, so a rollback or a
revocation *mutes* it: the new head is the one version that holds it, with a weight of zero.
"""

from collections.abc import Callable

from msgspec.structs import replace

from fleettune.ledger import allowance, stints
from fleettune.ledger.answers import Answer
from fleettune.ledger.state import Saved, State, Version
from fleettune.wire.refusals import Reason


def shut_out(state: State, device: str) -> None:
    """Mutes only what holds this device's work. The rest is as sound as the versions that it was trained on."""

    def is_its(saved: Saved) -> bool:
        return saved.device == device

    own = state.devices[device]
    for name, cluster in state.clusters.items():
        leg, has_momentum = state.legs.get(own.leg or 0), state.round.open or state.is_unfinished(cluster)
        is_in_momentum = has_momentum and (name in own.pulls or device in cluster.unreviewed)
        if is_in_momentum or (leg and leg.assignment.cluster == name) or any(map(is_its, cluster.pending.values())):
            begin(state, name, cluster.head, f"{device} was revoked", is_its, only=device)


def resume_from_backup(state: State) -> None:
    def is_revoked(saved: Saved) -> bool:
        return state.devices[saved.device].revoked

    for device in state.devices.values():
        device.era_positions[state.era] = device.position
    state.era, state.released_at = state.number, state.time
    for name, cluster in state.clusters.items():
        begin(state, name, cluster.head, "a backup was restored", is_revoked)
        # Devices have seen higher numbers than the offers'. No record had those before this in the new epoch.
        if trial := cluster.trial:
            cluster.note_former(trial.version)
            trial.version = replace(trial.version, number=state.number - 1)
        if cluster.released.number:
            is_head, below = cluster.released.weights == cluster.head.weights and not trial, len(cluster.offers)
            cluster.release(cluster.head if is_head else replace(cluster.released, number=state.number - below))


def begin(
    state: State,
    name: str,
    start: Version,
    why: str,
    is_muted: Callable[[Saved], bool] = lambda _: False,
    only: str = "",
) -> int:
    """Ends every leg of the cluster, or `only` one device's. Returns how many acknowledged examples this sets aside."""
    cluster = state.clusters[name]
    legs = [leg for leg in state.legs.values() if leg.assignment.cluster == name]
    for leg in [leg for leg in legs if only in ("", leg.assignment.device)]:
        state.void_leg(device := state.devices[leg.assignment.device])
        allowance.forgive_lost_legs(device)
        state.answers[leg.number] = Answer(state.round.number, reason=Reason.LEG_VOID, why=why)
    for number in [number for number, saved in cluster.pending.items() if is_muted(saved)]:
        del cluster.pending[number]
        state.answers.muted[number] = why
    set_aside = 0 if only else stints.begin(state, cluster, start.weights, why)  # no leg may span two stints
    # A new generation, even with the same weights, makes the owner throw away the sums that it has begun.
    cluster.head = replace(start, number=state.number, generation=cluster.head.generation + 1, lineage=state.number)
    cluster.lineage_why = why
    return set_aside
