"""What a worker has of one cluster: its weights and open sum, and the layers that it holds, if any."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fleettune.model.stored_layer import Probes
from fleettune.split.worker.engine import Engine, Form, Gradient, Shard, Weights
from fleettune.split.worker.engines import MOST_TRIES, EngineLost, Engines, all_of
from fleettune.split.worker.memory import Block
from fleettune.split.worker.sums import OpenSum
from fleettune.wire.steps import Apply, Collect, Found, Order, Outcome, Read, Share, Step, Tally

NewSum = Callable[[Step, Weights], OpenSum]


class Lacking(Exception):
    """The worker does not have what an order needs, or a later order has overtaken it."""


class Collected(NamedTuple):
    """What a holder has been brought by the `Collect` of that number."""

    number: int
    gradients: list[Gradient]
    reply: Outcome
    """It has the passes that are in those gradients."""


class ReplicaHere:
    """Carries out its owner's orders. Those that change anything go one at a time."""

    def __init__(self, engine: Engine, engines: Engines, new_sum: NewSum) -> None:
        self._engine, self._engines, self._memory, self._new_sum = engine, engines, engine.memory, new_sum
        self._layers = engine.base.config.layers - engine.setup.cut
        self.sum: OpenSum | None = None
        self._weights: Weights | None = None
        self._names: dict[int, int] = {}
        """For each layer that is prepared, which weights it has."""
        self._collected = Collected(-1, [], Outcome())
        self.shard: Shard | None = None
        self.turn = asyncio.Lock()
        self.used_at = time.monotonic()
        self.unread_at = -math.inf
        """When it last took a step, unless the owner has read its layers since."""
        self._unread: set[int] = set()
        self._latest = 0
        """The number of the latest order. An owner gives its orders one after another."""
        self.number = self._founded = self._lineage = self._held_weights = -1
        self._applied, self._as_founded = (-1, Outcome()), Outcome()

    async def obey(self, order: Order, below: list[Outcome]) -> Outcome:
        """`below` has other machines' sums, for a `Collect`. Raises `Lacking` or `EngineLost` if it is not done."""
        if isinstance(order, Read):
            return await self._read(order)
        async with self.turn:
            if order.replica > self.number:
                self.drop_weights()
                self.number, self._founded, self._held_weights = order.replica, -1, -1
                self._applied, self.unread_at, self._latest = (-1, Outcome()), -math.inf, 0
            _require(order.replica == self.number and order.number >= self._founded)
            if isinstance(order, Apply) and order.number == self._applied[0]:
                return self._applied[1]
            _require(order.number >= self._latest)
            self._latest = order.number
            self.used_at = time.monotonic()
            match order:
                case Step():
                    self._open(order)
                case Found():
                    if order.number > self._founded:
                        await self._found(order)
                    self._holding(order.weights)
                    return self._as_founded
                case Share() if order.layers:
                    await self._take(order)
                case Share():
                    return await self._encode(order)
                case Collect():
                    return await self._collect(order, below)
                case Apply():
                    return await self._apply(order)
            return Outcome()

    def drop_weights(self) -> None:
        if self.sum:
            self.sum.release()
        if self._weights:
            self._engines.free(self._weights.block)
        self.sum, self._weights, self._names = None, None, {}
        self._collected = Collected(-1, [], Outcome())

    def drop_shard(self) -> None:
        self._engines.free(*(each for each in self.shard or () if isinstance(each, Block)))
        self.shard = None

    def _open(self, step: Step) -> None:
        """Promise 3 on a worker: a sum takes passes only while every layer has the step's weights."""
        _require([*self._names.values()] == [step.weights] * self._layers and bool(self._engines.ready))
        assert self._weights
        if not self.sum or step.sum > self.sum.id:
            if self.sum:
                self.sum.release()
            self.sum = self._new_sum(step, self._weights)
            self._collected = self._collected._replace(gradients=[])
        _require(self.sum.id == step.sum and self.sum.sealed is None)

    async def _found(self, order: Found) -> None:
        count, optimizer, new = len(order.layers), self._engine.optimizer, self._memory.new
        shard, self._founded, self._held_weights = self.shard, order.number, -1
        self.drop_weights()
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
        weights, run = await self._rewritten(order.exact), self._engines.run
        self._lineage = -1

        async def take(layer: int) -> Probes:
            probes = await run(Engine.load_held, shard, layer, order.layers[layer - order.first])
            await run(Engine.reset, shard, layer, is_same)
            await run(Engine.take_held, weights, layer, shard)
            return probes

        self._as_founded = Outcome(probes=await all_of(map(take, _layers_of(shard))))
        self._names |= dict.fromkeys(_layers_of(shard), order.weights)
        self._lineage, self._held_weights = order.lineage, order.weights

    async def _encode(self, order: Share) -> Outcome:
        shard = self._holding()
        _require(self._names.get(shard.first) == order.weights)
        values, rows = shard.values, range(shard.values.shape[0])
        return Outcome(layers=await all_of(self._engines.run(Engine.encode_held, values, x, order.exact) for x in rows))

    async def _take(self, order: Share) -> None:
        layers = dict(enumerate(order.layers, order.first))
        _require(all(self._names.get(layer, -1) <= order.weights for layer in layers))
        if any(self._names.get(layer) != order.weights for layer in layers):
            weights = await self._rewritten(order.exact)
            self._names |= dict.fromkeys(layers, -1)
            await all_of(self._engines.run(Engine.take_encoded, weights, *each) for each in layers.items())
            self._names |= dict.fromkeys(layers, order.weights)

    async def _collect(self, order: Collect, below: list[Outcome]) -> Outcome:
        """A worker that had no part in the step adds nothing of its own. A holder keeps what it first collected."""
        if order.holder and order.number == self._collected.number:
            return self._collected.reply
        _require(self._weights is not None and (self.sum is None or self.sum.id <= order.sum))
        assert self._weights
        sums = await self.sum.collect({*order.callees[0].passes}) if self.sum and self.sum.id == order.sum else []
        outcome = Outcome(
            summed=[key for each in sums for key in each.passes] + [key for each in below for key in each.summed],
            has_gradient=any(each.has_gradient for each in sums) or any(each.has_gradient for each in below),
        )
        gradients = [
            Gradient(layer, [each.block for each in sums], [each.layers[row] for each in below])
            for row, layer in enumerate(range(order.first, order.stop))
        ]
        if order.holder:
            self._collected = Collected(order.number, gradients, outcome)
        elif sums or below:
            form = self._weights.form
            outcome.layers = await all_of(self._engines.run(Engine.encode_gradient, form, each) for each in gradients)
        return outcome

    async def _apply(self, order: Apply) -> Outcome:
        shard = self._holding(order.weights)
        number, gradients, reply = self._collected
        _require(bool(gradients) and number == order.collected)
        _require(sorted(reply.summed) == sorted(order.passes))
        self._collected, self._held_weights = self._collected._replace(gradients=[]), -1
        weights = await self._rewritten(self._form.exact)
        self._names |= dict.fromkeys(_layers_of(shard), -1)

        async def step(gradient: Gradient) -> tuple[np.ndarray, Tally]:
            """A lost engine may have half changed that layer's optimizer, which then begins again."""
            for _ in range(MOST_TRIES):
                try:
                    given = weights, shard, gradient, order.move
                    return (await self._engines.cores.submit(None, -1, Engine.step, *given))[1]
                except EngineLost:
                    await self._engines.run(Engine.reset, shard, gradient.layer)
            raise EngineLost

        probes, tallies = zip(*await all_of(map(step, gradients)), strict=True)
        if self.sum:
            self.sum.release()
        self.shard = shard._replace(values=shard.spare, spare=shard.values, steps=shard.steps + 1)
        self._held_weights = order.weights + 1
        self._applied = order.number, Outcome(probe=np.sum(probes, 0).tolist(), tallies=[*tallies])
        self._names |= dict.fromkeys(_layers_of(shard), self._held_weights)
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
        if not self._weights:
            raise Lacking
        return self._weights.form

    def _holding(self, weights: int | None = None) -> Shard:
        if not self.shard or self._held_weights < 0 or weights not in (None, self._held_weights):
            raise Lacking
        return self.shard

    async def _rewritten(self, exact: bool) -> Weights:
        """Returns the weights, which are about to change. No pass that is under way at the old ones will count."""
        if self.sum:
            self.sum.seal(())
        if not self._weights:
            floats = await self._engines.run(Engine.prepared_floats, form := self._engine.usual._replace(exact=exact))
            self._weights = Weights(self._memory.new(self._layers, floats), form)
        self._weights = self._weights._replace(changes=self._weights.changes + 1)
        return self._weights


def _layers_of(shard: Shard) -> range:
    return range(shard.first, shard.first + shard.values.shape[0])


def _require(condition: bool) -> None:
    if not condition:
        raise Lacking
