"""What sending 16 tokens in place of the whole softmax costs in held-out loss. One cluster, in one process.

    OMP_NUM_THREADS=1 python -m benchmarks.quality.shortlist WORKLOAD TASK [--whole] [--model FOLDER] [--seed N]

It trains with the product's halves, schedule and optimizer, on a scanner's four bits. The devices' layer is frozen.
"""

import json
import math
import time
from pathlib import Path

import click
import numpy as np

from benchmarks.quality.simulated_fleet import read_fleet
from fleettune.lab.scoring.whole_model import WholeModel
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode_activations, encode, encode_activations, encode_and_round, encode_flat
from fleettune.model.halves import DeviceHalf, gradient_at_the_head
from fleettune.model.heap import keep_freed_memory
from fleettune.model.prediction import decode_summary
from fleettune.model.recipe import Recipe
from fleettune.model.server_half import Pass, ServerHalf
from tests.support.replica import Replica

EXAMPLES_A_PASS, PASSES_A_PRODUCT = 4, 4


def pass_of(device: DeviceHalf, batch: Batch, is_whole: bool) -> Pass:
    """A pass that is to get the whole softmax has the same rounded activations, under the exact codec."""
    hidden_TD = device.forward(batch, keep_graph=False)
    rows, columns = encode_activations(hidden_TD, Codec.INT4)
    if not is_whole:
        return Pass(batch.layout, rows, columns, Codec.INT4, with_loss=False)
    rounded = encode(decode_activations(rows, columns, hidden_TD.shape, Codec.INT4), Codec.EXACT)
    return Pass(batch.layout, rounded, b"", Codec.EXACT, with_loss=False)


def take_product(base: BaseModel, server: ServerHalf, batches: list[Batch], passes: list[Pass]) -> None:
    replies, activations = server.forward(passes, keep_graph=True)
    gradients = []
    for batch, each, reply in zip(batches, passes, replies, strict=True):
        summary = decode_summary(reply.summary, base.config, batch.layout.answer_positions, each.codec)
        gradients.append(encode_and_round(gradient_at_the_head(base, batch, summary), Codec.INT4)[1])
    server.backward(activations, gradients, [math.sqrt(EXAMPLES_A_PASS / Recipe.batch)] * len(passes))


@click.command(context_settings={"show_default": True})
@click.argument("workload", type=click.Path(exists=True, path_type=Path))
@click.argument("task")
@click.option("--whole", "is_whole", is_flag=True, help="Send the mean row in float32.")
@click.option("--model", type=click.Path(exists=True, path_type=Path), default=SMALL_MODEL)
@click.option("--steps", default=192)
@click.option("--products", default=8, help="In each step, of 16 examples each.")
@click.option("--heldout", default=3000, help="Examples.")
@click.option("--seed", default=0)
def main(
    workload: Path, task: str, is_whole: bool, model: Path, steps: int, products: int, heldout: int, seed: int
) -> None:
    keep_freed_memory()
    base = BaseModel(model)
    fleet, version = read_fleet(workload, task, base), initial_adapter(base.config, Recipe.version_rank)
    shape = steps, products, PASSES_A_PRODUCT, EXAMPLES_A_PASS
    order = np.random.default_rng(seed).choice(len(fleet.corpus), shape, replace=False)
    device, server = DeviceHalf(base, version, 1, 4, exact=False), ServerHalf(base, version, 1, exact=False)
    replica = Replica(base.config, version, 1, 0, Recipe.rate)
    for step in order:
        server.load(encode_flat(replica.parameters, exact=False))
        for product in step:
            batches = [Batch.of([fleet.corpus._example(row) for row in rows]) for rows in product]
            take_product(base, server, batches, [pass_of(device, batch, is_whole) for batch in batches])
        replica.step(server.take_sum(), int(fleet.corpus.answers[step].sum()))
    rows = np.arange(min(heldout, len(fleet.heldout)))
    loss = WholeModel(base, version | replica.published()).loss(fleet.heldout, rows) / fleet.heldout.scored[rows].sum()
    result = {"task": task, "whole": is_whole, "seed": seed, "examples": order.size, "loss": round(float(loss), 4)}
    click.echo(json.dumps(result | {"cpu_s": round(time.process_time())}))


if __name__ == "__main__":
    main()
