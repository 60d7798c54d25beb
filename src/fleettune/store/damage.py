"""Damage that a stopped node can see in its own files.

NATS cuts a file at its first bad record, and takes what is then missing for deleted. As a leader it has its peers
delete that too. So a disk that would have a hole is damaged. One that would only end sooner is merely old.
"""

from contextlib import suppress
from itertools import count
from pathlib import Path

from fleettune.store.blocks import DELETED, indexed_last, oldest_first, records, verified
from fleettune.store.positions import NOTHING, Holding, messages_folder, raft_path, read_holdings, snapshots_of

_SLOWEST_BYTES_PER_S = 40e6


def find_damage(data_folder: Path) -> str:
    """Says what is wrong, if anything. It reads the whole disk."""
    try:
        for group in sorted(data_folder.glob(raft_path("*"))):
            if missing := _missing_entry(group):
                return f"the Raft log in {group} lacks entry {missing}"
        for holding in read_holdings(data_folder).values():
            if path := _unsound_file(messages_folder(data_folder, holding.stream), holding.needed):
                return f"{path} is corrupt or cut short"
    except OSError as error:
        return f"{error.filename or data_folder} cannot be read ({error.strerror})"
    return ""


def unbroken_holdings(data_folder: Path) -> dict[str, Holding]:
    """Each ends where its messages after the snapshot first break off, as a power cut may leave them.

    Its own node writes those anew. A peer with a later snapshot would not, and must not copy them as they are.
    """
    holdings = read_holdings(data_folder)
    for group, holding in holdings.items():
        if holding.last > holding.needed:
            sound = _sound_after(messages_folder(data_folder, holding.stream), holding.needed)
            holdings[group] = holding._replace(last=next(n for n in count(holding.needed) if n + 1 not in sound))
    return holdings


def longest_check_s(data_folder: Path) -> float:
    size = 0
    for path in data_folder.rglob("*.blk"):
        with suppress(FileNotFoundError):  # a running server removes files
            size += path.stat().st_size
    return size / _SLOWEST_BYTES_PER_S


def _missing_entry(group: Path) -> int | None:
    """A log must go on from its snapshot with no gap."""
    _, snapshot = max(snapshots_of(group), default=NOTHING)
    blocks = verified(oldest_first(group / "msgs"))
    entries = {record.sequence for block in blocks for record in block.records if record.sequence < DELETED}
    last = max(indexed_last(group / "msgs"), max(entries, default=0))
    return next((index for index in range(snapshot + 1, last + 1) if index not in entries), None)


def _sound_after(folder: Path, needed: int) -> set[int]:
    """The sound records of the files that may have messages after that one."""
    paths = []
    with suppress(OSError):  # `find_damage` says so
        for path in reversed(oldest_first(folder)):
            paths.append(path)
            if any(record.sequence <= needed for record in records(path)):
                break
        return {record.sequence for block in verified(paths) for record in block.records}
    return set()


def _unsound_file(folder: Path, needed: int) -> Path | None:
    """Only the snapshot's messages count. Later ones are not synced, and NATS writes them anew from the Raft log."""
    paths, reached = oldest_first(folder), 0
    for block in verified(paths):
        reached = max([reached, *(record.sequence % DELETED for record in block.records)])
        if reached >= needed:
            return None
        if not block.is_sound and block.path != paths[-1]:
            return block.path
    return (paths[-1] if paths else folder) if reached < min(needed, indexed_last(folder)) else None
