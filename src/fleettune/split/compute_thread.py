"""The one thread on which a split server computes."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

import numpy as np

T = TypeVar("T")


class ComputeThread:
    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "worker", partial(np.seterr, all="ignore"))
        """A device can make its own pass overflow. That is refused, and is not for the log."""
        self._clock: tuple[float, float | None] = 0.0, None
        """The seconds in finished jobs, and when the running one began."""

    @property
    def busy_s(self) -> float:
        """By the wall clock, which also counts the time that a GPU takes."""
        finished_s, started = self._clock
        return finished_s if started is None else finished_s + time.monotonic() - started

    async def compute(self, work: Callable[..., T], *arguments: Any) -> T:
        """One job at a time, in order."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, self._timed, work, arguments)

    def _timed(self, work: Callable[..., T], arguments: tuple[Any, ...]) -> T:
        self._clock = self.busy_s, time.monotonic()
        try:
            return work(*arguments)
        finally:
            self._clock = self.busy_s, None
