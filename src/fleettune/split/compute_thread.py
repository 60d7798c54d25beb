"""The one thread on which a split server computes."""

import asyncio
import itertools
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from queue import PriorityQueue
from typing import Any, TypeVar

import numpy as np

T = TypeVar("T")


class ComputeThread:
    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "worker", partial(np.seterr, all="ignore"))
        """A device can make its own pass overflow. That is refused, and is not for the log."""
        self._jobs: PriorityQueue[tuple[int, int, Callable[[], Any], Future[Any]]] = PriorityQueue()
        self._order = itertools.count()
        self._clock: tuple[float, float | None] = 0.0, None
        """The seconds in finished jobs, and when the running one began."""

    @property
    def busy_s(self) -> float:
        """The time spent computing, by the wall clock, which also counts the time that a GPU takes."""
        finished_s, started = self._clock
        return finished_s if started is None else finished_s + time.monotonic() - started

    async def compute(self, work: Callable[..., T], *arguments: Any, rank: int = 1) -> T:
        """One job at a time: the lowest rank first, and then in order."""
        result: Future[T] = Future()
        self._jobs.put((rank, next(self._order), partial(work, *arguments), result))
        self._thread.submit(self._run_next)
        return await asyncio.wrap_future(result)

    def _run_next(self) -> None:
        _, _, work, result = self._jobs.get()
        if result.set_running_or_notify_cancel():
            self._clock = self.busy_s, time.monotonic()
            try:
                result.set_result(work())
            except Exception as error:
                result.set_exception(error)
            self._clock = self.busy_s, None
