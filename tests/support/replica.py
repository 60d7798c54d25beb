"""A replica in one process: the product's schedule and moves, with the weights and optimizer that holders keep."""

import numpy as np

from fleettune.aggregator.holders import Start
from fleettune.model.adapter import VERSION_CODEC, of_layers, pack
from fleettune.model.arrays import Adapter, Floats
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.private_replica import PrivateSchedule
from fleettune.model.probe import flat_probe
from fleettune.model.recipe import Recipe
from fleettune.model.replica import Schedule
from fleettune.model.stored_layer import LayerCodec, StoredLayer, published


def start_of(config: ModelConfig, version: Adapter) -> Start:
    """Its layers above the first, with no lead."""
    means = (pack(of_layers(version, range(each, each + 1)), VERSION_CODEC) for each in range(1, config.layers))
    return Start(LayerCodec(config, 1, len(version[0, "q"].a_RI)), [*map(StoredLayer, means)])


class Replica(Schedule):
    def __init__(
        self, config: ModelConfig, version: Adapter, cut: int, tokens_so_far: float, rate: float = Recipe.rate, **more
    ) -> None:
        super().__init__(config, tokens_so_far, rate, **more)
        self._shapes = of_layers(version, range(cut, config.layers))
        self.layers, self.parameters, self.optimizer = config.layers - cut, flatten(self._shapes), Muon(self._shapes)
        self._momentum, self.lead = (np.zeros(len(self.parameters), np.float32) for _ in range(2))

    def begin_night(self) -> None:
        super().begin_night()
        self._momentum[:] = 0

    def step(self, gradient: Floats, tokens: float) -> None:
        """Steps on a sum of passes' gradients, which was computed at the present parameters."""
        if tokens > 0:
            move = self.plan_step(tokens)
            change = move.change(gradient, self.optimizer, self._momentum)
            move.apply(change, self.parameters, self.lead)
            self.note_taken(move, flat_probe(change))

    def published(self) -> Adapter:
        return unflatten(published(self.parameters, self.lead), self._shapes)


class PrivateReplica(Replica, PrivateSchedule):
    pass
