"""A short note from which a device that lost its notes can tell which of its examples are saved.

Each update carries one, and the ledger keeps the latest. It is encrypted with a key that no server has, so a server
cannot test a guess at an example against it. It describes the latest spans of trained lines one by one, and all older
files together. What it verifies by a sum is saved; what it only finds traces of is unsure.
"""

import hashlib
import math
import struct
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise, product
from typing import NamedTuple, Self

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.device.examples.lines import ANCHOR_LINES, Lines, Status, is_open, is_settled, repeated, run_hashes

SPANS = 6
FILTER_STEP, FILES_A_STEP, MOST_FILTER_BYTES = 32, 12, 1024
"""The filter grows by so many bytes for so many files, and then takes one new file in 10,000 for an old one."""
CROWDED = 0.75
"""With more of its bits set, the filter lets a tenth of all files through."""
HELD_BACK_WRAP = 2**16
LONGEST_OPENING = 8
RARE = 0.01
"""Where no greater share of a device's lines is repeated, one that is not is enough to mark a span's end."""

_GOES_ON = b"+"
_HEADER, _SPAN = struct.Struct("<BBIIH"), struct.Struct("<5I")


class Span(NamedTuple):
    """Neighbouring lines that were trained in one night, or in any of the nights long past."""

    newest: int
    """The position of the last to be trained."""
    length: int
    """With the skipped lines among them, as its two ends are: another night may skip others."""
    total: int
    """The sum of the digests of those that were not skipped, which does not depend on their order."""
    head: int
    tail: int


class Bookmark(NamedTuple):
    spans: list[Span]
    older_newest: int
    older_total: int
    older_files: bytes
    """A Bloom filter of the opening of each file that has lines older than the spans."""
    held_back: int = 0
    """How many lines the device has ever held back, modulo `HELD_BACK_WRAP`. The spans have them among the saved."""
    samples: Sequence[int] = ()
    """See `samples.py`."""

    @classmethod
    def of(cls, files: list[Lines], gone: list[Lines], starts: Sequence[int]) -> Self:
        """`starts` are the positions at which the latest nights began."""
        common = set(repeated([*files, *gone]).tolist())
        are_repeats_rare = len(common) <= RARE * sum(map(len, (*files, *gone)))

        def width(end: int) -> int:
            return 1 if are_repeats_rare and end not in common else ANCHOR_LINES

        spans: list[tuple[float, Span, Lines | None]] = [
            (rank, span, file) for file in files for rank, span in _ranked_spans(file, starts, width)
        ]
        spans += [(span.newest, span, None) for file in gone for _, span in _spans(file, starts, width)]
        spans.sort(key=lambda each: -each[0])
        latest = sorted((span for _, span, _ in spans[:SPANS]), key=lambda span: -span.newest)
        older = [(span, file) for _, span, file in spans[SPANS:] if file is not None]
        openings = {key for _, file in older for key in _opening_keys(file, common)}
        bits = np.zeros(8 * min(MOST_FILTER_BYTES, FILTER_STEP * math.ceil(len(openings) / FILES_A_STEP)), bool)
        for opening in openings:
            bits[_bits_of(opening, len(bits))] = True
        newest, total = max((span.newest for span, _ in older), default=0), sum(span.total for span, _ in older)
        return cls(latest, newest, total % 2**32, np.packbits(bits).tobytes())

    def encrypt(self, key: bytes) -> bytes:
        header = _HEADER.pack(len(self.spans), len(self.samples), self.older_newest, self.older_total, self.held_back)
        parts = header, *(_SPAN.pack(*span) for span in self.spans), np.array(self.samples, "<u4"), self.older_files
        return AESSIV(key).encrypt(b"".join(map(bytes, parts)), None)

    @classmethod
    def decrypt(cls, data: bytes, key: bytes) -> Self | None:
        """Any device of the depot has the key, so what it encrypted may be no bookmark."""
        try:
            data = AESSIV(key).decrypt(data, None)
            span_count, sample_count, newest, total, held_back = _HEADER.unpack_from(data)
            end = _HEADER.size + span_count * _SPAN.size
            spans = [Span(*fields) for fields in _SPAN.iter_unpack(data[_HEADER.size : end])]
            samples = np.frombuffer(data, "<u4", sample_count, end)
        except (InvalidTag, ValueError, struct.error):
            return None
        return cls(spans, newest, total, data[end + samples.nbytes :], held_back, samples.tolist())

    def find(self, files: list[Lines], since: int, is_own: bool = True) -> None:
        """Settles those of the new lines that were trained at or after that position.

        One that may not be its own casts no doubt by a crowded filter, with which a thief could stop all training.
        """
        readings, unverified = [_Reading(file) for file in files], []
        for span in reversed([span for span in self.spans if span.newest >= since]):
            places = [(reading, rows) for reading in readings for rows in reading.whole(span)]
            if not places:
                unverified.append(span)
                continue
            reading, rows = max(places, key=lambda place: is_open(place[0].file[place[1]]).sum())
            reading.settle(rows, span.newest, Status.FOUND)
        for span in unverified:
            for reading in readings:
                reading.settle(reading.rows(*reading.traces(span)), span.newest, Status.UNSURE)
        if self.older_files and self.older_newest >= since:
            for span, reading in product([span for span in self.spans if span.newest < since], readings):
                reading.note_known(span)
            self._find_older([reading for reading in readings if len(reading.words)], is_own)

    def _find_older(self, readings: list["_Reading"], is_own: bool) -> None:
        bits = np.unpackbits(np.frombuffer(self.older_files, np.uint8))
        suspects = [each for each in readings if _has_opening(bits, each.file)]
        for with_skipped in (False, True):
            parts = [(each, each.rows(0, each.first_in_a_span, with_skipped)) for each in suspects]
            totals = np.cumsum([each.total(rows) for each, rows in parts], dtype=np.uint32)
            # The filter may also have let some new files through, and those come last.
            if len(verified := np.flatnonzero(totals == self.older_total)):
                for each, rows in parts[: verified[0] + 1]:
                    each.settle(rows, self.older_newest, Status.FOUND)
                return
        for each in suspects if is_own or bits.mean() <= CROWDED else ():
            each.settle(each.rows(0, each.first_in_a_span), self.older_newest, Status.UNSURE)


class _Reading:
    """A file, ready to be searched."""

    def __init__(self, file: Lines) -> None:
        self.file, self.words, self.first_in_a_span = file, file["digest"].astype(np.uint32), len(file)

    def rows(self, start: int, stop: int, with_skipped: bool = True) -> np.ndarray:
        return start + np.flatnonzero((self.file["status"][start:stop] != Status.SKIPPED) | with_skipped)

    def total(self, rows: np.ndarray) -> int:
        return int(self.words[rows].sum()) % 2**32

    def whole(self, span: Span) -> list[np.ndarray]:
        """Which rows the span may be: from its head, or in any order at the file's opening."""
        starts = [start for start in sorted({0, *self._heads(span)}) if start + span.length <= len(self.file)]
        tries = (self.rows(s, s + span.length, with_skipped) for s, with_skipped in product(starts, (False, True)))
        return [rows for rows in tries if len(rows) and self.total(rows) == span.total]

    def traces(self, span: Span) -> tuple[int, int]:
        """The rows that may belong to a span of which an end is here."""
        heads, ends = self._heads(span), [rows.stop for rows in self._anchors(span.tail, span)]
        if heads and ends and heads[0] < ends[-1]:
            return heads[0], ends[-1]
        if ends:
            return max(0, ends[-1] - span.length), ends[-1]
        return (heads[0], heads[0] + span.length) if heads else (0, 0)

    def settle(self, rows: np.ndarray, position: int, status: Status) -> None:
        self.first_in_a_span = int(rows.min(initial=self.first_in_a_span))
        rows = rows[is_open(self.file)[rows]]
        self.file["position"][rows], self.file["status"][rows] = position, status

    def note_known(self, span: Span) -> None:
        """The older lines end before a span that this disk knows already, too."""
        known = (int(rows[0]) for rows in self.whole(span) if not is_open(self.file[rows]).any())
        self.first_in_a_span = min([self.first_in_a_span, *known])

    def _heads(self, span: Span) -> list[int]:
        return [rows.start for rows in self._anchors(span.head, span)]

    def _anchors(self, anchor: int, span: Span) -> list[range]:
        return [
            range(start, start + width)
            for width in {1, min(ANCHOR_LINES, span.length)}
            for start in np.flatnonzero(run_hashes(self.words, width) == anchor).tolist()
        ]


def _ranked_spans(file: Lines, starts: Sequence[int], width: Callable[[int], int]) -> list[tuple[float, Span]]:
    """The last first, and none below one that lies above it: only a file's unbroken opening can be told as older."""
    ranked, rank = list[tuple[float, Span]](), 0.0
    is_untrained = ~is_settled(file) & (file["status"] != Status.SKIPPED)
    unbroken = np.flatnonzero(is_untrained).min(initial=len(file))
    for start, span in _spans(file, starts, width):
        rank = max(rank, span.newest) if start < unbroken else math.inf
        ranked.append((rank, span))
    return ranked[::-1]


def _spans(file: Lines, starts: Sequence[int], width: Callable[[int], int]) -> Iterator[tuple[int, Span]]:
    """Each with its first row."""
    lines = file[rows := np.flatnonzero(file["status"] != Status.SKIPPED)]
    is_unsure = lines["status"] == Status.UNSURE
    kinds = np.where(is_settled(lines), 2 * np.searchsorted(starts, lines["position"], "right") + is_unsure, -1)
    for start, stop in pairwise([*np.flatnonzero(np.diff(kinds, prepend=-2)), len(kinds)]):
        if kinds[start] >= 0:
            own, digests = lines[start:stop], file["digest"][rows[start] : rows[stop - 1] + 1]
            ends = digests[: width(int(digests[0]))], digests[-width(int(digests[-1])) :]
            head, tail = (int(run_hashes(end.astype(np.uint32), len(end))[0]) for end in ends)
            total = (int(own["digest"].sum()) + int(is_unsure[start])) % 2**32  # a wrong sum keeps unsure lines unsure
            yield rows[start], Span(int(own["position"].max()), len(digests), total, head, tail)


def _opening_keys(file: Lines, common: set[int]) -> list[bytes]:
    """A file is known by its lines up to the first that no other equals. If those are several, a second key says so."""
    digests = file["digest"][:LONGEST_OPENING]
    opening = digests[: 1 + np.argmin([*(digest in common for digest in digests.tolist()), False])]
    return [opening.tobytes(), *[opening[:1].tobytes() + _GOES_ON] * (len(opening) > 1)]


def _has_opening(bits: np.ndarray, file: Lines) -> bool:
    def has(length: int, mark: bytes = b"") -> bool:
        return bool(bits[_bits_of(file["digest"][:length].tobytes() + mark, len(bits))].all())

    return has(1) or (has(1, _GOES_ON) and any(map(has, range(2, LONGEST_OPENING + 1))))


def _bits_of(key: bytes, size: int) -> list[int]:
    return (np.frombuffer(hashlib.sha256(key).digest(), "<u4") % size).tolist()
