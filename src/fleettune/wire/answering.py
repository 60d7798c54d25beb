"""Answers a door's callers on the event loop itself, where other servers splice them to grpcio."""

import asyncio
import ssl
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from functools import partial
from typing import NoReturn

from fleettune.wire.door import Door
from fleettune.wire.files import load_key
from fleettune.wire.identity import Credentials
from fleettune.wire.line import Line, Port
from fleettune.wire.streams import Streams, Terms

HANDSHAKE_THREADS = 4
GRACE_S, _LOOK_EVERY_S = 2, 0.01
"""The first is for the calls that are under way when a server stops."""


@asynccontextmanager
async def answering_lines(listen: str, credentials: Credentials, terms: Terms, door: Door) -> AsyncIterator[None]:
    threads = ThreadPoolExecutor(HANDSHAKE_THREADS, "handshake")
    port = Port(tls=_tls_for_devices(credentials), threads=threads, begin=partial(Streams, terms), lines=set())
    door.answer = partial(Line, port)
    clock = asyncio.create_task(_count_seconds(port.lines))
    try:
        with door.open(listen):
            yield
    finally:
        try:
            await _close_when_idle(port.lines)
        finally:
            clock.cancel()
            door.close()
            threads.shutdown(wait=False)


def _tls_for_devices(credentials: Credentials) -> ssl.SSLContext:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.options |= ssl.OP_NO_RENEGOTIATION | ssl.OP_NO_TICKET
    tls.num_tickets = 0
    tls.set_alpn_protocols(["h2"])
    tls.load_verify_locations(cadata=credentials.devices_ca_pem.decode())
    load_key(tls, credentials.key_pem + credentials.certificate_pem)
    return tls


async def _count_seconds(lines: set[Line]) -> NoReturn:
    while True:
        await asyncio.sleep(1)
        for line in [*lines]:
            line.note_second()


async def _close_when_idle(lines: set[Line]) -> None:
    for session in [line.session for line in lines if line.session]:
        session.note_stopping()
    for _ in range(round(GRACE_S / _LOOK_EVERY_S)):
        for line in [line for line in lines if not (line.session and line.session.is_busy)]:
            line.close()
        if not lines:
            return
        await asyncio.sleep(_LOOK_EVERY_S)
