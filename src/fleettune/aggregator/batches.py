"""Gathers small jobs that come close together, since the store's price is for each call far more than for each byte."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from fleettune.store.blobs.calls import BATCH_BLOBS, BATCH_BYTES

Job = TypeVar("Job")
Result = TypeVar("Result")

GAP_S = 0.25
"""Batches that are not full leave so far apart, on the whole. It is also the longest that a job waits."""
SAVED_TURNS = 4
"""After a quiet spell so many leave at once, so that a small fleet never waits."""
GAPS_OFF = 8
"""If a job has waited and none has joined it, none waits for so many gaps. They may be one device's, sent in turn."""


class Batches(Generic[Job, Result]):
    def __init__(self, work: Callable[[list[Job]], Awaitable[Sequence[Result]]], gap_s: float = GAP_S) -> None:
        """`work` returns a result for each job. If it raises, every job of that batch does."""
        self._work, self._gap_s = work, gap_s
        self._jobs: list[Job] = []
        self._results: list[asyncio.Future[Result]] = []
        self._bytes = 0
        self._timer: asyncio.Handle | None = None
        self._next_turn_at = self._off_until = -math.inf
        self._working: set[asyncio.Task[None]] = set()

    async def submit(self, job: Job, size: int) -> Result:
        """Returns the job's result. A job of more than `BATCH_BYTES` goes alone."""
        loop = asyncio.get_running_loop()
        if self._jobs and self._bytes + size > BATCH_BYTES:
            self._send()
        result: asyncio.Future[Result] = loop.create_future()
        self._jobs.append(job)
        self._results.append(result)
        self._bytes += size
        if len(self._jobs) >= BATCH_BLOBS or self._bytes + size > BATCH_BYTES:
            self._send()
        elif not self._timer:
            must_wait = self._off_until < loop.time() < self._next_turn_at
            self._timer = loop.call_at(self._next_turn_at, self._end_wait) if must_wait else loop.call_soon(self._send)
        return await result

    def _end_wait(self) -> None:
        if len(self._jobs) == 1:
            self._off_until = asyncio.get_running_loop().time() + GAPS_OFF * self._gap_s
        self._send()

    def _send(self) -> None:
        now = asyncio.get_running_loop().time()
        earliest = now - (SAVED_TURNS - 1) * self._gap_s
        self._next_turn_at = min(max(self._next_turn_at, earliest), now) + self._gap_s
        if self._timer:
            self._timer.cancel()
        task = asyncio.create_task(self._work_on(self._jobs, self._results))
        self._working.add(task)
        task.add_done_callback(self._working.discard)
        self._jobs, self._results, self._bytes, self._timer = [], [], 0, None

    async def _work_on(self, jobs: list[Job], results: list[asyncio.Future[Result]]) -> None:
        try:
            for result, outcome in zip(results, await self._work(jobs), strict=True):
                if not result.done():
                    result.set_result(outcome)
        except Exception as error:
            for result in results:
                if not result.done():
                    result.set_exception(error)
        finally:
            for result in results:
                result.cancel()
