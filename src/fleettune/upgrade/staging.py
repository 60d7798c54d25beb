"""Builds a new store inside the old one's folders, and then swaps the two in steps that can each be repeated.

Only the folders' contents move, since a folder may be a mount point, or a link to another disk.
"""

import shutil
import zlib
from collections.abc import Iterable
from pathlib import Path

from fleettune.errors import UserError
from fleettune.store.blobs.calls import UPGRADING
from fleettune.store.folder_format import FORMAT
from fleettune.wire.files import erase_file, replace_file, sync_folder_of

KEPT = "before-upgrade"
"""In each folder, what it held before."""
_STAGED, _READY, _SWAPPING = "upgrade-", "upgraded", "upgrade-unfinished"


class Staging:
    def __init__(self, data: Path, folders: Iterable[Path], blobs: str = "") -> None:
        """`folders` are those in `data` that hold this machine's part of the store. Each place for the blobs
        is staged apart, so an upgrade that failed on one can be run again on another."""
        self._mark, self._folders = data / _SWAPPING, list(folders)
        if self.is_swapping:
            self._name = self._mark.read_text()
        else:  # by the old store's identity, so that what was staged from it never stands in for one restored since
            identities = [mark.name for folder in self._folders for mark in folder.glob("data/store-*")]
            self._name = f"{_STAGED}{max(identities, default='store')}.{FORMAT}-{zlib.crc32(blobs.encode())}"

    @property
    def is_swapping(self) -> bool:
        return self._mark.exists()

    def link_into(self, data: Path) -> None:
        """Makes `data` a folder in which the new store's nodes can run."""
        for folder in self._folders:
            (folder / self._name).mkdir(parents=True, exist_ok=True)
            (data / folder.name).symlink_to(folder / self._name)

    def discard(self) -> None:
        for folder in self._folders:
            shutil.rmtree(folder / self._name)

    def swap(self) -> None:
        """Call it once the new store is whole, with all nodes stopped. No server starts until it has returned."""
        replace_file(self._mark, self._name.encode())
        old_store = Path(self._name).stem.removeprefix(_STAGED)
        for folder in self._folders:
            staged, ready, kept = folder / self._name, folder / _READY, folder / KEPT / old_store
            if staged.exists():
                for old in set(folder.iterdir()) - {staged, folder / KEPT, folder / "lost+found"}:
                    kept.mkdir(parents=True, exist_ok=True)
                    old.rename(kept / old.name)
                sync_folder_of(staged.rename(ready))
            if ready.exists():
                for new in list(ready.iterdir()):
                    new.rename(folder / new.name)
                ready.rmdir()
                sync_folder_of(ready)
        erase_file(self._mark)


def check_is_not_swapping(data: Path) -> None:
    if (data / _SWAPPING).exists():
        raise UserError(UPGRADING)
