"""Updates of 5 MB, put, read back and swept as in a night, beside three clusters' versions and the log's appends.

    python -m benchmarks.store.blob_speed FOLDER [nodes|folder]

Three nodes and the clients share this machine. FOLDER should be on a real disk.
"""

import asyncio
import os
import shutil
import statistics
import sys
import time
from collections.abc import Awaitable
from contextlib import suppress
from dataclasses import replace
from itertools import count
from pathlib import Path
from typing import Any

import psutil
import uvloop

from tests.support.store import NODES, running_trio

SECONDS, MB = 15, 10**6
UPDATE_BYTES, UPDATES_AT_ONCE = 5 * MB, 8
VERSION_BYTES, VERSION_EVERY_S = 89 * MB, 10 / 3
"""Three clusters of a 1B model, each with a version every ten seconds: four times their budget."""


async def main(folder: Path, place: str) -> None:
    async with running_trio(folder, max_bytes=32 << 30) as trio:
        trio.kill(*NODES)
        trio.nodes = [replace(node, blobs=place) for node in trio.nodes]
        trio.start(*NODES)
        store, update, version = await trio.connect(), os.urandom(UPDATE_BYTES), os.urandom(VERSION_BYTES)
        dead, took_s, numbers = [], {"update": [], "version": [], "append": []}, count()

        async def timed(kind: str, call: Awaitable[Any]) -> Any:
            began, result = time.monotonic(), await call
            took_s[kind].append(time.monotonic() - began)
            return result

        async def updates() -> None:
            while True:
                dead.append(await timed("update", store.blobs.put(f"half.{next(numbers)}", update)))

        async def versions() -> None:
            while True:
                pause = asyncio.create_task(asyncio.sleep(VERSION_EVERY_S))
                key = await timed("version", store.blobs.put(f"version-c1.{next(numbers)}", version))
                assert await store.blobs.get(key) == version
                dead.append(key)
                await pause

        async def appends() -> None:
            while await asyncio.sleep(0.02, True):
                await timed("append", store.log.append(bytes(1000)))

        async def sweep() -> None:
            while await asyncio.sleep(5, True):
                await store.blobs.delete(*(dead.pop() for _ in range(len(dead))))

        await store.blobs.keys()
        nodes = [psutil.Process(each.pid) for each in trio.processes.values()]

        def cpu_s() -> tuple[float, float]:
            return time.process_time(), sum(sum(node.cpu_times()[:2]) for node in nodes)

        before = cpu_s()
        with suppress(TimeoutError):
            async with asyncio.timeout(SECONDS), asyncio.TaskGroup() as tasks:
                for load in (*(updates() for _ in range(UPDATES_AT_ONCE)), versions(), appends(), sweep()):
                    tasks.create_task(load)
        updates_mb, versions_mb = len(took_s["update"]) * UPDATE_BYTES / MB, len(took_s["version"]) * VERSION_BYTES / MB
        client_ms, nodes_ms = (
            1000 * (b - a) / (updates_mb + versions_mb) for a, b in zip(before, cpu_s(), strict=True)
        )
        print(
            f"{place}: updates {updates_mb / SECONDS:.0f} MB/s beside versions {versions_mb / SECONDS:.0f} MB/s; "
            f"CPU ms a MB: client {client_ms:.1f}, all nodes {nodes_ms:.1f}; median and longest ms: ",
            ", ".join(f"{kind} {1000 * statistics.median(s):.0f}, {1000 * max(s):.0f}" for kind, s in took_s.items()),
        )
    shutil.rmtree(folder)


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1]), sys.argv[2] if sys.argv[2:] else "nodes"))
