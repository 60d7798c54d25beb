"""Finds what would keep a server from starting on a changed deployment file, while its predecessor still runs."""

import asyncio
import os
import socket
from collections.abc import Sequence
from contextlib import suppress

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import LOOPBACK, Deployment, Server
from fleettune.ops.launch.keys import lacking_keys
from fleettune.ops.launch.serve import Wiring, context_of, store_node_of
from fleettune.split.server import pool_for
from fleettune.store.client import Store
from fleettune.store.context import check_terms
from fleettune.store.folder_format import FORMAT, check_format, format_of
from fleettune.store.follower import Ledger
from fleettune.store.node import check_place
from fleettune.store.server import DATA_FOLDER
from fleettune.upgrade.staging import check_is_not_swapping
from fleettune.wire.files import replace_file

_PATIENCE_S = 30.0
_DISK_NOTE = "disk.txt"


async def check_servers(deployment: Deployment, servers: Sequence[Server]) -> None:
    if lacking := lacking_keys(deployment, servers):
        raise UserError(
            f"{lacking[0].name} has no keys in {deployment.keys_of(lacking[0])}: mend `keys`, or copy them."
        )
    for server in servers:
        if server.role == "store":
            check_format(deployment.folder(server))
            check_place(store_node_of(deployment, server, Wiring(server.port, deployment.store_addresses)))
    check_bucket_is_its_own(deployment, servers)
    if others := [server for server in servers if server.role != "store"]:
        await _check_against_ledger(deployment, others)


def check_stored_formats(deployment: Deployment, servers: Sequence[Server]) -> None:
    check_is_not_swapping(deployment.data)
    for node in (server for server in servers if server.role == "store"):
        with suppress(OSError):  # the node reports a disk that cannot be read, and checks it once it can
            check_format(deployment.folder(node))


def check_no_disk_is_left_out(deployment: Deployment, servers: Sequence[Server]) -> None:
    """A node's folder is named after `data` and its host, so a change of either would begin a second, empty ledger."""
    named = set(map(deployment.folder, deployment.of_role("store")))
    disks = set()
    for folder in deployment.data.glob("*"):
        with suppress(OSError):
            disks |= {folder} if (folder / DATA_FOLDER).exists() else set()
    for note in deployment.keys.glob(f"*/*/{_DISK_NOTE}"):
        with suppress(OSError):
            if ((former := (note.parent / note.read_text()).resolve()) / DATA_FOLDER).is_dir():
                disks.add(former)
    empty = [each for each in servers if each.role == "store" and deployment.folder(each) not in disks]
    if empty and (left_out := sorted(disks - named)):
        raise UserError(
            f"{empty[0].name} would start empty, and no node would have the store's disk {left_out[0]}. If you have "
            f"changed a host or `data`, move each such folder to its node's, as {deployment.folder(empty[0])}. "
            "If those are not wanted, move them away."
        )


def note_disks(deployment: Deployment, servers: Sequence[Server]) -> None:
    """Beside their keys, where the note outlasts a change of `data`. Those may be on a disk that takes no writes."""
    for node in (server for server in servers if server.role == "store"):
        keys = deployment.keys_of(node).resolve()
        with suppress(OSError):  # relative, so that a copy of the deployment's folder does not claim the first's disks
            replace_file(keys / _DISK_NOTE, os.path.relpath(deployment.folder(node), keys).encode(), 0o600)


def check_bucket_is_its_own(deployment: Deployment, servers: Sequence[Server]) -> None:
    """Notes where a store that uses a bucket runs, and refuses it anywhere else until the operator removes the note.

    A copy of a deployment looks like one that was moved, and its sweep would delete the original's blobs. Another
    endpoint may be another bucket of the same name.
    """
    store = deployment.store
    for node in (each for each in servers if each.role == "store" and store.blobs.startswith("s3://")):
        folder, note = deployment.folder(node), deployment.data / f"{node.name}.bucket"
        host = socket.gethostname() if node.host in (LOOPBACK, "localhost") else node.host
        place = f"{folder.resolve()} at {host}:{node.port}, with the bucket at {store.s3_endpoint or 'Amazon'}"
        if format_of(folder) == FORMAT and note.exists() and (before := note.read_text(errors="replace")) != place:
            raise UserError(
                f"{node.name} last ran from {before}. A copy of a deployment would delete the original's blobs: make "
                f"one by backup and restore. If this is the only one, and that is the same bucket, remove "
                f"{deployment.data}/*.bucket."
            )
        with suppress(OSError):  # the node reports a disk that takes no writes
            replace_file(note, place.encode())


async def _check_against_ledger(deployment: Deployment, servers: Sequence[Server]) -> None:
    """Checks the file against the ledger. It uses a server's keys, since the operator's may be on another machine."""
    try:
        async with asyncio.timeout(_PATIENCE_S):
            store = await Store.connect(deployment.store_addresses, deployment.keys_of(servers[0]))
    except TimeoutError:
        nodes = ", ".join(deployment.store_addresses[0])
        raise UserError(f"The store does not answer at {nodes}: mend the store, or its addresses.") from None
    try:
        contexts = [context_of(deployment, server, Wiring(server.port, []), store) for server in servers]
        if any(server.role == "split" for server in servers):
            pool_for(contexts[0], deployment.split)
        terms = await asyncio.to_thread(lambda: contexts[0].terms)
        async with Ledger.following(store, _PATIENCE_S) as ledger:
            check_terms(terms, ledger.state.terms or terms)
    finally:
        await store.close()
