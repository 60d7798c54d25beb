"""What an audit looks at, and what it can find. Nothing here or in `promises` imports the ledger's rules."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from fleettune.lab.runs.run_info import RunInfo
from fleettune.ops.transcript import lines


class Breach(msgspec.Struct):
    what: str
    records: list[msgspec.Struct] = []
    device: str | None = None


class Unchecked(msgspec.Struct):
    """Something that the run's files cannot settle either way. Equal ones are counted together."""

    what: str


class Checked(msgspec.Struct):
    what: str
    count: int


Findings = Iterator[Breach | Unchecked | Checked]


class ServerLeg(msgspec.Struct, gc=False):
    """A split server's own word on a leg that has ended."""

    leg: int
    device: str
    version: int
    steps: int
    outcome: str


class Evidence:
    def __init__(self, run: Path) -> None:
        self.run = run
        self.ledger = lines.Transcript.read(run / "ledger.jsonl")
        self.legs = {line.leg: line for line in self.ledger.of(lines.Leg)}
        self.updates = {line.update: line for line in self.ledger.of(lines.Update)}
        self.replica_updates = {line.update: line for line in self.ledger.of(lines.ReplicaUpdate)}
        self.all_updates: dict[str, lines.Update | lines.ReplicaUpdate] = {**self.updates, **self.replica_updates}
        self.stored_steps: dict[int, list[tuple[lines.ReplicaUpdate, lines.LegSteps]]] = defaultdict(list)
        """For each leg, where its steps of the server half are."""
        for stored in self.ledger.of(lines.ReplicaUpdate):
            for steps in stored.legs:
                self.stored_steps[steps.leg].append((stored, steps))
        self.refusals = {line.update: line for line in self.ledger.of(lines.Refusal)}
        self.versions = {(line.cluster, line.version): line for line in self.ledger.of(lines.Version)}
        self.updates_of: dict[str, list[lines.Update]] = defaultdict(list)
        for update in self.updates.values():
            self.updates_of[update.device].append(update)
        self.merged_in: dict[str, list[lines.Version]] = defaultdict(list)
        for version in self.ledger.of(lines.Version):
            for name in version.updates:
                self.merged_in[name].append(version)
        self.server_legs: dict[int, list[ServerLeg]] = defaultdict(list)
        for leg in _server_legs(run):
            self.server_legs[leg.leg].append(leg)
        nights = RunInfo.read(run).nights
        self._cut_short = {(device, night.night) for night in nights for device in night.histories_cut_short}

    def missing_line(self, device: str, night: int, breach: Breach) -> Breach | Unchecked:
        """A line that a history lacks proves nothing if the device's machine was lost that night."""
        if (device, night) in self._cut_short:
            return Unchecked("updates whose device's last lines were lost with its machine")
        return breach


def _server_legs(run: Path) -> Iterator[ServerLeg]:
    decode = msgspec.json.Decoder(ServerLeg).decode
    for path in run.glob("servers/*/*.log"):
        with path.open("rb") as file:
            for line in file:
                with suppress(msgspec.DecodeError):
                    yield decode(line)
