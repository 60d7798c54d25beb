"""Which store a disk or a connection belongs to.

A group of nodes takes a new identity whenever it begins with empty disks, so a restore gives it one too. It is part of
the name by which NATS knows the group, and NATS joins no servers whose names differ.
"""

import secrets
import time
from pathlib import Path

from fleettune.wire.files import replace_file

_FILE_PREFIX = "store-"


def new_stamp() -> str:
    """A word that is never made twice, and sorts after those made earlier."""
    return f"{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-{secrets.token_hex(6)}"


def identity_of(data_folder: Path) -> str:
    """It is a file's name, which no damage to a file's content can change. An empty disk has none."""
    return max((path.name.removeprefix(_FILE_PREFIX) for path in data_folder.glob(f"{_FILE_PREFIX}*")), default="")


def mark_disk(data_folder: Path, identity: str) -> None:
    data_folder.mkdir(exist_ok=True)
    replace_file(data_folder / f"{_FILE_PREFIX}{identity}", b"")


def cluster_name(group: int, identity: str) -> str:
    return f"store-{group}-{identity}"


def identity_in(cluster: str) -> str:
    return cluster.split("-", 2)[-1]
