"""Which store a disk or a connection belongs to.

The nodes take a new identity whenever they begin with empty disks, so a restore gives them one too. It is part of the
name of their NATS cluster, as is the generation, and NATS joins no servers whose names differ.
"""

import secrets
import time
from pathlib import Path

from fleettune.wire.files import sync_folder_of

_FILE_PREFIX = "store-"


def new_stamp() -> str:
    """A word that is never made twice. Its time is only for people to read."""
    return f"{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-{secrets.token_hex(6)}"


def identity_of(data_folder: Path) -> str:
    """It is a file's name, which no damage to a file's content can change. An empty disk has none."""
    return max((path.name.removeprefix(_FILE_PREFIX) for path in data_folder.glob(f"{_FILE_PREFIX}*")), default="")


def join_store(data_folder: Path, identity: str) -> Path | None:
    """Makes it an empty data folder of that store. Returns where its former contents are, if it had any."""
    aside = data_folder.rename(data_folder.with_name(f"aside-{new_stamp()}")) if data_folder.exists() else None
    data_folder.mkdir()
    sync_folder_of(data_folder)
    note_identity(data_folder, identity)
    return aside


def note_identity(data_folder: Path, identity: str) -> None:
    """Makes the file under its final name, since a draft's name would pass for an identity."""
    (path := data_folder / f"{_FILE_PREFIX}{identity}").touch()
    sync_folder_of(path)


def cluster_name(generation: int, identity: str) -> str:
    return f"store-{generation}-{identity}"


def identity_in(cluster: str) -> str:
    return cluster.split("-", 2)[-1]
