"""`fleettune upgrade`: carries a deployment from release 0.1.0's store into a new one.

The old nodes run from the frozen release, on other ports, and new ones run in staging folders. The operator's machine
backs up the old store, ends its ledger, and restores the converted backup into the new one. Only then does each machine
swap the folders. Every step can be repeated, so a killed upgrade is finished by running it again.
"""

import asyncio
import fcntl
import logging
import secrets
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.launch.health import troubles
from fleettune.ops.launch.supervisor import Supervised, check_ports, supervising
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator.machine import RETRY_S, claimed, prepare
from fleettune.store import backup, snapshots
from fleettune.store.blobs.calls import FOLDER
from fleettune.store.client import Store
from fleettune.store.context import running
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.folder_format import FIRST_FORMAT, check_format, format_of
from fleettune.store.server import BLOBS_FOLDER
from fleettune.upgrade import frozen
from fleettune.upgrade.backups import in_this_format
from fleettune.upgrade.staging import KEPT, Staging

log = logging.getLogger(__name__)

_OLD_PORTS_ABOVE = 15
"""Half of the ports that a firewall opens for store nodes."""
_OLD_KEYS: dict[str, Any] = dict.fromkeys(("authority", "keys", "data"), True) | {
    "store": {"max_gb"},
    "machines": {"__all__": {"hosts", "port", "store", "coordinator", "aggregator"}},
}
"""The settings that the old release's store needs. It would refuse any that has been added since."""
_LINGER_S = 3.0
"""For the other machines to see that the new store is ready, before this one's nodes leave it."""


async def upgrade(deployment: Deployment, host: str | None, archive: Path | None) -> str:
    """Returns what it did. `host` is None on an operator's machine that runs no server."""
    nodes = [server for server in deployment.of_role("store") if server.host == host]
    shared = [deployment.data / BLOBS_FOLDER] if nodes and deployment.store.blobs == FOLDER else []
    kept, place = deployment.data / KEPT, deployment.store
    with claimed(deployment, host or "operator", advice="stop it, on every machine"):
        staging = Staging(
            deployment.data, [*map(deployment.folder, nodes), *shared], f"{place.blobs} {place.s3_endpoint}"
        )
        if not staging.is_swapping:
            if not _has_work(deployment, nodes):
                return "Nothing on this machine needs an upgrade."
            await _fill_new_store(deployment, nodes, staging, archive or kept / "records")
        staging.swap()
    return (
        f"The store is upgraded. Next, run `fleettune up` on every machine, and then upgrade the devices.\n"
        f"The folders named {KEPT} under {deployment.data} have the old store: keep them until a night has gone well."
    )


def _has_work(deployment: Deployment, nodes: Sequence[Server]) -> bool:
    """Whether this machine has an old node, or may have to take part for other machines' nodes."""
    formats = {deployment.folder(node): format_of(deployment.folder(node)) for node in nodes}
    if FIRST_FORMAT in formats.values():
        return True
    for folder in formats:
        check_format(folder)
    has_peers = len(nodes) < len(deployment.of_role("store"))
    return has_peers and not any(formats.values()) and bool(nodes or deployment.operator_keys.is_dir())


async def _fill_new_store(deployment: Deployment, nodes: Sequence[Server], staging: Staging, archive: Path) -> None:
    """Returns once the new store holds the ledger, with its nodes on this machine stopped."""
    old = _on_other_ports(deployment)
    old_nodes = [old.servers[node.name] for node in nodes]
    prepare(deployment, nodes)
    check_ports(old_nodes)
    with tempfile.TemporaryDirectory() as scratch:
        new = deployment.model_copy(update={"data": Path(scratch)})
        (old_file := Path(scratch, "old.toml")).write_text(as_toml(old, _OLD_KEYS))
        (new_file := Path(scratch, "new.toml")).write_text(as_toml(new))
        servers = [Supervised(old, old_file, node, frozen.environment()) for node in old_nodes]
        servers += [Supervised(new, new_file, node) for node in nodes]
        staging.link_into(new.data)
        try:
            async with supervising(servers, drain_s=RETRY_S), running(_say_what_waits(old, nodes)):
                await _wait_for_ledger(deployment, nodes, old_file, archive)
        except* UserError:
            if not any((deployment.data / KEPT).glob("backup-*/manifest.json")):
                staging.discard()
            raise


async def _wait_for_ledger(deployment: Deployment, nodes: Sequence[Server], old_file: Path, archive: Path) -> None:
    is_operator = deployment.operator_keys.is_dir()
    keys = deployment.operator_keys if is_operator else deployment.keys_of(nodes[0])
    store = await Store.connect(deployment.store_addresses, keys)
    carrying: asyncio.Task[None] | None = None
    try:
        while True:  # another machine with the authority may finish first, and this one's failure then means nothing
            ended = carrying if carrying and carrying.done() else None
            if await _holds_a_ledger(store):
                break
            if is_operator and (carrying is None or (ended and ended.result() is None)):
                carrying = asyncio.create_task(_carry_over_alone(store, old_file, deployment.data, archive))
            await asyncio.sleep(0.2)
    finally:
        if carrying:
            carrying.cancel()
            await asyncio.gather(carrying, return_exceptions=True)
        await store.close()
    if len(nodes) < len(deployment.of_role("store")):
        await asyncio.sleep(_LINGER_S)


async def _holds_a_ledger(store: Store) -> bool:
    with suppress(StoreUnavailable, UserError):
        if await store.log.last_sequence():
            await snapshots.check_is_whole(store)
            return True
    return False


async def _carry_over_alone(store: Store, old_file: Path, data: Path, archive: Path) -> None:
    """Does nothing while a machine that shares this folder is at it."""
    with (data / "upgrade.pid").open("a") as lock, suppress(BlockingIOError):
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await _carry_over(store, old_file, data / KEPT, archive)


async def _carry_over(store: Store, old_file: Path, kept: Path, archive: Path) -> None:
    """Restores nothing if a record landed in the old store after the backup. None can after that, so try again."""
    await _try_the_blobs(store)
    log.info("Backing up the old store into %s.", kept)
    taken = Path(await frozen.ask("take", old_file, kept, archive.resolve()))
    async with in_this_format(taken) as converted:
        if await frozen.ask("close", old_file, backup.manifest_in(taken).last_sequence):
            log.info("Filling the new store.")
            tick = records.encode(records.Envelope(records.Tick(), secrets.randbits(63), None))
            await backup.restore(store, converted, tick)


async def _try_the_blobs(store: Store) -> None:
    """Lists, puts, gets and deletes, so that a wrong bucket or key is found before the old ledger is ended."""
    try:
        if mark := await backup.reserve_for_restore(store):
            with suppress(BlobMissing):  # another machine with the authority has deleted it, as this one will
                await store.blobs.get(mark)
            await store.blobs.delete(mark)
    except StoreUnavailable as error:
        raise UserError(f"{error} Mend that, or change store.blobs, and run `fleettune upgrade` again.") from None


async def _say_what_waits(old: Deployment, nodes: Sequence[Server]) -> NoReturn:
    while True:
        await asyncio.sleep(2 * RETRY_S)
        if unwell := await troubles(old.of_role("store"), nodes[0].host if nodes else ""):
            name, trouble = next(iter(unwell.items()))
            log.info("The old %s is not ready (%s). Each store machine must run `fleettune upgrade`.", name, trouble)
        elif not old.operator_keys.is_dir():
            log.info("Waiting for `fleettune upgrade` on the machine that has %s.", old.authority.name)


def _on_other_ports(deployment: Deployment) -> Deployment:
    machines = [
        group.model_dump() | {"port": group.port + max(_OLD_PORTS_ABOVE, 3 * group.store)}
        for group in deployment.machines
    ]
    return Deployment.model_validate(deployment.model_dump(include=_OLD_KEYS) | {"machines": machines})
