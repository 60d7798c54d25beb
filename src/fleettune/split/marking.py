"""Marks the parts of evaluation sets that coordinators send, when no leg needs the engines."""

import asyncio
import logging
import time
from typing import NoReturn

import msgspec

from fleettune.model.marking import Mark
from fleettune.split.versions import VersionCache
from fleettune.split.worker.head import Head
from fleettune.store.context import Context
from fleettune.store.marks import ASK_EVERY_S, SILENT_S, Job, Reply, jobs_subject, replies_subject

log = logging.getLogger(__name__)


async def mark_for_coordinators(context: Context, versions: VersionCache) -> NoReturn:
    """A job that fails gets no more replies, so its coordinator gives it to another."""
    bus = context.store.bus
    heard: asyncio.Queue[Job] = asyncio.Queue()
    working: dict[int, asyncio.Task[list[Mark]]] = {}
    asked_at: dict[int, float] = {}

    def begin(job: Job) -> None:
        def end(task: asyncio.Task[list[Mark]]) -> None:
            if not task.cancelled() and (error := task.exception()):
                log.warning("cannot mark version %d: %r", job.version.number, error)
            elif not task.cancelled():
                heard.put_nowait(job)

        under = job.version.weights, job.version.rank or context.recipe.version_rank
        working[job.number] = asyncio.create_task(versions.compute_under(*under, Head.mark, job.questions, job.end_ids))
        working[job.number].add_done_callback(end)

    await bus.subscribe(
        jobs_subject(context.boot), lambda data: heard.put_nowait(msgspec.msgpack.decode(data, type=Job))
    )
    try:
        while True:
            for number in [number for number, at in asked_at.items() if time.monotonic() > at + 2 * SILENT_S]:
                working.pop(number).cancel()
                del asked_at[number]
            try:
                async with asyncio.timeout(ASK_EVERY_S):
                    job = await heard.get()
            except TimeoutError:
                continue
            if job.number not in working:
                begin(job)
            task, asked_at[job.number] = working[job.number], time.monotonic()
            if not (task.done() and task.exception()):
                reply = Reply(job.number, task.result() if task.done() else None)
                await bus.publish(replies_subject(job.asker), msgspec.msgpack.encode(reply))
    finally:
        for task in working.values():
            task.cancel()
