"""The one thread on which a split server computes."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

import numpy as np

QUICK_S = 0.05
FEW_LEGS = 4
"""With more legs than this, jobs run off the event loop, which must stay free to read requests. Time in a socket's
queue is not in a reply's `server_s`, so devices would take it for a slow link, and the coordinators would send still
more of them."""

T = TypeVar("T")


class ComputeThread:
    def __init__(self, legs: Callable[[], int]) -> None:
        self._legs = legs
        self.busy_s = 0.0
        """Processor time, so that a crowded machine does not look like a slow server."""
        self.job_s = QUICK_S
        """A running mean."""
        self._thread = ThreadPoolExecutor(1, "worker", partial(np.seterr, all="ignore"))
        """A device can make its own pass overflow. That is refused, and is not for the log."""
        self._turn = asyncio.Lock()

    async def compute(self, work: Callable[..., T], *arguments: Any) -> T:
        """One job at a time, in order. Quick ones stay on the event loop, since a change of thread costs more."""
        async with self._turn:
            if self.job_s < QUICK_S and self._legs() <= FEW_LEGS:
                await asyncio.sleep(0)  # the last job's reply leaves first
                with np.errstate(all="ignore"):
                    return self._timed(work, arguments)
            return await asyncio.get_running_loop().run_in_executor(self._thread, self._timed, work, arguments)

    def _timed(self, work: Callable[..., T], arguments: tuple[Any, ...]) -> T:
        started = time.thread_time()
        try:
            return work(*arguments)
        finally:
            self.busy_s += (seconds := time.thread_time() - started)
            self.job_s += (seconds - self.job_s) / 16
