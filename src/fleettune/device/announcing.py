"""Tells the application when one of the adapters' links leads to other weights."""

import logging
from collections.abc import Callable

from fleettune.device.adapter import Released
from fleettune.device.adapter_folder import AdapterFolder, Facts

log = logging.getLogger(__name__)

OnRelease = Callable[[Released], object]


class Announcer:
    """A change counts as told once the callback has returned. If it raises, a later night's announcer tries again."""

    def __init__(self, folder: AdapterFolder, on_release: OnRelease) -> None:
        self._folder, self._on_release, self._failed = folder, on_release, set[Facts]()

    def tell(self) -> None:
        for link, facts in self._folder.links().items():
            if facts in self._failed or self._folder.memo().told.get(link.name) == facts.file_sha256:
                continue
            try:
                self._on_release(Released(link.absolute(), facts.cluster, facts.version))
            except Exception as error:  # the application's own, which must not stop the training
                log.error("The application was not told of version %d of %s: %s", facts.version, facts.cluster, error)
                self._failed.add(facts)
                continue
            alike = [each.name for each, its in self._folder.links().items() if its == facts]
            with self._folder.changing_memo() as memo:
                memo.told |= dict.fromkeys(alike, facts.file_sha256)
