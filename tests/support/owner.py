"""A stand-in for a cluster's owner, whose every order a test can give, lose or pace by hand."""

import asyncio
import itertools
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

import numpy as np

from fleettune.device.training.leg import Leg
from fleettune.model.adapter import VERSION_CODEC, Adapter, of_layers, pack
from fleettune.model.codec import decode_flat
from fleettune.model.muon import flatten, unflatten
from fleettune.model.stored_layer import StoredLayer
from fleettune.split.worker.margins import parted
from fleettune.store.context import Context
from fleettune.wire.identity import Credentials
from fleettune.wire.steps import AnyOrder, Callee, Collect, Found, LegProgress, Outcome, Share, Step, combined
from fleettune.wire.tree import Tree

_numbers = itertools.count(1)


def worker_of(server: Context) -> int:
    """0 for a server that has never run."""
    return server.vitals.member.worker if server.vitals.member else 0


class ScriptedOwner:
    """Its weights move only if a test changes `parameters`, and it stores each pass as soon as it has counted it.

    The split servers have no places, so they form a chain: the deepest tree.
    """

    def __init__(self, credentials: Credentials, version: Adapter, servers: Sequence[Context], cluster: str) -> None:
        self.tree, self.servers, self.cluster, self.replica = Tree(credentials), servers, cluster, next(_numbers)
        self.parameters = flatten({key: factors for key, factors in version.items() if key[0]})
        self.layers, self._like = max(layer for layer, _ in version), of_layers(version, range(1))
        self.gradient, self._founded = np.zeros_like(self.parameters), None
        self.counted: Counter[int] = Counter()
        self.steps_of: dict[int, list[int]] = {}

    def heading(self) -> dict:
        return {"cluster": self.cluster, "replica": self.replica, "number": next(_numbers)}

    async def supply(self) -> None:
        """Gives every worker the weights. The first holds them."""
        holder, *others = sorted(self._one_for_each_worker(), key=lambda server: not worker_of(server))
        if not np.array_equal(self._founded, self.parameters):
            layers = [
                StoredLayer(pack(unflatten(x, self._like), VERSION_CODEC))
                for x in np.split(self.parameters, self.layers)
            ]
            await self.order(Found(**self.heading(), first=0, layers=layers, exact=True, lineage=0), [holder])
            self._founded = self.parameters.copy()
        if others:
            await self.order(Share(**self.heading(), exact=True), [holder, *others])

    async def order(self, order: AnyOrder, servers: Sequence[Context], legs: Sequence[Leg] = ()) -> Outcome:
        callees = [Callee(each.name, each.peer_address, self._progress(legs, each)) for each in servers]
        return combined(await self.tree.gather(order, callees))

    async def step(
        self,
        legs: Sequence[Leg],
        patience_s: float = 120,
        window_s: float = 120,
        lose: bool = False,
        **terms,
    ) -> Outcome:
        """Adds the step's sum to `gradient`, unless it is to `lose` that."""
        await self.supply()
        step = Step(**self.heading(), sum=next(_numbers), window_s=window_s, patience_s=patience_s, **terms)
        for _ in range(step.turns):
            next(_numbers)
        total = await self.order(step, self.servers, legs)
        if not lose:
            await self._collect(step, [(each.leg, step.number + each.turn) for each in total.passes])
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

    async def _collect(self, step: Step, passes: list[tuple[int, int]]) -> None:
        """With no holder named, the sum comes all the way up."""
        collect = Collect(**self.heading(), sum=step.sum, holder=0, first=0, stop=self.layers)
        callees = [Callee(each.name, each.peer_address, [], passes=passes) for each in self._one_for_each_worker()]
        for outcome in await self.tree.gather(collect, callees):
            if outcome.layers:
                self.gradient += np.concatenate([decode_flat(parted(layer)[1], True) for layer in outcome.layers])
            for leg, turn in outcome.summed:
                self.counted[leg] += 1
                self.steps_of.setdefault(leg, []).append(turn)

    def _one_for_each_worker(self) -> list[Context]:
        return [*{worker_of(each) or -place: each for place, each in enumerate(self.servers)}.values()]

    def _progress(self, legs: Sequence[Leg], server: Context) -> list[LegProgress]:
        numbers = [leg.ticket.leg for leg in legs if leg.ticket.server == server.name]
        return [LegProgress(number, self.counted[number], self.counted[number]) for number in numbers]
