"""What a split server's share of a step costs on one core, without the network.

    OMP_NUM_THREADS=1 taskset -c 0 python -m benchmarks.speed.step [--model FOLDER] [--examples N]

A step loads the weights, takes devices' passes with their codecs, and encodes the sum. Every pass goes forward before
any goes backward, so each graph has left the cache when it is needed. Useful arithmetic is `footprint`'s count.
"""

import json
import time
from collections.abc import Callable
from statistics import median

import click
import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode, encode_flat
from fleettune.model.footprint import server_flops
from fleettune.model.heap import keep_freed_memory
from fleettune.model.server_half import Pass, ServerHalf

PROMPT, ANSWER, RANK = 64, 16, 32


def layout_of(examples: int) -> Layout:
    return Layout((PROMPT + ANSWER - 1,) * examples, (ANSWER,) * examples)


def stepper(base: BaseModel, half: ServerHalf, passes: int, examples: int, together: int = 0) -> Callable[[], None]:
    """`together` passes go into one product, or by default as many as the half asks for."""
    layout, random = layout_of(examples), np.random.default_rng(0)
    shapes = (layout.positions, half.width), (layout.answer_positions, half.width)
    hidden, gradient = (encode(random.standard_normal(x, np.float32), Codec.INT8) for x in shapes)
    factors = [x.ravel() for (layer, _), pair in initial_adapter(base.config, RANK).items() if layer for x in pair]
    weights = np.concatenate(factors)
    weights = encode_flat(weights + 0.01 * random.standard_normal(len(weights), np.float32), exact=False)
    together = together or max(1, half.group_positions // layout.positions)
    sizes = [min(together, passes - first) for first in range(0, passes, together)]

    def step() -> None:
        half.load(weights)
        groups = [
            half.forward([Pass(layout_of(examples), hidden, b"", Codec.INT8, True) for _ in range(size)], True)[1]
            for size in sizes
        ]
        for size in sizes:
            half.backward(groups.pop(0), [decode(gradient, shapes[1], Codec.INT8) for _ in range(size)], [1.0] * size)
        encode_flat(half.take_sum(), exact=False)

    return step


def flops_an_example(base: BaseModel) -> float:
    return (PROMPT + ANSWER - 1) * server_flops(base.config, 1, RANK, ANSWER / (PROMPT + ANSWER - 1))


def seconds(work: Callable[[], object], repeats: int) -> list[float]:
    """After one that is not timed."""
    marks = [(work(), time.thread_time())[1] for _ in range(1 + repeats)]
    return np.diff(marks).tolist()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--model", default=str(SMALL_MODEL))
@click.option("--step", default=32, help="Examples in a step.")
@click.option("--examples", default=4, help="In one device's pass.")
@click.option("--together", default=0, help="Passes in one product. By default, as many as a server would put there.")
@click.option("--repeats", default=9)
@click.option("--build", type=click.Choice([*kernels.NATIVE, "float32"]), default=next(iter(kernels.NATIVE), "float32"))
def main(model: str, step: int, examples: int, together: int, repeats: int, build: str) -> None:
    keep_freed_memory()
    kernels.fastest, kernels.int8_build = kernels.BUILDS.get(build, kernels.fastest), kernels.NATIVE.get(build)
    base, passes = BaseModel(model), step // examples
    half = ServerHalf(base, initial_adapter(base.config, RANK), cut=1, exact=False)
    step_s = median(seconds(stepper(base, half, passes, examples, together), repeats))
    rate, useful = passes * layout_of(examples).tokens / step_s, passes * examples * flops_an_example(base) / step_s
    figures = {"build": build, "examples": examples, "tokens_per_s": round(rate), "useful_gflops": round(useful / 1e9)}
    click.echo(json.dumps(figures))


if __name__ == "__main__":
    main()
