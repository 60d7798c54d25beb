"""One cluster's night with every choice open: `python -m benchmarks.search.night task=facts replicas=8 inner=muon`."""
# ruff: noqa

import json
import math
import sys
import time
from dataclasses import dataclass, fields
from multiprocessing import Pipe, Process
from pathlib import Path

import numpy as np

from benchmarks.search import tasks
from fleettune.aggregator.lowrank import product, truncate
from fleettune.model import kernels, optimizer
from fleettune.model.adapter import Factors, initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.halves import DeviceHalf
from fleettune.model.heap import keep_freed_memory
from fleettune.model.kernels.portable import Norm
from fleettune.model.projection import Start
from fleettune.model.stack import Stack

PLANS = [(1, 4)] * 15 + [(2, 8)] * 4 + [(3, 16)]


@dataclass
class Options:
    task: str = "facts"
    data: str = "runs/data"
    examples: float = 3e5
    cores: int = 1
    pooled: int = 0  # one optimizer on all layers, with no merge; with 2, the first layer is frozen
    replicas: int = 1
    devices: int = 8  # in a step
    turns: int = 2  # a device is in one step of this many
    steps: int = 10  # of a replica in a cycle
    overlap: int = 3  # steps before the next version arrives
    leg: int = 16
    inner: str = "muon"  # adam | rowcol | muon | shampoo
    rate: float = 0.004
    a_rate: float = 1.0
    qk_rate: float = 1.0
    warm: float = 0.0  # of the night
    refresh: int = 20
    beta: float = 0.8
    columns: int = 1
    power: float = 0.5
    block: int = 512
    decay: float = 0.0
    flat: float = 0.2  # of the night at the peak rate
    final: float = 0.02
    gauge: float = 1.6
    balanced: int = 1
    outer: float = 1.0
    mu: float = 0.0
    outer_decay: float = 0.0  # the power of the schedule that goes to the outer step instead of the inner one
    velocity_rank: int = 0
    device_rate: float = 0.004
    stride: float = 2.0
    first_stride: float = 1.0  # times more for the first layer, which no replica trains
    rotate: int = 0  # each leg trains directions drawn at random, and not the strongest
    device_mu: int = 0
    full_steps: int = 4
    cut1: int = 0
    seed: int = 0


class Inner:
    def __init__(self, stack, layers):
        self.count, self.stack = 0, stack
        self.layers, self.widths = layers, stack.widths[: len(stack.widths) // layers]
        self.momentum, self.squares = np.zeros_like(stack.parameters), np.zeros_like(stack.parameters)
        self.cols = [np.zeros((layers, 1, width), np.float32) for width in self.widths]
        self.rows = [np.zeros((layers, 32, 1), np.float32) for width in self.widths]
        self.grams, self.roots = [0] * len(self.widths), [None] * len(self.widths)

    def views(self, flat):
        parts = np.split(flat.reshape(self.layers, -1), 32 * np.cumsum(self.widths)[:-1], axis=1)
        return [part.reshape(self.layers, 32, -1) for part in parts]

    def step(self, gradient, rate):
        self.count += 1
        blend = 0.02 / (1 - 0.98**self.count)
        self.momentum *= o.beta
        self.momentum += gradient
        if o.decay:
            self.stack.parameters *= 1 - o.decay * rate
        if o.inner == "adam":
            self.squares += blend * (gradient**2 - self.squares)
            mean = self.momentum * ((1 - o.beta) / (1 - o.beta**self.count))
            self.stack.parameters -= rate * mean / (np.sqrt(self.squares) + 1e-12)
            return
        ahead = gradient + o.beta * self.momentum
        for i, (p, g, m) in enumerate(zip(*map(self.views, (self.stack.parameters, gradient, ahead)), strict=True)):
            if o.inner == "rowcol":
                self.rows[i] += blend * ((g * g).mean(2, keepdims=True) - self.rows[i])
                scale = 1 / (np.sqrt(self.rows[i]) + 1e-12)
                self.cols[i] += blend * (((g * scale) ** 2).mean(1, keepdims=True) - self.cols[i])
                p -= rate * (1 - o.beta) * m * scale / np.sqrt(self.cols[i] + 0.01)
                continue
            if o.inner == "shampoo":
                size = min(o.block, g.shape[2])
                blocks = lambda x: x.reshape(self.layers, 32, -1, size).transpose(0, 2, 1, 3)  # noqa: B023, E731
                whole = lambda x: x.transpose(0, 2, 1, 3).reshape(self.layers, 32, -1)  # noqa: E731
                unit = blocks(g / (np.sqrt((g * g).mean((1, 2), keepdims=True)) + 1e-20))
                self.grams[i] += blend * (np.ascontiguousarray(unit.mT) @ unit / 32 - self.grams[i])
                if self.count % o.refresh == 0 or self.count == 8:
                    values, vectors = np.linalg.eigh(self.grams[i])
                    self.roots[i] = (vectors * (np.abs(values) + 0.01)[..., None, :] ** (-o.power / 2)) @ vectors.mT
                if (root := self.roots[i]) is not None:
                    m = whole(blocks(orthogonal(whole(blocks(m) @ root))) @ root)
                else:
                    m = orthogonal(m)
            elif o.columns:
                self.cols[i] += blend * ((g * g).mean(1, keepdims=True) - self.cols[i])
                scale = (self.cols[i] / (self.cols[i].mean(2, keepdims=True) + 1e-30) + 0.01) ** -0.25
                m = orthogonal(m * scale) * scale
            else:
                m = orthogonal(m)
            p -= m * (
                rate
                * (1 if i % 2 else o.a_rate)
                * (o.qk_rate if i < 4 else 1)
                / (np.sqrt((m * m).mean((1, 2), keepdims=True)) + 1e-20)
            )


def orthogonal(m):
    m = m / (np.sqrt((m * m).sum((1, 2), keepdims=True)) + 1e-30)
    values, vectors = np.linalg.eigh(m @ m.mT)
    return (vectors / np.sqrt(np.abs(values) + 1e-5)[:, None]) @ vectors.mT @ m


def passes(stack, first, hidden, batch, backward=True):
    layers, graphs = stack._layers[first:], []
    for layer in layers:
        hidden, graph = layer.forward(hidden, batch.layout)
        graphs.append(graph)
    normed = run.normalize(hidden, norm)
    mean_row, log_sum_exp = run.predict(base.head, normed)
    labels = base.head.rows(batch.labels_A)
    if not backward:
        return float((log_sum_exp - np.vecdot(normed, labels)).sum())
    flowing = run.normalize_gradient(hidden, norm, (mean_row - labels) / np.float32(len(labels)))
    gradient = np.zeros_like(stack.parameters)
    into = stack.as_factors(gradient)
    for layer in reversed(layers):
        flowing = layer.backward(graphs.pop(), flowing, into)
    return flowing, gradient


def heldout_loss(stack):
    batches = [Batch.of(heldout[first : first + 32]) for first in range(0, len(heldout), 32)]
    total = sum(passes(stack, 0, base.embedding.rows(batch.inputs_T), batch, False) for batch in batches)
    return total / sum(answer for _, answer in heldout)


def whole_stack(version, first=0):
    return Stack(Start(base, version, 32), range(first, base.config.layers), run)


def schedule(progress):
    return o.final + (1 - o.final) * min(1, (1 - min(progress, 1)) / (1 - o.flat), (progress + 1e-9) / (o.warm + 1e-9))


def gauged(version):
    """Factors whose squared lengths differ by a constant, as training keeps them."""
    if not o.balanced:
        return version
    out = {}
    for key, (a, b) in version.items():
        lengths = np.linalg.norm(a, axis=1, keepdims=True)
        strengths = lengths * np.linalg.norm(b, axis=1, keepdims=True)
        scale = np.sqrt(o.gauge**2 / 2 + np.sqrt(o.gauge**4 / 4 + strengths**2)) / lengths
        out[key] = Factors(a * scale, b / scale)
    return out


class Replica:
    def __init__(self, index, version):
        self.rng, self.version, self.count = np.random.default_rng([o.seed, index]), version, 0
        self.stack = whole_stack(gauged(version), 1)
        self.inner = Inner(self.stack, base.config.layers - 1)
        self.start = self.stored = self.stack.parameters.copy()
        self.legs, self.finished = [None] * (o.turns * o.devices), []

    def step(self):
        share, total = schedule(self.count / night_steps) ** (1 - o.outer_decay), 0
        for slot in range(self.count % o.turns, len(self.legs), o.turns):
            if self.legs[slot] is None:
                cut, rank = PLANS[0 if o.cut1 else self.rng.integers(20)]
                order = self.rng.permutation(32) if o.rotate else np.arange(32)
                own = {key: Factors(a[order], b[order]) for key, (a, b) in self.version.items() if key[0] < cut}
                half = DeviceHalf(base, own, cut, rank, o.device_rate * share, False)
                self.legs[slot] = [half, cut, round(o.leg * self.rng.uniform(0.5, 1.5))]
            half, cut, _ = leg = self.legs[slot]
            batch = Batch.of(draw(self.rng, 16))
            flowing, gradient = passes(self.stack, cut - 1, half.forward(batch), batch)
            half.backward(flowing)
            total, leg[2] = total + gradient, leg[2] - 1
            if not leg[2]:
                self.finished.append(half.change())
                self.legs[slot] = None
        self.count += 1
        self.inner.step(total, o.rate * share * min(1, self.count / 10))

    def store(self, shared, own):
        now, start = self.stack._trained, self.stack.as_factors(self.start)
        for key in now:
            shared[key] += product(now[key]) - product(start[key])
        for change in self.finished:
            for key in change:
                own[key] += product(change[key])
        self.finished, self.stored = [], self.stack.parameters.copy()

    def adopt(self, version, balanced):
        self.version, self.start = version, np.empty_like(self.start)
        start, stored = self.stack.as_factors(self.start), self.stack.as_factors(self.stored)
        for key, (a, b) in stored.items():
            new = balanced[key]
            left, _, right = np.linalg.svd(a @ new.a_RI.T + b @ new.b_RO.T)
            start[key].a_RI[:], start[key].b_RO[:] = left @ right @ new.a_RI, left @ right @ new.b_RO
        self.stack.parameters += self.start - self.stored


def zeros():
    return {key: np.zeros(base.config.shape(key[1]), np.float32) for key in first_version}


def worker(indices, pipe):
    replicas = [Replica(index, first_version) for index in indices]
    for cycle in range(cycles):
        for replica in replicas * o.overlap:
            replica.step()
        if cycle:
            version = pipe.recv()
            balanced = gauged(version)
            for replica in replicas:
                replica.adopt(version, balanced)
        shared, own = zeros(), zeros()
        for replica in replicas:
            for _ in range(o.steps - o.overlap):
                replica.step()
            replica.store(shared, own)
        pipe.send((shared, own))
    pipe.recv()


def fleet():
    pipes, version, velocity = [], dict(first_version), zeros()
    for core in range(min(o.cores, o.replicas)):
        pipes.append((ends := Pipe())[0])
        Process(target=worker, args=(range(core, o.replicas, o.cores), ends[1]), daemon=True).start()
    guesses = {}
    for cycle in range(cycles):
        sums = [pipe.recv() for pipe in pipes]
        share = schedule(cycle / cycles) ** o.outer_decay
        for key, factors in version.items():
            mean = sum(shared[key] for shared, _ in sums) / o.replicas
            own = sum(own[key] for _, own in sums) * (o.stride / (o.turns * o.devices * o.replicas))
            own = own * (1 if key[0] else o.first_stride)
            if o.device_mu:
                mean, own = mean + own, 0
            velocity[key] = o.mu * velocity[key] + mean
            step = share * (o.outer * (mean + o.mu * velocity[key]) + own)
            if o.velocity_rank:
                guess = guesses.get(key, np.resize(factors.a_RI, (o.velocity_rank, factors.a_RI.shape[1])))
                low = truncate(velocity[key], guess)
                velocity[key], guesses[key] = product(low), low.a_RI
            a, b = truncate(product(factors) + step, factors.a_RI)
            version[key] = Factors(a * np.float32(1.6), b / np.float32(1.6))
        for pipe in pipes:
            pipe.send(version)
    return whole_stack(version)


def pooled():
    stack, rng = whole_stack(first_version), np.random.default_rng(o.seed)
    inner = Inner(stack, base.config.layers)
    size = min(16 * o.devices, 128 if o.task == "facts" else 32)
    for step in range(night_steps):
        batches = [Batch.of(draw(rng, size)) for _ in range(16 * o.devices // size)]
        gradient = sum(passes(stack, 0, base.embedding.rows(batch.inputs_T), batch)[1] for batch in batches)
        gradient[: (o.pooled == 2) * len(gradient) // base.config.layers] = 0
        inner.step(gradient, o.rate * schedule(step / night_steps) * min(1, (step + 1) / 20))
    return stack


types = {field.name: field.type for field in fields(Options)}
o = Options(**{name: types[name](value) for name, value in (word.split("=") for word in sys.argv[1:])})
keep_freed_memory()
optimizer.FULL_STEPS = o.full_steps
base = BaseModel(SMALL_MODEL)
run, norm = kernels.for_model(base.config, False), Norm(base.final_norm, base.config.norm_epsilon)
draw, heldout = getattr(tasks, o.task)(Path(o.data))
first_version = initial_adapter(base.config, 32)
cycles = math.ceil(o.examples / (16 * o.devices * o.replicas * o.steps))
night_steps, began = cycles * o.steps, time.time()
loss = heldout_loss(pooled() if o.pooled else fleet())
print(json.dumps({"options": " ".join(sys.argv[1:]), "loss": round(loss, 4), "seconds": round(time.time() - began)}))
