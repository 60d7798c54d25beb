"""Tells the application when one of the adapters' links leads to other weights."""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fleettune.device.adapter import Released
from fleettune.device.adapter_files import Facts
from fleettune.device.adapter_folder import AdapterFolder

log = logging.getLogger(__name__)

OnRelease = Callable[[Released], object]


class Announcer:
    """From the start of a call until it has returned, nobody knows which weights the application has.

    If the callback raises, a later night's announcer tries again.
    """

    def __init__(self, folder: AdapterFolder, on_release: OnRelease) -> None:
        self._folder, self._on_release = folder, on_release
        self._tried: dict[Path, str] = {}

    def tell(self) -> None:
        for link, facts in (links := self._folder.links()).items():
            is_told = self._folder.marks.is_told(link, facts.file_sha256)
            if not is_told and self._tried.get(link) != facts.file_sha256:
                self._call(link, facts, [each for each, its in links.items() if its == facts])
        for link in self._folder.all_links():
            name = None if Facts.read(link) else self._folder.marks.withdrawn_task(link)
            if name is not None and self._tried.get(link) != "":
                self._tried[link] = ""
                if self._has_heard(Released(link.absolute(), name, 0)):
                    self._folder.marks.clear(link)
                    del self._tried[link]

    def _has_heard(self, released: Released) -> bool:
        try:
            self._on_release(released)
        except Exception as error:  # the application's own, which must not stop the training
            log.error("The application was not told of version %d of %s: %s", released.version, released.cluster, error)
            return False
        return True

    def _call(self, link: Path, facts: Facts, alike: list[Path]) -> None:
        for each in alike:
            self._tried[each] = facts.file_sha256
            self._folder.marks.clear(each)
        if not self._has_heard(Released(link.absolute(), facts.cluster, facts.version)):
            return
        for each in alike:
            if (now := Facts.read(each)) and now.file_sha256 == facts.file_sha256:
                with suppress(OSError):
                    self._folder.marks.note_told(each, facts.file_sha256)
                    del self._tried[each]
            else:  # another process has moved it meanwhile, and the application may have loaded either
                del self._tried[each]
