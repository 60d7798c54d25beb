"""Where an audit's evidence lies, and what it is known to lack: for an emulated run, or for a real deployment."""

import gzip
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.lab.runs.run_info import RunInfo
from fleettune.ops.console.archive import archived_files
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
        ends, starts = [0, *(file.last for file in files)], [*(file.after for file in files), math.inf]
        gaps = [(end, start) for end, start in zip(ends, starts, strict=True) if start > end]
        kept: list[lines.AnyLine] = []
        for line in (line for file in files for line in _lines_in(file.path)):
            if isinstance(line, lines.Rebased):  # examples are trained again, so only the latest model's are audited
                kept, gaps = [], [(0, line.number), *(gap for gap in gaps if gap[1] > line.number)]
            kept.append(line)
        return cls(folder, lines.Transcript(kept), servers, devices, gaps=gaps)


def _lines_in(path: Path) -> Iterator[lines.AnyLine]:
    try:
        with gzip.open(path) as file:
            yield from map(lines.decode, file)
    except (OSError, EOFError, msgspec.DecodeError) as error:
        raise UserError(f"Cannot read {path} ({error}): restore it, or move it away to audit the rest.") from None
