"""The calls that a node answers of its blobs and its gate, and a connection to one.

A call is a request and its bytes, then a reply and its bytes. While the node works it sends empty frames, so a call
fails only by silence, however slow the link.
"""

import asyncio
import re
import ssl
import struct
import time
from collections.abc import AsyncIterator, Callable, Iterable
from enum import Enum
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from fleettune.store.labels import SNAPSHOT
from fleettune.store.layout import Address
from fleettune.store.tls import STORE_NAME, tls_context

T = TypeVar("T")

PROTOCOL = "blobs/1"
"""Named in the TLS handshake, since the port is also the NATS server's."""
SILENCE_S = 10.0
BEAT = bytes(4)
PIECE_BYTES = 1 << 20
BATCH_BLOBS, BATCH_BYTES = 32, 2 << 20
"""The most in one call that carries several blobs. A node holds those whole, and a lone blob only piece by piece."""
NODES, FOLDER = "nodes", "folder"
"""The places for blobs, besides a bucket's URL."""
OWED = -1
"""In a listing, the size of a copy that the node knows of and does not have."""
THE_UPGRADE = "upgrade"
"""The name in which `fleettune upgrade` asks for the place."""
UPGRADING = "An upgrade has not finished: wait for it, or run `fleettune upgrade` again."
"""The answer to anybody else, from a node that `fleettune upgrade` runs. Nobody reaches a blob without the place, and
nobody writes to the ledger before listing its snapshots, so this keeps out the servers of release 0.2.0 as well."""

LABEL = re.compile(r"[\w-]+(\.[\w-]+)*", re.ASCII)
KEY = re.compile(LABEL.pattern + r"\.[0-9a-f]{64}", re.ASCII)
is_store = re.compile(r"[\w-]+", re.ASCII).fullmatch
is_blob = re.compile(rf"[\w-]+/{KEY.pattern}", re.ASCII).fullmatch
is_copy = re.compile(rf"[\w-]+/{KEY.pattern}@[0-9a-f]{{16}}", re.ASCII).fullmatch
is_snapshot = re.compile(rf"[\w-]+/{SNAPSHOT}\.", re.ASCII).match
"""Only a snapshot lets the log be trimmed, so some room is kept for those alone."""
is_place = re.compile(rf"{NODES}|{FOLDER}|s3://[a-z0-9][a-z0-9.-]+(/[\w-][\w.-]*)*", re.ASCII).fullmatch

_LENGTH = struct.Struct("<I")
_IDLE_CONNECTIONS = 16


class Request(msgspec.Struct, frozen=True):
    """A blob's name is STORE/KEY. On replicas, a copy of it is named STORE/KEY@ID."""

    verb: Literal[
        "report",
        "upgrading",
        "claim",
        "place",
        "health",
        "put",
        "has",
        "get",
        "gather",
        "check",
        "list",
        "copies",
        "compare",
        "deleted",
        "delete",
    ]
    """`gather` reads those of several small blobs that the node has, `copies` lists only the blobs that are named, and
    `compare` only the shards whose digests differ."""
    place: str = ""
    """Where the caller believes the blobs to be. A node that keeps them elsewhere refuses."""
    name: str = ""
    """For a listing, how the names begin."""
    names: list[str] = []
    sizes: list[int] = []
    """For a put, those of `names`. Their bytes follow one another."""
    but: str = ""
    """For a listing, how the names begin that it leaves out."""
    digests: dict[str, int] = {}

    @property
    def size(self) -> int:
        return sum(self.sizes)


class Status(Enum):
    OK = "ok"
    MISSING = "missing"
    UNSURE = "unsure"
    """The node has a damaged copy, or may have forgotten what it once confirmed."""
    FULL = "full"
    FAILED = "failed"


class Reply(msgspec.Struct):
    status: Status = Status.OK
    text: str = ""
    sizes: dict[str, int] = {}
    quota: int = 0
    used: int = 0
    stores: list[str] = []
    """Those whose blobs clients have asked for."""
    shards: list[str] = []
    """Those that a comparison has listed."""
    size: int = 0
    data: bytes = b""
    """Travels after the reply."""


def leave_out(sizes: dict[str, int], start: str) -> dict[str, int]:
    """Returns a listing without the names that begin so, if a start is given."""
    return {name: size for name, size in sizes.items() if not name.startswith(start)} if start else sizes


def cut_up(data: bytes, sizes: Iterable[int]) -> list[bytes]:
    return [data[start:stop] for start, stop in pairwise(accumulate(sizes, initial=0))]


def tls_for(credentials_folder: Path) -> ssl.SSLContext:
    (tls := tls_context(credentials_folder)).set_alpn_protocols([PROTOCOL])
    return tls


def frame(message: Request | Reply) -> bytes:
    data = msgspec.msgpack.encode(message)
    return _LENGTH.pack(len(data)) + data


async def read_frame(reader: asyncio.StreamReader, kind: type[T], moved: Callable[[], None]) -> T:
    while not (length := _LENGTH.unpack(await reader.readexactly(_LENGTH.size))[0]):
        moved()
    return msgspec.msgpack.decode(b"".join([each async for each in pieces_of(reader, length, moved)]), type=kind)


async def pieces_of(reader: asyncio.StreamReader, size: int, moved: Callable[[], None]) -> AsyncIterator[bytes]:
    while size:
        if not (piece := await reader.read(min(size, PIECE_BYTES))):
            raise ConnectionResetError("the connection was closed")
        moved()
        size -= len(piece)
        yield piece


class Peer:
    """One node."""

    def __init__(self, address: Address, tls: ssl.SSLContext) -> None:
        self.address = address
        self.troubled_at = 0.0
        """When it last failed a call, or kept one waiting."""
        self._tls = tls
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def call(
        self, request: Request, data: bytes = b"", moved: Callable[[], None] = lambda: None, silence_s: float = 0
    ) -> Reply:
        """One attempt, which never raises for the node or the link. It calls `moved` at each sign of progress."""
        loop, silence_s = asyncio.get_running_loop(), silence_s or SILENCE_S

        def on_progress() -> None:
            if not silence.expired():
                silence.reschedule(loop.time() + silence_s)
            moved()

        try:
            async with asyncio.timeout(silence_s) as silence:
                return await self._exchange(request, data, on_progress)
        except (OSError, EOFError, RuntimeError, msgspec.DecodeError) as error:
            self.troubled_at = time.monotonic()
            self.hang_up()
            return Reply(Status.FAILED, f"it does not answer ({str(error) or 'silence'})")

    def hang_up(self) -> None:
        while self._idle:
            self._idle.pop()[1].transport.abort()

    async def _exchange(self, request: Request, data: bytes, moved: Callable[[], None]) -> Reply:
        reader, writer = await self._connection()
        sending, is_reusable = asyncio.create_task(_send(writer, request, data)), False
        try:
            reply = await read_frame(reader, Reply, moved)
            reply.data = b"".join([each async for each in pieces_of(reader, reply.size, moved)])
            is_reusable = sending.done() and sending.result() and len(self._idle) < _IDLE_CONNECTIONS
            return reply
        finally:
            sending.cancel()
            if is_reusable:
                self._idle.append((reader, writer))
            else:
                writer.transport.abort()

    async def _connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while self._idle:
            reader, writer = self._idle.pop()
            if not (reader.at_eof() or writer.is_closing()):
                return reader, writer
            writer.transport.abort()
        reader, writer = await asyncio.open_connection(self.address.host, self.address.port, limit=PIECE_BYTES)
        try:
            await writer.start_tls(self._tls, server_hostname=STORE_NAME)
        except BaseException:
            writer.transport.abort()
            raise
        return reader, writer


async def _send(writer: asyncio.StreamWriter, request: Request, data: bytes) -> bool:
    """Whether all of it was sent. A node may refuse a put before it has the bytes."""
    try:
        writer.write(frame(request))
        for start in range(0, len(data), PIECE_BYTES):
            writer.write(memoryview(data)[start : start + PIECE_BYTES])
            await writer.drain()
    except (OSError, RuntimeError):  # uvloop raises the second for a write after the close
        return False
    return True
