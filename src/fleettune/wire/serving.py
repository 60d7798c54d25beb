"""The answering end: a gRPC server that knows who is calling before it reads what they send."""

import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from typing import Any

import grpc
from google.protobuf.message import DecodeError

from fleettune.errors import UserError
from fleettune.wire.calls import Call
from fleettune.wire.identity import Credentials
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)

Handler = Callable[[str, Any], Awaitable[Any]]
"""Takes the calling device's name and its request, and returns the reply."""
Handlers = Mapping[Call, Handler]

Admission = Callable[[str, Call], AbstractAsyncContextManager[object]]
"""Entered before a request is read and left after it is answered. It may wait, refuse or say "try again"."""

IDLE_CONNECTION_S = 30
UNREAD_BYTES = 128 << 10
"""How much a caller may send ahead of its admission."""


@asynccontextmanager
async def serving(
    listen: str,
    credentials: Credentials,
    handlers: Handlers,
    max_request_bytes: int,
    admit: Admission = lambda device, call: nullcontext(),
) -> AsyncIterator[None]:
    server = grpc.aio.server(
        options=[
            ("grpc.so_reuseport", 0),
            ("grpc.max_receive_message_length", max_request_bytes),
            ("grpc.compression_enabled_algorithms_bitset", 1),
            ("grpc.max_concurrent_streams", 4),
            ("grpc.max_connection_idle_ms", IDLE_CONNECTION_S * 1000),
            ("grpc.server_handshake_timeout_ms", 30_000),
            ("grpc.server.max_pending_requests", 50_000),
            ("grpc.server.max_pending_requests_hard_limit", 60_000),
            ("grpc.http2.bdp_probe", 0),
            ("grpc.http2.lookahead_bytes", UNREAD_BYTES),
        ]
    )
    for call, handler in handlers.items():
        # On the wire a stream of one request is a unary call. Served as a stream, it is read only when asked for.
        method: Any = grpc.stream_unary_rpc_method_handler(_answerer(call, handler, admit))
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(call.service, {call.name: method})])
    tls = grpc.ssl_server_credentials(
        [(credentials.key_pem, credentials.certificate_pem)], credentials.devices_ca_pem, require_client_auth=True
    )
    try:
        server.add_secure_port(listen, tls)
    except RuntimeError:
        raise UserError(f"cannot listen on {listen}: stop what is using that port, or choose another") from None
    await server.start()
    try:
        yield
    finally:
        await server.stop(grace=2)


def _answerer(call: Call, handler: Handler, admit: Admission) -> Callable[..., Awaitable[bytes]]:
    async def answer(_requests: object, context: Any) -> bytes:
        device = context.auth_context()["x509_common_name"][0].decode().removeprefix("device:")
        try:
            async with admit(device, call):
                reply = await handler(device, _parse(call, await context.read()))
            return reply.SerializeToString()
        except Refused as refusal:
            log.debug("refused %s from %s: %s", call.name, device, refusal)
            context.set_code(grpc.StatusCode.FAILED_PRECONDITION)
            context.set_details(str(refusal))
        except TryAgain as delay:
            context.set_code(grpc.StatusCode.UNAVAILABLE)
            context.set_details(str(delay))
        return b""

    return answer


def _parse(call: Call, data: object) -> Any:
    if not isinstance(data, bytes):
        raise TryAgain("the request did not arrive whole")
    try:
        return call.request.FromString(data)
    except (DecodeError, UnicodeDecodeError):
        raise Refused(Reason.MALFORMED, f"not a {call.request.__name__}") from None
