"""A folder of a node's data, copied from one stopped node to another over their gates' connection."""

import asyncio
import json
import os
from collections.abc import Callable
from pathlib import Path

_FILE_S = 120.0  # a file has at most about 8 MB


async def send_folder(writer: asyncio.StreamWriter, folder: Path, is_still_stopped: Callable[[], bool]) -> None:
    """Each file after a line with its name and size. An empty line then says that none changed meanwhile."""
    for path in sorted(filter(Path.is_file, folder.rglob("*"))):
        data = await asyncio.to_thread(path.read_bytes)
        writer.write(json.dumps([str(path.relative_to(folder)), len(data)]).encode() + b"\n" + data)
        await asyncio.wait_for(writer.drain(), _FILE_S)
    if is_still_stopped():
        writer.write(b"\n")


async def receive_folder(reader: asyncio.StreamReader, folder: Path) -> None:
    folder.mkdir(parents=True)
    while (line := await asyncio.wait_for(reader.readuntil(), _FILE_S)) != b"\n":
        name, size = json.loads(line)
        if not (path := (folder / name).resolve()).is_relative_to(folder.resolve()):
            raise ValueError(f"{name} is outside the folder")
        data = await asyncio.wait_for(reader.readexactly(size), _FILE_S)
        path.parent.mkdir(parents=True, exist_ok=True)
        await asyncio.to_thread(path.write_bytes, data)


def put_in_place(incoming: Path, folder: Path) -> None:
    """This node's own files are replaced only once all the others are on its disk."""
    for each in (*incoming.rglob("*"), incoming):
        _sync(each)
    folder.mkdir(parents=True, exist_ok=True)
    folder.rename(incoming.with_suffix(".replaced"))  # after a crash here the node still lacks them, and copies again
    incoming.rename(folder)
    _sync(folder.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
