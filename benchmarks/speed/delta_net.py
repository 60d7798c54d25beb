"""What a layer with Gated DeltaNet costs a core, by the length of a chunk and the heads that are taken at once.

    OMP_NUM_THREADS=1 taskset -c 0 python -m benchmarks.speed.delta_net [--length N]

It times one layer of Qwen 3.5 0.8B's shape, forward and backward. A chunk of 1 is the plain recurrence.
"""

import json
import tempfile
from collections.abc import Callable
from itertools import product
from pathlib import Path

import click
import numpy as np

from benchmarks.speed.families import SHAPES, write_model
from benchmarks.speed.step import RANK, seconds
from fleettune.model import kernels
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.heap import keep_freed_memory
from fleettune.model.kernels import delta_rule
from fleettune.model.mixers import delta_net
from fleettune.model.projection import Start
from fleettune.model.stack import Stack

POSITIONS = 640


def layer_step(base: BaseModel, layout: Layout, chunk: int, heads: int) -> Callable[[], None]:
    delta_net.VALUE_HEADS_AT_ONCE = heads
    start = Start(base, initial_adapter(base.config, RANK), RANK, is_steady=True)
    stack = Stack(start, range(1, 2), kernels.for_model(base.config, exact=False))
    hidden_TD = np.random.default_rng(0).standard_normal((layout.positions, base.config.width), np.float32)

    def step() -> None:
        delta_rule.CHUNK = chunk
        stack.backward(stack.forward(hidden_TD, layout)[1], hidden_TD)

    return step


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--length", default=80, help="Positions in an example.")
@click.option("--chunk", "chunks", multiple=True, default=(1, 16, 32, 64))
@click.option("--heads", multiple=True, default=(2, 4, 8, 16))
@click.option("--turns", default=3)
def main(length: int, chunks: tuple[int, ...], heads: tuple[int, ...], turns: int) -> None:
    keep_freed_memory()
    lengths = (length,) * max(1, POSITIONS // length)
    with tempfile.TemporaryDirectory() as folder:
        base, layout = write_model(Path(folder), SHAPES["qwen3.5-0.8b"]), Layout(lengths, lengths)
        steps = {choice: layer_step(base, layout, *choice) for choice in product(chunks, heads)}
        times = {choice: list[float]() for choice in steps}
        for _, (choice, step) in product(range(turns), steps.items()):
            times[choice].append(1e6 * seconds(step, repeats=1)[0] / layout.positions)
    for (chunk, at_once), own in times.items():
        click.echo(json.dumps({"chunk": chunk, "heads": at_once, "us_a_position": [round(min(own)), round(max(own))]}))


if __name__ == "__main__":
    main()
