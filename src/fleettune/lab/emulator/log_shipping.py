"""A machine's histories and logs, sent to the controlling machine through the store as they grow.

So a machine that is destroyed takes only its last seconds with it.
"""

import asyncio
import time
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from fleettune.lab.emulator.share import Share
from fleettune.ops.launch.logs import LOG_FILE
from fleettune.store.client import Store
from fleettune.store.labels import Label

_KIND = "logs"


class Piece(msgspec.Struct, array_like=True):
    path: str
    offset: int
    lines: bytes


class Shipper:
    def __init__(self, store: Store, share: Share) -> None:
        self._store = store
        self._share = share
        self._kind = f"{_KIND}-{share.deployment.hosts.index(share.host)}"
        self._shipped: dict[str, int] = {}

    async def ship(self) -> None:
        pieces = await asyncio.to_thread(lambda: list(self._pieces()))
        if pieces:
            batch = await asyncio.to_thread(zlib.compress, msgspec.msgpack.encode(pieces), 3)
            await self._store.blobs.put(str(Label(self._kind, time.time_ns())), batch)
            self._shipped |= {piece.path: piece.offset + len(piece.lines) for piece in pieces}

    def _pieces(self) -> Iterator[Piece]:
        share = self._share
        histories = [share.device_folder(device) / "history.jsonl" for device in share.devices]
        logs = [share.deployment.folder(server) / LOG_FILE for server in share.deployment.on(share.host)]
        for path in filter(Path.exists, [*histories, *logs, share.log]):
            name = str(path.relative_to(share.run))
            with path.open("rb") as file:
                offset = file.seek(self._shipped.get(name, 0))
                fresh = file.read()
            if lines := fresh[: fresh.rfind(b"\n") + 1]:
                yield Piece(name, offset, lines)
        for path in share.captures.glob("*.json"):
            yield Piece(str(path.relative_to(share.run)), 0, path.read_bytes())


async def gather(store: Store, run: Path) -> None:
    by_machine = defaultdict(list)
    for key in sorted((key for key in await store.blobs.keys() if key.startswith(_KIND)), key=Label.of):
        by_machine[Label.of(key).kind].append(key)
    for keys in by_machine.values():
        await asyncio.to_thread(unpack, await asyncio.gather(*map(store.blobs.get, keys)), run)


def unpack(batches: Iterable[bytes], run: Path) -> None:
    """A machine that restarts ships each file from its start, which may by then be shorter or another: keep both."""
    files: dict[str, bytearray] = defaultdict(bytearray)
    for batch in batches:
        for piece in msgspec.msgpack.decode(zlib.decompress(batch), type=list[Piece]):
            held = files[piece.path]
            if piece.path.endswith(".json"):
                held[:] = piece.lines
            elif piece.offset == len(held):
                held += piece.lines
            else:
                known = set(bytes(held).splitlines(keepends=True))
                held += b"".join(line for line in piece.lines.splitlines(keepends=True) if line not in known)
    for name, content in files.items():
        (run / name).parent.mkdir(parents=True, exist_ok=True)
        (run / name).write_bytes(content)
