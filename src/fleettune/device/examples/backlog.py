"""Reads a device's sources against its inventory: what is new is tokenized and queued, and the rest is counted."""

import logging
import sys
import zlib
from array import array
from bisect import bisect
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.examples.files import spelt, why_unreadable
from fleettune.device.examples.findings import Findings
from fleettune.device.examples.held_back import how_many
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.lines import (
    Lines,
    Status,
    copies_before,
    digest_of,
    is_saved,
    is_settled,
    joined,
    new_lines,
)
from fleettune.device.examples.replacing import Replacer
from fleettune.device.examples.sources import Source
from fleettune.model.shapes import Broken, Example, example_of, parse_example
from fleettune.model.tokens import Encoder, Unusable
from fleettune.wire import fleet_pb2 as pb

log = logging.getLogger(__name__)

HELD_TOKENS = 4 << 20
"""A longer queue is held in memory a part at a time."""
OWN_IDS = 0.999
"""The share of a file's lines that must differ, since one may have been written twice."""


class Progress(NamedTuple):
    acknowledged: int
    """The examples that are saved in the cluster. The source may be deleted once these are all the usable ones."""
    usable: int


class _Scan(NamedTuple):
    source: Source
    lines: Lines
    broken: array
    """For each broken line, how many sound ones come before it."""
    reasons: list[str]
    """Why each of those is broken."""
    checksums: array
    has_ids: bool
    """Whether every sound line has one of its own, and not an item's number."""


class Backlog:
    def __init__(
        self,
        inventory: Inventory,
        sources: Sequence[Source],
        encoder: Encoder,
        hold_back: int = 0,
        replacer: Replacer | None = None,
        also_hold: Collection[int] = (),
        put_off: Iterable[int] = (),
        most_in_memory: int = sys.maxsize,
    ) -> None:
        """Sets aside up to `hold_back` of the newest examples, and those at the places `also_hold` among the usable.

        The lines with the digests `put_off` are queued after all others, and are never the newest.
        """
        self._inventory, self._also_hold, self._most_in_memory = inventory, also_hold, most_in_memory
        self.first = self.total = inventory.position
        """The queue runs from the position `first` to `total`, and `examples` holds its beginning."""
        self.examples, self.held_back = Examples(), Examples()
        self.tasks: list[str] = []
        self.held_back_tasks: list[str] = []
        """The task of each example's source."""
        self._held_after: list[tuple[int, int]] = []
        """For each held-back line, the index of the example before it, and its own digest."""
        self._stretches: list[tuple[str, int, int]] = []
        scans = [scan for source in sources if (scan := _scan(source))]
        self._names = [scan.source.name for scan in scans]
        unread = sorted({source.name for source in sources} - set(self._names))
        with_ids = {file for file, scan in enumerate(scans) if scan.has_ids}
        repeated = inventory.reread([scan.lines for scan in scans], unread, with_ids)
        self.counts = Counter(repeated=repeated, broken=0, skipped=0, trimmed=0)
        late = _first_new(inventory.files, Counter(put_off))
        self._late = joined([lines[is_late] for lines, is_late in zip(inventory.files, late, strict=True)])["digest"]
        new = inventory.count(Status.NEW) - len(self._late)
        self._to_queue = new - how_many(new, hold_back)
        self._replacer, self._copies = replacer, copies_before(inventory.files) if replacer else []
        skipped = [self._queue(file, scan, encoder, ~late[file]) for file, scan in enumerate(scans)]
        self.in_turn = self.total - self.first
        """How many come before those that were put off."""
        self._to_queue = sys.maxsize
        for file, scan in enumerate(scans):
            skipped[file] |= self._queue(file, scan, encoder, late[file])
        bad = [
            new_lines([*scan.checksums, *scan.lines["digest"][list(rows)].tolist()])
            for scan, rows in zip(scans, skipped, strict=True)
        ]
        left_out = [
            lines["digest"].astype(np.uint32) + copies for lines, copies in zip(bad, copies_before(bad), strict=False)
        ]
        for file, scan in enumerate(scans):
            self._count_left_out(file, scan, skipped[file], left_out[file])
        inventory.left_out = np.sort(np.concatenate([np.zeros(0, np.uint32), *left_out]))
        self.counts.update(usable=self.total - self.first, unsure=inventory.count(Status.UNSURE))
        self.counts.update(held_back=len(self.held_back), unread=len(sources) - len(scans))

    @property
    def is_spent(self) -> bool:
        """Whether the examples in memory are all trained, while more are queued on disk."""
        return self.first + len(self.examples) <= self._inventory.position < self.total

    @property
    def has_more_in_turn(self) -> bool:
        """Whether examples that were not put off wait on disk."""
        return self.in_turn > len(self.examples)

    @property
    def order(self) -> list[tuple[str, int, int]] | None:
        """The queue as ranges of each source's unbroken lines, or None if none is out of its turn."""
        return self._stretches if self.first + self.in_turn < self.total else None

    def may_have_other_work(self, known: int) -> bool:
        """Whether putting off its next examples could bring others forward. So many in memory are known to be such."""
        is_all_in_memory = self.first + len(self.examples) == self.total
        return self._inventory.position < self.first + self.in_turn and bool(known or not is_all_in_memory)

    def digests_of(self, indices: Iterable[int]) -> list[int]:
        """Of these examples and the lines held back among them, which the next reading may queue again."""
        chosen = set(map(int, indices))
        held = [digest for before, digest in self._held_after if before in chosen]
        return [self.examples.digests[index] for index in sorted(chosen)] + held

    def still_put_off(self, digests: Iterable[int]) -> list[int]:
        return list((Counter(digests) & Counter(self._late.tolist())).elements())

    def put_off_on_disk(self, digests: Iterable[int]) -> list[int]:
        """Those of these put-off lines that are not in memory."""
        return list((Counter(digests) - Counter(self.digests_of(range(self.in_turn, len(self.examples))))).elements())

    def summary(self) -> pb.Backlog:
        return pb.Backlog(
            position=self._inventory.position,
            total=self.total,
            mean_positions=self.examples.mean_positions,
            mean_answer=self.examples.mean_answer,
            longest=self.examples.longest,
        )

    def progress(self) -> dict[str, Progress]:
        left_out = Status.SKIPPED, Status.HELD_BACK, Status.FOUND_HELD_BACK
        return {
            name: Progress(int(is_saved(lines).sum()), int((~np.isin(lines["status"], left_out)).sum()))
            for name, lines in zip(self._names, self._inventory.files, strict=True)
        }

    def _queue(self, file: int, scan: _Scan, encoder: Encoder, is_due: np.ndarray) -> dict[int, str]:
        """Queues those of these rows that are new. Returns why each skipped row is skipped."""
        lines, rows, skipped = self._inventory.files[file], list[int](), dict[int, str]()
        for row, example in _new_examples(scan.source, lines, is_due):
            self._to_queue -= 1
            try:
                if self._replacer:
                    example = self._replacer.replace(example, int(self._copies[file][row]))
                encoded = encoder.encode_or_explain(example)
            except Unusable as unusable:
                lines["status"][row], skipped[row] = Status.SKIPPED, sys.intern(str(unusable))
                continue
            queued = self.total + len(rows) - self.first
            if queued and (self._to_queue < 0 or queued + len(self.held_back) in self._also_hold):
                self._inventory.hold_back(file, row)
                self.held_back.add(encoded)
                self.held_back_tasks.append(scan.source.task)
                self._held_after.append((queued - 1, int(lines["digest"][row])))
                continue
            rows.append(row)
            self.counts["trimmed"] += encoded.trimmed
            if self.examples.tokens < HELD_TOKENS and len(self.examples) < self._most_in_memory:
                self.examples.add(encoded, int(lines["digest"][row]))
                self.tasks.append(scan.source.task)
        self._inventory.queue(file, rows, self.total)
        for stretch in np.split(rows, np.flatnonzero(np.diff(rows) != 1) + 1) if rows else ():
            self._stretches.append((scan.source.name, int(stretch[0]), int(stretch[-1]) + 1))
        self.total += len(rows)
        return skipped

    def _count_left_out(self, file: int, scan: _Scan, skipped_rows: dict[int, str], hashes: np.ndarray) -> None:
        """Counts all but those that lie before a trained line and were counted then. `hashes` tell copies apart."""
        lines, broken, skipped = self._inventory.files[file], Findings(), Findings()
        reported = self._inventory.reported
        was_counted = reported.searchsorted(hashes, "right") > reported.searchsorted(hashes)
        is_trained = is_settled(lines) & (lines["position"] < self.first)
        passed = 1 + int(np.flatnonzero(is_trained).max(initial=-1))
        for index, (before, why) in enumerate(zip(scan.broken, scan.reasons, strict=True)):
            if before >= passed or not was_counted[index]:
                broken.add(why, scan.source.name, 1 + before + index)
        for index, (row, why) in enumerate(skipped_rows.items(), len(scan.broken)):
            if row >= passed or not was_counted[index]:
                skipped.add(why, scan.source.name, 1 + row + bisect(scan.broken, row))
        for words in (*broken.in_words("left out as broken, because"), *skipped.in_words("skipped because")):
            log.warning("%s", words)
        self.counts.update(broken=broken.total(), skipped=skipped.total())


def _scan(source: Source) -> _Scan | None:
    digests, broken, reasons, checksums = array("Q"), array("q"), [], array("I")
    has_ids = True
    try:
        for record in source.read():
            try:
                digests.append(digest_of(example := parse_example(record)))
                has_ids &= "id" in example
            except Broken as why:
                broken.append(len(digests))
                reasons.append(sys.intern(str(why)))
                checksums.append(zlib.crc32(spelt(record)))
    except OSError as error:
        _warn_unreadable(source.name, error)
        return None
    has_ids = has_ids and len(np.unique(digests)) >= OWN_IDS * len(digests)
    return _Scan(source, new_lines(digests), broken, reasons, checksums, has_ids)


def _first_new(files: list[Lines], wanted: Counter[int]) -> list[np.ndarray]:
    """Marks the first new lines with each digest, as many as are wanted."""
    digests = np.fromiter(wanted, "<u8")
    marks = [(lines["status"] == Status.NEW) & np.isin(lines["digest"], digests) for lines in files]
    for lines, is_marked in zip(files, marks, strict=True):
        for row in np.flatnonzero(is_marked):
            wanted[digest := int(lines["digest"][row])] -= 1
            is_marked[row] = wanted[digest] >= 0
    return marks


def _new_examples(source: Source, lines: Lines, is_due: np.ndarray) -> Iterator[tuple[int, Example]]:
    """A source's new examples. If it has changed since its scan, the rest is left for the next reading."""
    is_new = is_due & (lines["status"] == Status.NEW)
    if not is_new.any():
        return
    try:
        for row, example in zip(range(len(lines)), filter(None, map(example_of, source.read())), strict=False):
            if is_new[row]:
                if digest_of(example) != lines["digest"][row]:
                    return
                yield row, example
    except OSError as error:
        _warn_unreadable(source.name, error)


def _warn_unreadable(name: str, error: OSError) -> None:
    log.warning("%s: mend that, and it is trained in a later round.", why_unreadable(name, error))
