"""Carries a step down a tree of split servers, and their sums back up, over gRPC with mutual TLS.

The tree is drawn anew in each step from the list of workers, so there is no membership to agree on. A worker that does
not answer is left out, and the next in its branch takes its place. If it was another worker that could not
reach it, those above call it themselves for a while, since the fault may lie with the one that called.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from itertools import groupby
from typing import Any

import grpc
import msgspec
from msgspec.structs import replace

from fleettune.wire.door import Door
from fleettune.wire.identity import Credentials, dns_name, role_and_name
from fleettune.wire.serving import listening
from fleettune.wire.steps import Step, Sum, Worker

log = logging.getLogger(__name__)

FAN_OUT = 8
SILENCE_MS = 2000
"""A worker is pinged after so long, and given up after twice as long again. It answers pings while it computes."""
HUNG_S = 1800.0
"""A last resort, far beyond any step's length: a worker whose computing has stopped leaves the step by itself."""
CUT_OFF_S = 5.0
IDLE_S = 30.0
DIRECT_S = 300.0
MAX_STRANGERS = 128
"""Connections that have yet to call a step."""
_SERVICE, _METHOD = "fleettune.Worker", "Step"
_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.keepalive_time_ms", SILENCE_MS),
    ("grpc.keepalive_timeout_ms", 2 * SILENCE_MS),
    ("grpc.http2.ping_timeout_ms", 2 * SILENCE_MS),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.http2.max_ping_strikes", 0),
]
_DIALLING = [
    ("grpc.ssl_target_name_override", dns_name("split")),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.min_reconnect_backoff_ms", SILENCE_MS),  # gRPC's limit on a handshake
    ("grpc.max_reconnect_backoff_ms", SILENCE_MS),
]


def branches(workers: list[Worker]) -> list[list[Worker]]:
    """Parts the workers by the leading digit in which their places differ, in base `FAN_OUT`.

    So neighbours sum among themselves first, and a worker that comes or goes changes few others' connections.
    """
    span = 1
    while workers and workers[0].place // (span * FAN_OUT) != workers[-1].place // (span * FAN_OUT):
        span *= FAN_OUT
    return [list(branch) for _, branch in groupby(workers, lambda worker: worker.place // span)]


class Tree:
    """One server's connections to the workers below it."""

    def __init__(self, credentials: Credentials, route: Callable[[str], str] = str) -> None:
        self._tls = grpc.ssl_channel_credentials(
            credentials.servers_ca_pem, credentials.key_pem, credentials.certificate_pem
        )
        self._route = route
        self._channels: dict[str, grpc.aio.Channel] = {}
        self._calls: Counter[str] = Counter()
        self._used_at: dict[str, float] = {}
        self._direct_until: dict[str, float] = {}
        self._failing: tuple[float, float] | None = None
        """The first and the last call to fail since one was answered."""

    @property
    def is_cut_off(self) -> bool:
        """It has been calling for some seconds, and no worker at all has answered."""
        first, last = self._failing or (0.0, 0.0)
        return last - first > CUT_OFF_S > time.monotonic() - last

    async def gather(self, step: Step, workers: list[Worker]) -> list[Sum]:
        await self._close_idle()
        now = time.monotonic()
        direct = self._direct_until = {name: until for name, until in self._direct_until.items() if until > now}
        apart = [[each] for each in workers if each.name in direct]
        parts = branches([each for each in workers if each.name not in direct]) + apart
        return await asyncio.gather(*(self._branch(step, branch) for branch in parts))

    async def _branch(self, step: Step, workers: list[Worker]) -> Sum:
        """After a failure that took time the whole branch sits this step out, since its neighbours may be gone too."""
        timeout_s, started = HUNG_S + step.window_s + 2 * step.patience_s, time.monotonic()
        unreached: list[str] = []
        for first, worker in enumerate(workers):
            request = msgspec.msgpack.encode(replace(step, workers=workers[first:]))
            try:
                with self._channel(worker.address) as channel:
                    call: Any = channel.unary_unary(f"/{_SERVICE}/{_METHOD}")
                    reply, self._failing = await call(request, timeout=timeout_s), None
                total = msgspec.msgpack.decode(reply, type=Sum)
                self._direct_until |= dict.fromkeys(total.unreached, time.monotonic() + DIRECT_S)
                return replace(total, unreached=unreached + total.unreached)
            except grpc.aio.AioRpcError as error:
                log.debug("step %d of %s goes on without %s: %s", step.number, step.cluster, worker.name, error.code())
            unreached.append(worker.name)
            now = time.monotonic()
            self._failing = self._failing[0] if self._failing and now < self._failing[1] + CUT_OFF_S else now, now
            if now > started + SILENCE_MS / 2000:
                break
        return Sum(unreached=unreached)

    @contextmanager
    def _channel(self, address: str) -> Iterator[grpc.aio.Channel]:
        if address not in self._channels:
            self._channels[address] = grpc.aio.secure_channel(self._route(address), self._tls, _OPTIONS + _DIALLING)
        self._calls[address] += 1
        try:
            yield self._channels[address]
        finally:
            self._calls[address] -= 1
            self._used_at[address] = time.monotonic()

    async def _close_idle(self) -> None:
        now = time.monotonic()
        idle = [each for each in self._channels if not self._calls[each] and now > self._used_at[each] + IDLE_S]
        for channel in [self._channels.pop(address) for address in idle]:
            await channel.close()


@asynccontextmanager
async def serving_steps(
    listen: str, credentials: Credentials, work: Callable[[Step], Awaitable[Sum]]
) -> AsyncIterator[None]:
    """Takes calls only from aggregators and split servers."""
    door = Door(MAX_STRANGERS)

    async def answer(request: bytes, context: Any) -> bytes:
        role, _ = role_and_name(context.auth_context()["x509_common_name"][0].decode())
        if role not in ("aggregator", "split"):
            await context.abort(grpc.StatusCode.PERMISSION_DENIED, f"a {role} may not call a step")
        door.trust(context.peer())
        return msgspec.msgpack.encode(await work(msgspec.msgpack.decode(request, type=Step)))

    server = grpc.aio.server(options=_OPTIONS)
    method: Any = grpc.unary_unary_rpc_method_handler(answer)
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(_SERVICE, {_METHOD: method})])
    own = [(credentials.key_pem, credentials.certificate_pem)]
    async with listening(server, listen, grpc.ssl_server_credentials(own, credentials.servers_ca_pem, True), door):
        yield
