"""What a replica's step costs on one core, without the network, beside that core's best rates on one large product.

    OMP_NUM_THREADS=1 taskset -c 0 python -m benchmarks.speed.step [--model FOLDER]

A step is a few devices' passes with their codecs, and the optimizer. Every pass goes forward before any goes backward,
so each graph has left the cache when it is needed. Useful arithmetic is `footprint`'s count.
"""

import json
import time
from collections.abc import Callable
from statistics import median

import click
import numpy as np
import torch

from fleettune.model import kernels
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.footprint import server_flops
from fleettune.model.heap import keep_freed_memory
from fleettune.model.prediction import encode_prediction
from fleettune.model.server_half import ServerHalf

EXAMPLES, PROMPT, ANSWER, RANK = 16, 64, 16, 32
LAYOUT = Layout((PROMPT + ANSWER - 1,) * EXAMPLES, (ANSWER,) * EXAMPLES)


def stepper(half: ServerHalf, passes: int) -> Callable[[], None]:
    shapes = (LAYOUT.positions, half.width), (LAYOUT.answer_positions, half.width)
    hidden, gradient = (encode(np.random.default_rng(0).standard_normal(x, np.float32), Codec.INT8) for x in shapes)

    def step() -> None:
        forward = [half.forward(decode(hidden, shapes[0], Codec.INT8), LAYOUT, 1, True) for _ in range(passes)]
        for prediction, activations in forward:
            encode_prediction(prediction, Codec.INT8)
            encode(half.backward(activations, decode(gradient, shapes[1], Codec.INT8)), Codec.INT8)
        half.step(1e-4)

    return step


def flops_a_pass(base: BaseModel) -> float:
    return LAYOUT.positions * server_flops(base.config, 1, RANK, LAYOUT.answer_positions / LAYOUT.positions)


def seconds(work: Callable[[], object], repeats: int) -> list[float]:
    """After one that is not timed."""
    marks = [(work(), time.thread_time())[1] for _ in range(1 + repeats)]
    return np.diff(marks).tolist()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--model", default=str(SMALL_MODEL))
@click.option("--passes", default=2, help="Devices in a step.")
@click.option("--repeats", default=3)
@click.option("--build", type=click.Choice([*kernels.NATIVE, "float32"]), default=next(iter(kernels.NATIVE), "float32"))
def main(model: str, passes: int, repeats: int, build: str) -> None:
    keep_freed_memory()
    kernels.fastest, kernels.int8_build = kernels.BUILDS.get(build, kernels.fastest), kernels.NATIVE.get(build)
    base, squares = BaseModel(model), {"numpy's float32": np.ones((1024, 1024), np.float32)}
    times = seconds(stepper(ServerHalf(base, initial_adapter(base.config, RANK), exact=False), passes), repeats)
    if torch.ops.mkldnn._is_mkldnn_bf16_supported():
        squares["PyTorch's bfloat16"] = torch.ones(1024, 1024, dtype=torch.bfloat16)
    best = {name: round(2 * 1024**3 / min(seconds(lambda x=x: x @ x, 20)) / 1e9) for name, x in squares.items()}
    useful = [round(passes * flops_a_pass(base) / each / 1e9) for each in times]
    rate = round(passes * LAYOUT.tokens / median(times))
    click.echo(json.dumps({"build": build, "tokens_per_s": rate, "useful_gflops": useful, "best_gflops": best}))


if __name__ == "__main__":
    main()
