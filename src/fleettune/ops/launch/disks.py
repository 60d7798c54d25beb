"""Keeps a store node from starting on other disks, or another bucket, than those that hold its data."""

import os
import socket
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import LOOPBACK, Deployment, Server
from fleettune.store.disk_probe import in_time
from fleettune.store.folder_format import FORMAT, format_of
from fleettune.store.server import DATA_FOLDER
from fleettune.wire.files import replace_file

_DISK_NOTE = "disk.txt"


def check_node_has_not_moved(deployment: Deployment, node: Server) -> None:
    """For each start of a node's process, since the file may have been edited since `up` checked it."""
    with suppress(OSError):
        format_of(deployment.folder(node))  # its own disk is the only one for which it waits
    if former := _noted_disks([deployment.keys_of(node) / _DISK_NOTE]) - {deployment.folder(node).resolve()}:
        check_no_disk_is_left_out(deployment, [node])
        raise UserError(
            f"{node.name} last ran from {former.pop()}, and cannot move to {deployment.folder(node)} alone. Undo "
            "the change of `data`, or stop `fleettune up` and then move the folders, leaving none behind."
        )
    check_bucket_is_its_own(deployment, [node])


def check_no_disk_is_left_out(deployment: Deployment, servers: Sequence[Server]) -> None:
    """A node's folder is named after `data` and its host, so a change of either would begin a second, empty ledger."""
    named = set(map(deployment.folder, deployment.of_role("store")))
    disks = _noted_disks(list(deployment.keys.glob(f"*/*/{_DISK_NOTE}")))
    for folder in deployment.data.glob("*"):
        with suppress(OSError):
            disks |= {folder} if in_time(Path.exists, folder / DATA_FOLDER) else set()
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
        try:
            folder, found = in_time(Path.resolve, folder), in_time(format_of, folder)
        except OSError:  # the node checks this again, once its disk answers
            continue
        place = f"{folder} at {host}:{node.port}, with the bucket at {store.s3_endpoint or 'Amazon'}"
        if found == FORMAT and note.exists() and (before := note.read_text(errors="replace")) != place:
            raise UserError(
                f"{node.name} last ran from {before}. A copy of a deployment would delete the original's blobs: make "
                f"one by backup and restore. If this is the only one, and that is the same bucket, remove "
                f"{deployment.data}/*.bucket."
            )
        with suppress(OSError):  # the node reports a disk that takes no writes
            replace_file(note, place.encode())


def _noted_disks(notes: Sequence[Path]) -> set[Path]:
    disks = set()
    for note in notes:
        with suppress(OSError):
            former = in_time(Path.resolve, note.parent / note.read_text())
            if in_time(Path.is_dir, former / DATA_FOLDER):
                disks.add(former)
    return disks
