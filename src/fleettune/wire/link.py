"""The calling end: a device's connections to servers, over gRPC with mutual TLS."""

import random
import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import Protocol, cast

from google.protobuf.message import DecodeError

from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import LISTEN, LOCATE, MEASURE, OPEN, Call, Reply, Request
from fleettune.wire.connection import DOUBT_S, EARLY_DOUBT_S, SILENCE_S, Connection, Response, Silence
from fleettune.wire.files import load_key
from fleettune.wire.identity import Credentials, dns_name
from fleettune.wire.refusals import Crowded, Lost, Misconfigured, Reason, Refused, TryAgain, Unresponsive
from fleettune.wire.traffic import Traffic

_OK, _RESOURCE_EXHAUSTED, _FAILED_PRECONDITION = 0, 8, 9
_TOO_LARGE = "message larger than max"  # gRPC gives it the status of a crowded server
_NOT_YET_VALID, _EXPIRED, _OTHER_NAME = 9, 10, 62  # OpenSSL's codes
SUSPECT_S, SUSPECT_DIAL_S = 30.0, 2.0
"""For so long after a server has fallen silent, its machine gets only so long to accept a connection."""
SLOW_DIAL_S, LOCATE_S = 2, 2.0
PROBES, SHORTEST_PROBE_S = 16, 60
"""How often an idle line is tested while a device listens on it. All of those cost a third of what a new line does."""
UNASKED_BYTES = 10_000
"""A try that has cost more is repeated only by the caller, who may have a byte cap to ask."""


class _AlsoToOthers(Silence):
    """A coordinator has lost the server too."""


class Link(Protocol):
    def call(self, address: str, call: Call[Request, Reply], request: Request, timeout_s: float) -> Reply:
        """The reply; or raises `Refused` or `TryAgain`. Silence fails it in `SILENCE_S`, whatever the limit."""

    def hang_up(self, role: str | None = None) -> None:
        """Closes the connection to that role, or else every one. The next call dials again."""


class GrpcLink:
    """Keeps one connection for each role: the one to the server that was called last.

    From its first leg until the morning, it asks one of `coordinators` about any server that falls silent, and gives
    that up early if its heartbeats have stopped too. At other times it may be one of a flood, which that would swell.
    A split server that picks up a new connection is not `Unresponsive`, though the line through a proxy is silent.
    """

    def __init__(
        self, credentials: Credentials, traffic: Traffic | None = None, coordinators: Callable[[], Sequence[str]] = list
    ) -> None:
        self._coordinators, self._is_working = coordinators, False
        self._tls, self._traffic = _tls_context(credentials), traffic or Traffic()
        self._connections: dict[str, Connection] = {}
        self._suspect_until: dict[str, float] = {}
        self._has_another_way = False
        """Whether the server has picked up a new connection while this call's was silent."""

    def call(self, address: str, call: Call[Request, Reply], request: Request, timeout_s: float) -> Reply:
        self._is_working = call is OPEN or (self._is_working and call is not MEASURE)
        try:
            response = self._exchange(address, call, request.SerializeToString(), time.monotonic() + timeout_s)
            if response.status == _OK:
                return call.reply.FromString(cast(bytes, response.message))  # it takes any buffer
            if response.status == _FAILED_PRECONDITION:
                raise Refused.parse(response.details)
            if response.status == _RESOURCE_EXHAUSTED and _TOO_LARGE in response.details:
                raise Refused(Reason.MALFORMED, f"its {call.name} request is too large ({response.details})")
            failure, trouble = Crowded if response.status == _RESOURCE_EXHAUSTED else TryAgain, response.details
        except (OSError, DecodeError, ValueError) as error:
            failure, trouble = TryAgain, str(error)
            if isinstance(error, Silence) and not self._has_another_way:
                failure = Lost if isinstance(error, _AlsoToOthers) else Unresponsive
                self._suspect(_host(address))
        self.hang_up(call.role)
        raise failure(f"{call.role} at {address}: {trouble}")

    def listen(self, request: pb.ListenRequest, each_second: Callable[[], None]) -> int:
        """The round that the coordinator which was called last names, or 0. It never dials, and sends no pings."""
        if line := self._connections.get(LISTEN.role):
            with ExitStack() as on_failure, suppress(OSError, DecodeError):
                on_failure.callback(self.hang_up)
                line.probe(max(request.seconds // PROBES, SHORTEST_PROBE_S))
                deadline = time.monotonic() + request.seconds + SILENCE_S
                if (
                    response := line.call(LISTEN.path, request.SerializeToString(), deadline, each_second)
                ).status == _OK:
                    on_failure.pop_all()
                    return pb.ListenReply.FromString(cast(bytes, response.message)).round
        return 0

    def hang_up(self, role: str | None = None) -> None:
        for each in [role] if role else list(self._connections):
            if connection := self._connections.pop(each, None):
                connection.close()

    def _suspect(self, host: str) -> None:
        """A machine runs several servers, and a device should not wait out the silence of each in turn."""
        if not self._is_suspect(host):
            self._suspect_until[host] = time.monotonic() + SUSPECT_S
        for role, connection in list(self._connections.items()):
            if _host(connection.address) == host:
                self.hang_up(role)

    def _is_suspect(self, host: str) -> bool:
        return time.monotonic() < self._suspect_until.get(host, 0.0)

    def _on_quiet(self, address: str, role: str, quiet_s: int) -> None:
        deadline = time.monotonic() + LOCATE_S
        self._give_up_if_lost(address, role, quiet_s, deadline)
        if role == OPEN.role and role in self._connections and "@" in address and quiet_s == DOUBT_S:
            with suppress(OSError, Misconfigured):
                Connection(address, dns_name(role), self._tls, deadline, self._traffic).close()
                self._has_another_way = True

    def _give_up_if_lost(self, address: str, role: str, quiet_s: int, deadline: float) -> None:
        """A crowded coordinator keeps callers waiting for seconds, so it is asked about only once."""
        others = [each for each in self._coordinators() if each != address] if self._is_working else []
        doubts_s = {"coordinator": [DOUBT_S], OPEN.role: [SLOW_DIAL_S, EARLY_DOUBT_S, DOUBT_S]}
        if not others or quiet_s not in doubts_s.get(role, [SLOW_DIAL_S, DOUBT_S]):
            return
        asked = random.choice([each for each in others if _host(each) != _host(address)] or others)
        request, reply = pb.LocateRequest(address=address).SerializeToString(), pb.LocateReply()
        with (
            suppress(OSError, DecodeError),
            closing(Connection(asked, dns_name(LOCATE.role), self._tls, deadline, self._traffic)) as line,
        ):
            reply.ParseFromString(cast(bytes, line.call(LOCATE.path, request, deadline).message))
        if reply.is_lost:
            raise _AlsoToOthers(f"no sign of life for {quiet_s} s, and a coordinator has lost it too")

    def _exchange(self, address: str, call: Call, message: bytes, deadline: float) -> Response:
        self._has_another_way, spent = False, self._traffic.up + self._traffic.down
        kept = self._connections.get(call.role)
        if kept and kept.address == address:
            try:
                return kept.call(call.path, message, deadline)
            except (ConnectionError, ssl.SSLError):  # servers close idle connections, and every call is safe to repeat
                if self._traffic.up + self._traffic.down - spent > UNASKED_BYTES:
                    raise
        self.hang_up(call.role)
        dial_s = SUSPECT_DIAL_S if self._is_suspect(_host(address)) else SILENCE_S
        on_quiet = partial(self._on_quiet, address, call.role)
        is_in_a_hurry = self._is_working and call.role == OPEN.role
        try:
            fresh = self._connections[call.role] = Connection(
                address, dns_name(call.role), self._tls, deadline, self._traffic, dial_s, on_quiet, is_in_a_hurry
            )
        except ssl.SSLCertVerificationError as error:
            raise Misconfigured(_why_untrusted(error, call.role, address)) from None
        except (ConnectionResetError, BrokenPipeError, ssl.SSLEOFError):
            raise Crowded(f"{call.role} at {address}: it closed the connection before the handshake") from None
        return fresh.call(call.path, message, deadline)


def _why_untrusted(error: ssl.SSLCertVerificationError, role: str, address: str) -> str:
    if error.verify_code in (_NOT_YET_VALID, _EXPIRED):
        fault = "have expired" if error.verify_code == _EXPIRED else "are not yet valid"
        now = time.strftime("%F", time.gmtime())
        return f"This device's clock says {now}, and by that the servers' certificates {fault}: set the clock."
    if error.verify_code == _OTHER_NAME:
        return f"The certificate at {address} is this deployment's, but not a {role}'s: check where that port leads."
    return (
        f"The certificate at {address} is not signed by the deployment that this device knows ({error.verify_message})."
        " If a proxy or a firewall inspects TLS, exempt that address. If the servers have new keys, get a new token."
    )


def _host(address: str) -> str:
    return address.rpartition(":")[0]


def _tls_context(credentials: Credentials) -> ssl.SSLContext:
    """A device that is still joining has no key."""
    tls = ssl.create_default_context(cadata=credentials.servers_ca_pem.decode())
    tls.minimum_version = ssl.TLSVersion.TLSv1_3
    tls.set_alpn_protocols(["h2", credentials.knock] if credentials.key_pem else ["h2"])
    if credentials.key_pem:
        load_key(tls, credentials.key_pem + credentials.certificate_pem)
    return tls
