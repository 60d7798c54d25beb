"""A new base model, which keeps the fleet and nothing that was learnt; or a higher rank, which keeps all."""

from collections.abc import Collection

from msgspec.structs import replace

from fleettune.ledger.records import Legs, Rebase, Terms
from fleettune.ledger.state import Device, State
from fleettune.ledger.stints import legs_set_aside


def only_raises_rank(old: Terms | None, new: Terms) -> bool:
    return bool(old and old.version_rank < new.version_rank and replace(old, version_rank=new.version_rank) == new)


def outdated_legs(state: State, terms: Terms, other_tasks: Collection[str] = ()) -> list[Legs]:
    """Those from before each cluster's last change of answers, if a rebase to these terms has them trained again."""
    if only_raises_rank(state.terms, terms) or (state.is_private and terms.epsilon):
        return []
    return [Legs(name, 0, end) for name in state.clusters if (end := _outdated_before(state, name, other_tasks))]


def _outdated_before(state: State, name: str, other_tasks: Collection[str]) -> int:
    """A cluster that was retired into another did the same task, unless the operator says otherwise."""

    def task_of(name: str) -> str:
        return task_of(into) if (into := state.clusters[name].into) and name not in other_tasks else name

    changes = {other: each.last_change(each.reviews) for other, each in state.clusters.items()}
    twins = (other for other in changes if other != name and task_of(other) == task_of(name))
    return max([changes[name][0], *(max(changes[other][:2]) for other in twins)])


def rebase(state: State, record: Rebase) -> str | None:
    """Devices go back to their first example, so what the old adapters had learnt is learnt again where it is kept.

    Under `privacy.epsilon` they stay where they are, since an example may be trained only once.
    """
    if record.terms == state.terms:
        return "the deployment has this model already"
    if not state.settled:
        return f"round {state.round.number} is {'open' if state.round.open else 'still being merged'}"
    if only_raises_rank(state.terms, record.terms):
        state.terms = record.terms
        return None
    if carried := sum(len(cluster.pending) for cluster in state.clusters.values()):
        return f"acknowledged updates ({carried}) are carried into round {state.round.merging_in}"
    stays_private, era = state.is_private and bool(record.terms.epsilon), state.era
    if state.terms and state.terms.model != record.terms.model:  # devices then drop their fingerprints
        state.old_sketches = False
    outdated = outdated_legs(state, record.terms, record.other_tasks) if record.leaves_out_outdated else []
    state.left_out = [*state.left_out, *legs_set_aside(state), *outdated]
    state.skipped_ids += len(state.clusters)
    state.terms, state.clusters, state.legs, state.proposed = record.terms, {}, {}, []
    state.retrains = {}
    state.wishes = {name: replace(wish, guarantee=None) for name, wish in state.wishes.items()}  # this one is later
    state.grouping, state.era = state.grouping + 1, state.number
    examples = sum(device.position for device in state.devices.values())
    state.answers = replace(state.answers, rebased_in=state.number, examples_before_rebase=examples)
    state.devices = {
        name: _in_its_place(device, era) if stays_private else _afresh(device) for name, device in state.devices.items()
    }
    return None


def _afresh(device: Device) -> Device:
    return Device(
        revoked=device.revoked, highest_version=device.highest_version, keys=device.keys, why_paused=device.why_paused
    )


def _in_its_place(device: Device, era: int) -> Device:
    """With all that tells a wiped disk which examples were trained."""
    return replace(
        _afresh(device),
        position=device.position,
        bookmark=device.bookmark,
        taught=replace(device.taught, cluster=""),
        joined=device.joined,
        saved_leg=device.saved_leg,
        era_positions=device.era_positions | {era: device.position},
    )
