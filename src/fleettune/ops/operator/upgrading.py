"""`fleettune upgrade`: carries a deployment from an earlier release's store into a new one.

The old nodes run from the frozen release, on other ports. New ones run in staging folders, and serve only the upgrade.
The operator's machine backs up the old store, ends its ledger, and restores the converted backup into the new one. Each
machine swaps the folders once it finds its own ledger there. Every step can be repeated, so a killed upgrade is
finished by running it again.
"""

import asyncio
import fcntl
import logging
import secrets
import tempfile
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from fleettune.errors import UserError, first_of
from fleettune.ledger import records
from fleettune.ledger.state import State
from fleettune.ledger.versioning import OtherRules
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.launch.health import troubles
from fleettune.ops.launch.supervisor import Supervised, check_ports, supervising
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator import old_store, recovery
from fleettune.ops.operator.keeping_discovery import keep_discovery
from fleettune.ops.operator.machine import RETRY_S, claimed, prepare
from fleettune.store import backup, snapshots
from fleettune.store.blobs.calls import FOLDER
from fleettune.store.client import Store
from fleettune.store.context import running
from fleettune.store.errors import BlobMissing, StoreFull, StoreUnavailable
from fleettune.store.node import UPGRADING_FROM
from fleettune.store.server import BLOBS_FOLDER
from fleettune.upgrade.backups import in_this_format
from fleettune.upgrade.frozen import Release
from fleettune.upgrade.staging import KEPT, Staging

log = logging.getLogger(__name__)

_LINGER_S = 3.0
"""For the other machines to see that the new store is ready, before this one's nodes leave it."""


class OtherLedger(UserError):
    def __init__(self) -> None:
        super().__init__(
            "The new store holds another ledger than this machine's nodes, which are left as they are: "
            "see docs/upgrading.md to choose between the two."
        )


async def upgrade(deployment: Deployment, deployment_file: Path, host: str | None, archive: Path | None) -> str:
    """Returns what it did. `host` is None on an operator's machine that runs no server."""
    nodes = [server for server in deployment.of_role("store") if server.host == host]
    with claimed(deployment, host or "operator", advice="stop it, on every machine"), _advising_another_run():
        if was_swapping := (interrupted := _staging(deployment, nodes)).is_swapping:
            interrupted.swap()  # an earlier release may have begun it, so there may be more to do
        if release := await old_store.release_of(deployment, nodes):
            staging = _staging(deployment, nodes)
            archive = archive or deployment.data / KEPT / "records"
            state = await _fill_new_store(deployment, nodes, release, staging, archive)
            if state.clusters:
                keep_discovery(deployment_file)
            staging.swap()
    if not (release or was_swapping):
        return "Nothing on this machine needs an upgrade."
    return (
        f"The store is upgraded. Next, run `fleettune up` on every machine, and then upgrade the devices.\n"
        f"The folders named {KEPT} under {deployment.data} have the old store: keep them until a night has gone well."
    )


@contextmanager
def _advising_another_run() -> Iterator[None]:
    """The usual advice for a full store is `trim`, which cannot run until the upgrade has finished."""
    try:
        yield
    except* (StoreFull, OSError) as errors:
        why = str(first_of(errors)).removesuffix(".")
    else:
        return
    raise UserError(f"{why}. Mend that, and run `fleettune upgrade` again.")


def _staging(deployment: Deployment, nodes: Sequence[Server]) -> Staging:
    place, shared, folders = deployment.store, deployment.data / BLOBS_FOLDER, [*map(deployment.folder, nodes)]
    if nodes and (place.blobs == FOLDER or shared.is_dir()):
        folders.append(shared)
    return Staging(deployment.data, folders, f"{place.blobs} {place.s3_endpoint}")


async def _fill_new_store(
    deployment: Deployment, nodes: Sequence[Server], release: Release, staging: Staging, archive: Path
) -> State:
    """Returns the ledger's state once the new store holds it, with its nodes on this machine stopped."""
    old, old_settings = old_store.beside_the_new(deployment, nodes, release)
    old_nodes = [old.servers[node.name] for node in nodes]
    prepare(deployment, nodes)
    check_ports(old_nodes)
    with tempfile.TemporaryDirectory() as scratch:
        new = deployment.model_copy(update={"data": Path(scratch)})
        (old_file := Path(scratch, "old.toml")).write_text(old_settings)
        (new_file := Path(scratch, "new.toml")).write_text(as_toml(new))
        servers = [Supervised(old, old_file, node, release.environment) for node in old_nodes]
        servers += [Supervised(new, new_file, node, {UPGRADING_FROM: release.name}) for node in nodes]
        carry_over = partial(_carry_over, release=release, old_file=old_file, data=deployment.data, archive=archive)
        staging.link_into(new.data)
        try:
            async with supervising(servers, drain_s=RETRY_S), running(_say_what_waits(old, nodes)):
                state = await _wait_for_ledger(deployment, nodes, carry_over)
        except* UserError as errors:
            if errors.subgroup(OtherLedger) or not any((deployment.data / KEPT).glob("backup-*/manifest.json")):
                staging.discard()
            raise
    return state


async def _wait_for_ledger(
    deployment: Deployment, nodes: Sequence[Server], carry_over: Callable[[Store], Awaitable[None]]
) -> State:
    store = await Store.connect(deployment.store_addresses, old_store.keys_of(deployment, nodes))
    carrying: asyncio.Future[None] | None = None
    try:
        while True:  # another machine with the authority may finish first, and this one's failure then means nothing
            ended = carrying if carrying and carrying.done() else None
            if state := await _holds_the_ledger_of(old_store.identities(deployment, nodes), store):
                break
            if deployment.operator_keys.is_dir() and (carrying is None or (ended and ended.result() is None)):
                carrying = asyncio.ensure_future(carry_over(store))
            await asyncio.sleep(0.2)
    finally:
        if carrying:
            carrying.cancel()
            await asyncio.gather(carrying, return_exceptions=True)
        await store.close()
    if len(nodes) < len(deployment.of_role("store")):
        await asyncio.sleep(_LINGER_S)
    return state


async def _holds_the_ledger_of(old_stores: set[str], store: Store) -> State | None:
    """Its state, once a whole backup of those has been restored into it. Raises `OtherLedger` if it holds another."""
    try:
        await store.blobs.place(is_the_upgrade=True)
        if not await store.log.last_sequence() or await snapshots.restore_marks(store):
            return None
        state = await snapshots.latest_state(store)
        if state.origin and old_stores <= await store.history():
            return state
    except StoreUnavailable:
        return None
    except OtherRules:
        pass
    raise OtherLedger


async def _carry_over(store: Store, *, release: Release, old_file: Path, data: Path, archive: Path) -> None:
    """Restores nothing if a record landed in the old store after the backup. None can after that, so try again.

    It does nothing while a machine that shares this folder is at it.
    """
    with (data / "upgrade.pid").open("a") as lock, suppress(BlockingIOError):
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await _try_the_blobs(store)
        log.info("Backing up the old store into %s.", data / KEPT)
        folder = Path(await release.ask("take", old_file, data / KEPT, archive.resolve()))
        async with in_this_format(folder) as converted:
            if (taken := backup.manifest_in(folder)).missing:
                _refuse_if_incomplete(folder, recovery.contents_of(converted))
            if await release.ask("close", old_file, taken.last_sequence):
                log.info("Filling the new store.")
                tick = records.encode(records.Envelope(records.Tick(), secrets.randbits(63), None))
                await backup.restore(store, converted, tick, earlier=[taken.store])


def _refuse_if_incomplete(folder: Path, contents: recovery.Contents) -> None:
    """Moves such a backup aside, so that the next run asks the old store again."""
    if lacks := contents.what_is_missing():
        aside = folder.rename(folder.with_name(f"incomplete-{secrets.token_hex(4)}"))
        raise UserError(
            f"Nothing was upgraded, since the old store did not supply everything. {' '.join(lacks)} Bring back any "
            f"disk that is away, and upgrade again. To go on without all that, `fleettune restore` {aside} instead."
        )


async def _try_the_blobs(store: Store) -> None:
    """Lists, puts, gets and deletes, so that a wrong bucket or key is found before the old ledger is ended."""
    try:
        await store.blobs.place(is_the_upgrade=True)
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
