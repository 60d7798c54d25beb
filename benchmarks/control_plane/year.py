"""A year of a fleet's records: do the store's disk, a reader's memory and a server's start level off?

    python -m benchmarks.control_plane.year --nights 365 --stored 1 --stored 30 --stored 365

Every night goes through the real rules. A *stored* night also goes through a real store, which is compacted as an
aggregator does it, and near its end a real coordinator is started on the longest tail that there can be. Storing a
night takes a minute or more, so the others pass the store by, and are followed by a snapshot and a trim.
"""

import asyncio
import json
import sys
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager
from itertools import chain
from pathlib import Path

import click
import msgspec
import psutil
import uvloop

from benchmarks.control_plane import made_up_nights
from benchmarks.control_plane.made_up_nights import Batches
from fleettune.lab.emulator.sizing import free_ports
from fleettune.ledger import records, rules
from fleettune.ledger.answers import Answer
from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import LOOPBACK, Deployment
from fleettune.ops.launch.health import health_of
from fleettune.ops.launch.keys import issue_keys
from fleettune.ops.launch.supervisor import Supervised, supervising
from fleettune.ops.launch.writing import as_toml
from fleettune.store import compaction, snapshots
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from fleettune.wire.identity import Authority

IN_FLIGHT = 256
DAY_S = 86_400
FILE = "cluster.toml"


@asynccontextmanager
async def running_store(folder: Path, coordinators: int = 1) -> AsyncIterator[tuple[Deployment, Store]]:
    with free_ports() as port:
        machine = {"hosts": [LOOPBACK], "port": port, "store": 3, "coordinator": coordinators, "aggregator": 1}
        deployment = Deployment.of({"machines": [machine]}, folder, "the benchmark")
        authority = Authority.create(deployment.authority)
        authority.issue("operator", "operator").save(deployment.operator_keys)
        issue_keys(deployment, authority, deployment.servers.values())
        (folder / FILE).write_text(as_toml(deployment))
        async with supervising(
            [Supervised(deployment, folder / FILE, node) for node in deployment.of_role("store")], 0
        ):
            store = await Store.connect(deployment.store_addresses, deployment.operator_keys)
            try:
                yield deployment, store
            finally:
                await store.close()


def check(verdict: rules.Verdict) -> None:
    assert not isinstance(verdict, rules.Rejected) and not (isinstance(verdict, Answer) and verdict.reason), verdict


async def propose_all(ledger: Ledger, batch: list[records.AnyRecord]) -> None:
    async def work(share: Iterator[records.AnyRecord]) -> None:
        for record in share:
            check(await ledger.propose(record))

    remaining = iter(batch)
    await asyncio.gather(*(work(remaining) for _ in range(min(IN_FLIGHT, len(batch)))))


def pass_by(state: State, batches: Batches) -> None:
    at, now = state.time + DAY_S, time.time()
    for record in chain.from_iterable(batches):
        check(rules.apply(state, state.sequence + 1, now, records.Envelope(record, 0, at)))


async def start_a_coordinator(deployment: Deployment, folder: Path) -> dict[str, float]:
    """From the process's start until it says that it is well."""
    (server,), started = deployment.of_role("coordinator"), time.monotonic()
    async with supervising([supervised := Supervised(deployment, folder / FILE, server)], 0):
        while (await health_of(server, True)).trouble:
            await asyncio.sleep(0.2)
        process = psutil.Process(supervised.child.pid)
        return {
            "seconds": round(time.monotonic() - started, 1),
            "cpu_s": round(sum(process.cpu_times()[:2]), 1),
            "memory_mb": process.memory_info().rss >> 20,
        }


async def store_night(deployment: Deployment, store: Store, folder: Path, ledger: Ledger, batches: Batches) -> dict:
    state, rounds, result, looked_at = ledger.state, deployment.aggregator.ledger_rounds, {}, 0
    first, trained = state.sequence, len(state.devices) * made_up_nights.EXAMPLES_A_LEG
    for batch in batches:
        await propose_all(ledger, batch)
        if state.sequence < looked_at + 2000:
            continue
        kept, extent, looked_at = await snapshots.listed(store), await store.log.extent(), state.sequence
        is_late = sum(each.trained for each in state.clusters.values()) > trained
        if is_late and not result and compaction.is_snapshot_due(state, kept, extent):
            tail = state.sequence - (kept[-1].sequence if kept else 0)
            result["start"] = await start_a_coordinator(deployment, folder) | {"records_replayed": tail}
        await compaction.compact(store, state, rounds)
    await ledger.save_snapshot()
    await compaction.compact(store, state, rounds)
    return result | {"records": state.sequence - first, "disk_mb": disk_mb(deployment)}


def disk_mb(deployment: Deployment) -> dict[str, int]:
    """Of one node."""
    disk: Counter[str] = Counter()
    node = deployment.folder(deployment.of_role("store")[0])
    for name, folder in ("LOG", node / "data"), ("BLOBS", node / "blobs"), ("BLOBS", node.parent / "blobs"):
        disk[name] += sum(file.stat().st_size for file in folder.rglob("*.*"))
    return {name: size >> 20 for name, size in sorted(disk.items())}


async def year(folder: Path, devices: int, nights: int, stored: set[int], cycles: int) -> None:
    names, state, is_stored = made_up_nights.device_names(devices), State(), False
    started = time.process_time()
    pass_by(state, made_up_nights.enrollment(names))
    print(json.dumps({"devices": devices, "enrollment_cpu_s": round(time.process_time() - started, 1)}), flush=True)
    async with running_store(folder) as (deployment, store):
        for number in range(1, nights + 1):
            result = {}
            if number in stored:
                if not is_stored:
                    await snapshots.save(store, state)
                    await store.log.trim(state.sequence)
                del state
                async with Ledger.following(store) as ledger:
                    batches = made_up_nights.night(state := ledger.state, names, cycles)
                    result = await store_night(deployment, store, folder, ledger, batches)
                del ledger
            else:
                pass_by(state, made_up_nights.night(state, names, cycles_a_leg=1))
            is_stored, started = number in stored, time.process_time()
            size, encoding_s = len(msgspec.msgpack.encode(state)), round(time.process_time() - started, 2)
            result |= {"snapshot_mb": round(size / 2**20, 1), "encoding_s": encoding_s}
            result |= {"memory_mb": psutil.Process().memory_info().rss >> 20, "load": round(psutil.getloadavg()[0])}
            print(json.dumps({"night": number} | result), flush=True)


@click.command(help=__doc__)
@click.option("--devices", default=40_000)
@click.option("--nights", default=365)
@click.option("--stored", multiple=True, metavar="N|FIRST-LAST", help="A night that goes through the store.")
@click.option("--cycles", default=made_up_nights.CYCLES_A_LEG, help="Of each leg of a stored night.")
def main(devices: int, nights: int, stored: tuple[str, ...], cycles: int) -> None:
    spans = [[int(night) for night in span.split("-")] for span in stored]
    print(json.dumps({"arguments": sys.argv[1:]}))
    with tempfile.TemporaryDirectory() as folder:
        chosen = {night for span in spans for night in range(span[0], span[-1] + 1)}
        uvloop.run(year(Path(folder), devices, nights, chosen, cycles))


if __name__ == "__main__":
    main()
