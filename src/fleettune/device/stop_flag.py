"""An event that a signal's handler may set."""

from contextlib import suppress
from threading import Lock


class StopFlag:
    """For one waiting thread. Setting it never waits for a lock, which the interrupted thread itself might hold."""

    def __init__(self) -> None:
        self._is_set = False
        self._until_set = Lock()
        self._until_set.acquire()

    def set(self) -> None:
        self._is_set = True
        with suppress(RuntimeError):  # it was set before
            self._until_set.release()

    def is_set(self) -> bool:
        return self._is_set

    def wait(self, seconds: float) -> bool:
        if not self._is_set and seconds > 0:
            self._until_set.acquire(timeout=seconds)
        return self._is_set
