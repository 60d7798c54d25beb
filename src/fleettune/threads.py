"""Threads that can tell a stuck job from one that is only long: the long one computes, and notes progress."""

import asyncio
import faulthandler
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NoReturn, TypeVar

from fleettune import progress

T = TypeVar("T")

STUCK_S = 15.0
HUNG_LOOP_S = 120
HUNG_INTERPRETER_S = 180.0
LOOK_EVERY_S = 1.0


def exit_if_the_loop_hangs(with_timer: bool) -> None:
    """Ends the process, so that it is started afresh. Looks are counted, so one that was only paused goes on.

    A hang in C that holds the interpreter's lock stops the looks too. A timer in C ends that, or as long a pause.
    """
    loop, has_turned = asyncio.get_running_loop(), threading.Event()

    def watch() -> None:
        while True:
            if with_timer:
                faulthandler.dump_traceback_later(HUNG_INTERPRETER_S, exit=True)
            has_turned.clear()
            try:
                loop.call_soon_threadsafe(has_turned.set)
            except RuntimeError:  # it is closed
                return faulthandler.cancel_dump_traceback_later()
            time.sleep(LOOK_EVERY_S)
            if not any(has_turned.wait(LOOK_EVERY_S) or loop.is_closed() for _ in range(HUNG_LOOP_S)):
                faulthandler.dump_traceback()
                with suppress(OSError):  # not through `logging`, whose lock the loop may hold
                    os.write(2, b"its event loop has hung\n")
                os._exit(os.EX_SOFTWARE)

    threading.Thread(target=watch, name="watchdog", daemon=True).start()


@dataclass(eq=False)
class _Job:
    thread: int = field(default_factory=threading.get_ident)
    clock: int = field(default_factory=lambda: time.pthread_getcpuclockid(threading.get_ident()))
    pieces: int = -1
    used_s: float = 0.0
    idle_s: float = 0.0
    """Since it last used the processor."""
    spent_s: float = 0.0
    """Of the processor's time, since it last noted progress."""
    quiet_s: float = 0.0
    longest_quiet_s: float = 0.0

    def look(self, since_s: float, spins: bool, piece_s: float) -> None:
        pieces, used_s = progress.pieces[self.thread], time.clock_gettime(self.clock)
        self.idle_s = self.idle_s + since_s if spins or used_s == self.used_s else 0.0
        self.spent_s = self.spent_s + used_s - self.used_s if pieces == self.pieces else 0.0
        self.pieces, self.used_s = pieces, used_s
        self.quiet_s = max(self.idle_s, self.spent_s - piece_s)
        self.longest_quiet_s = max(self.longest_quiet_s, self.quiet_s)


class WatchedThreads(ThreadPoolExecutor):
    def __init__(self, count: int | None = None, prepare: Callable[[], object] | None = None) -> None:
        super().__init__(count, "worker", prepare)
        self._jobs: set[_Job] = set()
        self._outlasted_s = deque([0.0], maxlen=16)
        """How long the latest jobs that did end had been quiet."""

    def submit(self, work: Callable[..., T], /, *arguments: Any, **named: Any) -> Future[T]:
        def watched() -> T:
            self._jobs.add(job := _Job())
            try:
                return work(*arguments, **named)
            finally:
                self._jobs.remove(job)
                self._outlasted_s.append(job.longest_quiet_s)

        return super().submit(watched)

    async def fail_if_stuck(self, piece_s: float = 0.0) -> NoReturn:
        """For a server to run as a duty. Its heartbeats would otherwise go on, and no other would take its work."""
        while True:
            await asyncio.sleep(1)
            if self.stuck_s(since_s=1, piece_s=piece_s):
                raise RuntimeError("a thread has stopped in the middle of a job")

    def stuck_s(self, since_s: float, spins: bool = False, piece_s: float = 0.0) -> float:
        """How long a job has been stuck, or 0. Call it every `since_s`: a process that was paused then blames no job.

        A thread that waits for a GPU `spins`, so its use of the processor shows nothing. `piece_s` is the
        processor's time that sound work may take between two notes of progress.
        """
        for job in (jobs := self._jobs.copy()):
            job.look(since_s, spins, piece_s)
        patience_s = max(STUCK_S, 2 * max(self._outlasted_s.copy()))
        return max(0.0, max((job.quiet_s for job in jobs), default=0.0) - patience_s)
