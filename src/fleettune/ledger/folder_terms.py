"""The rules by which one name has one state folder.

Each start of a folder draws a random *term*, which replaces the one that had the name. A call under an earlier term is
refused. A folder may begin from any term but a *fenced* one, so a disk that is put back goes on, and of two clones one
stays refused however often it is restarted.
"""

from fleettune.ledger.records import FolderFenced, FolderTerm
from fleettune.ledger.state import Device, State
from fleettune.wire.enrollment import depot_of

MOST_FENCED = 16
"""The fenced terms that are remembered for each device. A folder that has been told also remembers it itself."""
FENCED = "another state folder has its name"
_OVERTAKEN = "another start has come first"


def take(state: State, record: FolderTerm) -> str | None:
    """Gives the name to the start that asks for it. Returns why not, or None."""
    if why := why_not_take(state, record):
        return why
    device = state.devices[record.device]
    if record.former and device.folder_term not in (0, record.former):  # this is no restart of the folder that had it
        _fence(device, device.folder_term)
    device.folder_term = record.term
    if record.serial:
        give_serial(state, record.device, record.serial)
    return None


def why_not_take(state: State, record: FolderTerm) -> str | None:
    """`FENCED` is final. A start that is only overtaken asks again, to replace the term that has the name by then."""
    device = state.devices.get(record.device)
    if device is None:
        return "no such device"
    is_another_machine = record.serial and device.serial not in ("", record.serial)
    if is_another_machine or record.former in device.fenced_terms or record.term in device.fenced_terms:
        return FENCED
    if record.serial and not device.serial and name_with_serial(state, record.serial):
        return FENCED
    return None if record.replaces == device.folder_term else _OVERTAKEN


def note_fenced(state: State, record: FolderFenced) -> str | None:
    """Records that a folder has been refused, and waits for a name of its own."""
    device = state.devices.get(record.device)
    if device is None:
        return "no such device"
    if is_superseded(device, record.term):
        _fence(device, record.term)
    device.fenced_in = state.round.number
    return None


def is_superseded(device: Device, term: int) -> bool:
    """Whether a later start has the name. A caller that is no start, such as `fleettune fetch`, has the term 0."""
    return bool(term) and device.folder_term not in (0, term)


def name_with_serial(state: State, serial: str) -> str | None:
    return state.serials.get(serial)


def has_trained_with_no_serial(state: State, depot: str) -> bool:
    """Whether the depot has a device that has read examples, and that nothing would know again after a wipe."""
    if not state.round.number:  # which spares a new fleet a walk over all devices for each that joins
        return False
    trained = (name for name, each in state.devices.items() if (each.position or each.lines.number) and not each.serial)
    return any(depot_of(name) == depot for name in trained)


def give_serial(state: State, name: str, serial: str) -> None:
    """A serial belongs to one name. The operator moves it by giving that machine a token for another."""
    if owner := name_with_serial(state, serial):
        state.devices[owner].serial = ""
    state.serials.pop(state.devices[name].serial, None)
    state.devices[name].serial, state.serials[serial] = serial, name


def forget(device: Device) -> None:
    """Call when the name is given to a new key, which shuts out all of its former folders."""
    device.folder_term, device.fenced_terms, device.fenced_in = 0, (), None


def _fence(device: Device, term: int) -> None:
    if term not in device.fenced_terms:
        device.fenced_terms = (*device.fenced_terms, term)[-MOST_FENCED:]
