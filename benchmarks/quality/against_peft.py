"""A real night of a real model on banking77, beside PEFT with the same examples in one place.

    python -m benchmarks.quality.against_peft FOLDER --data DATA --model MODEL [-- OPTIONS OF fleettune emulate]

Each device has its own favourite intents, by Dirichlet(0.1), and no question is given twice. The night has the settings
that ship. PEFT makes one pass of AdamW at the same rank, once for each rate. Transformers judges every adapter on all
of banking77's test questions. A result that FOLDER already has is printed, and not made again.
"""

import json
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import chain
from pathlib import Path

import click
import numpy as np
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, get_linear_schedule_with_warmup

from benchmarks.nights import checks, fleettune, night_of
from benchmarks.robustness.latecomers import read
from fleettune.lab.scoring.heldout import answer_logits, load_model, quality
from fleettune.lab.scoring.pooled import Method
from fleettune.model import hub
from fleettune.model.tokens import Encoded, Encoder

SKEW = 0.1
STEPS_A_LINE = 10
Pair = tuple[str, str]
Figures = dict[str, object]


def pairs_of(data: Path, part: str) -> list[Pair]:
    return [(question, intent) for intent, questions in read(data, part).items() for question in questions]


def deal(pairs: list[Pair], devices: int, examples: int, seed: int) -> list[list[Pair]]:
    """A random sample of the pairs. Each goes to a device by that device's liking for its intent."""
    dice, hands = np.random.default_rng(seed), [list[Pair]() for _ in range(devices)]
    shares = {intent: dice.dirichlet([SKEW] * devices) for intent in sorted({intent for _, intent in pairs})}
    for index in dice.permutation(len(pairs))[:examples]:
        hands[dice.choice(devices, p=shares[pairs[index][1]])].append(pairs[index])
    return hands


def each_label_twice(hands: list[list[Pair]]) -> list[Pair]:
    """As the manual says to declare a labelling task."""
    by_label = defaultdict[str, list[Pair]](list)
    for pair in chain(*hands):
        by_label[pair[1]].append(pair)
    return [pair for pairs in by_label.values() for pair in pairs[:2]]


def write(path: Path, pairs: list[Pair]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps({"prompt": prompt, "completion": intent}) + "\n" for prompt, intent in pairs))


def night(folder: Path, model: Path, hands: list[list[Pair]], options: tuple[str, ...]) -> tuple[Path, Figures]:
    """The released adapter's folder, and the night's figures."""
    workload, run = folder / "workload", folder / "run"
    if not (run / "report.json").exists():
        write(workload / "tasks/banking.jsonl", each_label_twice(hands))
        for number, hand in enumerate(hands):
            write(workload / f"data/d{number}/night-1.jsonl", hand)
        rows = [f"d{number},tablet,8192" for number in range(len(hands))]
        (workload / "devices.csv").write_text("\n".join(["id,kind,memory_mb", *rows]))
        (workload / "workload.toml").write_text('name = "banking"\nnights = 1\nwindow_s = 14400\n')
        emulate = fleettune("emulate", workload, f"--out={run}", f"--model={model}", "--no-capture", *options)
        subprocess.run(emulate, check=True, stdout=sys.stderr)
    outcomes = [review["outcome"] for review in night_of(run)["reviews"]]
    return run / "adapters/night-1/c1", {"outcomes": outcomes, **checks(run)}


def pooled(out: Path, base: Path, examples: list[Encoded], rate: float) -> tuple[Path, Figures]:
    """Trains as users of PEFT do: frozen weights in bfloat16, and factors in float32."""
    torch.manual_seed(0)
    method = Method()
    settings = LoraConfig(r=method.rank, lora_alpha=2 * method.rank, target_modules="all-linear")
    model = get_peft_model(AutoModelForCausalLM.from_pretrained(base, dtype=torch.bfloat16), settings)
    trained = [each for each in model.parameters() if each.requires_grad]
    batches = torch.randperm(len(examples)).split(method.batch(len(examples)))
    optimizer = torch.optim.AdamW(trained, rate, method.betas, weight_decay=method.weight_decay, fused=True)
    schedule = get_linear_schedule_with_warmup(optimizer, round(method.warm_up * len(batches)), len(batches))
    for step, batch in enumerate(batches):
        logits_AV, labels_A = answer_logits(model, [examples[index] for index in batch])
        loss = torch.nn.functional.cross_entropy(logits_AV.float(), labels_A)
        loss.backward()
        if step % STEPS_A_LINE == 0:
            print(f"PEFT at {rate}: step {step} of {len(batches)}, loss {loss.item():.2f}", file=sys.stderr)
        torch.nn.utils.clip_grad_norm_(trained, method.clip)
        optimizer.step()
        schedule.step()
        optimizer.zero_grad()
    model.save_pretrained(out)
    return out, {}


def judged(path: Path, train: Callable[[], tuple[Path, Figures]], base: Path, test: list[Encoded]) -> str:
    """A line of JSON, which is kept at `path`."""
    if not path.exists():
        adapter, figures = train()
        score = quality(load_model(base, adapter).merge_and_unload(), test)
        figures |= {"loss": round(score.loss, 4), "right, %": round(100 * score.exact_match, 1)}
        path.write_text(json.dumps({"adapter": path.stem, **figures}))
    return path.read_text()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("options", nargs=-1)
@click.option("--data", type=Path, required=True, help="The folder that benchmarks/clusters/public.py describes.")
@click.option("--model", type=Path, default="ibm-granite/granite-4.0-350m")
@click.option("--devices", default=20)
@click.option("--examples", default=4000, help="In all.")
@click.option("--rate", "rates", multiple=True, default=[0.0001, 0.0002, 0.0005], help="PEFT's.")
@click.option("--only", type=click.Choice(["night", "peft"]))
@click.option("--seed", default=0)
def main(
    folder: Path, options: tuple[str, ...], data: Path, model: Path, rates: tuple[float, ...], only: str, **fleet: int
) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    base, hands = hub.folder_of(model), deal(pairs_of(data, "train"), **fleet)
    encoder = Encoder(base)
    examples = [encoder.encode(*pair) for hand in hands for pair in hand]
    test = [encoder.encode(*pair) for pair in pairs_of(data, "test")]
    trainings = {} if only == "peft" else {"night": partial(night, folder, model, hands, options)}
    for rate in () if only == "night" else rates:
        trainings[f"peft-{rate}"] = partial(pooled, folder / f"peft-{rate}", base, examples, rate)
    for name, train in trainings.items():
        print(judged(folder / f"{name}.json", train, base, test), flush=True)


if __name__ == "__main__":
    main()
