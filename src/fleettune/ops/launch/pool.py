"""The pool: machines that lend split servers for some hours, and are in no deployment file.

All share one secret. Each names its servers after its own address, and learns the settings from the coordinators.
"""

import asyncio
import base64
import json
import socket
import tempfile
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any, NoReturn

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL
from fleettune.ops.launch.deployment import Deployment
from fleettune.store.bus import Bus
from fleettune.store.layout import NODES_PER_GROUP, Address
from fleettune.store.link import Link
from fleettune.store.presence import BEAT_S
from fleettune.store.tls import tls_context
from fleettune.wire.files import replace_file
from fleettune.wire.identity import Authority

SECRET_FILE = "pool.secret"

_SUBJECT = "settings"
_PATIENCE_S = 60


def issue_secret(deployment: Deployment, authority: Authority) -> None:
    """Writes a split server's folder of keys as one line."""
    with tempfile.TemporaryDirectory(dir=deployment.keys) as folder:
        authority.equip(Path(folder), "split", "pool")
        files = {path.name: path.read_bytes().hex() for path in Path(folder).iterdir()}
    replace_file(deployment.keys / SECRET_FILE, base64.b64encode(json.dumps(files).encode()) + b"\n", 0o600)


def unpack_secret(secret: bytes, folder: Path) -> None:
    try:
        files = {Path(name).name: bytes.fromhex(data) for name, data in json.loads(base64.b64decode(secret)).items()}
    except (ValueError, TypeError, AttributeError):
        raise UserError(f"That is not the pool's secret: copy all of keys/{SECRET_FILE}.") from None
    folder.mkdir(parents=True, exist_ok=True)
    for name, data in files.items():
        replace_file(folder / name, data, 0o600)


async def publish_settings(bus: Bus, deployment: Deployment, is_current: Callable[[], bool]) -> NoReturn:
    """Gives the pool's settings to every node, since a new machine may know of only one."""
    local = {"authority", "keys", "data", *(["model"] if deployment.model == SMALL_MODEL else [])}
    settings = deployment.model_dump_json(exclude=local, exclude_none=True).encode()
    while True:
        if is_current():
            await bus.publish(_SUBJECT, settings, copies=NODES_PER_GROUP)
        await asyncio.sleep(BEAT_S)


async def hear_settings(nodes: Sequence[Address], keys: Path) -> tuple[dict[str, Any], Address]:
    """The coordinators' deployment file, and a node that answers."""
    heard: asyncio.Queue[tuple[bytes, Address]] = asyncio.Queue()
    async with listening(nodes, keys, lambda data, node: heard.put_nowait((data, node))) as links:
        try:
            settings, node = await asyncio.wait_for(heard.get(), _PATIENCE_S)
            return json.loads(settings), node
        except TimeoutError:
            if any(link.is_up for link in links):
                raise UserError(
                    "No coordinator is heard: start one, and name one of the first three store nodes."
                ) from None
            raise UserError(
                f"The store does not answer at {nodes[0]} ({links[0].trouble}): check the address, and that the secret "
                "is this deployment's."
            ) from None


@asynccontextmanager
async def listening(
    nodes: Sequence[Address], keys: Path, hear: Callable[[bytes, Address], None]
) -> AsyncIterator[list[Link]]:
    """`hear` gets each coordinator's settings at every beat, from each node."""
    links = [Link(node, tls_context(keys)) for node in nodes]
    try:
        for link in links:
            await Bus([link]).subscribe(_SUBJECT, lambda data, node=link.address: hear(data, node))  # type: ignore[misc]
        yield links
    finally:
        await asyncio.gather(*(link.close() for link in links))


def own_address(towards: Address) -> IPv4Address:
    """The address from which this machine reaches that node. Nothing is sent."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.connect((towards.host, towards.port))
        except OSError:
            raise UserError(f"This machine has no IPv4 route to {towards}: give its address with --host.") from None
        return IPv4Address(probe.getsockname()[0])


def with_pool_machine(deployment: Deployment, host: IPv4Address, servers: int) -> Deployment:
    """The deployment as this machine sees it, with a `[[machines]]` table for itself."""
    if str(host) in deployment.hosts:
        raise UserError(
            f"{host} is in the deployment file: raise its `split` and run `fleettune reload`, or name another --host."
        )
    if deployment.proxy and host not in (deployment.pool_network or ()):
        raise UserError(
            f"The proxies do not route to {host}: set `pool_network` to a network that holds it, run `fleettune keys`, "
            "reload the proxies and restart the coordinators."
        )
    machines = [*deployment.machines, deployment.pool_machine(str(host), servers)]
    return Deployment.model_validate(deployment.model_dump() | {"machines": machines})
