"""The rules for a device's *list*: its encrypted record of the lines that it has read, and of what became of each.

The list is in blobs, and grows by pages. Each leg names ranges of it, and the ledger keeps the saved legs until the
list tells of them. So a disk that is empty, old or cloned can learn exactly which lines are saved.
"""

from msgspec.structs import replace

from fleettune.ledger.records import LineList
from fleettune.ledger.state import Device, Leg, Lines, SavedLeg, State
from fleettune.wire.calls import MOST_UNLISTED_LEGS


def label_number(state: State, lines: Lines) -> int:
    """The number in the label of the next blob of this list. No record can name that blob once it has changed."""
    return lines.number or state.round.opened_in


def why_not_store(state: State, device: Device, *, era: int, position: int, after: int) -> str | None:
    if device.revoked:
        return "the device is not enrolled"
    if (era, position, after) != (state.era, device.position, device.lines.number):
        return "the device does not know all that is saved under its name"
    return None


def store(state: State, record: LineList) -> str | None:
    """Takes one page. A change becomes the list only with its last page, so a reader never sees half of it."""
    if (device := state.devices.get(record.device)) is None:
        return "the device is not enrolled"
    if why := why_not_store(state, device, era=record.era, position=record.position, after=record.after):
        return why
    if record.label_number != label_number(state, device.lines):
        return "its blob may have been swept"
    if record.is_last:
        device.lines = Lines(number=state.number, page=record.page, blobs=record.blobs)
    else:
        device.lines = replace(device.lines, number=state.number, page=record.page, draft=record.blobs)
    return None


def note_saved(device: Device, leg: Leg, examples: int) -> None:
    """Keeps the ranges of a leg whose first so many examples are acknowledged."""
    assignment = leg.assignment
    if not assignment.rows:
        return
    saved = SavedLeg(
        leg=assignment.replayed or leg.number,
        cluster=assignment.cluster,
        round=assignment.round,
        position=assignment.position,
        examples=examples,
        rows=assignment.rows,
    )
    device.lines = replace(device.lines, legs=(*device.lines.legs, saved)[-MOST_UNLISTED_LEGS:])


def blobs_of(device: Device) -> set[str]:
    return {blob.key for blob in (*device.lines.blobs, *device.lines.draft)}


def do_without(state: State, missing: set[str]) -> None:
    """Drops each list that has lost a blob. Its device stores it again, or if its disk is lost too, asks its user."""
    for device in state.devices.values():
        if blobs_of(device) & missing:
            device.lines = Lines()
