"""A split server's arithmetic on a GPU, at Llama 3.2 1B's shape, beside plain PEFT on the same GPU.

    python -m benchmarks.speed.gpu FOLDER      (2.5 GB of random weights are written there, and kept)

Ours is a replica's whole work with the codecs: each device's two passes, and a step for every few devices. There is no
network and no device. PEFT trains the whole model on batches as large as those steps, in bfloat16.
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
from benchmarks.speed.step import ANSWER, EXAMPLES, LAYOUT, PROMPT, RANK, flops_a_pass, stepper
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.gpu.engine import Gpu
from fleettune.model.server_half import ServerHalf


def peft_step(base: BaseModel, device: str, passes: int) -> Callable[[], None]:
    model = AutoModelForCausalLM.from_pretrained(base.folder, dtype=torch.bfloat16).to(device)
    model = get_peft_model(model, LoraConfig(r=RANK, target_modules="all-linear"))
    optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], 1e-4, fused=True)
    ids_BT = torch.randint(base.config.vocab, (passes * EXAMPLES, PROMPT + ANSWER), device=device)

    def step() -> None:
        with torch.autocast(device, torch.bfloat16):
            logits = model(input_ids=ids_BT[:, :-1], logits_to_keep=ANSWER, use_cache=False).logits
            torch.nn.functional.cross_entropy(logits.flatten(0, 1), ids_BT[:, -ANSWER:].flatten()).backward()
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
@click.option("--passes", default=8, help="Devices in a step.")
@click.option("--steps", default=10, help="In each of three turns.")
@click.option("--device", type=click.Choice(["cuda", "cpu"]), default="cuda", help="The CPU only tries the script.")
def main(folder: Path, passes: int, steps: int, device: str) -> None:
    if device == "cuda" and not torch.cuda.is_available():
        raise click.ClickException("PyTorch sees no GPU: install its CUDA build")
    base = BaseModel(write_model(folder))
    half = ServerHalf(base, initial_adapter(base.config, RANK), gpu=Gpu(base, device))
    sides = {"ours": stepper(half, passes), "peft": peft_step(base, device, passes)}
    warm_up_s = {name: round(seconds(step, 1)) for name, step in sides.items()}
    turns = [{name: passes * LAYOUT.tokens / seconds(step, steps) for name, step in sides.items()} for _ in range(3)]
    rates = {name: sorted(round(turn[name]) for turn in turns) for name in sides}
    tflops = round(rates["ours"][1] / LAYOUT.tokens * flops_a_pass(base) / 1e12, 1)
    click.echo(json.dumps({"tokens_per_s": rates, "our_useful_tflops": tflops, "warm_up_s": warm_up_s}))


if __name__ == "__main__":
    main()
