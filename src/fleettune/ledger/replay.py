"""The rules that keep an example out of a replica that has it already.

A pass is in the replica before its device can know, so a leg that is cut off leaves stored examples that no update
counts. The ledger knows how many of the leg's first examples those are, and the device which. It *replays* them: a leg
that trains its own layers and is handed in as any other, but whose passes add nothing to the replica.
"""

from msgspec.structs import replace

from fleettune.ledger.records import Assignment, LegSteps
from fleettune.ledger.state import Device, State, Taught

NOTHING = Taught()


def due(state: State, device: Device) -> Taught:
    """What the device has to replay. Examples that a hold or a rollback has set aside are trained anew instead."""
    taught = device.taught
    if not taught.unsaved or (cluster := state.clusters.get(taught.cluster)) is None or cluster.ended:
        return NOTHING
    stint = cluster.stint_of(taught.leg)
    return taught if stint and not stint.why_set_aside else NOTHING


def why_not_assign(state: State, device: Device, record: Assignment) -> str | None:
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
    )


def count_saved(device: Device, examples: int) -> None:
    device.taught = replace(device.taught, unsaved=max(0, device.taught.unsaved - examples))
