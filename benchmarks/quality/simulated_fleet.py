"""The devices and split servers of `simulation.py`: their data, and their passes at four bits."""

import math
import mmap
import multiprocessing
from dataclasses import astuple, dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

from fleettune.lab.scoring.truth import Day, Truth, encoded
from fleettune.lab.scoring.whole_model import Corpus, WholeModel
from fleettune.model import kernels
from fleettune.model.adapter import of_layers, pack, unpack
from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode_activations, encode_activations, encode_and_round
from fleettune.model.halves import DeviceHalf
from fleettune.model.kernels.portable import Norm, count_runs
from fleettune.model.muon import flatten, unflatten
from fleettune.model.prediction import chances_for
from fleettune.model.projection import Start
from fleettune.model.recipe import Recipe, pass_length, update_rank
from fleettune.model.stack import Stack
from fleettune.model.tokens import Encoder


@dataclass(frozen=True)
class Setup:
    model: str = ""
    workers: int = 1
    replicas: int = 1
    """More than one share the workers, and are averaged for each version."""
    seed: int = 0
    rank: int = Recipe.version_rank
    cut: int = Recipe.cut
    rate: float = Recipe.rate
    devices: int = 0
    """The task's first so many; 0 for all."""
    examples: int = 0
    """The most of each device's; 0 for all."""
    even: bool = False
    """Deals all examples anew, so that devices do not differ."""
    nights: int = 0
    """Deals the devices over this many nights."""
    joined: int = 0
    """Joins the devices into this many, keeping together every seventh."""
    aged_at: int = 0
    """This night is taken for the hundred and first."""
    legs: int = 300
    step: int = 1000
    """The examples that the servers compute in a step, if the legs offer that many."""
    pass_examples: int = 0
    steps_a_version: int = 2
    slow: float = 0.15
    slow_steps: int = 3
    """A slow device has a pass in one step of so many."""
    skips: int = 0
    """The passes in which a quick scanner does not train its own layers, for each in which it does."""
    scanner_rank: int = 32
    restarts: int = 0
    """How often in a night the replica is made anew, as after a failure."""
    keeps_replica: bool = True
    """From night to night, as the product does unless its owner is restarted."""
    attack: str = ""
    """Of one device in a hundred. `tail`: wrong labels after all others have finished. `lower`: harmful updates."""
    pass_scaling: str = "error"
    """Of a pass's gradient: by its `error` as the product does, always to its `full` length, or `none`."""
    size_power: float = 0.5
    """A pass's weight is its share of a full batch, to this power."""
    pooled: str = ""
    """Trains with this pooled optimizer instead, on a `share` of the examples."""
    share: float = 1.0

    def is_scanner(self, device: int) -> bool:
        return device % 4 > 0

    def is_slow(self, device: int) -> bool:
        return self.is_scanner(device) and device * 0.618034 % 1 < self.slow

    def is_hostile(self, device: int) -> bool:
        return bool(self.attack) and device % 100 == 0


@dataclass(frozen=True)
class Fleet:
    corpus: Corpus
    heldout: Corpus
    counts: np.ndarray
    nights: np.ndarray
    """Both for each device's day, in the corpus's order."""

    def dealt(self, setup: Setup) -> list[list[np.ndarray]]:
        """For each night, each device's rows."""
        days = np.split(np.arange(len(self.corpus)), np.cumsum(self.counts)[:-1])
        nights = [[days[i] for i in np.flatnonzero(self.nights == night)] for night in np.unique(self.nights)]
        nights = [[own[: setup.examples or None] for own in rows[: setup.devices or None]] for rows in nights]
        if setup.even:
            nights = [np.array_split(np.random.default_rng(0).permutation(np.concatenate(x)), len(x)) for x in nights]
        if setup.nights:
            return [nights[0][night :: setup.nights] for night in range(setup.nights)]
        if setup.joined:
            groups: list[list[np.ndarray]] = [[] for _ in range(setup.joined)]
            for index, own in enumerate(nights[0]):
                alike = groups[index % 7 :: 7]
                alike[index // 7 % len(alike)].append(own)
            return [[np.concatenate(group) for group in groups]]
        return nights


def read_fleet(workload: Path, task: str, base: BaseModel) -> Fleet:
    """The tokens are kept in the workload's folder for the next run."""
    path = workload / f"tokens-{task}-{base.config.vocab}.npz"
    if not path.exists():
        encoder = Encoder(base.folder)
        truth = Truth(workload, encoder)
        days = [day for day in truth.days if day.first_task == day.last_task == task]
        with multiprocessing.get_context("fork").Pool(8) as pool:
            parts = [
                p
                for ps in pool.map(partial(_tokens, workload, base.folder), [days[i::8] for i in range(8)])
                for p in ps
            ]
        nights = [day.night for i in range(8) for day in days[i::8]]
        order = np.argsort([index for i in range(8) for index in range(i, len(days), 8)])
        parts, heldout = [parts[i] for i in order], Corpus.of(encoded(encoder, truth.heldout[task]))
        arrays = *astuple(Corpus.joined(parts)), *astuple(heldout), list(map(len, parts)), np.array(nights)[order]
        np.savez_compressed(path, *arrays)
    arrays = tuple(np.load(path).values())
    return Fleet(Corpus(*arrays[:4]), Corpus(*arrays[4:8]), *arrays[8:])


def _tokens(workload: Path, model: Path, days: list[Day]) -> list[Corpus]:
    truth = Truth(workload, Encoder(model))
    return [Corpus.of(truth.gathered(day)[day.first_task]) for day in days]


class Worker:
    """A split server and its devices, in a process of their own. Weights and gradients are in shared memory."""

    def __init__(self, base: BaseModel, fleet: Fleet, setup: Setup, version: Adapter) -> None:
        self._base, self._fleet, self._setup, self._run = base, fleet, setup, kernels.for_model(base.config, False)
        self._stack = Stack(Start(base, version, setup.rank), range(setup.cut, base.config.layers), self._run)
        self._lower_shapes = of_layers(version, range(setup.cut))
        self.upper, self.gradient = _shared(self._stack.parameters), _shared(self._stack.parameters)
        self.lower = _shared(flatten(self._lower_shapes))
        self._row = max(float(np.linalg.norm(tile, axis=1).max()) for _, tile in base.head.tiles())
        self._legs: dict[int, DeviceHalf] = {}

    def serve(self, pipe: Connection) -> None:
        while True:
            orders, lower = pipe.recv(), unflatten(self.lower.copy(), self._lower_shapes)
            self._stack.parameters[:], self.gradient[:] = self.upper, 0
            if orders and orders[0][0] == "score":
                model = WholeModel(self._base, lower | self._stack.as_factors(self.upper))
                pipe.send(model.loss(self._fleet.heldout, orders[0][1]))
                continue
            tokens, updates = [], []
            for kind, device, *rest in orders:
                if kind == "open":
                    self._legs[device] = DeviceHalf(
                        self._base, lower, self._setup.cut, self._rank(device), False, *rest
                    )
                elif kind == "pass":
                    tokens.append(self._pass(device, *rest))
                else:
                    updates.append((self._close(device), *rest))
            pipe.send((sum(tokens), len(tokens), updates))

    def _rank(self, device: int) -> int:
        return min(self._setup.scanner_rank, self._setup.rank) if self._setup.is_scanner(device) else self._setup.rank

    def _pass(self, device: int, rows: np.ndarray, earlier: int) -> int:
        base, run, setup, own = self._base, self._run, self._setup, self._legs[device]
        batch = Batch.of([self._fleet.corpus._example(row) for row in rows])
        if setup.attack == "tail" and setup.is_hostile(device):
            batch.labels_A[:] = 100
        trains = earlier % (1 + (7 if setup.is_slow(device) else setup.skips * setup.is_scanner(device))) == 0
        hidden_TD, norm = own.forward(batch, trains), Norm(base.final_norm, base.config.norm_epsilon)
        hidden_TD = decode_activations(*encode_activations(hidden_TD, Codec.INT4), hidden_TD.shape, Codec.INT4)
        output_AD, graphs = self._stack.forward(hidden_TD, batch.layout)
        chances_AR = chances_for(hidden_TD.tobytes(), len(output_AD), count_runs(base.config.vocab))
        error_AD = _rounded(own.gradient(run.shortlist(base.head, run.normalize(output_AD, norm), chances_AR)))
        gradient_TD, gradient = self._stack.backward(graphs, run.normalize_gradient(output_AD, norm, error_AD))
        if setup.pass_scaling == "none":
            self.gradient += len(error_AD) * gradient
        else:
            length = pass_length(error_AD, len(rows), self._row) if setup.pass_scaling == "error" else len(rows) ** 0.5
            length *= (len(rows) / Recipe.batch) ** setup.size_power
            self.gradient += length / (math.sqrt(gradient @ gradient) + 1e-20) * gradient
        if trains:
            own.backward(_rounded(gradient_TD))
        return len(error_AD)

    def _close(self, device: int) -> Adapter:
        """A hostile device sends the same update each time, or the reverse of an honest one."""
        setup, change = self._setup, self._legs.pop(device).change()
        if setup.is_hostile(device) and setup.attack == "reversed":
            change = {key: Factors(a_RI, -b_RO) for key, (a_RI, b_RO) in change.items()}
        elif setup.is_hostile(device) and setup.attack == "lower":
            random = np.random.default_rng(0)
            change = {
                key: Factors(a_RI, random.standard_normal(b.shape, np.float32)) for key, (a_RI, b) in change.items()
            }
        rank = update_rank(self._rank(device))
        return unpack(pack(change, Codec.INT8), self._base.config, range(setup.cut), rank, Codec.INT8)


def _rounded(x: Floats) -> Floats:
    return encode_and_round(x, Codec.INT4)[1]


def _shared(like: Floats) -> Floats:
    array = np.frombuffer(mmap.mmap(-1, like.nbytes), np.float32)
    array[:] = like
    return array
