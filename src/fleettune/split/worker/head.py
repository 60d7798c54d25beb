"""The worker's head. It answers its machine's split servers, whose calls are its public methods but for `serve`."""

import asyncio
import secrets
import socket
import time
from collections import defaultdict
from collections.abc import Awaitable, Collection, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from fleettune.errors import UserError
from fleettune.model.arrays import Floats
from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor
from fleettune.model.marking import Mark, Question
from fleettune.model.prediction import Prediction
from fleettune.model.server_half import longest_row
from fleettune.split.worker.dealer import Dealer
from fleettune.split.worker.engine import Engine, Form, Weights
from fleettune.split.worker.engines import EngineLost, Engines, all_of
from fleettune.split.worker.frames import BUFFER_BYTES, Outbox, peer_of, receive
from fleettune.split.worker.memory import Block
from fleettune.split.worker.replicas import Lacking, ReplicaHere
from fleettune.split.worker.sums import OpenSum, SumBlocks, new_number
from fleettune.split.worker.trays import Parcel
from fleettune.split.worker.trips import BackwardReply, ForwardReply, Terms, Trip, no_reply
from fleettune.store.presence import LATE_AFTER_S
from fleettune.wire.steps import LONGEST_UNSTORED_S, Collect, Order, Outcome, PassKey, Step

TIDY_S = 0.5
KEEP_S = 10.0
"""How long fixed versions and the engines' sums are kept without use."""
KEEP_WEIGHTS_S, KEEP_SHARD_S = 1800.0, 2 * 86_400.0
"""A shard's optimizer serves the next night too."""
MARKING_RANK, MARKING_PIECE_S = 2, 0.1
"""Marking comes after steps and devices' measurements."""


class Status(NamedTuple):
    boot: int = 0
    engines: int = 0
    """Those that are ready."""
    trouble: UserError | None = None
    busy_s: float = 0.0
    group_positions: int = 1
    forward_s: float = 0.0
    """How long a forward product has lately taken an engine."""
    longest_head_row: float = 0.0
    shared_bytes: int = 0
    """Each core's part of the weights, sums, shards and versions in shared memory."""
    must_stay: bool = False
    """Whether steps that an owner is about to read would be lost, since every split server is leaving."""


class SumKey(NamedTuple):
    cluster: str
    replica: int
    sum: int


@dataclass
class FixedVersion:
    stored: Block
    rank: int
    prepared: asyncio.Task[Weights] | None = None
    blocks: list[Block] = field(default_factory=list)
    users: int = 0
    used_at: float = 0.0


class Head:
    def __init__(self, engine: Engine, tasks: asyncio.TaskGroup) -> None:
        self._engine, self._tasks, self._boot = engine, tasks, secrets.randbits(63)
        self._engines, self._longest_head_row = Engines(engine, tasks, engine.setup.gpu), longest_row(engine.base.head)
        self._dealer = Dealer(self._engines)
        self._layers = engine.base.config.layers
        self._blocks = SumBlocks(self._engines, self._layers - engine.setup.cut, engine.optimizer.layer_floats)
        self._replicas: dict[str, ReplicaHere] = defaultdict(lambda: ReplicaHere(engine, self._engines, self._new_sum))
        self._versions: dict[str, FixedVersion] = {}
        self._awaited_until: dict[str, float] = {}
        self._cores: dict[str, int] = {}
        self._staying_until: dict[str, float] = {}
        self._callers = 0

    async def serve(self, listener: socket.socket) -> None:
        """Returns once no split server is left, or if none comes."""
        with closing(await asyncio.start_unix_server(self._hear, sock=listener, limit=BUFFER_BYTES)):
            give_up_at = time.monotonic() + KEEP_S
            while self._callers or not (self._cores or time.monotonic() > give_up_at):
                self._tidy(time.monotonic())
                await asyncio.sleep(TIDY_S)

    async def status(self, server: str, cores: int, is_leaving: bool) -> Status:
        """A split server's cores stay at work if it dies. One that is leaving brings none."""
        now = time.monotonic()
        self._cores[server], self._staying_until[server] = (0, 0.0) if is_leaving else (cores, now + LATE_AFTER_S)
        self._engines.resize(max(1, sum(self._cores.values())))
        is_unread = any(now < each.unread_at + LONGEST_UNSTORED_S for each in self._replicas.values())
        return Status(
            boot=self._boot,
            engines=len(self._engines.ready),
            trouble=self._engines.trouble,
            busy_s=self._engines.busy_s,
            group_positions=self._engines.group_positions,
            forward_s=self._engines.forward_s,
            longest_head_row=self._longest_head_row,
            shared_bytes=self._engines.shared_bytes,
            must_stay=is_unread and now > max(self._staying_until.values()),
        )

    async def obey(self, order: Order, below: list[Outcome]) -> Outcome:
        if order.callees[0].worker not in (0, self._boot):
            return Outcome()
        if isinstance(order, Collect) and order.holder != self._boot:
            order = replace(order, holder=0)
        try:
            return replace(await self._replicas[order.cluster].obey(order, below), done=[self._boot])
        except Lacking:
            return Outcome(lacking=[self._boot])
        except EngineLost:
            return Outcome()

    def forward(self, into: SumKey, key: PassKey, work: Parcel, terms: Terms, expected: int) -> ForwardReply:
        return own.forward(Trip(key, work, *terms), expected) if (own := self._sum(into)) else no_reply()

    async def excuse(self, into: SumKey, step: int, legs: int, expected: int) -> None:
        """So many of a step's legs will send no pass, so the others need not wait for them."""
        if own := self._sum(into):
            own.count_off(step, legs, expected)

    def backward(self, into: SumKey, key: PassKey, gradient: Parcel | None, weight: float) -> BackwardReply:
        return own.backward(key, gradient, weight) if (own := self._sum(into)) else no_reply()

    async def needs(self, weights: str) -> bool:
        """Whether the caller is to `fix` that version. The first to ask gets a start, so that only one reads it."""
        if (until := self._awaited_until.get(weights)) is None:
            self._awaited_until[weights] = time.monotonic() + LATE_AFTER_S
        while until and weights not in self._versions and time.monotonic() < until:
            await asyncio.sleep(0.01)
        return weights not in self._versions

    async def fix(self, weights: str, rank: int, stored: bytes) -> None:
        """Keeps a version for `predict` and `mark`, which raise `Lacking` without it."""
        if weights not in self._versions:
            block = self._engine.memory.new(len(stored) // 4 + 1)
            self._engine.memory[block].view(np.uint8)[: len(stored)] = np.frombuffer(stored, np.uint8)
            self._versions[weights] = FixedVersion(block, rank)
        self._versions[weights].used_at = time.monotonic()

    async def predict(self, weights: str, hidden_TD: Floats, layout: Layout) -> Prediction:
        with self._using(weights) as version:
            version.prepared = version.prepared or asyncio.create_task(self._prepare(version))
            return (await self._engines.submit(None, 1, Engine.predict, await version.prepared, hidden_TD, layout))[1]

    async def mark(self, weights: str, questions: list[Question], end_ids: Collection[int]) -> list[Mark]:
        number, submit = new_number(), self._engines.cores.submit
        with self._using(weights) as version:
            given = number, version.stored, version.rank, questions, end_ids
            process, _ = await submit(None, MARKING_RANK, Engine.begin_marking, *given)
            process.claims += 1
            try:
                while True:
                    _, marks = await submit(process, MARKING_RANK, Engine.mark_on, number, MARKING_PIECE_S)
                    if marks is not None:
                        return marks
            finally:
                process.claims -= 1
                self._engines.cores.forget(process, number=number)

    async def _hear(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """A call goes on if its caller dies, since another split server may repeat it."""

        async def answer(number: int, result: Awaitable[Any]) -> None:
            try:
                outbox.send(number, None, await result)
            except (Lacking, EngineLost, BadTensor) as error:
                outbox.send(number, error, None)

        def pass_on(number: int, reply: asyncio.Future[Any]) -> None:
            outbox.send(number, None, reply.result())

        outbox = Outbox(writer)
        self._callers += 1
        with closing(writer), suppress(EOFError, OSError):
            peer_of(writer.get_extra_info("socket"))
            while True:
                for number, method, given in await receive(reader):
                    if isinstance(result := method(self, *given), asyncio.Future):  # a pass, which is spared a task
                        result.add_done_callback(partial(pass_on, number))
                    else:
                        self._tasks.create_task(answer(number, result))
        self._callers -= 1

    def _sum(self, key: SumKey) -> OpenSum | None:
        replica = self._replicas[key.cluster]
        own = replica.sum
        return own if own and (replica.number, own.id) == (key.replica, key.sum) else None

    def _new_sum(self, step: Step, weights: Weights) -> OpenSum:
        return OpenSum(
            id=step.sum,
            weights=weights,
            engines=self._engines,
            dealer=self._dealer,
            blocks=self._blocks,
            tasks=self._tasks,
        )

    @contextmanager
    def _using(self, weights: str) -> Iterator[FixedVersion]:
        if not (version := self._versions.get(weights)):
            raise Lacking
        version.users += 1
        try:
            yield version
        finally:
            version.users, version.used_at = version.users - 1, time.monotonic()

    async def _prepare(self, version: FixedVersion) -> Weights:
        run, form = self._engines.run, Form(version.rank, self._engine.base.config.least_cut, exact=False)
        layers = self._layers - form.cut
        try:
            weights = Weights(self._engine.memory.new(layers, await run(Engine.prepared_floats, form)), form)
            version.blocks.append(weights.block)
            await all_of(run(Engine.take_stored, weights, layer, version.stored) for layer in range(layers))
        except EngineLost:
            version.prepared = None
            raise
        return weights

    def _tidy(self, now: float) -> None:
        self._engines.end_the_stopped()
        self._blocks.free_idle(now - KEEP_S)
        self._awaited_until = {name: until for name, until in self._awaited_until.items() if now < until}
        for name, version in list(self._versions.items()):
            if not version.users and now > version.used_at + KEEP_S:
                self._engines.free(self._versions.pop(name).stored, *version.blocks)
        for replica in (each for each in self._replicas.values() if not each.turn.locked()):
            if now > replica.used_at + KEEP_WEIGHTS_S:
                replica.drop_weights()
            if now > replica.used_at + KEEP_SHARD_S:
                replica.drop_shard()
