"""Load for the store that records what was sent and what came back, and random crashes to go with it."""

import asyncio
import itertools
import os
import random
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager, suppress
from pathlib import Path

import psutil

from fleettune.store import backup
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.log import Entry
from tests.support.store import NODES, Trio

_WRITERS = 4
_BLOBS_KEPT = 40


class Traffic:
    def __init__(self, store: Store, blobs_kept: float = _BLOBS_KEPT) -> None:
        self.store, self.blobs_kept = store, blobs_kept
        self.sent: set[bytes] = set()
        self.acknowledged: list[bytes] = []
        self.followed: list[Entry] = []
        self.blobs: dict[str, bytes] = {}  # acknowledged, and not deleted since
        self.breaches: list[str] = []
        self.successes: dict[str, list[float]] = defaultdict(list)

    def longest_pauses(self) -> dict[str, float]:
        return {kind: max(b - a for a, b in itertools.pairwise(times)) for kind, times in self.successes.items()}

    async def wait_for_progress(self) -> None:
        """Until every kind of call has succeeded a few more times."""
        goals = {kind: len(self.successes[kind]) + 2 * _WRITERS for kind in ("append", "follow", "put", "get", "bus")}
        async with asyncio.timeout(120):
            while any(len(self.successes[kind]) < goal for kind, goal in goals.items()):
                await asyncio.sleep(0.05)

    async def check(self, trio: Trio) -> None:
        await trio.wait_until_level()
        await self.check_nodes([await trio.connect(only=index) for index in NODES])

    async def check_nodes(self, nodes: list[Store]) -> None:
        """Compare the record with what each node holds now, through a client of that node alone."""
        log = await read_log(self.store)
        counts = Counter(entry.data for entry in log)
        assert [data for data in self.acknowledged if data not in counts] == [], "acknowledged entries are lost"
        assert set(counts) <= self.sent and set(counts.values()) == {1}, "an entry is invented or doubled"
        assert [entry.sequence for entry in log] == list(range(1, len(log) + 1))
        assert self.followed == log[: len(self.followed)], "a follower saw another log"
        assert self.breaches == []
        for index, alone in enumerate(nodes):
            assert await read_log(alone, len(log)) == log, f"node {index} holds another log"
            for key, data in self.blobs.items():
                assert await get_when_served(alone, key) == data

    async def _append(self, writer: int) -> None:
        for number in itertools.count():
            self.sent.add(data := f"{writer}-{number}-".encode() + os.urandom(100))
            with suppress(StoreUnavailable):
                await self.store.log.append(data)
                self.acknowledged.append(data)
                self._note("append")
            await asyncio.sleep(0.01)

    async def _follow(self) -> None:
        async for entry in self.store.log.follow(0):
            self.followed.append(entry)
            self._note("follow")

    async def _put(self) -> None:
        for number in itertools.count():
            data = os.urandom(1_500_000 if number % 8 == 7 else 50_000)
            with suppress(StoreUnavailable):
                self.blobs[await self.store.blobs.put(f"half.{number}", data)] = data
                self._note("put")
                if len(self.blobs) > self.blobs_kept:
                    del self.blobs[oldest := next(iter(self.blobs))]
                    await self.store.blobs.delete(oldest)
            await asyncio.sleep(0.05)

    async def _get(self) -> None:
        while True:
            await asyncio.sleep(0.05)
            with suppress(StoreUnavailable):
                for key, data in list(self.blobs.items())[-1:]:
                    if await self.store.blobs.get(key) != data:
                        self.breaches.append(f"wrong bytes for {key}")
                    self._note("get")

    async def _chat(self) -> None:
        await self.store.bus.subscribe("chat", lambda _: self._note("bus"))
        while True:
            await self.store.bus.publish("chat", b"hello")
            await asyncio.sleep(0.05)

    def _note(self, kind: str) -> None:
        self.successes[kind].append(time.monotonic())


@asynccontextmanager
async def traffic_on(store: Store, blobs_kept: float = _BLOBS_KEPT) -> AsyncIterator[Traffic]:
    traffic = Traffic(store, blobs_kept)
    loops = [*map(traffic._append, range(_WRITERS)), traffic._follow(), traffic._put(), traffic._get(), traffic._chat()]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(loop) for loop in loops]
        await traffic.wait_for_progress()
        yield traffic
        await traffic.wait_for_progress()
        for task in tasks:
            task.cancel()


async def read_log(store: Store, count: int | None = None) -> list[Entry]:
    count = await store.log.last_sequence() if count is None else count
    async with asyncio.timeout(120), aclosing(store.log.follow(0)) as entries:
        return [await anext(entries) for _ in range(count)]


async def back_up(store: Store, folder: Path) -> backup.Backup:
    """Of the log and every blob that any node holds, without asking what they mean."""

    async def copy_everything(draft: backup.Draft) -> None:
        first, last, *_ = await store.log.extent()
        draft.begin_log(first)
        async for _ in draft.copy_log(last):
            pass
        draft.wanted = set(await store.blobs.keys())
        await draft.copy_blobs(draft.wanted)

    return await backup.back_up(store, folder, copy_everything)


async def crash_at_random(trio: Trio, traffic: Traffic, seed: int, crashes: int) -> Counter[str]:
    """Kill one, two or all nodes, often after one has fallen behind. One may return with an old or empty disk."""
    draw, tally = random.Random(seed), Counter[str]()
    for _ in range(crashes):
        victim, other, third = draw.sample(NODES, 3)
        killed = draw.choice([[victim], [victim, other], [victim, third], [victim, other, third]])
        disk, lagging = draw.choice(["same", "old", "old", "empty", "empty"]), draw.random() < 0.5
        trio.pause(victim)
        old = trio.copy_disk(victim, trio.folder / "old")
        trio.resume(victim)
        if lagging:
            trio.pause(other)
        await traffic.wait_for_progress()
        await asyncio.sleep(draw.uniform(0, 1))
        trio.kill(*killed)
        if other not in killed:
            trio.resume(other)
        if disk != "same":
            trio.swap_disk(victim, old if disk == "old" else None)
        for index in draw.sample(killed, len(killed)):
            trio.start(index)
            await asyncio.sleep(draw.uniform(0, 1))
        await traffic.wait_for_progress()
        await trio.wait_until_current()
        tally[f"{len(killed)} killed, {disk} disk"] += 1
    return tally


async def strike_without_waiting(trio: Trio, seed: int, blows: int) -> None:
    """Kills, pauses and cuts off nodes at short intervals, so also while they compare disks or begin a generation."""
    draw = random.Random(seed)
    for _ in range(blows):
        struck, blow = draw.sample(NODES, draw.randint(1, 3)), draw.choice(["kill", "kill", "server", "pause", "cut"])
        for index in struck:
            if blow == "kill":
                trio.kill(index)
                trio.start(index)
            elif blow == "server" and (server := trio.server(index)):
                with suppress(psutil.NoSuchProcess):
                    server.kill()
            elif blow == "pause":
                trio.pause(index)
            elif blow == "cut":
                trio.cut_off(index, from_clients=draw.random() < 0.5)
            await asyncio.sleep(draw.uniform(0, 1))
        await asyncio.sleep(draw.uniform(0, 3))
        trio.heal(dropping=draw.random() < 0.5)
        for index in NODES:
            trio.resume(index)
        await asyncio.sleep(draw.choice([0, 0, 1, 4]))


async def get_when_served(store: Store, key: str) -> bytes:
    """From a node that may still be fetching it."""
    async with asyncio.timeout(60):
        while True:
            with suppress(BlobMissing):
                return await store.blobs.get(key)
