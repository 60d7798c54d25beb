"""Where an audit's evidence lies, and what it is known to lack: for an emulated run, or for a real deployment."""

import gzip
import math
import zlib
from bisect import bisect_right
from dataclasses import dataclass, field
from operator import itemgetter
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
        """Keeps the history that leads to the latest record. It may hold what an earlier restore had undone."""
        kept: list[tuple[int, lines.AnyLine]] = []
        spans: list[tuple[int, int]] = []
        for file in files:
            if (held := _lines_in(file.path)) is None:
                self.unreadable.append(file.path)
                continue
            epoch = file.after // EPOCH
            for line in held:
                epoch = line.epoch if isinstance(line, lines.Restored) else epoch
                kept.append((epoch * EPOCH + line.sequence, line))
            spans += file.spans(line for line in held if isinstance(line, lines.Restored))
        went_back_to = {line.epoch: line.after for _, line in kept if isinstance(line, lines.Restored)}
        top = max((last for _, last in spans), default=0)
        while (epoch := top // EPOCH) in went_back_to:
            self.undone.insert(0, (top := went_back_to.pop(epoch), epoch * EPOCH))
        # If a restore is in a gap, nothing says how far back it went.
        end = min([top, *(after for after, _ in spans if after // EPOCH == epoch)]) if epoch else 0
        for after, last in (0, end), *self.undone:
            kept = [each for each in kept if not after < each[0] <= last]
        kept.sort(key=itemgetter(0))
        for at, line in [(at, line) for at, (_, line) in enumerate(kept) if isinstance(line, lines.Rebased)][-1:]:
            kept, end = kept[at:], line.number  # examples are trained again, so only the latest model's count
        self.gaps.extend([(0, end)] * bool(end))
        for after, last in sorted([*spans, *self.undone]):
            if after > end:
                self.gaps.append((end, after))
                before = kept[: bisect_right(kept, end, key=itemgetter(0))]
                self.broken_nights.update(line.night for _, line in before[-1:])
            end = max(end, last)
        self.gaps.append((end, math.inf))
        self.ledger.lines.extend(line for _, line in kept)


def _lines_in(path: Path) -> list[lines.AnyLine] | None:
    """A file of no bytes has lost them, though gzip reads it as one of no lines."""
    try:
        with gzip.open(path) as file:
            return [*map(lines.decode, file)] if path.stat().st_size else None
    except (OSError, EOFError, zlib.error, msgspec.DecodeError):
        return None
