"""What a worker has of one cluster: each lane's weights and open sum, and the layers that it holds, if any."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from fleettune.model.stored_layer import Probes
from fleettune.split.worker.engine import Engine, Form, Gradient, Shard, Weights
from fleettune.split.worker.engines import MOST_TRIES, EngineLost, Engines, all_of
from fleettune.split.worker.memory import Block
from fleettune.split.worker.sums import OpenSum, Pace
from fleettune.wire.steps import Apply, Collect, Drop, Fork, Found, Order, Outcome, Read, Share, Step, Tally

NewSum = Callable[[Step, Weights, Pace], OpenSum]


class Lacking(Exception):
    """The worker does not have what an order needs, or a later order has overtaken it."""


@dataclass
class Lane:
    weights: Weights | None = None
    names: dict[int, int] = field(default_factory=dict)
    """For each layer that is prepared, which weights it has."""
    sum: OpenSum | None = None
    pace: Pace = field(default_factory=Pace)
    collected: list[Gradient] = field(default_factory=list)
    collect_number: int = -1
    as_collected: Outcome = field(default_factory=Outcome)
    """The reply to that `Collect`, which has the passes that are in `collected`."""
    fork_steps: int = 0
    fork: tuple[Block, Block] | None = None
    """A slow lane's copy of the shard's values, and of its optimizer's roots."""


class ReplicaHere:
    """Carries out its owner's orders. Those that change anything go one at a time."""

    def __init__(self, engine: Engine, engines: Engines, new_sum: NewSum) -> None:
        self._engine, self._engines, self._memory, self._new_sum = engine, engines, engine.memory, new_sum
        self._layers = engine.base.config.layers - engine.setup.cut
        self.lanes: dict[int, Lane] = defaultdict(Lane)
        self.shard: Shard | None = None
        self.turn = asyncio.Lock()
        self.used_at = time.monotonic()
        self.unread_at = -math.inf
        """When it last took a step, unless the owner has read its layers since."""
        self._unread: set[int] = set()
        self._latest = Counter[int]()
        """The number of each lane's latest order. An owner gives a lane's orders one after another."""
        self.number = self._founded = self._lineage = self._held_weights = -1
        self._applied, self._as_founded = (-1, Outcome()), Outcome()

    async def obey(self, order: Order, below: list[Outcome]) -> Outcome:
        """`below` has other machines' sums, for a `Collect`. Raises `Lacking` or `EngineLost` if it is not done."""
        if isinstance(order, Read):
            return await self._read(order)
        async with self.turn:
            if order.replica > self.number:
                self.drop_lanes()
                self.number, self._founded, self._held_weights = order.replica, -1, -1
                self._applied, self.unread_at, self._latest = (-1, Outcome()), -math.inf, Counter()
            _require(order.replica == self.number and order.number >= self._founded)
            if isinstance(order, Apply) and order.number == self._applied[0]:
                return self._applied[1]
            _require(order.number >= self._latest[order.lane])
            self._latest[order.lane] = order.number
            self.used_at, lane = time.monotonic(), self.lanes[order.lane]
            match order:
                case Step():
                    self._open(order, lane)
                case Found():
                    if order.number > self._founded:
                        await self._found(order)
                    self._holding(order.weights)
                    return self._as_founded
                case Drop():
                    self._drop(self.lanes.pop(order.lane))
                case Fork():
                    await self._fork(order, lane)
                case Share() if order.layers:
                    await self._take(order, lane)
                case Share():
                    return await self._encode(order, lane)
                case Collect():
                    return await self._collect(order, lane, below)
                case Apply():
                    return await self._apply(order, lane)
            return Outcome()

    def drop_lanes(self) -> None:
        while self.lanes:
            self._drop(self.lanes.popitem()[1])

    def drop_shard(self) -> None:
        self._engines.free(*(each for each in self.shard or () if isinstance(each, Block)))
        self.shard = None

    def _drop(self, lane: Lane) -> None:
        if lane.sum:
            lane.sum.release()
        self._engines.free(*(lane.fork or ()), *([lane.weights.block] if lane.weights else ()))

    def _open(self, step: Step, lane: Lane) -> None:
        """Promise 3 on a worker: a sum takes passes only while every layer has the step's weights."""
        _require([*lane.names.values()] == [step.weights] * self._layers and bool(self._engines.ready))
        assert lane.weights
        if not lane.sum or step.sum > lane.sum.id:
            if lane.sum:
                lane.sum.release()
            lane.sum, lane.collected = self._new_sum(step, lane.weights, lane.pace), []
        _require(lane.sum.id == step.sum and lane.sum.sealed is None)

    async def _found(self, order: Found) -> None:
        count, optimizer, new = len(order.layers), self._engine.optimizer, self._memory.new
        shard, self._founded, self._held_weights = self.shard, order.number, -1
        self.drop_lanes()
        is_same = bool(
            shard and (self._lineage, _layers_of(shard)) == (order.lineage, range(order.first, order.first + count))
        )
        if not (shard and is_same):
            self.drop_shard()
            values, spare = (new(count, 2, optimizer.layer_floats) for _ in range(2))
            roots, covariances = (new(count, optimizer.state_floats) for _ in range(2))
            shard = self.shard = Shard(
                order.first, values, spare, new(count, optimizer.layer_floats), roots, covariances
            )
        weights, run = await self._rewritten(lane := self.lanes[0], order.exact), self._engines.run
        self._lineage = -1

        async def take(layer: int) -> Probes:
            probes = await run(Engine.load_held, shard, layer, order.layers[layer - order.first])
            await run(Engine.reset, shard, layer, is_same)
            await run(Engine.take_held, weights, layer, shard)
            return probes

        self._as_founded = Outcome(probes=await all_of(map(take, _layers_of(shard))))
        lane.names |= dict.fromkeys(_layers_of(shard), order.weights)
        self._lineage, self._held_weights = order.lineage, order.weights

    async def _fork(self, order: Fork, lane: Lane) -> None:
        shard = self._holding(order.weights)
        if lane.fork and lane.names.get(shard.first) == order.weights:
            return
        lane.fork = lane.fork or (self._memory.new(*shard.values.shape), self._memory.new(*shard.roots.shape))
        weights, lane.names = await self._rewritten(lane, self._form.exact), {}
        await all_of(self._engines.run(Engine.take_held, weights, each, shard, lane.fork) for each in _layers_of(shard))
        lane.names, lane.fork_steps = dict.fromkeys(_layers_of(shard), order.weights), shard.steps

    async def _encode(self, order: Share, lane: Lane) -> Outcome:
        shard = self._holding()
        _require(lane.names.get(shard.first) == order.weights)
        values, rows = lane.fork[0] if lane.fork else shard.values, range(shard.values.shape[0])
        return Outcome(layers=await all_of(self._engines.run(Engine.encode_held, values, x, order.exact) for x in rows))

    async def _take(self, order: Share, lane: Lane) -> None:
        layers = dict(enumerate(order.layers, order.first))
        _require(all(lane.names.get(layer, -1) <= order.weights for layer in layers))
        if any(lane.names.get(layer) != order.weights for layer in layers):
            weights = await self._rewritten(lane, order.exact)
            lane.names |= dict.fromkeys(layers, -1)
            await all_of(self._engines.run(Engine.take_encoded, weights, *each) for each in layers.items())
            lane.names |= dict.fromkeys(layers, order.weights)

    async def _collect(self, order: Collect, lane: Lane, below: list[Outcome]) -> Outcome:
        """A worker that had no part in the step adds nothing of its own. A holder keeps what it first collected."""
        if order.holder and order.number == lane.collect_number:
            return lane.as_collected
        _require(lane.weights is not None and (lane.sum is None or lane.sum.id <= order.sum))
        assert lane.weights
        sums = await lane.sum.collect({*order.callees[0].passes}) if lane.sum and lane.sum.id == order.sum else []
        outcome = Outcome(
            summed=[key for each in sums for key in each.passes] + [key for each in below for key in each.summed],
            has_gradient=any(each.has_gradient for each in sums) or any(each.has_gradient for each in below),
        )
        gradients = [
            Gradient(layer, [each.block for each in sums], [each.layers[row] for each in below])
            for row, layer in enumerate(range(order.first, order.stop))
        ]
        if order.holder:
            lane.collected, lane.collect_number, lane.as_collected = gradients, order.number, outcome
        elif sums or below:
            form = lane.weights.form
            outcome.layers = await all_of(self._engines.run(Engine.encode_gradient, form, each) for each in gradients)
        return outcome

    async def _apply(self, order: Apply, lane: Lane) -> Outcome:
        shard = self._holding(order.weights)
        _require(bool(lane.collected) and lane.collect_number == order.collected)
        _require(sorted(lane.as_collected.summed) == sorted(order.passes))
        gradients, lane.collected, self._held_weights = lane.collected, [], -1
        weights = await self._rewritten(usual := self.lanes[0], self._form.exact)
        usual.names |= dict.fromkeys(_layers_of(shard), -1)
        stepping = shard._replace(roots=lane.fork[1], steps=lane.fork_steps) if lane.fork else shard
        made_at = lane.fork[0] if lane.fork else shard.values

        async def step(gradient: Gradient) -> tuple[np.ndarray, Tally]:
            """A lost engine may have half changed that layer's optimizer, which then begins again."""
            for _ in range(MOST_TRIES):
                try:
                    given = weights, stepping, gradient, order.move, made_at
                    return (await self._engines.cores.submit(None, -1, Engine.step, *given))[1]
                except EngineLost:
                    await self._engines.run(Engine.reset, shard, gradient.layer)
            raise EngineLost

        probes, tallies = zip(*await all_of(map(step, gradients)), strict=True)
        if lane.sum:
            lane.sum.release()
        self.shard = shard._replace(values=shard.spare, spare=shard.values, steps=shard.steps + (not order.lane))
        self._held_weights = order.weights + 1
        self._applied = order.number, Outcome(probe=np.sum(probes, 0).tolist(), tallies=[*tallies])
        usual.names |= dict.fromkeys(_layers_of(shard), self._held_weights)
        self.unread_at, self._unread = time.monotonic(), {*_layers_of(shard)}
        return self._applied[1]

    async def _read(self, order: Read) -> Outcome:
        """It takes no turn, so that no step waits for it. It fails if the weights have changed meanwhile."""
        shard, founded = self._holding(order.weights), self._founded
        _require(order.number > founded and order.layer in _layers_of(shard))
        stored, probes = await self._engines.run(Engine.store_held, shard, order.layer)
        _require((self.number, self._founded, self._held_weights) == (order.replica, founded, order.weights))
        self._unread.discard(order.layer)
        self.unread_at = self.unread_at if self._unread else -math.inf
        return Outcome(stored=stored, probes=[probes])

    @property
    def _form(self) -> Form:
        if not (weights := self.lanes[0].weights):
            raise Lacking
        return weights.form

    def _holding(self, weights: int | None = None) -> Shard:
        if not self.shard or self._held_weights < 0 or weights not in (None, self._held_weights):
            raise Lacking
        return self.shard

    async def _rewritten(self, lane: Lane, exact: bool) -> Weights:
        """The lane's weights, which are about to change. No pass that is under way at the old ones will count."""
        if lane.sum:
            lane.sum.seal(())
        if not lane.weights:
            floats = await self._engines.run(Engine.prepared_floats, form := self._engine.usual._replace(exact=exact))
            lane.weights = Weights(self._memory.new(self._layers, floats), form)
        lane.weights = lane.weights._replace(changes=lane.weights.changes + 1)
        return lane.weights


def _layers_of(shard: Shard) -> range:
    return range(shard.first, shard.first + shard.values.shape[0])


def _require(condition: bool) -> None:
    if not condition:
        raise Lacking
