"""A simulated night of one cluster, whose devices take the passes that their tickets name and may come at any time."""

import asyncio
import math
from collections import Counter
from collections.abc import Collection

from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import WANT_OF_COMPANY, Refused
from tests.support.simulation.admission import Night

ASKS_AGAIN_S = 10
MEAN_ANSWER = 4


class PacedNight(Night):
    def __init__(
        self,
        examples: dict[str, int],
        memory: dict[str, int] | None = None,
        comes_at: dict[str, float] | None = None,
        leaving: Collection[str] = (),
        fitting: dict[str, int] | None = None,
        slow: Collection[str] = (),
    ) -> None:
        """Those that are `leaving` are switched off once they have finished.

        `fitting` has the examples that a device can turn around by its deadline.
        """
        super().__init__({name: [["c1", count]] for name, count in examples.items()})
        self.ever_refused, self.steps, self.rehearsed = set(), [], 0
        self._memory, self._comes_at, self._leaving = memory or {}, comes_at or {}, leaving
        self._fitting, self._slow = fitting or {}, slow
        self._tickets, self._passes = {}, Counter()

    @property
    def saved(self) -> dict[str, int]:
        return {name: device.position for name, device in self.state.devices.items()}

    def _pass_size(self, leg) -> int:
        """A size that is no whole number is rounded up and down in turn, as a device does."""
        self._passes[leg.number] += 1
        size = math.ceil(self._passes[leg.number] * self._tickets[leg.number].pass_examples) - leg.stored_examples
        size = min(size, self._fitting.get(leg.assignment.device, size))
        self.rehearsed += size if leg.assignment.is_rehearsal else 0
        return size

    async def _step(self, cluster: str) -> None:
        devices, before = {leg.assignment.device for leg in self._stepping.values()}, self._passes.total()
        await super()._step(cluster)
        for name in self._slow:
            self.state.devices[name].is_slow = True
        if self._passes.total() > before:
            self.steps.append(devices)

    async def _device(self, name: str, runs: list[list]) -> None:
        await asyncio.sleep(self._comes_at.get(name, 0))
        await super()._device(name, runs)

    async def _call(self, name: str, left: int, **more) -> pb.CheckInReply:
        if name in self._memory:
            more["memory_bytes"] = self._memory[name]
        if name in self._fitting and self.state.devices[name].position:
            more["fitting_answers"] = self._fitting[name] * MEAN_ANSWER
        while True:
            try:
                return await super()._call(name, left, **more)
            except Refused as refusal:
                assert refusal.reason in WANT_OF_COMPANY
                if name not in self.ever_refused:
                    self.got_on_at.append(self.now())
                self.ever_refused.add(name)
                await asyncio.sleep(ASKS_AGAIN_S)

    async def _rehearse(self, name: str, clusters, stays: bool = False) -> None:
        if name not in self._leaving:
            await super()._rehearse(name, clusters, stays)

    async def _train(self, reply: pb.CheckInReply, most: int = 10**6):
        ticket = pb.Ticket.FromString(reply.ticket.body)
        self._tickets[ticket.leg] = ticket
        if ticket.passes and ticket.device in self._fitting:
            most = min(most, ticket.passes * self._fitting[ticket.device])
        return await super()._train(reply, most)
