"""Serves the live page. It can only be read, and the fleet is walked at most once a second, however many look."""

import asyncio
import hmac
import ipaddress
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import NamedTuple

from aiohttp import web
from aiohttp.typedefs import Handler

from fleettune.errors import UserError
from fleettune.ops.console import charts, tables
from fleettune.ops.console.morning import Morning, morning_of
from fleettune.ops.console.overview import Overview, overview
from fleettune.ops.console.pages import render
from fleettune.ops.console.report import write_night
from fleettune.ops.console.tonight import Tonight
from fleettune.ops.console.watch import Watch
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_device, explain_update
from fleettune.ops.status.progress import Progress, progress
from fleettune.ops.status.stages import STAGES
from fleettune.ops.status.trends import Trend

FRESH_S = 1.0
REST_TIMES = 4
"""Looks at the fleet are at least so many times as far apart as one takes, so that the ledger is still followed."""
COOKIE = "fleettune"

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


def is_loopback(host: str | None) -> bool:
    try:
        return ipaddress.ip_address(host or "").is_loopback
    except ValueError:
        return host == "localhost"


class _Look(NamedTuple):
    """All that the pages show of the ledger at one moment."""

    progress: Progress
    morning: Morning
    trend: Trend

    @classmethod
    def at(cls, digest: Digest, now: float, close_at_share: float) -> "_Look":
        seen = progress(digest, now, close_at_share)
        return cls(seen, morning_of(digest.state, seen.clusters), digest.trends.nights[seen.round])


class Dashboard:
    def __init__(self, watch: Watch, digest: Digest, tonight: Tonight, reports: Path, token: str | None) -> None:
        self._watch, self._digest, self._tonight = watch, digest, tonight
        self._reports, self._token = reports, token
        self._reported = 0
        self._looking = asyncio.Lock()
        self._latest_look: _Look | None = None
        self._look_is_stale_at = -math.inf

    async def write_report(self) -> Path | None:
        """Writes a night's report, once it has been reviewed. Returns the folder if it wrote one."""
        state = self._digest.state
        if not (state.reviewed and self._tonight.is_whole) or self._reported == state.round.number:
            return None
        read, self._reported = self._tonight.as_nights(state), state.round.number
        return await asyncio.to_thread(lambda: write_night(self._reports, read(), self._reported))

    @asynccontextmanager
    async def serving(self, host: str, port: int) -> AsyncIterator[int]:
        """Yields the port, for when 0 was asked for."""
        app = web.Application(middlewares=[self._guard])
        routes = {"/": self._page, "/panels": self._live, "/explain": self._explain, "/live.js": self._script}
        routes |= {"/nights": self._nights, "/devices": self._devices, "/groups": self._groups, "/report": self._report}
        app.add_routes(web.get(path, handler) for path, handler in routes.items())
        await (runner := web.AppRunner(app, access_log=None)).setup()
        try:
            try:
                await web.TCPSite(runner, host, port).start()
            except OSError as error:
                raise UserError(f"Cannot listen on {host}:{port} ({error.strerror}): choose another --port.") from None
            yield runner.addresses[0][1]
        finally:
            await runner.cleanup()

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if self._token is None:
            # Any web page can point a name of its own at 127.0.0.1, but it cannot hide that name.
            if not is_loopback(request.url.host):
                raise web.HTTPForbidden(text="Without a token, this dashboard answers only to localhost.")
        elif self._is_token(request.query.get("token", "")):
            onward = web.HTTPFound("/", headers=_HEADERS)
            onward.set_cookie(COOKIE, self._token, httponly=True, samesite="Lax")
            raise onward
        elif not self._is_token(request.cookies.get(COOKIE, "")):
            raise web.HTTPUnauthorized(text="Open the address that fleettune dashboard printed, with its token.")
        response = await handler(request)
        response.headers.update(_HEADERS)
        return response

    def _is_token(self, given: str) -> bool:
        return hmac.compare_digest(given.encode(errors="replace"), (self._token or "").encode())

    async def _page(self, request: web.Request) -> web.Response:
        return web.Response(text=render("dashboard.html", panels=await self._draw()), content_type="text/html")

    async def _live(self, request: web.Request) -> web.Response:
        return web.Response(text=await self._draw(), content_type="text/html")

    async def _nights(self, request: web.Request) -> web.Response:
        rows = tables.night_rows(state := self._digest.state, self._reports)
        return web.Response(text=render("nights.html", state.title, rows=rows), content_type="text/html")

    async def _devices(self, request: web.Request) -> web.Response:
        fleet, state = (await self._look()).morning.fleet, self._digest.state
        asked = tables.DeviceQuery(*(request.query.get(name, "").strip() for name in tables.DeviceQuery._fields))
        if asked.order not in tables.ORDERS:
            raise web.HTTPBadRequest(text="The devices can be in order of `bytes`, or of what they have left.")
        page = tables.device_page(state, fleet, self._watch.now(state), asked, _number(request, "first"))
        html = render("devices.html", state.title, page=page, asked=asked, stages=STAGES, orders=tables.ORDERS)
        return web.Response(text=html, content_type="text/html")

    async def _groups(self, request: web.Request) -> web.Response:
        fleet = (await self._look()).morning.fleet
        column = "kind" if request.query.get("by") == "kind" else "depot"
        page = tables.Page.of(fleet.by_kind if column == "kind" else fleet.by_depot, _number(request, "first"))
        html = render("groups.html", page=page, column=column, has_releases=bool(fleet.by_task))
        return web.Response(text=html, content_type="text/html")

    async def _report(self, request: web.Request) -> web.Response:
        path = tables.report_folder(self._reports, _number(request, "night")) / "report.html"
        if not path.exists():
            raise web.HTTPNotFound(text="There is no report of that night: one is written when a night has ended.")
        return web.Response(body=path.read_bytes(), content_type="text/html")

    async def _script(self, request: web.Request) -> web.Response:
        return web.Response(text=render("live.js"), content_type="text/javascript")

    async def _explain(self, request: web.Request) -> web.Response:
        name = request.query.get("name", "").strip()[:100]
        is_update = name not in self._digest.state.devices and name.removeprefix("u").isdecimal()
        now = self._watch.now(self._digest.state)
        try:
            sentences = (explain_update if is_update else explain_device)(self._digest, now, name).sentences
        except UserError as error:
            sentences = [str(error)]
        return web.Response(text=" ".join(sentences))

    async def _look(self) -> _Look:
        """A look at a large fleet takes seconds, so it is taken on another thread, and shared for a while."""
        async with self._looking:
            if self._latest_look is None or time.monotonic() > self._look_is_stale_at:
                started, digest = time.monotonic(), self._digest.steady_copy()
                now, share = self._watch.now(digest.state), self._watch.deployment.coordinator.close_at_share
                self._latest_look = await asyncio.to_thread(_Look.at, digest, now, share)
                self._look_is_stale_at = started + max(FRESH_S, REST_TIMES * (time.monotonic() - started))
            return self._latest_look

    async def _draw(self) -> str:
        look, state = await self._look(), self._digest.state
        view = overview(look.progress, self._watch)
        plots = _plots(view, look.trend) | {"held_out": charts.held_out_plot(state)}
        return render("live.html", state.title, view=view, trend=look.trend, plots=plots, morning=look.morning)


def _number(request: web.Request, name: str) -> int:
    digits = request.query.get(name, "")[:12]
    return int(digits) if digits.isdecimal() else 0


def _plots(view: Overview, trend: Trend) -> dict[str, charts.Plot]:
    total, forecast = view.examples_saved + view.examples_left, None
    if view.ends_in_s and view.examples_per_s:
        by_then = min(total, trend.merged[-1][1] + view.examples_per_s * view.ends_in_s)
        forecast = view.elapsed_s + view.ends_in_s, by_then
    return charts.night_plots(trend, view.elapsed_s, total, forecast=forecast)
