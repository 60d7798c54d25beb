"""What an audit looks at, and what it can find. Nothing here or in `promises` imports the ledger's rules."""

import math
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from fleettune.lab.audit.sources import Sources
from fleettune.lab.runs.history import Event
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
    def __init__(self, sources: Sources) -> None:
        self.run, self.ledger, self.emulation = sources.folder, sources.ledger, sources.emulation
        self.legs = {line.leg: line for line in self.ledger.of(lines.Leg)}
        self.updates = {line.update: line for line in self.ledger.of(lines.Update)}
        self.replica_updates = {line.update: line for line in self.ledger.of(lines.ReplicaUpdate)}
        self.all_updates: dict[str, lines.Update | lines.ReplicaUpdate] = {**self.updates, **self.replica_updates}
        self.stored_steps: dict[int, list[tuple[lines.ReplicaUpdate, lines.LegSteps]]] = defaultdict(list)
        """For each leg, where its steps of the server half are."""
        for stored in self.ledger.of(lines.ReplicaUpdate):
            for steps in stored.legs:
                self.stored_steps[steps.leg].append((stored, steps))
        self.lost = {name for line in self.ledger.of(lines.Restored) for name in line.lost}
        self.unsaved = {name for line in self.ledger.of(lines.Restored) for name in line.unsaved}
        self.refusals = {line.update: line for line in self.ledger.of(lines.Refusal)}
        self.versions = {(line.cluster, line.version): line for line in self.ledger.of(lines.Version)}
        firsts = {line.blob: key for key, line in reversed(self.versions.items())}
        self.renumbered: dict[tuple[str, int] | None, tuple[str, int]] = {
            (line.cluster, line.version): firsts[line.blob]
            for line in self.ledger.of(lines.Released)
            if (line.cluster, line.version) not in self.versions and line.blob in firsts
        }
        """The version whose weights a release has, if its number was never a head's."""
        self.releases = {(line.cluster, line.version) for line in self.ledger.of(lines.Released)}
        self.updates_of: dict[str, list[lines.Update]] = defaultdict(list)
        for update in self.updates.values():
            self.updates_of[update.device].append(update)
        self.merged_in: dict[str, list[lines.Version]] = defaultdict(list)
        for version in self.ledger.of(lines.Version):
            for name in version.updates:
                self.merged_in[name].append(version)
        self.server_legs: dict[int, list[ServerLeg]] = defaultdict(list)
        for leg in _server_legs(sources.servers) if sources.servers else ():
            self.server_legs[leg.leg].append(leg)
        nights = self.emulation.nights if self.emulation else []
        self._cut_short = {device for night in nights for device in night.histories_cut_short}
        self._gaps, self._missing = sources.gaps, [*sources.gaps, *sources.undone]
        self._unknown: set[int] = set()
        """Legs that were under way as a gap began, and versions that took their weights from within one."""
        for after, last in self._gaps:
            latest = {leg.device: number for number, leg in self.legs.items() if number <= after}
            self._unknown.update(leg for leg in latest.values() if last < math.inf or f"u{leg}" not in self.updates)
        for version in self.ledger.of(lines.Version):
            if version.origin and not version.merged and self._lacks(version.origin[1]):
                self._unknown.add(version.version)
        for after, _ in sources.undone:  # what became of the legs and the heads that a backup caught is not known
            latest = {leg.device: number for number, leg in self.legs.items() if number <= after}
            self._unknown.update(leg for leg in latest.values() if f"u{leg}" not in self.updates)
            self._unknown.update({cluster: number for cluster, number in self.versions if number <= after}.values())
        self._whole_nights = {line.night for line in self.ledger.of(lines.Opened)} - sources.broken_nights
        self._last_merge = {line.cluster: line for line in self.ledger.of(lines.Version) if line.merged}

    def unless_lines_were_lost(self, device: str, breach: Breach) -> Breach | Unchecked:
        """For a breach that a hole in the device's history would explain.

        A full or an old disk can take lines of any night. Only the emulator knows that none did.
        """
        if self.emulation is None or device in self._cut_short:
            return Unchecked("updates of which a device's history may have lost some lines")
        return breach

    def may_be_merged_unseen(self, update: lines.Update | lines.ReplicaUpdate) -> bool:
        """Whether its version may be in a gap of the ledger, or yet to come."""
        merge, number = self._last_merge.get(update.cluster), int(update.update[1:])
        is_overdue = merge is not None and merge.night > update.night + getattr(update, "carried", False)
        return any(number <= after and not (is_overdue and last == math.inf) for after, last in self._gaps)

    def may_be_released_unseen(self, cluster: str | None, version: int) -> bool:
        """Whether a gap of the ledger, or its end, comes before the cluster's next verdict."""
        verdicts = (line.version for line in self.ledger.of(lines.Review) if line.cluster == cluster)
        next_verdict = min((each for each in verdicts if each >= version), default=math.inf)
        return any(version <= after < next_verdict for after, _ in self._gaps)

    def has_whole_night(self, night: int) -> bool:
        """Whether its records are at hand, from its opening and without a gap."""
        return night in self._whole_nights

    def rests_on_a_gap(self, breach: Breach) -> bool:
        """Whether its records name a leg or a version that was made in a part of the ledger which is not at hand."""
        return any(self._lacks(number) for record in breach.records for number in _numbers_in(record))

    def _lacks(self, number: int) -> bool:
        return number in self._unknown or any(after < number <= last for after, last in self._missing)


def _numbers_in(record: msgspec.Struct) -> Iterator[int]:
    """Legs, updates and versions are all numbered by the record that made them."""
    match record:
        case lines.Version():
            yield from (int(name[1:]) for name in record.updates)
            yield from record.origin[1:] if record.origin else ()
        case Event(event="handed", version=int(version)):
            yield version
        case Event(update=str(name)):
            yield int(name[1:])
    yield from (each.leg for each in getattr(record, "legs", [record]) if getattr(each, "leg", None))


def _server_legs(servers: Path) -> Iterator[ServerLeg]:
    decode = msgspec.json.Decoder(ServerLeg).decode
    for path in servers.glob("*/server.*"):
        with suppress(OSError), path.open("rb") as file:
            for line in file:
                with suppress(msgspec.DecodeError):
                    yield decode(line)
