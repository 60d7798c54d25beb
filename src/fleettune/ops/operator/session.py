"""An operator's connection to a running deployment. A server waits for the store for ever; a person should not."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from fleettune.errors import UserError, first_of
from fleettune.ledger.records import AnyRecord, Envelope
from fleettune.ledger.rules import Rejected, Verdict
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.launch.health import reported_troubles, troubles
from fleettune.ops.operator.notes import Note, drop_void_advances
from fleettune.store.client import Store
from fleettune.store.context import running
from fleettune.store.disk_probe import IS_FULL, TAKES_NO_WRITES, in_time
from fleettune.store.errors import BlobMissing, StoreFull, StoreUnavailable
from fleettune.store.folder_format import check_format
from fleettune.store.follower import Ledger

T = TypeVar("T")

PATIENCE_S = 14.0
"""Longer than the store takes to elect a leader."""
LEDGER_PATIENCE_S = 30.0
_ASK_EVERY_S = 0.5


@asynccontextmanager
async def store_of(deployment: Deployment, disk_troubles: set[str] | None = None) -> AsyncIterator[Store]:
    """What nodes say of their disks while this waits is added to `disk_troubles`, since it may be over by the end."""
    disk_troubles = set() if disk_troubles is None else disk_troubles
    if not deployment.operator_keys.is_dir():
        raise UserError(f"There is no {deployment.operator_keys}: run this where you ran `fleettune init`.")
    for node in deployment.of_role("store"):
        with suppress(OSError):  # the other nodes do without one whose disk cannot be read
            in_time(check_format, deployment.folder(node))
    try:
        async with running(*(_note_disk_troubles(node, disk_troubles) for node in deployment.of_role("store"))):
            connecting = Store.connect(deployment.store_addresses, deployment.operator_keys)
            store = await asyncio.wait_for(connecting, PATIENCE_S)
    except* TimeoutError:
        raise UserError(" ".join([await _why_no_store(deployment), *sorted(disk_troubles)])) from None
    try:
        yield store
    finally:
        await store.close()


async def _note_disk_troubles(node: Server, sentences: set[str]) -> NoReturn:
    while True:
        await asyncio.sleep(_ASK_EVERY_S)
        if (trouble := (await reported_troubles([node])).get(node.name, "")).startswith((IS_FULL, TAKES_NO_WRITES)):
            sentences.add(f"While this command waited for the store, {node.name} said that {trouble}.")


async def _why_no_store(deployment: Deployment) -> str:
    if not (unwell := await reported_troubles(deployment.of_role("store"))):
        nodes = ", ".join(deployment.store_addresses[0])
        if not await troubles(deployment.of_role("store"), host=""):
            return (
                f"The store does not answer at {nodes}, though its nodes say that they are well. If they run an "
                "earlier release, stop every server and run `fleettune upgrade`. Otherwise check the keys and ports."
            )
        return f"The store does not answer at {nodes}: run `fleettune up` on its machines."
    reports = " ".join(f"{name} runs, but {trouble}." for name, trouble in unwell.items())
    return f"The store does not answer. {reports} See docs/runbook.md."


@asynccontextmanager
async def connected(deployment: Deployment) -> AsyncIterator[tuple[Store, Ledger]]:
    async with AsyncExitStack() as stack:
        store = await stack.enter_async_context(store_of(deployment))
        ledger = await stack.enter_async_context(Ledger.following(store, LEDGER_PATIENCE_S))
        drop_void_advances(deployment.authority, ledger.state)
        yield store, ledger


def run(work: Coroutine[Any, Any, T]) -> T:
    """Whatever task group a failure comes through, it comes out as one line."""
    try:
        return asyncio.run(work)
    except* UserError as errors:
        failure = first_of(errors)
    except* StoreFull as errors:
        advice = "Free the disk, run `fleettune trim`, or raise store.max_gb (see docs/runbook.md)."
        failure = UserError(f"The store is full. {first_of(errors)} {advice}")
    except* BlobMissing as errors:
        failure = UserError(f"{first_of(errors)} Run `fleettune scrub`, which says what to do.")
    except* StoreUnavailable as errors:
        failure = UserError(f"{first_of(errors)} So this may or may not be done: see `fleettune status`.")
    raise failure


def on_ledger(deployment_file: Path, work: Callable[[Deployment, Store, Ledger], Awaitable[T]]) -> T:
    async def connect_and_work() -> T:
        async with connected(deployment) as (store, ledger):
            return await work(deployment, store, ledger)

    deployment = Deployment.load(deployment_file)
    return run(connect_and_work())


def on_store(deployment_file: Path, work: Callable[[Deployment, Store], Awaitable[T]]) -> T:
    """Runs on the store without reading the ledger, which would write to it."""

    async def connect_and_work() -> T:
        async with store_of(deployment) as store:
            return await work(deployment, store)

    deployment = Deployment.load(deployment_file)
    return run(connect_and_work())


async def enact(ledger: Ledger, record: AnyRecord, advice: str, note: Note | None = None) -> None:
    """With a note, a restore keeps what it does."""
    verdict = await (_propose_noted(ledger, record, note) if note else ledger.propose(record))
    if isinstance(verdict, Rejected):
        raise UserError(f"Nothing was done, since {verdict.why}: {advice}.")


async def _propose_noted(ledger: Ledger, record: AnyRecord, note: Note) -> Verdict:
    nonce = secrets.randbits(63)
    note.add_in_advance(ledger.state, Envelope(record, nonce, ledger.now()))
    if not isinstance(verdict := await ledger.propose(record, nonce), Rejected):
        note.add(ledger.state)
    note.drop_advance(nonce)
    return verdict
