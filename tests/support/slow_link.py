"""Relays whose connections all share one slow link."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, suppress


@asynccontextmanager
async def slow_link(ways: dict[int, int], bytes_per_s: float) -> AsyncIterator[None]:
    """`ways` gives each port to listen on, and the port that it leads to. The rate holds in each direction."""
    due, carriers = {"up": 0.0, "down": 0.0}, set()

    async def pump(reader, writer, way):
        try:
            while data := await reader.read(1 << 12):
                due[way] = max(due[way], time.monotonic() - 0.05) + len(data) / bytes_per_s
                await asyncio.sleep(due[way] - time.monotonic())
                writer.write(data)
                await writer.drain()
        finally:
            writer.close()

    async def carry(port, reader, writer):
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                pump(reader, far_writer, "up"), pump(far_reader, writer, "down"), return_exceptions=True
            )
        writer.close()

    with ExitStack() as stack:
        for near, far in ways.items():

            def accept(*ends, port=far):
                carriers.add(asyncio.create_task(carry(port, *ends)))

            stack.callback((await asyncio.start_server(accept, "127.0.0.1", near)).close)
        try:
            yield
        finally:
            for carrier in carriers:
                carrier.cancel()
            await asyncio.gather(*carriers, return_exceptions=True)
