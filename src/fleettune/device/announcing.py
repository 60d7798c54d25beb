"""Tells the application when one of the adapters' links leads to other weights."""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fleettune.device.adapter import Released
from fleettune.device.adapter_folder import AdapterFolder, Facts, remove

log = logging.getLogger(__name__)

OnRelease = Callable[[Released], object]


class Announcer:
    """From the start of a call until it has returned, nobody knows which weights the application has.

    What it is known to have is in the names of empty files, which a full disk still lets go. If the callback raises, a
    later night's announcer tries again.
    """

    def __init__(self, folder: AdapterFolder, on_release: OnRelease) -> None:
        self._folder, self._on_release = folder, on_release
        self._tried: dict[Path, str] = {}

    def tell(self) -> None:
        for link, facts in (links := self._folder.links()).items():
            if self._tried.get(link) != facts.file_sha256 and not self._mark(link, facts.file_sha256).exists():
                self._call(link, facts, [each for each, its in links.items() if its == facts])

    def _call(self, link: Path, facts: Facts, alike: list[Path]) -> None:
        for each in alike:
            self._tried[each] = facts.file_sha256
            for mark in self._folder.copies.glob(self._mark(each, "*").name):
                remove(mark)
        try:
            self._on_release(Released(link.absolute(), facts.cluster, facts.version))
        except Exception as error:  # the application's own, which must not stop the training
            log.error("The application was not told of version %d of %s: %s", facts.version, facts.cluster, error)
            return
        for each in alike:
            if (now := Facts.read(each)) and now.file_sha256 == facts.file_sha256:
                with suppress(OSError):
                    self._mark(each, facts.file_sha256).touch()
            else:  # another process has moved it meanwhile, and the application may have loaded either
                del self._tried[each]

    def _mark(self, link: Path, file_sha256: str) -> Path:
        return self._folder.copies / f"fleettune-told.{link.name}.{file_sha256[:16]}"
