"""What a step costs on one core, without the network: whole legs, several at once, as a split server meets them.

    OMP_NUM_THREADS=1 taskset -c 0 python benchmarks/step.py --cut 1 --batch 8

Useful arithmetic is `footprint`'s count: no padding, no recomputation, and none of the work that the engine skips.
"""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from statistics import harmonic_mean

import click
import numpy as np
from fleettune.model.engine import Engine

from fleettune.model import footprint, kernels
from fleettune.model.adapter import VERSION_CODEC, Adapter, Factors, initial_adapter, pack
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.config import ModelConfig
from fleettune.model.halves import DeviceHalf
from fleettune.model.prediction import decode_prediction, encode_prediction

VERSION_RANK, SERVER_RANK, RATE = 32, 32, 1e-3


class Clock(Counter):
    """Processor seconds by purpose, and the core's rate meanwhile: a neighbour on the same core can halve it."""

    def __init__(self) -> None:
        self.rates: list[float] = []

    @contextmanager
    def on(self, purpose: str) -> Iterator[None]:
        started = time.thread_time()
        yield
        self[purpose] += time.thread_time() - started

    def send(self, array: np.ndarray, sender: str, receiver: str) -> np.ndarray:
        with self.on(f"{sender} codec"):
            data = encode(array, Codec.INT8)
        with self.on(f"{receiver} codec"):
            return decode(data, array.shape, Codec.INT8)


def matrix_rate() -> float:
    """The core's float32 rate in numpy's BLAS over the next few milliseconds, on a product that stays in the cache."""
    a, b, out = (np.ones(shape, np.float32) for shape in ((384, 128), (128, 384), (384, 384)))
    np.matmul(a, b, out=out)
    started = time.thread_time()
    for _ in range(20):
        np.matmul(a, b, out=out)
    return 20 * 2 * a.size * b.shape[1] / (time.thread_time() - started)


def random_version(config: ModelConfig, random: np.random.Generator) -> Adapter:
    start = initial_adapter(config, VERSION_RANK)
    return {key: Factors(a, 0.01 * random.standard_normal(b.shape, np.float32)) for key, (a, b) in start.items()}


def random_examples(config: ModelConfig, count: int, random: np.random.Generator) -> list[tuple[np.ndarray, int]]:
    """Of 30 to 80 tokens, a quarter of them the answer."""
    return [(random.integers(config.vocab, size=size), size // 4) for size in random.integers(30, 81, count)]


def train(engine: Engine, version: Adapter, legs: list[list[Batch]], cut: int, rank: int, keep_graph: bool) -> Clock:
    """Every leg goes forward before any goes backward, so each graph has left the cache when it is needed."""
    clock = Clock()
    with clock.on("server set-up"):
        start = engine.load(version, SERVER_RANK)
        servers = [engine.open(start, cut, RATE, exact=False) for _ in legs]
    with clock.on("device set-up"):
        devices = [DeviceHalf(engine.base, version, cut, rank, RATE, exact=False) for _ in legs]
    for batches in zip(*legs, strict=True):
        gradients = []
        clock.rates.append(matrix_rate())
        for device, server, batch in zip(devices, servers, batches, strict=True):
            with clock.on("device step"):
                hidden_TD = device.forward(batch)
            hidden_TD = clock.send(hidden_TD, "device", "server")
            with clock.on("server step"):
                [prediction] = engine.forward([(server, hidden_TD, batch.layout, keep_graph)])
            with clock.on("server codec"):
                data = encode_prediction(prediction, Codec.INT8)
            with clock.on("device codec"):
                prediction = decode_prediction(data, prediction.hidden_AD.shape, Codec.INT8)
            with clock.on("device step"):
                _, gradient_AD = device.loss(prediction)
            gradients.append(clock.send(gradient_AD, "device", "server"))
        for device, server, gradient_AD in zip(devices, servers, gradients, strict=True):
            with clock.on("server step"):
                [gradient_TD] = engine.backward([(server, gradient_AD)])
            gradient_TD = clock.send(gradient_TD, "server", "device")
            with clock.on("device step"):
                device.backward(gradient_TD)
    for side, halves in ("server", servers), ("device", devices):
        with clock.on(f"{side} set-up"):
            for half in halves:
                pack(half.change(), VERSION_CODEC)
    return clock


@click.command(help=__doc__)
@click.option("--model", default=str(SMALL_MODEL))
@click.option("--cut", default=1)
@click.option("--rank", default=4, help="The device's.")
@click.option("--batch", default=8)
@click.option("--seats", default=4, help="Legs at once.")
@click.option("--steps", default=16)
@click.option("--repeats", default=3)
@click.option("--keep-graph/--recompute", default=True)
@click.option("--build", type=click.Choice(list(kernels.NATIVE)), default=next(iter(kernels.NATIVE)))
def main(
    model: str, cut: int, rank: int, batch: int, seats: int, steps: int, repeats: int, keep_graph: bool, build: str
) -> None:
    kernels.fastest, kernels.int8_build = kernels.BUILDS[build], kernels.NATIVE[build]
    engine, random = Engine(BaseModel(model)), np.random.default_rng(0)
    config = engine.base.config
    version = random_version(config, random)
    legs = [[Batch.of(random_examples(config, batch, random)) for _ in range(steps)] for _ in range(seats)]
    layouts = [each.layout for leg in legs for each in leg]
    positions, tokens = sum(x.positions for x in layouts), sum(x.tokens for x in layouts)
    answer_share = sum(x.answer_positions for x in layouts) / positions
    useful = {
        "server": positions * footprint.server_flops(config, cut, SERVER_RANK, answer_share),
        "device": positions * footprint.device_flops(config, cut, rank),
    }

    train(engine, version, [legs[0][:1]], cut, rank, keep_graph)  # reads the weights
    clocks = [train(engine, version, legs, cut, rank, keep_graph) for _ in range(repeats)]
    rates = ", ".join(f"{harmonic_mean(clock.rates) / 1e9:.0f}" for clock in clocks)
    click.echo(f"{build} kernels, cut {cut}, batch {batch}; the core multiplied at {rates} GFLOP/s")
    for side, flops in useful.items():
        parts = {part: np.median([x[f"{side} {part}"] for x in clocks]) for part in ("step", "codec", "set-up")}
        shares = sorted(flops / clock[f"{side} step"] / harmonic_mean(clock.rates) for clock in clocks)
        times = ", ".join(f"{part} {1e3 * seconds / len(layouts):.2f}" for part, seconds in parts.items())
        click.echo(
            f"{side}: {tokens / sum(parts.values()):,.0f} tokens/s; ms a step: {times}; "
            f"useful in the step {np.median(shares):.0%} ({shares[0]:.0%} to {shares[-1]:.0%})"
        )
    click.echo(f"both: {tokens / np.median([clock.total() for clock in clocks]):,.0f} tokens/s")


if __name__ == "__main__":
    main()
