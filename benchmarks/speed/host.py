"""How many tokens a second one split server's host can feed to a GPU, at Llama 3.2 1B's widths. It needs no GPU.

    python -m benchmarks.speed.host [--light] [--gpu-tflops N]

The real split server runs in a process of its own, with `stand_in.py` for its engine. Devices call it over TLS, each on
its own connection, and send the same tensors again and again without computing. This process steps its clusters as
their aggregators would: the weights go out and the sum comes back each time. There is no store and no coordinator.
"""

import asyncio
import gc
import itertools
import json
import multiprocessing
import os
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import click
import numpy as np
import psutil
import uvloop
from fleettune.split.hardware import Hardware

from benchmarks.speed.llama_shape import CONFIG
from benchmarks.speed.step import RANK, layout_of
from fleettune.lab.emulator.sizing import free_ports
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.codec import Codec, encode, encode_activations, encode_flat
from fleettune.model.heap import MANY_ARENAS, keep_freed_memory
from fleettune.model.recipe import Recipe
from fleettune.split.server import SplitServer
from fleettune.split.settings import Settings
from fleettune.store.context import Context
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.seal import Seal
from fleettune.wire.serving import Limits, serving
from fleettune.wire.steps import LegProgress, Step, Worker
from fleettune.wire.tree import Tree, serving_steps

CLUSTERS, DEVICE_PROCESSES, BUDGET_MB, WARM_UP_PASSES, WINDOW_S, PATIENCE_S = 3, 2, 110_000, 2, 3, 30


class Trial(NamedTuple):
    folder: Path
    port: int
    devices: int
    examples: int
    light: bool
    gpu_tflops: float
    turnaround_s: float

    def address(self, offset: int = 0) -> str:
        return f"127.0.0.1:{self.port + offset}"


async def serve(trial: Trial, ready: threading.Event) -> None:
    from benchmarks.speed.stand_in import StandIn, narrow_half

    keep_freed_memory()
    authority, base = Authority.load(trial.folder / "keys"), BaseModel(trial.folder)
    own, narrow = authority.issue("split", "split"), narrow_half(trial.folder / "narrow")
    context = Context(own, Seal(authority.seal_key), "", "", None, base, Recipe(), 192, asyncio.Event(), boot=1)
    hardware = Hardware(lambda *_: StandIn(base.config, RANK, narrow, trial.gpu_tflops * 1e12), longest_head_row=1e6)
    roster = SimpleNamespace(ledger_time=time.time, revocations=lambda: 0)
    server = SplitServer(context, Settings(budget_mb=BUDGET_MB), roster, hardware)
    handlers = {calls.OPEN: server.open, calls.FORWARD: server.forward, calls.BACKWARD: server.backward}
    async with (
        serving_steps(trial.address(1), own, server.worker.step),
        serving(trial.address(), own, handlers, Limits(1 << 24, 600, 2 * trial.devices, 600), server.admit),
    ):
        gc.freeze()
        ready.set()
        await asyncio.Future()


def run_server(trial: Trial, ready: threading.Event) -> None:
    uvloop.run(serve(trial, ready))


def run_devices(trial: Trial, legs: range) -> None:
    authority, layout = Authority.load(trial.folder / "keys"), layout_of(trial.examples)
    codec, skips = (Codec.INT4, 7) if trial.light else (Codec.INT8, 0)
    noise = np.random.default_rng(0).standard_normal((layout.positions, CONFIG["hidden_size"]), np.float32)
    (hidden, columns), gradient = encode_activations(noise, codec), encode(noise[: layout.answer_positions], codec)

    def device(leg: int) -> None:
        link, address = GrpcLink(authority.issue("device", f"d{leg}")), trial.address()
        ticket = pb.Ticket(leg=leg, device=f"d{leg}", server="split", server_boot=1, version_rank=RANK, cut=1, weight=1)
        ticket.MergeFrom(pb.Ticket(batch=16, max_positions=1536, max_examples=10**9, expires_at=2 * time.time()))
        ticket.codec, ticket.skips = codec, skips
        stamp = link.call(address, calls.OPEN, pb.OpenRequest(ticket=Seal(authority.seal_key).sign(ticket)), 600).stamp
        request = pb.ForwardRequest(lengths=layout.lengths, answers=layout.answers, hidden=hidden, columns=columns)
        request.stamp.CopyFrom(stamp)
        while True:
            try:
                stamp = link.call(address, calls.FORWARD, request, 600).stamp
                time.sleep(trial.turnaround_s)
                link.call(address, calls.BACKWARD, pb.BackwardRequest(stamp=stamp, gradient=gradient), 600)
                request.stamp.step += 1
            except Refused as refusal:
                if refusal.reason != Reason.LATE_GRADIENT:
                    raise

    for leg in legs:
        threading.Thread(target=device, args=[leg]).start()


async def measure(trial: Trial, server: psutil.Process, seconds: float) -> dict[str, float]:
    adapter = initial_adapter(BaseModel(trial.folder).config, RANK)
    weights = encode_flat(np.concatenate([x.ravel() for key, pair in adapter.items() if key[0] for x in pair]), False)
    credentials, counted, steps = Authority.load(trial.folder / "keys").issue("aggregator", "owner"), {}, []

    async def step_cluster(index: int) -> None:
        tree, legs = Tree(credentials), range(1 + index, 1 + trial.devices, CLUSTERS)
        for number in itertools.count(1):
            worker = Worker("split", trial.address(1), [LegProgress(leg, counted.get(leg, 0), 0) for leg in legs])
            step = Step(f"c{index}", 1, 0, number, number, weights, False, WINDOW_S, PATIENCE_S)
            (total,) = await tree.gather(step, [worker])
            if total.unreached:
                raise click.ClickException("the split server failed a step")
            counted.update({each.leg: counted.get(each.leg, 0) + 1 for each in total.passes})
            steps.append(len(total.passes) * layout_of(trial.examples).tokens)

    clusters = asyncio.gather(*map(step_cluster, range(CLUSTERS)))
    async with asyncio.timeout(300):  # until every device has connected, and the server's heap has grown
        while len(counted) < trial.devices or min(counted.values()) < WARM_UP_PASSES:
            if (await asyncio.wait([clusters], timeout=0.1))[0]:
                clusters.result()
    first, cpu_s = len(steps), sum(server.cpu_times()[:2])
    with suppress(TimeoutError):
        await asyncio.wait_for(clusters, seconds)
    return {
        "tokens_per_s": round(sum(steps[first:]) / seconds),
        "tokens_a_step": round(np.mean(steps[first:])),
        "host_cores": round((sum(server.cpu_times()[:2]) - cpu_s) / seconds, 2),
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--devices", default=450)
@click.option("--examples", default=16, help="In one device's pass, of 80 tokens each.")
@click.option("--light", is_flag=True, help="Four bits, and a gradient at the cut for one pass in eight.")
@click.option("--gpu-tflops", default=float("inf"), help="The useful rate of the GPU that is stood in for.")
@click.option("--turnaround", default=0.0, help="A device's seconds from a prediction to its gradient.")
@click.option("--seconds", default=30.0)
def main(devices: int, examples: int, light: bool, gpu_tflops: float, turnaround: float, seconds: float) -> None:
    os.environ.update(MANY_ARENAS | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"} | os.environ)
    spawn = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as folder, free_ports() as port:
        trial, ready = Trial(Path(folder), port, devices, examples, light, gpu_tflops, turnaround), spawn.Event()
        (trial.folder / "config.json").write_text(json.dumps(CONFIG))
        Authority.create(trial.folder / "keys")
        shares = [range(1 + first, 1 + devices, DEVICE_PROCESSES) for first in range(DEVICE_PROCESSES)]
        fleets = [spawn.Process(target=run_devices, args=(trial, legs)) for legs in shares]
        (server := spawn.Process(target=run_server, args=(trial, ready))).start()
        try:
            while not ready.wait(1):
                if not server.is_alive():
                    raise click.ClickException("the split server did not start")
            for fleet in fleets:
                fleet.start()
            figures = uvloop.run(measure(trial, psutil.Process(server.pid), seconds))
        finally:
            for process in filter(spawn.Process.is_alive, [*fleets, server]):
                process.kill()
    options = {"devices": devices, "examples": examples, "light": light, "gpu_tflops": str(gpu_tflops)}
    options["turnaround_s"] = turnaround
    click.echo(json.dumps(options | figures))


if __name__ == "__main__":
    main()
