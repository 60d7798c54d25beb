"""Takes the files that an application drops in a folder into the device's queue, and deletes them."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from fleettune.device.examples.files import NO_FIELDS
from fleettune.device.examples.sources import Source, is_data_file, with_tasks
from fleettune.device.queue import NotExamples, Queue, QueueFull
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
    _said: str = ""

    def take(self) -> int:
        """Returns how many files are left over: rejected, or waiting for room."""
        taken = self.folder / TAKEN
        try:
            for path in [*_files_in(taken), *_files_in(self.folder)]:
                taken.mkdir(exist_ok=True)
                self._add(path.replace(taken / path.name))
        except (QueueFull, OSError) as error:
            if str(error) != self._said:
                log.warning("Files wait in %s: %s", self.folder, error)
            self._said = str(error)
        return sum(len(_files_in(each)) for each in (self.folder / REJECTED, taken, self.folder))

    def _add(self, path: Path) -> None:
        (source,) = with_tasks([Source(path.name, list)], self.tasks)
        try:
            count = self.queue.add_dropped(path, source.task, self.fields)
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
            log.info("Took %s examples from %s.", f"{count:,}", path.name)


def _files_in(folder: Path) -> list[Path]:
    """The oldest first. Hidden ones are still being written."""
    found = (path for path in folder.glob("[!.]*") if path.is_file() and is_data_file(path))
    return sorted(found, key=lambda path: (path.stat().st_mtime_ns, path.name))
