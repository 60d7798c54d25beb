"""Whether capping the repeats of one answer keeps depots with favourite labels together.

python -m benchmarks.clusters.capping
"""

from collections import Counter
from random import Random

import click
import numpy as np

from benchmarks.clusters import corpora, fleets
from fleettune.device.gradient import _prompt_and_answer
from fleettune.emulator.workloads.fleet import Scenario
from fleettune.model.batch import Tokens
from fleettune.wire import fingerprint as wire

TOTAL = fleets.SKETCHER.total


def capped(share: float, examples: list[Tokens], noise_D: np.ndarray) -> np.ndarray:
    """Each answer counts as that share of the examples at most."""
    total_D, keys = TOTAL(examples, noise_D), [_prompt_and_answer(example)[1].tobytes() for example in examples]
    answers = slice(0, wire.ANSWER_LENGTH.stop)
    for key, count in Counter(keys).items():
        if (excess := 1 - max(share * len(examples), 1) / count) > 0:
            repeats = [example for example, own in zip(examples, keys, strict=True) if own == key]
            total_D[answers] -= excess * TOTAL(repeats, np.zeros(wire.WIDTH))[answers]
    return total_D


def main() -> None:
    names = [name for name in corpora.TUNING if "twin" not in name]
    mixes = [dict(zip(Random(seed).sample(names, 4), fleets.SHARES, strict=True)) for seed in range(8)]
    click.echo("| cap | centres | right | pure |\n| --- | --- | --- | --- |")
    for share in (1, 1 / 8):
        fleets.SKETCHER.total = lambda examples, noise_D, share=share: capped(share, examples, noise_D)
        rows = [fleets.play(Scenario(seed=seed, tasks=tasks)) for seed, tasks in enumerate(mixes)]
        centres, right, pure, _ = np.mean(rows, axis=0)
        click.echo(f"| {share:.3g} | {centres:.1f} | {right:.0%} | {pure:.0%} |")


if __name__ == "__main__":
    main()
