"""A server's /health and /metrics. They are answered on its event loop, so a server that hangs fails its check."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, REGISTRY, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Server

_IDLE_S = 75
_FRESH_S = 0.5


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
        host, port, site = self._server.listen_host, self._server.monitor_port, web.Application()
        site.add_routes([web.get("/health", self._health), web.get("/metrics", self._metrics)])
        runner = web.AppRunner(site, access_log=None, keepalive_timeout=_IDLE_S, shutdown_timeout=_FRESH_S)
        await runner.setup()
        try:
            await web.TCPSite(runner, host, port).start()
        except OSError:
            raise UserError(f"Cannot listen on {host}:{port}: stop what is using it, or choose another port.") from None
        try:
            yield
        finally:
            await runner.cleanup()

    async def _health(self, _: web.Request) -> web.Response:
        trouble = (await self._read()).trouble
        answer = {"name": self._server.name, "pid": os.getpid(), "trouble": trouble}
        answer |= {"cores": self._server.cores, "worker": self._server.worker} if self._server.role == "split" else {}
        return web.json_response(answer, status=503 if trouble else 200)

    async def _metrics(self, _: web.Request) -> web.Response:
        return web.Response(
            body=generate_latest(await self._read()), headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4}
        )

    async def _read(self) -> Reading:
        """A reading is dated from its start, since one that waited long for the store is already stale."""
        asked_at = time.monotonic()
        async with self._one_at_a_time:
            if self.examine and asked_at > self._read_at + _FRESH_S:
                self._read_at, self._reading = time.monotonic(), await self.examine()
        return self._reading
