"""The note that each update carries, and the ledger keeps, of which rows are saved once that update is.

A disk that is empty, old or cloned learns from it what was trained meanwhile. It is encrypted with a key that no server
has, so a server cannot test a guess at an example against it.
"""

import secrets
import struct
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Self

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.device.examples.database import CHAIN_BYTES
from fleettune.errors import UserError
from fleettune.wire.bookmark_label import labelled, unlabelled

FORMAT = 2
MOST_SPANS = 24
READINGS_APART = 4
"""The latest readings' spans are not joined to earlier ones, so a clone can tell its own lines from the shared ones."""
FILTER_BITS = 1024
FULL_FILTER = 2**FILTER_BITS - 1

_UNKNOWN = 2**26
"""A count that matches none, and of which many can be summed."""
_PURPOSE = [b"fleettune bookmark"]
_HEADER = struct.Struct(">BBIQIIQ")
_WIDTHS = 4, 4, 4, 4, 4, 2, 4, 4, CHAIN_BYTES, CHAIN_BYTES, 4, 4
_WIDTHS_BY_FORMAT = {1: _WIDTHS[:-2], FORMAT: _WIDTHS}
_FIELDS_BYTES = 4
"""After the header, which format 1 lacks."""


class Span(NamedTuple):
    """Neighbouring rows of one queue, of which none waits. The chains say which queue, and what is in it."""

    start: int
    stop: int
    position: int
    """The ledger's, once the last of them was saved."""
    reading: int
    """The position at which the device had last read its examples."""
    gaps: int
    """How many of them were skipped or unsure."""
    held_back: int
    name: int
    """See `saving.name_of`."""
    before: int
    """The low half of the chain before the first row."""
    head: int
    """The chain at the first row."""
    tail: int
    """The chain at the last row."""
    last: int = 0
    """The low half of the last row's digest. 0 if release 0.2.0 made the span."""
    least: int = 0
    """The least such half, which is that of a row at random."""

    def joined(self, other: "Span") -> "Span":
        return self._replace(
            stop=other.stop,
            position=max(self.position, other.position),
            reading=max(self.reading, other.reading),
            gaps=self.gaps + other.gaps,
            held_back=self.held_back + other.held_back,
            tail=other.tail,
            last=other.last,
            least=min(self.least, other.least),
        )


class Older(NamedTuple):
    """The saved lines of the followed files that are still there, and that no span has room for."""

    lines: int = 0
    held_back: int = 0
    total: int = 0
    """The sum of the low halves of their chains."""
    openings: int = 0
    """A Bloom filter of those files' first lines. It can only show that a file is not one of them."""

    def plus(self, other: "Older") -> "Older":
        sums = (ours + theirs for ours, theirs in zip(self[:3], other[:3], strict=True))
        return Older._make([*sums, self.openings | other.openings])


def filter_bits(hashed: int) -> int:
    return 1 << (hashed >> 1) % FILTER_BITS | 1 << (hashed >> 1) // FILTER_BITS % FILTER_BITS


@dataclass(frozen=True)
class Bookmark:
    spans: tuple[Span, ...] = ()
    """The oldest first."""
    forgotten_through: int = 0
    """The position of the latest span that was dropped for lack of room."""
    marks: int = 0
    """The marks of all the databases that have saved examples under this name, or-ed together."""
    older: Older = field(default_factory=Older)
    batches: int = 0
    """A Bloom filter of the batches whose spans were dropped."""
    fields: int = 0
    """See `saving.hash_of_fields`. 0 if it is not known."""

    @classmethod
    def of_anything(cls, position: int) -> Self:
        """Stands for one that cannot be read: any row may have been saved."""
        return cls((), position, 2**63 - 1, Older(lines=_UNKNOWN, openings=FULL_FILTER), FULL_FILTER)

    def as_of(self, position: int) -> Self:
        """If a restored backup lacked the last update, nothing tells which rows of its spans were saved before it."""
        spans = (
            span._replace(position=position, gaps=_UNKNOWN) if span.position > position else span for span in self.spans
        )
        older = self.older._replace(lines=_UNKNOWN) if self.forgotten_through > position else self.older
        return replace(self, spans=tuple(spans), forgotten_through=min(self.forgotten_through, position), older=older)

    def with_spans(self, new: Iterable[Span]) -> Self:
        """Joins those that touch, and forgets the oldest if there are still too many."""
        spans = [*self.spans, *new]
        readings = sorted({span.reading for span in spans})
        spans = _joined(spans, max(readings[:-READINGS_APART], default=0))
        if len(spans) > MOST_SPANS:
            spans = _joined(spans, readings[-1])
        position, batches = self.forgotten_through, self.batches
        for span in spans[:-MOST_SPANS]:
            position = max(position, span.position)
            batches |= filter_bits(span.name) if span.name and span.name % 2 == 0 else 0
        return replace(self, spans=tuple(spans[-MOST_SPANS:]), forgotten_through=position, batches=batches)

    def to_bytes(self) -> bytes:
        header = _HEADER.pack(FORMAT, len(self.spans), self.forgotten_through, self.marks, *self.older[:3])
        header += self.fields.to_bytes(_FIELDS_BYTES)
        fields = (zip(span, _WIDTHS, strict=True) for span in self.spans)
        spans = ((value % 256**width).to_bytes(width) for each in fields for value, width in each)
        filters = (self.batches << FILTER_BITS | self.older.openings).to_bytes(FILTER_BITS // 4)
        return header + b"".join(spans) + filters.lstrip(b"\0")

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        if not data:
            return cls()
        _, count, forgotten_through, marks, *older = _HEADER.unpack_from(data)
        values, at, widths = [], _HEADER.size + _FIELDS_BYTES * (data[0] > 1), _WIDTHS_BY_FORMAT[data[0]]
        fields = int.from_bytes(data[_HEADER.size : at])
        for width in widths * count:
            values.append(int.from_bytes(data[at : (at := at + width)]))
        spans = tuple(Span(*values[start : start + len(widths)]) for start in range(0, len(values), len(widths)))
        batches, openings = divmod(int.from_bytes(data[at:]), 2**FILTER_BITS)
        return cls(spans, forgotten_through, marks, Older._make([*older, openings]), batches, fields)

    def encrypt(self, key: bytes, proof: bytes | None = None) -> bytes:
        """A coordinator gives it to a newcomer of the same depot that shows that `proof`."""
        return labelled(AESSIV(key).encrypt(self.to_bytes(), _PURPOSE), proof or secrets.token_bytes())

    @classmethod
    def decrypt(cls, data: bytes, key: bytes) -> Self | None:
        """None if it was not made with this key by this release or a later one."""
        try:
            plain = AESSIV(key).decrypt(unlabelled(data), _PURPOSE)
            if plain[0] not in _WIDTHS_BY_FORMAT:
                raise UserError("This device has trained with a later release, and nothing was changed: upgrade it.")
            return cls.from_bytes(plain)
        except (InvalidTag, ValueError, struct.error):
            return None


def _joined(spans: list[Span], up_to: int) -> list[Span]:
    """Joins touching spans that are of one reading, or both of readings up to that one."""
    kept = list[Span]()
    ends = dict[tuple[int, int], int]()
    for span in sorted(spans, key=lambda span: span.start):
        at = ends.pop((span.start, span.before), None)
        if at is None or not (kept[at].reading == span.reading or max(kept[at].reading, span.reading) <= up_to):
            at = len(kept)
            kept.append(span)
        else:
            kept[at] = kept[at].joined(span)
        ends[span.stop, span.tail % 2**32] = at
    return sorted(kept, key=lambda span: span.position)
