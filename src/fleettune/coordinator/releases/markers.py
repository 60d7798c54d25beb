"""Shares the marking of evaluation sets among the split servers, a job to each of their cores at a time."""

import asyncio
import logging
import secrets
import time
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import suppress
from typing import NoReturn

import msgspec

from fleettune.ledger.version import Version
from fleettune.model.marking import Mark, Question
from fleettune.store.context import Context
from fleettune.store.marks import ASK_EVERY_S, SILENT_S, Job, JobRunner, Reply, jobs_subject, replies_subject
from fleettune.store.presence import Member, Roster

log = logging.getLogger(__name__)

MOST_TRIES = 3
SHUNNED_S = 30.0


class Markers:
    """The coordinator's own core takes a job if no split server answers, as when none is lent by day."""

    def __init__(self, context: Context, split_servers: Roster) -> None:
        self._context, self._split_servers = context, split_servers
        self._own = JobRunner(context, asyncio.to_thread)
        self._line = asyncio.Lock()
        """Jobs take their turns in order, so that a server loads each version once."""
        self._jobs: Counter[int] = Counter()
        self._shunned_until: dict[int, float] = {}
        """Both by the servers' boots."""
        self._replies: dict[int, asyncio.Queue[Reply]] = {}

    async def run(self) -> NoReturn:
        await self._context.store.bus.subscribe(replies_subject(self._context.boot), self._hear)
        while True:
            await asyncio.sleep(1)
            self._own.tidy(now := time.monotonic())
            self._shunned_until = {boot: until for boot, until in self._shunned_until.items() if until > now}

    async def mark(self, version: Version, questions: list[Question], end_ids: Collection[int]) -> list[Mark]:
        """Raises `StoreUnavailable` or `BlobMissing` if nobody can read the version."""
        job = Job(secrets.randbits(63), self._context.boot, version, frozenset(end_ids), questions)
        for _ in range(MOST_TRIES):
            server = await self._take_one()
            boot = server.boot if server else self._context.boot
            try:
                return await (self._ask(server, job) if server else self._own.run(job))
            except TimeoutError:
                log.warning("%s has stopped marking, so another takes its part", server and server.name)
                self._shunned_until[boot] = time.monotonic() + SHUNNED_S
            finally:
                self._jobs -= Counter([boot])
        return await self._own.run(job)

    def _able(self) -> list[Member]:
        return [each for each in self._split_servers.serving() if each.boot not in self._shunned_until]

    async def _take_one(self) -> Member | None:
        """A split server with a free core, or None for this coordinator."""
        async with self._line:
            while True:
                able: Sequence[Member | None] = self._able()
                for server in able or [None]:
                    boot, cores = (server.boot, server.cores or 1) if server else (self._context.boot, 1)
                    if self._jobs[boot] < cores:
                        self._jobs[boot] += 1
                        return server
                await asyncio.sleep(0.01)

    async def _ask(self, server: Member, job: Job) -> list[Mark]:
        replies = self._replies[job.number] = asyncio.Queue()
        heard_at, request = time.monotonic(), msgspec.msgpack.encode(job)
        try:
            while time.monotonic() < heard_at + SILENT_S and any(each.boot == server.boot for each in self._able()):
                await self._context.store.bus.publish(jobs_subject(server.boot), request)
                with suppress(TimeoutError):
                    async with asyncio.timeout(ASK_EVERY_S):
                        while (marks := (await replies.get()).marks) is None:
                            heard_at = time.monotonic()
                        return marks
        finally:
            del self._replies[job.number]
        raise TimeoutError

    def _hear(self, data: bytes) -> None:
        if replies := self._replies.get((reply := msgspec.msgpack.decode(data, type=Reply)).number):
            replies.put_nowait(reply)
