"""Carries a step down a tree of split servers, and their sums back up, over gRPC with mutual TLS.

The tree is drawn anew in each step from the list of workers, so there is no membership to agree on. A worker that does
not answer is left out, and the next in its branch takes its place. If it was another worker that could not
reach it, those above call it themselves for a while, since the fault may lie with the one that called.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from typing import Any

import grpc
import msgspec
from msgspec.structs import replace

from fleettune.wire.door import Door
from fleettune.wire.identity import Credentials, dns_name, role_and_name
from fleettune.wire.serving import listening
from fleettune.wire.steps import AnyOrder, Callee, Outcome, Step

log = logging.getLogger(__name__)

FAN_OUT = 8
BEAT_S, SILENT_BEATS = 1.0, 5
"""A worker sends an empty piece this often while a step arrives or is worked on, and is given up after so many beats
with no piece at all. A ping would not do: it waits behind the weights on a slow link."""
DOUBTED_BEATS = 2
"""So many are enough if its heartbeats have stopped too."""
PIECE_BYTES = 256 << 10
HUNG_S = 3600.0
"""A last resort, far beyond any step's length: a worker whose computing has stopped leaves the step by itself."""
CUT_OFF_S = 5.0
LONGEST_CROSSING_S, LEAST_BYTES_PER_S = 10.0, 2e6
"""A link between two workers is too slow if a sum or the weights take longer to cross it, at a lower rate."""
IDLE_S = 30.0
DIRECT_S = 300.0
MAX_STRANGERS = 128
"""Connections that have yet to call a step."""
_SERVICE, _METHOD = "fleettune.Worker", "Step"
_HANDSHAKE_MS = 2000
_OPTIONS = [("grpc.http2.ping_timeout_ms", int(1000 * HUNG_S))]  # gRPC also pings to size its windows
_NO_ANSWER = grpc.aio.AioRpcError, grpc.aio.InternalError, ConnectionError, TimeoutError, msgspec.DecodeError
_DIALLING = [
    ("grpc.ssl_target_name_override", dns_name("split")),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.min_reconnect_backoff_ms", _HANDSHAKE_MS),
    ("grpc.max_reconnect_backoff_ms", _HANDSHAKE_MS),
    ("grpc.use_local_subchannel_pool", 1),  # or a new channel would take over a silent one's connection
]


def branches(workers: list[Callee]) -> list[list[Callee]]:
    """Parts the workers by the leading digit in which their places differ, in base `FAN_OUT`.

    So neighbours sum among themselves first, and a worker that comes or goes changes few others' connections.
    """
    span = 1
    while workers and workers[0].place // (span * FAN_OUT) != workers[-1].place // (span * FAN_OUT):
        span *= FAN_OUT
    return [list(branch) for _, branch in groupby(workers, lambda worker: worker.place // span)]


def _pieces(data: bytes) -> Iterator[bytes]:
    return (data[start : start + PIECE_BYTES] for start in range(0, len(data), PIECE_BYTES))


async def _timed(call: Awaitable[bytes]) -> tuple[bytes, float]:
    """Returns a call's reply and its time. That is counted in beats, so a stall of the caller's own adds only one."""
    loop, beats = asyncio.get_running_loop(), 0
    timer: asyncio.TimerHandle

    def beat() -> None:
        nonlocal beats, timer
        beats += 1
        timer = loop.call_later(BEAT_S, beat)

    timer = loop.call_later(BEAT_S, beat)
    try:
        return await call, beats * BEAT_S
    finally:
        timer.cancel()


@dataclass(eq=False)
class _Connection:
    channel: grpc.aio.Channel
    is_lost: Callable[[], bool]
    calls: int = 0
    used_at: float = 0.0
    pieces_heard: int = 0
    """On any of its calls, since one may wait behind another."""

    async def call(self, request: bytes, timeout_s: float) -> bytes:
        """Raises `TimeoutError` at silence. It counts beats and not seconds, so a stall of its own costs only one."""
        method: Any = self.channel.stream_stream(f"/{_SERVICE}/{_METHOD}")
        call, pieces = method(_pieces(request), timeout=timeout_s), []

        async def read() -> None:
            async for piece in call:
                pieces.append(piece)
                self.pieces_heard += 1

        reading, heard, silent_beats = asyncio.create_task(read()), self.pieces_heard, 0
        reading.add_done_callback(lambda task: task.cancelled() or task.exception())  # it may fail as this is cancelled
        self.calls += 1
        try:
            while not (await asyncio.wait([reading], timeout=BEAT_S))[0]:
                heard, silent_beats = self.pieces_heard, silent_beats + 1 if heard == self.pieces_heard else 0
                if silent_beats == SILENT_BEATS or (silent_beats >= DOUBTED_BEATS and self.is_lost()):
                    raise TimeoutError("it is silent")
            if reading.cancelled():  # by gRPC
                raise ConnectionError("the call was broken off")
            reading.result()
            return b"".join(pieces)
        finally:
            self.calls, self.used_at = self.calls - 1, time.monotonic()
            reading.cancel()
            call.cancel()


class Tree:
    """One server's connections to the workers below it."""

    def __init__(
        self,
        credentials: Credentials,
        route: Callable[[str], str] = str,
        is_lost: Callable[[str], bool] = lambda address: False,
    ) -> None:
        """`is_lost` is asked about a worker that has fallen silent, and says whether to give it up already."""
        self._tls = grpc.ssl_channel_credentials(
            credentials.servers_ca_pem, credentials.key_pem, credentials.certificate_pem
        )
        self._route, self._is_lost = route, is_lost
        self._connections: dict[str, _Connection] = {}
        self._given_up: set[_Connection] = set()
        self.failed_at: dict[str, float] = {}
        """When each one that did not answer its last call was given up."""
        self._direct_until: dict[str, float] = {}
        self._failing: tuple[float, float] | None = None
        """The first and the last call to fail since one was answered."""

    @property
    def is_cut_off(self) -> bool:
        """It has been calling for some seconds, and no worker at all has answered."""
        first, last = self._failing or (0.0, 0.0)
        return last - first > CUT_OFF_S > time.monotonic() - last

    async def gather(self, step: AnyOrder, workers: list[Callee]) -> list[Outcome]:
        await self._close_idle()
        now = time.monotonic()
        direct = self._direct_until = {name: until for name, until in self._direct_until.items() if until > now}
        apart = [[each] for each in workers if each.name in direct]
        parts = branches([each for each in workers if each.name not in direct]) + apart
        return await asyncio.gather(*(self._branch(step, branch) for branch in parts))

    async def call(self, order: AnyOrder, callees: list[Callee]) -> Outcome | None:
        """Calls the first, which passes the order on to the rest. None if it does not answer."""
        callee, request = callees[0], msgspec.msgpack.encode(replace(order, callees=callees))
        connection = self._connection_to(callee.address)
        try:
            reply, waited_s = await _timed(connection.call(request, HUNG_S))
            outcome = msgspec.msgpack.decode(reply, type=Outcome)
        except _NO_ANSWER as error:
            log.debug("order %d of %s goes on without %s: %s", order.number, order.cluster, callee.name, error)
            if isinstance(error, TimeoutError) and self._connections.get(callee.address) is connection:
                self._given_up.add(self._connections.pop(callee.address))
            now = self.failed_at[callee.name] = time.monotonic()
            self._failing = self._failing[0] if self._failing and now < self._failing[1] + CUT_OFF_S else now, now
            return None
        self._failing = None
        self.failed_at.pop(callee.name, None)
        self.failed_at |= dict.fromkeys(outcome.unreached, time.monotonic())
        self._direct_until |= dict.fromkeys(outcome.unreached, time.monotonic() + DIRECT_S)
        allowed_s = max(LONGEST_CROSSING_S, (len(request) + len(reply)) / LEAST_BYTES_PER_S)
        if order.callees and callee.worker and waited_s - outcome.took_s > allowed_s:
            outcome.slow_links.append((order.callees[0].worker, callee.worker))
        return replace(outcome, took_s=0.0)  # so that an order which is repeated has the same outcome

    async def probe(self, name: str, address: str, *onward: Callee) -> Outcome | None:
        """A roll call of no legs, which it passes on. One that answers is taken out of `failed_at`."""
        callees = [Callee(name, address, []), *onward]
        request = msgspec.msgpack.encode(Step(cluster="", replica=0, number=0, is_roll_call=True, callees=callees))
        with suppress(*_NO_ANSWER):
            outcome = msgspec.msgpack.decode(await self._connection_to(address).call(request, HUNG_S), type=Outcome)
            self.failed_at.pop(name, None)
            return outcome
        return None

    async def _branch(self, order: AnyOrder, callees: list[Callee]) -> Outcome:
        """After a failure that took time the whole branch sits this step out, since its neighbours may be gone too."""
        started, unreached = time.monotonic(), list[str]()
        for first, callee in enumerate(callees):
            if outcome := await self.call(order, callees[first:]):
                return replace(outcome, unreached=unreached + outcome.unreached)
            unreached.append(callee.name)
            if time.monotonic() > started + BEAT_S:
                break
        return Outcome(unreached=unreached)

    def _connection_to(self, address: str) -> _Connection:
        if address not in self._connections:
            channel = grpc.aio.secure_channel(self._route(address), self._tls, _OPTIONS + _DIALLING)
            self._connections[address] = _Connection(channel, partial(self._is_lost, address), used_at=time.monotonic())
        return self._connections[address]

    async def _close_idle(self) -> None:
        since = time.monotonic() - IDLE_S
        idle = [address for address, each in self._connections.items() if not each.calls and each.used_at < since]
        ended = {each for each in self._given_up if not each.calls}
        self._given_up -= ended
        for connection in [*map(self._connections.pop, idle), *ended]:
            await connection.channel.close()


@asynccontextmanager
async def serving_steps(
    listen: str, credentials: Credentials, work: Callable[[AnyOrder], Awaitable[Outcome]]
) -> AsyncIterator[None]:
    """Takes calls only from aggregators and split servers."""
    door = Door(MAX_STRANGERS)

    async def answer(request: AsyncIterator[bytes], context: Any) -> None:
        role, _ = role_and_name(context.auth_context()["x509_common_name"][0].decode())
        if role not in ("aggregator", "split"):
            await context.abort(grpc.StatusCode.PERMISSION_DENIED, f"a {role} may not call a step")
        door.trust(context.peer())
        try:
            await exchange(request, context)
        except (msgspec.DecodeError, grpc.aio.InternalError):
            # If its caller is gone, gRPC is about to cancel it. If not, that caller must not be left waiting.
            await asyncio.sleep(SILENT_BEATS * BEAT_S)
            raise

    async def exchange(request: AsyncIterator[bytes], context: Any) -> None:
        pieces, beat_at = [], time.monotonic() + BEAT_S
        async for piece in request:
            pieces.append(piece)
            if time.monotonic() > beat_at:
                beat_at = time.monotonic() + BEAT_S
                await context.write(b"")
        working = asyncio.ensure_future(work(msgspec.msgpack.decode(b"".join(pieces), type=AnyOrder)))
        pieces.clear()
        try:
            while not (await asyncio.wait([working], timeout=BEAT_S))[0]:
                await context.write(b"")
        finally:
            working.cancel()
        if working.cancelled():  # gRPC would take that error for the caller's own doing, and send no status
            await context.abort(grpc.StatusCode.ABORTED, "the order was broken off")
        for piece in _pieces(msgspec.msgpack.encode(working.result())):
            await context.write(piece)

    server = grpc.aio.server(options=_OPTIONS)
    method: Any = grpc.stream_stream_rpc_method_handler(answer)
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(_SERVICE, {_METHOD: method})])
    own = [(credentials.key_pem, credentials.certificate_pem)]
    async with listening(server, listen, grpc.ssl_server_credentials(own, credentials.servers_ca_pem, True), door):
        yield
