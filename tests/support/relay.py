"""A TCP relay that can be cut, so that a test can partition processes without root."""

import asyncio
from contextlib import suppress


class Relay:
    """While cut it passes nothing and closes nothing, as a real partition does."""

    def __init__(self, port: int, target_port: int) -> None:
        self._port, self._target_port = port, target_port
        self.delay_s = 0.0  # each way, and up to twice that behind other data
        self._is_whole = asyncio.Event()
        self._is_whole.set()
        self._connections: set[asyncio.Task] = set()

    async def start(self) -> None:
        self._server = await asyncio.start_server(self._accept, "127.0.0.1", self._port)

    def cut(self) -> None:
        self._is_whole.clear()

    def heal(self, dropping: bool = False) -> None:
        """With `dropping`, the connections that were cut are reset, and what they held back is never delivered."""
        if dropping and not self._is_whole.is_set():
            for connection in self._connections:
                connection.cancel()
        self._is_whole.set()

    async def close(self) -> None:
        self._server.close()
        for connection in self._connections:
            connection.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    def _accept(self, reader, writer) -> None:
        self._connections.add(task := asyncio.create_task(self._carry(reader, writer)))
        task.add_done_callback(self._connections.discard)

    async def _carry(self, reader, writer) -> None:
        try:
            with suppress(OSError):
                await self._is_whole.wait()
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
                await asyncio.gather(self._pump(reader, target_writer), self._pump(target_reader, writer))
        finally:
            writer.close()

    async def _pump(self, reader, writer) -> None:
        try:
            with suppress(OSError):
                while data := await reader.read(1 << 18):
                    if self.delay_s:
                        await asyncio.sleep(self.delay_s)
                    await self._is_whole.wait()
                    writer.write(data)
                    await writer.drain()
            await self._is_whole.wait()
        finally:
            writer.close()
