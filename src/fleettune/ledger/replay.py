"""The rules that keep an example out of a replica that has it already.

A pass is in the replica before its device can know, so a leg that is cut off leaves stored examples that no update
counts. The ledger knows how many of the leg's first examples those are, and the device which. It *replays* them: a leg
that trains its own layers and is handed in as any other, but whose passes add nothing to the replica.
In case its disk is lost, the device leaves an encrypted note of each leg's examples with the ledger.
"""

from msgspec.structs import replace

from fleettune.ledger import stints
from fleettune.ledger.records import Assignment, LegSteps
from fleettune.ledger.state import Device, Leg, State, Taught

NOTHING = Taught()
KEPT_EARLIER = 4


def taught_by(device: Device, leg: int) -> Taught:
    """That earlier leg's, or else its latest."""
    return next((each for each in device.earlier_taught if each.leg == leg), device.taught)


def due(state: State, device: Device, leg: int = 0) -> Taught:
    """What the device has to replay. Examples that a hold or a rollback has set aside are trained anew instead."""
    taught = taught_by(device, leg)
    if not taught.unsaved or (cluster := state.clusters.get(taught.cluster)) is None or cluster.ended:
        return NOTHING
    stint = cluster.stint_of(taught.leg)
    return taught if taught.is_lasting or (stint and not stint.why_set_aside) else NOTHING


def forget_stints_before(state: State, night: int) -> None:
    """A device may be away for longer, so it keeps what has become of the passes that it has yet to replay."""
    held_in = [
        (device, taught, cluster, cluster.stint_of(taught.leg))
        for device in state.devices.values()
        for taught in (device.taught, *device.earlier_taught)
        if taught.unsaved and not taught.is_lasting and (cluster := state.clusters.get(taught.cluster))
    ]
    set_aside = stints.legs_set_aside(state)
    for cluster in state.clusters.values():
        stints.forget_before(cluster, night)
    kept = {(each.cluster, each.start) for each in stints.legs_set_aside(state)}
    state.left_out = [*state.left_out, *(each for each in set_aside if (each.cluster, each.start) not in kept)]
    for device, taught, cluster, stint in held_in:
        if stint and stint is not cluster.stint_of(taught.leg):
            _change(device, replace(taught, cluster="") if stint.why_set_aside else replace(taught, is_lasting=True))


def _change(device: Device, taught: Taught) -> None:
    if taught.leg == device.taught.leg:
        device.taught = taught
    else:
        device.earlier_taught = tuple(taught if each.leg == taught.leg else each for each in device.earlier_taught)


def note_assignment(device: Device, leg: Leg) -> None:
    if leg.assignment.is_replay:
        taught = taught_by(device, leg.assignment.replayed)
        leg.replayed = 0 if taught.is_lasting else taught.leg
    elif not leg.assignment.is_rehearsal:
        device.chosen = (leg.number, leg.assignment.position, rows) if (rows := leg.assignment.rows) else None


def may_be_due(device: Device) -> bool:
    """Also if its latest leg has saved nothing, since that one's passes may yet be stored."""
    return bool(device.taught.unsaved or (device.chosen and device.chosen[1] == device.position))


def mark_of(device: Device) -> list[int]:
    """Changes whenever the device is given a leg, or one of its passes is stored."""
    return [device.latest_leg, device.taught.leg, device.taught.stored]


def why_not_assign(state: State, device: Device, record: Assignment) -> str | None:
    if record.mark and record.mark != mark_of(device):
        return "the device may not know of all its passes"
    taught = due(state, device, record.replayed)
    if record.is_replay and (record.cluster != taught.cluster or record.examples > taught.unsaved):
        return "the replica does not have those examples"
    return None


def count_stored(device: Device, cluster: str, steps: LegSteps) -> None:
    if steps.is_rehearsal or not (steps.pull and steps.examples) or steps.leg < device.taught.leg:
        return
    before = device.taught if device.taught.leg == steps.leg else NOTHING
    if device.taught.leg != steps.leg and device.taught.unsaved:
        device.earlier_taught = (*device.earlier_taught, device.taught)[-KEPT_EARLIER:]
    device.taught = Taught(
        leg=steps.leg,
        cluster=cluster,
        weight=steps.pull / steps.examples,
        stored=before.stored + steps.examples,
        unsaved=before.unsaved + steps.examples,
        rows=device.chosen[2] if device.chosen and device.chosen[0] == steps.leg else before.rows,
    )


def count_saved(device: Device, assignment: Assignment, examples: int) -> None:
    """They are negative for an update that is lost."""
    taught = taught_by(device, assignment.replayed)
    _change(device, replace(taught, unsaved=min(taught.stored, max(0, taught.unsaved - examples))))
