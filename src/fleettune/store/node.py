"""A store node: the start gate, and whenever the gate allows them, the NATS server and the log's replica."""

import asyncio
import fcntl
import logging
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from typing import IO

from fleettune.errors import UserError, first_of
from fleettune.store.blobs.calls import PIECE_BYTES, PROTOCOL
from fleettune.store.blobs.node import BlobNode, FolderGone, check_blobs_place, running_blob_node
from fleettune.store.disk_probe import LEAST_ROOM, TAKES_NO_WRITES, DiskProbe
from fleettune.store.errors import StoreUnavailable
from fleettune.store.folder_format import check_format, note_format
from fleettune.store.generation import create_stream
from fleettune.store.identity import identity_of, join_store, new_stamp
from fleettune.store.link import Link
from fleettune.store.replica import Disk, Replica
from fleettune.store.server import StoreNode, running_server, wait_for_exit, write_configuration
from fleettune.store.startup.gate import Gate
from fleettune.store.startup.routes import Routes
from fleettune.store.stream import Stream
from fleettune.store.tls import tls_context
from fleettune.wire.door import Door
from fleettune.wire.files import replace_file

__all__ = ["StoreNode", "check_place", "run_store_node"]

logger = logging.getLogger(__name__)

UPGRADING_FROM = "FLEETTUNE_UPGRADING_FROM"
"""The variable by which `fleettune upgrade` reserves the new store's nodes for itself."""

_LOCK_WAIT_S = 10.0
_RELOAD_S = 0.5
_ATTEMPT_S = 0.5
_MAX_STRANGERS = 32
_PLACE_FILE = "place"
_PLACE = re.compile(r"node [1-3] of group \d+ of \d+")


async def run_store_node(node: StoreNode, probe: DiskProbe | None = None) -> None:
    """Runs until cancelled. Call it on a thread that lives as long as the process: the server dies with the thread."""
    probe = probe or DiskProbe(node.folder)
    with await _wait_for_disks(node, probe) as lock:
        await _take(lock, node)
        _check_ports(node)
        gate = Gate(node, disk := Disk(node))
        async with running_blob_node(node) as blobs, listening(node, blobs):
            blobs.report, blobs.upgrading_from = gate.report, os.environ.get(UPGRADING_FROM, "")
            with probe.running():
                await _wait_for_room(node)
                if node.group:  # the log is the first group's
                    await asyncio.Event().wait()
                while True:
                    try:
                        await _serve(node, gate, disk, blobs, lock)
                    except* OSError as errors:
                        logger.error("%s: its disk has failed (%s); mend %s", node.name, first_of(errors), node.folder)
                        gate.fall_silent()
                        await asyncio.sleep(1)
                    gate.keep_answering()
                    await _wait_for_room(node)


@asynccontextmanager
async def listening(node: StoreNode, blobs: BlobNode) -> AsyncIterator[None]:
    """The node's first port. A caller whose handshake does not name the node's own protocol is passed on to NATS."""
    server_at = socket.gethostbyname(node.server_address.host), node.server_address.port
    door = Door(_MAX_STRANGERS, diverted_to=lambda hello: None if PROTOCOL.encode() in hello else server_at)

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        door.trust(os.fsdecode(writer.get_extra_info("peername") or ""))
        with suppress(asyncio.CancelledError):  # Python 3.11 logs a traceback for a handler that ends so
            await blobs.serve(reader, writer)

    (inside := socket.socket(socket.AF_UNIX)).bind(f"\0{door.inside}")
    tls = tls_context(node.credentials_folder, listening=True)
    server = await asyncio.start_unix_server(answer, sock=inside, ssl=tls, limit=PIECE_BYTES)
    with closing(server), closing(door), door.open(f"{node.listen_host}:{node.address.port}"):
        yield


async def _serve(node: StoreNode, gate: Gate, disk: Disk, blobs: BlobNode, lock: IO[bytes]) -> None:
    """Runs in one generation, from the gate's leave until there is a reason to stop."""
    generation, is_founder = await gate.wait_for_leave_to_start()
    blobs.use(identity := disk.segments.identity)

    def configure() -> None:
        write_configuration(node, identity, generation, gate.routes.write(node.folder.resolve()))

    gate.routes.changed.clear()
    await asyncio.to_thread(configure)
    async with running_server(node, lock) as server:
        link = Link(node.server_address, tls_context(node.credentials_folder))
        replica, stream = Replica(node, disk, generation, link), Stream([link], _ATTEMPT_S)

        async def is_idle() -> bool:
            with suppress(StoreUnavailable):
                return await stream.end(_ATTEMPT_S) == replica.confirmed
            return False

        async def replicate() -> None:
            if is_founder:
                await create_stream(stream, generation)
            await replica.run()

        try:
            async with asyncio.TaskGroup() as tasks:
                endings = list(map(tasks.create_task, [wait_for_exit(server), gate.wait_for_call_to_stop(is_idle)]))
                chores = list(
                    map(tasks.create_task, [replicate(), _follow_peers(configure, gate.routes, link, server)])
                )
                await asyncio.wait(endings, return_when=asyncio.FIRST_COMPLETED)
                for task in endings + chores:
                    task.cancel()
        finally:
            await link.close()
        if server.returncode is not None:
            logger.error("%s: the server ended with code %d; see %s", node.name, server.returncode, node.server_log)


async def _follow_peers(
    configure: Callable[[], None], routes: Routes, link: Link, server: subprocess.Popen[bytes]
) -> None:
    """Has the server reload its settings whenever a peer has a new gate."""
    while not link.is_up:  # the signal would end a server that has only just begun
        await asyncio.sleep(0.05)
    while await routes.changed.wait():
        routes.changed.clear()
        try:
            await asyncio.to_thread(configure)
            server.send_signal(signal.SIGHUP)
        except OSError:
            routes.changed.set()
        await asyncio.sleep(_RELOAD_S)


async def _wait_for_disks(node: StoreNode, probe: DiskProbe) -> IO[bytes]:
    """Opens the folder's lock, once that can be written and the blobs are there. Until then, `probe` says why not."""
    while True:
        try:
            check_format(node.folder)
            check_place(node)
            node.folder.mkdir(parents=True, exist_ok=True)
            lock, probe.trouble = (node.folder / "lock").open("ab"), ""
            return lock
        except FolderGone:
            trouble = f"its blobs were in {node.shared_blobs_folder}, which is gone: mount it, or restore a backup"
        except OSError as error:
            trouble = f"{TAKES_NO_WRITES} ({error.strerror}): mend {node.folder}"
        if trouble != probe.trouble:
            logger.error("%s: %s", node.name, trouble)
        probe.trouble = trouble
        await asyncio.sleep(1)


async def _wait_for_room(node: StoreNode) -> None:
    if trouble := await asyncio.to_thread(_prepare_disk, node):
        logger.error("%s: %s", node.name, trouble)
        while await asyncio.to_thread(_prepare_disk, node):
            await asyncio.sleep(1)


def _prepare_disk(node: StoreNode) -> str | None:
    """Notes what the folder is, or says why not. A quota or a failing disk refuses writes with space to spare."""
    if shutil.disk_usage(node.folder).free < LEAST_ROOM:
        return f"the disk is full; free {LEAST_ROOM >> 20} MB under {node.folder}"
    try:
        note_format(node.folder)
        replace_file(node.folder / _PLACE_FILE, _place(node).encode())
        if node.group and not identity_of(node.data_folder):  # it keeps no log, and this shows that the disk is in use
            join_store(node.data_folder, new_stamp())
    except OSError as error:
        return f"the disk takes no writes ({error.strerror}); mend {node.folder}"
    return None


async def _take(lock: IO[bytes], node: StoreNode) -> None:
    """The server of a node that was just killed may need a moment to follow it."""
    for _ in range(int(_LOCK_WAIT_S / 0.05)):
        try:
            return fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            await asyncio.sleep(0.05)
    raise UserError(f"Another store node is using {node.folder}: stop it, or give this one a folder of its own.")


def _place(node: StoreNode) -> str:
    return f"node {node.index + 1} of group {node.group + 1} of {node.groups}"


def check_place(node: StoreNode) -> None:
    """Refuses a disk made for another node: it would vote under the wrong name, begin a second ledger, or lack its
    blobs."""
    path = node.folder / _PLACE_FILE
    place = path.read_text(errors="replace") if node.data_folder.exists() and path.exists() else ""
    if _PLACE.fullmatch(place) and place != _place(node):  # a damaged one would keep the peers from starting too
        raise UserError(
            f"The disk of {node.name} is that of store {place}, and the deployment file makes it {_place(node)}: "
            "put the store's machines back in their old order and number. To change those, see docs/runbook.md."
        )
    check_blobs_place(node)


def _check_ports(node: StoreNode) -> None:
    for port in (node.address.port, node.address.route_port, node.address.server_port):
        try:
            socket.create_server((node.listen_host, port)).close()
        except OSError as error:
            raise UserError(
                f"Store node {node.name} cannot listen on {node.listen_host}:{port} ({error.strerror}): "
                "give it three free ports in a row."
            ) from None
