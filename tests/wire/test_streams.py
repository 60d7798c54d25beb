"""A split server's answering end against other clients than a device's: gRPC's own, hostile ones, and noise."""

import asyncio
import logging
import random
import ssl
from contextlib import ExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field, replace

import grpc
import pytest

from fleettune.errors import UserError
from fleettune.wire import calls, frames, line, serving
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.frames import END_HEADERS, END_STREAM, frame
from fleettune.wire.identity import Authority, dns_name
from fleettune.wire.link import GrpcLink, _tls_context
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.serving import CALLS_AT_ONCE, Limits
from tests.support.light import framed
from tests.support.store import reserve_ports

LIMITS = Limits(request_bytes=8 << 20, read_s=600, connections=64, idle_s=600)
OPENING = frames.PREFACE + frame(frames.SETTINGS, 0, 0)
LONG_REASON = "é% " * 100


@dataclass
class Scene:
    """`Forward` echoes, `Backward` never answers, `Open` refuses, `Close` has a bug and `Predict` is never admitted."""

    authority: Authority
    address: str
    admitted: list[str] = field(default_factory=list)

    def link(self, name: str = "ann") -> GrpcLink:
        return GrpcLink(self.authority.issue("device", name))

    async def echo(self, link: GrpcLink, data: bytes = b"x") -> bytes:
        request = pb.ForwardRequest(hidden=data)
        return (await asyncio.to_thread(link.call, self.address, calls.FORWARD, request, 60)).hidden

    async def dial(self, name: str = "eve") -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        tls, port = _tls_context(self.authority.issue("device", name)), int(self.address.rpartition(":")[2])
        return await asyncio.open_connection("127.0.0.1", port, ssl=tls, server_hostname=dns_name("split"))

    async def until_admitted(self, count: int) -> None:
        async with asyncio.timeout(60):
            while len(self.admitted) != count:
                await asyncio.sleep(0.01)

    async def is_hung_up_on(self, data: bytes) -> bool:
        reader, writer = await self.dial()
        writer.write(data)
        with suppress(OSError):
            await asyncio.wait([reading := asyncio.create_task(reader.read())], timeout=30)
            if not reading.done():
                return False
            reading.result()
        writer.transport.abort()
        return True


@asynccontextmanager
async def scene_in(folder, limits: Limits = LIMITS):
    @asynccontextmanager
    async def admit(device: str, call: calls.Call):
        scene.admitted.append(device)
        try:
            if call is calls.PREDICT:
                await asyncio.Future()
            yield
        finally:
            scene.admitted.remove(device)

    async def handle(device: str, request):
        match request:
            case pb.ForwardRequest():
                return pb.ForwardReply(hidden=request.hidden)
            case pb.OpenRequest():
                raise Refused(Reason.FORGED, LONG_REASON)
            case pb.CloseRequest():
                raise RuntimeError("a bug")
        await asyncio.Future()

    handlers = dict.fromkeys([calls.FORWARD, calls.BACKWARD, calls.OPEN, calls.CLOSE, calls.PREDICT], handle)
    with ExitStack() as claims:
        scene = Scene(Authority.create(folder / "keys"), f"127.0.0.1:{reserve_ports(claims)}")
        async with serving.serving(scene.address, scene.authority.issue("split", "split"), handlers, limits, admit):
            yield scene


def heading(number: int, call: calls.Call, **more: str) -> bytes:
    return frame(frames.HEADERS, END_HEADERS, number, frames.literal_headers({":path": call.path} | more))


def whole_call(number: int, call: calls.Call, message: bytes = b"", **more: str) -> bytes:
    return heading(number, call, **more) + frame(frames.DATA, END_STREAM, number, framed(message))


async def test_grpcs_own_client_gets_every_kind_of_answer(tmp_path):
    async with scene_in(tmp_path) as scene:
        own = scene.authority.issue("device", "ann")
        tls = grpc.ssl_channel_credentials(own.servers_ca_pem, own.key_pem, own.certificate_pem)
        options = [("grpc.ssl_target_name_override", dns_name("split")), ("grpc.max_receive_message_length", -1)]
        async with grpc.aio.secure_channel(scene.address, tls, options) as channel:
            sent = [random.Random(size).randbytes(size) for size in (0, 1, 16_384, 131_072, 5_000_000) * 4]
            for some in (sent[at : at + CALLS_AT_ONCE] for at in range(0, len(sent), CALLS_AT_ONCE)):
                requests = [pb.ForwardRequest(hidden=data).SerializeToString() for data in some]
                replies = await asyncio.gather(*map(channel.unary_unary(calls.FORWARD.path), requests))
                assert [pb.ForwardReply.FromString(reply).hidden for reply in replies] == some
            for call, data, status, details in (
                (calls.OPEN, b"", grpc.StatusCode.FAILED_PRECONDITION, f"forged: {LONG_REASON}"),
                (calls.OPEN, bytes(LIMITS.request_bytes + 1), grpc.StatusCode.RESOURCE_EXHAUSTED, "larger than max"),
                (calls.CLOSE, b"", grpc.StatusCode.UNKNOWN, "its log says why"),
                (calls.HELLO, b"", grpc.StatusCode.UNIMPLEMENTED, "no such call"),
            ):
                with pytest.raises(grpc.aio.AioRpcError) as failure:
                    await channel.unary_unary(call.path)(data)
                assert failure.value.code() == status
                assert details in (failure.value.details() or "")


async def test_a_connection_goes_on_after_its_window_is_used_up(tmp_path, monkeypatch):
    monkeypatch.setattr(frames, "LARGEST_WINDOW", 2**20 - 1)
    async with scene_in(tmp_path) as scene:
        link, data = scene.link(), random.Random(0).randbytes(LIMITS.request_bytes - 5)
        assert await scene.echo(link, data) == data


async def test_a_call_ends_when_it_is_given_up_or_its_caller_hangs_up_or_its_time_runs_out(tmp_path):
    async with scene_in(tmp_path) as scene:
        _, writer = await scene.dial()
        writer.write(OPENING + whole_call(1, calls.BACKWARD) + whole_call(3, calls.BACKWARD))
        await scene.until_admitted(2)
        writer.write(frame(frames.RESET, 0, 1, bytes(4)))
        await scene.until_admitted(1)
        writer.write(whole_call(5, calls.BACKWARD, **{"grpc-timeout": "2S"}))
        await scene.until_admitted(2)
        await scene.until_admitted(1)
        writer.transport.abort()
        await scene.until_admitted(0)


FLOODS = {
    "another protocol": b"GET / HTTP/1.1\r\nHost: split\r\n\r\n",
    "pings": OPENING + frame(frames.PING, 0, 0, bytes(8)) * 5000,
    "settings": OPENING + frame(frames.SETTINGS, 0, 0) * 5000,
    "resets": OPENING
    + b"".join(heading(n, calls.FORWARD) + frame(frames.RESET, 0, n, bytes(4)) for n in range(1, 5000, 2)),
    "streams": OPENING + b"".join(heading(n, calls.PREDICT) for n in range(1, 5000, 2)),
    "crumbs": OPENING + heading(1, calls.PREDICT) + frame(frames.DATA, 0, 1, b"\0") * 5000,
    "endless headers": OPENING + frame(frames.HEADERS, 0, 1) + frame(frames.CONTINUATION, 0, 1, bytes(1000)) * 9,
    "a huge frame": OPENING + frame(frames.DATA, 0, 1, bytes(frames.FRAME_BYTES + 1))[:9],
    "ahead of admission": OPENING
    + heading(1, calls.PREDICT)
    + frame(frames.DATA, 0, 1, framed(b"", 1 << 20))
    + frame(frames.DATA, 0, 1, bytes(serving.UNREAD_BYTES // 8)) * 8,
}


@pytest.mark.parametrize("flood", FLOODS)
async def test_a_flood_ends_its_own_connection_and_no_other(tmp_path, flood):
    async with scene_in(tmp_path) as scene:
        assert await scene.is_hung_up_on(FLOODS[flood])
        await scene.until_admitted(0)
        assert await scene.echo(scene.link()) == b"x"


async def test_idle_connections_and_unfinished_handshakes_are_closed(tmp_path, monkeypatch):
    async with scene_in(tmp_path, LIMITS._replace(idle_s=1)) as scene:
        idle = await scene.dial()
        monkeypatch.setattr(line, "HANDSHAKE_S", 1)
        mute, hello = await asyncio.open_connection(*scene.address.split(":")), ssl.MemoryBIO()
        with suppress(ssl.SSLWantReadError):
            ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="stranger").do_handshake()
        mute[1].write(hello.read())
        await asyncio.wait_for(asyncio.gather(idle[0].read(), mute[0].read(), return_exceptions=True), 60)


@pytest.mark.parametrize("caller", ["no certificate", "a server", "another fleet's device"])
async def test_only_the_fleets_devices_are_admitted(tmp_path, caller):
    async with scene_in(tmp_path) as scene:
        own = scene.authority.issue("device", "ann")
        other = Authority.create(tmp_path / "other").issue("device", "ann")
        credentials = {
            "no certificate": replace(own, key_pem=b"", certificate_pem=b""),
            "a server": scene.authority.issue("aggregator", "ann"),
            "another fleet's device": replace(own, key_pem=other.key_pem, certificate_pem=other.certificate_pem),
        }
        with pytest.raises(TryAgain):
            await scene.echo(GrpcLink(credentials[caller]))
        assert await scene.echo(GrpcLink(own)) == b"x"


async def test_a_stopping_server_ends_its_calls_and_frees_its_port(tmp_path):
    async with scene_in(tmp_path) as scene:
        own, link = scene.authority.issue("split", "split"), scene.link()
        with pytest.raises(UserError, match="cannot listen"):
            async with serving.serving(scene.address, own, {}, LIMITS):
                pass
        held = asyncio.create_task(
            asyncio.to_thread(link.call, scene.address, calls.BACKWARD, pb.BackwardRequest(), 60)
        )
        await scene.until_admitted(1)
    with pytest.raises(TryAgain, match="hung up"):
        await held
    assert not scene.admitted
    async with serving.serving(scene.address, own, {}, LIMITS):
        with pytest.raises(TryAgain, match="no such call"):
            await scene.echo(link)


def noise(dice: random.Random) -> bytes:
    """Sound calls among frames of every kind, with a few bytes then changed."""
    parts, number = [], 1
    for _ in range(dice.randint(1, 12)):
        if dice.random() < 0.6:
            message = pb.ForwardRequest(hidden=bytes(dice.choice((0, 9, 40_000)))).SerializeToString()
            call = dice.choice((calls.FORWARD, calls.FORWARD, calls.BACKWARD, calls.OPEN, calls.PREDICT))
            parts.append(bytearray(whole_call(number, call, message, **{"grpc-timeout": "9S"})))
            number += 2
        else:
            size = dice.choice((0, 1, 4, 5, 6, 8, 12, 300))
            payload = dice.choice((dice.randbytes(size), b"\xff" * size, (b"\0\4" + bytes(size))[:size]))
            stream, flags = dice.choice((0, 2, number, max(1, number - 2))), dice.choice((0, 4, dice.randrange(256)))
            parts.append(bytearray(frame(dice.randrange(11), flags, stream, payload)))
    for part in dice.choices(parts, k=dice.randrange(3)):
        part[dice.randrange(min(len(part), 80))] = dice.randrange(256)
    return OPENING + b"".join(parts)


async def test_noise_raises_no_error_and_leaves_nothing_behind(tmp_path, caplog, rounds=150, seed=0):
    dice = random.Random(seed)
    async with scene_in(tmp_path) as scene:
        tasks = len(asyncio.all_tasks())
        for _ in range(rounds):
            reader, writer = await scene.dial()
            data = noise(dice)
            for piece in (data[: (cut := dice.randrange(len(data)))], data[cut:]):
                writer.write(piece)
                with suppress(OSError):
                    await asyncio.wait_for(reader.read(1 << 20), 0.005)
            writer.transport.abort()
        assert await scene.echo(scene.link()) == b"x"
        async with asyncio.timeout(60):
            while scene.admitted or len(asyncio.all_tasks()) > tasks:
                await asyncio.sleep(0.01)
        assert await scene.echo(scene.link("eve")) == b"x"
    assert [record for record in caplog.records if record.levelno >= logging.ERROR] == []
