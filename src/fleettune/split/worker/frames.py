"""Messages between a machine's own processes: pickles, each after its length. Both ends must be one user's."""

import asyncio
import os
import pickle
import socket
import struct
from typing import Any, BinaryIO

BUFFER_BYTES = 1 << 24
_LENGTH, _PEER = struct.Struct("<Q"), struct.Struct("3i")


def framed(message: object) -> tuple[bytes, bytes]:
    data = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return _LENGTH.pack(len(data)), data


class Outbox:
    """Sends the messages of one turn of the event loop as one list."""

    def __init__(self, writer: asyncio.StreamWriter) -> None:
        self.writer, self._messages = writer, list[object]()

    def send(self, *message: object) -> None:
        if not self._messages:
            asyncio.get_running_loop().call_soon(self._flush)
        self._messages.append(message)

    def _flush(self) -> None:
        messages, self._messages = self._messages, []
        if not self.writer.is_closing():
            self.writer.writelines(framed(messages))


async def receive(reader: asyncio.StreamReader) -> Any:
    """Raises `EOFError` or `OSError` once the other end has gone."""
    return pickle.loads(await reader.readexactly(*_LENGTH.unpack(await reader.readexactly(_LENGTH.size))))


def read(file: BinaryIO) -> Any:
    """None once the other end has gone."""
    return pickle.loads(file.read(*_LENGTH.unpack(length))) if (length := file.read(_LENGTH.size)) else None


def peer_of(connection: socket.socket) -> int:
    """The process at the other end. Raises `PermissionError` if it is another user's."""
    facts = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size)
    pid, user, _ = _PEER.unpack(facts)
    if user != os.geteuid():
        raise PermissionError(f"process {pid}, of user {user}, is at the worker's socket")
    return int(pid)
