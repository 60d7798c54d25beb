"""A call waits for a server that is alive, however slow, and gives up one that is silent."""

import asyncio
import socket
import time
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, nullcontext
from functools import partial

import pytest

from fleettune.device.training.leg import Leg
from fleettune.wire import addresses, calls, connection
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Lost, Refused, TryAgain
from fleettune.wire.serving import Limits, serving
from tests.support.slow_link import slow_link
from tests.support.store import reserve_ports

SILENCE_S, LIMIT_S = 4, 600


@pytest.fixture(autouse=True)
def short_silence(monkeypatch):
    monkeypatch.setattr(connection, "SILENCE_S", SILENCE_S)


@pytest.fixture
def authority(tmp_path) -> Authority:
    return Authority.create(tmp_path / "keys")


@contextmanager
def listener():
    with socket.socket() as listening:
        listening.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)  # or a slow link would hide behind a buffer
        listening.bind(("127.0.0.1", 0))
        listening.listen()
        yield listening, f"127.0.0.1:{listening.getsockname()[1]}"


class Wire:
    """A relay that carries so many bytes in each tenth of a second. With none, it is a paused server's kernel."""

    def __init__(self) -> None:
        self.rate: int | None = None
        self.address = ""

    async def carry(self, source: socket.socket, sink: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        while data := await loop.sock_recv(source, self.rate or 1 << 16):
            if self.rate != 0:
                await loop.sock_sendall(sink, data)
            await asyncio.sleep(0.1 if self.rate else 0)


@asynccontextmanager
async def split_server(authority: Authority, think_s: float = 0.0):
    async def forward(device: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        await asyncio.sleep(think_s)
        return pb.ForwardReply(hidden=request.hidden)

    async def relay() -> None:
        near, _ = await asyncio.get_running_loop().sock_accept(listening)
        with near, socket.create_connection(("127.0.0.1", int(behind.rpartition(":")[2]))) as far:
            far.setblocking(False)
            await asyncio.gather(wire.carry(near, far), wire.carry(far, near), return_exceptions=True)

    with listener() as (_, behind):
        wire, limits = Wire(), Limits(1 << 20, LIMIT_S, 8, LIMIT_S)
    with listener() as (listening, wire.address):
        listening.setblocking(False)
        async with serving(behind, authority.issue("split", "split"), {calls.FORWARD: forward}, limits):
            relaying = asyncio.create_task(relay())
            yield wire
            relaying.cancel()


async def echo(link: GrpcLink, address: str, size: int = 1, limit_s: float = LIMIT_S) -> int:
    request = pb.ForwardRequest(hidden=bytes(size))
    return len((await asyncio.to_thread(link.call, address, calls.FORWARD, request, limit_s)).hidden)


async def test_a_server_may_think_for_longer_than_the_silence_and_be_pinged_many_times(authority):
    async with split_server(authority, think_s=3 * SILENCE_S) as wire:
        assert await echo(GrpcLink(authority.issue("device", "d")), wire.address) == 1


async def test_the_overall_limit_holds_for_a_server_that_is_alive(authority):
    async with split_server(authority, think_s=LIMIT_S) as wire:
        with pytest.raises(TryAgain, match=r"timed out|Deadline"):
            await echo(GrpcLink(authority.issue("device", "d")), wire.address, limit_s=3)


@pytest.mark.slow
async def test_a_transfer_may_take_longer_than_the_silence_each_way(authority):
    async with split_server(authority) as wire:
        link = GrpcLink(authority.issue("device", "d"))
        await echo(link, wire.address)
        wire.rate, started = 1000, time.monotonic()
        assert await echo(link, wire.address, size=90_000) == 90_000
        assert time.monotonic() - started > 2 * SILENCE_S


async def test_a_server_that_falls_silent_is_given_up_although_its_kernel_takes_the_pings(authority):
    async with split_server(authority) as wire:
        link = GrpcLink(authority.issue("device", "d"))
        await echo(link, wire.address)
        wire.rate = 0
        with pytest.raises(TryAgain, match="no sign of life"):
            await echo(link, wire.address)


@asynccontextmanager
async def working_link(authority: Authority, is_lost: bool):
    """That of a device which has had a leg, and whose coordinator says that of every server."""

    async def locate(*_) -> pb.LocateReply:
        return pb.LocateReply(is_lost=is_lost)

    with listener() as (_, address):
        own, limits = authority.issue("coordinator", "coordinator"), Limits(4096, LIMIT_S, 8, LIMIT_S)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(connection, "SILENCE_S", 8)
        patch.setattr("fleettune.wire.link.LOCATE_S", LIMIT_S)
        async with serving(address, own, {calls.LOCATE: locate}, limits):
            link = GrpcLink(authority.issue("device", "d"), coordinators=lambda: [address])
            link._is_working = True
            yield link


@pytest.mark.parametrize(("is_lost", "why"), [(True, "for 5 s, and a coordinator has lost it"), (False, "for 8 s")])
async def test_a_silent_server_is_given_up_sooner_only_if_a_coordinator_has_lost_it_too(authority, is_lost, why):
    async with split_server(authority) as wire, working_link(authority, is_lost) as link:
        link._is_working = False
        await echo(link, wire.address)
        wire.rate, link._is_working = 0, True
        with pytest.raises(TryAgain, match=why):
            await echo(link, wire.address)


async def test_a_leg_leaves_a_server_that_a_coordinator_has_lost_after_three_seconds_and_does_not_retry(authority):
    async with split_server(authority) as wire, working_link(authority, is_lost=True) as link:
        await echo(link, wire.address)
        wire.rate, retries = 0, []
        ticket = pb.Sealed(body=pb.Ticket(server_address=wire.address).SerializeToString())
        with pytest.raises(Lost, match="for 3 s, and a coordinator has lost it"):
            await asyncio.to_thread(Leg(link, None, ticket, retries.append)._call, calls.FORWARD, pb.ForwardRequest())
        assert not retries


async def test_a_server_that_answers_pings_is_waited_for_though_a_coordinator_has_lost_it(authority):
    async with split_server(authority, think_s=7) as wire, working_link(authority, is_lost=True) as link:
        assert await echo(link, wire.address) == 1


async def test_a_handshake_is_not_waited_for_if_a_coordinator_has_lost_the_server(authority):
    async with working_link(authority, is_lost=True) as link:
        with listener() as (_, address), pytest.raises(TryAgain, match="for 2 s, and a coordinator has lost it"):
            await echo(link, address)


async def test_a_server_that_never_shakes_hands_is_given_up(authority):
    with listener() as (_, address), pytest.raises(TryAgain, match="did not pick up"):
        await echo(GrpcLink(authority.issue("device", "d")), address)


async def test_a_request_that_an_unnamed_proxy_passes_on_slowly_is_answered(tmp_path, monkeypatch):
    for name in "https_proxy", "HTTPS_PROXY":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(connection, "SILENCE_S", 3)
    monkeypatch.setattr(asyncio, "start_server", partial(asyncio.start_server, limit=1 << 24))  # takes all at once

    async def answer(name, request):
        return pb.HandInReply()

    authority, limits = Authority.create(tmp_path / "keys"), Limits(1 << 20, 60, 8, 60)
    link, request = GrpcLink(authority.issue("device", "a")), pb.HandInRequest(factors=bytes(300_000))
    async with AsyncExitStack() as stack:
        stack.callback(link.hang_up)
        port = reserve_ports(stack)
        async with (
            serving(f"127.0.0.1:{port}", authority.issue("aggregator", "x"), {calls.HAND_IN: answer}, limits),
            slow_link({port + 1: port}, 1.25 * calls.SLOWEST_BYTES_PER_S),
        ):
            await asyncio.to_thread(link.call, f"127.0.0.1:{port + 1}", calls.HAND_IN, request, 60)


@pytest.mark.parametrize("silent", ["its proxy", "the server"])
async def test_a_call_goes_on_through_the_other_proxy_only_if_the_server_answers_there(authority, monkeypatch, silent):
    async def forward(device: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        return pb.ForwardReply(hidden=request.hidden)

    async def relay(near: socket.socket, wire: Wire) -> None:
        with near, socket.create_connection(("127.0.0.1", port + 1)) as far:
            far.setblocking(False)
            await asyncio.gather(wire.carry(near, far), wire.carry(far, near), return_exceptions=True)

    async def proxy(listening: socket.socket, ip: str) -> None:
        while near := (await asyncio.get_running_loop().sock_accept(listening))[0]:
            dialled.append(ip)
            stack.callback(asyncio.create_task(relay(near, wires[ip])).cancel)

    def look_up(host, *given, real=socket.getaddrinfo, **more):
        return [(0, 0, 0, "", (ip, 0)) for ip in wires] if host == "proxies" else real(host, *given, **more)

    wires, dialled = {"127.0.0.1": Wire(), "127.0.0.2": Wire()}, []
    monkeypatch.setattr(connection, "DOUBT_S", SILENCE_S - 1)
    monkeypatch.setattr("fleettune.wire.link.DOUBT_S", SILENCE_S - 1)
    monkeypatch.setattr("fleettune.wire.link.LOCATE_S", LIMIT_S if silent == "its proxy" else 1)
    monkeypatch.setattr(addresses, "has_a_proxy", lambda: False)
    monkeypatch.setattr(addresses, "_timed_out_at", {})
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    link, own = GrpcLink(authority.issue("device", "d")), authority.issue("split", "split")
    async with AsyncExitStack() as stack:
        port, limits = reserve_ports(stack), Limits(1 << 20, LIMIT_S, 8, LIMIT_S)
        await stack.enter_async_context(serving(f"127.0.0.1:{port + 1}", own, {calls.FORWARD: forward}, limits))
        stack.callback(link.hang_up)
        for ip in wires:
            (listening := stack.enter_context(socket.create_server((ip, port)))).setblocking(False)
            stack.callback(asyncio.create_task(proxy(listening, ip)).cancel)
        await echo(link, address := f"split-1@proxies:{port}")
        for ip in dialled if silent == "its proxy" else wires:
            wires[ip].rate = 0
        with nullcontext() if silent == "its proxy" else pytest.raises(TryAgain, match="no sign of life"):
            leg = Leg(link, None, pb.Sealed(body=pb.Ticket(server_address=address).SerializeToString()))
            assert (await asyncio.to_thread(leg._call, calls.FORWARD, pb.ForwardRequest(hidden=b"x"))).hidden == b"x"
        assert dialled[0] not in dialled[1:] and len(dialled) == (3 if silent == "its proxy" else 2)


async def test_a_request_that_is_too_large_for_its_server_is_refused_for_good(authority):
    async with split_server(authority) as wire:
        with pytest.raises(Refused, match=r"malformed: .* too large"):
            await echo(GrpcLink(authority.issue("device", "d")), wire.address, size=(1 << 20) + 1)
