"""The files in which the pinned release of NATS keeps a stream's messages, or a Raft log."""

import hashlib
import struct
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fleettune.store.highway import hashes

DELETED = 1 << 62  # a record with a higher sequence marks the deletion of the one in the bits below

_HEADER = struct.Struct("<IQqH")  # length, sequence, time, length of the subject
_HAS_HEADERS = 1 << 31  # of the length
_HASH_BYTES = 8
_BATCH_BYTES, _BATCH_RECORDS = 128 << 20, 200_000  # hashed side by side


class Record(NamedTuple):
    sequence: int
    start: int
    body: int  # where its subject ends
    end: int

    @property
    def subject(self) -> int:
        """Where it begins."""
        return self.start + _HEADER.size


class Block(NamedTuple):
    path: Path
    records: list[Record]  # up to the first that is unsound, which is where NATS cuts the file
    is_sound: bool


def oldest_first(folder: Path) -> list[Path]:
    return sorted(folder.glob("*.blk"), key=lambda path: int(path.stem))


def records(path: Path) -> Iterator[Record]:
    """As far as they tile the file. Only their headers are read."""
    with path.open("rb") as file:
        start, size = 0, path.stat().st_size
        while len(header := file.read(_HEADER.size)) == _HEADER.size:
            length, sequence, _, subject_length = _HEADER.unpack(header)
            body, end = start + _HEADER.size + subject_length, start + length % _HAS_HEADERS
            if not body + _HASH_BYTES <= end <= size:
                return
            yield Record(sequence, start, body, end)
            start = file.seek(end)


def verified(paths: Iterable[Path]) -> Iterator[Block]:
    """Checks each record against its hash."""
    for batch in _batches(paths):
        keys, messages, claims = [], [], []
        for path, tiles in batch.items():
            data, key = path.read_bytes(), _key_of(path)
            keys += [key] * len(tiles)
            messages += [_hashed_part(data, record) for record in tiles]
            claims += [data[record.end - _HASH_BYTES : record.end] for record in tiles]
        matches = map(bytes.__eq__, hashes(keys, messages), claims)
        for path, tiles in batch.items():
            sound = tiles[: [*(next(matches) for _ in tiles), False].index(False)]
            yield Block(path, sound, (sound[-1].end if sound else 0) == path.stat().st_size)


def tombstone(path: Path, sequence: int) -> bytes:
    """The record that says, in that file, that the message is deleted."""
    header = _HEADER.pack(_HEADER.size + _HASH_BYTES, DELETED | sequence, time.time_ns(), 0)
    [checksum] = hashes([_key_of(path)], [header[4:20]])
    return header + checksum


def indexed_last(folder: Path) -> int:
    """The last sequence in the folder's index. NATS takes whatever the blocks lack up to there for deleted."""
    with suppress(FileNotFoundError):
        index = (folder / "index.db").read_bytes()
        if hashes([_key(folder.parent.name)], [index[:-_HASH_BYTES]]) == [index[-_HASH_BYTES:]]:
            return list(varints(index[2:60]))[4]  # after: messages, bytes, first sequence, its time
    return 0


def drop_misleading_indexes(data_folder: Path) -> None:
    """NATS trusts an index that has the last hash of the newest file, and for an empty file that is zeros.

    A power cut may leave zeros after what has been written since, and NATS would then call the file corrupt.
    """
    for index in list(data_folder.rglob("msgs/index.db")):
        with suppress(OSError):  # the disk takes no writes, which is said elsewhere
            if any(path.read_bytes().endswith(bytes(_HASH_BYTES)) for path in oldest_first(index.parent)[-1:]):
                index.unlink()


def varints(data: Iterable[int]) -> Iterator[int]:
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield value
            value = shift = 0


def _batches(paths: Iterable[Path]) -> Iterator[dict[Path, list[Record]]]:
    batch, size, count = {}, 0, 0
    for path in paths:
        batch[path] = list(records(path))
        size, count = size + path.stat().st_size, count + len(batch[path])
        if size >= _BATCH_BYTES or count >= _BATCH_RECORDS:
            yield batch
            batch, size, count = {}, 0, 0
    yield batch


def _hashed_part(data: bytes, record: Record) -> bytes:
    """All but its lengths and the hash."""
    _, start, body, end = record
    payload = body + (4 if _HEADER.unpack_from(data, start)[0] & _HAS_HEADERS else 0)
    return data[start + 4 : start + 20] + data[start + _HEADER.size : body] + data[payload : end - _HASH_BYTES]


def _key_of(block: Path) -> bytes:
    return _key(f"{block.parents[1].name}-{block.stem}")


def _key(name: str) -> bytes:
    return hashlib.sha256(name.encode()).digest()
