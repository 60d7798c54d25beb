"""A node's copy of the log: files that are only appended to, and deleted whole once a trim has passed them.

A file is a row of frames, each one synced write with a checksum. Every frame repeats the disk's marks, which say what
the files should hold. So a torn last write is as if it had never been made, and any other absence is a hole.
A file of its own gets a copy of the marks after each write, so that the loss of the newest frames is a hole too.
"""

import errno
import hashlib
import os
import struct
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fleettune.store.entries import Stored, encode, room_for, unbroken
from fleettune.store.identity import identity_of, note_identity
from fleettune.wire.files import sync_folder_of

SEGMENT_BYTES = 1 << 20
MARKS_FILE = "marks"

Span = tuple[int, int]
"""A first and a last entry."""
Lineage = tuple[tuple[int, int], ...]
"""Generations, oldest first, each as its number and its base: how many entries it took over from the one before."""

_HEADER = struct.Struct("<8sII")  # the store's signature, the length, the CRC-32
_SLOWEST_BYTES_PER_S = 40e6


class Marks(msgspec.Struct, array_like=True, frozen=True, kw_only=True):
    """What a disk says of itself. Each only grows."""

    joined: int = 0
    """The latest generation that it has run in. With 0 the disk is empty, or was and has yet to catch up."""
    level: int = 0
    """The latest generation whose base it has reached."""
    trimmed: int = 0
    last: int = 0
    replaces: frozenset[str] = frozenset()
    """The stores that a restore put this one in place of."""
    lineage: Lineage = ((0, 0),)
    """That of the latest generation which it has entered. Its entries begin that generation's log."""

    def merged(self, other: "Marks") -> "Marks":
        return Marks(
            joined=max(self.joined, other.joined),
            level=max(self.level, other.level),
            trimmed=max(self.trimmed, other.trimmed),
            last=max(self.last, other.last, other.trimmed),
            replaces=self.replaces | other.replaces,
            lineage=max(self.lineage, other.lineage, key=lambda each: each[-1]),
        )


class _Frame(msgspec.Struct, array_like=True, gc=False):
    marks: Marks
    first: int
    count: int
    room: int
    entries: msgspec.Raw


_decode_frame = msgspec.msgpack.Decoder(_Frame).decode
_decode_entries = msgspec.msgpack.Decoder(list[Stored]).decode


@dataclass
class _File:
    size: int = 0
    changed_ns: int = 0
    spans: list[Span] = field(default_factory=list)
    room: int = 0

    def add(self, frame: _Frame, trimmed: int) -> None:
        first, last = frame.first, frame.first + frame.count - 1
        if frame.count and last > trimmed:
            self.room += frame.room
            if first <= trimmed:
                self.room -= sum(room_for(each.data) for each in _decode_entries(frame.entries)[: trimmed + 1 - first])
            goes_on = self.spans and self.spans[-1][1] == first - 1
            self.spans = [*self.spans[:-1], (self.spans[-1][0], last)] if goes_on else [*self.spans, (first, last)]


class Segments:
    """Every call blocks. One thread may write, while others read. `OSError` means that the disk is not usable."""

    def __init__(self, data_folder: Path, after_each_file: Callable[[], None] = lambda: None) -> None:
        """Reads and checks every file."""
        self.holes, self.room = tuple[Span, ...](), 0
        self._folder = data_folder
        self.identity = identity_of(data_folder)
        self._signature = hashlib.sha256(self.identity.encode()).digest()[:8]
        self._files: dict[Path, _File] = {}
        self._suspects: set[Path] = set()
        self._current: Path | None = None
        self._is_copy_synced = True
        self.marks = self._scan(data_folder / MARKS_FILE, 0)[1]
        for path in reversed(paths := files_in(data_folder)):  # the newest first, since it knows of the trim
            self._files[path], marks = self._scan(path, self.marks.trimmed)
            self.marks = self.marks.merged(marks)
            after_each_file()
        for path in paths[-1:]:  # a killed process may have left a write that is not synced
            with path.open("rb") as file:
                os.fsync(file.fileno())
            sync_folder_of(path)
        self._count()

    def write(self, entries: Sequence[Stored] = (), marks: Marks | None = None) -> None:
        """Syncs the entries and the marks together. The entries go on from the last, or lie in a hole."""
        before, first = self.marks, entries[0].sequence if entries else 0
        marks = before.merged(marks or before).merged(Marks(last=entries[-1].sequence if entries else 0))
        room = sum(room_for(each.data) for each in entries)
        frame = _Frame(marks, first, len(entries), room, msgspec.Raw(encode(entries)))
        is_trim = marks.trimmed > before.trimmed
        self._append(self._framed(frame), in_a_new_file=is_trim).add(frame, marks.trimmed)
        self.marks, self.room = marks, self.room + room
        self.copy_marks(syncs=False)
        if is_trim:
            self._drop_trimmed()
        if is_trim or 0 < first <= before.last:
            self._count()

    def read(self, after: int) -> list[Stored]:
        """Some of the entries straight after that one, or none if the disk cannot supply the next."""
        for path, file in list(self._files.items()):
            if any(first <= after + 1 <= last for first, last in file.spans):
                frames = [each for each in self._frames(_contents(path)) if each.first + each.count > after + 1]
                frames.sort(key=lambda each: each.first)
                if entries := unbroken((each for frame in frames for each in _decode_entries(frame.entries)), after):
                    return _batch_of(entries)
                self._suspects.add(path)
        return []

    def inspect(self) -> None:
        """Finds the holes in each file that has gone, been changed by another, or failed a read. Mends the rest."""
        suspects, self._suspects = self._suspects, set()
        if harmed := [path for path, file in self._files.items() if path in suspects or _is_changed(path, file)]:
            self._files |= {path: self._scan(path, self.marks.trimmed)[0] for path in harmed}
            self._current = None
            self.write()  # the marks may have been in one of them
            self._count()
        if identity_of(self._folder) != self.identity:
            note_identity(self._folder, self.identity)
        if not self._is_copy_synced or self._scan(self._folder / MARKS_FILE, 0)[1] != self.marks:
            self.copy_marks()

    def copy_marks(self, syncs: bool = True) -> None:
        """One write that takes no room. A copy that a power cut leaves old or torn only says less."""
        (path := self._folder / MARKS_FILE).touch(0o600)
        with path.open("r+b") as file:
            file.write(self._framed(_Frame(self.marks, 0, 0, 0, msgspec.Raw(encode([])))))
            file.flush()
            if syncs:
                os.fdatasync(file.fileno())
        self._is_copy_synced = syncs

    def _framed(self, frame: _Frame) -> bytes:
        payload = encode(frame)
        return _HEADER.pack(self._signature, len(payload), zlib.crc32(payload)) + payload

    def _append(self, data: bytes, in_a_new_file: bool) -> _File:
        path, self._current = self._current, None  # nothing is written after a write that has failed
        if (
            path is None
            or in_a_new_file
            or self._files[path].size >= SEGMENT_BYTES
            or _is_changed(path, self._files[path])
        ):
            path = self._folder / f"{max((int(each.stem) for each in self._files), default=0) + 1:010}.log"
            self._files[path] = _File()
            path.touch(0o600)
            sync_folder_of(path)
        with path.open("ab") as file:
            file.write(data)
            file.flush()
            os.fdatasync(file.fileno())
            status = os.fstat(file.fileno())
        self._current, written = path, self._files[path]
        written.size, written.changed_ns = status.st_size, status.st_mtime_ns
        return written

    def _drop_trimmed(self) -> None:
        for path, file in list(self._files.items()):
            if path != self._current and all(last <= self.marks.trimmed for _, last in file.spans):
                del self._files[path]
                path.unlink(missing_ok=True)
            elif any(first <= self.marks.trimmed for first, _ in file.spans):
                self._files[path], _ = self._scan(path, self.marks.trimmed)

    def _count(self) -> None:
        spans = [span for file in self._files.values() for span in file.spans]
        self.holes = gaps(spans, (self.marks.trimmed + 1, self.marks.last))
        self.room = sum(file.room for file in self._files.values())

    def _scan(self, path: Path, trimmed: int) -> tuple[_File, Marks]:
        file = _File(*_version(path))
        frames = list(self._frames(_contents(path)))
        marks = frames[-1].marks if frames else Marks()
        for frame in frames:
            file.add(frame, max(trimmed, marks.trimmed))
        return file, marks

    def _frames(self, data: bytes) -> Iterator[_Frame]:
        """The sound ones. No entry can pass for a frame, since its writer does not know the signature."""
        start, view = 0, memoryview(data)
        while 0 <= (start := data.find(self._signature, start)) <= len(data) - _HEADER.size:
            _, length, checksum = _HEADER.unpack_from(data, start)
            payload = view[start + _HEADER.size : start + _HEADER.size + length]
            is_sound = 0 < length == len(payload) and zlib.crc32(payload) == checksum
            start += _HEADER.size + length if is_sound else 1
            if is_sound:
                yield _decode_frame(payload)


def files_in(data_folder: Path) -> list[Path]:
    """Oldest first."""
    return sorted(data_folder.glob("[0-9]" * 10 + ".log"))


def gaps(spans: Iterable[Span], within: Span) -> tuple[Span, ...]:
    """The parts of `within` that no span covers."""
    (start, end), found = within, []
    for first, last in sorted([*spans, (end + 1, end + 1)]):
        if start < first and start <= end:
            found.append((start, min(first - 1, end)))
        start = max(start, last + 1)
    return tuple(found)


def longest_check_s(data_folder: Path) -> float:
    """How long a start may take to read this disk."""
    return sum(_version(path)[0] for path in files_in(data_folder)) / _SLOWEST_BYTES_PER_S


def _batch_of(entries: list[Stored]) -> list[Stored]:
    """The first entry, and as many more as fit in a segment."""
    room = 0
    return [
        each for index, each in enumerate(entries) if (room := room + room_for(each.data)) <= SEGMENT_BYTES or not index
    ]


def _version(path: Path) -> tuple[int, int]:
    with suppress(FileNotFoundError):
        return (status := path.stat()).st_size, status.st_mtime_ns
    return 0, 0


def _is_changed(path: Path, file: _File) -> bool:
    return _version(path) != (file.size, file.changed_ns)


def _contents(path: Path) -> bytes:
    """Nothing if the file is gone or on a bad sector. Any other error says nothing of the file, and is raised."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.EIO):
            return b""
        raise
