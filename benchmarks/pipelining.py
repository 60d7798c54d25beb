"""What a device would gain and lose by computing its next batch while the last is on the link.

    OMP_NUM_THREADS=1 python -m benchmarks.pipelining FOLDER      (as for real_size.py)

It would have to run that batch before the last one's gradient had moved its factors, and to hold two graphs.
"""

import copy
import json
import time
import tracemalloc
from pathlib import Path

import click
import numpy as np
from fleettune.model.engine import Engine

from benchmarks.llama_shape import write_model
from fleettune.coordinator.planning import step_bytes
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec
from fleettune.model.footprint import device_flops
from fleettune.model.halves import DeviceHalf
from fleettune.model.recipe import Recipe

RECIPE = Recipe()
LINK_BYTES_PER_S, ROUND_TRIP_S, SCANNER_FLOPS_PER_S = 5e6 / 8, 0.08, 1e10


def batch(base: BaseModel, seed: int) -> Batch:
    return Batch.of([(ids, 17) for ids in np.random.default_rng(seed).integers(0, base.config.vocab, (16, 81))])


def cost(base: BaseModel, ahead: bool) -> tuple[float, float]:
    """A scanner's processor seconds for a step, and its peak in MB."""
    tracemalloc.start()
    half = DeviceHalf(base, initial_adapter(base.config, RECIPE.version_rank), 1, 4, 0.0)
    next_half = copy.copy(half)  # the same factors, and a graph of its own
    if ahead:
        next_half.forward(batch(base, 1))
    started = time.thread_time()
    half.backward(half.forward(batch(base, 0)))
    seconds, (_, peak) = time.thread_time() - started, tracemalloc.get_traced_memory()
    tracemalloc.stop()
    return seconds, peak / 1e6


def leg(base: BaseModel, ahead: bool) -> np.ndarray:
    """The device's change to each of its matrices."""
    version, engine, rate = initial_adapter(base.config, RECIPE.version_rank), Engine(base), RECIPE.peak_rate
    server = engine.open(engine.load(version, RECIPE.server_rank), 1, rate)
    half, waiting = DeviceHalf(base, version, 1, 4, rate), []
    for step in range(RECIPE.leg_steps + ahead):
        own, examples = copy.copy(half), batch(base, step)
        waiting.append((own, own.forward(examples), examples.layout))
        if len(waiting) > ahead:
            own, hidden_TD, layout = waiting.pop(0)
            [prediction] = engine.forward([(server, hidden_TD, layout, True)])
            own.backward(engine.backward([(server, own.loss(prediction)[1])])[0])
    return np.concatenate([(b_RO.T @ a_RI).ravel() for a_RI, b_RO in half.change().values()])


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
def main(folder: Path) -> None:
    large, small = BaseModel(write_model(folder)), BaseModel(SMALL_MODEL)
    (core_s, peak_mb), (_, ahead_mb) = cost(large, False), cost(large, True)
    link_s = 2 * ROUND_TRIP_S + step_bytes(large.config, Codec.INT8, 16 * 80, 17 / 80) / LINK_BYTES_PER_S
    scanner_s = 16 * 80 * device_flops(large.config, 1, 4) / SCANNER_FLOPS_PER_S
    exact, stale = leg(small, False), leg(small, True)
    results = {
        "link_s": link_s,
        "this_core_s": core_s,
        "most_speedup_on_this_core": (core_s + link_s) / max(core_s, link_s),
        "most_speedup_at_10_gflops": (scanner_s + link_s) / max(scanner_s, link_s),
        "more_memory_mb": ahead_mb - peak_mb,
        "change_differs_by": np.linalg.norm(stale - exact) / np.linalg.norm(exact),
    }
    print(json.dumps({name: round(float(value), 2) for name, value in results.items()}))


if __name__ == "__main__":
    main()
