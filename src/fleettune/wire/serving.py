"""The answering end: a gRPC server that knows who is calling before it reads what they send."""

import logging
import math
import ssl
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from typing import Any, NamedTuple

from google.protobuf.message import DecodeError

from fleettune.wire import meters
from fleettune.wire.calls import Call
from fleettune.wire.identity import Credentials
from fleettune.wire.listener import listening
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain
from fleettune.wire.streams import Stream, Streams, Terms

log = logging.getLogger(__name__)

Handler = Callable[[str, Any], Awaitable[Any]]
"""Takes the calling device's name and its request, and returns the reply."""
Handlers = Mapping[Call, Handler]

Admission = Callable[[str, Call], AbstractAsyncContextManager[object]]
"""Entered before a request is read and left after it is answered. It may wait, refuse or say "try again"."""

CALLS_AT_ONCE = 4
"""For each device. It makes one at a time, but the server may not know yet that it has given up the last."""
HANDSHAKE_S = 30
MAX_STRANGERS = 256
STRANGER_S = 10
_UNKNOWN, _RESOURCE_EXHAUSTED, _FAILED_PRECONDITION, _UNIMPLEMENTED, _UNAVAILABLE = 2, 8, 9, 12, 14


class Limits(NamedTuple):
    request_bytes: int
    read_s: float
    """For a request to arrive, once it is admitted."""
    connections: int
    """Any more are closed before their handshake, so that a flood costs no memory."""
    idle_s: float
    """Before a connection with no call is closed."""


def serving(
    listen: str,
    credentials: Credentials,
    handlers: Handlers,
    limits: Limits,
    admit: Admission = lambda device, call: nullcontext(),
) -> AbstractAsyncContextManager[None]:
    tls = _tls_context(credentials)
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.load_verify_locations(cadata=credentials.devices_ca_pem.decode())
    answerer = _Answerer(handlers, admit, limits.read_s, CALLS_AT_ONCE)
    begin = partial(Streams, answerer.answer, Terms(limits.request_bytes, CALLS_AT_ONCE, limits.idle_s))
    return listening(listen, tls, begin, limits.connections, HANDSHAKE_S, life_s=math.inf)


def serving_strangers(listen: str, credentials: Credentials, handlers: Handlers) -> AbstractAsyncContextManager[None]:
    """Serves callers with no certificate, with tight limits on connections, time and request size. Their name is
    empty."""
    answerer = _Answerer(handlers, lambda device, call: nullcontext(), STRANGER_S, MAX_STRANGERS)
    begin = partial(Streams, answerer.answer, Terms(request_bytes=512, streams=1, idle_s=STRANGER_S))
    return listening(listen, _tls_context(credentials), begin, MAX_STRANGERS, STRANGER_S, life_s=2 * STRANGER_S)


def _tls_context(credentials: Credentials) -> ssl.SSLContext:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.minimum_version, tls.num_tickets = ssl.TLSVersion.TLSv1_3, 0
    tls.set_alpn_protocols(["h2"])
    credentials.present_in(tls)
    return tls


class _Answerer:
    def __init__(self, handlers: Handlers, admit: Admission, read_s: float, calls_at_once: int) -> None:
        self._routes = {call.path.encode(): (call, each, meters.CallMeter(call)) for call, each in handlers.items()}
        self._admit, self._read_s, self._calls_at_once = admit, read_s, calls_at_once
        self._calling: Counter[str] = Counter()

    async def answer(self, stream: Stream) -> None:
        if stream.path not in self._routes:
            stream.fail(_UNIMPLEMENTED, "this server has no such call")
            return
        (call, handler, meter), device = self._routes[stream.path], stream.peer.removeprefix("device:")
        # A call counts until its reply has been sent, or a device that never read one could pile them up.
        self._calling[device] += 1
        try:
            if self._calling[device] > self._calls_at_once:
                raise TryAgain("this device has too many calls at once")
            await stream.reply(await self._reply(stream, device, call, handler, meter))
        except Refused as refusal:
            meters.refusals[refusal.reason.value] += 1
            log.debug("refused %s from %s: %s", call.name, device, refusal)
            stream.fail(_FAILED_PRECONDITION, str(refusal))
        except TryAgain as delay:
            meter.delays.inc()
            stream.fail(_RESOURCE_EXHAUSTED if isinstance(delay, Crowded) else _UNAVAILABLE, str(delay))
        except Exception:
            log.exception("failed to answer %s from %s", call.name, device)
            stream.fail(_UNKNOWN, "the server failed: its log says why")
        finally:
            self._calling[device] -= 1
            if not self._calling[device]:
                del self._calling[device]

    async def _reply(self, stream: Stream, device: str, call: Call, handler: Handler, meter: meters.CallMeter) -> bytes:
        started = time.perf_counter()
        async with self._admit(device, call):
            reply = await handler(device, _parse(call, await stream.read(self._read_s), meter))
        data = reply.SerializeToString()
        meter.bytes_out.inc(len(data))
        meter.seconds.observe(time.perf_counter() - started)
        return data


def _parse(call: Call, data: bytes, meter: meters.CallMeter) -> Any:
    meter.bytes_in.inc(len(data))
    try:
        return call.request.FromString(data)
    except (DecodeError, UnicodeDecodeError):
        raise Refused(Reason.MALFORMED, f"not a {call.request.__name__}") from None
