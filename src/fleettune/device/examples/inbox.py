"""Takes the files that an application drops in a folder into the device's queue, and deletes them."""

import fcntl
import logging
import math
import signal
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from fleettune.device.examples.files import NO_FIELDS, Numbered
from fleettune.device.examples.sources import Source, is_data_file, with_tasks, written_at
from fleettune.device.queue import NotExamples, Queue, QueueFull, records_in
from fleettune.model.fields import Fields
from fleettune.wire.files import sync_folder_of

log = logging.getLogger(__name__)

TAKEN, REJECTED = ".taken", "rejected"


@dataclass
class Inbox:
    """A file is known by its name and content, so one that is taken again after a crash adds nothing."""

    folder: Path
    queue: Queue
    tasks: Mapping[str, str] = field(default_factory=dict)
    fields: Fields = NO_FIELDS
    _said: set[str] = field(default_factory=set)

    def take(self) -> int:
        """Returns how many files are left over: rejected, unfinished, of another kind, or waiting for room."""
        taken, troubles, too_large = self.folder / TAKEN, set[str](), math.inf
        for path in [*_files_in(taken), *_files_in(self.folder)]:
            try:
                if not (path.is_file() and is_data_file(path)):
                    raise OSError(f"{path.name} is not a .jsonl, .json or .csv file.")
                is_in_the_way = path.parent != taken and (taken / path.name).exists()
                if 0 < (size := path.stat().st_size) < too_large and not (is_in_the_way or _is_being_written(path)):
                    taken.mkdir(exist_ok=True)
                    self._add(path.replace(taken / path.name))
            except (QueueFull, OSError) as error:
                troubles.add(str(error))
                too_large = size if isinstance(error, QueueFull) else too_large
        for trouble in sorted(troubles - self._said):
            log.warning("Files wait in %s: %s", self.folder, trouble)
        self._said = troubles
        return sum(len(_files_in(each)) for each in (self.folder / REJECTED, taken, self.folder))

    def _add(self, path: Path) -> None:
        def records() -> Numbered:
            size = path.stat().st_size
            yield from records_in(path, self.fields)
            if size != path.stat().st_size:
                raise OSError(f"{path.name} is still growing: write each file hidden, and then rename it.")

        (source,) = with_tasks([Source(path.name, list)], self.tasks)
        try:
            added = self.queue.add_dropped(records(), path.name, source.task)
        except NotExamples as why:
            (rejected := self.folder / REJECTED).mkdir(exist_ok=True)
            while (rejected / path.name).exists():
                rejected /= "again"
                rejected.mkdir(exist_ok=True)
            path.rename(rejected / path.name)
            log.warning("%s It is kept in %s.", why, rejected)
        else:
            path.unlink()
            sync_folder_of(path)
            again = ", since a file of that name and content was taken before" * added.was_there
            log.info("Took %s examples from %s%s.", f"{added.examples:,}", path.name, again)


def _is_being_written(path: Path) -> bool:
    """Linux gives no read lease on a file that is open for writing. It tells only the file's owner, and root."""
    with suppress(OSError), path.open("rb") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # a writer that came now would end this process with SIGIO
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            return True
    return False


def _files_in(folder: Path) -> list[Path]:
    """The oldest first. Hidden ones are still being written."""
    found = (path for path in folder.glob("[!.]*") if path.name not in (REJECTED, "lost+found"))
    return sorted(found, key=lambda path: (written_at(path), path.name))
