"""The server half of `step.py`'s step as one would write it in PyTorch: padded attention, autograd, fused Adam.

    OMP_NUM_THREADS=1 taskset -c 0 python benchmarks/step_in_torch.py [--compile] [--together 4]

With `--together`, that many legs share each product with a frozen matrix, as they would on a GPU.
"""

import time
from statistics import harmonic_mean

import click
import numpy as np
import torch
from step import SERVER_RANK, matrix_rate, random_examples, random_version
from torch.nn import functional

from fleettune.model import footprint
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch, Layout
from fleettune.model.config import PROJECTIONS
from fleettune.model.kernels import portable
from fleettune.model.projection import Start
from fleettune.model.rope import rope_angles

BASE, CUT = BaseModel(SMALL_MODEL), 1
CONFIG = BASE.config
Tensors = dict[str, torch.Tensor]


def layer(
    x_TD: torch.Tensor, frozen: Tensors, legs: list[Tensors], sizes: list[int], real_EL: torch.Tensor
) -> torch.Tensor:
    """`real_EL` marks each example's positions in the padded form that attention wants."""

    def project(name: str, x: torch.Tensor) -> torch.Tensor:
        if len(legs) == 1:
            return torch.addmm(x @ legs[0][f"{name}.a"].T @ legs[0][f"{name}.b"], x, frozen[name])
        changes = [part @ leg[f"{name}.a"].T @ leg[f"{name}.b"] for part, leg in zip(x.split(sizes), legs, strict=True)]
        return torch.addmm(torch.cat(changes), x, frozen[name])

    def padded(x: torch.Tensor, turn: bool) -> torch.Tensor:
        x = x.new_zeros(real_EL.shape[0] * real_EL.shape[1], x.shape[1]).index_copy(0, frozen["rows"], x)
        x = x.view(*real_EL.shape, -1, CONFIG.head_dim).transpose(1, 2)
        if not turn:
            return x
        (first, second), cosine, sine = x.chunk(2, -1), frozen["cosine"][: x.shape[2]], frozen["sine"][: x.shape[2]]
        return torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1)

    normed = functional.rms_norm(x_TD, [CONFIG.width], frozen["attention_norm"], CONFIG.norm_epsilon)
    qkv = (padded(project(name, normed), turn=name != "v") for name in "qkv")
    attended = functional.scaled_dot_product_attention(*qkv, is_causal=True).transpose(1, 2)
    x_TD = x_TD + project("o", attended.reshape(-1, CONFIG.width).index_select(0, frozen["rows"]))
    normed = functional.rms_norm(x_TD, [CONFIG.width], frozen["mlp_norm"], CONFIG.norm_epsilon)
    return x_TD + project("down", functional.silu(project("gate", normed)) * project("up", normed))


@click.command(help=__doc__)
@click.option("--batch", default=8)
@click.option("--together", default=1)
@click.option("--steps", default=32)
@click.option("--compile", "compiled", is_flag=True)
def main(batch: int, together: int, steps: int, compiled: bool) -> None:
    random = np.random.default_rng(0)
    start, layers = Start(BASE, random_version(CONFIG, random), SERVER_RANK), range(CUT, CONFIG.layers)
    shared = dict(
        zip(
            ("cosine", "sine"),
            map(torch.tensor, rope_angles(CONFIG.attention[0].rope, CONFIG.head_dim, 128)),
            strict=True,
        )
    )
    frozen = {
        i: {name: torch.tensor(start.frozen(i, name, portable.fold).matrix_IO) for name in PROJECTIONS}
        | {
            "attention_norm": torch.tensor(BASE.gains(i)["attention_input"]),
        }
        | {"mlp_norm": torch.tensor(BASE.gains(i)["mlp_input"])}
        for i in layers
    }

    def factors(i: int) -> Tensors:
        named = (
            (f"{name}.{side}", x) for name in PROJECTIONS for side, x in zip("ab", start.top(i, name), strict=True)
        )
        return {name: torch.tensor(x, requires_grad=True) for name, x in named}

    legs = {i: [factors(i) for _ in range(together)] for i in layers}
    parameters = [x for i in layers for leg in legs[i] for x in leg.values()]
    optimizer = torch.optim.Adam(parameters, 1e-3, betas=(0.0, 0.99), fused=True)
    head, final_norm = torch.tensor(BASE.head.values), torch.tensor(BASE.final_norm)
    run_layer = torch.compile(layer, dynamic=True) if compiled else layer

    def step(layouts: list[Layout]) -> None:
        whole = Layout(sum((x.lengths for x in layouts), ()), sum((x.answers for x in layouts), ()))
        real_EL = torch.arange(max(whole.lengths)) < torch.tensor(whole.lengths)[:, None]
        x_TD, rows = torch.ones(whole.positions, CONFIG.width, requires_grad=True), real_EL.flatten().nonzero()[:, 0]
        for i in layers:
            x_TD = run_layer(
                x_TD, frozen[i] | shared | {"rows": rows}, legs[i], [x.positions for x in layouts], real_EL
            )
        hidden_AD = functional.rms_norm(x_TD[whole.answer_rows_A], [CONFIG.width], final_norm, CONFIG.norm_epsilon)
        with torch.no_grad():
            gradient_AD = (hidden_AD @ head.T).softmax(1) @ head / len(hidden_AD)
        hidden_AD.backward(gradient_AD)
        optimizer.step()
        optimizer.zero_grad()

    seconds, flops, tokens, rates = 0.0, 0.0, 0, []
    for index in range(-4, steps):  # the first few warm up and compile
        layouts = [Batch.of(random_examples(CONFIG, batch, random)).layout for _ in range(together)]
        started = time.thread_time()
        step(layouts)
        if index >= 0:
            seconds, tokens = seconds + time.thread_time() - started, tokens + sum(x.tokens for x in layouts)
            for x in layouts:
                flops += x.positions * footprint.server_flops(
                    CONFIG, CUT, SERVER_RANK, x.answer_positions / x.positions
                )
            rates.append(matrix_rate())
    rate = harmonic_mean(rates)
    click.echo(
        f"server: {tokens / seconds:,.0f} tokens/s; useful {flops / seconds / rate:.0%} of {rate / 1e9:.0f} GFLOP/s"
    )


if __name__ == "__main__":
    main()
