"""A device's state folder is on its application's disk: it takes over no file there, and leaves room."""

import errno
import fcntl
import os
import re
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import IO

from fleettune.errors import UserError
from fleettune.wire.identity import DEVICES_CA_FILE

LOCK_FILE = "fleettune.lock"
"""It also marks the folder as a device's."""
TRAINING_LOCK_FILE = "fleettune-training.lock"
"""Held by the process that trains, which may be a forked child of the one that made the trainer."""
OWN_NAMES = {
    "adapter", "adapters", "coordinators", "fingerprint", "held-back", "history", "inventory", "keys", "model", "notes",
    "outbox", "sketches", "strays", "term",
}  # fmt: skip
"""All that a device writes there, with any suffix."""
SPARE_BYTES = 64 << 20
"""What a download leaves free, or a tenth of a smaller disk."""

_claims = set[IO[bytes]]()


def adopt(folder: Path) -> None:
    """Makes it a device's state folder, unless the application has files there under a device's names."""
    folder.mkdir(parents=True, exist_ok=True)
    if not ((folder / LOCK_FILE).exists() or (folder / "keys" / DEVICES_CA_FILE).exists()):
        for path in sorted(folder.iterdir()):
            if (path.stem in OWN_NAMES or path.name == "examples.db") and not _is_a_devices_history(path):
                raise UserError(f"{path} is not this device's, and it needs that name: give it a folder of its own.")
        (folder / LOCK_FILE).touch()


def claim(folder: Path, name: str = LOCK_FILE) -> ExitStack:
    """That lock is this process's until the result is closed. A child that is forked meanwhile does not keep it."""
    adopt(folder)
    with ExitStack() as stack:
        _claims.add(lock := stack.enter_context((folder / name).open("ab", buffering=0)))
        stack.callback(_give_up, lock)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UserError(f"Another process is using {folder}: give each device a folder of its own.") from None
        return stack.pop_all()


def _give_up(lock: IO[bytes]) -> None:
    if not lock.closed:  # a child that has just been forked may not have closed its copy yet
        fcntl.flock(lock, fcntl.LOCK_UN)
    _claims.remove(lock)


def _drop_claims() -> None:
    for lock in _claims:
        lock.close()


os.register_at_fork(after_in_child=_drop_claims)


def _is_a_devices_history(path: Path) -> bool:
    """A wipe may spare it, for an audit."""
    if path.stem != "history" or not path.is_file():
        return False
    with path.open("rb") as file:
        return bool(re.match(rb'{"t": [0-9.]+, "night": [0-9]+, "event": "', file.read(100)))


def give_to_the_device(folder: Path, *names: str) -> None:
    """What root has written under these names, the device's own user could neither replace nor delete."""
    if os.geteuid() == 0 and (owner := folder.stat()).st_uid:
        for place, folders, files, here in os.fwalk(folder.resolve()):  # it follows no link, even one made meanwhile
            if place == str(folder.resolve()):
                folders[:], files = (
                    [name for name in folders if name in names],
                    [name for name in files if name in names],
                )
            for name in folders + files:
                with suppress(OSError):
                    if (found := os.lstat(name, dir_fd=here)).st_uid == 0 and (name in folders or found.st_nlink == 1):
                        os.chown(name, owner.st_uid, owner.st_gid, dir_fd=here, follow_symlinks=False)


def require_room(folder: Path, size: int, spare: int = SPARE_BYTES) -> None:
    """Fails as a full disk does, while the application can still write."""
    total, _, free = shutil.disk_usage(folder)
    if free < (needed := size + min(spare, total // 10)):
        raise OSError(errno.ENOSPC, f"No space: {needed / 2**20:.1f} MB must be free", str(folder))
