"""A stand-in for a cluster's owner, whose every step a test can call, lose or pace by hand."""

import asyncio
import itertools
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

import numpy as np

from fleettune.device.training.leg import Leg
from fleettune.model.adapter import Adapter
from fleettune.model.codec import encode_flat
from fleettune.model.muon import flatten
from fleettune.store.context import Context
from fleettune.wire.identity import Credentials
from fleettune.wire.steps import LegProgress, Step, Sum, Worker, add_up
from fleettune.wire.tree import Tree

_numbers = itertools.count(1)


class ScriptedOwner:
    """Its weights never move, and it stores each pass as soon as it has counted it."""

    def __init__(self, credentials: Credentials, version: Adapter, servers: Sequence[Context], cluster: str) -> None:
        self.tree, self.servers, self.cluster, self.replica = Tree(credentials), servers, cluster, next(_numbers)
        self.parameters = flatten({key: factors for key, factors in version.items() if key[0]})
        self.gradient = np.zeros_like(self.parameters)
        self.counted: Counter[int] = Counter()
        self.steps_of: dict[int, list[int]] = {}

    async def step(
        self, legs: Sequence[Leg], patience_s: float = 120, window_s: float = 120, lose: bool = False, lane: int = 0
    ) -> Sum:
        """The workers have no places, so they form a chain: the deepest tree."""
        workers = [Worker(server.name, server.peer_address, self._progress(legs, server)) for server in self.servers]
        number, weights = next(_numbers), encode_flat(self.parameters, True)
        step = Step(self.cluster, self.replica, lane, number, 0, weights, True, window_s, patience_s)
        total, gradient = add_up(await self.tree.gather(step, workers), None, True)
        if gradient is not None and not lose:
            self.gradient += gradient
            for each in total.passes:
                self.counted[each.leg] += 1
                self.steps_of.setdefault(each.leg, []).append(number)
        return total

    @asynccontextmanager
    async def stepping(self, *legs: Leg, patience_s: float = 120) -> AsyncIterator[None]:
        async def step_on() -> None:
            while True:
                await self.step(legs, patience_s, window_s=0.1)
                await asyncio.sleep(0.01)

        task = asyncio.create_task(step_on())
        try:
            yield
        finally:
            task.cancel()

    def _progress(self, legs: Sequence[Leg], server: Context) -> list[LegProgress]:
        numbers = [leg.ticket.leg for leg in legs if leg.ticket.server == server.name]
        return [LegProgress(number, self.counted[number], self.counted[number]) for number in numbers]
