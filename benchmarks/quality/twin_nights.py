"""The very same night on a GPU's engine and on a core's, so that only their arithmetic differs. `make gpu` runs it.

    python -m benchmarks.quality.twin_nights [--model MODEL] [--device cpu]

Twins take the same passes in the same steps, in one process, and the devices' layer stays frozen. It ends with code 1
unless all of the 90% confidence interval of their gap in held-out loss is within 0.01 (journal/ready-for-a-gpu.md).
"""

import json
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random

import click
import numpy as np
import torch

from benchmarks.quality.loss_gap import Gap
from fleettune.lab.workloads import long_tail
from fleettune.model.adapter import initial_adapter
from fleettune.model.arrays import Adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Tokens, in_batches
from fleettune.model.codec import Codec, encode, encode_flat
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.halves import DeviceHalf, gradient_at_the_head
from fleettune.model.inference import Inference
from fleettune.model.prediction import decode_summary
from fleettune.model.server_half import Pass, ServerHalf
from fleettune.model.tokens import Encoder
from fleettune.ops.operator.options import model_path
from tests.support.replica import Replica

PASSES, EXAMPLES, RANK = 16, 2, 32
"""The passes of a step, and the examples of each."""


def loss_after_a_night(
    base: BaseModel, new_half: Callable[[Adapter, int, bool], ServerHalf], examples: list[Tokens], heldout: list[Tokens]
) -> float:
    """Trains on the examples in their order."""
    version, batches = initial_adapter(base.config, RANK), list(in_batches(examples, EXAMPLES, 1 << 20))
    device, half = DeviceHalf(base, version, 1, 1), new_half(version, 1, False)
    replica = Replica(base.config, version, 1, 0)
    for first in range(0, len(batches) - PASSES + 1, PASSES):
        some = batches[first : first + PASSES]
        passes = [Pass(each.layout, encode(device.forward(each), Codec.INT8), b"", Codec.INT8, True) for each in some]
        replies, activations = half.forward(passes, keep_graph=True)
        gradients = [
            gradient_at_the_head(base, each, decode_summary(reply.summary, base.config, len(each.labels_A), Codec.INT8))
            for each, reply in zip(some, replies, strict=True)
        ]
        half.backward(activations, gradients, [1.0] * PASSES)
        replica.step(half.take_sum(), sum(map(len, gradients)))
        half.load(encode_flat(replica.parameters, exact=False))
    return Inference(base, version | replica.published()).loss(heldout)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--model", type=model_path, help="A Hub name or a folder.  [default: the small model]")
@click.option("--device", type=click.Choice(["cuda", "cpu"]), default="cuda", help="The CPU only rehearses.")
@click.option("--tasks", default=6, type=click.IntRange(2), help="Each has tables and examples of its own.")
@click.option("--examples", default=1280, help="Of each task's night.")
@click.option("--heldout", default=1000)
def main(model: Path | None, device: str, tasks: int, examples: int, heldout: int) -> None:
    if device == "cuda" and not torch.cuda.is_available():
        raise click.ClickException("PyTorch sees no GPU: install its CUDA build")
    base, encoder = BaseModel(model or SMALL_MODEL), Encoder(model or SMALL_MODEL)
    sides = {"gpu": partial(GpuHalf, Gpu(base, device)), "cores": partial(ServerHalf, base)}
    gaps, kinds = [], [*long_tail.TASKS]
    for seed in range(tasks):
        pairs = long_tail.load(kinds[seed % len(kinds)], seed, depots=1).heldout(Random(seed), examples + heldout)
        encoded = (encoder.encode_example({"prompt": prompt, "completion": answer}) for prompt, answer in pairs)
        tokens = [(np.array(each.ids), each.answer) for each in encoded]
        losses = {
            side: loss_after_a_night(base, new_half, tokens[:examples], tokens[examples:])
            for side, new_half in sides.items()
        }
        click.echo(json.dumps({"seed": seed} | losses))
        gaps.append(losses["gpu"] - losses["cores"])
    click.echo(gap := Gap.of(gaps))
    sys.exit(not gap.is_surely_within)


if __name__ == "__main__":
    main()
