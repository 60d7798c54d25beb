"""How far a stopped node's disk has got, in each stream's Raft log and in its messages.

A server without a quorum does not report this, so it is read from the files, in the format of the pinned release.
"""

import json
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

Position = tuple[int, int]  # term, index: Raft's order of "newer"
NOTHING: Position = (0, 0)

_RECORD = struct.Struct("<IQqH")  # length, sequence, time, length of the subject
_APPEND = struct.Struct("<8sQQQQ")  # leader, term, commit, previous term, previous index
_SNAPSHOT = struct.Struct("<QQI")  # term, index, length of the list of peers
_STREAM_STATE = b"\x2a\x01"  # then, as varints: messages, bytes, first sequence, last sequence
_LENGTH_BITS = (1 << 31) - 1
_TOMBSTONE = 1 << 62  # the bits below it are the sequence


class Holding(NamedTuple):
    """A node that is sent a snapshot takes its place in the Raft log at once, and fetches the messages afterwards."""

    stream: str
    last: int  # the newest message on this disk
    needed: int  # the newest message of the snapshot: the Raft log holds only later ones
    snapshot: Position = NOTHING

    @property
    def is_whole(self) -> bool:
        return self.last >= self.needed


def read_positions(data_folder: Path) -> dict[str, Position]:
    """Keyed by the name of the stream's Raft group, which is the same on every node."""
    return {group.name: _position(group) for group in _groups(data_folder)}


def read_holdings(data_folder: Path) -> dict[str, Holding]:
    """Keyed likewise. A group whose files a crash or damage has left unreadable is left out."""
    holdings = {}
    for group in _groups(data_folder):
        with suppress(OSError, ValueError, LookupError, struct.error):
            stream = json.loads((group / "meta.inf").read_bytes())["metadata"]["stream"]
            snapshot = _needed(group), max(_snapshots(group), default=NOTHING)
            holdings[group.name] = Holding(stream, _last(messages_folder(data_folder, stream)), *snapshot)
    return holdings


def cut_log(group: Path, last: Position) -> None:
    """Drops the entries after that one, which the log must have with that term. Only for a scratch copy."""
    (group / "msgs/index.db").unlink(missing_ok=True)
    for path in _newest_first(group / "msgs"):
        block = path.read_bytes()
        if ends := [end for position, end in _appends(block) if position == last]:
            path.write_bytes(block[: ends[-1]])
            return
        path.unlink()
    raise ValueError(f"the log has no entry {last}")


def messages_folder(data_folder: Path, stream: str) -> Path:
    return data_folder / stream_path(stream) / "msgs"


def stream_path(stream: str) -> str:
    """Where a data folder has the stream's settings and messages."""
    return f"jetstream/$G/streams/{stream}"


def raft_path(group: str) -> str:
    """Likewise: its Raft log, snapshot, term and vote."""
    return f"jetstream/$SYS/_js_/{group}"


def _groups(data_folder: Path) -> Iterator[Path]:
    return data_folder.glob(raft_path("S-*"))


def _position(group: Path) -> Position:
    positions = list(_snapshots(group))
    for path in _newest_first(group / "msgs"):
        if appends := list(_appends(path.read_bytes())):
            positions.append(appends[-1][0])
            break
    return max(positions, default=NOTHING)


def _last(folder: Path) -> int:
    """A deleted message counts too: its tombstone is how the server remembers where the stream ends."""
    last = 0
    for path in _newest_first(folder):
        sequences = [sequence for sequence, _, _ in _records(path.read_bytes())]
        last = max([last, *(sequence % _TOMBSTONE for sequence in sequences)])
        if any(not sequence & _TOMBSTONE for sequence in sequences):
            break
    return last


def _needed(group: Path) -> int:
    if not (snapshots := _snapshots(group)):
        return 0
    snapshot = snapshots[max(snapshots)].read_bytes()
    state = snapshot[_SNAPSHOT.size + _SNAPSHOT.unpack_from(snapshot)[2] :]
    if not state.startswith(_STREAM_STATE):
        raise ValueError(f"{group} has a snapshot of an unknown kind")
    return list(_varints(state[len(_STREAM_STATE) :][:40]))[3]


def _snapshots(group: Path) -> dict[Position, Path]:
    names = {path: path.name.split(".") for path in group.glob("snapshots/snap.*.*")}
    return {(int(name[1]), int(name[2])): path for path, name in names.items() if all(map(str.isdecimal, name[1:]))}


def _newest_first(folder: Path) -> list[Path]:
    return sorted(folder.glob("*.blk"), key=lambda path: int(path.stem), reverse=True)


def _appends(block: bytes) -> Iterator[tuple[Position, int]]:
    """Each entry's position, and where it ends."""
    for sequence, body, end in _records(block):
        if len(body) >= _APPEND.size:
            _, term, _, _, previous_index = _APPEND.unpack_from(body)
            if sequence == previous_index + 1:  # not a tombstone
                yield (term, sequence), end


def _records(block: bytes) -> Iterator[tuple[int, bytes, int]]:
    """Each with its sequence before it, and where it ends after it."""
    start = 0
    while start + _RECORD.size <= len(block):
        length, sequence, _, subject_length = _RECORD.unpack_from(block, start)
        body, end = start + _RECORD.size + subject_length, start + (length & _LENGTH_BITS)
        if not body < end <= len(block):
            return  # a write that a crash cut short
        yield sequence, block[body:end], end
        start = end


def _varints(data: bytes) -> Iterator[int]:
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield value
            value = shift = 0
