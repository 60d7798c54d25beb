"""Times a small synced write on a node's disk about once a second."""

import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")

HUNG_AFTER_S = 3.0
LEAST_ROOM = 64 << 20
IS_FULL, TAKES_NO_WRITES = "its disk is full", "its disk takes no writes"
_PROBE_FILE = "probe"
_PAUSE_S = 1.0
_WINDOW_S = 4.0


def in_time(look: Callable[[Path], T], folder: Path) -> T:
    """For a look at a disk that may hang, and then must hold up nobody. `TimeoutError` is an `OSError`."""
    outcome = Future[T]()

    def run() -> None:
        try:
            outcome.set_result(look(folder))
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome.result(HUNG_AFTER_S)


class DiskProbe:
    def __init__(self, folder: Path) -> None:
        self._path = folder / _PROBE_FILE
        self._finished = [(time.monotonic(), 0.0)]  # when each ended, and how long it took
        self._began: float | None = None
        self.trouble = ""
        """Why the disk takes no writes, if it took none at the last probe."""

    @property
    def quickest_s(self) -> float:
        """The quickest of the last few seconds' syncs. It is large only if the disk has been slow throughout."""
        return min(self._recent(), default=self._waited_s())

    @contextmanager
    def running(self) -> Iterator[None]:
        """Probes on a thread that nobody joins, since a sync may never return."""
        threading.Thread(target=self._repeat, args=[stopped := threading.Event()], daemon=True).start()
        try:
            yield
        finally:
            stopped.set()

    def _repeat(self, stopped: threading.Event) -> None:
        while not stopped.wait(_PAUSE_S):
            self._began = began = time.monotonic()
            self.trouble = self._probe()
            ended = time.monotonic()
            self._finished, self._began = [*self._finished[-int(_WINDOW_S / _PAUSE_S) :], (ended, ended - began)], None

    def _probe(self) -> str:
        try:
            with self._path.open("r+b" if self._path.exists() else "wb", buffering=0) as file:
                file.write(os.urandom(512))
                os.fsync(file.fileno())
            is_full = shutil.disk_usage(self._path).free < LEAST_ROOM  # a write in place needs no room
        except OSError as error:
            return f"{TAKES_NO_WRITES} ({error.strerror})"
        return f"{IS_FULL}: free {LEAST_ROOM >> 20} MB on it" if is_full else ""

    def _recent(self) -> list[float]:
        return [took_s for ended, took_s in self._finished if ended > time.monotonic() - _WINDOW_S]

    def _waited_s(self) -> float:
        return time.monotonic() - began if (began := self._began) else 0.0
