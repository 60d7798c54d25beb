"""Takes the files that an application drops in a folder into the device's queue, and deletes them."""

import logging
import math
import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from fleettune.device.examples.files import NO_FIELDS, Numbered
from fleettune.device.examples.findings import Findings
from fleettune.device.examples.sources import File, checksum_of, is_data_file, task_of
from fleettune.device.examples.writers import boot_id, has_writer
from fleettune.device.limits import Stopped
from fleettune.device.queue import Added, NotExamples, Queue, QueueFull, records_in
from fleettune.model.fields import Fields
from fleettune.wire.files import replace_file, sync_folder_of

log = logging.getLogger(__name__)

TAKEN, KEPT, REJECTED = ".taken", ".kept", "rejected"
_NO_BATCH = "_empty"
"""Follows the stamp of a kept file that had no example yet, and so is taken anew if it grows."""
_ADDING, _UNFINISHED = ".adding-", ".unfinished-"
"""Begin the notes in `TAKEN` about files that may be open: by its inode, one that is being added, and by its stamp,
one that was rejected."""

Check = Callable[[], None]


@dataclass
class Inbox:
    """A file is known by its name and content, so one that is taken again after a crash adds nothing.

    It is deleted only once all of it is in the queue, and nobody can write to it. Until that is known it is kept, in a
    folder of `KEPT` that is named by its `_stamp`, and what it gains is added.
    """

    folder: Path
    queue: Queue
    tasks: Mapping[str, str] = field(default_factory=dict)
    fields: Fields = NO_FIELDS
    _said: set[str] = field(default_factory=set)

    def take(self, check: Check = lambda: None) -> int:
        """Returns how many files are left over: rejected, unfinished, of another kind, or waiting for room.

        A folder that is missing or cannot be listed counts as one. `check` is called often, and raises to stop it.
        """
        troubles = set[str]()
        try:
            left_over = self._take(troubles, check)
        except OSError as error:
            troubles.add(f"it cannot be listed ({error.strerror}).")
            left_over = 1
        for trouble in sorted(troubles - self._said):
            log.warning("Files wait in %s: %s", self.folder, trouble)
        self._said = troubles
        return left_over

    def _take(self, troubles: set[str], check: Check) -> int:
        taken, too_large = self.folder / TAKEN, math.inf
        self._retake_grown()
        kept, unfinished = sorted(self.folder.glob(f"{KEPT}/*/*")), 0
        try:
            os.scandir(self.folder).close()
        except PermissionError as error:  # `glob` takes it for an empty one
            troubles.add(f"it cannot be listed ({error.strerror}).")
            unfinished += 1
        for path in kept:
            try:
                self._look_again(path, check)
            except (NotExamples, QueueFull, OSError) as error:
                troubles.add(f"{path} has changed since it was taken. {error}")
                unfinished += 1
        for path in [*_files_in(taken), *_files_in(self.folder)]:
            check()
            try:
                if not (path.is_file() and is_data_file(path)):
                    raise OSError(f"{path.name} is not a .jsonl, .json or .csv file.")
                is_in_the_way = path.parent != taken and (taken / path.name).exists()
                if 0 < (size := path.stat().st_size) < too_large and not (is_in_the_way or has_writer(path)):
                    taken.mkdir(exist_ok=True)
                    self._add(path.replace(taken / path.name), check)
            except (QueueFull, OSError) as error:
                troubles.add(str(error))
                too_large = size if isinstance(error, QueueFull) else too_large
        for folder in self.folder.glob(f"{KEPT}/*"):
            with suppress(OSError):  # unless it is empty
                folder.rmdir()
        return unfinished + sum(len(_files_in(each)) for each in (self.folder / REJECTED, taken, self.folder))

    def _add(self, path: Path, check: Check) -> None:
        stamp = _stamp(path)
        may_grow = not _is_closed(path, stamp)
        note = path.with_name(f"{_ADDING}{path.stat().st_ino}")
        try:
            added = self._add_noting(note, path, stamp, may_grow, check)
            if may_grow and not (added.examples or added.was_there):
                stamp += _NO_BATCH
        except NotExamples as why:
            (rejected := self.folder / REJECTED).mkdir(exist_ok=True)
            while (rejected / path.name).exists():
                rejected /= "again"
                rejected.mkdir(exist_ok=True)
            if may_grow:
                path.with_name(_UNFINISHED + stamp).write_bytes(bytes(rejected.relative_to(self.folder) / path.name))
            path.rename(rejected / path.name)
            log.warning("%s It is kept in %s.", why, rejected)
        else:
            is_kept = not self._delete_if_finished(path, stamp)
            note.unlink(missing_ok=True)
            again = (
                f", since a file of that name and content was taken before: if its {added.given:,} are new, "
                "give them under another name"
            ) * (added.given > 0 and not added.examples)
            kept = f" It stays in {KEPT}, since this device cannot tell whether it is still being written." * is_kept
            log.info("Took %s examples from %s%s.%s", f"{added.examples:,}", path.name, again, kept)

    def _add_noting(self, note: Path, path: Path, stamp: str, may_grow: bool, check: Check) -> Added:
        """If the device is killed before the file is kept, the note says that the queue may have its beginning.

        It names the last batch before, so that an earlier namesake is not taken for that beginning.
        """
        records = partial(self._records, path, stamp, may_grow, check)
        facts = path.name, task_of(self.tasks, path.name), checksum_of(path)
        if note.exists():
            with suppress(NotExamples):  # with no more examples it may be a namesake, which only its bytes tell
                count = self.queue.add_rest(records(), *facts, after=int(note.read_bytes() or 0))
                return Added(count, Findings(), was_there=True)
            return self.queue.add_dropped(records(), *facts)
        if may_grow:
            replace_file(note, b"%d" % self.queue.last_batch())
        try:
            return self.queue.add_dropped(records(), *facts)
        except (NotExamples, QueueFull, OSError, Stopped):
            note.unlink(missing_ok=True)
            raise

    def _retake_grown(self) -> None:
        for note in self.folder.glob(f"{TAKEN}/{_UNFINISHED}*"):
            with suppress(OSError):
                path = self.folder / os.fsdecode(note.read_bytes())
                if path.is_file():
                    if note.name == _UNFINISHED + _stamp(path) or note.with_name(path.name).exists():
                        continue
                    path.rename(note.with_name(path.name))
                note.unlink()

    def _look_again(self, path: Path, check: Check) -> None:
        stamp = path.parent.name
        if (now := _stamp(path, boot=stamp.partition("_")[0])) != stamp.removesuffix(_NO_BATCH):
            if stamp.endswith(_NO_BATCH):
                if not (place := self.folder / TAKEN / path.name).exists():
                    path.rename(place)
                return
            records = self._records(path, _stamp(path), not _is_closed(path, stamp), check)
            count = self.queue.add_rest(records, path.name, task_of(self.tasks, path.name), checksum_of(path))
            log.info("Took %s more examples from %s.", f"{count:,}", path.name)
            stamp = now
        self._delete_if_finished(path, stamp)

    def _records(self, path: Path, stamp: str, may_grow: bool, check: Check) -> Numbered:
        for record in records_in(path, self.fields, may_grow):
            check()
            yield record
        if stamp != _stamp(path):
            raise OSError(f"{path.name} is still growing: write each file hidden, and then rename it.")

    def _delete_if_finished(self, path: Path, stamp: str) -> bool:
        """The queue has all that the file had at that stamp. Returns False if it is kept."""
        is_closed, boot = _is_closed(path, stamp), stamp.partition("_")[0]
        if is_finished := is_closed and stamp.removesuffix(_NO_BATCH) == _stamp(path, boot):
            path.unlink()
            sync_folder_of(path)
        elif path.parent != (place := self.folder / KEPT / stamp):
            place.mkdir(parents=True, exist_ok=True)
            sync_folder_of(path.rename(place / path.name))
        return is_finished


def _is_closed(path: Path, stamp: str) -> bool:
    return stamp.partition("_")[0] != boot_id() or has_writer(path) is False


def _stamp(path: Path, boot: str = "") -> str:
    """The boot in which a file was taken, which file it is, and how far it has been written."""
    status = path.stat()
    return f"{boot or boot_id()}_{status.st_ino}_{status.st_size}_{status.st_mtime_ns}"


def _files_in(folder: Path) -> list[Path]:
    """The oldest first. Hidden ones are still being written."""
    found = (path for path in folder.glob("[!.]*") if path.name not in (REJECTED, "lost+found"))
    return sorted(found, key=lambda path: (File.listed(folder, path.name).written_at, path.name))
