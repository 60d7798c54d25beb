"""The store's latency, throughput, CPU and disk use, with three nodes and the clients on this machine.

python -m benchmarks.store.speed FOLDER
"""

import asyncio
import os
import shutil
import statistics
import struct
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path

import psutil
import uvloop

from fleettune.store.client import Store
from tests.support.store import Trio, running_trio

SECONDS = 5
MB = 1_000_000


@asynccontextmanager
async def costs(trio: Trio, label: str, unit: str) -> AsyncIterator[list[float]]:
    """Prints the rate of the amounts put in the list, and the CPU time that each unit took."""
    servers = [
        each for index, node in trio.processes.items() for each in (psutil.Process(node.pid), trio.server(index))
    ]

    def clocks() -> tuple[float, float, float]:
        return time.monotonic(), time.process_time(), sum(sum(server.cpu_times()[:2]) for server in servers)

    amounts: list[float] = []
    before = clocks()
    yield amounts
    wall, client, nodes = (now - then for now, then in zip(clocks(), before, strict=True))
    total = sum(amounts)
    print(
        f"{label}: {total / wall:.0f} {unit}/s; CPU ms for each: client {1000 * client / total:.2f}, "
        f"all nodes {1000 * nodes / total:.2f}; largest process {max(s.memory_info().rss for s in servers) // MB} MB"
    )


async def repeat(action: Callable[[], Awaitable[None]], in_flight: int) -> None:
    deadline = time.monotonic() + SECONDS

    async def worker() -> None:
        while time.monotonic() < deadline:
            await action()

    await asyncio.gather(*(worker() for _ in range(in_flight)))


async def appends(trio: Trio, store: Store, label: str, in_flight: int) -> None:
    delays: list[float] = []

    async def follow(after: int) -> None:
        async for entry in store.log.follow(after):
            delays.append(1000 * (time.monotonic() - struct.unpack_from("d", entry.data)[0]))

    async def append() -> None:
        await store.log.append(struct.pack("d", time.monotonic()) + bytes(500))
        amounts.append(1)

    follower = asyncio.create_task(follow(await store.log.last_sequence()))
    async with costs(trio, label, "entries") as amounts:
        await repeat(append, in_flight)
    follower.cancel()
    cuts = statistics.quantiles(delays, n=100)
    print(f"    from append to follower: median {cuts[49]:.1f} ms, 99th percentile {cuts[98]:.1f} ms")


async def blobs(trio: Trio, store: Store, size: int, in_flight: int) -> None:
    data, keys = os.urandom(size), []

    async def put() -> None:
        keys.append(await store.blobs.put(f"half.{time.monotonic_ns()}", data))
        amounts.append(size / MB)

    async with costs(trio, f"put {size / MB} MB", "MB") as amounts:
        await repeat(put, in_flight)
    async with costs(trio, f"get {size / MB} MB", "MB") as amounts:
        for key in keys:
            amounts.append(len(await store.blobs.get(key)) / MB)
    held = disk_mb(trio)
    async with costs(trio, f"delete {size / MB} MB", "blobs") as amounts:
        for start in range(0, len(keys), 32):
            await asyncio.gather(*map(store.blobs.delete, keys[start : start + 32]))
        amounts.append(len(keys))
    print(f"    one node's disk: {held} MB before, {disk_mb(trio)} MB after")


async def churn(store: Store, size: int, rate: float) -> None:
    """Blobs at a fixed rate, each deleted at once."""

    async def one(number: int) -> None:
        await store.blobs.delete(await store.blobs.put(f"churn.{number}", data))

    data = os.urandom(size)
    async with asyncio.TaskGroup() as tasks:
        for number in range(int(rate * SECONDS)):
            tasks.create_task(one(number))
            await asyncio.sleep(1 / rate)


def disk_mb(trio: Trio) -> int:
    sizes = os.popen(f"du -sb {trio.nodes[0].folder} 2>/dev/null").read()
    return int(sizes.split()[0]) // MB


async def main(folder: Path) -> None:
    async with running_trio(folder, max_bytes=16 << 30) as trio:
        store = await trio.connect()
        await appends(trio, store, "append, 1 in flight", 1)
        await appends(trio, store, "append, 64 in flight", 64)
        async with costs(trio, "replay", "entries") as amounts:
            last = await store.log.last_sequence()
            async for entry in store.log.follow(0):
                if entry.sequence == last:
                    break
            amounts.append(last)
        await asyncio.gather(appends(trio, store, "append beside 40 MB/s of blobs", 1), churn(store, 2 * MB, 20))
        for size, in_flight in ((400_000, 8), (5 * MB, 4), (100 * MB, 1)):
            await blobs(trio, store, size, in_flight)
    shutil.rmtree(folder)


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1])))
