"""A real store for tests: three node processes on loopback, and the faults that can befall them.

async with running_trio(tmp_path) as trio:
    store = await trio.connect()
"""

import asyncio
import itertools
import json
import logging
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, ExitStack, asynccontextmanager, suppress
from dataclasses import asdict
from pathlib import Path
from unittest.mock import patch

import psutil
import uvloop

from fleettune.lab.emulator.faults.slow_disk import delay_syncs, seconds_in
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from fleettune.store.layout import Address
from fleettune.store.link import Link
from fleettune.store.log import status_of_node
from fleettune.store.node import StoreNode, run_store_node
from fleettune.store.stream import Stream, open_stream
from fleettune.store.tls import tls_context
from fleettune.wire.identity import Authority
from tests.support.relay import Relay
from tests.support.tiers import skip_if_quick

NODES = (0, 1, 2)
CLIENTS = 3  # stands for all clients, where a node's index would go
_ROOT = Path(__file__).parents[2]


class Trio:
    def __init__(self, folder: Path, max_bytes: int, group: int, relayed: bool, authority: Authority | None) -> None:
        self.folder = folder
        self.authority = authority or Authority.create(folder / "authority")
        self.credentials_folder = folder / "operator"
        self.authority.issue("operator", "test").save(self.credentials_folder)
        ways = [(source, target) for source in (*NODES, CLIENTS) for target in NODES if source != target]
        self.claims = ExitStack()
        ports = [reserve_ports(self.claims) for _ in range(len(NODES) + (len(ways) if relayed else 0))]
        dialled = dict(zip(ways, ports[len(NODES) :], strict=True)) if relayed else {}
        self.relays = {way: [Relay(port + i, ports[way[1]] + i) for i in range(3)] for way, port in dialled.items()}

        def view(source: int) -> tuple[str, str, str]:
            first, second, third = (f"127.0.0.1:{dialled.get((source, target), ports[target])}" for target in NODES)
            return first, second, third

        self.addresses = view(CLIENTS)
        self.nodes = [
            StoreNode(f"store{i}", folder / f"store{i}", folder / f"keys{i}", group, i, view(i), "127.0.0.1", max_bytes)
            for i in NODES
        ]
        for node in self.nodes:
            self.authority.issue("store", node.name).save(node.credentials_folder)
        self.processes: dict[int, subprocess.Popen] = {}
        self.stores: list[Store] = []
        self.slowable = False

    async def connect(self, only: int | None = None) -> Store:
        """A client, which is closed with the trio. With `only`, it reads from that one node."""
        addresses = self.addresses if only is None else [self.addresses[only]] * 3
        self.stores.append(store := await Store.connect([addresses], self.credentials_folder))
        return store

    def start(self, *indices: int) -> None:
        for index in indices:
            settings = json.dumps(asdict(self.nodes[index]), default=str)
            command = [sys.executable, "-m", __name__, settings]
            command += [str(self._sync_file(index))] if self.slowable else []
            self.processes[index] = subprocess.Popen(command, cwd=_ROOT, stdin=subprocess.PIPE)

    def kill(self, *indices: int) -> None:
        doomed = [process for index in indices for process in self._tree(index)]
        self._signal(doomed, signal.SIGKILL)
        for index in indices:
            self.processes.pop(index).communicate()
        for process in doomed:
            with suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    time.sleep(0.005)

    def pause(self, index: int) -> None:
        self._signal(self._tree(index), signal.SIGSTOP)

    def resume(self, index: int) -> None:
        assert (code := self.processes[index].poll()) is None, f"node {index} ended with code {code} while paused"
        self._signal(self._tree(index), signal.SIGCONT)

    def cut_off(self, index: int, from_clients: bool = True) -> None:
        """Needs `relayed=True`."""
        for way, relays in self.relays.items():
            if index in way and (from_clients or CLIENTS not in way):
                for relay in relays:
                    relay.cut()

    def delay_clients(self, delay_s: float) -> None:
        """Needs `relayed=True`."""
        for target in NODES:
            self.relays[CLIENTS, target][0].delay_s = delay_s

    def slow_disk(self, index: int, sync_s: float) -> None:
        """Needs `slowable=True`. With 0 the disk is sound again."""
        self._sync_file(index).write_text(str(sync_s))

    def heal(self, dropping: bool = False) -> None:
        for relay in itertools.chain(*self.relays.values()):
            relay.heal(dropping)

    def copy_disk(self, index: int, to: Path) -> Path:
        """Of a node that is killed or paused."""
        shutil.rmtree(to, ignore_errors=True)
        return shutil.copytree(self.nodes[index].folder, to)

    def swap_disk(self, index: int, copy: Path | None) -> None:
        """Give a killed node an earlier disk, or an empty one."""
        shutil.rmtree(self.nodes[index].folder)
        if copy is not None:
            shutil.copytree(copy, self.nodes[index].folder)

    def stream(self) -> AbstractAsyncContextManager[Stream]:
        return open_stream(map(Address.parse, self.addresses), tls_context(self.credentials_folder), 1.0)

    async def leader(self) -> int:
        async with self.stream() as stream:
            return await stream.find_leader()

    async def make_leader(self, index: int) -> None:
        async with asyncio.timeout(120), self.stream() as stream:
            while await self.leader() != index:
                await self.wait_until_level()
                with suppress(StoreUnavailable):  # NATS refuses if that node has come to lead meanwhile
                    await stream.call("LEADER.STEPDOWN", {"placement": {"preferred": f"store-0-{index}"}}, 3)
                await asyncio.sleep(0.5)

    async def wait_until_current(self) -> None:
        """Until NATS says that all three Raft logs have caught up. A node may still be fetching older entries."""
        async with asyncio.timeout(120), self.stream() as stream:
            while not await _is_current(stream):
                await asyncio.sleep(0.1)

    async def wait_until_level(self) -> None:
        """Until all three nodes serve, and have caught up."""
        async with asyncio.timeout(120), self.stream() as stream:
            while not (await _is_current(stream) and await _all_serve(stream)):
                await asyncio.sleep(0.1)

    def server(self, index: int) -> psutil.Process | None:
        """The node's NATS server, if its gate has started it."""
        return next(iter(self._tree(index)[1:]), None)

    def _sync_file(self, index: int) -> Path:
        return self.folder / f"sync{index}"

    def _tree(self, index: int) -> list[psutil.Process]:
        if self.processes[index].poll() is not None:
            return []
        gate = psutil.Process(self.processes[index].pid)
        return [gate, *gate.children()]

    def _signal(self, processes: list[psutil.Process], number: int) -> None:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)


@asynccontextmanager
async def running_trio(
    folder: Path,
    *,
    max_bytes: int = 4 << 30,
    group: int = 0,
    relayed: bool = False,
    slowable: bool = False,
    authority: Authority | None = None,
) -> AsyncIterator[Trio]:
    skip_if_quick()
    trio = Trio(folder, max_bytes, group, relayed, authority)
    trio.slowable = slowable
    relays = list(itertools.chain(*trio.relays.values()))
    for relay in relays:
        await relay.start()
    try:
        trio.start(*NODES)
        yield trio
    finally:
        trio.kill(*trio.processes)
        await asyncio.gather(*(each.close() for each in [*trio.stores, *relays]))
        trio.claims.close()


async def lose_blobs(store: Store, *keys: str) -> None:
    """Deletes them on all three nodes. A plain deletion returns after two, and the third may still supply them."""
    with patch.object(type(store.blobs), "_quorum", len(NODES)):
        await store.blobs.delete(*keys)


async def _is_current(stream: Stream) -> bool:
    with suppress(StoreUnavailable):
        followers = (await stream.call("INFO", {}))["cluster"].get("replicas", [])
        return len(followers) == 2 and all(each["current"] and 0 < each["active"] < 1.5e9 for each in followers)
    return False


async def _all_serve(stream: Stream) -> bool:
    with suppress(StoreUnavailable):
        end = await stream.end()
        await asyncio.sleep(0.05)
        return all([await is_whole(link, end) for link in stream.links])
    return False


async def is_whole(link: Link, through: int = 0) -> bool:
    """Whether that node says that it has caught up."""
    with suppress(StoreUnavailable):
        return (status := await status_of_node(link, 1.0)).is_whole and status.confirmed >= through
    return False


def reserve_ports(claims: ExitStack) -> int:
    """The first of three free ports, above the emulator's and below those that the kernel gives outgoing connections.

    A killed node's ports look free, so each trio also holds a named socket that tells other trios to keep off.
    """
    while True:
        first = random.SystemRandom().randrange(20000, 32000, 3)
        with suppress(OSError):
            claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0fleettune-test-port-{first}")
            for port in range(first, first + 3):
                socket.create_server(("127.0.0.1", port)).close()
            return first


async def _be_a_node(settings: dict) -> None:
    paths = {name: Path(settings[name]) for name in ("folder", "credentials_folder")}
    node = StoreNode(**settings | paths | {"addresses": tuple(settings["addresses"])})
    task = asyncio.create_task(run_store_node(node))
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, task.cancel)
    loop.add_reader(0, os._exit, 1)  # the test's end of the pipe has closed: it is gone
    with suppress(asyncio.CancelledError):
        await task


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    if sys.argv[2:]:
        delay_syncs(lambda: seconds_in(Path(sys.argv[2])))
    uvloop.run(_be_a_node(json.loads(sys.argv[1])))
