"""A change of the terms. A higher rank or another cut keeps all that was learnt, and any other keeps only the fleet."""

from msgspec.structs import replace

from fleettune.ledger.records import Rebase, Terms
from fleettune.ledger.state import Device, State, Taught
from fleettune.ledger.stints import legs_set_aside


def keeps_adapters(old: Terms | None, new: Terms) -> bool:
    """Whether nothing changes but the cut, or the rank upwards. A version has every layer, wherever it was trained."""
    if old is None or new.version_rank < old.version_rank:
        return False
    return replace(old, version_rank=new.version_rank, cut=new.cut) == new


def why_not_rebase(state: State, record: Rebase) -> str | None:
    """Returns why the ledger cannot take new terms now."""
    if record.terms == state.terms:
        return "the deployment has this model already"
    if not state.settled:
        return f"round {state.round.number} is {'open' if state.round.open else 'still being merged'}"
    carried = sum(len(cluster.pending) for cluster in state.clusters.values())
    if carried and not (keeps_adapters(state.terms, record.terms) and not _moves_cut(state, record)):
        return f"acknowledged updates ({carried}) are carried into round {state.round.merging_in}"
    return None


def why_not_train_again(state: State, record: Rebase) -> str | None:
    """Returns why the record's `from_round` cannot be followed."""
    if not record.from_round:
        return None
    if keeps_adapters(state.terms, record.terms):
        return "this change keeps every adapter, with all that it has learnt"
    if state.is_private and record.terms.epsilon:
        return "privacy.epsilon allows an example to be trained only once"
    if record.from_round > state.round.number:
        return f"there has been no round {record.from_round}"
    return None


def rebase(state: State, record: Rebase) -> str | None:
    """Changes the terms, or returns why not. Devices train again only what they saved in `from_round` or later."""
    if why := why_not_rebase(state, record) or why_not_train_again(state, record):
        return why
    if not keeps_adapters(state.terms, record.terms):
        _start_again(state, record)
    elif _moves_cut(state, record):  # an update that has yet to be handed in has the old cut's layers
        for device in state.devices.values():
            state.void_leg(device)
    state.terms = record.terms
    return None


def _moves_cut(state: State, record: Rebase) -> bool:
    return state.terms is not None and state.terms.cut != record.terms.cut


def _start_again(state: State, record: Rebase) -> None:
    """Drops every cluster, and begins a new era."""
    stays_private = state.is_private and bool(record.terms.epsilon)
    examples = sum(device.position for device in state.devices.values())
    if state.terms and state.terms.model != record.terms.model:  # devices then drop their fingerprints
        state.old_sketches = False
    state.left_out = [*state.left_out, *legs_set_aside(state)]
    state.skipped_ids += len(state.clusters)
    state.clusters, state.legs, state.proposed, state.retrains = {}, {}, [], {}
    state.wishes = {name: replace(wish, guarantee=None) for name, wish in state.wishes.items()}  # this one is later
    state.answers = replace(state.answers, rebased_in=state.number, examples_before_rebase=examples)
    state.devices = {
        name: _afresh(device) if record.from_round else _in_its_place(device, state.era, stays_private)
        for name, device in state.devices.items()
    }
    state.from_round = record.from_round or state.from_round
    state.grouping += 1
    state.era = state.number


def _afresh(device: Device) -> Device:
    return Device(
        revoked=device.revoked,
        highest_version=device.highest_version,
        keys=device.keys,
        folder_term=device.folder_term,
        fenced_terms=device.fenced_terms,
        serial=device.serial,
        lines=device.lines,
        why_paused=device.why_paused,
        memory_bytes=device.memory_bytes,
        kind=device.kind,
        spending=device.spending,
    )


def _in_its_place(device: Device, era: int, stays_private: bool) -> Device:
    """Keeps all that tells a wiped disk which examples are saved. Under `privacy.epsilon` a cut-off leg's count too."""
    return replace(
        _afresh(device),
        position=device.position,
        taught=replace(device.taught, cluster="") if stays_private else Taught(),
        joined=device.joined,
        saved_leg=device.saved_leg,
        era_positions=device.era_positions | {era: device.position},
    )
