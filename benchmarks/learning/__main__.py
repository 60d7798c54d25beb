"""Held-out loss after each night of a workload, by one method: `python -m benchmarks.learning --help`."""

import json
from dataclasses import replace
from functools import partial
from pathlib import Path

import click
import numpy as np

from benchmarks.learning.cycles import Merger, Pace, heldout_loss, run_night
from benchmarks.learning.fleet import read_devices, read_examples
from benchmarks.learning.padding import PadAndAverage
from fleettune.aggregator.merge import Merge
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import Encoder

METHODS = ("fleettune", "pad-and-average", "one-adapter", "one-merge", "sample")


@click.command(context_settings={"show_default": True})
@click.argument("workload", type=click.Path(exists=True, path_type=Path))
@click.option("--task", help="The cluster to train. One adapter for the whole fleet takes none.")
@click.option("--method", type=click.Choice(METHODS), default=METHODS[0])
@click.option("--model", type=click.Path(exists=True, path_type=Path), default=SMALL_MODEL)
@click.option("--rate", default=Recipe.peak_rate, help="The peak local learning rate.")
@click.option("--stride", default=Recipe.most_stride, help="The most stride; for pad-and-average, the stride.")
@click.option("--batch", default=Recipe.batch)
@click.option("--cycles", default=16, help="Sets the legs at once, so that a night has about this many full cycles.")
@click.option("--steps", default=8, help="In a normal leg.")
@click.option("--overlap", default=0.0, help="The share of normal legs that land one version late.")
@click.option("--huge", default=0.0, help="The share of legs that send 1,000-fold factors.")
@click.option("--nights", default=1)
@click.option("--seed", default=0)
def main(
    workload: Path,
    task: str | None,
    method: str,
    model: Path,
    rate: float,
    stride: float,
    batch: int,
    cycles: int,
    steps: int,
    overlap: float,
    huge: float,
    nights: int,
    seed: int,
) -> None:
    """Prints a line of JSON for each night. The workload must have no broken lines and no drift."""
    base, encoder, rng = BaseModel(model), Encoder(model), np.random.default_rng(seed)
    recipe = Recipe(batch=batch, peak_rate=rate, most_stride=stride)
    first = initial_adapter(base.config, recipe.version_rank)
    merger: Merger = PadAndAverage(first, stride) if method == "pad-and-average" else Merge(base.config, recipe, first)
    heldout = {path.stem: read_examples(path, encoder) for path in workload.glob(f"heldout/{task or '*'}.jsonl")}
    for night in range(1, nights + 1):
        devices = read_devices(workload, encoder, night, task)
        if method == "sample":
            devices = [devices[index] for index in rng.permutation(len(devices))[: max(1, round(len(devices) / 10))]]
        examples = sum(len(device.examples) for device in devices)
        legs = max(1, round(examples / (cycles * steps * recipe.batch)))
        pace = Pace(legs, steps, recipe.server_rank, recipe.batch, overlap, huge)
        if method == "one-merge":
            devices = [replace(device, slow=False) for device in devices]
            pace = replace(pace, legs=len(devices), leg_steps=examples)
        run_night(base, merger, devices, pace, partial(recipe.rate, night=night, width=base.config.width), rng)
        losses = {name: round(heldout_loss(base, merger.version, held), 4) for name, held in heldout.items()}
        click.echo(json.dumps({"night": night, "legs": pace.legs, "loss": losses}))


if __name__ == "__main__":
    main()
