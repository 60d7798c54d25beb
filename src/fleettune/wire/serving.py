"""The answering end: a gRPC server that knows who is calling before it reads what they send."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from typing import Any, NamedTuple

import grpc
from google.protobuf.message import DecodeError

from fleettune.wire import meters
from fleettune.wire.answering import answering_lines
from fleettune.wire.caller import identify
from fleettune.wire.calls import SLOWEST_BYTES_PER_S, UPLOADS, Call
from fleettune.wire.door import Door
from fleettune.wire.identity import Credentials
from fleettune.wire.lobby import ROOM
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain
from fleettune.wire.streams import Terms

log = logging.getLogger(__name__)
# gRPC logs a traceback for each caller that hangs up with its reply half sent, which any device can do at will.
logging.getLogger("grpc._cython.cygrpc").addFilter(lambda record: "ExecuteBatchError" not in str(record.msg))

Handler = Callable[[str, Any], Awaitable[Any]]
"""Takes the calling device's name and its request, and returns the reply."""
Handlers = Mapping[Call, Handler]
Answerers = Mapping[Call, Callable[..., Awaitable[bytes]]]

Admission = Callable[[str, Call], AbstractAsyncContextManager[object]]
"""Entered before a request is read and left after it is answered. It may wait, refuse or say "try again"."""

CALLS_AT_ONCE = 4
"""The most calls of one device. It makes one at a time, but the server may not know that it gave up the last."""
UNREAD_BYTES = 128 << 10
"""How much a caller may send ahead of its admission."""
MAX_STRANGERS = 256
STRANGER_S = 10
_reading: dict[asyncio.Task[Any] | None, asyncio.Timeout] = {}
"""The calls whose requests have yet to arrive whole."""
YOUNG_S = 60.0
"""An older connection has no claim to its place between calls, so calling again and again does not keep one."""


class Limits(NamedTuple):
    request_bytes: int
    read_s: float
    """The time for a request to arrive, once it is admitted."""
    connections: int
    """Any more wait before their handshake, and are soon closed, so that a flood costs little memory."""
    idle_s: float
    """The time before a connection with no call is closed."""
    lobby: int = ROOM
    handshakes: float = math.inf
    """The most that are begun and not yet answered."""


@asynccontextmanager
async def serving(
    listen: str,
    credentials: Credentials,
    handlers: Handlers,
    limits: Limits,
    admit: Admission = lambda device, call: nullcontext(),
    has_business: Callable[[str], bool] = lambda device: False,
    may_be_proxied: bool = True,
    free: Callable[[], int] | None = None,
) -> AsyncIterator[Door]:
    """Answers devices. A split server does without grpcio, since its work is mostly to move large messages."""
    calling: dict[str, set[asyncio.Task[Any]]] = {}

    def admit_few(device: str, call: Call) -> AbstractAsyncContextManager[object]:
        """A call counts until gRPC has sent its reply, or a device that never read one could pile them up.

        One too many ends those that are still being read: their connections may have broken without a word.
        """
        if len(own := calling.setdefault(device, set())) >= CALLS_AT_ONCE:
            for each in own:
                if (patience := _reading.get(each)) and not patience.expired():
                    patience.reschedule(0)
            raise TryAgain("this device has too many calls at once")
        task = asyncio.current_task()
        assert task is not None
        own.add(task)
        task.add_done_callback(lambda _: end_call(device, task))
        return admit(device, call)

    def end_call(device: str, task: asyncio.Task[Any]) -> None:
        calling[device].remove(task)
        if not calling[device]:
            del calling[device]

    door = Door(
        places=limits.connections,
        has_business=has_business,
        lobby=limits.lobby,
        may_be_proxied=may_be_proxied,
        knock=credentials.knock,
        free=free,
        handshakes=limits.handshakes,
    )
    answerers = {call: _answerer(call, handler, admit_few, limits, door) for call, handler in handlers.items()}
    start = _started_on_the_loop if credentials.role == "split" else _started_in_grpcio
    async with start(listen, credentials, answerers, limits, door):
        yield door


def _started_on_the_loop(
    listen: str, credentials: Credentials, answerers: Answerers, limits: Limits, door: Door
) -> AbstractAsyncContextManager[None]:
    terms = Terms(
        answerers={call.path: answerer for call, answerer in answerers.items()},
        request_bytes=limits.request_bytes,
        unread_bytes=UNREAD_BYTES,
        streams=CALLS_AT_ONCE,
        idle_s=limits.idle_s,
    )
    return answering_lines(listen, credentials, terms, door)


def _started_in_grpcio(
    listen: str, credentials: Credentials, answerers: Answerers, limits: Limits, door: Door
) -> AbstractAsyncContextManager[None]:
    server = grpc.aio.server(
        options=[
            ("grpc.max_receive_message_length", limits.request_bytes),
            ("grpc.compression_enabled_algorithms_bitset", 1),
            ("grpc.max_concurrent_streams", CALLS_AT_ONCE),
            ("grpc.max_connection_idle_ms", round(limits.idle_s * 1000)),
            ("grpc.server_handshake_timeout_ms", 30_000),
            ("grpc.server.max_pending_requests", 50_000),
            ("grpc.server.max_pending_requests_hard_limit", 60_000),
            ("grpc.http2.bdp_probe", 0),
            ("grpc.http2.lookahead_bytes", UNREAD_BYTES),
            ("grpc.http2.min_ping_interval_without_data_ms", 1000),  # a waiting device asks for a sign of life
        ]
    )
    tls = grpc.ssl_server_credentials(
        [(credentials.key_pem, credentials.certificate_pem)], credentials.devices_ca_pem, require_client_auth=True
    )
    return _started(server, listen, tls, answerers, door)


@asynccontextmanager
async def serving_strangers(
    listen: str, credentials: Credentials, handlers: Handlers, may_be_proxied: bool = True
) -> AsyncIterator[None]:
    """Serves callers with no certificate, with tight limits on connections, time and request size. Their name is
    empty."""
    limits = Limits(request_bytes=512, read_s=STRANGER_S, connections=MAX_STRANGERS, idle_s=0, lobby=MAX_STRANGERS)
    server = grpc.aio.server(
        options=[
            ("grpc.max_receive_message_length", limits.request_bytes),
            ("grpc.compression_enabled_algorithms_bitset", 1),
            ("grpc.max_concurrent_streams", 1),
            ("grpc.server_handshake_timeout_ms", STRANGER_S * 1000),
            ("grpc.max_connection_age_ms", STRANGER_S * 1000),
            ("grpc.max_connection_age_grace_ms", STRANGER_S * 1000),
            ("grpc.http2.bdp_probe", 0),
            ("grpc.http2.lookahead_bytes", 1024),
        ]
    )
    tls = grpc.ssl_server_credentials([(credentials.key_pem, credentials.certificate_pem)])
    door = Door(limits.connections, lobby=limits.lobby, may_be_proxied=may_be_proxied)
    answerers = {
        call: _answerer(call, handler, lambda device, call: nullcontext(), limits, door)
        for call, handler in handlers.items()
    }
    async with _started(server, listen, tls, answerers, door):
        yield


@asynccontextmanager
async def _started(
    server: grpc.aio.Server, listen: str, tls: grpc.ServerCredentials, answerers: Answerers, door: Door
) -> AsyncIterator[None]:
    for call, answerer in answerers.items():
        # On the wire a stream of one request is a unary call. Served as a stream, it is read only when asked for.
        method: Any = grpc.stream_unary_rpc_method_handler(answerer)
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(call.service, {call.name: method})])
    async with listening(server, listen, tls, door):
        yield


@asynccontextmanager
async def listening(
    server: grpc.aio.Server, listen: str, tls: grpc.ServerCredentials, door: Door
) -> AsyncIterator[None]:
    server.add_secure_port(f"unix-abstract:{door.inside}", tls)
    await server.start()
    try:
        with door.open(listen):
            yield
    finally:
        try:
            await server.stop(grace=2)
        finally:
            door.close()


def _answerer(
    call: Call, handler: Handler, admit: Admission, limits: Limits, door: Door
) -> Callable[..., Awaitable[bytes]]:
    meter = meters.CallMeter(call)

    async def answer(_requests: object, context: Any) -> bytes:
        started = time.perf_counter()
        device = identify(context.auth_context(), context.invocation_metadata)
        guest = door.guest(context.peer(), device)
        try:
            # Any device may hold back a short request, but only one with a slot or an update is waited for at length.
            with guest.being_served() if call in UPLOADS else nullcontext():
                async with admit(device, call):
                    request = _parse(call, await _read(context, limits.read_s), meter)
                    with guest.being_served():
                        data = (await handler(device, request)).SerializeToString()
            now = time.monotonic()
            idle_s = limits.idle_s if now < guest.came_at + YOUNG_S else 0
            guest.kept_until = now + idle_s + len(data) / SLOWEST_BYTES_PER_S
            meter.bytes_out.inc(len(data))
            meter.seconds.observe(time.perf_counter() - started)
            return data
        except Refused as refusal:
            meters.refusals[refusal.reason.value] += 1
            log.debug("refused %s from %s: %s", call.name, device, refusal)
            context.set_code(grpc.StatusCode.FAILED_PRECONDITION)
            context.set_details(str(refusal))
        except TryAgain as delay:
            meter.delays.inc()
            context.set_code(
                grpc.StatusCode.RESOURCE_EXHAUSTED if isinstance(delay, Crowded) else grpc.StatusCode.UNAVAILABLE
            )
            context.set_details(str(delay))
        return b""

    return answer


async def _read(context: Any, read_s: float) -> object:
    try:
        async with asyncio.timeout(read_s) as patience:
            _reading[asyncio.current_task()] = patience
            return await context.read()
    except TimeoutError:
        raise TryAgain("the request was too long in arriving") from None
    finally:
        _reading.pop(asyncio.current_task(), None)


def _parse(call: Call, data: object, meter: meters.CallMeter) -> Any:
    if not isinstance(data, bytes):
        raise TryAgain("the request did not arrive whole")
    meter.bytes_in.inc(len(data))
    try:
        return call.request.FromString(data)
    except (DecodeError, UnicodeDecodeError):
        raise Refused(Reason.MALFORMED, f"not a {call.request.__name__}") from None
