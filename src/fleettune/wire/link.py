"""The calling end: a device's connections to servers, over gRPC with mutual TLS."""

from typing import Protocol

import grpc

from fleettune.wire.calls import Call, Reply, Request
from fleettune.wire.identity import Credentials
from fleettune.wire.refusals import Refused, TryAgain

MAX_REPLY_BYTES = 256 << 20


class Link(Protocol):
    def call(self, address: str, call: Call[Request, Reply], request: Request, timeout_s: float) -> Reply:
        """The reply; or raises `Refused` or `TryAgain`."""

    def hang_up(self) -> None:
        """Closes every connection. The next call dials again."""


class GrpcLink:
    """Keeps one connection for each role: the one to the server that was called last."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._channels: dict[str, tuple[str, grpc.Channel]] = {}

    def call(self, address: str, call: Call[Request, Reply], request: Request, timeout_s: float) -> Reply:
        method = self._channel(call.role, address).unary_unary(call.path)
        try:
            return call.reply.FromString(method(request.SerializeToString(), timeout=timeout_s))
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.FAILED_PRECONDITION:
                raise Refused.parse(error.details() or "") from None
            # A silent connection stays silent, and a failed one backs off: a fresh one does neither.
            self._close(call.role)
            raise TryAgain(f"{call.role} at {address}: {error.details()}") from None

    def hang_up(self) -> None:
        for role in list(self._channels):
            self._close(role)

    def _channel(self, role: str, address: str) -> grpc.Channel:
        if role in self._channels and self._channels[role][0] != address:
            self._close(role)
        if role not in self._channels:
            own = self._credentials
            tls = grpc.ssl_channel_credentials(own.servers_ca_pem, own.key_pem or None, own.certificate_pem or None)
            options = [
                ("grpc.ssl_target_name_override", f"{role}.fleettune"),
                ("grpc.max_receive_message_length", MAX_REPLY_BYTES),
                ("grpc.use_local_subchannel_pool", 1),
                ("grpc.enable_retries", 0),
                ("grpc.enable_http_proxy", 0),
            ]
            self._channels[role] = address, grpc.secure_channel(address, tls, options)
        return self._channels[role][1]

    def _close(self, role: str) -> None:
        self._channels.pop(role)[1].close()
