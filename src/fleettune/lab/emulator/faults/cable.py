"""All of one server's connections, relayed so that they can be cut."""

import asyncio
import random
import socket
from contextlib import ExitStack, suppress

from fleettune.ops.launch.deployment import LOOPBACK, Deployment, Server
from fleettune.ops.launch.serve import Wiring
from fleettune.store.layout import Address

BEHIND_RELAY = 600
"""A relayed server listens this far above its port, and the relay takes its place."""


class Cable:
    """A direction that is cut passes nothing and closes nothing, as in a real partition."""

    def __init__(self) -> None:
        self._inwards, self._outwards = asyncio.Event(), asyncio.Event()
        self._listeners: list[asyncio.Server] = []
        self._connections: set[asyncio.Task[None]] = set()
        self.heal()

    def cut(self, direction: str) -> None:
        if direction != "out":
            self._inwards.clear()
        if direction != "in":
            self._outwards.clear()

    def heal(self) -> None:
        self._inwards.set()
        self._outwards.set()

    async def plug_in(self, deployment: Deployment, server: Server) -> Wiring:
        """How the server must listen and dial for all its traffic to pass through here."""
        port = server.port + BEHIND_RELAY
        own_host = LOOPBACK if server.listen_host == "0.0.0.0" else server.listen_host
        peer_offsets = [server.peer_port - server.port] if server.role == "split" else []
        for offset in (*range(server.ports), *peer_offsets):
            listener = socket.create_server((server.listen_host, server.port + offset))
            await self._relay(listener, Address(own_host, port + offset), self._inwards, self._outwards)
        store = [[await self._towards(node) for node in group] for group in deployment.store_groups]
        peers = deployment.of_role("split") if server.role in ("split", "aggregator") else []
        return Wiring(port, store, {peer.peer_address: await self._towards_peer(peer) for peer in peers})

    async def close(self) -> None:
        for listener in self._listeners:
            listener.close()
        for connection in self._connections:
            connection.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    async def _towards(self, node: Server) -> str:
        listeners = _listeners_in_a_row(node.ports)
        for offset, listener in enumerate(listeners):
            await self._relay(listener, Address(node.host, node.port + offset), self._outwards, self._inwards)
        return f"{LOOPBACK}:{listeners[0].getsockname()[1]}"

    async def _towards_peer(self, peer: Server) -> str:
        listener = socket.create_server((LOOPBACK, 0))
        await self._relay(listener, Address(peer.host, peer.peer_port), self._outwards, self._inwards)
        return f"{LOOPBACK}:{listener.getsockname()[1]}"

    async def _relay(self, listener: socket.socket, target: Address, there: asyncio.Event, back: asyncio.Event) -> None:
        async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                with suppress(OSError):
                    await there.wait()
                    far_reader, far_writer = await asyncio.open_connection(target.host, target.port)
                    await asyncio.gather(_pump(reader, far_writer, there), _pump(far_reader, writer, back))
            finally:
                writer.close()

        def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self._connections.add(task := asyncio.create_task(carry(reader, writer)))
            task.add_done_callback(self._connections.discard)

        self._listeners.append(await asyncio.start_server(accept, sock=listener, backlog=socket.SOMAXCONN))


async def _pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_whole: asyncio.Event) -> None:
    try:
        with suppress(OSError, RuntimeError):  # uvloop raises the second for a write after the close
            while data := await reader.read(1 << 18):
                await is_whole.wait()
                writer.write(data)
                await writer.drain()
        await is_whole.wait()
    finally:
        writer.close()


def _listeners_in_a_row(count: int) -> list[socket.socket]:
    while True:
        first = random.SystemRandom().randrange(20_000, 32_000)
        with suppress(OSError), ExitStack() as bound:
            listeners = [bound.enter_context(socket.create_server((LOOPBACK, first + n))) for n in range(count)]
            bound.pop_all()
            return listeners
