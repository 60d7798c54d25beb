"""A real night as the report needs it. The ledger stands in for the devices' histories, which stay on the devices."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from fleettune.ledger.state import State
from fleettune.ops.console.figures import Run
from fleettune.ops.transcript import lines
from fleettune.ops.transcript.history import Event
from fleettune.ops.transcript.run_info import Night, Profile, RunInfo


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

    def as_run(self, state: State) -> Callable[[], Run]:
        """Takes a copy now, so that the slow part can be done on another thread while the ledger moves on."""
        ledger, night = lines.Transcript(self._lines), state.round.number
        fleet, histories = {}, defaultdict(list)
        for name, device in state.devices.items():
            if seen := device.backlog_report:
                queued = seen.total - device.position
                counts = {each: getattr(seen.lines, each) for each in ("broken", "skipped", "trimmed", "held_back")}
                histories[name].append(Event(0.0, night, "read", usable=queued, **counts))
            if seen or not device.revoked:
                fleet[name] = Profile(seen.kind if seen else "unheard", not device.is_slow, device.is_slow)
        for update in ledger.of(lines.Update):
            if histories.get(update.device):
                histories[update.device][0].usable += update.examples
        legs = {f"u{leg.leg}": leg.device for leg in ledger.of(lines.Leg)}
        for refusal in ledger.of(lines.Refusal):
            if refusal.update in legs:
                histories[legs[refusal.update]].append(Event(refusal.t, night, "refused", reason=refusal.reason))
        titles = {name: state.title(name) for name in state.clusters}
        emulation = RunInfo("", f"round {night}", 0, fleet, [Night(night, {}, {}, [])])
        return partial(Run, emulation, ledger, histories.items(), titles.__getitem__)
