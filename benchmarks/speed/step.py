"""What an engine's share of a step costs on one core, without the network.

    OMP_NUM_THREADS=1 taskset -c 0 python -m benchmarks.speed.step [--model FOLDER] [--examples N]

A step takes devices' passes, with their codecs, at weights that are already prepared, and sums their gradients. Every
pass goes forward before any goes backward, so each graph has left the cache when it is needed. Useful arithmetic is
`footprint`'s count.
"""

import json
import time
from collections import Counter
from collections.abc import Callable, Sequence
from statistics import median
from types import ModuleType

import click
import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.footprint import server_flops
from fleettune.model.heap import keep_freed_memory
from fleettune.model.muon import flatten
from fleettune.model.server_half import Pass, ServerHalf, blank_adapter

PROMPT, ANSWER, RANK = 64, 16, 32


def layout_of(examples: int) -> Layout:
    return Layout((PROMPT + ANSWER - 1,) * examples, (ANSWER,) * examples)


def stepper(
    base: BaseModel, template: ServerHalf, passes: int, layout: Layout, together: int = 0
) -> Callable[[], None]:
    """`together` passes go into one product, or by default as many as the half asks for."""
    random, layers = np.random.default_rng(0), base.config.layers - 1
    half = template.at(prepared_LP := kernels.fastest.empty(layers, template.prepared_floats))
    shapes = (layout.positions, half.width), (layout.answer_positions, half.width)
    hidden, gradient = (encode(random.standard_normal(x, np.float32), Codec.INT8) for x in shapes)
    adapter = initial_adapter(base.config, RANK)
    for layer, prepared_P in enumerate(prepared_LP):
        parameters_N = flatten(of_layers(adapter, range(layer + 1, layer + 2)))
        parameters_N += 0.01 * random.standard_normal(len(parameters_N), np.float32)
        template.prepare(layer, parameters_N, prepared_P)
    total = kernels.fastest.empty(layers, template.layer_floats).ravel()
    together = together or max(1, half.group_positions // layout.positions)
    sizes = [min(together, passes - first) for first in range(0, passes, together)]

    def step() -> None:
        half.refresh()
        half.begin_sum(total)
        groups = [
            half.forward(
                [Pass(Layout(layout.lengths, layout.answers), hidden, b"", Codec.INT8, True) for _ in range(size)], True
            )[1]
            for size in sizes
        ]
        for size in sizes:
            half.backward(groups.pop(0), [decode(gradient, shapes[1], Codec.INT8) for _ in range(size)], [1.0] * size)

    return step


def flops_an_example(base: BaseModel) -> float:
    return (PROMPT + ANSWER - 1) * server_flops(base.config, 1, RANK, ANSWER / (PROMPT + ANSWER - 1))


def seconds(work: Callable[[], object], repeats: int, clock: Callable[[], float] = time.thread_time) -> list[float]:
    """After one that is not timed."""
    marks = [(work(), clock())[1] for _ in range(1 + repeats)]
    return np.diff(marks).tolist()


def milliseconds_by_cores(step: Callable[[], None], counts: Sequence[int], repeats: int) -> dict[int, int]:
    kernels.share_cores(cores := bytearray(1))
    times = {count: list[float]() for count in counts}
    for count in [*counts] * repeats:
        cores[0] = count
        times[count] += seconds(step, repeats=1, clock=time.perf_counter)
    cores[0] = 1
    return {count: round(1e3 * median(its)) for count, its in times.items()}


def milliseconds_by_kernel(build: ModuleType, step: Callable[[], None], repeats: int) -> dict[str, float]:
    """It leaves the build's kernels wrapped in timers."""
    spent: Counter[str] = Counter()

    def timed(kernel: Callable[..., None]) -> Callable[..., None]:
        def call(*arguments: object) -> None:
            began = time.perf_counter_ns()
            kernel(*arguments)
            spent[kernel.__name__] += time.perf_counter_ns() - began

        return call

    vars(build).update({name: timed(x) for name, x in vars(build).items() if callable(x) and name != "room"})
    for _ in range(repeats):
        timed(step)()
    spent["python and numpy"] = 2 * spent["step"] - spent.total()
    return {name: round(ns / repeats / 1e6, 1) for name, ns in spent.most_common()}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--model", default=str(SMALL_MODEL))
@click.option("--step", default=32, help="Examples in a step.")
@click.option("--examples", default=4, help="In one device's pass.")
@click.option("--rows", default=PROMPT + ANSWER - 1, help="Positions in an example.")
@click.option("--scored", default=ANSWER, help="How many of them are its answer's.")
@click.option("--profile", is_flag=True, help="Also give each int8 kernel's milliseconds in a step.")
@click.option("--together", default=0, help="Passes in one product. By default, as many as a server would put there.")
@click.option("--repeats", default=9)
@click.option("--cores", multiple=True, type=int, help="Also time a step by the clock on each such number, in turn.")
@click.option("--build", type=click.Choice([*kernels.NATIVE, "float32"]), default=next(iter(kernels.NATIVE), "float32"))
def main(
    *, model: str, step: int, examples: int, rows: int, scored: int, profile: bool, together: int, repeats: int,
    cores: tuple[int, ...], build: str,
) -> None:  # fmt: skip
    keep_freed_memory()
    kernels.fastest, kernels.int8_build = kernels.BUILDS.get(build, kernels.fastest), kernels.NATIVE.get(build)
    base, passes = BaseModel(model), step // examples
    template = ServerHalf(base, blank_adapter(base.config, RANK), cut=1, exact=False)
    work = stepper(base, template, passes, layout := Layout((rows,) * examples, (scored,) * examples), together)
    passes_per_s = passes / median(seconds(work, repeats))
    rate = passes_per_s * layout.tokens
    useful = passes_per_s * layout.positions * server_flops(base.config, 1, RANK, scored / rows)
    figures = {"build": build, "examples": examples, "tokens_per_s": round(rate), "useful_gflops": round(useful / 1e9)}
    if cores:
        figures["milliseconds_by_cores"] = milliseconds_by_cores(work, cores, repeats)
    if profile and kernels.int8_build:
        figures["milliseconds"] = milliseconds_by_kernel(kernels.int8_build, work, repeats)
    click.echo(json.dumps(figures))


if __name__ == "__main__":
    main()
