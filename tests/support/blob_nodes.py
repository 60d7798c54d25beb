"""Three blob nodes in the test's own process, with no ledger beside them."""

import asyncio
import shutil
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager
from pathlib import Path

from fleettune.store.blobs import Blobs
from fleettune.store.blobs.calls import Peer, Request, tls_for
from fleettune.store.blobs.node import running_blob_node
from fleettune.store.layout import Address
from fleettune.store.server import StoreNode
from fleettune.store.tls import tls_context
from fleettune.wire.identity import Authority
from tests.support.store import NODES, reserve_ports

STORE = "store-one"


class BlobNodes:
    def __init__(self, folder: Path, claims: ExitStack, **settings) -> None:
        self.folder, authority = folder, Authority.create(folder / "authority")
        self.addresses = tuple(f"127.0.0.1:{reserve_ports(claims)}" for _ in NODES)
        settings = {
            "group": 0,
            "addresses": self.addresses,
            "listen_host": "127.0.0.1",
            "max_bytes": 1 << 30,
        } | settings
        self.nodes = [StoreNode(f"n{i}", folder / f"n{i}", folder / f"keys{i}", index=i, **settings) for i in NODES]
        for node in self.nodes:
            authority.issue("store", node.name).save(node.credentials_folder)
        self.clients: list[Blobs] = []
        self._running: dict[int, tuple[asyncio.Task, asyncio.Event]] = {}

    def client(self, store: str = STORE, addresses=None) -> Blobs:
        group = [Address.parse(text) for text in addresses or self.addresses]
        self.clients.append(Blobs([group], self.nodes[0].credentials_folder, lambda: store, lambda: asyncio.sleep(0)))
        return self.clients[-1]

    async def start(self, *indices: int) -> None:
        for index in indices:
            started, stop = asyncio.Event(), asyncio.Event()
            self._running[index] = (task := asyncio.create_task(self._run(self.nodes[index], started, stop))), stop
            task.add_done_callback(lambda _, started=started: started.set())
            await started.wait()
            if task.done():
                self._running.pop(index)[0].result()

    async def stop(self, *indices: int) -> None:
        for task, stop in [self._running.pop(index) for index in indices]:
            stop.set()
            await task

    def files(self, index: int, key: str = "") -> list[Path]:
        return sorted(self.nodes[index].folder.glob(f"blobs/{STORE}/{key}*"))

    async def until_all_know_of(self, key_start: str) -> None:
        """Whether or not they have room for it."""
        request = Request("list", "nodes", f"{STORE}/{key_start}")
        async with asyncio.timeout(60):
            for node in self.nodes:
                peer = Peer(node.address, tls_for(node.credentials_folder))
                while not (await peer.call(request)).sizes:
                    await asyncio.sleep(0.02)
                peer.hang_up()

    def copy_disk(self, index: int) -> Path:
        shutil.rmtree(copy := self.folder / "old", ignore_errors=True)
        return shutil.copytree(self.nodes[index].folder, copy, ignore=shutil.ignore_patterns("drafts"))

    def swap_disk(self, index: int, copy: Path | None) -> None:
        shutil.rmtree(self.nodes[index].folder)
        if copy:
            shutil.copytree(copy, self.nodes[index].folder)

    async def _run(self, node: StoreNode, started: asyncio.Event, stop: asyncio.Event) -> None:
        node.folder.mkdir(exist_ok=True)
        callers: set[asyncio.Task] = set()
        async with AsyncExitStack() as stack:
            blobs = await stack.enter_async_context(running_blob_node(node))

            def accept(reader, writer):
                callers.add(task := asyncio.create_task(blobs.serve(reader, writer)))
                task.add_done_callback(lambda _: writer.transport.abort())
                if stop.is_set():
                    task.cancel()

            tls = tls_context(node.credentials_folder, listening=True)
            server = await asyncio.start_server(accept, "127.0.0.1", node.address.port, ssl=tls)
            started.set()
            await stop.wait()
            server.close()
            for task in callers:
                task.cancel()
            await asyncio.gather(*callers, return_exceptions=True)
        await asyncio.sleep(0.05)  # for a write that a thread has begun


@asynccontextmanager
async def running_blob_nodes(folder: Path, **settings) -> AsyncIterator[BlobNodes]:
    with ExitStack() as claims:
        nodes = BlobNodes(folder, claims, **settings)
        try:
            await nodes.start(*NODES)
            yield nodes
        finally:
            await asyncio.gather(*(client.close() for client in nodes.clients))
            await nodes.stop(*nodes._running)


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.02)
