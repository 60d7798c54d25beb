"""Runs one server of a deployment file: `python -m fleettune.ops.launch.serve DEPLOYMENT_FILE NAME`."""

import asyncio
import faulthandler
import gc
import logging
import os
import resource
import signal
import sys
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from importlib import import_module
from itertools import chain
from pathlib import Path
from typing import Any

import uvloop

from fleettune.errors import UserError, first_of
from fleettune.model.base import BaseModel
from fleettune.ops.launch.deployment import PEER_PORTS_ABOVE, Deployment, Server, read_privacy
from fleettune.ops.launch.disks import check_node_has_not_moved
from fleettune.ops.launch.logs import log_to_stderr
from fleettune.ops.launch.monitor import Monitor
from fleettune.ops.launch.name_check import call_names, callers, is_reached, wait_for_a_ledger
from fleettune.ops.launch.pool import publish_settings
from fleettune.ops.launch.recording import has_its_name, record_settings, report_nights
from fleettune.ops.launch.vitals import examine_server, examine_store_node
from fleettune.ops.status.questions import answer_questions
from fleettune.store.client import Store
from fleettune.store.context import Context, Joining, running
from fleettune.store.disk_probe import DiskProbe
from fleettune.store.errors import OtherStore
from fleettune.store.link import Link
from fleettune.store.node import UPGRADING_FROM, StoreNode, run_store_node
from fleettune.store.succession import Replaced, stop_when_replaced, take_term
from fleettune.store.tls import tls_context
from fleettune.threads import WatchedThreads, exit_if_the_loop_hangs
from fleettune.wire.identity import Credentials, Signer, load_seal_key
from fleettune.wire.seal import Seal

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Wiring:
    """Where a server listens and where it dials the store and its peers, for when something stands in between."""

    port: int
    store: list[list[str]]
    routes: dict[str, str] = field(default_factory=dict)
    deployment_file: Path | None = None


def serve(deployment_file: Path, name: str, wiring: Wiring | None = None) -> None:
    """SIGTERM drains the server. A mistake that only the operator can mend ends it with `os.EX_CONFIG`."""
    log_to_stderr()
    faulthandler.enable()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        deployment = Deployment.load(deployment_file)
        if (server := deployment.servers.get(name)) is None:
            raise UserError(f"{deployment_file} has no server {name!r}: choose from {', '.join(deployment.servers)}.")
        wiring = replace(wiring or Wiring(server.port, deployment.store_addresses), deployment_file=deployment_file)
        uvloop.run(_run_monitored(deployment, server, wiring))
    except* UserError as errors:
        log.error("%s", first_of(errors))
        os._exit(os.EX_NOPERM if errors.subgroup(Replaced) else os.EX_CONFIG)


async def _run_monitored(deployment: Deployment, server: Server, wiring: Wiring) -> None:
    log.info("starting %s at %s", server.name, server.address)
    exit_if_the_loop_hangs(with_timer=server.role != "store")  # a store node cannot restart while a peer is down
    async with (monitor := Monitor(server)).listening():
        try:
            await _run(deployment, server, wiring, monitor)
        except Exception as error:
            if isinstance(error, UserError) or (isinstance(error, ExceptionGroup) and error.subgroup(UserError)):
                raise
            log.exception("%s has failed with %r", server.name, _cause_of(error))
            os._exit(os.EX_SOFTWARE)  # an orderly exit would wait for every thread, and one may be stuck


def _cause_of(error: Exception) -> BaseException:
    return first_of(error) if isinstance(error, ExceptionGroup) else error


async def _run(deployment: Deployment, server: Server, wiring: Wiring, monitor: Monitor) -> None:
    keys, task, loop = deployment.keys_of(server), asyncio.current_task(), asyncio.get_running_loop()
    assert task is not None
    loop.add_signal_handler(signal.SIGTERM, task.cancel)
    with suppress(asyncio.CancelledError):
        if server.role == "store":
            if UPGRADING_FROM not in os.environ:  # an upgrade's nodes do begin in other folders
                await asyncio.to_thread(check_node_has_not_moved, deployment, server)
            node = store_node_of(deployment, server, wiring)
            link, disk = Link(node.server_address, tls_context(keys)), DiskProbe(node.folder)
            monitor.examine = partial(examine_store_node, node, link, disk)
            try:
                return await run_store_node(node, disk)
            finally:
                await link.close()
        try:
            await _run_role(deployment, server, wiring, monitor)
        except* OtherStore:
            loop.add_signal_handler(signal.SIGTERM, task.cancel)
            log.warning(
                "The store has been emptied or restored. This server starts afresh once that store holds a ledger."
            )
            await wait_for_a_ledger(wiring.store, keys)


async def _run_role(deployment: Deployment, server: Server, wiring: Wiring, monitor: Monitor) -> None:
    role = import_module(f"fleettune.{server.role}.server")
    gc.freeze()  # or each full collection would walk all that has been imported
    context = context_of(deployment, server, wiring, await Store.connect(wiring.store, deployment.keys_of(server)))
    has_name = await is_reached(context.store.bus, deployment, server)
    context = replace(context, term=await take_term(context.store, deployment.folder(server), has_name))
    if wiring.deployment_file:
        context = replace(context, read_privacy=partial(read_privacy, wiring.deployment_file))
    monitor.examine = partial(examine_server, context)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, context.stopping.set)
    try:
        duties = _coordinators_duties(context, deployment, server) if server.role == "coordinator" else []
        duties.append(stop_when_replaced(context.store, server.name, context.boot))
        if server in callers(deployment):
            duties.append(call_names(context.store.bus, deployment, server))
        if server.role == "aggregator":
            asyncio.get_running_loop().set_default_executor(threads := WatchedThreads())
            duties.append(threads.fail_if_stuck(context.longest_piece_s))
        async with running(context.store.keep_checking_identity(), *duties):
            await role.run(context, getattr(deployment, server.role))
    finally:
        await context.store.close()


def _coordinators_duties(context: Context, deployment: Deployment, server: Server) -> list[Coroutine[Any, Any, object]]:
    """What a coordinator does for operators and for new servers, beside its work for devices."""
    share = deployment.coordinator.close_at_share
    reports = deployment.on_night and server == deployment.of_role("coordinator")[0]
    return [
        publish_settings(context.store.bus, deployment, partial(has_its_name, context)),
        answer_questions(context, share),
        record_settings(context, deployment),
        *([report_nights(context, deployment, server)] if reports else []),
    ]


def context_of(deployment: Deployment, server: Server, wiring: Wiring, store: Store) -> Context:
    keys, join_address = deployment.keys_of(server), f"{server.listen_host}:{server.join_port}"
    return Context(
        credentials=replace(Credentials.load(keys), name=server.name),  # the pool's servers share one certificate
        seal=Seal(load_seal_key(keys)),
        address=deployment.public_address(server),
        listen=f"{server.listen_host}:{wiring.port}",
        peer_address=server.peer_address if server.role == "split" else "",
        peer_listen=f"{server.listen_host}:{wiring.port + PEER_PORTS_ABOVE}" if server.role == "split" else "",
        machine=deployment.worker_of(server),
        cores=server.cores,
        routes=wiring.routes,
        base=BaseModel(deployment.model_folder),
        store=store,
        recipe=deployment.recipe,
        token_limit=deployment.token_limit,
        stopping=asyncio.Event(),
        replace=tuple(deployment.privacy.rules),
        ignore_fields=tuple(deployment.ignore_fields),
        model_gguf=deployment.model_gguf,
        guarantee=deployment.privacy.guarantee,
        coordinators=tuple(each.name for each in deployment.of_role("coordinator")),
        coordinator_here=next((each.name for each in deployment.on(server.host) if each.role == "coordinator"), ""),
        needs_approval=deployment.releases.approval == "manual",
        joining=Joining(join_address, Signer.load(keys, "devices")) if server.role == "coordinator" else None,
    )


def store_node_of(deployment: Deployment, server: Server, wiring: Wiring) -> StoreNode:
    group, index = divmod([*chain(*deployment.store_groups)].index(server), len(wiring.store[0]))
    dialled = list(wiring.store[group])
    dialled[index] = f"{server.host}:{wiring.port}"
    addresses, groups = (dialled[0], dialled[1], dialled[2]), len(wiring.store)
    return StoreNode(
        name=server.name,
        folder=deployment.folder(server),
        credentials_folder=deployment.keys_of(server),
        group=group,
        index=index,
        addresses=addresses,
        listen_host=server.listen_host,
        max_bytes=int(deployment.store.max_gb * 2**30),
        groups=groups,
        blobs=deployment.store.blobs,
        s3_endpoint=deployment.store.s3_endpoint or "",
        s3_region=deployment.store.s3_region,
    )


if __name__ == "__main__":
    serve(Path(sys.argv[1]), sys.argv[2])
