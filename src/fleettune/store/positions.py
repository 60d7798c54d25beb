"""How far a stopped node's disk has got, in each stream's Raft log and in its messages.

A server without a quorum does not report this, so it is read from the files, in the format of the pinned release.
"""

import json
import os
import re
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from fleettune.store.blocks import DELETED, Record, oldest_first, records, varints, verified

Position = tuple[int, int]  # term, index: Raft's order of "newer"
NOTHING: Position = (0, 0)

_APPEND = struct.Struct("<8sQQQQ")  # leader, term, commit, previous term, previous index
_SNAPSHOT = struct.Struct("<QQI")  # term, index, length of the list of peers
_CHECKSUM_SIZE = 8  # at a snapshot's end
_STREAM_STATE = b"\x2a\x01"  # then, as varints: messages, bytes, first sequence, last sequence, failures, deletions
_RUN, _BITMAPS = 33, 22  # the two forms in which the deletions follow
_BITMAPS_HEADER = struct.Struct("<xI4x")  # how many there are
_BITMAP = struct.Struct("<Q256s2x")  # first sequence, a bit for each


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
            snapshot = _needed(group), max(snapshots_of(group), default=NOTHING)
            holdings[group.name] = Holding(stream, _last(messages_folder(data_folder, stream)), *snapshot)
    return holdings


def entries_since(group: Path, holding: Holding) -> Iterator[bytes]:
    """The Raft log's entries after the snapshot."""
    _, snapshot = holding.snapshot
    for path in oldest_first(group / "msgs"):
        block = path.read_bytes()
        yield from (block[each.body : each.end] for each in records(path) if snapshot < each.sequence < DELETED)


def deleted_in_snapshot(group: Path) -> list[range]:
    """Raises `ValueError` unless they agree with the snapshot's own count of its messages."""
    count, _, first, last, _, _ = islice(varints(state := iter(_stream_state(group))), 6)
    runs = []
    for form in state:
        if form == _RUN:
            start, length = islice(varints(state), 2)
            runs.append(range(start, start + length))
        elif form == _BITMAPS:
            with suppress(struct.error):  # the count says so
                runs += _runs_in_bitmaps(state)
    within = (range(max(run.start, first), min(run.stop, last + 1)) for run in runs)
    if count and count + sum(map(len, within)) != last + 1 - first:
        raise ValueError(f"{group} has a snapshot that does not add up")
    return [range(1, first if count else last + 1), *runs]


def cut_log(group: Path, last: Position) -> None:
    """Drops the entries after that one, which the log must have with that term. Only for a scratch copy."""
    (group / "msgs/index.db").unlink(missing_ok=True)
    for path in reversed(oldest_first(group / "msgs")):
        if ends := [end for position, end in _appends(path, records(path)) if position == last]:
            os.truncate(path, ends[-1])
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


def snapshots_of(group: Path) -> dict[Position, Path]:
    names = {path: path.name.split(".") for path in group.glob("snapshots/snap.*.*")}
    return {(int(name[1]), int(name[2])): path for path, name in names.items() if all(map(str.isdecimal, name[1:]))}


def _groups(data_folder: Path) -> Iterator[Path]:
    return data_folder.glob(raft_path("S-*"))


def _position(group: Path) -> Position:
    positions = list(snapshots_of(group))
    for path in reversed(oldest_first(group / "msgs")):
        [block] = verified([path])
        if appends := list(_appends(path, block.records)):
            positions.append(appends[-1][0])
            break
    return max(positions, default=NOTHING)


def _last(folder: Path) -> int:
    """A deleted message counts too: its tombstone is how the server remembers where the stream ends."""
    last = 0
    for path in reversed(oldest_first(folder)):
        sequences = [record.sequence for record in records(path)]
        last = max([last, *(sequence % DELETED for sequence in sequences)])
        if any(not sequence & DELETED for sequence in sequences):
            break
    return last


def _needed(group: Path) -> int:
    return list(varints(_stream_state(group)[:40]))[3]


def _stream_state(group: Path) -> bytes:
    if not (snapshots := snapshots_of(group)):
        return bytes(6)
    snapshot = snapshots[max(snapshots)].read_bytes()
    state = snapshot[_SNAPSHOT.size + _SNAPSHOT.unpack_from(snapshot)[2] :]
    if not state.startswith(_STREAM_STATE):
        raise ValueError(f"{group} has a snapshot of an unknown kind")
    return state[len(_STREAM_STATE) : -_CHECKSUM_SIZE]


def _runs_in_bitmaps(state: Iterator[int]) -> Iterator[range]:
    [count] = _BITMAPS_HEADER.unpack(bytes(islice(state, _BITMAPS_HEADER.size)))
    for first, bits in _BITMAP.iter_unpack(bytes(islice(state, count * _BITMAP.size))):
        for ones in re.finditer("1+", f"{int.from_bytes(bits, 'little'):b}"[::-1]):
            yield range(first + ones.start(), first + ones.end())


def _appends(path: Path, among: Iterable[Record]) -> Iterator[tuple[Position, int]]:
    """Each entry's position, and where it ends."""
    block = path.read_bytes()
    for sequence, _, body, end in among:
        if end - body >= _APPEND.size:
            _, term, _, _, previous_index = _APPEND.unpack_from(block, body)
            if sequence == previous_index + 1:  # not a tombstone
                yield (term, sequence), end
