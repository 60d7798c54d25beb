"""The head's engines: it forks them, gives them jobs, and replaces any that dies, stops or sticks."""

import asyncio
import itertools
import logging
import math
import os
import signal
import socket
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import Any, Concatenate, NamedTuple, NoReturn, ParamSpec, TypeVar

from fleettune.errors import UserError
from fleettune.orphans import die_with
from fleettune.split.worker.engine import Engine
from fleettune.split.worker.frames import BUFFER_BYTES, framed, receive
from fleettune.split.worker.memory import Block

log = logging.getLogger(__name__)

P = ParamSpec("P")
T = TypeVar("T")

RANK_S = 5.0
"""A job goes before those of a rank lower that come this much later, so that none waits for ever."""
REPLACING_S = 0.5
MOST_TRIES = 3
GPU_DEPTH = 3
"""A GPU's engine has so many jobs at a time: one on its way there, one being issued, and one being answered."""
CORES_A_GPU = 4
"""The engines beside each GPU's, which keep the optimizer and marking off it."""


class EngineLost(Exception):
    """The engine ended before it had answered. It writes nothing more, and what it was writing may be half done."""


async def all_of(jobs: Iterable[Awaitable[T]]) -> list[T]:
    """Waits for every one even if some fail, so that none is still writing when its memory is next used."""
    await asyncio.wait(tasks := [*map(asyncio.ensure_future, jobs)])
    return await asyncio.gather(*tasks)


class Job(NamedTuple):
    due_at: float
    order: int
    call: tuple[Callable[..., Any], tuple[Any, ...]]
    result: asyncio.Future[tuple["Process", Any]]


@dataclass(eq=False)
class Process:
    pid: int
    writer: asyncio.StreamWriter
    jobs: list[Job] = field(default_factory=list)
    """A heap of those that only it can do."""
    running: deque[Job] = field(default_factory=deque)
    since: float = 0.0
    """When it began the first of those."""
    took_s: float = 0.0
    """Its last job's time."""
    claims: int = 0
    """How much work will come back to it. Those with the least get new work first."""
    graph_positions: int = 0
    """Those of its products that have yet to go backward."""
    is_gone: bool = False
    shared_positions: int = 0
    """The size to which small passes are joined for it if it can borrow idle cores, and else 0."""


class Engines:
    def __init__(self, engine: Engine, tasks: asyncio.TaskGroup, on_gpus: bool) -> None:
        self.memory, self.on_gpus = engine.memory, on_gpus
        self.cores = Engines(engine, tasks, on_gpus=False) if on_gpus else self
        """Those that do every job but a pass or a prediction."""
        self.ready: list[Process] = []
        self.group_positions, self.graph_positions = 1, 0
        self.forward_s = 0.0
        """How long a forward product has lately taken."""
        self.when_free: Callable[[], None] = lambda: None
        """Called when an engine has no urgent job to go on with, and when one has ended."""
        self.trouble: UserError | None = None
        """Why the last engine to try could not begin."""
        self._engine, self._tasks, self._depth = engine, tasks, GPU_DEPTH if on_gpus else 1
        self._keepers: list[asyncio.Task[NoReturn]] = []
        self._jobs: list[Job] = []
        self._order = itertools.count()
        self._finished_s = 0.0

    @property
    def busy_s(self) -> float:
        """The mean engine's time in jobs, by the wall clock, which also counts the time that a GPU takes."""
        running_s = sum(time.monotonic() - each.since for each in self.ready if each.running)
        return self._finished_s + running_s / max(len(self._keepers), 1)

    @property
    def shared_bytes(self) -> int:
        """Each engine's part of the shared memory."""
        return self.memory.used_bytes // max(len(self._keepers), 1)

    def with_room(self) -> list[Process]:
        """Returns the engines that can take a job now, those with the least to do first."""
        free = (each for each in self.ready if len(each.running) < self._depth)
        return sorted(free, key=lambda each: (len(each.running), each.claims))

    def resize(self, count: int) -> None:
        while len(self._keepers) > count:
            self._keepers.pop().cancel()
        self._keepers += [self._tasks.create_task(self._keep_one()) for _ in range(count - len(self._keepers))]
        if self.on_gpus:
            self.cores.resize(CORES_A_GPU * count)

    def submit(
        self, on: Process | None, rank: float, job: Callable[Concatenate[Engine, P], T], *given: P.args, **_: P.kwargs
    ) -> asyncio.Future[tuple[Process, T]]:
        """Queues a job for that engine, or for any. The result names the one that did it, or is `EngineLost`."""
        queued = Job(time.monotonic() + rank * RANK_S, next(self._order), (job, given), asyncio.Future())
        if on.is_gone if on else self.on_gpus and not self.ready:
            queued.result.set_exception(EngineLost())
            return queued.result
        heappush(on.jobs if on else self._jobs, queued)
        for process in [on] if on else self.with_room()[:1]:
            self._feed(process)
        return queued.result

    async def run(self, job: Callable[Concatenate[Engine, P], T], *given: P.args, **named: P.kwargs) -> T:
        """Has a core do an urgent job, which must be harmless to repeat."""
        for _ in range(MOST_TRIES):
            with suppress(EngineLost):
                return (await self.cores.submit(None, -1, job, *given, **named))[1]
        raise EngineLost

    def forget(self, process: Process, *blocks: Block, number: int = 0) -> None:
        self.submit(process, 0, Engine.forget, blocks, number).add_done_callback(asyncio.Future.exception)

    def free(self, *blocks: Block) -> None:
        for block in blocks:
            self.memory.free(block)
        for engines in {self, self.cores} if blocks else ():
            for process in engines.ready:
                engines.forget(process, *blocks)

    def end_the_stopped(self) -> None:
        """A paused engine could wake in the middle of a write, so it is not waited for."""
        for each in {*self.ready, *self.cores.ready}:
            with suppress(ChildProcessError):  # it has ended
                if os.waitid(os.P_PID, each.pid, os.WSTOPPED | os.WNOHANG):
                    os.kill(each.pid, signal.SIGKILL)

    def _feed(self, process: Process, due_by: float = math.inf) -> None:
        queues = [process.jobs, self._jobs] if process in self.ready else [process.jobs]
        while len(process.running) < self._depth and any(queues):
            queue = min(filter(None, queues), key=lambda queue: queue[0])
            if queue[0].due_at > due_by:
                return
            job = heappop(queue)
            if not job.result.cancelled():
                process.since = process.since if process.running else time.monotonic()
                process.running.append(job)
                if not process.writer.is_closing():
                    process.writer.writelines(framed(job.call))
                self._divide_cores()

    def _divide_cores(self) -> None:
        self._engine.idle_cores.divide(len(self.ready), busy=sum(1 for each in self.ready if each.running))

    async def _keep_one(self) -> NoReturn:
        while True:
            pid, ours = self._fork()
            reader, writer = await asyncio.open_unix_connection(sock=ours, limit=BUFFER_BYTES)
            process = Process(pid, writer)
            try:
                with suppress(EOFError, OSError):
                    await self._follow(process, reader)
                log.warning("an engine has ended, and is replaced", extra={"pid": pid})
            finally:
                self._end(process)
            await asyncio.sleep(REPLACING_S)
            with suppress(ChildProcessError):
                os.waitpid(pid, os.WNOHANG)

    async def _follow(self, process: Process, reader: asyncio.StreamReader) -> None:
        process.writer.writelines(framed((Engine.begin, (self.on_gpus,))))
        self.trouble, sizes = await receive(reader)
        if self.trouble:
            return
        self.group_positions, self.graph_positions = sizes
        process.shared_positions = 0 if self.on_gpus else self._engine.idle_cores.shared_positions
        self.ready.append(process)
        while True:
            self._feed(process, due_by=time.monotonic())
            self.when_free()
            self._feed(process)
            self._divide_cores()
            error, result = await receive(reader)
            job, process.took_s = process.running.popleft(), time.monotonic() - process.since
            process.since += process.took_s
            self._finished_s += process.took_s / len(self._keepers)
            if job and not job.result.cancelled():
                job.result.set_exception(error) if error else job.result.set_result((process, result))

    def _end(self, process: Process) -> None:
        os.kill(process.pid, signal.SIGKILL)
        process.writer.close()
        is_long_without = self.on_gpus or process not in self.ready  # a GPU's engine takes a minute to begin
        process.is_gone, self.ready = True, [each for each in self.ready if each is not process]
        if is_long_without and not self.ready:
            process.jobs, self._jobs = process.jobs + self._jobs, []
        for job in [*process.running, *process.jobs]:
            if not job.result.done():
                job.result.set_exception(EngineLost())
        self.when_free()

    def _fork(self) -> tuple[int, socket.socket]:
        """The child inherits the head's sockets, and ignores them. It dies with the head, so they close with it."""
        (ours, theirs), head = socket.socketpair(), os.getpid()
        if not (pid := os.fork()):
            try:
                die_with(head)
                self._engine.serve(theirs)
            finally:
                os._exit(os.EX_SOFTWARE)
        theirs.close()
        return pid, ours
