"""One real coordinator in the middle of a night of 400,000 devices, while light devices check in with it.

    python -m benchmarks.control_plane.ten_times

The night's records are made up, and go through a real store at their real pace: first every device's report, then the
first legs, with the split servers' heartbeats and a version every 1.5 s. Then the round closes.
"""

import asyncio
import json
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import pairwise
from pathlib import Path

import click
import uvloop

from benchmarks.control_plane import crowd, made_up_nights
from benchmarks.control_plane.year import DAY_S, FILE, pass_by, propose_all, running_store
from fleettune.ledger import records
from fleettune.ledger.state import State
from fleettune.ops.launch.health import health_of
from fleettune.ops.launch.supervisor import Supervised, supervising
from fleettune.store import snapshots
from fleettune.store.context import running
from fleettune.store.follower import Ledger
from fleettune.store.presence import Member, beat
from fleettune.wire.identity import Authority
from tests.support.rig import Rig

CYCLE_S = 1.5
COORDINATOR = "coordinator-1"


class Gauge:
    """What each phase costs the coordinator. A gap between its heartbeats shows how long its event loop stood still."""

    def __init__(self, rig: Rig) -> None:
        self._rig = rig
        self._beats: list[float] = []

    def hear(self, _: bytes) -> None:
        self._beats.append(time.monotonic())

    @asynccontextmanager
    async def phase(self, name: str) -> AsyncIterator[dict]:
        rig, figures, started = self._rig, {}, time.monotonic()
        before, first = rig.cpu_s(), rig.ledger.state.sequence
        self._beats = self._beats[-1:]
        yield figures
        seconds, cpu_s = time.monotonic() - started, rig.cpu_s_since(before)[COORDINATOR]
        figures |= {
            "records": rig.ledger.state.sequence - first,
            "seconds": round(seconds, 1),
            "cpu_s": cpu_s,
            "longest_silence_s": round(max((b - a for a, b in pairwise(self._beats)), default=0), 1),
            "memory_mb": rig.memory_mb()[COORDINATOR],
        }
        print(json.dumps({"phase": name} | figures), flush=True)


async def train(rig: Rig, batches: made_up_nights.Batches) -> None:
    """Each cycle brings a version of each cluster."""
    legs = list(rig.ledger.state.legs.values())
    servers = {(leg.assignment.server, leg.assignment.server_boot) for leg in legs}
    members = [Member("split", name, "nowhere:1", boot, slots=64, wants=8) for name, boot in servers]
    for _ in range(made_up_nights.CYCLES_A_LEG):
        ends_at = time.monotonic() + CYCLE_S
        for member in members:
            await beat(rig.store, member)
        await propose_all(rig.ledger, next(batches))
        await asyncio.sleep(ends_at - time.monotonic())


async def night(rig: Rig, names: list[str], callers: int) -> None:
    ledger, gauge = rig.ledger, Gauge(rig)
    await rig.store.bus.subscribe("members.coordinator", gauge.hear)
    batches = made_up_nights.night(ledger.state, names[callers:])
    async with gauge.phase("start"):
        while (await health_of(rig.deployment.servers[COORDINATOR], True)).trouble:
            await asyncio.sleep(0.2)
    async with crowd.crowd(rig, callers, "call_once", within_s=20, night=ledger.state.round.number + 1) as go:
        async with gauge.phase("every device's report, and the first legs"):
            while not ledger.state.legs:
                await propose_all(ledger, next(batches))
        async with running(train(rig, batches)):
            async with gauge.phase("training"):
                await asyncio.sleep(20)
            async with gauge.phase("training and check-ins") as figures:
                figures |= await go()
                figures["recorded"] = sum(bool(ledger.state.devices[name].backlog_report) for name in names[:callers])
    async with gauge.phase("the close, and its snapshot") as figures:
        await ledger.propose(records.CloseRound(ledger.state.round.number, "by hand"))
        started = time.monotonic()
        await ledger.save_snapshot()
        figures["saving_s"] = round(time.monotonic() - started, 1)
        figures["snapshot_mb"] = (await snapshots.listed(rig.store))[0][-1].size >> 20
        await asyncio.sleep(5)


async def measure(folder: Path, devices: int, callers: int, earlier_nights: int) -> None:
    names, state = crowd.names(devices), State()
    pass_by(state, made_up_nights.enrollment(names))
    for _ in range(earlier_nights):
        pass_by(state, made_up_nights.night(state, names[callers:], cycles_a_leg=1))
    state.time += DAY_S
    async with running_store(folder) as (deployment, store):
        await snapshots.save(store, state)
        await store.log.trim(state.sequence)
        del state
        coordinator = Supervised(deployment, folder / FILE, deployment.servers[COORDINATOR])
        async with Ledger.following(store) as ledger, supervising([coordinator], 0):
            authority = Authority.load(deployment.authority)
            rig = Rig(folder / FILE, deployment, authority, store, ledger, {COORDINATOR: coordinator})
            await rig.until(lambda: coordinator.child)
            await night(rig, names, callers)
            assert not rig.trouble(), rig.trouble()


@click.command(help=__doc__)
@click.option("--devices", default=400_000)
@click.option("--callers", default=8000, help="Those of the devices that really call, each once.")
@click.option("--earlier-nights", default=7, help="The ledger's state stops growing after seven.")
def main(devices: int, callers: int, earlier_nights: int) -> None:
    print(json.dumps({"devices": devices, "callers": callers, "earlier_nights": earlier_nights}), flush=True)
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), devices, callers, earlier_nights))


if __name__ == "__main__":
    main()
