"""Which of a device's examples are saved, and in what order the rest will be trained. No I/O.

The ledger keeps one number for each device, its position: how many examples it has ever had acknowledged. Each new
line is given the position at which it will be trained, so an acknowledgement only has to move that number.
"""

import json
import zlib
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, NamedTuple, Self

import numpy as np

from fleettune.device.examples import samples
from fleettune.device.examples.bookmark import HELD_BACK_WRAP, Bookmark, Span
from fleettune.device.examples.lines import LINE, Lines, Status, is_open, joined
from fleettune.device.examples.matching import match

GONE_LINES = 100_000
"""How many trained lines are remembered after they have left the folder, beyond the most that it has ever had: a whole
folder may be unreadable for a night, and come back."""
NIGHTS_APART = 4
"""How many of the latest nights have spans of their own in the bookmark: an old disk has the ones before them."""
MOST_SOUGHT = 4 * samples.MOST
NO_LINES = -1
"""Stands for an unread source where the folder has no examples at all, as when its disk is not mounted."""


class Search(NamedTuple):
    """A bookmark that was met while sources could not be read. They may have the saved examples that it lacked."""

    bookmark: Bookmark
    since: int
    unread: list[int]

    def as_json(self) -> list[object]:
        return [*self.bookmark[:3], self.bookmark.older_files.hex(), self.since, self.unread]

    @classmethod
    def from_json(cls, fields: list[Any]) -> Self:
        spans, newest, total, older_files, since, unread = fields
        return cls(Bookmark([Span(*span) for span in spans], newest, total, bytes.fromhex(older_files)), since, unread)


@dataclass
class Inventory:
    position: int = 0
    files: list[Lines] = field(default_factory=list)
    gone: list[Lines] = field(default_factory=list)
    starts: list[int] = field(default_factory=list)
    """The position at each of the latest readings."""
    most_lines: int = 0
    left_out: np.ndarray = field(default_factory=lambda: np.zeros(0, np.uint32))
    """A hash of each line that was broken or skipped at the last reading."""
    reported: np.ndarray = field(default_factory=lambda: np.zeros(0, np.uint32))
    """The same of the last reading that led to an acknowledgement, whose counts the servers therefore have."""
    held_back: int = 0
    """How many lines it has ever held back, as the bookmark counts them."""
    search: Search | None = None
    has_inherited: bool = False
    sought: list[int] = field(default_factory=list)
    """Samples of saved files that a bookmark told of, and that this disk has not seen."""
    _unread: list[int] = field(default_factory=list)

    def reread(self, files: list[Lines], unread: Sequence[str] = (), with_ids: Container[int] = ()) -> int:
        """Takes the files as they are now. Returns how many lines are taken for honest repeats of gone ones."""
        self._unread = [zlib.crc32(ascii(name).encode()) for name in unread] + [NO_LINES] * (not any(map(len, files)))
        self._unqueue(Status.QUEUED, Status.SKIPPED)
        self._undo_holding_back()
        self.files, gone, repeated = match(files, self.files, self.gone, with_ids)
        self.most_lines = max(self.most_lines, sum(map(len, files)))
        later = np.cumsum([0, *map(len, gone)])
        self.gone = [lines for lines, count in zip(gone, later, strict=False) if count < GONE_LINES + self.most_lines]
        if self.starts and self.position > self.starts[-1]:
            self.reported = self.left_out
        self.starts = sorted({*(start for start in self.starts if start < self.position), self.position})
        del self.starts[:-NIGHTS_APART]
        self._search_returned_files()
        self._seek(self.position)
        return repeated

    def queue(self, file: int, rows: list[int], first: int) -> None:
        """Queues these lines to be trained in this order, from the position `first` on."""
        lines = self.files[file]
        lines["status"][rows], lines["position"][rows] = Status.QUEUED, first + np.arange(len(rows))

    def hold_back(self, file: int, row: int) -> None:
        lines = self.files[file]
        lines["status"][row], lines["position"][row] = Status.HELD_BACK, self.position

    def is_next(self, position: int, examples: int) -> bool:
        """Whether an update covers the front of this queue. One from before the inventory was lost does not."""
        return position == self.position and examples <= self.count(Status.QUEUED)

    def queued_before(self, position: int) -> np.ndarray:
        """The digests of the queue's lines up to there."""
        parts = [lines[(lines["status"] == Status.QUEUED) & (lines["position"] < position)] for lines in self.files]
        return joined(parts)["digest"]

    def advance(self, position: int) -> None:
        """The queue has been acknowledged up to here."""
        for lines in self.files if position > self.position else ():
            confirmed = (lines["status"] == Status.HELD_BACK) & (lines["position"] == self.position)
            self.held_back = (self.held_back + int(confirmed.sum())) % HELD_BACK_WRAP
        self.position = position
        for lines in self.files:
            lines["status"][(lines["status"] == Status.QUEUED) & (lines["position"] < position)] = Status.SAVED

    def bookmark(self, position: int) -> Bookmark:
        """The bookmark as it will be once the queue is acknowledged up to there."""
        then = Inventory(self.position, [lines.copy() for lines in self.files], held_back=self.held_back)
        then.advance(position)
        taken = samples.taken(then.files, self.gone, self.sought)
        return Bookmark.of(then.files, self.gone, self.starts)._replace(held_back=then.held_back, samples=taken)

    def catch_up(self, position: int, bookmark: Bookmark | None) -> int:
        """Takes the ledger's position, and empties the queue. Returns how many saved examples it cannot account for.

        The ledger is ahead of a disk that is empty, old or cloned, and behind one after a backup was restored.
        """
        if not position:  # nothing is saved, so every line is met anew, and copies are found again
            self.files, self.gone, self.sought, self.has_inherited, self.held_back = [], [], [], False, 0
        self._unqueue(Status.QUEUED)
        self._undo_holding_back()
        missing = max(0, gap := position - self.position)
        if gap > 0 and bookmark:
            missing = self._find(bookmark, gap)
            self._seek(position, bookmark.samples if missing else ())
        elif gap > 0:
            self._doubt_the_first(gap, position - 1)
        if gap < 0:
            self.search = None
        elif missing and bookmark and self._unread:
            self.search = self.search or Search(bookmark, self.position, self._unread)
        for lines in (*self.files, *self.gone):
            is_undone = lines["position"] >= position
            self.held_back -= int(np.isin(lines["status"][is_undone], (Status.HELD_BACK, Status.FOUND_HELD_BACK)).sum())
            lines["status"][is_undone & np.isin(lines["status"], (Status.SAVED, Status.HELD_BACK))] = Status.NEW
            is_undone &= np.isin(lines["status"], (Status.FOUND, Status.FOUND_HELD_BACK, Status.UNSURE))
            lines["status"][is_undone] = Status.UNSURE
            lines["position"][is_undone] = max(0, position - 1)
        self.position, self.held_back = position, bookmark.held_back if bookmark else self.held_back % HELD_BACK_WRAP
        return missing

    def inherit(self, bookmarks: Iterable[Bookmark]) -> None:
        """Settles the lines that were saved under former names. They lie before all of this name's positions."""
        self._unqueue(Status.QUEUED)
        self._undo_holding_back()
        sought = list[int]()
        for bookmark in bookmarks:
            self._find(bookmark, 1 + max((span.newest for span in bookmark.spans), default=0), is_own=False)
            sought += bookmark.samples
        self._seek(0, sought)
        for lines in self.files:
            lines["position"] = 0
        self.has_inherited = True

    def retrain_unsure(self) -> None:
        self._unqueue(Status.UNSURE)

    def count(self, status: Status) -> int:
        return sum(int((lines["status"] == status).sum()) for lines in self.files)

    def to_bytes(self) -> bytes:
        sizes = [len(lines) for lines in (*self.files, *self.gone)]
        counts = len(self.files), sizes, self.most_lines, len(self.left_out), self.held_back, self.has_inherited
        heading = json.dumps([self.position, self.starts, *counts, self.sought, self.search and self.search.as_json()])
        parts = joined([*self.files, *self.gone]), self.left_out, self.reported
        return heading.encode() + b"\n" + b"".join(part.tobytes() for part in parts)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        heading, _, body = data.partition(b"\n")
        position, starts, present, sizes, most_lines, left_out, held_back, *last, search = json.loads(heading)
        lines = np.frombuffer(body, LINE, sum(sizes)).copy()
        hashes = np.frombuffer(body[lines.nbytes :], np.uint32)
        files = [lines[start:stop] for start, stop in pairwise(np.cumsum([0, *sizes]))]
        rest = hashes[:left_out], hashes[left_out:], held_back, search and Search.from_json(search)
        return cls(position, files[:present], files[present:], starts, most_lines, *rest, *last)

    def _search_returned_files(self) -> None:
        if self.search and not set(self.search.unread) <= set(self._unread):
            bookmark, since, unread = self.search
            bookmark.find(self.files, since)
            unread = [name for name in self._unread if name in unread or NO_LINES in unread]
            self.search = Search(bookmark, since, unread) if unread else None

    def _seek(self, position: int, more: Sequence[int] = ()) -> None:
        sought = [*dict.fromkeys([*more, *self.sought])]
        self.sought = samples.doubt_files_with(sought, self.files, self.gone, max(0, position - 1))[:MOST_SOUGHT]

    def _find(self, bookmark: Bookmark, saved: int, is_own: bool = True) -> int:
        """Settles what was saved or held back since this disk's position. Returns how many of those it lacks."""
        were_new = list(map(is_open, self.files))
        bookmark.find(self.files, self.position, is_own)
        found = [
            (lines, np.flatnonzero(was_new & (lines["status"] == Status.FOUND)))
            for lines, was_new in zip(self.files, were_new, strict=True)
        ]
        held_back, spare = (bookmark.held_back - self.held_back) % HELD_BACK_WRAP, sum(len(x) for _, x in found) - saved
        missing, spare = max(0, held_back - spare), min(held_back, spare)
        for lines, rows in reversed(found):
            lines["status"][rows[::-1][: max(0, spare)]] = Status.FOUND_HELD_BACK
            spare -= len(rows)
        return missing

    def _unqueue(self, *statuses: Status) -> None:
        for lines in self.files:
            lines["status"][np.isin(lines["status"], statuses)] = Status.NEW

    def _undo_holding_back(self) -> None:
        """Makes unconfirmed held-back lines new again, since another disk may have trained them."""
        for lines in self.files:
            lines["status"][(lines["status"] == Status.HELD_BACK) & (lines["position"] >= self.position)] = Status.NEW

    def _doubt_the_first(self, count: int, position: int) -> None:
        for lines in self.files:
            is_new = lines["status"] == Status.NEW
            rows = is_open(lines) & (np.cumsum(is_new) - is_new < count)
            lines["status"][rows], lines["position"][rows] = Status.UNSURE, position
            count -= int(is_new.sum())
