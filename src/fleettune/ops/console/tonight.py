"""The latest round's lines of the ledger, kept for its report."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from fleettune.ledger.state import State
from fleettune.ops.console.figures import Nights, Profile
from fleettune.ops.console.morning import morning_of
from fleettune.ops.transcript import lines


class Tonight:
    """The latest round's lines, less what only an audit reads."""

    def __init__(self) -> None:
        self._lines: list[lines.AnyLine] = []

    @property
    def is_whole(self) -> bool:
        return bool(self._lines) and isinstance(self._lines[0], lines.Opened)

    def hear(self, line: lines.AnyLine) -> None:
        if isinstance(line, lines.Opened):
            self._lines = [line]
        elif isinstance(line, lines.Update):
            self._lines.append(replace(line, probe=b""))
        elif isinstance(line, lines.Version):
            self._lines.append(replace(line, arithmetic=None, weights=[]))
        elif not isinstance(line, lines.ReplicaUpdate | lines.Rejected):
            self._lines.append(line)

    def as_nights(self, state: State) -> Callable[[], Nights]:
        """Takes a copy now, so that the slow part can be done on another thread while the ledger moves on."""
        profiles = {
            name: Profile(seen.kind if seen else "unheard", not device.is_slow, device.is_slow)
            for name, device in state.devices.items()
            if (seen := device.backlog_report) or not device.revoked
        }
        titles = {name: state.title(name) for name in state.clusters}
        mornings = {state.round.number: morning_of(state)}
        return partial(Nights, lines.Transcript(self._lines), profiles, titles.__getitem__, mornings=mornings)
