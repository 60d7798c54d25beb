"""Real coordinators and a real store, as a night of 400,000 devices begins and every one of them calls.

    python -m benchmarks.control_plane.ten_times

The devices are light, and their calls real. Split servers and aggregators are made up: their heartbeats and records go
through the store, for legs of about three minutes, which is a pace of three legs a device in three hours.
"""

import asyncio
import json
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NoReturn

import click
import psutil
import uvloop

from benchmarks.control_plane import callers, made_up_nights
from benchmarks.control_plane.year import FILE, pass_by, propose_all, running_store
from fleettune.ledger import records
from fleettune.ledger.state import Leg, State
from fleettune.ops.launch.health import health_of
from fleettune.ops.launch.supervisor import Supervised, supervising
from fleettune.ops.status.questions import Question, ask
from fleettune.store import snapshots
from fleettune.store.context import running
from fleettune.store.follower import Ledger
from fleettune.store.presence import BEAT_S, LOST_AFTER_S, Member, beat
from fleettune.wire.identity import Authority
from tests.support.rig import Rig

LEGS_A_SERVER = 16
CYCLE_S = 3.0
LINE_S = 30.0
AFTERWARDS_S = 300.0
"""How long the night goes on once every device has called."""
WORK = records.Work(125, callers.EXAMPLES // callers.LEGS, 48_000, 8_000, 180.0)


class Gauge:
    """What each stretch of the night costs. A gap between heartbeats shows how long a coordinator stood still."""

    def __init__(self, rig: Rig) -> None:
        self._rig, self._began = rig, time.monotonic()
        self._heard_at: dict[bytes, float] = {}
        self._silence_s, self._cpu_s = 0.0, rig.cpu_s()

    def hear(self, data: bytes) -> None:
        sender, now = data.partition(b"coordinator-")[2][:1], time.monotonic()
        self._silence_s = max(self._silence_s, now - self._heard_at.get(sender, now))
        self._heard_at[sender] = now

    def say(self, phase: str, **figures: object) -> None:
        rig, state = self._rig, self._rig.ledger.state
        figures |= {
            "records": state.sequence,
            "legs_open": len(state.legs),
            "legs_saved": sum(cluster.trained for cluster in state.clusters.values()) // WORK.examples,
            "cpu_s": [*rig.cpu_s_since(self._cpu_s).values()],
            "memory_mb": max(rig.memory_mb().values()),
            "longest_silence_s": round(self._silence_s, 1),
            "load": round(psutil.getloadavg()[0]),
        }
        self._silence_s, self._cpu_s = 0.0, rig.cpu_s()
        print(json.dumps({"phase": phase, "at_s": round(time.monotonic() - self._began)} | figures), flush=True)


async def beat_for_split_servers(rig: Rig, servers: int) -> NoReturn:
    while True:
        resting, legs = asyncio.create_task(asyncio.sleep(BEAT_S)), defaultdict(list)
        for leg in rig.ledger.state.legs.values():
            legs[leg.assignment.server].append(leg)
        for name in (f"machine-{number}-split-1" for number in range(servers)):
            opened = [leg.number for leg in legs[name] if rig.ledger.now() < leg.assigned_at + LOST_AFTER_S]
            wants = max(0, min(8, LEGS_A_SERVER - len(legs[name])))
            await beat(rig.store, Member("split", name, "nowhere:1", 1, wants=wants, opened=opened))
        await resting


async def write_for_aggregators(ledger: Ledger) -> NoReturn:
    """Each cycle brings a version of each cluster that names all of its legs, and the updates of those that end."""
    state = ledger.state

    def stepped(leg: Leg) -> records.LegSteps:
        done = min(1.0, (ledger.now() - leg.assigned_at) / callers.leg_s(leg.number))
        steps, examples = int(done * WORK.steps) - leg.stored_steps, int(done * WORK.examples) - leg.stored_examples
        return records.LegSteps(leg.number, leg.assignment.device, examples, (*range(1000, 1000 + steps),), examples)

    while True:
        resting, stored = asyncio.create_task(asyncio.sleep(CYCLE_S)), defaultdict(list)
        for leg in state.legs.values():
            stored[leg.assignment.cluster].append(stepped(leg))
        replicas = {name: records.ReplicaUpdate(state.number, each, 1, b"") for name, each in stored.items()}
        await propose_all(ledger, made_up_nights.versions(state, replicas))
        ended = [leg for leg in state.legs.values() if leg.stored_examples == WORK.examples]
        await propose_all(ledger, [made_up_nights.update(leg, WORK) for leg in ended])
        await resting


async def tally_of(clients: list[asyncio.subprocess.Process]) -> Counter[str]:
    for client in clients:
        client.stdin.write(b"\n")
    return sum([Counter(json.loads(await client.stdout.readline())) for client in clients], Counter())


async def night(rig: Rig, clients: list[asyncio.subprocess.Process], seconds: float) -> None:
    ledger, state, gauge = rig.ledger, rig.ledger.state, Gauge(rig)
    await rig.store.bus.subscribe("members.coordinator", gauge.hear)
    servers = len(state.devices) // made_up_nights.DEVICES_A_SERVER
    await ledger.propose(records.OpenRound(1, 4 * 3600))
    async with running(beat_for_split_servers(rig, servers), write_for_aggregators(ledger)):
        await asyncio.sleep(10)
        gauge.say("only heartbeats", split_servers=servers)
        for client in clients:
            client.stdin.write(b"\n")
        ends_at = time.monotonic() + seconds
        while time.monotonic() < ends_at:
            await asyncio.sleep(LINE_S)
            reported = sum(bool(device.backlog_report) for device in state.devices.values())
            gauge.say("calling", reported=reported, **await tally_of(clients))
            if reported == len(state.devices):
                ends_at = min(ends_at, time.monotonic() + AFTERWARDS_S)
        started = time.monotonic()
        await ask(rig.store, Question(sequence=state.sequence))
        answer_s = round(time.monotonic() - started, 1)
        await asyncio.sleep(10)
        gauge.say("a question for the status", answer_s=answer_s)
    for client in clients:
        client.kill()
    await ledger.propose(records.CloseRound(1, "by hand"))
    started = time.monotonic()
    await ledger.save_snapshot()
    saving_s, size = round(time.monotonic() - started, 1), (await snapshots.listed(rig.store))[-1].size
    gauge.say("the close, and its snapshot", saving_s=saving_s, snapshot_mb=size >> 20)


async def measure(folder: Path, devices: int, coordinators: int, processes: int, seconds: float) -> None:
    async with AsyncExitStack() as stack:
        deployment, store = await stack.enter_async_context(running_store(folder, coordinators))
        clients, pipe = [], asyncio.subprocess.PIPE
        for first in range(processes):
            command = sys.executable, "-m", callers.__name__, *map(str, (folder / FILE, first, devices, processes))
            clients.append(client := await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe))
            stack.callback(lambda client=client: client.returncode is None and client.kill())
        pass_by(state := State(), made_up_nights.enrollment(made_up_nights.device_names(devices)))
        state.invitations = {}
        for device in state.devices.values():
            device.keys = ()  # a caller makes a new key for each call
        await snapshots.save(store, state)
        await store.log.trim(state.sequence)
        servers = {each.name: Supervised(deployment, folder / FILE, each) for each in deployment.of_role("coordinator")}
        ledger = await stack.enter_async_context(Ledger.following(store))
        await stack.enter_async_context(supervising([*servers.values()], 0))
        for server in servers.values():
            while (await health_of(server.server, True)).trouble:
                await asyncio.sleep(0.2)
        for client in clients:
            await client.stdout.readline()
        rig = Rig(folder / FILE, deployment, Authority.load(deployment.authority), store, ledger, servers)
        await night(rig, clients, seconds)
        assert not rig.trouble(), rig.trouble()


@click.command(help=__doc__)
@click.option("--devices", default=400_000)
@click.option("--coordinators", default=3)
@click.option("--processes", default=3, help="Those that the devices share.")
@click.option("--seconds", default=1800.0, help="The most of the night to run.")
def main(**options: float) -> None:
    print(json.dumps(options), flush=True)
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
