"""Blobs, named by their content and cut into chunks. The hash in the key lets any node serve any read."""

import asyncio
import hashlib
import json
import logging
import random
import re
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence

from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.layout import BLOB_PREFIX, CHUNK_BYTES, NODES_PER_GROUP, READ_PREFIX
from fleettune.store.link import Link, NoAnswer, status_of
from fleettune.store.stream import PATIENCE_S, RETRY_PAUSE_S, SCRUB_TRIES, Stream

logger = logging.getLogger(__name__)

_LABEL = re.compile(r"[\w-]+(\.[\w-]+)*", re.ASCII)
_KEY = re.compile(_LABEL.pattern + r"\.[0-9a-f]{64}", re.ASCII)
_CHUNK_COUNT = "Chunks"
_WRITES_IN_FLIGHT = 4  # chunks, of all of a client's blobs together; the leader holds every client's in memory
_READS_IN_FLIGHT = 16
_CHUNKS_OF_ONE_BLOB = 4
_NODE_LAG_S = 2.0  # how long "not found" is doubted when a node could not be asked
_LISTING_BATCH = {"batch": 256, "max_bytes": CHUNK_BYTES}


class Blobs:
    def __init__(self, streams: Sequence[Stream]) -> None:
        self._streams = streams
        self._writing = asyncio.Semaphore(_WRITES_IN_FLIGHT * len(streams))
        self._reading = asyncio.Semaphore(_READS_IN_FLIGHT)

    async def put(self, label: str, data: bytes) -> str:
        """Returns the key once every chunk is synced on two nodes."""
        key = await key_of(label, data)
        stream, count = self._stream_of(key), chunks_for(len(data))

        async def write(index: int) -> None:
            async with self._writing:
                chunk = data[index * CHUNK_BYTES : (index + 1) * CHUNK_BYTES]
                await stream.write(f"{BLOB_PREFIX}.{key}.{index}", chunk, {_CHUNK_COUNT: str(count)})

        await _for_each(range(count), write, _CHUNKS_OF_ONE_BLOB)
        return key

    async def get(self, key: str, is_unhurried: bool = False) -> bytes:
        """An unhurried read asks for one chunk at a time and waits long for each, so it gets through a slow link."""
        stream, started = self._stream_of(key), time.monotonic()
        while True:
            denials = 0
            stream.check_identity()
            for link in random.sample(stream.links, len(stream.links)):
                try:
                    return await self._read(stream, link, key, is_unhurried)
                except NoAnswer:
                    pass
                except BlobMissing:
                    denials += 1
            waited = time.monotonic() - started
            if denials == len(stream.links) or (denials and waited > _NODE_LAG_S):
                raise BlobMissing(f"The store has no sound copy of {key}.")
            if waited > PATIENCE_S:
                raise StoreUnavailable(f"No store node answered a read of {key}.")
            await asyncio.sleep(RETRY_PAUSE_S)

    async def delete(self, key: str) -> None:
        await self._stream_of(key).call("PURGE", {"filter": f"{BLOB_PREFIX}.{key}.*"})

    async def keys(self) -> list[str]:
        """Every key with a chunk in the store, so also those whose `put` never finished."""
        return sorted(await self.chunk_counts())

    async def chunk_counts(self, label_start: str = "") -> Counter[str]:
        """How many chunks the store has of each blob, or of each whose label begins with those words."""
        keys: Counter[str] = Counter()
        pattern = ".".join(filter(None, (BLOB_PREFIX, label_start, ">")))
        for stream in self._streams:
            await stream.barrier()
            offset, total = 0, 1
            while offset < total:
                page = await stream.call("INFO", {"subjects_filter": pattern, "offset": offset})
                subjects = page["state"].get("subjects") or {}
                keys.update(map(_key_in, subjects))
                offset, total = offset + len(subjects), page["total"] if subjects else 0
        return keys

    async def holders(self) -> Counter[str]:
        """How many nodes hold a chunk of each key. Only a leader gives a list, so this reads every node's copy."""
        holders: Counter[str] = Counter()
        for stream in self._streams:
            await stream.barrier()
            last = (await stream.call("INFO", {}))["state"]["last_seq"]
            for link in stream.links:
                holders.update(await _keys_on(stream, link, last))
        return holders

    async def scrub(self, needed: Callable[[], Awaitable[set[str]]] | None = None) -> list[str]:
        """Says which node lacks what the caller needs, what the leader lists, or what the two other nodes supply.

        `needed` is asked again at the end, since a blob may be deleted meanwhile. A blob that is not needed, and that
        no node has whole, is an upload that was cut off.
        """
        keys = sorted({*(await needed() if needed else ()), *await self.keys(), *await self.holders()})
        suspects = [(link, key) for key in keys for link in self._stream_of(key).links]
        for _ in range(SCRUB_TRIES):
            suspects = [(link, key) for link, key in suspects if not await self._supplies(link, key)]
        kept = set(await self.keys())
        if needed:
            on_no_node = {key for key, nodes in Counter(key for _, key in suspects).items() if nodes == NODES_PER_GROUP}
            kept = (kept - on_no_node) | await needed()
        for key in {key for _, key in suspects} - kept:
            if sum([await self._supplies(link, key) for link in self._stream_of(key).links]) == NODES_PER_GROUP - 1:
                kept.add(key)
        # Once more, since an upload may have ended meanwhile.
        lacking = [(link, key) for link, key in suspects if key in kept and not await self._supplies(link, key)]
        return [f"{link.address} cannot supply the blob {key}" for link, key in lacking]

    async def _supplies(self, link: Link, key: str) -> bool:
        try:
            await self._read(self._stream_of(key), link, key)
        except (NoAnswer, BlobMissing):
            return False
        return True

    def _stream_of(self, key: str) -> Stream:
        if not _KEY.fullmatch(key):
            raise BlobMissing(f"{key[:200]!r} is not the key of a blob.")
        return self._streams[int(key[-8:], 16) % len(self._streams)]

    async def _read(self, stream: Stream, link: Link, key: str, is_unhurried: bool = False) -> bytes:
        chunks: dict[int, bytes] = {}

        async def read(index: int) -> int:
            async with self._reading:
                subject = f"{READ_PREFIX}.{stream.name}.{BLOB_PREFIX}.{key}.{index}"
                reply = await link.request(subject, b"", PATIENCE_S / 2 if is_unhurried else stream.attempt_s)
            count = (reply.headers or {}).get(_CHUNK_COUNT, "")
            if status_of(reply) is not None or not count.isdecimal():
                raise BlobMissing(key)
            chunks[index] = reply.data
            return int(count)

        await _for_each(range(1, await read(0)), read, 1 if is_unhurried else _CHUNKS_OF_ONE_BLOB)
        data = b"".join(chunks[index] for index in sorted(chunks))
        if await _digest(data) != key[-64:]:
            logger.warning("store node %s has a damaged copy of %s", link.address, key)
            raise BlobMissing(key)
        return data


async def _keys_on(stream: Stream, link: Link, through: int) -> set[str]:
    keys, after, failures = set(), 0, 0
    while after < through and failures < SCRUB_TRIES:
        request = json.dumps({"seq": after + 1, "next_by_subj": f"{BLOB_PREFIX}.>", **_LISTING_BATCH}).encode()
        batch = await link.request_batch(f"{READ_PREFIX}.{stream.name}", request, stream.attempt_s)
        failures = 0 if batch else failures + 1
        for headers in (each.headers or {} for each in batch):
            keys.add(_key_in(headers["Nats-Subject"]))
            after = int(headers["Nats-Sequence"])
    return set(filter(_KEY.fullmatch, keys))


def _key_in(subject: str) -> str:
    return subject.partition(".")[2].rpartition(".")[0]


async def key_of(label: str, data: bytes) -> str:
    if not _LABEL.fullmatch(label):
        raise ValueError(f"a blob's label is words joined by dots, not {label!r}")
    return f"{label}.{await _digest(data)}"


def chunks_for(size: int) -> int:
    return max(1, -(-size // CHUNK_BYTES))


async def _for_each(indices: Sequence[int], action: Callable[[int], Awaitable[object]], at_once: int) -> None:
    """Act on a few indices at a time, and stop at the first failure."""

    async def work(share: Iterable[int]) -> None:
        for index in share:
            await action(index)

    if len(indices) <= 1:
        return await work(indices)
    remaining = iter(indices)
    workers = [asyncio.create_task(work(remaining)) for _ in range(min(len(indices), at_once))]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            worker.cancel()


async def _digest(data: bytes) -> str:
    """A large blob is hashed on a thread, so that the event loop keeps turning."""
    digest = await asyncio.to_thread(hashlib.sha256, data) if len(data) > 4 * CHUNK_BYTES else hashlib.sha256(data)
    return digest.hexdigest()
