"""An engine's arithmetic on a GPU, at a Llama's shape, beside PEFT and the frozen products alone on the same GPU.

    python -m benchmarks.speed.gpu FOLDER [--size 3b] [--side ours ...]

FOLDER has a model, or gets random weights. Ours is an engine's whole share of a step: uploading the weights, the passes
with their codecs, and downloading the sum. There is no network and no device. PEFT trains the whole model in bfloat16,
on as many examples, 128 at a time. Each side prints a line, and one that fails does not stop the others.

`top-k` is the choice of a prediction's 16 tokens, beside the head's product alone. `lone-passes` gives each pass a
product of its own and waits for both its replies, as an engine does when it has little work.
"""

import gc
import json
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
import torch

from benchmarks.quality.fp8 import Fp8Matrix
from benchmarks.speed.llama_shape import SIZES, write_weights
from benchmarks.speed.step import ANSWER, PROMPT, RANK, flops_an_example, layout_of, stepper
from fleettune.model.base import BaseModel
from fleettune.model.codec import BadTensor, Codec, encode_activations
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.gpu.shortlist import CHANCES
from fleettune.model.heap import keep_freed_memory
from fleettune.model.server_half import Pass, blank_adapter

PEFT_BATCH, LENGTH = 128, PROMPT + ANSWER

Steps = dict[str, Callable[[], None]]


class Trial(NamedTuple):
    base: BaseModel
    device: str
    step: int
    examples: tuple[int, ...]


def ours(trial: Trial, **options: Any) -> Steps:
    base = trial.base
    half = GpuHalf(Gpu(base, trial.device, **options), blank_adapter(base.config, RANK), cut=1, exact=False)
    return {f"passes of {n}": stepper(base, half, trial.step // n, layout_of(n)) for n in trial.examples}


def top_k(trial: Trial) -> Steps:
    gpu, answers = Gpu(trial.base, trial.device), trial.step * ANSWER
    hidden_AD = torch.randn(answers, trial.base.config.width, device=trial.device)
    chances_AC = torch.rand(answers, CHANCES, device=trial.device)
    head_VD = torch.randn(trial.base.config.vocab, hidden_AD.shape[1], device=trial.device, dtype=torch.float16)
    return {
        "the head's product alone": lambda: hidden_AD.half() @ head_VD.T,
        "with the choice of tokens": lambda: gpu.shortlist(hidden_AD, chances_AC),
    }


def lone_passes(trial: Trial) -> Steps:
    half = GpuHalf(Gpu(trial.base, trial.device), blank_adapter(trial.base.config, RANK), cut=1, exact=False)

    def stepper_of(examples: int) -> Callable[[], None]:
        layout = layout_of(examples)
        noise_TD = np.random.default_rng(0).standard_normal((layout.positions, half.width), np.float32)
        lone = Pass(layout, *encode_activations(noise_TD, Codec.INT4), Codec.INT4, with_loss=True)

        def step() -> None:
            for _ in range(trial.step // examples):
                (prediction,), activations = half.forward([lone], keep_graph=True)
                (gradient,) = half.backward(activations, [noise_TD[: layout.answer_positions]], [1.0])
                assert not isinstance(prediction, BadTensor) and isinstance(gradient, bytes), (prediction, gradient)

        return step

    return {f"passes of {n}": stepper_of(n) for n in trial.examples}


def peft(trial: Trial, compiled: bool = False) -> Steps:
    from peft import LoraConfig, get_peft_model
    from transformers import AutoConfig, AutoModelForCausalLM

    with torch.device(trial.device):
        model = AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(trial.base.folder), dtype=torch.bfloat16)
    layers, model = model.model.layers, get_peft_model(model, LoraConfig(r=RANK, target_modules="all-linear"))
    for layer in layers if compiled else ():
        layer.compile()
    loss = torch.compile(torch.nn.functional.cross_entropy, disable=not compiled)
    optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], 1e-4, fused=True)
    ids_BT = torch.randint(trial.base.config.vocab, (trial.step, LENGTH), device=trial.device)

    def step() -> None:
        for some_BT in ids_BT.split(PEFT_BATCH):
            with torch.autocast(trial.device, torch.bfloat16):
                logits = model(input_ids=some_BT[:, :-1], logits_to_keep=ANSWER, use_cache=False).logits
                loss(logits.flatten(0, 1), some_BT[:, -ANSWER:].flatten()).backward()
        optimizer.step()
        optimizer.zero_grad()

    return {"": step}


def products(trial: Trial) -> Steps:
    """The servers' frozen matrices, fused, forward and backward, and nothing else: what bfloat16 allows at the most."""
    config, rows, answers = trial.base.config, trial.step * (LENGTH - 1), trial.step * ANSWER
    queries, keys = config.shape("q")[0], config.shape("k")[0]
    widths = queries + 2 * keys, queries, 2 * config.mlp_width, config.mlp_width
    sizes = [(rows, x, config.layers - 2) for x in widths] + [(answers, x, 1) for x in (*widths, config.vocab)]
    new = partial(torch.randn, device=trial.device, dtype=torch.bfloat16)
    work = [(new(count, config.width), new(width, config.width), times) for count, width, times in sizes]

    def step() -> None:
        for x, matrix, times in work:
            for _ in range(times):
                x @ matrix.T @ matrix

    return {"": step}


SIDES = {
    "ours": ours,
    "ours-fp8": partial(ours, matrix=Fp8Matrix),
    "top-k": top_k,
    "lone-passes": lone_passes,
    "peft": peft,
    "compiled-peft": partial(peft, compiled=True),
    "products": products,
}


def seconds(step: Callable[[], None], steps: int) -> float:
    started = time.monotonic()
    for _ in range(steps):
        step()
    if torch.cuda.is_available():
        torch.cuda.synchronize()
    return (time.monotonic() - started) / steps


def kernels_of(step: Callable[[], None]) -> list[str]:
    """The longest, with their milliseconds and launches in one step."""
    with torch.profiler.profile() as profile:
        seconds(step, 1)
    kernels = [each for each in profile.key_averages() if each.device_type == torch.profiler.DeviceType.CUDA]
    rows = sorted(((each.device_time_total, each.count, each.key) for each in kernels), reverse=True)
    rows.insert(0, (sum(row[0] for row in rows), sum(row[1] for row in rows), "all"))
    return [f"{us / 1e3:7.1f} {count:5} {name[:100]}" for us, count, name in rows[:32]]


def times_out_of_memory() -> int:
    return torch.cuda.memory_stats().get("num_ooms", 0) if torch.cuda.is_available() else 0


def measure(side: str, trial: Trial, steps: int, profile: bool) -> None:
    for case, step in SIDES[side](trial).items():
        shortages = times_out_of_memory()
        warm_up_s = round(seconds(step, 2) * 2)
        rates = sorted(round(trial.step * LENGTH / seconds(step, steps)) for _ in range(3))
        if times_out_of_memory() > shortages:  # the engine then splits products, or leaves passes out
            raise click.ClickException("the step's graphs do not fit the GPU: lower --step")
        tflops = round(rates[1] / LENGTH * flops_an_example(trial.base) / 1e12, 1)
        figures = {"tokens_per_s": rates, "useful_tflops": tflops, "warm_up_s": warm_up_s}
        click.echo(json.dumps({"side": side, "case": case, "width": trial.base.config.width} | figures))
    if profile:
        click.echo("\n".join(kernels_of(step)))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--size", type=click.Choice([*SIZES]), default="1b")
@click.option("--side", "sides", type=click.Choice([*SIDES]), multiple=True, help="[default: all]")
@click.option("--step", default=768, help="Examples in a step.")
@click.option("--examples", default=[1, 4, 16], multiple=True, help="In one device's pass.")
@click.option("--steps", default=2, help="In each of three timings.")
@click.option("--profile", is_flag=True, help="List the kernels of each side's last case.")
@click.option("--device", type=click.Choice(["cuda", "cpu"]), default="cuda", help="The CPU only tries the script.")
def main(folder: Path, size: str, sides: tuple[str, ...], steps: int, profile: bool, **options: Any) -> None:
    if options["device"] == "cuda" and not torch.cuda.is_available():
        raise click.ClickException("PyTorch sees no GPU: install its CUDA build")
    if not (folder / "config.json").exists():
        write_weights(folder, SIZES[size], one_layer=True)
    keep_freed_memory()
    trial, failed = Trial(BaseModel(folder), **options), []
    for side in sides or SIDES:
        try:
            measure(side, trial, steps, profile)
        except Exception:
            traceback.print_exc()
            failed.append(side)
        gc.collect()
    if failed:
        raise click.ClickException(f"these sides failed: {', '.join(failed)}")


if __name__ == "__main__":
    main()
