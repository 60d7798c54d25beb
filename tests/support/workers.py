"""A stand-in for a cluster's workers, which carries out a real owner's orders in plain numpy, and checks them."""

import asyncio

import numpy as np
from msgspec.structs import replace

from fleettune.aggregator.holders import Start
from fleettune.aggregator.stepper import Stepper
from fleettune.aggregator.workers import Workers
from fleettune.ledger.state import State
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon, flatten
from fleettune.model.probe import flat_probe
from fleettune.model.replica import Schedule
from fleettune.model.stored_layer import LayerCodec, Probes, StoredLayer
from fleettune.store.presence import Member
from fleettune.wire.steps import (
    AnyOrder,
    Apply,
    Callee,
    Collect,
    CountedPass,
    Found,
    Outcome,
    Read,
    Share,
    Step,
    Tally,
    mark_of,
)


class PlainWorkers:
    """Split servers s0, s1..., each with a worker of its own. They are also the roster and the tree that reach them.

    Every leg has a pass ready. Subclasses say otherwise in `take_passes`, and pace the steps in `gather`.
    """

    def __init__(self, config: ModelConfig, count: int = 1, rank: int = 4) -> None:
        self.members = {f"s{at}": Member("split", f"s{at}", "", 1, worker=1 + at) for at in range(count)}
        self.failed_at: dict[str, float] = {}
        self.applied: list[list[int]] = []
        """For each step, the leg of each of its passes."""
        self.lineage, self._like = None, of_layers(initial_adapter(config, rank), range(1, config.layers))
        self._layers = config.layers - 1
        self.codec, self.schedule = LayerCodec(config, 1, rank), Schedule(config, 0)

    def new_stepper(self, state: State, cluster: str = "c1", number: int = 1, roster=None) -> Stepper:
        """A real one, which begins from the initial adapter and goes by `schedule`."""
        start, workers = Start(self.codec, [StoredLayer()] * self._layers), Workers(roster or self, self)
        return Stepper(state, cluster, number, schedule=self.schedule, start=start, workers=workers)

    @property
    def reached(self) -> Workers:
        return Workers(self, self)

    def alive(self) -> list[Member]:
        return [*self.members.values()]

    serving = alive

    def take_passes(self, step: Step, callee: Callee) -> Outcome:
        return Outcome(passes=[CountedPass(each.leg, 8) for each in callee.legs])

    def has_weight(self, leg: int) -> bool:
        return True

    def gradient(self) -> np.ndarray:
        return np.ones_like(self.parameters)

    async def gather(self, step: Step, callees: list[Callee]) -> list[Outcome]:
        await asyncio.sleep(0.001)
        return [] if step.is_roll_call else [self._step(step, callee) for callee in callees]

    async def call(self, order: AnyOrder, callees: list[Callee]) -> Outcome:
        outcome = Outcome(done=[self.members[each.name].worker for each in callees])
        match order:
            case Found():
                outcome.probes = self._found(order)
            case Share():
                assert order.weights == self._weights
                self._copies |= {each.name: order.weights for each in callees}
            case Collect():
                for each in callees:
                    own = self._sums.get((each.name, order.sum, self._weights), set())
                    if own.issubset(each.passes):
                        outcome.summed += own
                self._collected, outcome.has_gradient = {order.number: outcome.summed}, True
            case Apply():
                outcome.probe = self._apply(order)
                outcome.tallies = [Tally(len(order.passes), sum(map(mark_of, order.passes)), 0, 0)] * self._layers
            case Read():
                assert order.weights == self._weights
                outcome.stored, *outcome.probes = self.codec.store(*[*self._by_layer()][order.layer])
        self._copies[callees[0].name] = self._weights
        return outcome

    def _step(self, step: Step, callee: Callee) -> Outcome:
        assert self._copies[callee.name] == step.weights == self._weights
        outcome = self.take_passes(step, callee)
        outcome.done = [self.members[callee.name].worker]
        outcome.passes = [replace(each, worker=outcome.done[0]) for each in outcome.passes]
        taken = {(each.leg, step.number + each.turn) for each in outcome.passes if self.has_weight(each.leg)}
        self._sums.setdefault((callee.name, step.sum, step.weights), set()).update(taken)
        return outcome

    def _by_layer(self):
        return zip(range(self._layers), *(np.split(x, self._layers) for x in (self.parameters, self.lead)), strict=True)

    def _found(self, order: Found) -> list[Probes]:
        self.parameters, self.lead = flatten(self._like), flatten(self._like)
        if order.lineage != self.lineage:
            self.lineage, self.optimizer = order.lineage, Muon(self._like)
        self._momentum, self._weights = np.zeros_like(self.lead), order.weights
        self._copies, self._sums, self._collected = {}, {}, {}
        return [self.codec.load(layer, order.layers[layer], *arrays) for layer, *arrays in self._by_layer()]

    def _apply(self, order: Apply) -> list[float]:
        assert order.weights == self._weights
        assert order.passes == sorted(self._collected.pop(order.collected))
        self.applied.append([leg for leg, _ in order.passes])
        self.change = order.move.change(self.gradient(), self.optimizer, self._momentum)
        order.move.apply(self.change, self.parameters, self.lead)
        self._weights = order.weights + 1
        return flat_probe(self.change).tolist()
