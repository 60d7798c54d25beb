"""What devices wrote down as it happened, in `devices/<id>/history.jsonl`."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec


class Event(msgspec.Struct, omit_defaults=True, gc=False):
    """One shape for every event, so that a kind which this file does not know is harmless."""

    t: float
    night: int
    event: str
    leg: int | None = None
    update: str | None = None
    cluster: str | None = None
    version: int | None = None
    position: int | None = None
    usable: int = 0
    broken: int = 0
    skipped: int = 0
    trimmed: int = 0
    held_back: int = 0
    bytes_up: int = 0
    bytes_down: int = 0
    """The bytes since the last event that gave them."""
    examples: int = 0
    steps: int = 0
    seconds: float = 0.0
    applied: list[tuple[int, int, int, int]] = []
    """The stamps on the gradients that were applied, as runs of (leg, version, first step, count)."""
    replica_steps: list[tuple[int, int]] = []
    """For each of them, the replica and the step that had made the prediction."""
    to_use: bool = False
    """A version was handed to the device to use, and not to train."""
    carried: bool = False
    reason: str = ""
    why: str = ""
    step_ms: list[float] = []
    check_in_ms: float | None = None
    ms: float | None = None
    what: str = ""
    """The emulator's lines, with the event `injected`, say what it did to the device and how that was answered."""
    answer: str = ""
    same: bool | None = None
    disk: str = ""


_LINE_START = b'{"t":'
_decode = msgspec.json.Decoder(Event).decode


def histories(devices: Path) -> Iterator[tuple[str, list[Event]]]:
    """From a folder for each device: its state, or its data with the state inside.

    One device at a time: a large fleet's do not fit in memory together.
    """
    for folder in sorted(devices.glob("*/")):
        state = folder / ".fleettune" if (folder / ".fleettune").is_dir() else folder
        if paths := [path for name in ("history.old", "history.jsonl") if (path := state / name).is_file()]:
            yield folder.name, [event for path in paths for event in _events(path)]


def _events(path: Path) -> Iterator[Event]:
    """A kill or a full disk leaves half a line, and the device's next line follows it at once."""
    try:
        data = path.read_bytes()
    except OSError:
        return
    for line in data.splitlines():
        with suppress(msgspec.DecodeError):
            yield _decode(line[max(line.rfind(_LINE_START), 0) :])
