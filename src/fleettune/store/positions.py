"""How far a stopped node's disk has got in each stream's Raft log.

A server without a quorum does not report this, so it is read from the files, in the format of the pinned release.
"""

import struct
from collections.abc import Iterator
from pathlib import Path

Position = tuple[int, int]  # term, index: Raft's order of "newer"
NOTHING: Position = (0, 0)

_RECORD = struct.Struct("<IQqH")  # length, sequence, time, length of the subject
_APPEND = struct.Struct("<8sQQQQ")  # leader, term, commit, previous term, previous index
_LENGTH_BITS = (1 << 31) - 1


def read_positions(data_folder: Path) -> dict[str, Position]:
    """Keyed by the name of the stream's Raft group, which is the same on every node."""
    return {group.name: _position(group) for group in data_folder.glob("jetstream/*/_js_/S-*")}


def _position(group: Path) -> Position:
    snapshots = [path.name.split(".") for path in group.glob("snapshots/snap.*.*")]
    positions = [(int(name[1]), int(name[2])) for name in snapshots if name[1].isdecimal() and name[2].isdecimal()]
    for block in sorted(group.glob("msgs/*.blk"), key=lambda path: int(path.stem), reverse=True):
        if appends := list(_appends(block.read_bytes())):
            positions.append(appends[-1])
            break
    return max(positions, default=NOTHING)


def _appends(block: bytes) -> Iterator[Position]:
    start = 0
    while start + _RECORD.size <= len(block):
        length, sequence, _, subject_length = _RECORD.unpack_from(block, start)
        body, end = start + _RECORD.size + subject_length, start + (length & _LENGTH_BITS)
        if not body < end <= len(block):
            return  # a write that a crash cut short
        if body + _APPEND.size <= end:
            _, term, _, _, previous_index = _APPEND.unpack_from(block, body)
            if sequence == previous_index + 1:  # not a tombstone
                yield term, sequence
        start = end
