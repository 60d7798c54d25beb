"""What rounding the frozen products' operands to FP8 would cost in held-out loss.

    python -m benchmarks.quality.fp8 MODEL WORKLOAD [--fp8] [--seed N]

One replica takes the workload's first night through the GPU's engine, in steps of sixteen passes of two examples.
The devices' layer stays frozen. A seed fixes the examples' order, so that runs with and without FP8 can be paired.
"""

import json
import random
from functools import partial
from pathlib import Path

import click
import numpy as np
import torch
from torch import Tensor

from benchmarks.quality.twin_nights import loss_after_a_night
from fleettune.model.base import BaseModel
from fleettune.model.batch import Tokens
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.gpu.pointwise import compiled
from fleettune.model.gpu.projection import Matrix
from fleettune.model.tokens import Encoder

FP8 = torch.float8_e4m3fn


@compiled
def to_fp8(x: Tensor) -> tuple[Tensor, Tensor]:
    scales = x.abs().amax(1, keepdim=True).float().clamp(min=1e-30) / torch.finfo(FP8).max
    return (x / scales).to(FP8), scales


class Fp8Matrix:
    """A frozen matrix with a scale for each row and column of each product. A CPU only emulates its rounding."""

    def __init__(self, values_OI: Tensor) -> None:
        self._forward, self._backward = (to_fp8.__wrapped__(x.contiguous()) for x in (values_OI, values_OI.T))

    def forward(self, x_TI: Tensor, thin_TK: Tensor, b_KO: Tensor) -> Tensor:
        return _product(*to_fp8(x_TI), *self._forward).addmm_(thin_TK, b_KO)

    def backward(self, gradient_TO: Tensor, thin_TK: Tensor, a_KI: Tensor) -> Tensor:
        return _product(*to_fp8(gradient_TO), *self._backward).addmm_(thin_TK, a_KI)


def _product(x_TI: Tensor, scales_T1: Tensor, w_OI: Tensor, scales_O1: Tensor) -> Tensor:
    if x_TI.is_cpu:
        return (x_TI.bfloat16() @ w_OI.bfloat16().T * scales_T1 * scales_O1.T).bfloat16()
    return torch._scaled_mm(x_TI, w_OI.T, scales_T1, scales_O1.view(1, -1), out_dtype=torch.bfloat16)


def read(encoder: Encoder, files: list[Path]) -> list[Tokens]:
    examples = (encoder.encode_example(json.loads(line)) for file in files for line in file.read_text().splitlines())
    return [(np.array(each.ids), each.answer) for each in examples if each]


@click.command(help=__doc__)
@click.argument("model", type=click.Path(path_type=Path))
@click.argument("workload", type=click.Path(path_type=Path))
@click.option("--fp8", is_flag=True)
@click.option("--seed", default=0)
def main(model: Path, workload: Path, fp8: bool, seed: int) -> None:
    base, encoder = BaseModel(model), Encoder(model)
    examples = read(encoder, sorted(workload.glob("data/*/night-1.jsonl")))
    random.Random(seed).shuffle(examples)
    gpu = Gpu(base, "cuda" if torch.cuda.is_available() else "cpu", matrix=Fp8Matrix if fp8 else Matrix)
    loss = loss_after_a_night(base, partial(GpuHalf, gpu), examples, read(encoder, sorted(workload.glob("heldout/*"))))
    click.echo(json.dumps({"fp8": fp8, "seed": seed, "examples": len(examples), "loss": round(loss, 4)}))


if __name__ == "__main__":
    main()
