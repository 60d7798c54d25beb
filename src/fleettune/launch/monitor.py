"""A server's /health and /metrics. They are answered on its event loop, so a server that hangs fails its check."""

import asyncio
import json
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass, field

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, REGISTRY, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric

from fleettune.errors import UserError
from fleettune.launch.cluster import Server

_PATIENCE_S = 5
_FRESH_S = 0.5
_LONGEST_REQUEST = 4096


@dataclass
class Reading:
    trouble: str | None = None
    metrics: list[Metric] = field(default_factory=list)

    def gauge(self, name: str, meaning: str, value: float) -> None:
        self.metrics.append(GaugeMetricFamily(f"fleettune_{name}", meaning, value))

    def gauges(self, name: str, meaning: str, label: str, values: dict[str, float]) -> None:
        self.metrics.append(family := GaugeMetricFamily(f"fleettune_{name}", meaning, labels=[label]))
        for key, value in values.items():
            family.add_metric([key], value)

    def collect(self) -> Iterable[Metric]:
        healthy = GaugeMetricFamily("fleettune_healthy", "1 if /health says so.", self.trouble is None)
        return [healthy, *self.metrics, *REGISTRY.collect()]


class Monitor:
    """Nothing is measured until somebody asks, and however many do, at most twice a second."""

    def __init__(self, server: Server) -> None:
        self.examine: Callable[[], Awaitable[Reading]] | None = None
        self._server = server
        self._reading, self._read_at = Reading("it is waiting for the store"), 0.0
        self._one_at_a_time = asyncio.Lock()

    @asynccontextmanager
    async def listening(self) -> AsyncIterator[None]:
        host, port = self._server.listen_host, self._server.monitor_port
        try:
            listener = await asyncio.start_server(self._answer, host, port, limit=_LONGEST_REQUEST)
        except OSError:
            raise UserError(
                f"Cannot listen on {host}:{port}: stop what is using that port, or choose another."
            ) from None
        with closing(listener):
            yield

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # aiohttp would do this too, for a fifth more memory in every server.
        with closing(writer), suppress(OSError, EOFError, asyncio.LimitOverrunError):
            request = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), _PATIENCE_S)
            status, kind, body = await self._page(request)
            head = f"HTTP/1.0 {status}\r\nContent-Type: {kind}\r\nContent-Length: {len(body)}\r\n\r\n"
            writer.write(head.encode() + body)

    async def _page(self, request: bytes) -> tuple[str, str, bytes]:
        if request.startswith(b"GET /metrics "):
            return "200 OK", CONTENT_TYPE_PLAIN_0_0_4, generate_latest(await self._read())
        if request.startswith(b"GET /health "):
            trouble = (await self._read()).trouble
            body = json.dumps({"name": self._server.name, "pid": os.getpid(), "trouble": trouble}) + "\n"
            return "503 Service Unavailable" if trouble else "200 OK", "application/json", body.encode()
        return "404 Not Found", "text/plain", b"There are /health and /metrics.\n"

    async def _read(self) -> Reading:
        async with self._one_at_a_time:
            if self.examine and time.monotonic() > self._read_at + _FRESH_S:
                self._reading, self._read_at = await self.examine(), time.monotonic()
        return self._reading
