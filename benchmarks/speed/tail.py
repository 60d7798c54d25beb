"""When the devices of one of Kestrel's clusters finish, with and without haste: a simulation of the queue for steps.

    python -m benchmarks.speed.tail [--devices 13333]

The quota, the legs and their haste are the real functions'. The rest is a model: a step takes one pass of each leg in
turn until it is full, and lasts as long as its examples need of the engines, or `--least-step`. No device is slow.
"""

import click
import numpy as np

from fleettune.aggregator.sizing import size_of_step
from fleettune.coordinator.admission import legs
from fleettune.lab.workloads.fleet import KINDS
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.device_kinds import SIZE_SPREAD

TOKENS, CORES = 80, 8
PASSES = {"scanner": 8, "tablet": 16, "box": 16}
"""The examples that fit a deadline at 1B."""


def finishing_times(
    examples: np.ndarray, passes: np.ndarray, slots: int, rate: float, least_step_s: float, has_haste: bool
) -> np.ndarray:
    left, in_leg, now = examples.copy(), np.zeros_like(examples), 0.0
    haste, sent_at, finished_at = np.ones(len(left)), np.zeros(len(left)), np.zeros(len(left))
    while left.any():
        urgency = legs.urgency(left, passes / Recipe.batch, is_slow=False)
        is_first, waiting = left == examples, np.flatnonzero((left > 0) & (in_leg == 0))
        in_order = waiting[np.lexsort((-urgency[waiting], ~is_first[waiting]))]
        usual_left = left.mean()
        for device in in_order[: slots - np.count_nonzero(in_leg)]:
            in_leg[device] = legs.leg_examples(left[device], passes[device], CORES, is_first=is_first[device])
            haste[device] = legs.haste(urgency[device], usual_left) if has_haste else 1.0
            sent_at[device] = now
        queue = np.flatnonzero(in_leg)
        queue = queue[np.argsort((sent_at[queue] - now) * haste[queue], kind="stable")]
        sizes = np.minimum(passes[queue], in_leg[queue])
        quota = size_of_step(len(queue), False, examples.sum(), TOKENS).quota
        is_taken = np.cumsum(sizes) - sizes < quota
        taken, sizes = queue[is_taken], sizes[is_taken]
        step_s = max(sizes.sum() * TOKENS / rate, least_step_s)
        sent_at[taken] = now + min(least_step_s, step_s)
        now += step_s
        left[taken] -= sizes
        in_leg[taken] -= sizes
        finished_at[taken] = now
    return finished_at


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--devices", default=13_333)
@click.option("--examples", default=3000, help="Each device's, on average.")
@click.option("--slots", default=7000, help="The most legs that are open at once.")
@click.option("--rate", default=275_000.0, help="The cluster's part of the engines' tokens a second.")
@click.option("--least-step", default=2.0, help="The seconds of a step that has few passes.")
@click.option("--seed", default=0)
def main(devices: int, examples: int, slots: int, rate: float, least_step: float, seed: int) -> None:
    random = np.random.default_rng(seed)
    own = np.ceil(examples * random.lognormal(-(SIZE_SPREAD**2) / 2, SIZE_SPREAD, devices)).astype(int)
    passes = random.choice([PASSES[kind] for kind in KINDS], devices, p=[*KINDS.values()])
    click.echo(f"The engines need {own.sum() * TOKENS / rate:,.0f} s. The largest device has {own.max():,} examples.")
    for has_haste in False, True:
        finished_at = finishing_times(own, passes, slots, rate, least_step, has_haste)
        shares = ", ".join(f"{x}% {np.percentile(finished_at, x):,.0f} s" for x in (10, 50, 90, 99, 100))
        click.echo(f"{'With' if has_haste else 'Without'} haste, the devices finish: {shares}")


if __name__ == "__main__":
    main()
