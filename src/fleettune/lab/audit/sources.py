"""Where an audit's evidence lies, and what it is known to lack: for an emulated run, or for a real deployment."""

import gzip
import math
import zlib
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.lab.runs.run_info import RunInfo
from fleettune.ledger.state import EPOCH
from fleettune.ops.console.archive import ArchiveFile, archived_files
from fleettune.ops.transcript import lines


@dataclass(frozen=True)
class Sources:
    folder: Path
    ledger: lines.Transcript
    servers: Path | None
    """A folder for each server, with its log."""
    devices: Path | None
    """A folder for each device, with its history."""
    emulation: RunInfo | None = None
    gaps: list[tuple[int, float]] = field(default_factory=list)
    """The ledger lacks the records whose numbers are above the first of a pair, and up to the second."""
    undone: list[tuple[int, int]] = field(default_factory=list)
    """In the same way, the records that restores took back. They are no part of the ledger."""
    broken_nights: set[int] = field(default_factory=set)
    """Those with a gap in their midst."""
    unreadable: list[Path] = field(default_factory=list)

    @classmethod
    def of(cls, folder: Path, servers: Path | None = None, devices: Path | None = None) -> "Sources":
        """The folder is an emulated run's, or one that `fleettune archive` has filled."""
        for named in filter(None, (servers, devices)):
            if not named.is_dir():
                raise UserError(f"There is no folder {named}: check the path.")
        if not (files := archived_files(folder)):
            ledger = lines.Transcript.read(folder / "ledger.jsonl")
            return cls(
                folder, ledger, servers or folder / "servers", devices or folder / "devices", RunInfo.read(folder)
            )
        archive = cls(folder, lines.Transcript([]), servers, devices)
        archive._read(files)
        return archive

    def _read(self, files: list[ArchiveFile]) -> None:
        kept: list[tuple[int, lines.AnyLine]] = []
        end = 0
        for file in files:
            if (held := _lines_in(file.path)) is None:
                self.unreadable.append(file.path)
                continue
            epoch = file.after // EPOCH
            if epoch > end // EPOCH:  # a restore is in the gap, and nothing says how far back it went
                kept, end = [], 0
            if file.after > end:
                self.gaps.append((end, file.after))
                self.broken_nights.update(line.night for _, line in kept[-1:])
            for line in held:
                if isinstance(line, lines.Restored):
                    kept, epoch = [(number, each) for number, each in kept if number <= line.after], line.epoch
                    self.gaps.extend(self._taken_up_again(line.after))
                    self.undone.append((line.after, epoch * EPOCH))
                elif isinstance(line, lines.Rebased):  # examples are trained again, so only the latest model's count
                    kept, self.gaps[:] = [], [(0, line.number)]
                kept.append((epoch * EPOCH + line.sequence, line))
            end = file.last
        self.gaps.append((end, math.inf))
        self.ledger.lines.extend(line for _, line in kept)

    def _taken_up_again(self, after: int) -> list[tuple[int, int]]:
        """A backup may hold records that an earlier restore had undone, and that were therefore left out here."""
        return [(first, after) for first, last in self.undone if first < after <= last]


def _lines_in(path: Path) -> list[lines.AnyLine] | None:
    """A file of no bytes has lost them, though gzip reads it as one of no lines."""
    try:
        with gzip.open(path) as file:
            return [*map(lines.decode, file)] if path.stat().st_size else None
    except (OSError, EOFError, zlib.error, msgspec.DecodeError):
        return None
