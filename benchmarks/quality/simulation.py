"""One cluster's nights without servers or clocks, on the product's own `Schedule`, `DeviceHalf` and `Merge`.

    python -m benchmarks.quality.simulation WORKLOAD TASK [KEY=VALUE ...]

A key is a field of `Setup`, or a constant such as `replica.MOMENTUM`.
It prints one line of JSON. Use OMP_NUM_THREADS=1.
"""

import ast
import json
import math
import multiprocessing
import random
import sys
import time
from collections import deque
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from benchmarks.quality.simulated_fleet import Fleet, Setup, Worker, read_fleet
from fleettune.aggregator import merge
from fleettune.coordinator.admission import legs as admission
from fleettune.coordinator.admission import pacing
from fleettune.lab.scoring import pooled
from fleettune.model import adapter, muon, recipe, replica
from fleettune.model.arrays import Adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.heap import keep_freed_memory
from tests.support.replica import Replica

FORK = multiprocessing.get_context("fork")
FITTING = 80
"""About how many short examples fit in one pass."""


@dataclass
class Leg:
    device: int
    worker: int
    batch: int
    most_examples: int
    passes: int = 0
    examples: int = 0


class Night:
    """Legs take turns to fill each step. Devices with the most left are admitted first."""

    def __init__(self, cluster: "Cluster", rows: list[np.ndarray]) -> None:
        self.cluster, self.setup, self.rows = cluster, cluster.setup, rows
        self.left = np.array([len(each) for each in rows])
        self.is_busy, self.steps = np.zeros(len(rows), bool), 0
        self.quick: list[deque[Leg]] = [deque() for _ in cluster.workers]
        self.slow: list[Leg] = []
        self.orders: list[list[tuple]] = [[] for _ in cluster.workers]

    def run(self) -> None:
        cluster, setup, total = self.cluster, self.setup, self.left.sum()
        marks = [share * total for share in (0.5, 0.2) if not cluster.losses]
        restarts = [total * (index + 1) / (setup.restarts + 1) for index in range(setup.restarts)]
        while self.left.any():
            self.admit()
            self.step()
            if self.steps % setup.steps_a_version == 0:
                cluster.publish()
            if marks and self.left.sum() <= marks[0]:
                cluster.look(f"{1 - marks.pop(0) / total:.0%}")
            if restarts and self.left.sum() <= restarts[-1]:
                restarts.pop()
                cluster.restart()
        cluster.publish()

    def admit(self) -> None:
        room = self.setup.legs - int(self.is_busy.sum())
        waiting = np.flatnonzero(~self.is_busy & (self.left > 0))
        urgency = self.left[waiting] * [self.urgency(self.setup.is_slow(device)) for device in waiting]
        for device in waiting[np.argsort(-urgency, kind="stable")[:room]]:
            left, setup = int(self.left[device]), self.setup
            load = pacing.Load(int(self.left.sum()), np.count_nonzero(self.left))
            batch = round(pacing.pass_examples(left, left, load, self.cluster.recipe.batch))
            batch = setup.pass_examples or (min(pacing.SLOW_STEPS * batch, FITTING) if setup.is_slow(device) else batch)
            examples = admission.leg_examples(left, batch, setup.workers)
            leg = Leg(int(device), int(np.argmin([len(each) for each in self.quick])), batch, examples)
            self.is_busy[device] = True
            (self.slow if self.setup.is_slow(device) else self.quick[leg.worker]).append(leg)
            self.orders[leg.worker].append(("open", leg.device, int(self.cluster.random.integers(1, 1 << 30))))
        if len(self.slow) > sum(map(len, self.quick)):  # a device is slow only beside quicker ones
            for leg in self.slow:
                self.quick[leg.worker].append(leg)
            self.slow = []

    def urgency(self, is_slow: bool) -> float:
        return admission.urgency(1, FITTING if is_slow else self.cluster.recipe.batch, is_slow)

    def step(self) -> None:
        cluster, setup = self.cluster, self.setup
        self.steps += 1
        for legs in self.quick:
            examples = 0
            for _ in range(len(legs)):
                if examples < setup.step / len(self.quick):
                    examples += self.order_pass(leg := legs.popleft())
                    legs.extend([leg] * int(self.is_busy[leg.device]))
        for leg in self.slow:
            if (self.steps + leg.device) % setup.slow_steps == 0:
                self.order_pass(leg)
        self.slow = [leg for leg in self.slow if self.is_busy[leg.device]]
        cluster.train(self.orders)

    def order_pass(self, leg: Leg) -> int:
        left = int(self.left[leg.device])
        count = min(leg.batch, leg.most_examples - leg.examples)
        self.orders[leg.worker].append(("pass", leg.device, self.rows[leg.device][left - count : left], leg.passes))
        self.left[leg.device] -= count
        leg.passes, leg.examples = leg.passes + 1, leg.examples + count
        if leg.examples == leg.most_examples:
            self.orders[leg.worker].append(("close", leg.device, leg.examples))
            self.is_busy[leg.device] = False
        return count


class Cluster:
    def __init__(self, base: BaseModel, fleet: Fleet, setup: Setup) -> None:
        self.base, self.fleet, self.setup, self.random = base, fleet, setup, np.random.default_rng(setup.seed)
        self.recipe = recipe.Recipe(setup.rank, setup.cut, rate=setup.rate)
        self.version: Adapter = adapter.initial_adapter(base.config, setup.rank)
        self.answer_tokens = float(fleet.corpus.scored.mean())
        self.tokens, self.steps, self.step_s, self.losses = 0, 0, 0.0, {}
        self.workers = [Worker(base, fleet, setup, self.version) for _ in range(setup.workers)]
        self.pipes = []
        for worker in self.workers:
            ours, theirs = FORK.Pipe()
            FORK.Process(target=worker.serve, args=(theirs,), daemon=True).start()
            self.pipes.append(ours)

    def restart(self, keeps_replicas: bool = False) -> None:
        config, cut = self.base.config, self.setup.cut
        if not keeps_replicas:
            arguments = config, self.version, cut, self.tokens, self.recipe.rate
            self.replicas = [Replica(*arguments) for _ in range(self.setup.replicas)]
        for each in self.replicas:
            each.begin_night()
        self.merge = merge.Merge(config, adapter.of_layers(self.version, range(cut)))

    def train(self, orders: list[list[tuple]]) -> None:
        count = len(self.replicas)
        for index, (worker, pipe, own) in enumerate(zip(self.workers, self.pipes, orders, strict=True)):
            worker.upper[:] = self.replicas[index % count].parameters
            pipe.send(own)
            own.clear()
        tokens, _, updates = zip(*(pipe.recv() for pipe in self.pipes), strict=True)
        started = time.thread_time()
        for index, each in enumerate(self.replicas):
            gradient = sum(worker.gradient for worker in self.workers[index::count])
            each.step(gradient, sum(tokens[index::count]))
        self.steps, self.step_s = self.steps + 1, self.step_s + time.thread_time() - started
        for change, examples in (update for own in updates for update in own):
            self.merge.add(change, examples, 1.0, self.answer_tokens)

    def publish(self) -> None:
        first, mean = self.replicas[0], np.mean([each.parameters for each in self.replicas], axis=0)
        for each in self.replicas:
            each.parameters[:] = mean
        published = np.mean([muon.flatten(each.published()) for each in self.replicas], axis=0)
        self.merge.finish(first.rate)
        self.version, self.tokens = self.merge.version | muon.unflatten(published, first.published()), first.tokens
        for worker in self.workers:
            worker.lower[:] = muon.flatten(self.merge.version)

    def look(self, name: str) -> None:
        for worker, pipe, index in zip(self.workers, self.pipes, range(len(self.pipes)), strict=True):
            worker.upper[:] = muon.flatten(
                adapter.of_layers(self.version, range(self.setup.cut, self.base.config.layers))
            )
            pipe.send([("score", np.arange(index, len(self.fleet.heldout), len(self.pipes)))])
        self.losses[name] = round(sum(pipe.recv() for pipe in self.pipes) / int(self.fleet.heldout.scored.sum()), 4)


def simulate(base: BaseModel, fleet: Fleet, setup: Setup) -> dict:
    cluster, nights = Cluster(base, fleet, setup), fleet.dealt(setup)
    for number, rows in enumerate(nights, 1):
        if number == setup.aged_at:
            cluster.tokens = cluster.tokens * 100 // (number - 1)
        honest = [own[: 0 if setup.attack == "tail" and setup.is_hostile(n) else None] for n, own in enumerate(rows)]
        cluster.restart(keeps_replicas=setup.keeps_replica and number not in (1, setup.aged_at))
        Night(cluster, honest).run()
        cluster.look(f"night {number}")
    if setup.attack == "tail":
        cluster.setup = replace(setup, pass_examples=1, slow=0)
        Night(cluster, [own[: None if setup.is_hostile(n) else 0] for n, own in enumerate(rows)]).run()
        cluster.look("after the tail")
    examples = sum(len(own) for rows in nights for own in rows)
    step_ms = round(1000 * cluster.step_s / cluster.steps, 1)
    return {"losses": cluster.losses, "examples": examples, "steps": cluster.steps, "step_ms": step_ms}


def reference(base: BaseModel, fleet: Fleet, setup: Setup) -> dict:
    rows = np.random.default_rng(0).permutation(np.concatenate([own for rows in fleet.dealt(setup) for own in rows]))
    training = pooled.Training(base, pooled.method_for(setup.pooled, setup.rank), setup.rate, setup.workers)
    pooled.run_trainings([training], fleet.corpus, rows[: int(len(rows) * setup.share)], fleet.heldout)
    return {"losses": {"pooled": round(training.loss, 4)}, "examples": int(len(rows) * setup.share)}


def main(workload: str, task: str, *settings: str) -> None:
    keep_freed_memory()
    modules = {
        module.__name__.rpartition(".")[2]: module for module in (adapter, admission, merge, muon, recipe, replica)
    }
    setup, started = Setup(), time.monotonic()
    for key, value in (setting.split("=") for setting in settings):
        module, _, name = key.rpartition(".")
        value = value if name in ("model", "attack", "pooled", "pass_scaling") else ast.literal_eval(value)
        if module:
            getattr(modules[module], name)
            setattr(modules[module], name, value)
        else:
            setup = replace(setup, **{name: value})
    random.seed(setup.seed)
    base = BaseModel(Path(setup.model) if setup.model else SMALL_MODEL)
    result = (reference if setup.pooled else simulate)(base, read_fleet(Path(workload), task, base), setup)
    seconds = math.ceil(time.monotonic() - started)
    print(json.dumps({"run": " ".join([Path(workload).name, task, *settings]), **result, "seconds": seconds}))


if __name__ == "__main__":
    main(*sys.argv[1:])
