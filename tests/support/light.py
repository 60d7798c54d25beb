"""A light device: it speaks the real protocol with a real certificate, and makes its tensors up.

It is asynchronous and does no arithmetic, so that one process can be thousands of them. It can also misbehave.
"""

import asyncio
import random
import ssl
import struct
from contextlib import suppress
from functools import cache
from urllib.parse import unquote

import numpy as np
from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import H2Error
from h2.settings import SettingCodes

from fleettune.device.examples.encoding import Examples
from fleettune.device.servers import CROWD_HEAD_START, KEEP_LINE_S, pause_s
from fleettune.device.training.fingerprint import fingerprint
from fleettune.device.training.gradient import Sketcher
from fleettune.model.adapter import Factors, initial_adapter, of_layers, pack
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.codec import Codec, encode
from fleettune.model.config import ModelConfig
from fleettune.model.tokens import Encoder
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import Call
from fleettune.wire.connection import Response
from fleettune.wire.identity import Credentials, dns_name
from fleettune.wire.link import _tls_context
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain
from fleettune.wire.tensors import update_codec
from tests.support.servers import sums

CONFIG = ModelConfig.load(SMALL_MODEL)
POSITIONS, ANSWER = 24, 4
GRADIENT = 0.3
"""Over the number of rows, values of up to this size make a gradient that a label could have given."""
OK, TOO_LARGE, REFUSED, UNAVAILABLE = 0, 8, 9, 14
CROWDED = "the server closed the connection before the handshake"


class Line(asyncio.Protocol):
    """One HTTP/2 connection, with any number of calls on it."""

    def __init__(self) -> None:
        self._http = H2Connection(H2Configuration(validate_inbound_headers=False, validate_outbound_headers=False))
        self._calls: dict[int, tuple[dict, bytearray, asyncio.Future[Response]]] = {}
        self._unsent: dict[int, tuple[memoryview, bool]] = {}
        self.is_open = True

    def connection_made(self, transport) -> None:
        self.transport = transport
        self._http.initiate_connection()

    def connection_lost(self, error) -> None:
        self.is_open = False
        for stream in list(self._calls):
            self._end(stream, Response(UNAVAILABLE, "the server hung up", b""))

    def send(self, path: str, body: bytes, whole: bool = True) -> asyncio.Future[Response]:
        """`body` is as on the wire. If it is not `whole`, the server is left waiting for the rest."""
        stream, reply = self._http.get_next_available_stream_id(), asyncio.get_running_loop().create_future()
        headers = {":method": "POST", ":scheme": "https", ":path": path, ":authority": "fleettune"}
        headers |= {"content-type": "application/grpc", "te": "trailers", calls.PROTOCOL_HEADER: str(calls.PROTOCOL)}
        self._http.send_headers(stream, list(headers.items()))
        self._calls[stream], self._unsent[stream] = ({}, bytearray(), reply), (memoryview(body), whole)
        self._flush()
        return reply

    def data_received(self, data: bytes) -> None:
        try:
            for event in self._http.receive_data(data):
                self._handle(event)
            self._flush()
        except H2Error:
            self.close()

    def leave_replies_unread(self) -> None:
        self._http.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 0})

    def close(self) -> None:
        self.is_open = False
        self.transport.abort()

    def _handle(self, event: events.Event) -> None:
        match event:
            case events.ResponseReceived() | events.TrailersReceived():
                self._calls[event.stream_id][0].update(event.headers)
            case events.DataReceived():
                self._calls[event.stream_id][1].extend(event.data)
                self._http.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            case events.StreamEnded():
                headers, body, _ = self._calls[event.stream_id]
                details = unquote(headers.get(b"grpc-message", b""))
                self._end(event.stream_id, Response(int(headers[b"grpc-status"]), details, bytes(body[5:])))
            case events.StreamReset() if event.stream_id in self._calls:
                self._end(event.stream_id, Response(UNAVAILABLE, "the server gave up the call", b""))
            case events.ConnectionTerminated():
                self.close()

    def _end(self, stream: int, response: Response) -> None:
        self._unsent.pop(stream, None)
        if not (reply := self._calls.pop(stream)[2]).done():
            reply.set_result(response)

    def _flush(self) -> None:
        http = self._http
        for stream, (rest, whole) in list(self._unsent.items()):
            while rest and (room := min(http.local_flow_control_window(stream), http.max_outbound_frame_size)) > 0:
                http.send_data(stream, bytes(rest[:room]), end_stream=whole and room >= len(rest))
                rest = rest[room:]
            self._unsent[stream] = rest, whole
            if not rest:
                del self._unsent[stream]
        if self.is_open and (data := http.data_to_send()):
            self.transport.write(data)


def framed(message: bytes, length: int | None = None) -> bytes:
    return struct.pack(">?I", False, len(message) if length is None else length) + message


class Light:
    def __init__(self, credentials: Credentials, coordinator: str) -> None:
        self.name = credentials.name
        self.coordinator = coordinator
        self._tls = _tls_context(credentials)
        self._lines: dict[str, tuple[str, Line]] = {}

    async def dial(self, address: str, role: str) -> Line:
        host, _, port = address.rpartition(":")
        dialling = asyncio.get_running_loop().create_connection(
            Line, host, int(port), ssl=self._tls, server_hostname=dns_name(role)
        )
        return (await dialling)[1]

    async def send(self, address: str, call: Call, message: bytes, timeout_s: float = 60) -> Response:
        """Like a real device, it keeps one connection for each role, and dials again once if that has been closed."""
        response = Response(UNAVAILABLE, "no answer", b"")
        with suppress(OSError):
            async with asyncio.timeout(timeout_s):
                kept, line = self._lines.get(call.role, ("", None))
                if line and line.is_open and kept == address:
                    response = await line.send(call.path, framed(message))
                    if line.is_open or response.status in (OK, REFUSED):
                        return response
                self.hang_up(call.role)
                try:
                    self._lines[call.role] = address, (line := await self.dial(address, call.role))
                except (ConnectionResetError, BrokenPipeError, ssl.SSLEOFError):
                    return Response(UNAVAILABLE, CROWDED, b"")
                return await line.send(call.path, framed(message)) if line.is_open else response
        self.hang_up(call.role)
        return response

    async def call(self, address: str, call: Call, request):
        status, details, message = await self.send(address, call, request.SerializeToString())
        if status == OK:
            return call.reply.FromString(message)
        if status == REFUSED:
            raise Refused.parse(details)
        self.hang_up(call.role)
        raise (Crowded if details == CROWDED else TryAgain)(details)

    async def insist(self, addresses: list[str], call: Call, request):
        """With a real device's pauses."""
        crowds = CROWD_HEAD_START if call.role == "coordinator" else 0
        for failures in range(100):
            earlier_crowds = crowds
            for address in addresses:
                try:
                    return await self.call(address, call, request)
                except TryAgain as error:
                    if isinstance(error, Crowded):
                        await self.rest(pause_s(crowds))
                        crowds += 1
            if crowds == earlier_crowds:
                await self.rest(pause_s(failures))
        raise TryAgain(f"nobody answers {call.name}")

    async def rest(self, seconds: float) -> None:
        if seconds > KEEP_LINE_S:
            self.hang_up()
        await asyncio.sleep(seconds)

    def hang_up(self, role: str | None = None) -> None:
        for each in [role] if role else list(self._lines):
            if kept := self._lines.pop(each, None):
                kept[1].close()

    async def get_ticket(self, request: pb.CheckInRequest) -> "Leg | None":
        """None if the device is finished."""
        while True:
            reply = await self.insist([self.coordinator], calls.CHECK_IN, request)
            match reply.WhichOneof("answer"):
                case "ticket":
                    return Leg(self, reply)
                case "finished":
                    return None
                case "position" if reply.position >= request.backlog.total:
                    return None
                case "position":
                    request.backlog.position = reply.position
                case _:
                    await self.rest(reply.call_again_s)


class Leg:
    """Makes the request that is due, for a caller to send as it is or to spoil first."""

    def __init__(self, device: Light, reply: pb.CheckInReply) -> None:
        self.device = device
        self.ticket = ticket = pb.Ticket.FromString(reply.ticket.body)
        self.aggregators = list(reply.aggregators)
        self.opening = pb.OpenRequest(ticket=reply.ticket)
        self.stamp = pb.Stamp(leg=ticket.leg, version=ticket.version)
        self.predicted = pb.Stamp()
        """The stamp on the last prediction."""
        self.examples = min(ticket.batch, ticket.max_examples)
        self.positions, self.answer = POSITIONS, ANSWER

    def forward(self, size: float = 1.0) -> pb.ForwardRequest:
        hidden = noise(self.examples * self.positions, self.ticket.codec, size)
        lengths, answers = [self.positions] * self.examples, [self.answer] * self.examples
        return pb.ForwardRequest(stamp=self.stamp, lengths=lengths, answers=answers, hidden=hidden)

    def backward(self, size: float = GRADIENT) -> pb.BackwardRequest:
        rows = self.examples * self.answer
        return pb.BackwardRequest(stamp=self.predicted, gradient=noise(rows, self.ticket.codec, size / rows))

    def update(self, receipt: pb.Sealed, size: float = 0.01) -> pb.HandInRequest:
        factors = made_up_half(range(self.ticket.cut), 2 * self.ticket.rank, update_codec(self.ticket.codec), size)
        return pb.HandInRequest(receipt=receipt, factors=factors, loss=1.0)

    async def ask(self, call: Call, request):
        return await self.device.insist([self.ticket.server_address], call, request)

    async def predict(self, hidden: float = 1.0) -> None:
        self.predicted = (await self.ask(calls.FORWARD, self.forward(hidden))).stamp

    async def step(self, hidden: float = 1.0, gradient: float = GRADIENT) -> None:
        """Adds one to its steps, or goes back to the first that the replica lacks.

        If it has gone forward already, the server repeats its reply.
        """
        while True:
            try:
                await self.predict(hidden)
                if self.predicted.step < self.stamp.step:
                    self.stamp.step = self.predicted.step
                    return
                await self.ask(calls.BACKWARD, self.backward(gradient))
                break
            except Refused as refusal:
                if refusal.reason != Reason.LATE_GRADIENT:
                    raise
        self.stamp.step += 1

    async def train(self, steps: int = 1, hidden: float = 1.0, gradient: float = GRADIENT) -> pb.Sealed:
        await self.ask(calls.OPEN, self.opening)
        while self.stamp.step < steps:
            await self.step(hidden, gradient)
        reply = await self.ask(calls.CLOSE, pb.CloseRequest(stamp=self.stamp))
        self.device.hang_up("split")
        return reply.receipt

    async def hand_in(self, request: pb.HandInRequest) -> pb.HandInReply:
        return await self.device.insist(self.aggregators, calls.HAND_IN, request)


def check_in(night: int = 1, total: int = 800, position: int = 0, **changes) -> pb.CheckInRequest:
    backlog = pb.Backlog(position=position, total=total, mean_positions=POSITIONS, mean_answer=ANSWER)
    usual = {"fingerprint": fingerprint_of(random.randrange(64)), "kind": "scanner", "memory_bytes": 1 << 25}
    return pb.CheckInRequest(round=night, backlog=backlog, **usual | changes)


@cache
def fingerprint_of(seed: int) -> bytes:
    """They are all of one task."""
    examples = Examples.of(random.Random(seed).sample(sums(2000), 64), Encoder(SMALL_MODEL))
    return fingerprint(Sketcher(BaseModel(SMALL_MODEL)), [examples[index] for index in range(64)])


@cache
def noise(rows: int, codec: int, size: float) -> bytes:
    return encode(np.random.default_rng(0).uniform(-size, size, (rows, CONFIG.width)).astype(np.float32), Codec(codec))


@cache
def made_up_half(layers: range, rank: int, codec: Codec, size: float) -> bytes:
    uniform = np.random.default_rng(0).uniform
    shapes = of_layers(initial_adapter(CONFIG, rank), layers)
    half = {
        key: Factors(*((size * uniform(-1, 1, factor.shape)).astype(np.float32) for factor in factors))
        for key, factors in shapes.items()
    }
    return pack(half, codec)
