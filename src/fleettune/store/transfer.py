"""A stream's message files, copied from one stopped node to another over their gates' connection."""

import asyncio
import json
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from fleettune.store.positions import messages_folder

_FILE_S = 120.0  # a file has at most about 8 MB


async def send_messages(
    writer: asyncio.StreamWriter, data_folder: Path, stream: str, is_still_stopped: Callable[[], bool]
) -> None:
    """Each file after a line with its name and size. An empty line then says that none changed meanwhile."""
    for path in sorted(messages_folder(data_folder, stream).iterdir()):
        data = await asyncio.to_thread(path.read_bytes)
        writer.write(json.dumps([path.name, len(data)]).encode() + b"\n" + data)
        await asyncio.wait_for(writer.drain(), _FILE_S)
    if is_still_stopped():
        writer.write(b"\n")


async def receive_messages(reader: asyncio.StreamReader, data_folder: Path, stream: str) -> None:
    """This node's own files are replaced only once all the others are on its disk."""
    scratch = data_folder / "transfer"
    shutil.rmtree(scratch, ignore_errors=True)
    (incoming := scratch / "incoming").mkdir(parents=True)
    try:
        while (line := await asyncio.wait_for(reader.readuntil(), _FILE_S)) != b"\n":
            name, size = json.loads(line)
            data = await asyncio.wait_for(reader.readexactly(size), _FILE_S)
            await asyncio.to_thread(_write, incoming / Path(name).name, data)
        _sync(incoming)
        (target := messages_folder(data_folder, stream)).mkdir(parents=True, exist_ok=True)
        target.rename(scratch / "replaced")  # after a crash here the node lacks messages, as before, and copies again
        incoming.rename(target)
        _sync(target.parent)
    finally:
        shutil.rmtree(scratch, ignore_errors=True)


def _write(path: Path, data: bytes) -> None:
    path.write_bytes(data)
    _sync(path)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
