"""Each codec's bytes and time for a step, and how far it turns the gradient, with and without narrow products.

    python benchmarks/step_codecs.py EXAMPLES.jsonl

Give it a few hundred lines or more, such as a workload's held-out file.
"""

import json
import time
from itertools import product
from pathlib import Path
from unittest.mock import patch

import click
import numpy as np
from fleettune.model.engine import Engine

from fleettune.model.adapter import Adapter, Factors, initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.halves import DeviceHalf
from fleettune.model.optimizer import Optimizer
from fleettune.model.prediction import Prediction, decode_prediction, encode_prediction
from fleettune.model.tokens import Encoder

BASE, RANK, BATCH = BaseModel(SMALL_MODEL), 16, 8
CODECS = {  # forward and backward
    "half": (Codec.HALF, Codec.HALF),
    "int8": (Codec.INT8, Codec.INT8),
    "int8, int4 backward": (Codec.INT8, Codec.INT4),
    "int4": (Codec.INT4, Codec.INT4),
}
EXACT = Codec.EXACT, Codec.EXACT


class Link:
    def __init__(self) -> None:
        self.bytes, self.seconds = 0, 0.0

    def send(self, array: np.ndarray, codec: Codec) -> np.ndarray:
        started = time.thread_time()
        array = decode(data := encode(array, codec), array.shape, codec)
        self.bytes, self.seconds = self.bytes + len(data), self.seconds + time.thread_time() - started
        return array

    def send_prediction(self, prediction: Prediction, codec: Codec) -> Prediction:
        started = time.thread_time()
        data = encode_prediction(prediction, codec)
        prediction = decode_prediction(data, prediction.hidden_AD.shape, codec)
        self.bytes, self.seconds = self.bytes + sum(map(len, data)), self.seconds + time.thread_time() - started
        return prediction


def leg(
    version: Adapter, batches: list[Batch], cut: int, codecs: tuple[Codec, Codec], link: Link, exact: bool = True
) -> Adapter:
    (forward, backward), engine = codecs, Engine(BASE)
    device = DeviceHalf(BASE, version, cut, RANK, 0.003, exact)
    server = engine.open(engine.load(version, RANK), cut, 0.003, exact)
    for batch in batches:
        prediction = server.forward(link.send(device.forward(batch), forward), batch.layout, True)
        _, gradient_AD = device.loss(link.send_prediction(prediction, forward))
        device.backward(link.send(server.backward(link.send(gradient_AD, backward)), backward))
    return device.change() | server.change()


def gradients(*arguments: object) -> list[np.ndarray]:
    """The server's and the device's for each batch, with no step taken."""
    seen: list[np.ndarray] = []
    with patch.object(Optimizer, "step", lambda _, gradient: seen.append(gradient / np.linalg.norm(gradient))):
        leg(*arguments)
    return seen


@click.command(help=__doc__)
@click.argument("examples", type=Path)
@click.option("--steps", default=120, help="Of training, before the gradients are compared.")
def main(examples: Path, steps: int) -> None:
    encoder = Encoder(SMALL_MODEL)
    encoded = [x for line in examples.read_text().splitlines() if (x := encoder.encode(**json.loads(line)))]
    pairs = [(np.array(x.ids), x.answer) for x in encoded]
    batches = [Batch.of(pairs[first : first + BATCH]) for first in range(0, len(pairs) - BATCH + 1, BATCH)]
    trained, held_out = leg(initial_adapter(BASE.config, RANK), batches[8:][:steps], 1, EXACT, Link()), batches[:8]
    version = {key: Factors(a_RI[:RANK], b_RO[:RANK]) for key, (a_RI, b_RO) in trained.items()}
    for cut in 1, 3:
        exact = gradients(version, held_out, cut, EXACT, Link())
        for (name, codecs), narrow in product({"exact": EXACT, **CODECS}.items(), (False, True)):
            ours = gradients(version, held_out, cut, codecs, link := Link(), not narrow)
            server, device = np.reshape([x @ y for x, y in zip(ours, exact, strict=True)], (-1, 2)).mean(axis=0)
            click.echo(
                f"cut {cut}, {name}{', narrow' * narrow}: "
                f"{link.bytes / sum(x.layout.tokens for x in held_out):.0f} bytes a token, "
                f"{1e3 * link.seconds / len(held_out):.2f} ms a step, cosine {device:.4f} below, {server:.4f} above"
            )


if __name__ == "__main__":
    main()
