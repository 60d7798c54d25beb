"""Fine-tunes a real model across a small emulated fleet, and has transformers and PEFT judge the adapters.

`docs/models.md` says how to run it. It ends with code 1 unless every task's adapter beats the base model.
"""

import json
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import click
import torch
from transformers import AutoTokenizer, PreTrainedTokenizerBase

from fleettune.lab.scoring.heldout import load_model, quality
from fleettune.lab.scoring.truth import Example, Truth, encoded
from fleettune.model.tokens import Encoder

FLEET = "--easy --devices 24 --examples 200 --tasks damage=1,chat=1,route=1 --slow 0 --silent 0 --drift 0 --heldout 200"
WINDOW_S = 3600
ANSWER_TOKENS = 40


@click.command()
@click.argument("model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
@click.option("--out", type=click.Path(path_type=Path), default="runs/real-model", show_default=True)
@click.option("--codec", type=click.Choice(["exact", "half", "int8", "int4"]), help="[default: the cluster's own]")
@click.option("--seed", default=0, help="Of the workload.")
def main(model: str, out: Path, codec: str | None, seed: int) -> None:
    """MODEL is a name, a folder or a GGUF file. Runs into one folder share a workload for each seed."""
    workload, run = out / f"workload-{seed}", out / f"{codec or 'default'}-{seed}"
    if not workload.exists():
        fleettune("workload", workload, *FLEET.split(), "--window", WINDOW_S, "--seed", seed)
    if not (run / "report.json").exists():
        fleettune("emulate", workload, "--out", run, "--model", model, *(["--codec", codec] if codec else []))
    fleettune("audit", run)
    [night] = json.loads((run / "report.json").read_text())["nights"]
    tasks = dict(judge(workload, run, night["devices"]))
    click.echo(json.dumps({name: night[name] for name in ("seconds", "tokens_merged")} | {"tasks": tasks}))
    sys.exit(any(row["tuned"]["loss"] >= row["base"]["loss"] for row in tasks.values()))


def fleettune(*arguments: object) -> None:
    if code := subprocess.run([sys.executable, "-m", "fleettune", *map(str, arguments)]).returncode:
        sys.exit(code)


def judge(workload: Path, run: Path, devices: dict[str, Any]) -> Iterator[tuple[str, dict[str, Any]]]:
    """An adapter that had learnt only the shape of the answers would do as well on the wrong prompts."""
    torch.set_num_threads(1)  # its own threads crawl on cores that others use too
    encoder, tokenizer = Encoder(run / "base"), AutoTokenizer.from_pretrained(run / "base")
    truth, base = Truth(workload, encoder), load_model(run / "base")
    for task, placing in truth.placings(1, devices).items():
        released = run / "adapters" / "night-1" / str(placing.cluster)
        tuned = load_model(run / "base", released) if released.is_dir() else base
        heldout = truth.heldout[task]
        mismatched = [Example(heldout[index - 1].prompt, each.completion) for index, each in enumerate(heldout)]
        cases = {"base": (base, heldout), "tuned": (tuned, heldout), "tuned, wrong prompts": (tuned, mismatched)}
        with ThreadPoolExecutor() as pool:
            jobs = {name: pool.submit(quality, model, encoded(encoder, each)) for name, (model, each) in cases.items()}
        scores = {name: job.result() for name, job in jobs.items()}
        click.echo(f"\n{task}: {placing.in_cluster} of {placing.devices} devices in cluster {placing.cluster}")
        for name, score in scores.items():
            click.echo(f"  {name:22}loss {score.loss:.3f}, exact answers {score.exact_match:.0%}")
        prompt, wanted = heldout[0][:2]
        answers = {"base": answer(base, tokenizer, prompt), "tuned": answer(tuned, tokenizer, prompt)}
        for name, text in {"prompt": prompt, **answers, "wanted": wanted}.items():
            click.echo(f"  {name:8}{text!r}")
        yield task, placing._asdict() | {name: score._asdict() for name, score in scores.items()}


def answer(model: torch.nn.Module, tokenizer: PreTrainedTokenizerBase, prompt: str) -> str:
    ids_BT = tokenizer(prompt + "\n", add_special_tokens=False, return_tensors="pt").input_ids
    output_BT = model.generate(
        input_ids=ids_BT,
        attention_mask=torch.ones_like(ids_BT),
        max_new_tokens=ANSWER_TOKENS,
        do_sample=False,
        pad_token_id=tokenizer.eos_token_id,
    )
    return tokenizer.decode(output_BT[0, ids_BT.shape[1] :], skip_special_tokens=True)


if __name__ == "__main__":
    main()
