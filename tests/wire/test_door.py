"""Nobody keeps a server's connections from those who have work for it."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Coroutine
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from unittest.mock import AsyncMock

import pytest

from fleettune.store.blobs.calls import PROTOCOL
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.door import Door
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.serving import Limits, serving
from fleettune.wire.steps import Callee, Outcome, Step
from fleettune.wire.tree import Tree, serving_steps
from tests.support.light import OK, Light, framed
from tests.support.orders import a_share
from tests.support.store import reserve_ports, running_trio

PLACES = 8


@pytest.fixture
def authority(tmp_path) -> Authority:
    return Authority.create(tmp_path / "keys")


@pytest.fixture
def port():
    with ExitStack() as claims:
        yield reserve_ports(claims)


def client_hello(*knock: str) -> bytes:
    sent = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        (tls := ssl.create_default_context()).set_alpn_protocols(["h2", *knock])
        tls.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="stranger").do_handshake()
    return sent.read()


async def hold(port: int, greeting: bytes, source: str = "127.0.0.1") -> None:
    """Until the server hangs up."""
    with suppress(OSError):
        reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(source, 0))
        try:
            writer.write(greeting)
            await reader.read()
        finally:
            writer.close()


async def hoard(port: int, greeting: bytes, source: str = "127.0.0.1") -> None:
    while True:
        await hold(port, greeting, source)
        await asyncio.sleep(0.01)


@asynccontextmanager
async def besieged(authority: Authority, port: int, hoarders: list[Coroutine]) -> AsyncIterator[None]:
    async def hello(device: str, _) -> pb.HelloReply:
        if device.startswith("revoked"):
            raise Refused(Reason.NOT_ENROLLED, "it is revoked")
        return pb.HelloReply(round=7)

    own, limits = authority.issue("coordinator", "coordinator"), Limits(4096, 600, PLACES, 600)
    async with serving(f"127.0.0.1:{port}", own, {calls.HELLO: hello}, limits):
        tasks = [*map(asyncio.create_task, hoarders)]
        await asyncio.sleep(1)
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()


async def is_answered(authority: Authority, port: int) -> bool:
    link = GrpcLink(authority.issue("device", "honest"))
    for _ in range(5):
        with suppress(TryAgain):
            return bool(await asyncio.to_thread(link.call, f"127.0.0.1:{port}", calls.HELLO, pb.HelloRequest(), 30))
    return False


@pytest.mark.parametrize(
    ("greeting", "count", "source"),
    [
        (b"", 20 * PLACES, "127.0.0.1"),
        (client_hello()[:100], 20 * PLACES, "127.0.0.1"),
        (client_hello(), PLACES + 2, "127.0.0.1"),
        (client_hello(), 40 * PLACES, "127.0.0.1"),
        (client_hello(), 40 * PLACES, "127.0.0.2"),
        (b"PROXY TCP4 203.0.113.9 10.0.0.1 1 443\r\n" + client_hello(), 40 * PLACES, "127.0.0.1"),
    ],
    ids=["silent", "half a hello", "a hello from the same address", "many", "from another", "through a proxy"],
)
async def test_strangers_keep_no_device_out(authority, port, greeting, count, source):
    async with besieged(authority, port, [hoard(port, greeting, source) for _ in range(count)]):
        assert await is_answered(authority, port)


@pytest.mark.parametrize("manner", ["one device", "revoked devices", "requests that never end"])
async def test_devices_that_do_no_work_keep_no_other_out(authority, port, manner):
    async def call_for_ever(number: int) -> None:
        name = {"one device": "eve", "revoked devices": f"revoked-{number}"}.get(manner, f"eve-{number}")
        device = Light(authority.issue("device", name), "")
        request = framed(b"x", 100) if manner == "requests that never end" else framed(b"")
        while True:
            with suppress(OSError):
                line = await device.dial(f"127.0.0.1:{port}", "coordinator")
                while line.is_open:
                    await line.send(calls.HELLO.path, request, whole=len(request) == 5)
                    await asyncio.sleep(0.2)
            await asyncio.sleep(0.01)

    async with besieged(authority, port, [call_for_ever(number) for number in range(PLACES + 2)]):
        assert await is_answered(authority, port)


async def test_devices_with_business_keep_their_connections_and_leave_every_place_to_others(authority, port):
    async def hello(*_) -> pb.HelloReply:
        return pb.HelloReply(round=7)

    own, limits = authority.issue("coordinator", "coordinator"), Limits(4096, 600, PLACES, 600)
    async with serving(address := f"127.0.0.1:{port}", own, {calls.HELLO: hello}, limits, has_business=bool):
        lines = []
        for number in range(3 * PLACES):
            lines.append(await Light(authority.issue("device", f"van-{number}"), "").dial(address, "coordinator"))
            assert (await lines[-1].send(calls.HELLO.path, framed(b""))).status == OK
        assert await is_answered(authority, port)
        assert await count_greeted(port, 10 * PLACES) <= PLACES
        assert all(line.is_open for line in lines)


async def count_greeted(port: int, callers: int, *knock: str) -> int:
    """How many of those that say hello at once the server begins a handshake with."""
    lines, hello = [await asyncio.open_connection("127.0.0.1", port) for _ in range(callers)], client_hello(*knock)
    for _, writer in lines:
        writer.write(hello)
    answered, waiting = await asyncio.wait([asyncio.create_task(reader.read(1)) for reader, _ in lines], timeout=2)
    for each in waiting:
        each.cancel()
    for _, writer in lines:
        writer.close()
    return sum(not each.exception() and bool(each.result()) for each in answered)


async def test_a_door_lets_callers_in_only_as_fast_as_its_server_answers_their_handshakes(port):
    door, begun = Door(PLACES, handshakes=2), asyncio.Queue[asyncio.StreamWriter]()
    server = await asyncio.start_unix_server(lambda _, writer: begun.put_nowait(writer), f"\0{door.inside}")
    with closing(server), closing(door), door.open(f"127.0.0.1:{port}"):
        callers = [asyncio.create_task(hold(port, client_hello())) for _ in range(4)]
        first, second = await begun.get(), await begun.get()
        while door._lobby.queued + len(door._guests) < 4:
            await asyncio.sleep(0.01)
        assert door._lobby.queued == 2
        first.write(b"an answer")
        third = await begun.get()
        assert door._lobby.queued == 1
        second.close()
        for writer in first, third, await begun.get():
            writer.close()
        await asyncio.gather(*callers)


@pytest.mark.parametrize("first_calls", [True, False])
async def test_a_door_lets_the_next_caller_in_once_a_first_call_is_taken_or_is_not_coming(
    port, monkeypatch, first_calls
):
    monkeypatch.setattr("fleettune.wire.door._TAKING_S", 600)
    door, begun = Door(PLACES, handshakes=1), asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]]()
    server = await asyncio.start_unix_server(lambda *ends: begun.put_nowait(ends), f"\0{door.inside}")
    with closing(server), closing(door), door.open(f"127.0.0.1:{port}"):
        from_server, to_server = await asyncio.open_connection("127.0.0.1", port)
        to_server.write(client_hello())
        from_caller, to_caller = await begun.get()
        to_caller.write(b"an answer")
        await from_server.read(1)
        to_server.write(b"the rest of its handshake")
        await from_caller.readuntil(b"the rest of its handshake")
        second = asyncio.create_task(hold(port, client_hello()))
        while not (door._lobby.queued or begun.qsize()):
            await asyncio.sleep(0.01)
        assert door._lobby.queued
        if first_calls:
            door.guest("inside-0", "device")
        else:
            monkeypatch.setattr("fleettune.wire.door._TAKING_S", 0)
        for writer in (await begun.get())[1], to_caller, to_server:
            writer.close()
        await second


async def test_a_peer_port_shakes_hands_with_few_strangers_at_once_and_still_serves_its_peers(authority, port):
    async def work(_: Step) -> Outcome:
        return Outcome(done=[1])

    workers, step = [Callee("split-1", f"127.0.0.1:{port}", [])], a_share(bytes(3 << 20))
    async with serving_steps(workers[0].address, authority.issue("split", "split-1"), work):
        tree = Tree(authority.issue("aggregator", "owner"))
        assert await tree.gather(step, workers) == [Outcome(done=[1])]
        assert await count_greeted(port, 300) < 300
        assert await tree.gather(step, workers) == [Outcome(done=[1])]


async def test_a_gate_shakes_hands_with_few_strangers_at_once(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.connect()
        assert await count_greeted(trio.nodes[0].address.port, 300, PROTOCOL) < 300


async def test_calls_whose_requests_broke_off_do_not_lock_their_device_out(authority, port):
    async with besieged(authority, port, []):
        van, address = Light(authority.issue("device", "van"), ""), f"127.0.0.1:{port}"
        lines = []
        while (await van.send(address, calls.HELLO, b"")).status == OK:
            lines.append(line := await van.dial(address, "coordinator"))
            line.send(calls.HELLO.path, b"\0", whole=False)
        async with asyncio.timeout(60):
            while (await van.send(address, calls.HELLO, b"")).status != OK:
                await asyncio.sleep(0.05)


async def test_a_device_with_business_that_hangs_up_leaves_no_extra_place(authority, port):
    own, limits = authority.issue("coordinator", "coordinator"), Limits(4096, 600, PLACES, 600)
    handlers = {calls.HELLO: AsyncMock(return_value=pb.HelloReply())}
    async with serving(address := f"127.0.0.1:{port}", own, handlers, limits, has_business=bool) as door:
        await (van := Light(authority.issue("device", "van"), "")).send(address, calls.HELLO, b"")
        while not door._on_business:
            await asyncio.sleep(0.01)
        door._timer.cancel()  # the callers come before its next look
        van.hang_up()
        assert await count_greeted(port, 10 * PLACES) <= PLACES
