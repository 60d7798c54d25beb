"""Thousands of light devices, shared among a few processes, that all begin at one moment."""

import asyncio
import gc
import json
import random
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import cache, partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from fleettune.device.servers import CROWD_HEAD_START, pause_s
from fleettune.model.codec import Codec, encode
from fleettune.ops.launch.deployment import Deployment
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.connection import SILENCE_S
from fleettune.wire.identity import Authority
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.light import ANSWER, Light, Line, check_in, made_up_half
from tests.support.rig import Rig

PROCESSES = 4
RECEIPTS = "receipts"
MEASURED_POSITIONS, MEASURED_TOGETHER = 40, 4

_dialling = asyncio.Semaphore(32)
"""A handshake costs the client as much as the server. With too many begun, the client would be what is measured."""


class Impatient(Light):
    """It gives a handshake as long as a real device does."""

    async def dial(self, address: str, role: str) -> Line:
        async with asyncio.timeout(SILENCE_S):
            return await super().dial(address, role)


def names(count: int) -> list[str]:
    return [f"light-{number}" for number in range(count)]


@asynccontextmanager
async def crowd(rig: Rig, count: int, deed: str, **how: float) -> AsyncIterator[Callable[[], Awaitable[Counter]]]:
    """Yields, once every device has its keys, a function that sets them all off and adds up what they report."""
    pipe = asyncio.subprocess.PIPE
    arguments = [[str(rig.file), share, count, deed, how] for share in range(PROCESSES)]
    processes = [
        await asyncio.create_subprocess_exec(sys.executable, "-m", __name__, json.dumps(each), stdin=pipe, stdout=pipe)
        for each in arguments
    ]

    async def go() -> Counter:
        outputs = await asyncio.gather(*(process.communicate(b"\n") for process in processes))
        return sum((Counter(json.loads(output)) for output, _ in outputs), Counter())

    try:
        for process in processes:
            await process.stdout.readline()
        yield go
    finally:
        for process in processes:
            if process.returncode is None:
                process.kill()


async def call_once(device: Light, deployment: Deployment, tally: Counter, delay_s: float, night: int = 1) -> None:
    await asyncio.sleep(delay_s)
    async with _dialling:
        await device.insist([device.coordinator], calls.HELLO, pb.HelloRequest())
    reply = await device.insist([device.coordinator], calls.CHECK_IN, check_in(night, total=3000))
    tally[reply.WhichOneof("answer")] += 1
    device.hang_up()


async def train(device: Light, deployment: Deployment, tally: Counter, delay_s: float, legs: int, has: int) -> None:
    """Trains some of the batches that it has. Each leg is one step, so that all legs are alike."""
    await asyncio.sleep(delay_s)
    examples = deployment.recipe.batch
    for done in range(legs):
        leg = await device.get_ticket(check_in(position=done * examples, total=has * examples))
        await leg.hand_in(leg.update(await leg.train()))
        tally["updates"] += 1
    tally["finished"] += 1
    device.hang_up()


async def barge(device: Light, deployment: Deployment, tally: Counter, delay_s: float) -> None:
    """Goes straight to a split server and an aggregator with a large message, and stays on the line."""
    message = made_up_half(range(3), 32, 2, 0.01)[:150_000]
    await asyncio.sleep(delay_s)
    for server, call in (("split-1", calls.OPEN), ("aggregator-1", calls.HAND_IN)):
        response = await device.send(deployment.servers[server].address, call, message)
        tally[f"{call.name} status {response.status}"] += 1


async def report(device: Light, deployment: Deployment, tally: Counter, delay_s: float) -> None:
    """As `call_once`, but it dials whenever a real device would, and has nothing to train, so no call is held."""
    await asyncio.sleep(delay_s)
    await device.insist([device.coordinator], calls.HELLO, pb.HelloRequest())
    reply = await device.insist([device.coordinator], calls.CHECK_IN, check_in(total=0, cluster="c1"))
    tally[reply.WhichOneof("answer")] += 1
    device.hang_up()


@cache
def _receipts(folder: Path) -> dict[str, bytes]:
    return msgspec.msgpack.decode((folder / RECEIPTS).read_bytes())


@cache
def _turns(at_once: int) -> asyncio.Semaphore:
    return asyncio.Semaphore(at_once)


async def hand_in(device: Light, deployment: Deployment, tally: Counter, delay_s: float, at_once: int = 10**6) -> None:
    receipt = pb.Sealed.FromString(_receipts(deployment.data)[device.name])
    request = pb.HandInRequest(receipt=receipt, factors=made_up_half(range(1), 8, Codec.INT8, 0.01))
    aggregators = [each.address for each in deployment.of_role("aggregator")]
    await asyncio.sleep(delay_s)
    async with _turns(at_once):
        await device.insist(random.sample(aggregators, len(aggregators)), calls.HAND_IN, request)
    tally["acknowledged"] += 1
    device.hang_up()


async def fetch(device: Light, deployment: Deployment, tally: Counter, delay_s: float) -> None:
    """Calls as an idle device does, for ever, and downloads c1's release in its turn."""
    ask, has_it = partial(device.insist, [device.coordinator]), False
    await asyncio.sleep(delay_s)
    while True:
        hello = await ask(calls.HELLO, pb.HelloRequest())
        tally["hellos"] += 1
        if hello.released and not (has_it or hello.fetch_in_s):
            request = pb.AdapterRequest(cluster="c1")
            request.sha256 = (await ask(calls.ADAPTER, request)).sha256
            while not has_it:
                request.offset += len((piece := await ask(calls.ADAPTER, request)).data)
                has_it = request.offset == piece.size
            await ask(calls.HOLDINGS, pb.HoldingsRequest(holdings=[pb.Holding(cluster="c1", sha256=request.sha256)]))
            tally.update(fetched=1, fetched_kb=request.offset >> 10)
        await device.rest(hello.call_again_s)


@cache
def _activations(positions: int, width: int) -> bytes:
    return encode(np.random.default_rng(0).uniform(-1, 1, (positions, width)).astype(np.float32), Codec.INT8)


async def _measure(device: Light, sealed: pb.Sealed, examples: int, width: int) -> None:
    """Under the night's last version and the base model, as on a first night."""
    ticket = pb.EvaluationTicket.FromString(sealed.body)
    ask = partial(device.call, ticket.server_address)
    for version in ticket.versions[0].number, ticket.versions[-1].number:
        await ask(calls.EVALUATE, pb.EvaluateRequest(ticket=sealed, version=version, examples=examples))
        for first in range(0, examples, MEASURED_TOGETHER):
            count = min(MEASURED_TOGETHER, examples - first)
            layout = {"lengths": [MEASURED_POSITIONS] * count, "answers": [ANSWER] * count}
            hidden = _activations(count * MEASURED_POSITIONS, width)
            await ask(calls.PREDICT, pb.PredictRequest(version=version, hidden=hidden, **layout))


async def vote(
    device: Light, deployment: Deployment, tally: Counter, delay_s: float, examples: int, width: int
) -> None:
    """Finds the night's last version better than the base model on each of its examples."""
    ask, failures = partial(device.insist, [device.coordinator], calls.MEASURE), 0
    await asyncio.sleep(delay_s)
    while (reply := await ask(pb.MeasureRequest(round=1))).WhichOneof("answer"):
        if reply.HasField("call_again_s"):
            await device.rest(reply.call_again_s)
            continue
        tally["tickets"] += 1
        try:
            await _measure(device, reply.ticket, examples, width)
        except (Refused, TryAgain):
            tally["turned_away"] += 1
            device.hang_up("split")
            await device.rest(pause_s(CROWD_HEAD_START + failures))
            failures += 1
            continue
        device.hang_up("split")
        found = {"losses": [1] * examples, "released_losses": [2] * examples, "base_losses": [2] * examples}
        version = pb.EvaluationTicket.FromString(reply.ticket.body).versions[0].number
        about = {"cluster": reply.cluster, "version": version, "nights": [1] * examples, "tokens": [ANSWER] * examples}
        await ask(pb.MeasureRequest(round=1, **about, **found))
        break
    device.hang_up()


DEEDS = {deed.__name__: deed for deed in (call_once, train, barge, report, hand_in, fetch, vote)}


async def _share(file: str, share: int, count: int, deed: str, how: dict) -> None:
    deployment = Deployment.load(Path(file))
    authority, coordinators = Authority.load(deployment.authority), deployment.of_role("coordinator")
    devices = [
        Impatient(authority.issue("device", name), coordinators[index % len(coordinators)].address)
        for index, name in enumerate(names(count)[share::PROCESSES])
    ]
    for _ in range(1000):
        check_in()  # makes the fingerprints beforehand
    gc.freeze()
    gc.set_threshold(200_000)  # or collecting takes half of the time
    print("ready", flush=True)
    sys.stdin.readline()
    act, tally, started = DEEDS[deed], Counter(), time.process_time()
    gap_s = how.pop("within_s") / len(devices)
    with suppress(TimeoutError):
        async with asyncio.timeout(how.pop("limit_s", None)):
            await asyncio.gather(*(act(each, deployment, tally, at * gap_s, **how) for at, each in enumerate(devices)))
    print(json.dumps(tally | Counter(clients_cpu_s=round(time.process_time() - started))))


if __name__ == "__main__":
    uvloop.run(_share(*json.loads(sys.argv[1])))
