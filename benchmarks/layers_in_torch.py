"""Four layers of a model, forward and backward at rank 32 on one core: our kernels against PyTorch's.

    OMP_NUM_THREADS=1 python benchmarks/layers_in_torch.py MODEL_FOLDER

PyTorch gets every advantage: examples of one length, frozen matrices packed once by oneDNN, one compiled graph for each
layer, and in int8 no rotation. The contenders take turns, so that all meet the same neighbours.
"""

import time
from collections.abc import Callable

import click
import numpy as np
import torch
from torch.nn import functional

from fleettune.model import footprint, kernels
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS
from fleettune.model.heap import keep_freed_memory
from fleettune.model.projection import Start
from fleettune.model.rope import rope_angles
from fleettune.model.stack import Stack

EXAMPLES, LENGTH, RANK, LAYERS = 16, 56, 32, range(1, 5)
PACKED: list = []


@torch.library.custom_op("frozen::bfloat16", mutates_args=())
def in_bfloat16(x: torch.Tensor, index: int, outputs: int) -> torch.Tensor:
    return torch.ops.mkldnn._linear_pointwise(x, PACKED[index], None, "none", [], "")


@torch.library.custom_op("frozen::int8", mutates_args=())
def in_int8(x: torch.Tensor, index: int, outputs: int) -> torch.Tensor:
    matrix, scales, zeros = PACKED[index]
    return torch.ops.onednn.qlinear_pointwise(
        x, 1.0, 128, matrix, scales, zeros, None, 1.0, 0, torch.bfloat16, "none", [], ""
    )


for operation in in_bfloat16, in_int8:
    operation.register_fake(lambda x, index, outputs: x.new_empty(len(x), outputs, dtype=torch.bfloat16))


def product(x: torch.Tensor, index: int, outputs: int, int8: bool) -> torch.Tensor:
    if not int8:
        return in_bfloat16(x.contiguous(), index, outputs)
    scales = x.abs().amax(1, keepdim=True).float().clamp(min=1e-30) / 127
    return (in_int8((x / scales + 128.5).to(torch.uint8), index, outputs) * scales).bfloat16()


class Frozen(torch.autograd.Function):
    @staticmethod
    def forward(context, x: torch.Tensor, index: int, outputs: int, int8: bool) -> torch.Tensor:  # noqa: ANN001
        context.back = index + 1, x.shape[1], int8
        return product(x, index, outputs, int8)

    @staticmethod
    def backward(context, gradient: torch.Tensor) -> tuple:  # noqa: ANN001
        return product(gradient, *context.back), None, None, None


def pack(matrix: torch.Tensor, int8: bool) -> None:
    if not int8:
        PACKED.append(torch.ops.mkldnn._reorder_linear_weight(matrix.bfloat16().contiguous(), EXAMPLES * LENGTH))
        return
    scales = matrix.abs().amax(1) / 127
    levels = (matrix / scales[:, None]).round().to(torch.int8).contiguous()
    packed = torch.ops.onednn.qlinear_prepack(levels, [EXAMPLES * LENGTH, matrix.shape[1]])
    PACKED.append((packed, scales, torch.zeros(len(scales), dtype=torch.long)))


def torch_layer(base: BaseModel, index: int, int8: bool) -> Callable:
    config, adapter, places = base.config, initial_adapter(base.config, RANK), {}
    gains = {role: torch.tensor(gain) for role, gain in base.gains(index).items()}
    factors = {name: [torch.tensor(x, requires_grad=True) for x in adapter[index, name]] for name in PROJECTIONS}
    cosine, sine = (torch.tensor(x[:LENGTH]) for x in rope_angles(config.attention[0].rope, config.head_dim, LENGTH))
    for name in PROJECTIONS:
        places[name], matrix = len(PACKED), torch.tensor(base.matrix(index, name).read(0, config.shape(name)[0]))
        pack(matrix, int8)
        pack(matrix.T, int8)

    def project(name: str, x: torch.Tensor) -> torch.Tensor:
        a, b = factors[name]
        return torch.addmm(Frozen.apply(x, places[name], b.shape[1], int8), x @ a.bfloat16().T, b.bfloat16())

    def turned(x: torch.Tensor) -> torch.Tensor:
        first, second = x.chunk(2, -1)
        return torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1).bfloat16()

    def layer(x: torch.Tensor) -> torch.Tensor:
        normed = functional.rms_norm(x, [config.width], gains["attention_input"], config.norm_epsilon).bfloat16()
        q, k, v = (project(name, normed).view(EXAMPLES, LENGTH, -1, config.head_dim).transpose(1, 2) for name in "qkv")
        attended = functional.scaled_dot_product_attention(turned(q), turned(k), v, is_causal=True, enable_gqa=True)
        x = x + project("o", attended.transpose(1, 2).reshape(len(x), -1))
        normed = functional.rms_norm(x, [config.width], gains["mlp_input"], config.norm_epsilon).bfloat16()
        return x + project("down", functional.silu(project("gate", normed)) * project("up", normed))

    return layer


def torch_pass(base: BaseModel, x_TD: np.ndarray, int8: bool, compiled: bool) -> Callable:
    layers = [torch_layer(base, index, int8) for index in LAYERS]
    layers = [torch.compile(layer, fullgraph=True, dynamic=False) for layer in layers] if compiled else layers

    def run() -> np.ndarray:
        x = start = torch.tensor(x_TD, requires_grad=True)
        for layer in layers:
            x = layer(x)
        x.backward(torch.tensor(x_TD))
        return start.grad.numpy()

    return run


def own_pass(base: BaseModel, x_TD: np.ndarray, exact: bool) -> Callable:
    stack = Stack(Start(base, initial_adapter(base.config, RANK), RANK), LAYERS, kernels.for_model(base.config, exact))
    layout = Layout((LENGTH,) * EXAMPLES, (1,) * EXAMPLES)
    return lambda: stack.backward(stack.forward(x_TD, layout)[1], x_TD)[0]


@click.command(help=__doc__)
@click.argument("model")
@click.option("--repeats", default=7)
def main(model: str, repeats: int) -> None:
    keep_freed_memory()
    torch._dynamo.config.recompile_limit = 100
    base = BaseModel(model)
    x_TD = np.random.default_rng(0).standard_normal((EXAMPLES * LENGTH, base.config.width), np.float32)
    passes = {"ours, float32": own_pass(base, x_TD, True), "ours, int8": own_pass(base, x_TD, False)}
    for kind in "bfloat16", "int8":
        for how in "eager", "compiled":
            passes[f"PyTorch, {kind}, {how}"] = torch_pass(base, x_TD, kind == "int8", how == "compiled")
    gradients, seconds = {name: run() for name, run in passes.items()}, {name: [] for name in passes}
    for _ in range(repeats):
        for name, run in passes.items():
            started = time.thread_time()
            run()
            seconds[name].append(time.thread_time() - started)
    flops = len(x_TD) * len(LAYERS) * footprint._flops(base.config, RANK, PROJECTIONS)
    for name, times in seconds.items():
        slowest, median, fastest = flops / np.percentile(times, [100, 50, 0]) / 1e9
        error = np.linalg.norm(gradients[name] - gradients["ours, float32"]) / np.linalg.norm(gradients[name])
        click.echo(f"{name}: {median:.0f} GFLOP/s ({slowest:.0f} to {fastest:.0f}), gradient off by {error:.1%}")


if __name__ == "__main__":
    main()
