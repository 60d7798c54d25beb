"""How many tokens a second one machine's split servers can feed to its GPUs, at Llama 3.2 1B's widths.

    python -m benchmarks.speed.host FOLDER [--light] [--gpu-tflops N | --real]

FOLDER has a model, or gets 2.5 GB of random weights. The split servers and their worker are the real ones, optimizer
included, with `stand_in.py` for each GPU unless it is `--real`. Devices call over TLS, each on its own connection, and
send the same tensors again and again without computing. This process gives the orders that the clusters' owners would.
There is no store, no coordinator and no version.
"""

import asyncio
import gc
import json
import multiprocessing
import os
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

import click
import numpy as np
import psutil
import uvloop

from benchmarks.speed.llama_shape import write_model
from benchmarks.speed.step import RANK, layout_of
from fleettune.aggregator import pace
from fleettune.aggregator.holders import Holders
from fleettune.aggregator.workers import Workers
from fleettune.lab.emulator.sizing import free_ports
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.codec import Codec, encode, encode_activations
from fleettune.model.heap import MANY_ARENAS, keep_freed_memory
from fleettune.model.recipe import Recipe
from fleettune.model.replica import Schedule
from fleettune.split.server import SplitServer
from fleettune.split.settings import SERVERS_A_GPU, Settings
from fleettune.store.context import Context, running
from fleettune.store.errors import BlobMissing
from fleettune.store.presence import Member
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.seal import Seal
from fleettune.wire.serving import Limits, serving
from fleettune.wire.steps import Callee, LegProgress, Step, combined
from fleettune.wire.tree import Tree, serving_steps
from tests.support.replica import start_of

WARM_UP_PASSES, PATIENCE_S, START_S = 2, 30, 300


class Trial(NamedTuple):
    folder: Path
    keys: Path
    port: int
    gpus: int
    front_ends: int
    clusters: int
    devices: int
    device_processes: int
    examples: int
    light: bool
    turnaround_s: float
    seconds: float

    def address(self, server: int, for_peers: bool = False) -> str:
        return f"127.0.0.1:{self.port + 2 * server + for_peers}"

    def server_of(self, leg: int) -> int:
        return leg // self.clusters % self.front_ends


def stand_in_environment(gpu_tflops: str) -> dict[str, str]:
    paths = Path(__file__).with_name("standing_in"), Path(__file__).parents[2], os.environ.get("PYTHONPATH", ".")
    return {"PYTHONPATH": os.pathsep.join(map(str, paths)), "STAND_IN_TFLOPS": gpu_tflops}


def has_a_gpu(engine: psutil.Process) -> bool:
    return "libtorch" in Path(f"/proc/{engine.pid}/maps").read_text()


async def _no_blob(key: str) -> bytes:
    raise BlobMissing(key)


async def serve(trial: Trial, index: int, ready: multiprocessing.Queue) -> None:
    keep_freed_memory()
    authority = Authority.load(trial.keys)
    context = Context(
        credentials=(own := authority.issue("split", f"s{index}")),
        seal=Seal(authority.seal_key),
        address="",
        listen=trial.address(index),
        peer_address=trial.address(index, for_peers=True),
        store=SimpleNamespace(identity="", blobs=SimpleNamespace(get=_no_blob)),
        base=BaseModel(trial.folder),
        recipe=Recipe(),
        token_limit=192,
        stopping=asyncio.Event(),
        boot=1,
        cores=len(range(index, trial.gpus, trial.front_ends)),
    )
    server = SplitServer(context, Settings(gpu=True), SimpleNamespace(ledger_time=time.time, revocations=lambda: 0))
    handlers = {calls.OPEN: server.open, calls.FORWARD: server.forward, calls.BACKWARD: server.backward}
    async with (
        running(server.worker.keep_up()),
        serving_steps(context.peer_address, own, server.orders.obey),
        serving(context.listen, own, handlers, Limits(1 << 24, 600, 2 * trial.devices, 600), server.admit),
    ):
        while server.worker.status.engines < trial.gpus and not server.worker.status.trouble:
            await asyncio.sleep(0.1)
        gc.freeze()
        ready.put(server.worker.status.trouble or server.describe())
        await asyncio.Future()


def run_server(trial: Trial, index: int, ready: multiprocessing.Queue) -> None:
    try:
        uvloop.run(serve(trial, index, ready))
    finally:
        ready.put(RuntimeError("a split server failed"))


def run_devices(trial: Trial, legs: range) -> None:
    authority, layout = Authority.load(trial.keys), layout_of(trial.examples)
    codec, skips = (Codec.INT4, 7) if trial.light else (Codec.INT8, 0)
    shape = layout.positions, BaseModel(trial.folder).config.width
    hidden, columns = encode_activations(noise := np.random.default_rng(0).standard_normal(shape, np.float32), codec)
    gradient = encode(1e-5 * noise[: layout.answer_positions], codec)

    def device(leg: int) -> None:
        link, address = GrpcLink(authority.issue("device", f"d{leg}")), trial.address(at := trial.server_of(leg))
        ticket = pb.Ticket(leg=leg, device=f"d{leg}", server=f"s{at}", server_boot=1, version_rank=RANK, cut=1)
        ticket.MergeFrom(pb.Ticket(batch=16, max_positions=1536, max_examples=10**9, expires_at=2 * time.time()))
        ticket.codec, ticket.skips, ticket.weight = codec, skips, 1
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


async def measure(trial: Trial, servers: list[Member], processes: list[psutil.Process]) -> dict[str, Any]:
    config, layout = BaseModel(trial.folder).config, layout_of(trial.examples)
    credentials, counted, steps = Authority.load(trial.keys).issue("aggregator", "owner"), Counter[int](), []
    roster, worker = SimpleNamespace(alive=lambda: servers, serving=lambda: servers), servers[0].worker
    window_s = pace.SLOW_TIMES / 2 * max(trial.turnaround_s, 1.0)

    async def step_cluster(index: int) -> None:
        schedule, start, tree = Schedule(config, 0), start_of(config, initial_adapter(config, RANK)), Tree(credentials)
        holders = Holders(start, Workers(roster, tree), cluster=f"c{index}", number=1, lineage=1)
        legs = range(1 + index, 1 + trial.devices, trial.clusters)

        def callee(place: int, server: Member) -> Callee:
            own = [LegProgress(leg, counted[leg], 0) for leg in legs if trial.server_of(leg) == place]
            return Callee(server.name, server.peer_address, own, place=place, expected=len(legs))

        while True:
            began = time.monotonic()
            await holders.supply([worker])
            heading = holders.heading()
            step = Step(**heading, sum=heading["number"], window_s=window_s, patience_s=PATIENCE_S)
            total = combined(await tree.gather(step, [callee(*each) for each in enumerate(servers)]))
            if not total.done:  # the holder could not be reached yet
                continue
            collected = await holders.collect(step.sum, {worker: [(x.leg, step.number) for x in total.passes]})
            if total.unreached or len(collected.passes) != len(total.passes):
                raise click.ClickException("a step lost passes")
            if collected.passes:
                await holders.apply(collected, schedule.plan_step(len(collected.passes) * layout.answer_positions))
            counted.update(leg for leg, _ in collected.passes)
            steps.append((index, len(collected.passes) * layout.tokens, time.monotonic() - began))

    clusters = asyncio.gather(*map(step_cluster, range(trial.clusters)))
    async with asyncio.timeout(START_S):  # until every device has connected, and the servers' heaps have grown
        while len(counted) < trial.devices or min(counted.values()) < WARM_UP_PASSES:
            if (await asyncio.wait([clusters], timeout=0.1))[0]:
                clusters.result()
    (head,) = (child for each in processes for child in each.children())
    gpus = [*filter(has_a_gpu, head.children())]
    parts = {"front_ends": processes, "head": [head], "engines": gpus, "optimizer": {*head.children()} - {*gpus}}
    first, before_s = len(steps), {each: sum(each.cpu_times()[:2]) for part in parts.values() for each in part}
    with suppress(TimeoutError):
        await asyncio.wait_for(clusters, trial.seconds)
    # Only whole steps count, each cluster's over their own time.
    owners, tokens, took_s = np.transpose(steps[first:])
    rate = sum(tokens[owners == x].sum() / took_s[owners == x].sum() for x in set(owners))
    cores = {
        name: [(sum(each.cpu_times()[:2]) - before_s[each]) / trial.seconds for each in part]
        for name, part in parts.items()
    }
    return {
        "tokens_per_s": round(rate),
        "tokens_a_step": round(tokens.mean()),
        "cpu_us_a_token": {name: round(1e6 * sum(part) / rate, 2) for name, part in cores.items()},
        "cores": {name: np.round(part, 2).tolist() for name, part in cores.items()},
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--gpus", default=1)
@click.option("--front-ends", type=int, help="Split servers.  [default: as in a deployment]")
@click.option("--clusters", default=3)
@click.option("--devices", default=450)
@click.option("--device-processes", default=2)
@click.option("--examples", default=16, help="In one device's pass, of 80 tokens each.")
@click.option("--light", is_flag=True, help="Four bits, and a gradient at the cut for one pass in eight.")
@click.option("--gpu-tflops", default="inf", help="The useful rate of each GPU that is stood in for.")
@click.option("--real", is_flag=True, help="Use the machine's GPUs.")
@click.option("--turnaround", "turnaround_s", default=0.0, help="A device's seconds from a prediction to its gradient.")
@click.option("--seconds", default=30.0)
def main(folder: Path, gpu_tflops: str, real: bool, **options: Any) -> None:
    os.environ.update(MANY_ARENAS | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"} | os.environ)
    os.environ.update({} if real else stand_in_environment(gpu_tflops))
    options["front_ends"] = options["front_ends"] or SERVERS_A_GPU * options["gpus"]
    spawn = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as scratch, free_ports() as port:
        trial = Trial(folder=write_model(folder), keys=Path(scratch) / "keys", port=port, **options)
        Authority.create(trial.keys)
        count, ready = trial.device_processes, spawn.Queue()
        shares = [range(1 + first, 1 + trial.devices, count) for first in range(count)]
        fleets = [spawn.Process(target=run_devices, args=(trial, legs)) for legs in shares]
        servers = [spawn.Process(target=run_server, args=(trial, index, ready)) for index in range(trial.front_ends)]
        try:
            for server in servers:
                server.start()
            members = [ready.get(timeout=START_S) for _ in servers]
            if trouble := next((each for each in members if isinstance(each, Exception)), None):
                raise click.ClickException(str(trouble))
            for fleet in fleets:
                fleet.start()
            members.sort(key=lambda each: int(each.name[1:]))
            figures = uvloop.run(measure(trial, members, [psutil.Process(each.pid) for each in servers]))
        finally:
            for process in filter(spawn.Process.is_alive, [*fleets, *servers]):
                process.kill()
    click.echo(json.dumps(options | {"gpu_tflops": "real" if real else gpu_tflops} | figures))


if __name__ == "__main__":
    main()
