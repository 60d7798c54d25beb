"""Tells apart the machines that call under one name, so that none speaks for another.

A state folder draws a random *nonce* for each round, and again if it is copied. So a restart keeps it, and clones have
different ones. A device's `backlog_report` is of the folder that reported last, and the others are its *twins*.
An old disk that is put back also leaves a twin, which never calls again, so a round waits only for those present.
But a folder that calls again after a newer one has shows that both are *clones*, and those are awaited in silence too.
"""

from fleettune.ledger.company import HERE_IN_A_LEG_S, HERE_S
from fleettune.ledger.records import BacklogReport, TwinCalled
from fleettune.ledger.state import Device, Leg, State, Twin
from fleettune.wire.refusals import OWN_LIMITS

MOST_TWINS = 16


def note_call(state: State, record: TwinCalled) -> str | None:
    device = state.devices.get(record.device)
    if record.round != state.round.number or not (device and is_twin(device, record.nonce)):
        return f"no other state folder has reported under this name in round {record.round}"
    _hear(device, record.nonce)
    known_in = known.known_in if (known := device.twins.get(record.nonce)) else state.number
    _note(device, record.nonce, Twin(record.left, state.time, known_in=known_in))
    return None


def note_report(state: State, device: Device, record: BacklogReport) -> None:
    """Called before a report replaces the latest."""
    _hear(device, nonce := record.nonce)
    if (seen := device.backlog_report) and is_twin(device, nonce):
        device.twins.pop(nonce, None)
        left = max(0, seen.total - device.position)
        _note(device, device.nonce, Twin(left, state.time, seen.lines.unsure, is_refused=bool(seen.excuse)))
    device.nonce = nonce or device.nonce


def _hear(device: Device, nonce: int) -> None:
    known = {device.nonce, *device.twins}
    if nonce in (0, device.newest_nonce):
        return
    if nonce in known:
        device.clones = tuple(sorted(known & {*device.clones, nonce, device.newest_nonce}))
    else:
        device.newest_nonce = nonce


def _note(device: Device, nonce: int, twin: Twin) -> None:
    device.twins[nonce] = twin
    if len(twins := device.twins) > MOST_TWINS:
        del twins[min(twins, key=lambda each: (twins[each].left != 0, twins[each].heard_at))]


def forget(device: Device) -> None:
    device.nonce, device.twins, device.newest_nonce, device.clones = 0, {}, 0, ()


def is_twin(device: Device, nonce: int) -> bool:
    return bool(nonce) and device.nonce not in (0, nonce)


def is_anothers(leg: Leg, device: Device, nonce: int) -> bool:
    """Whether the leg was given to another state folder after this one had called."""
    twin = device.twins.get(nonce)
    return bool(twin and twin.known_in < leg.number and leg.assignment.nonce not in (0, nonce))


def unfinished(device: Device) -> list[Twin]:
    """Those that had unsaved examples when they last called, or did not say."""
    return [twin for twin in device.twins.values() if (twin.left != 0 or twin.parked) and not device.revoked]


def at_work(state: State, device: Device, now: float) -> list[Twin]:
    """The twins with more to train that are clones or are present, or were when the round closed."""
    if not (device.twins and device.backlog_report):
        return []
    now, leg = now if state.round.open else state.round.closed_at, state.legs.get(device.leg or 0)
    # Once the latest reporter has finished, a leg or a later update can only be a twin's.
    is_in_a_leg = leg and not leg.assignment.is_rehearsal and now < leg.heard_at + HERE_IN_A_LEG_S
    has_just_saved = device.position > device.backlog_report.total and now < device.heard_at + HERE_S
    one_trains = device.done and (is_in_a_leg or has_just_saved)
    clones = device.clones if device.excuse in (None, *OWN_LIMITS) else ()
    return [
        twin
        for nonce, twin in device.twins.items()
        if twin.left != 0 and not device.revoked
        if one_trains or now < twin.heard_at + HERE_S or (nonce in clones and not twin.is_refused)
    ]


def unsaved(state: State, device: Device, now: float) -> int:
    """The most that the device or a twin at work has left. They may have the same examples, so it is no sum."""
    return max([device.unsaved, *(twin.left or 0 for twin in at_work(state, device, now))])


def lacks_one(device: Device) -> bool:
    """Whether fewer have called than in the last round."""
    return len(device.twins) < device.earlier_twins
