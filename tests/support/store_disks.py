"""What can befall the files of a store node, and the check that nothing has come of it."""

import asyncio
import os
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from fleettune.store.entries import Stored
from fleettune.store.segments import MARKS_FILE, Segments, files_in
from fleettune.store.server import StoreNode
from tests.support.store import NODES, Trio
from tests.support.store_traffic import read_log


def change(path: Path, how: Callable[[bytes], bytes]) -> None:
    data = how(path.read_bytes())
    with path.open("r+b") as file:
        file.write(data)
        file.truncate()


def flip(data: bytes, place: int) -> bytes:
    return data[:place] + bytes([data[place] ^ 1]) + data[place + 1 :]


HARMS: dict[str, Callable[[Path], None]] = {
    "a flipped bit": lambda path: change(path, lambda data: flip(data, len(data) // 2)),
    "a sector of zeros": lambda path: change(path, lambda data: bytes(4096) + data[4096:]),
    "cut short": lambda path: change(path, lambda data: data[: len(data) // 2]),
    "emptied": lambda path: change(path, lambda data: b""),
    "deleted": Path.unlink,
}


def file_with(node: StoreNode, data: bytes) -> Path:
    [path] = [path for path in files_in(node.data_folder) if data in path.read_bytes()]
    return path


def flip_a_bit(node: StoreNode, data: bytes, offset: int = 3) -> None:
    """Without a trace in the file's size or time, as a failing disk does it."""
    before = (path := file_with(node, data)).stat()
    change(path, lambda contents: flip(contents, contents.index(data) + offset))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def entries_on(segments: Segments) -> list[Stored]:
    """From the trim to the first hole."""
    entries: list[Stored] = []
    while more := segments.read(segments.marks.trimmed + len(entries)):
        entries += more
    return entries


def rewrite_disk(node: StoreNode, kept: slice) -> None:
    """Leaves a stopped node only those entries. With none, it has joined the store and fetched nothing yet."""
    entries = entries_on(segments := Segments(node.data_folder))[kept]
    for path in [*files_in(node.data_folder), *node.data_folder.glob(MARKS_FILE)]:
        path.unlink()
    Segments(node.data_folder).write(
        entries, replace(segments.marks, level=segments.marks.level if entries else 0, last=0)
    )


def asides(trio: Trio) -> list[int]:
    return [len(list(node.folder.glob("aside-*"))) for node in trio.nodes]


async def fill(trio: Trio, count: int, size: int = 400_000) -> list[bytes]:
    """Appends that many entries, of which three fill a file. It waits for no node that is down."""
    store, entries = await trio.connect(), [os.urandom(size) for _ in range(count)]
    for data in entries:
        await store.log.append(data)
    if len(trio.processes) == len(NODES):
        await trio.wait_until_level()
    return entries


async def assert_every_node_holds(trio: Trio, entries: list[bytes]) -> None:
    """The store comes up by itself and takes a write, and each node alone then supplies the whole log."""
    store = await asyncio.wait_for(trio.connect(), 120)
    await store.log.append(b"last")
    await trio.wait_until_level()
    assert await store.log.last_sequence() == len(entries) + 1
    for index in NODES:
        log = await read_log(await trio.connect(only=index), len(entries) + 1)
        assert [entry.data for entry in log] == [*entries, b"last"], f"node {index} holds another log"


async def wait_until_said(capfd, *words: str) -> None:
    said = ""
    async with asyncio.timeout(60):
        while not all(each in (said := said + capfd.readouterr().err) for each in words):
            await asyncio.sleep(0.1)
