"""Devices that make a night's first calls at a fraction of the coordinator's cost, so that one core can flood it.

Each has its own key, and makes a whole handshake, a `Hello` that takes a folder's term, and a `CheckIn`. It gives up
and backs off as a real one does. Its first message is made beforehand, and sent again until a server answers it.
"""

import asyncio
import gc
import json
import os
import ssl
import sys
import time
from collections import Counter
from contextlib import suppress
from functools import cache
from pathlib import Path

import uvloop
from google.protobuf.message import Message
from hpack import Encoder, NeverIndexedHeaderTuple
from hyperframe.frame import DataFrame, Frame, HeadersFrame, SettingsFrame

from fleettune.device.servers import CROWD_HEAD_START, pause_s
from fleettune.ops.launch.deployment import Deployment
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.connection import SILENCE_S, _headers
from fleettune.wire.files import memory_file
from fleettune.wire.identity import Authority, Credentials, dns_name
from tests.support.light import check_in, framed

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + SettingsFrame().serialize()
FRAME_HEAD = 9


def flood_names(count: int) -> list[str]:
    return [f"lean-{number}" for number in range(count)]


@cache
def _encoded_headers(path: str) -> bytes:
    headers = _headers(path, dns_name("coordinator"), SILENCE_S)
    return Encoder().encode([NeverIndexedHeaderTuple(*each) for each in headers], huffman=False)


class Lean:
    def __init__(self, credentials: Credentials, address: str) -> None:
        self._host, _, self._port = address.rpartition(":")
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._context.check_hostname, self._context.verify_mode = False, ssl.CERT_NONE
        self._context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._context.set_alpn_protocols(["h2", credentials.knock])
        with os.fdopen(memory_file("key"), "wb", buffering=0) as file:
            file.write(credentials.key_pem + credentials.certificate_pem)
            self._context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
        self._begin_handshake()

    async def check_in(self, tally: Counter) -> None:
        failures = 0
        while True:
            tally["dials"] += 1
            with suppress(OSError):
                return await self._try(tally)
            if not self._first_message:
                self._begin_handshake()
            await asyncio.sleep(pause_s(CROWD_HEAD_START + failures))
            failures += 1

    def _begin_handshake(self) -> None:
        self._incoming, self._outgoing, self._plain = ssl.MemoryBIO(), ssl.MemoryBIO(), b""
        self._tls = self._context.wrap_bio(self._incoming, self._outgoing, server_hostname=dns_name("coordinator"))
        self._has_shaken_hands()
        self._first_message = self._outgoing.read()

    def _has_shaken_hands(self) -> bool:
        with suppress(ssl.SSLWantReadError):
            self._tls.do_handshake()
            return True
        return False

    async def _try(self, tally: Counter) -> None:
        async with asyncio.timeout(SILENCE_S):
            self._reader, self._writer = await asyncio.open_connection(self._host, int(self._port))
        try:
            async with asyncio.timeout(SILENCE_S):
                self._writer.write(self._first_message)
                await self._receive()
                self._first_message = b""
                tally["handshakes"] += 1
                while not self._has_shaken_hands():
                    await self._receive()
            self._tls.write(PREFACE)
            await self._call(1, calls.HELLO, pb.HelloRequest(pause="", folder_term=1, start=pb.Start()))
            await self._call(3, calls.CHECK_IN, check_in(total=0, cluster="c1", folder_term=1))
        finally:
            self._writer.close()

    async def _call(self, stream: int, call: calls.Call, request: Message) -> None:
        """Raises `OSError` unless it is answered."""
        self._tls.write(HeadersFrame(stream, _encoded_headers(call.path), flags=["END_HEADERS"]).serialize())
        self._tls.write(DataFrame(stream, framed(request.SerializeToString()), flags=["END_STREAM"]).serialize())
        is_answered = False
        async with asyncio.timeout(SILENCE_S):
            while "END_STREAM" not in (frame := await self._next_frame()).flags:
                is_answered |= isinstance(frame, DataFrame)
                if isinstance(frame, SettingsFrame) and "ACK" not in frame.flags:
                    self._tls.write(SettingsFrame(flags=["ACK"]).serialize())
        if not is_answered:
            raise ConnectionError("it is told to try again")

    async def _next_frame(self) -> Frame:
        """Its body is left out."""
        while len(self._plain) < FRAME_HEAD + int.from_bytes(self._plain[:3]):
            try:
                self._plain += self._tls.read(1 << 14)
            except ssl.SSLWantReadError:
                await self._receive()
        frame, size = Frame.parse_frame_header(memoryview(self._plain[:FRAME_HEAD]))
        self._plain = self._plain[FRAME_HEAD + size :]
        return frame

    async def _receive(self) -> None:
        self._writer.write(self._outgoing.read())
        if not (data := await self._reader.read(1 << 16)):
            raise ConnectionError("the server hung up")
        self._incoming.write(data)


async def main(file: Path, count: int, within_s: float, limit_s: float) -> None:
    """Begins at the first line of its input, and prints its tally once every device has checked in, or in time."""

    async def call(device: Lean, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await device.check_in(tally)
        tally["checked_in"] += 1

    deployment, tally = Deployment.load(file), Counter()
    authority, address = Authority.load(deployment.authority), deployment.of_role("coordinator")[0].address
    devices = [Lean(authority.issue("device", name), address) for name in flood_names(count)]
    for _ in range(1000):
        check_in()  # makes the fingerprints beforehand
    gc.disable()
    print("ready", flush=True)
    sys.stdin.readline()
    started = time.process_time()
    calling = [asyncio.create_task(call(each, within_s * index / count)) for index, each in enumerate(devices)]
    await asyncio.wait(calling, timeout=limit_s)
    print(json.dumps(tally | Counter(clients_cpu_s=round(time.process_time() - started))), flush=True)


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1]), int(sys.argv[2]), *map(float, sys.argv[3:])))
