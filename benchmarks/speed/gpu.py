"""A split server's arithmetic on a GPU, at Llama 3.2 1B's shape, beside plain PEFT on the same GPU.

    python -m benchmarks.speed.gpu FOLDER      (2.5 GB of random weights are written there, and kept)

Ours is a worker's whole share of a step: loading the weights, the passes with their codecs, and encoding the sum. There
is no network and no device. PEFT trains the whole model in bfloat16, on as many examples, 128 at a time.
"""

import json
import time
from collections.abc import Callable
from pathlib import Path

import click
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from benchmarks.speed.llama_shape import write_model
from benchmarks.speed.step import ANSWER, PROMPT, RANK, flops_an_example, layout_of, stepper
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf

PEFT_BATCH = 128


def peft_step(base: BaseModel, device: str, examples: int) -> Callable[[], None]:
    model = AutoModelForCausalLM.from_pretrained(base.folder, dtype=torch.bfloat16).to(device)
    model = get_peft_model(model, LoraConfig(r=RANK, target_modules="all-linear"))
    optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], 1e-4, fused=True)
    ids_BT = torch.randint(base.config.vocab, (examples, PROMPT + ANSWER), device=device)

    def step() -> None:
        for some_BT in ids_BT.split(PEFT_BATCH):
            with torch.autocast(device, torch.bfloat16):
                logits = model(input_ids=some_BT[:, :-1], logits_to_keep=ANSWER, use_cache=False).logits
                torch.nn.functional.cross_entropy(logits.flatten(0, 1), some_BT[:, -ANSWER:].flatten()).backward()
        optimizer.step()
        optimizer.zero_grad()

    return step


def seconds(step: Callable[[], None], steps: int) -> float:
    started = time.monotonic()
    for _ in range(steps):
        step()
    if torch.cuda.is_available():
        torch.cuda.synchronize()
    return (time.monotonic() - started) / steps


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--step", default=384, help="Examples in a step.")
@click.option("--examples", default=4, help="In one device's pass.")
@click.option("--steps", default=4, help="In each of three turns.")
@click.option("--device", type=click.Choice(["cuda", "cpu"]), default="cuda", help="The CPU only tries the script.")
def main(folder: Path, step: int, examples: int, steps: int, device: str) -> None:
    if device == "cuda" and not torch.cuda.is_available():
        raise click.ClickException("PyTorch sees no GPU: install its CUDA build")
    base = BaseModel(write_model(folder))
    half = GpuHalf(Gpu(base, device), initial_adapter(base.config, RANK), cut=1, exact=False)
    sides = {"ours": stepper(base, half, step // examples, layout_of(examples)), "peft": peft_step(base, device, step)}
    warm_up_s = {name: round(seconds(side, 1)) for name, side in sides.items()}
    turns = [{name: step * (PROMPT + ANSWER) / seconds(side, steps) for name, side in sides.items()} for _ in range(3)]
    rates = {name: sorted(round(turn[name]) for turn in turns) for name in sides}
    tflops = round(rates["ours"][1] / (PROMPT + ANSWER) * flops_an_example(base) / 1e12, 1)
    click.echo(json.dumps({"tokens_per_s": rates, "our_useful_tflops": tflops, "warm_up_s": warm_up_s}))


if __name__ == "__main__":
    main()
