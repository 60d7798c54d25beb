"""What `privacy.epsilon` costs on banking77 (PolyAI, CC BY 4.0). DATA is the folder with its train.csv and test.csv.

    python -m benchmarks.quality.privacy simulate DATA --epsilon 4 --times 10
    python -m benchmarks.quality.privacy night DATA OUT --epsilon 4

Each prints one line of JSON. Use OMP_NUM_THREADS=1.
"""

import csv
import json
import math
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks import nights
from fleettune.model import noise, private_replica
from fleettune.model.adapter import Adapter, initial_adapter
from fleettune.model.arrays import Floats
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.codec import Codec, encode, encode_flat
from fleettune.model.export import import_peft
from fleettune.model.halves import DeviceHalf, gradient_at_the_head
from fleettune.model.heap import keep_freed_memory
from fleettune.model.prediction import decode_summary
from fleettune.model.recipe import Recipe
from fleettune.model.server_half import Pass, ServerHalf
from fleettune.model.tokens import Encoder
from tests.support.replica import PrivateReplica, Replica

AT_ONCE = 16
ANSWER_TOKENS = 6
_data = click.argument("data", type=click.Path(exists=True, path_type=Path))
_model = click.option("--model", type=click.Path(exists=True, path_type=Path), default=SMALL_MODEL)
_epsilon = click.option("--epsilon", type=float, help="Without it there is no noise, and the usual optimizer.")
_examples = click.option("--examples", default=10_000, help="Beyond 10,003, each is drawn several times.")


@click.group()
def main() -> None:
    keep_freed_memory()


@main.command()
@_data
@_model
@_epsilon
@_examples
@click.option("--times", default=1.0, help="Divides the noise, to stand for a fleet that is so many times as large.")
@click.option("--step", default=64, help="Its examples.")
@click.option("--nights", "count", default=1)
@click.option("--rank", default=Recipe.version_rank)
@click.option("--set", "constants", multiple=True, help="As in noise.ERROR_GAIN=1.")
def simulate(data: Path, model: Path, **given: Any) -> None:
    """On the product's replica and halves, with no servers. The devices' layer is frozen."""
    for path, _, value in (each.partition("=") for each in given["constants"]):
        module, name = path.split(".")
        setattr({"noise": noise, "replica": private_replica}[module], name, float(value))
    base, step, marks = BaseModel(model), given["step"], []
    start = base.config, (version := initial_adapter(base.config, given["rank"])), 1, 0, Recipe.rate
    deviation = given["epsilon"] and noise.Guarantee(given["epsilon"]).deviation / given["times"]
    replica = PrivateReplica(*start, deviation=deviation) if deviation else Replica(*start)
    device, server = DeviceHalf(base, version, 1, 1, False), ServerHalf(base, version, 1, False)
    for _ in range(given["count"]):
        replica.begin_night()
        examples = as_tokens(drawn(data, given["examples"]), model)
        for first in range(0, len(examples) - step + 1, step):
            server.load(encode_flat(replica.parameters, False))
            gain = noise.ERROR_GAIN if deviation else 1.0
            replica.step(
                summed(base, device, server, examples[first : first + step], gain),
                step if deviation else ANSWER_TOKENS * step,
            )
        marks.append(mark(base, version | replica.published(), data))
    click.echo(json.dumps({"model": model.name, **given, "marks": marks, "cpu_s": math.ceil(time.process_time())}))


@main.command()
@_data
@click.argument("out", type=click.Path(path_type=Path))
@_model
@_epsilon
@_examples
@click.option("--devices", default=32)
def night(data: Path, out: Path, model: Path, epsilon: float | None, examples: int, devices: int) -> None:
    """Through `fleettune emulate`, with examples dealt at random and no delays on the links."""
    shape = "--tasks=damage=1", f"--devices={devices}", "--examples=10", "--broken=0"
    workload = nights.workload(out / "workload", *nights.UNHINDERED, *shape)
    shutil.rmtree(workload / "heldout")
    (workload / "canaries.txt").unlink()
    lines = [json.dumps({"prompt": text, "completion": label}) + "\n" for text, label in drawn(data, examples)]
    for index, folder in enumerate((workload / "data").iterdir()):
        (folder / "night-1.jsonl").write_text("".join(lines[index::devices]))
    options = f"--out={out / 'run'}", f"--model={model}", *[f"--set=privacy.epsilon={epsilon}"] * bool(epsilon)
    subprocess.run(nights.fleettune("emulate", workload, "--no-capture", *options), check=True, stdout=sys.stderr)
    base, figures = BaseModel(model), nights.night_of(out / "run")
    marks = [mark(base, import_peft(each, base.config), data) for each in out.glob("run/adapters/night-1/*/")]
    setup = {"model": model.name, "epsilon": epsilon, "examples": examples, "devices": devices}
    click.echo(json.dumps(setup | {"marks": marks, "cpu_s": figures["cpu_seconds"]} | nights.checks(out / "run")))


def read(path: Path) -> list[tuple[str, str]]:
    with path.open() as file:
        return [(row["text"].strip(), " " + row["category"].replace("_", " ").lower()) for row in csv.DictReader(file)]


def drawn(data: Path, count: int) -> list[tuple[str, str]]:
    rows, dice = read(data / "train.csv"), random.Random(0)
    return [row for _ in range(math.ceil(count / len(rows))) for row in dice.sample(rows, len(rows))][:count]


def as_tokens(rows: Sequence[tuple[str, str]], model: Path) -> list[Tokens]:
    encoder = Encoder(model)
    return [(np.array(each.ids), each.answer) for each in (encoder.encode(*row) for row in rows)]


def summed(base: BaseModel, device: DeviceHalf, server: ServerHalf, examples: Sequence[Tokens], gain: float) -> Floats:
    for first in range(0, len(examples), AT_ONCE):
        batches = [Batch.of([each]) for each in examples[first : first + AT_ONCE]]
        sent = [Pass(x.layout, encode(device.forward(x, False), Codec.INT8), b"", Codec.INT8, False) for x in batches]
        replies, activations = server.forward(sent, True)
        errors = [
            gradient_at_the_head(base, each, decode_summary(reply.summary, base.config, len(each.labels_A), Codec.INT8))
            for each, reply in zip(batches, replies, strict=True)
        ]
        server.backward(activations, [gain * each for each in errors], [1.0] * len(sent))
    return server.take_sum()


def mark(base: BaseModel, version: Adapter, data: Path) -> dict[str, float]:
    """On every other test example: the loss a token, and how often the likeliest answer is exactly right."""
    device, server = DeviceHalf(base, version, 1, 1), ServerHalf(base, version, 1)
    examples, losses, right = as_tokens(read(data / "test.csv")[::2], base.folder), [], []
    head_VD = np.concatenate([tile.copy() for _, tile in base.head.tiles()])
    for first in range(0, len(examples), AT_ONCE):
        batch = Batch.of(examples[first : first + AT_ONCE])
        prediction = server.predict(device.forward(batch, False), batch.layout)
        losses += device.losses(prediction).tolist()
        hits_A = (prediction.hidden_AD @ head_VD.T).argmax(1) == batch.labels_A
        right += [each.all() for each in np.split(hits_A, np.cumsum(batch.layout.answers)[:-1])]
    return {"loss": round(float(np.mean(losses)), 3), "right": round(100 * float(np.mean(right)), 1)}


if __name__ == "__main__":
    main()
