"""Deletes the blobs that the ledger will never need again."""

from collections.abc import Awaitable, Callable, Collection, Container

from fleettune.ledger.line_lists import label_number
from fleettune.ledger.recovery import clusters_blobs, lists_blobs
from fleettune.ledger.state import State
from fleettune.store.client import Store
from fleettune.store.labels import EVALUATION, HALF, LINES, RESTORING, VERSION, Label
from fleettune.store.versions import lower_key


def garbage(state: State, keys: Collection[str]) -> list[str]:
    """The blobs to delete. Newer blobs are spared, and garbage never becomes live again, so the state may lag.

    But not behind a rebase, after which names and generations begin again.
    """
    live_legs = {*state.legs, *(leg for cluster in state.clusters.values() for leg in cluster.pending)}
    live_keys = clusters_blobs(state) | {leg.version.weights for leg in state.legs.values()}
    live_keys |= set(map(lower_key, live_keys))
    next_of_lists = set[int]()
    if any(key.startswith(f"{LINES}.") for key in keys):  # this looks at every device
        live_keys |= lists_blobs(state)
        next_of_lists = {label_number(state, device.lines) for device in state.devices.values()}
    labels = {key: Label.of(key) for key in keys if key not in live_keys}

    def is_dead(label: Label) -> bool:
        if label.kind == EVALUATION:  # no command that began two rounds ago, and no review, can still name it
            return state.round.open and label.number < state.round.number - 1
        if label.kind == HALF:
            return label.number <= state.number and label.number not in live_legs
        if label.kind == LINES:
            return label.number <= state.number and label.number not in next_of_lists
        if label.kind.startswith(VERSION) and (cluster := state.clusters.get(label.kind.removeprefix(VERSION))):
            return label.number <= cluster.head.generation
        return label.kind == RESTORING and label.number < state.sequence

    return [key for key, label in labels.items() if is_dead(label)]


async def sweep(store: Store, latest: Callable[[], Awaitable[State]], pins: Container[str] = (), but: str = "") -> None:
    """`pins` are the blobs that a backup is copying. It does not look at those whose kind is `but`."""
    keys = await store.blobs.keys(but=but)
    await store.blobs.delete(*(key for key in garbage(await latest(), keys) if key not in pins))
