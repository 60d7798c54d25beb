"""Engines that do no arithmetic: a sum, and a layer's weights, are the list of the passes that have gone into them."""

import asyncio
import itertools
import pickle
from collections import defaultdict
from types import SimpleNamespace

import numpy as np

from fleettune.model.prediction import EncodedPrediction
from fleettune.model.probe import flat_probe
from fleettune.model.stored_layer import Probes, StoredLayer
from fleettune.split.worker.engines import EngineLost, Engines, Process
from fleettune.split.worker.memory import Block
from fleettune.wire.steps import Tally

PROBE = flat_probe(np.ones(8, np.float32))
PROBES = Probes(PROBE.tolist(), PROBE.tolist())


def passes_in(layer: StoredLayer) -> list[bytes]:
    return layer.mean.split()


class ListingEngines:
    """Stands for `Engines`. Each method after `_finish` does the `Engine`'s job of its name."""

    on_gpus, group_positions, shared_bytes, forward_s = False, 64, 0, 0.0
    run = Engines.run

    def __init__(self, dice, count: int = 2) -> None:
        self.cores, self.ready, self._dice = self, [Process(0, None) for _ in range(count)], dice
        offsets = itertools.count()
        self.memory = SimpleNamespace(new=lambda *shape: Block(next(offsets), shape))
        self._blocks, self._graphs, self._adding_to = defaultdict(dict), {}, {}
        self._free_at = defaultdict(float)

    def with_room(self) -> list[Process]:
        return self._dice.sample(self.ready, len(self.ready))

    def replace_one(self) -> None:
        self.ready.pop(0).is_gone = True
        self.ready.append(Process(0, None))

    def submit(self, on, rank, job, *given) -> asyncio.Future:
        process, result, loop = on or self._dice.choice(self.ready), asyncio.Future(), asyncio.get_running_loop()
        self._free_at[process] = max(self._free_at[process], loop.time()) + self._dice.uniform(0.001, 0.01)
        loop.call_at(self._free_at[process], self._finish, process, job.__name__, given, result)
        return result

    def forget(self, *_, **__) -> None:
        pass

    free = forget

    def _finish(self, process, job: str, given, result) -> None:
        if result.cancelled():
            return
        if process.is_gone:
            return result.set_exception(EngineLost())
        self._process = process
        result.set_result((process, getattr(self, job)(*pickle.loads(pickle.dumps(given)))))

    def prepared_floats(self, form):
        return 1

    def reset(self, *_):
        pass

    def forward(self, number, weights, passes, *_):
        ages = {*self._blocks[weights.block].values()}
        self._graphs[number] = weights.block, [(each.hidden, ages) for each in passes]
        return [pickle.dumps(EncodedPrediction(b"", b""))] * len(passes)

    def backward(self, number, keys, gradients, weights, new_sum, trays):
        prepared, passes = self._graphs.pop(number)
        if new_sum:
            self._adding_to[self._process, prepared], self._blocks[new_sum] = new_sum, []
        self._blocks[self._adding_to[self._process, prepared]] += itertools.compress(passes, gradients)
        return [(each and pickle.dumps(b"at the cut"), True) for each in gradients]

    def load_held(self, shard, layer, stored):
        self._blocks[shard.values][layer - shard.first] = passes_in(stored)
        return PROBES

    def store_held(self, shard, layer):
        return StoredLayer(b" ".join(self._blocks[shard.values][layer - shard.first])), PROBES

    def take_held(self, weights, layer, shard):
        self._blocks[weights.block][layer] = len(self._blocks[shard.values][layer - shard.first])

    def encode_held(self, values, row, exact):
        return b"%d" % len(self._blocks[values][row])

    def take_encoded(self, weights, layer, encoded):
        self._blocks[weights.block][layer] = int(encoded)

    def encode_gradient(self, form, gradient):
        parts = *(self._blocks[each] for each in gradient.sums), *map(pickle.loads, gradient.encoded)
        return pickle.dumps([*itertools.chain(*parts)])

    def step(self, weights, shard, gradient, move):
        """A pass that was predicted at other weights goes in under another name."""
        before = self._blocks[shard.values][row := gradient.layer - shard.first]
        summed = pickle.loads(self.encode_gradient(weights.form, gradient))
        names = [name if ages == {len(before)} else b"stale:" + name for name, ages in summed]
        self._blocks[shard.spare][row] = before + names
        self._blocks[weights.block][gradient.layer] = len(before + names)
        return PROBE, Tally(len(names), 0, 0, 0)
