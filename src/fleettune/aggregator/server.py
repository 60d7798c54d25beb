"""The aggregator: takes in any update, steps and merges the clusters that it owns, and stands by for the others."""

import asyncio
import itertools
import logging
import time
from contextlib import suppress
from functools import partial
from typing import NoReturn

from fleettune.aggregator.cadence import Cadence
from fleettune.aggregator.intake import Intake
from fleettune.aggregator.line_lists import ListService
from fleettune.aggregator.owner import Owner
from fleettune.aggregator.settings import Settings
from fleettune.aggregator.sweep import sweep
from fleettune.aggregator.takeover import Standby
from fleettune.aggregator.updates import UpdateCache, updates_thread
from fleettune.aggregator.workers import Workers
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec
from fleettune.model.heap import keep_freed_memory
from fleettune.model.recipe import update_rank
from fleettune.store.compaction import compact
from fleettune.store.context import Context, running, start_duty
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.labels import LINES
from fleettune.store.pins import Pins
from fleettune.store.presence import LATE_AFTER_S, Member, Roster, announce, beat
from fleettune.store.reach import StoreReach
from fleettune.store.receipts import waiting_legs
from fleettune.store.settling import Settling, Unfinished, answer_coordinators
from fleettune.wire import calls
from fleettune.wire.door import Door
from fleettune.wire.serving import Handlers, Limits, serving
from fleettune.wire.tree import Tree

log = logging.getLogger(__name__)

SWEEP_EVERY_S, TURNS_APART = 5, 12
DEVICES_A_TURN = 1000
"""Sweeping lists takes longer with each device, so a fleet of 100,000 has that done in one turn of a hundred."""
FULL_LATELY_S = 20
MAX_SLOTS = 16
"""More updates at once than this gain nothing: intake is then bound by the processor, not by the store's delay."""
MAX_CONNECTIONS = 384


async def run(context: Context, settings: Settings) -> None:
    keep_freed_memory()
    recipe = context.recipe
    update_bytes = packed_size(context.base.config, range(recipe.cut), update_rank(recipe.version_rank), Codec.EXACT)
    # Updates for each slot: one as matrices, four in the cache or being summed, and nine as they travel.
    slots = min(MAX_SLOTS, max(1, (settings.budget_mb << 20) // (10 * update_bytes)))
    # An update is a quarter of that size, except under the exact codec.
    request_bytes = max(update_bytes, calls.PAGE_BYTES) + 1024
    limits = Limits(request_bytes, 5 + update_bytes / 4 / calls.SLOWEST_BYTES_PER_S, MAX_CONNECTIONS, idle_s=1)
    peers = await Roster.of(context.store, "aggregator")
    split_servers = await Roster.of(context.store, "split")
    tree = Tree(context.credentials, context.route, split_servers.give_up_if_lost)
    workers = Workers(split_servers, tree, lambda: context.store.is_in_reach, peers)

    def describe(door: Door) -> Member:
        is_full = time.monotonic() < context.vitals.found_store_full_at + FULL_LATELY_S
        is_cut_off = tree.is_cut_off or not context.store.is_in_reach
        return context.member(
            is_cut_off=is_cut_off,
            unanswering=[each.name for each in workers.unanswering()],
            broken_links=workers.broken_links(),
            failed_holders=workers.failed_holders(),
            no_room=context.vitals.no_room if is_full else "",
            waiting=door.report_backlog(),
        )

    async with context.following_ledger() as ledger:
        cache = UpdateCache(context, 2 * slots)
        intake = Intake(context, ledger, cache, slots)
        recount = partial(intake.recount, await Settling.on(context.store.bus))
        lists = ListService(context.store, ledger)
        handlers: Handlers = {
            calls.RECOUNT: recount,
            calls.HAND_IN: intake.hand_in,
            calls.STORE_LIST: lists.store,
            calls.FETCH_LIST: lists.fetch,
        }
        reach = StoreReach(context.store, intake.admit)
        async with (
            serving(
                context.listen,
                context.credentials,
                handlers,
                limits,
                reach.admit,
                may_be_proxied=context.is_proxied,
                free=intake.free,
            ) as door,
            running(reach.watch(), workers.keep_probing(), updates_thread.fail_if_stuck(context.longest_piece_s)),
            running(
                announce(context.store, partial(describe, door)),
                _own_clusters(context, ledger, peers, cache, intake, workers, settings),
                _keep_sweeping(context, ledger, peers),
                _keep_compacting(context, ledger, peers, settings),
            ),
        ):
            await context.stopping.wait()
            await beat(context.store, context.member())


async def _own_clusters(
    context: Context,
    ledger: Ledger,
    peers: Roster,
    cache: UpdateCache,
    intake: Intake,
    workers: Workers,
    settings: Settings,
) -> None:
    waiting = await waiting_legs(context.store.bus)
    await asyncio.sleep(LATE_AFTER_S)  # to hear who else is alive, and could own a new cluster
    owning: dict[tuple[str, int], tuple[Owner, asyncio.Task[None]]] = {}
    standby = Standby(context, ledger, peers)

    def settle(legs: Unfinished) -> int | None:
        owner, _ = owning.get((legs.cluster, legs.term), (None, None))
        is_settled = owner and owner.stepper and owner.stepper.legs.settle(legs.device, legs.through)
        return ledger.state.sequence if is_settled else None

    async with asyncio.TaskGroup() as tasks:
        start_duty(tasks, answer_coordinators(context.store.bus, settle))
        while True:
            with suppress(StoreUnavailable):
                await standby.take_what_is_due()
            terms = {
                (name, cluster.term)
                for name, cluster in ledger.state.clusters.items()
                if (cluster.owner, cluster.owner_term) == (context.name, context.term)
                and (cluster.pending or not cluster.ended)
            }
            for lost in owning.keys() - terms:
                owning.pop(lost)[1].cancel()
            for name, term in terms - owning.keys():
                cadence = Cadence(1e6 * settings.version_mb_s)
                owner = Owner(
                    context, ledger, cache, intake, workers, name=name, term=term, cadence=cadence, waiting=waiting
                )
                owning[name, term] = owner, start_duty(tasks, owner.run())
            await asyncio.sleep(0.1)


async def _keep_sweeping(context: Context, ledger: Ledger, peers: Roster) -> None:
    pins = await Pins.on(context.store.bus)
    for turn in itertools.count(1):
        await _wait_for_turn(context, peers)
        are_lists_due = turn % (1 + len(ledger.state.devices) // DEVICES_A_TURN) == 0
        try:
            await sweep(context.store, ledger.latest, pins, "" if are_lists_due else LINES)
        except StoreUnavailable as error:
            log.warning("Blobs that are no longer needed were not deleted. %s", error)


async def _keep_compacting(context: Context, ledger: Ledger, peers: Roster, settings: Settings) -> NoReturn:
    """Runs separately from the sweep, which must not wait for a large snapshot."""
    while True:
        await _wait_for_turn(context, peers)
        try:
            await compact(context.store, ledger.state, settings.ledger_rounds)
        except StoreUnavailable as error:
            log.warning("The ledger was not compacted. %s", error)


async def _wait_for_turn(context: Context, peers: Roster) -> None:
    """The first has every turn. It may be failing unseen, and two at once do no harm, so the others have some too."""
    for _ in range(TURNS_APART):
        await asyncio.sleep(SWEEP_EVERY_S)
        if _is_first(context, peers):
            return


def _is_first(context: Context, peers: Roster) -> bool:
    return [peer.name for peer in peers.serving() if not peer.is_cut_off][:1] == [context.name]
