"""Takes a pass's tensors between a split server and an engine, so that the head never unpacks them.

A large pass has a tray: a file in memory, which its split server owns and an engine opens for each read or write. The
two take turns, by their messages. A tray serves another pass only after the engine's last reply, and is closed if that
does not come, so a late engine touches no other pass. The kernel frees the trays of a split server that dies.
"""

import os
import pickle
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any, BinaryIO

from fleettune.wire.files import memory_file

LEAST_BYTES = 64 << 10
"""Smaller activations cost less inside the messages (journal/feeding-the-engines.md)."""

Tray = tuple[str, int, int]
"""Its path under /proc, its device and its inode."""
Parcel = bytes | Tray
"""A pickle, or the tray that it lies in."""
_BUFFER_BYTES = 8192
"""Naming it spares each opening a system call."""
_GONE = FileNotFoundError, PermissionError, ProcessLookupError


class OnArrival:
    """Unpickles as the result of that call."""

    def __init__(self, function: Callable[..., object], *given: object) -> None:
        self._call = function, given

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


def pack(value: object, tray: Tray | None) -> Parcel:
    if not tray:
        return pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    with suppress(*_GONE), _open(tray) as file:
        pickle.dump(value, file, pickle.HIGHEST_PROTOCOL)
        return tray
    return pack(value, None)


def unpack(parcel: Parcel, if_gone: object = None) -> Any:
    if isinstance(parcel, bytes):
        return pickle.loads(parcel)
    with suppress(*_GONE), _open(parcel) as file:
        return pickle.load(file)
    return if_gone


def _open(tray: Tray) -> BinaryIO:
    """Once a tray is closed its path may lead to any other file, so that is looked at before it is opened."""
    found = os.open(tray[0], os.O_PATH)
    try:
        if ((facts := os.fstat(found)).st_dev, facts.st_ino) != tray[1:]:
            raise FileNotFoundError(tray[0])
        return os.fdopen(os.open(f"/proc/self/fd/{found}", os.O_RDWR), "r+b", _BUFFER_BYTES)
    finally:
        os.close(found)


@dataclass
class Lease:
    tray: Tray | None = None
    is_answered: bool = False
    """Whether the engine's last reply has come."""


class Trays:
    """A split server's."""

    def __init__(self) -> None:
        self._spare: deque[int] = deque()

    @contextmanager
    def lease(self, size: int) -> Iterator[Lease]:
        """For one pass, whose activations have that size."""
        if size < LEAST_BYTES:
            yield Lease()
            return
        facts = os.fstat(file := self._spare.pop() if self._spare else memory_file("fleettune-tray"))
        lease = Lease((f"/proc/{os.getpid()}/fd/{file}", facts.st_dev, facts.st_ino))
        try:
            yield lease
        finally:
            self._spare.append(file) if lease.is_answered else os.close(file)

    def shrink(self) -> None:
        """Frees the tray that has been spare for longest."""
        if self._spare:
            os.close(self._spare.popleft())
