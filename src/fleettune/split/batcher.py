"""Runs the engine, giving it as many legs' passes at once as it likes."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NoReturn, TypeVar

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.batch import Layout
from fleettune.model.engine import Engine
from fleettune.model.halves import ServerHalf
from fleettune.model.prediction import Prediction

CODERS = 6
FEW_LEGS = 4
"""With more, the engine must leave the event loop free to read requests. A queue that forms in the sockets is not in a
reply's `server_s`, so devices would take it for a slow link, and the coordinators would seat still more of them."""

T = TypeVar("T")
Queue = deque[tuple[Any, asyncio.Future[Any]]]


class Batcher:
    def __init__(self, engine: Engine, legs: Callable[[], int]) -> None:
        self.engine = engine
        self._legs = legs
        self.busy_s = 0.0
        """Processor time, so that a crowded machine does not look like a slow server."""
        self._thread = ThreadPoolExecutor(1, "engine", partial(np.seterr, all="ignore"))
        """A device can make its own leg overflow. That is refused when it is handed in, and is not for the log."""
        self._coders = ThreadPoolExecutor(CODERS, "codec", partial(np.seterr, all="ignore"))
        self._forwards: Queue = deque()
        self._backwards: Queue = deque()
        self._queued = asyncio.Event()

    async def forward(self, half: ServerHalf, hidden_TD: Floats, layout: Layout, keep_graph: bool) -> Prediction:
        return await self._enqueue(self._forwards, (half, hidden_TD, layout, keep_graph))

    async def backward(self, half: ServerHalf, gradient_AD: Floats) -> Floats:
        return await self._enqueue(self._backwards, (half, gradient_AD))

    async def compute(self, work: Callable[..., T], *arguments: Any) -> T:
        """Any work for the engine. A quick one stays on the event loop: a change of thread costs more than it hides."""
        if self.engine.is_quick and self._legs() <= FEW_LEGS:
            await asyncio.sleep(0)  # the last pass's reply leaves first
            with np.errstate(all="ignore"):
                return self._timed(work, arguments)
        return await asyncio.get_running_loop().run_in_executor(self._thread, self._timed, work, arguments)

    async def code(self, work: Callable[..., T], *arguments: Any) -> T:
        """A codec's work. Beside a CPU's engine it is slight; a GPU's needs several cores to keep up with it."""
        if self.engine.width == 1:
            return work(*arguments)
        return await asyncio.get_running_loop().run_in_executor(self._coders, work, *arguments)

    async def run(self) -> NoReturn:
        while True:
            await self._queued.wait()
            self._queued.clear()
            # Backward passes first: each frees a graph, and there is at most one for each forward pass.
            while queue := self._backwards or self._forwards:
                passes: Callable[..., list[Any]] = (
                    self.engine.backward if queue is self._backwards else self.engine.forward
                )
                batch = [queue.popleft() for _ in range(min(len(queue), self.engine.width))]
                results = await self.compute(passes, [job for job, _ in batch])
                for (_, future), result in zip(batch, results, strict=True):
                    if not future.done():
                        future.set_result(result)

    def _enqueue(self, queue: Queue, job: object) -> asyncio.Future[Any]:
        future = asyncio.get_running_loop().create_future()
        queue.append((job, future))
        self._queued.set()
        return future

    def _timed(self, work: Callable[..., T], arguments: tuple[Any, ...]) -> T:
        started = time.thread_time()
        try:
            return work(*arguments)
        finally:
            self.busy_s += time.thread_time() - started
