"""What one GPU serves at the size of Llama 3.2 1B, with legs in shared products and one at a time.

    python -m benchmarks.gpu FOLDER      (2.5 GB of random weights are written there)

Legs of three clusters and three cuts, with batches of unlike lengths, go through the split server's own batcher and
codecs. There is no network and no device. Useful arithmetic is `footprint`'s count: no padding, no recomputation.
"""

import asyncio
import json
import time
from pathlib import Path

import click
import numpy as np
import torch

from benchmarks.llama_shape import write_model
from fleettune.model.adapter import Factors, initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.footprint import server_flops
from fleettune.model.gpu.engine import GpuEngine
from fleettune.model.gpu.half import Start
from fleettune.model.prediction import encode_prediction
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import DEFAULT_LIMIT
from fleettune.split.batcher import Batcher
from fleettune.wire.tensors import max_positions

CUTS = (1, 1, 1, 1, 1, 1, 2, 4)
RECIPE, CODEC = Recipe(), Codec.INT8


async def serve(engine: GpuEngine, starts: list[Start], legs: int, examples: int, keep: bool, seconds: float) -> dict:
    batcher, config = Batcher(engine, lambda: 0), engine.base.config

    async def leg(number: int) -> None:
        random, cut = np.random.default_rng(number), CUTS[number % len(CUTS)]
        half = await batcher.compute(engine.open, starts[number % len(starts)], cut, 1e-4)
        answers = random.integers(8, 25, examples)
        layout = Layout(tuple((answers + random.integers(40, 87, examples)).tolist()), tuple(answers.tolist()))
        shapes = (layout.positions, config.width), (layout.answer_positions, config.width)
        hidden, gradient = (encode(random.random(shape, np.float32) - 0.5, CODEC) for shape in shapes)
        flops = layout.positions * server_flops(config, cut, RECIPE.server_rank, shapes[1][0] / layout.positions)
        while True:
            prediction = await batcher.forward(half, await batcher.code(decode, hidden, shapes[0], CODEC), layout, keep)
            await batcher.code(encode_prediction, prediction, CODEC)
            await asyncio.sleep(random.uniform(0, 0.4))  # so that legs come back in other company than they went
            gradient_TD = await batcher.backward(half, await batcher.code(decode, gradient, shapes[1], CODEC))
            await batcher.code(encode, gradient_TD, CODEC)
            assert np.isfinite(gradient_TD[0]).all()
            steps.append((time.monotonic(), layout.tokens, flops))

    steps: list[tuple[float, int, float]] = []
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(each) for each in (batcher.run(), *map(leg, range(legs)))]
        while len(steps) < legs:
            await asyncio.sleep(0.1)
        started, cpu_s = time.monotonic(), time.process_time()
        await asyncio.sleep(seconds)
        seconds, cpu_s = time.monotonic() - started, time.process_time() - cpu_s
        for task in tasks:
            task.cancel()
    await batcher.compute(torch.cuda.synchronize)
    tokens, flops = np.sum([work for at, *work in steps if at > started], axis=0) / seconds
    return {"tokens_per_s": round(tokens), "useful_tflops": round(flops / 1e12, 1), "cores": round(cpu_s / seconds, 1)}


def matrix_tflops() -> float:
    """What the GPU sustains on one large product of random values."""
    x = torch.randn(8192, 8192, device="cuda", dtype=torch.bfloat16)
    for _ in range(2):
        torch.cuda.synchronize()
        started = time.monotonic()
        for _ in range(500):
            x @ x
        torch.cuda.synchronize()
    return 500 * 2 * 8192**3 / (time.monotonic() - started) / 1e12


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--legs", default=64, help="In flight.")
@click.option("--seconds", default=10.0, help="For each measurement.")
@click.option("--peak-tflops", default=989.0, help="The maker's dense bfloat16 figure.")
def main(folder: Path, legs: int, seconds: float, peak_tflops: float) -> None:
    base, random = BaseModel(write_model(folder)), np.random.default_rng(0)
    engine, started = GpuEngine(base, DEFAULT_LIMIT, "cuda"), time.monotonic()
    spare_bytes = engine.warm_up(RECIPE, max_positions(RECIPE.batch, DEFAULT_LIMIT), DEFAULT_LIMIT)
    results = {"gpu": torch.cuda.get_device_name(), "warm_up_s": round(time.monotonic() - started)}
    first = initial_adapter(base.config, RECIPE.version_rank).items()
    versions = [{key: Factors(a, random.normal(0, 0.003, b.shape)) for key, (a, b) in first} for _ in range(3)]
    starts, width = [engine.load(version, RECIPE.server_rank) for version in versions], engine.width
    cases = {
        "batched": (width, RECIPE.batch, True),
        "one_at_a_time": (1, RECIPE.batch, True),
        "batched_recomputing": (width, RECIPE.batch, False),
        "batched_4_examples": (width, 4, True),
        "one_at_a_time_4_examples": (1, 4, True),
    }
    for name, (engine.width, examples, keep) in cases.items():
        results[name] = asyncio.run(serve(engine, starts, legs, examples, keep, seconds))
        print(name, results[name], flush=True)
    batched = results["batched"]
    results |= {
        "speedup": round(batched["tokens_per_s"] / results["one_at_a_time"]["tokens_per_s"], 2),
        "share_of_peak": round(batched["useful_tflops"] / peak_tflops, 3),
        "matrix_tflops": round(matrix_tflops()),
        "budget_gb": round(spare_bytes / 1e9),
        "most_allocated_gb": round(torch.cuda.max_memory_allocated() / 1e9),
        "most_reserved_gb": round(torch.cuda.max_memory_reserved() / 1e9),
    }
    print(json.dumps(results))


if __name__ == "__main__":
    main()
