"""Where the store's three nodes run and where its blobs are kept. The rig knows each node by one of `HUBS`."""

import re
from contextlib import suppress
from pathlib import Path

from obstore.exceptions import BaseError

from tests.promises.rig import disks
from tests.promises.rig.network import BUCKET_HOST, HUBS
from tests.promises.rig.processes import Processes
from tests.promises.rig.shell import wait
from tests.support import s3

FOLDER = Path("servers", "blobs")
BUCKET_PORTS = {"master": 9000, "volume": 9010, "filer": 9020, "s3": 9030}


def set_count(host: str, role: str, count: int) -> None:
    """Edits the number of that machine's servers in the deployment file."""
    line = rf'(hosts = \["{re.escape(host)}"\].*?\n{role} = )\d+'
    _edit(line, rf"\g<1>{count}")


class Nodes:
    """A node on each hub, with its own copy of the blobs."""

    settings: tuple[str, ...] = ()
    """For `fleettune init --set`."""

    def __init__(self, processes: Processes) -> None:
        self._processes = processes

    def prepare(self) -> None:
        """Between `fleettune init` and `fleettune keys`."""

    def node(self, hub: str) -> tuple[str, str]:
        """Its machine and its name."""
        return hub, f"{hub}-store-1"

    def disk(self, hub: str) -> Path:
        return Path("servers", self.node(hub)[1])


class Folder(Nodes):
    """All three on the first machine, with the blobs on a fourth disk."""

    def prepare(self) -> None:
        for hub in HUBS:
            set_count(hub, "store", 3 * (hub == HUBS[0]))
        _edit('\nblobs = "nodes"', '\nblobs = "folder"')
        disks.mount(FOLDER)

    def node(self, hub: str) -> tuple[str, str]:
        return HUBS[0], f"{HUBS[0]}-store-{HUBS.index(hub) + 1}"


class Bucket(Nodes):
    """The blobs are in SeaweedFS, on a machine of its own."""

    endpoint = f"http://{BUCKET_HOST}:{BUCKET_PORTS['s3']}"
    settings = (f"store.blobs=s3://{s3.BUCKET}/fleet", f"store.s3_endpoint={endpoint}")

    def prepare(self) -> None:
        disks.mount(Path("bucket"))
        self.start()
        for hub in HUBS:
            s3.write_credentials(Path("keys", hub))

    def start(self) -> None:
        command = s3.weed_command(Path("bucket").resolve(), BUCKET_HOST, BUCKET_PORTS)
        self._processes.start(BUCKET_HOST, BUCKET_HOST, command, {})
        self.server = s3.S3(self.endpoint, self._processes[BUCKET_HOST])
        assert wait(self._takes_writes, 120, every_s=0.5), f"see logs/{BUCKET_HOST}.log"

    def _takes_writes(self) -> bool:
        with suppress(BaseError, OSError):
            return bool(self.server.client.put("first", b"an administrator's first write makes the bucket"))
        return False


def _edit(pattern: str, replacement: str) -> None:
    text, found = re.subn(pattern, replacement, Path("cluster.toml").read_text(), count=1, flags=re.S)
    assert found, pattern
    (draft := Path("cluster.draft")).write_text(text)
    draft.rename("cluster.toml")


KINDS = {"nodes": Nodes, "folder": Folder, "bucket": Bucket}
