"""Seeded power cuts under load, with trims and bad disks, checked against what was confirmed. It needs root.

unshare --mount python -m benchmarks.store.power_cuts FOLDER SEED CUTS

Each node has an ext4 file system in a file. A cut shuts that down at once, so whatever was not synced is really lost.
"""

import asyncio
import fcntl
import os
import random
import shutil
import struct
import subprocess
import sys
import time
from collections import Counter
from contextlib import aclosing, suppress
from dataclasses import replace
from pathlib import Path

from fleettune.store.errors import StoreUnavailable
from fleettune.store.segments import files_in
from tests.support.store import NODES, Trio, running_trio
from tests.support.store_disks import HARMS
from tests.support.store_traffic import Traffic, traffic_on

_SHUT_DOWN, _FLUSH_NOTHING = 0x8004587D, struct.pack("I", 2)
_DISK_BYTES = 500 << 20


def mount(disk: Path) -> None:
    subprocess.run(["mount", "-o", "loop", f"{disk}.img", disk], check=True)


def cut_power(trio: Trio, indices: list[int]) -> None:
    disks = [trio.nodes[index].folder.parent for index in indices]
    for disk in disks:
        fcntl.ioctl(descriptor := os.open(disk, os.O_RDONLY), _SHUT_DOWN, _FLUSH_NOTHING)
        os.close(descriptor)
    trio.kill(*indices)
    for disk in disks:
        subprocess.run(["umount", disk], check=True)
        mount(disk)


async def fill_and_trim(traffic: Traffic, draw: random.Random) -> None:
    """Files fill and are deleted every second or so, and now and then the whole log is."""
    while True:
        with suppress(StoreUnavailable):
            for _ in range(10):
                traffic.sent.add(data := os.urandom(50_000))
                await traffic.store.log.append(data)
                traffic.acknowledged.append(data)
                await asyncio.sleep(0.03)
            await traffic.store.log.trim(len(traffic.followed) - draw.choice([0, 300, 3000]))


async def cut_at_random(trio: Trio, traffic: Traffic, draw: random.Random) -> str:
    victim, other, third = draw.sample(NODES, 3)
    cut = draw.choice([[victim], [victim, other], *[[victim, other, third]] * 3])
    disk, lag = draw.choice(["same", "old", "empty", "damaged"]), draw.choice(["none", "cut off", "cut first"])
    print(f"{time.strftime('%X')} cut {cut}; disk of {victim}: {disk}; lag of {other}: {lag}", flush=True)
    trio.pause(victim)
    old = trio.copy_disk(victim, trio.folder / "old")
    trio.resume(victim)
    if lag == "cut off":
        trio.cut_off(other)
    elif lag == "cut first":
        cut_power(trio, [other])
    await traffic.wait_for_progress()
    await asyncio.sleep(draw.uniform(0, 2))
    cut_power(trio, [index for index in cut if index in trio.processes])
    trio.heal(dropping=True)
    if disk == "damaged":
        files = files_in(trio.nodes[victim].data_folder)
        HARMS[draw.choice(sorted(HARMS))](draw.choice([max(files, key=lambda path: path.stat().st_size), files[-1]]))
    elif disk != "same":
        trio.swap_disk(victim, old if disk == "old" else None)
    for index in draw.sample(stopped := sorted(set(NODES) - set(trio.processes)), len(stopped)):
        trio.start(index)
        await asyncio.sleep(draw.uniform(0, 1))
    await traffic.wait_for_progress()
    await trio.wait_until_level()
    return f"{len(stopped)} cut, {disk} disk"


async def check(trio: Trio, traffic: Traffic) -> None:
    await trio.wait_until_level()
    first, last, *_ = await traffic.store.log.extent()
    async with aclosing(traffic.store.log.follow(len(traffic.followed))) as rest:
        log = traffic.followed + [await anext(rest) for _ in range(len(traffic.followed), last)]
    counts = Counter(entry.data for entry in log)
    assert counts.keys() >= set(traffic.acknowledged), "confirmed entries are lost"
    assert counts.keys() <= traffic.sent and set(counts.values()) == {1}, "an entry is invented or doubled"
    assert [entry.sequence for entry in log] == list(range(1, last + 1)) and not traffic.breaches
    for index in NODES:
        async with aclosing((await trio.connect(only=index)).log.follow(first - 1)) as held:
            assert [await anext(held) for _ in log[first - 1 :]] == log[first - 1 :], f"node {index} holds another log"
    for key, data in traffic.blobs.items():
        assert await traffic.store.blobs.get(key) == data


async def main(folder: Path, seed: int, cuts: int) -> None:
    async with running_trio(folder, relayed=True) as trio:
        trio.kill(*NODES)
        for index in NODES:
            (disk := folder / f"disk{index}").mkdir()
            subprocess.run(["mkfs.ext4", "-q", f"{disk}.img", f"{_DISK_BYTES >> 10}k"], check=True, capture_output=True)
            mount(disk)
            trio.nodes[index] = replace(trio.nodes[index], folder=disk / "node")
        trio.start(*NODES)
        async with traffic_on(await trio.connect()) as traffic:
            trimming, draw = asyncio.create_task(fill_and_trim(traffic, random.Random(seed))), random.Random(seed)
            tally = Counter([await cut_at_random(trio, traffic, draw) for _ in range(cuts)])
            assert trimming.cancel(), "the trims have failed"
        await check(trio, traffic)
    subprocess.run(["umount", *(node.folder.parent for node in trio.nodes)], check=True)
    print(f"seed {seed}: {dict(sorted(tally.items()))}")
    print(f"nothing lost or doubled: {len(traffic.acknowledged)} entries, {len(traffic.successes['put'])} blobs")
    print("longest pauses, in seconds:", {kind: round(pause, 1) for kind, pause in traffic.longest_pauses().items()})
    shutil.rmtree(folder)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
