"""How a coordinator has an evaluation set marked by split servers, over the bus, and the marking that either may do.

The coordinator repeats a `Job` every `ASK_EVERY_S` until it has the marks, and the server answers each repeat. So a
lost message costs a second, a server that is silent for `SILENT_S` loses the job, and one that is no longer asked for
it drops it. The jobs are the operator's examples, which the store holds anyway.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import msgspec

from fleettune.ledger.version import Version
from fleettune.model.marking import InPieces, Mark, Marker, Question
from fleettune.store.context import Context
from fleettune.store.versions import read_version

ASK_EVERY_S = 1.0
SILENT_S = 4.0


class Job(msgspec.Struct, frozen=True):
    number: int
    asker: int
    """The coordinator's boot."""
    version: Version
    end_ids: frozenset[int]
    questions: list[Question]


class Reply(msgspec.Struct, frozen=True):
    number: int
    marks: list[Mark] | None = None
    """None while it is being worked on."""


def jobs_subject(server_boot: int) -> str:
    return f"jobs.{server_boot}"


def replies_subject(coordinator_boot: int) -> str:
    return f"marks.{coordinator_boot}"


class JobRunner:
    """Marks one job at a time, and keeps its version loaded for the next."""

    def __init__(self, context: Context, compute: Callable[[Callable[[], Any]], Awaitable[Any]]) -> None:
        """`compute` runs a piece of the work on another thread."""
        self._context, self._compute = context, compute
        self._turn = asyncio.Lock()
        self._loaded: dict[str, Marker] = {}
        self._used_at = 0.0

    async def run(self, job: Job) -> list[Mark]:
        """Raises `StoreUnavailable` or `BlobMissing` if the version cannot be read."""
        context, weights = self._context, job.version.weights
        async with self._turn:
            if weights not in self._loaded:
                self._loaded.clear()
                adapter = await read_version(context.store, context.base.config, context.recipe, job.version)
                self._loaded[weights] = await self._compute(partial(Marker.for_sets, context.base, adapter))
            work = self._loaded[weights].marking(job.questions, job.end_ids)
            while (marks := await self._compute(partial(_advance, work))) is None:
                pass
            self._used_at = time.monotonic()
            return marks

    def tidy(self, now: float) -> None:
        if not self._turn.locked() and now > self._used_at + SILENT_S:
            self._loaded.clear()


def _advance(work: InPieces[list[Mark]]) -> list[Mark] | None:
    try:
        return next(work)
    except StopIteration as end:
        return end.value
