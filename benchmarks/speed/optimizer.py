"""What one step of a replica's optimizer costs a core, as engines take it: a layer at a time.

OMP_NUM_THREADS=1 taskset -c 0 python -m benchmarks.speed.optimizer [--model FOLDER] [--sums N] [--profile]
"""

import cProfile
import json
import pstats
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import click
import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import of_layers
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.heap import keep_freed_memory
from fleettune.model.muon import REFRESH_STEPS, Muon
from fleettune.model.probe import flat_probe
from fleettune.model.recipe import Recipe
from fleettune.model.replica import Move
from fleettune.model.server_half import ServerHalf, blank_adapter

MOVE = Move(length=1e-4, at_once=0.25, forgetting=0.1)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--model", default=str(SMALL_MODEL))
@click.option("--sums", default=8, help="The engines whose sums are added up.")
@click.option("--profile", is_flag=True, help="Also list the slowest functions.")
def main(model: str, sums: int, profile: bool) -> None:
    keep_freed_memory()
    config = (base := BaseModel(model)).config
    blank, layers = blank_adapter(config, Recipe.version_rank), config.layers - 1
    half, optimizer = ServerHalf(base, blank, 1, exact=False), Muon(of_layers(blank, range(1, config.layers)))
    random = np.random.default_rng(0)
    sums_SLN = random.standard_normal((sums, layers, half.layer_floats), np.float32)
    values_L2N, spare_L2N = np.ones((2, layers, 2, half.layer_floats), np.float32)
    momentum_LN, prepared_LP = np.zeros_like(sums_SLN[0]), kernels.fastest.empty(layers, half.prepared_floats)
    roots_LS, covariances_LS = np.zeros((2, layers, optimizer.state_floats), np.float32)
    optimizer.over(roots_LS, covariances_LS, 0, 0).forget()
    spent: Counter[str] = Counter()

    @contextmanager
    def timed(name: str) -> Iterator[None]:
        began = time.thread_time()
        yield
        spent[name] += time.thread_time() - began

    def step(steps: int) -> None:
        for layer in range(layers):
            with timed("adding up"):
                total_N = np.zeros(half.layer_floats, np.float32)
                for each_LN in sums_SLN:
                    total_N += each_LN[layer]
                total_N = half.plain(layer, total_N)
            with timed("direction"):
                own = optimizer.over(roots_LS[layer : layer + 1], covariances_LS[layer : layer + 1], layer, steps)
                change_N = MOVE.change(total_N, own, momentum_LN[layer, : len(total_N)])
            with timed("moving"):
                spare_L2N[layer] = values_L2N[layer]
                MOVE.apply(change_N, *spare_L2N[layer, :, : len(change_N)])
                flat_probe(change_N)
            with timed("preparing"):
                half.prepare(layer, spare_L2N[layer, 0], prepared_LP[layer])

    step(0)
    spent.clear()
    profiler = cProfile.Profile()
    if profile:
        profiler.enable()
    for steps in range(1, 1 + REFRESH_STEPS):
        step(steps)
    profiler.disable()
    spent["step"] = spent.total()
    click.echo(json.dumps({f"{name}_ms": round(1e3 * total / REFRESH_STEPS, 1) for name, total in spent.items()}))
    if profile:
        pstats.Stats(profiler).sort_stats("tottime").print_stats(16)


if __name__ == "__main__":
    main()
