"""Ordinary LoRA training with all the examples in one place, data-parallel over this machine's cores.

One shuffled pass of AdamW over every projection of every layer, with clipping, a warm-up and a decay to zero. It shares
no setting with the fleet's recipe, so that retuning the fleet cannot move the bar. A second reference has the fleet's
own optimizer in AdamW's place, and shows what training apart costs.
"""

import math
import mmap
import multiprocessing
import os
from collections.abc import Callable, Sequence
from multiprocessing.connection import wait
from typing import NamedTuple

import numpy as np

from fleettune.errors import UserError
from fleettune.lab.scoring.whole_model import Corpus, WholeModel
from fleettune.model.adapter import ROW_NORM, keys_of
from fleettune.model.arrays import Adapter, Factors, Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.heap import keep_freed_memory
from fleettune.model.muon import Muon
from fleettune.model.replica import MOMENTUM
from fleettune.orphans import die_with

FEWEST_TOKENS_A_CORE = 200
VALUES_IN_CACHE = 1 << 15
_FORK = multiprocessing.get_context("fork")


class Method(NamedTuple):
    """All that decides a training but its examples and its rate. `journal/data-efficiency.md` has the sweeps."""

    rank: int = 32
    optimizer: str = "adamw"
    row_norm: float = 2.0  # of `a` at the start; `b` starts at zero
    betas: tuple[float, float] = (0.8, 0.95)
    weight_decay: float = 0.01
    clip: float = 1.0
    warm_up: float = 0.05  # shares of the steps
    decay: float = 0.95
    batch_scale: float = 0.125

    def batch(self, examples: int) -> int:
        return max(1, round(self.batch_scale * math.sqrt(examples)))

    def schedule(self, step: int, steps: int) -> float:
        return min((step + 1) / (self.warm_up * steps), 1, (steps - step) / (self.decay * steps))


class AdamW:
    def __init__(self, parameters: Floats, start: Adapter, method: Method) -> None:
        self._parameters, self._method, self._steps = parameters, method, 0
        self._mean, self._square = np.zeros_like(parameters), np.zeros_like(parameters)

    def step(self, gradient: Floats, rate: float) -> None:
        self._steps += 1
        first, second = self._method.betas
        arrays = self._parameters, gradient, self._mean, self._square
        for start in range(0, len(gradient), VALUES_IN_CACHE):
            values, slope, mean, square = (array[start : start + VALUES_IN_CACHE] for array in arrays)
            mean += (1 - first) * (slope - mean)
            square += (1 - second) * (slope * slope - square)
            values *= 1 - rate * self._method.weight_decay
            values -= rate / (1 - first**self._steps) * mean / (np.sqrt(square / (1 - second**self._steps)) + 1e-8)


class FleetOptimizer:
    """The optimizer of a cluster's replica, on every layer and under the references' schedule."""

    def __init__(self, parameters: Floats, start: Adapter, method: Method) -> None:
        self._parameters, self._muon, self._momentum = parameters, Muon(start), np.zeros_like(parameters)

    def step(self, gradient: Floats, rate: float) -> None:
        self._muon.observe(gradient)
        self._momentum = MOMENTUM * self._momentum + gradient
        self._parameters -= rate * self._muon.direction(gradient + MOMENTUM * self._momentum)


OPTIMIZERS: dict[str, type[AdamW | FleetOptimizer]] = {"adamw": AdamW, "fleet": FleetOptimizer}


def method_for(optimizer: str, rank: int) -> Method:
    """The fleet's optimizer takes longer over a step, and loses less to large ones."""
    return Method(rank) if optimizer == "adamw" else Method(rank, optimizer, ROW_NORM, batch_scale=0.5)


def new_adapter(config: ModelConfig, method: Method) -> Adapter:
    random, adapter = np.random.default_rng(0), {}
    for layer, projection in keys_of(config, range(config.layers)):
        outputs, inputs = config.shape(projection)
        a_RI = random.uniform(-1, 1, (method.rank, inputs)) * method.row_norm * math.sqrt(3 / inputs)
        adapter[layer, projection] = Factors(a_RI.astype(np.float32), np.zeros((method.rank, outputs), np.float32))
    return adapter


class Training:
    """Every worker holds the whole adapter, computes a part of each gradient, and takes the same step on their sum."""

    def __init__(self, base: BaseModel, method: Method, rate: float, workers: int, exact: bool = False) -> None:
        self._base, self._method, self._rate, self.workers, self._exact = base, method, rate, workers, exact
        self._start = new_adapter(base.config, method)
        size = sum(factor.size for factors in self._start.values() for factor in factors)
        self._gradients = _shared(2, workers, size)  # steps take turns, so one barrier for each is enough
        self._losses, self._barrier = _shared(workers), _FORK.Barrier(workers)

    @property
    def loss(self) -> float:
        """The loss on the held-out examples, once every worker has ended. Infinite if training diverged."""
        return loss if math.isfinite(loss := float(self._losses.sum())) else math.inf

    def work(self, worker: int, corpus: Corpus, rows: Indices, heldout: Corpus) -> None:
        method, model = self._method, WholeModel(self._base, self._start, self._exact)
        optimizer = OPTIMIZERS[method.optimizer](model.stack.parameters, self._start, method)
        batches = np.array_split(rows, -(-len(rows) // method.batch(len(rows))))
        for step, batch in enumerate(batches):
            self._gradients[step % 2, worker] = model.gradient(corpus, batch[worker :: self.workers])
            self._barrier.wait()
            gradient = self._gradients[step % 2].sum(axis=0) / float(corpus.scored[batch].sum())
            if not math.isfinite(norm := float(np.linalg.norm(gradient))):
                self._losses[worker] = math.inf
                return
            gradient *= min(1, method.clip / (norm + 1e-6))
            optimizer.step(gradient, self._rate * method.schedule(step, len(batches)))
        judge = WholeModel(self._base, self._start)
        judge.stack.parameters[:] = model.stack.parameters
        self._losses[worker] = judge.loss(heldout, np.arange(worker, len(heldout), self.workers)) / heldout.scored.sum()


class Job(NamedTuple):
    method: Method
    rate: float
    corpus: Corpus
    rows: Indices
    heldout: Corpus


def train(base: BaseModel, jobs: Sequence[Job]) -> list[float]:
    """Each job's held-out loss. They run at once, with cores in proportion to their sizes, and so end together."""
    examples, trainings = sum(len(job.rows) for job in jobs), []
    for job in jobs:
        worthwhile = int(job.method.batch(len(job.rows)) * job.corpus.lengths.mean()) // FEWEST_TOKENS_A_CORE
        workers = max(1, min(round(cores() * len(job.rows) / examples), worthwhile))
        trainings.append(Training(base, job.method, job.rate, workers))
    pairs = zip(trainings, jobs, strict=True)
    _run_all([(each.work, (worker, *job[2:])) for each, job in pairs for worker in range(each.workers)])
    return [each.loss for each in trainings]


def run_trainings(trainings: Sequence[Training], corpus: Corpus, rows: Indices, heldout: Corpus) -> None:
    _run_all([(each.work, (worker, corpus, rows, heldout)) for each in trainings for worker in range(each.workers)])


def heldout_loss(base: BaseModel, adapter: Adapter, heldout: Corpus) -> float:
    """The mean over all completions' tokens and their eos, in float32."""
    losses = _shared(cores())

    def work(worker: int) -> None:
        losses[worker] = WholeModel(base, adapter).loss(heldout, np.arange(worker, len(heldout), len(losses)))

    _run_all([(work, (worker,)) for worker in range(len(losses))])
    return float(losses.sum() / heldout.scored.sum())


def cores() -> int:
    return len(os.sched_getaffinity(0))


def _shared(*shape: int) -> Floats:
    return np.frombuffer(mmap.mmap(-1, 4 * math.prod(shape)), np.float32).reshape(shape)


def _run_all(calls: Sequence[tuple[Callable[..., None], tuple]]) -> None:
    """Each in a forked process. If one fails, the others may be waiting for it."""
    parent = os.getpid()

    def work(call: Callable[..., None], arguments: tuple) -> None:
        die_with(parent)
        keep_freed_memory()
        with np.errstate(all="ignore"):  # a rate that diverges is expected
            call(*arguments)

    processes = [_FORK.Process(target=work, args=call) for call in calls]
    for process in processes:
        process.start()
    try:
        while running := [process.sentinel for process in processes if process.exitcode is None]:
            if any(process.exitcode for process in processes):
                break
            wait(running)
        if any(process.exitcode for process in processes):
            raise UserError("A scoring process failed: if memory ran out, give the command fewer cores with taskset.")
    finally:
        for process in processes:
            process.kill()
