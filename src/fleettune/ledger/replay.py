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


def due(state: State, device: Device) -> Taught:
    """What the device has to replay. Examples that a hold or a rollback has set aside are trained anew instead."""
    taught = device.taught
    if not taught.unsaved or (cluster := state.clusters.get(taught.cluster)) is None or cluster.ended:
        return NOTHING
    stint = cluster.stint_of(taught.leg)
    return taught if taught.is_lasting or (stint and not stint.why_set_aside) else NOTHING


def forget_stints_before(state: State, night: int) -> None:
    """A device may be away for longer, so it keeps what has become of the passes that it has yet to replay."""
    waiting = (each for each in state.devices.values() if each.taught.unsaved and not each.taught.is_lasting)
    held_in = [(x, own, own.stint_of(x.taught.leg)) for x in waiting if (own := state.clusters.get(x.taught.cluster))]
    set_aside = stints.legs_set_aside(state)
    for cluster in state.clusters.values():
        stints.forget_before(cluster, night)
    kept = {(each.cluster, each.start) for each in stints.legs_set_aside(state)}
    state.left_out = [*state.left_out, *(each for each in set_aside if (each.cluster, each.start) not in kept)]
    for device, cluster, stint in held_in:
        if stint and stint is not cluster.stint_of((taught := device.taught).leg):
            device.taught = replace(taught, cluster="") if stint.why_set_aside else replace(taught, is_lasting=True)


def note_assignment(device: Device, leg: Leg) -> None:
    if leg.assignment.is_replay:
        leg.replayed = 0 if device.taught.is_lasting else device.taught.leg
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
    taught = due(state, device)
    if record.is_replay and (record.cluster != taught.cluster or record.examples > taught.unsaved):
        return "the replica does not have those examples"
    return None


def count_stored(device: Device, cluster: str, steps: LegSteps) -> None:
    if steps.is_rehearsal or not (steps.pull and steps.examples) or steps.leg < device.taught.leg:
        return
    before = device.taught if device.taught.leg == steps.leg else NOTHING
    device.taught = Taught(
        leg=steps.leg,
        cluster=cluster,
        weight=steps.pull / steps.examples,
        stored=before.stored + steps.examples,
        unsaved=before.unsaved + steps.examples,
        rows=device.chosen[2] if device.chosen and device.chosen[0] == steps.leg else before.rows,
    )


def count_saved(device: Device, examples: int) -> None:
    device.taught = replace(device.taught, unsaved=max(0, device.taught.unsaved - examples))


def count_lost(device: Device, examples: int) -> None:
    device.taught = replace(device.taught, unsaved=min(device.taught.stored, device.taught.unsaved + examples))
