"""Messages that a stopped node's snapshot has and its files lack: either its Raft log deletes them, or a file is lost.

A log deletes a blob by name, and the name was in the file. So a peer that still has the message must supply it.
"""

import re
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from fleettune.store.blocks import oldest_first, records
from fleettune.store.gaps import between, runs_in
from fleettune.store.layout import BLOB_PREFIX, LOG_STREAM
from fleettune.store.positions import Holding, deleted_in_snapshot, entries_since, messages_folder, raft_path

_TRIM = re.compile(rb'"request":\{"seq":(\d+)\}')
_CHUNK = re.compile(rf"{BLOB_PREFIX}\.[\w.-]+\.([0-9a-f]{{64}})\.\d+", re.ASCII)
_MENTION = re.compile(rf"{BLOB_PREFIX}\.(?=(.{{0,400}}))".encode(), re.DOTALL)
_PIECE = 8  # of a hash, which NATS's compression may break up here and there
_HEX = re.compile(rb"[0-9a-f]{%d,}" % _PIECE)


def absent(data_folder: Path, group: str, holding: Holding) -> list[range]:
    """Less what the log trims. A disk that is not whole cannot lead, so its absences do not count yet."""
    if not holding.is_whole:
        return []
    try:
        folder = data_folder / raft_path(group)
        runs = [run for path in oldest_first(messages_folder(data_folder, holding.stream)) for run in runs_in(path)]
        runs += deleted_in_snapshot(folder)
        if holding.stream == LOG_STREAM:
            runs += [range(1, int(kept)) for entry in entries_since(folder, holding) for kept in _TRIM.findall(entry)]
    except (OSError, ValueError):  # damage of another kind
        return []
    return list(between(runs, holding.needed + 1))


def subjects_in(data_folder: Path, stream: str, span: range) -> dict[int, str]:
    subjects = {}
    for path in oldest_first(messages_folder(data_folder, stream)):
        with suppress(OSError), path.open("rb") as file:
            for record in (each for each in records(path) if each.sequence in span):
                file.seek(record.subject)
                subjects[record.sequence] = file.read(record.body - record.subject).decode(errors="replace")
    return subjects


def first_lost(data_folder: Path, group: str, holding: Holding, gaps: list[range], subjects: dict[int, str]) -> int:
    """The first absent message among a peer's that the log neither deletes nor writes again, or 0.

    That is proof only if no peer's log is newer: a node that has fetched messages may lack some that a later entry
    deletes.
    """
    starts = [gap.start for gap in gaps]
    lacked = [sequence for sequence in sorted(subjects) if sequence in gaps[bisect_right(starts, sequence) - 1]]
    if holding.stream == LOG_STREAM:
        return min(lacked, default=0)
    digests = {sequence: chunk[1] for sequence in lacked if (chunk := _CHUNK.fullmatch(subjects[sequence]))}
    sought = {piece for digest in digests.values() for piece in _pieces(digest)}
    found = sought.intersection(_mentioned_pieces(entries_since(data_folder / raft_path(group), holding)))
    return next((sequence for sequence, digest in digests.items() if found.isdisjoint(_pieces(digest))), 0)


def _pieces(digest: str) -> Iterator[bytes]:
    return (digest[start : start + _PIECE].encode() for start in range(0, len(digest), _PIECE))


def _mentioned_pieces(entries: Iterator[bytes]) -> Iterator[bytes]:
    runs = {run for entry in entries for mention in _MENTION.findall(entry) for run in _HEX.findall(mention)}
    return (run[start : start + _PIECE] for run in runs for start in range(len(run) - _PIECE + 1))
