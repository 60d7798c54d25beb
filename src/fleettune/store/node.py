"""A store node: the start gate, and the NATS server whenever the gate allows it."""

import asyncio
import fcntl
import logging
import shutil
import socket
from typing import IO

from fleettune.errors import UserError
from fleettune.store.disk_probe import LEAST_ROOM, DiskProbe
from fleettune.store.gate import Gate
from fleettune.store.provision import provision
from fleettune.store.server import StoreNode, running_server, wait_for_exit, write_configuration
from fleettune.wire.files import replace_file

__all__ = ["StoreNode", "check_place", "run_store_node"]

logger = logging.getLogger(__name__)

_LOCK_WAIT_S = 10.0
_PLACE_FILE = "place"


async def run_store_node(node: StoreNode, disk: DiskProbe | None = None) -> None:
    """Runs until cancelled. Call it on a thread that lives as long as the process: the server dies with the thread."""
    node.folder.mkdir(parents=True, exist_ok=True)
    with (node.folder / "lock").open("ab") as lock:
        await _take(lock, node)
        _check_ports(node)
        check_place(node)
        gate = Gate(node, disk := disk or DiskProbe(node.folder))
        async with gate.listening():
            with disk.running():
                while True:
                    await _wait_for_room(node)
                    await gate.wait_for_leave_to_start()
                    await _serve(node, gate, lock)
                    gate.fall_silent()


async def _serve(node: StoreNode, gate: Gate, lock: IO[bytes]) -> None:
    if _prepare_disk(node):  # again, since the gate may have given the disk an identity
        return
    async with running_server(node, lock) as server, asyncio.TaskGroup() as tasks:
        endings = [tasks.create_task(wait_for_exit(server)), tasks.create_task(gate.wait_for_call_to_stop())]
        chores = [tasks.create_task(provision(node))] if node.index == 0 else []
        await asyncio.wait(endings, return_when=asyncio.FIRST_COMPLETED)
        for task in endings + chores:
            task.cancel()
        if server.returncode is not None:
            logger.error("%s: the server ended with code %d; see %s", node.name, server.returncode, node.server_log)


async def _wait_for_room(node: StoreNode) -> None:
    if trouble := await asyncio.to_thread(_prepare_disk, node):
        logger.error("%s: %s", node.name, trouble)
        while await asyncio.to_thread(_prepare_disk, node):
            await asyncio.sleep(1)


def _prepare_disk(node: StoreNode) -> str | None:
    """Writes the server's settings, or says why not. A quota or a failing disk refuses writes with space to spare."""
    if shutil.disk_usage(node.folder).free < LEAST_ROOM:
        return f"the disk is full; free {LEAST_ROOM >> 20} MB under {node.folder}"
    try:
        write_configuration(node)
        replace_file(node.folder / _PLACE_FILE, _place(node).encode())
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
    if node.data_folder.exists() and path.exists() and (place := path.read_text()) != _place(node):
        raise UserError(
            f"The disk of {node.name} is that of store {place}, and the deployment file makes it {_place(node)}: "
            "put the store's machines back in their old order and number. To change those, see docs/runbook.md."
        )


def _check_ports(node: StoreNode) -> None:
    for port in (node.address.port, node.address.route_port, node.address.gate_port):
        try:
            socket.create_server((node.listen_host, port)).close()
        except OSError as error:
            raise UserError(
                f"Store node {node.name} cannot listen on {node.listen_host}:{port} ({error.strerror}): "
                "give it three free ports in a row."
            ) from None
