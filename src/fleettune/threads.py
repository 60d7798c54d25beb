"""Threads that can tell a job which is stuck from one which is only long: the long one uses the processor."""

import asyncio
import faulthandler
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")

STUCK_S = 15.0
HUNG_LOOP_S = 120
LOOK_EVERY_S = 1.0


def exit_if_the_loop_hangs() -> None:
    """Ends the process, so that it is started afresh. Looks are counted, so one that was only paused goes on."""
    loop, has_turned = asyncio.get_running_loop(), threading.Event()

    def watch() -> None:
        while True:
            has_turned.clear()
            try:
                loop.call_soon_threadsafe(has_turned.set)
            except RuntimeError:  # it is closed
                return
            time.sleep(LOOK_EVERY_S)
            if not any(has_turned.wait(LOOK_EVERY_S) or loop.is_closed() for _ in range(HUNG_LOOP_S)):
                faulthandler.dump_traceback()
                os._exit(os.EX_SOFTWARE)

    threading.Thread(target=watch, name="watchdog", daemon=True).start()


@dataclass(eq=False)
class _Job:
    clock: int
    used_s: float = 0.0
    quiet_s: float = 0.0


class WatchedThreads(ThreadPoolExecutor):
    def __init__(self, count: int | None = None, prepare: Callable[[], object] | None = None) -> None:
        super().__init__(count, "worker", prepare)
        self._jobs: set[_Job] = set()
        self._outlasted_s = deque([0.0], maxlen=16)
        """How long the latest jobs had been quiet when they ended."""

    def submit(self, work: Callable[..., T], /, *arguments: Any, **named: Any) -> Future[T]:
        def watched() -> T:
            self._jobs.add(job := _Job(time.pthread_getcpuclockid(threading.get_ident())))
            try:
                return work(*arguments, **named)
            finally:
                self._jobs.remove(job)
                self._outlasted_s.append(job.quiet_s)

        return super().submit(watched)

    async def fail_if_stuck(self) -> NoReturn:
        """For a server to run as a duty. Its heartbeats would otherwise go on, and no other would take its work."""
        while True:
            await asyncio.sleep(1)
            if self.stuck_s(since_s=1):
                raise RuntimeError("a thread has stopped in the middle of a job")

    def stuck_s(self, since_s: float, spins: bool = False) -> float:
        """How long a job has been stuck, or 0. Call it every `since_s`: a process that was paused then blames no job.

        A thread that waits for a GPU `spins`, so its use of the processor shows nothing.
        """
        for job in (jobs := self._jobs.copy()):
            earlier_s, job.used_s = job.used_s, time.clock_gettime(job.clock)
            job.quiet_s = job.quiet_s + since_s if spins or job.used_s == earlier_s else 0.0
        patience_s = max(STUCK_S, 2 * max(self._outlasted_s.copy()))
        return max(0.0, max((job.quiet_s for job in jobs), default=0.0) - patience_s)
