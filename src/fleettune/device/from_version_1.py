"""A device that is upgraded from rules version 1 has no bookmark yet, but its notes have a position for each file."""

import zlib
from typing import NamedTuple, Self

import numpy as np

from fleettune.device.disk import Notes
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.lines import Lines, Status


class PositionsByFile(NamedTuple):
    """Stands in for a bookmark."""

    counts: list[int]
    newest: int

    @classmethod
    def of(cls, notes: Notes, backlog: Backlog, position: int) -> Self:
        """A file whose first example has changed is a new one."""
        counts, index = [], 0
        for name, (_, usable) in backlog.progress().items():
            is_held = usable and index < len(backlog.examples)
            is_rewritten = is_held and notes.openings.get(name) != zlib.crc32(backlog.examples[index][0].tobytes())
            counts.append(0 if is_rewritten else notes.positions.get(name, 0))
            index += usable
        return cls(counts, position - 1)

    def find(self, files: list[Lines], since: int) -> None:
        for lines, count in zip(files, self.counts, strict=True):
            rows = np.flatnonzero(lines["status"] == Status.NEW)[:count]
            lines["status"][rows], lines["position"][rows] = Status.FOUND, self.newest
