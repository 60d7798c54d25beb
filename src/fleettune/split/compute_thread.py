"""The one thread on which a split server computes."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future
from contextlib import asynccontextmanager
from functools import partial
from queue import PriorityQueue
from typing import Any, NoReturn, TypeVar

import numpy as np

from fleettune.threads import WatchedThreads
from fleettune.wire.refusals import TryAgain

T = TypeVar("T")

RANK_S = 5.0
"""A job goes before those of a rank lower that come this much later, so that none waits for ever."""
LOOK_EVERY_S = 0.5
RESTART_AFTER_S = 300.0


class Stuck(TryAgain):
    """The compute thread has stopped in the middle of a job, as on a GPU or a disk that no longer answers."""


class ComputeThread:
    def __init__(self) -> None:
        self._thread = WatchedThreads(1, partial(np.seterr, all="ignore"))
        """A device can make its own pass overflow. That is refused, and is not for the log."""
        self._jobs: PriorityQueue[tuple[float, int, Callable[[], Any], Future[Any]]] = PriorityQueue()
        self._order = itertools.count()
        self._clock: tuple[float, float | None] = 0.0, None
        """The seconds in finished jobs, and when the running one began."""
        self.is_stuck = False
        self._waits: set[asyncio.Timeout] = set()

    @property
    def busy_s(self) -> float:
        """The time spent computing, by the wall clock, which also counts the time that a GPU takes."""
        finished_s, started = self._clock
        return finished_s if started is None else finished_s + time.monotonic() - started

    async def compute(self, work: Callable[..., T], *arguments: Any, rank: int = 1) -> T:
        """One job at a time: the lowest rank first, and then in order."""
        result: Future[T] = Future()
        self._jobs.put((time.monotonic() + rank * RANK_S, next(self._order), partial(work, *arguments), result))
        self._thread.submit(self._run_next)
        return await asyncio.wrap_future(result)

    @asynccontextmanager
    async def unless_stuck(self) -> AsyncIterator[None]:
        """Raises `Stuck` if the thread is, or as soon as it is found to be."""
        try:
            async with asyncio.timeout(None) as wait:
                if self.is_stuck:
                    raise Stuck("this server has stopped computing")
                self._waits.add(wait)
                try:
                    yield
                finally:
                    self._waits.discard(wait)
        except TimeoutError:
            if not wait.expired():
                raise
            raise Stuck("this server has stopped computing") from None

    async def watch(self, is_on_a_gpu: bool, piece_s: float = 0.0) -> NoReturn:
        """Fails if the thread stays stuck, so that the server is started afresh."""
        while (stuck_s := self._thread.stuck_s(LOOK_EVERY_S, is_on_a_gpu, piece_s)) < RESTART_AFTER_S:
            self.is_stuck = stuck_s > 0
            while self.is_stuck and self._waits:
                self._waits.pop().reschedule(0)
            await asyncio.sleep(LOOK_EVERY_S)
        raise RuntimeError(f"the compute thread has been stuck for {stuck_s:.0f} s")

    def _run_next(self) -> None:
        _, _, work, result = self._jobs.get()
        if result.set_running_or_notify_cancel():
            self._clock = self.busy_s, time.monotonic()
            try:
                result.set_result(work())
            except Exception as error:
                result.set_exception(error)
            self._clock = self.busy_s, None
