"""A stream whose files end before its snapshot, because its newest messages were deleted and the power then failed.

NATS removes a file once all its messages are deleted, and notes where the stream ends in a newer one. The removal
survives a power cut, and the newer file's content does not. The node then takes the deleted messages for ones that it
has yet to fetch, and waits for ever if no peer can say that they are gone.
"""

import os
import re
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

from fleettune.store.blocks import DELETED, oldest_first, records, tombstone
from fleettune.store.layout import BLOB_PREFIX
from fleettune.store.positions import Holding, entries_since, messages_folder, raft_path, read_holdings
from fleettune.wire.files import erase_file

_PURGE = re.compile(rf'"request":\{{(?:"seq":(\d+)\}}|"filter":"{BLOB_PREFIX}\.)'.encode())  # as a Raft log has it


def find_shortened(data_folder: Path) -> tuple[str, ...]:
    """The Raft groups whose streams look so. A lost file can look the same, so one disk proves nothing.

    Their indexes are dropped, which tell of files that are gone. Each node is then merely behind, and can catch up.
    """
    groups = []
    for group, holding in sorted(read_holdings(data_folder).items()):
        folder = messages_folder(data_folder, holding.stream)
        with suppress(OSError):  # the check for damage says so
            if not holding.is_whole and _ends_blank(folder) and _has_deleted(data_folder / raft_path(group), holding):
                erase_file(folder / "index.db")
                groups.append(group)
    return tuple(groups)


def mark_end(data_folder: Path, holding: Holding) -> None:
    """Writes the note anew. It declares deleted whatever the disk lacks up to its snapshot."""
    newest = oldest_first(messages_folder(data_folder, holding.stream))[-1]
    with newest.open("r+b") as file:
        file.truncate(file.seek(_end_of_tombstones(newest)))
        file.write(tombstone(newest, holding.needed))
        file.flush()
        os.fsync(file.fileno())


def _ends_blank(folder: Path) -> bool:
    """Whether the newest file has nothing but tombstones, and the zeros that some file systems leave."""
    return any(not path.read_bytes()[_end_of_tombstones(path) :].strip(b"\0") for path in oldest_first(folder)[-1:])


def _end_of_tombstones(path: Path) -> int:
    return max((each.end for each in takewhile(lambda record: record.sequence & DELETED, records(path))), default=0)


def _has_deleted(group: Path, holding: Holding) -> bool:
    """Whether the Raft log, after the snapshot, deletes a blob or trims all that the snapshot has."""
    purges = (kept for entry in entries_since(group, holding) for kept in _PURGE.findall(entry))
    return any(not kept or int(kept) > holding.needed for kept in purges)
