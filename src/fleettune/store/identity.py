"""Which store a disk or a connection belongs to.

A group of nodes takes a new identity whenever it begins with empty disks, so a restore gives it one too. It is part of
the name by which NATS knows the group, and NATS joins no servers whose names differ.

No clock orders two stores. A restore lists those that it replaces in a stream's settings, which are on every disk.
"""

import json
import secrets
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fleettune.store.layout import BLOB_STREAM
from fleettune.store.positions import stream_path
from fleettune.wire.files import replace_file

_FILE_PREFIX = "store-"


def new_stamp() -> str:
    """A word that is never made twice. Its time is only for people to read."""
    return f"{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-{secrets.token_hex(6)}"


def identity_of(data_folder: Path) -> str:
    """It is a file's name, which no damage to a file's content can change. An empty disk has none."""
    return max((path.name.removeprefix(_FILE_PREFIX) for path in data_folder.glob(f"{_FILE_PREFIX}*")), default="")


def mark_disk(data_folder: Path, identity: str) -> None:
    data_folder.mkdir(exist_ok=True)
    replace_file(data_folder / f"{_FILE_PREFIX}{identity}", b"")


def replaced_by(data_folder: Path) -> tuple[str, ...]:
    """The stores that this disk's is known to replace."""
    try:
        return replaced_in(json.loads((data_folder / stream_path(BLOB_STREAM) / "meta.inf").read_bytes()))
    except (OSError, ValueError):
        return ()


def replaced_in(settings: dict[str, Any]) -> tuple[str, ...]:
    return tuple(settings.get("metadata", {}).get("replaces", "").split())


def replacing(settings: dict[str, Any], stores: Iterable[str]) -> dict[str, Any]:
    return settings | {"metadata": {"replaces": " ".join(sorted(stores))}}


def cluster_name(group: int, identity: str) -> str:
    return f"store-{group}-{identity}"


def identity_in(cluster: str) -> str:
    return cluster.split("-", 2)[-1]
