"""The log's entries as nodes keep them, and what nodes say to clients and to each other."""

from collections.abc import Iterable

import msgspec

_OVERHEAD_BYTES = 40


class Stored(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An entry, with the word by which its writer knows it."""

    sequence: int
    time: float
    id: str
    data: bytes


class Status(msgspec.Struct, array_like=True, frozen=True, kw_only=True):
    """Where one node stands."""

    node: int = 0
    generation: int = 0
    base: int = 0
    """The last entry of earlier generations."""
    trimmed: int = 0
    last: int = 0
    """The newest entry that it has synced."""
    confirmed: int = 0
    """The newest that it has synced and knows to be synced on two nodes. Clients are given none beyond."""
    bytes: int = 0
    quota_bytes: int = 0
    is_level: bool = False
    """Whether it has reached the base. Until then its disk counts towards no confirmation."""
    is_whole: bool = False
    """Whether it is level, and has no hole."""
    current: tuple[int, ...] = ()
    """The nodes that it knows to be whole and up to date."""
    replaces: frozenset[str] = frozenset()


class Batch(msgspec.Struct, array_like=True):
    status: Status
    entries: list[Stored]


class Note(msgspec.Struct, array_like=True):
    """Facts that only grow, so nodes pass them on in any order."""

    trimmed: int = 0
    replaces: frozenset[str] = frozenset()


encode = msgspec.msgpack.Encoder().encode
decode_batch = msgspec.msgpack.Decoder(Batch).decode


def room_for(data: bytes) -> int:
    """How much of the quota an entry takes."""
    return len(data) + _OVERHEAD_BYTES


def unbroken(entries: Iterable[Stored], after: int) -> list[Stored]:
    """Those that follow that number with no gap. Their numbers must rise."""
    later = (each for each in entries if each.sequence > after)
    return [each for expected, each in enumerate(later, after + 1) if each.sequence == expected]
