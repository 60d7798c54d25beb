"""What each kind of server shows on its monitor: whether it is well, and its figures."""

import asyncio
import shutil
import time
from collections import Counter
from contextlib import suppress

from msgspec.structs import asdict
from prometheus_client.core import CounterMetricFamily

from fleettune.ledger.records import LineCounts
from fleettune.ledger.state import Device
from fleettune.ops.launch.monitor import Reading
from fleettune.store.blobs.node import blobs_health
from fleettune.store.context import Context
from fleettune.store.disk_probe import IS_FULL, DiskProbe
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.layout import LOG_STREAM
from fleettune.store.link import Link
from fleettune.store.log import status_of_node
from fleettune.store.presence import LOST_AFTER_S, Member
from fleettune.store.server import StoreNode
from fleettune.store.stream import Stream, index_of
from fleettune.wire import meters
from fleettune.wire.refusals import Reason

_PATIENCE_S = 2.0
_HEARD_WITHIN_NS = 3e9
_LEVEL_WITHIN_S = 1.0
_UNWELL_SYNC_S = 0.25


async def examine_server(context: Context) -> Reading:
    reading, vitals = Reading(), context.vitals
    refusals = CounterMetricFamily("fleettune_refusals", "Calls refused for good.", labels=["reason"])
    for reason in Reason:
        refusals.add_metric([reason], meters.refusals[reason])
    reading.metrics.append(refusals)
    if vitals.member and vitals.member.role == "split":
        _slots(reading, vitals.member)
    if vitals.member and vitals.ledger:
        await _lag(reading, context, vitals.ledger)
        if vitals.member.role == "coordinator":
            reading.gauge("waiting_devices", "Held here until there is a slot.", vitals.member.waiting)
            _night(reading, vitals.ledger)
    if context.stopping.is_set():
        reading.trouble = "it is draining"
    elif not context.store.is_in_reach:
        reading.trouble = "it cannot reach two nodes of each store group"
    elif vitals.member is None:
        split = context.credentials.role == "split"
        reading.trouble = "it is waiting for its engines or a coordinator" if split else "it is reading the ledger"
    elif time.monotonic() > vitals.beat_at + LOST_AFTER_S:
        reading.trouble = "its heartbeat has stopped"
    elif vitals.member.is_stuck:
        reading.trouble = "it has stopped in the middle of a computation"
    return reading


async def examine_store_node(node: StoreNode, link: Link, disk: DiskProbe) -> Reading:
    """It is well if its server, its copy of the log and its blobs are up to date, and its disk is quick."""
    reading, sync_s = Reading(), disk.quickest_s
    blobs = await blobs_health(node, _UNWELL_SYNC_S if disk.trouble else _PATIENCE_S)
    blobs_full = blobs.text if blobs.text.startswith(IS_FULL) else ""
    reading.trouble = blobs.text or reading.trouble
    used: dict[str, float] = {"BLOBS": blobs.used} if blobs.quota else {}
    quota: dict[str, float] = {"BLOBS": blobs.quota} if blobs.quota else {}
    current = {} if node.group else {LOG_STREAM: 0.0}
    try:
        async with asyncio.timeout(0 if disk.trouble or blobs_full else 2 * _PATIENCE_S):  # `status` will not wait
            if not node.group:
                level = await _level_servers(Stream([link], _PATIENCE_S / 2))
                status = await status_of_node(link, _PATIENCE_S)
                level &= set(status.current)
                used[LOG_STREAM], quota[LOG_STREAM], current[LOG_STREAM] = status.bytes, status.quota_bytes, len(level)
                if node.index not in level:
                    reading.trouble = "it is catching up with its peers"
    except (StoreUnavailable, TimeoutError):
        reading.trouble = "it is waiting for its peers, or for a leader"
    if sync_s > _UNWELL_SYNC_S:
        reading.trouble = f"its disk is slow, at {sync_s:.1f} s for a sync"
    reading.trouble = disk.trouble or blobs_full or reading.trouble
    reading.gauge("store_sync_seconds", "The quickest sync on this node's disk in the last few seconds.", sync_s)
    reading.gauges("store_bytes", "Held in the log, and in blobs.", "stream", used)
    reading.gauges("store_quota_bytes", "Each refuses writes beyond this.", "stream", quota)
    reading.gauges("store_copies", "Of three, those that are up to date.", "stream", current)
    with suppress(OSError):
        reading.gauge("store_disk_free_bytes", "On this node's disk.", shutil.disk_usage(node.folder).free)
    return reading


async def _level_servers(stream: Stream) -> set[int]:
    """The stream's leader, and its followers that are level.

    One look is not enough: any write puts a sound follower behind for a moment, and NATS
    gives a silence of 0 both for a follower that it has never heard and for one that it has only just heard.
    """
    level: set[str] = set()
    give_up_at = time.monotonic() + _LEVEL_WITHIN_S
    while True:
        state = await stream.call("INFO", {}, _PATIENCE_S)
        heard = [each for each in state["cluster"].get("replicas", []) if each["active"] < _HEARD_WITHIN_NS]
        level |= {each["name"] for each in heard if each["current"] and each["active"]}
        if level >= {each["name"] for each in heard} or time.monotonic() > give_up_at:
            return set(map(index_of, [state["cluster"]["leader"], *level]))
        await asyncio.sleep(_LEVEL_WITHIN_S / 20)


def _slots(reading: Reading, member: Member) -> None:
    reading.gauge("slots", "The most legs at once.", member.slots)
    reading.gauge("slots_taken", "Legs now.", member.slots_taken)
    reading.gauge("slot_budget_bytes", "For slots, versions and graphs.", member.budget_bytes)
    reading.gauge("slot_used_bytes", "Of that budget.", member.used_bytes)
    reading.metrics.append(CounterMetricFamily("fleettune_busy_seconds", "An engine's mean, computing.", member.busy_s))


async def _lag(reading: Reading, context: Context, ledger: Ledger) -> None:
    try:
        async with asyncio.timeout(_PATIENCE_S):
            last = await context.store.log.last_sequence()
            await context.store.log.check_writes()
        reading.gauge("ledger_lag_records", "Written, and not yet read here.", max(0, last - ledger.state.sequence))
    except (StoreUnavailable, TimeoutError):
        reading.trouble = "the ledger takes no writes"
    reading.gauge("ledger_records", "Read so far.", ledger.state.sequence)


def _standing(device: Device) -> str:
    if device.revoked or device.excuse:
        return "revoked" if device.revoked else "refused"
    if device.is_outdated or not device.backlog_report:
        return "outdated" if device.is_outdated else "unheard"
    return "unfinished" if not device.done else "unusable" if device.is_blocked_by_data else "done"


def _night(reading: Reading, ledger: Ledger) -> None:
    state, now = ledger.state, ledger.now()
    clusters = {name: cluster for name, cluster in state.clusters.items() if cluster.pending or not cluster.ended}
    reading.gauge("round", "The latest round's number.", state.round.number)
    reading.gauge("round_open", "1 while it is open.", state.round.open)
    reading.gauge("round_age_seconds", "Since it opened.", now - state.round.opened_at if state.round.number else 0)
    reading.gauge("legs", "Started and not yet answered.", len(state.legs))
    said = [asdict(each.backlog_report.lines) for each in state.devices.values() if each.backlog_report]
    lines = {kind: sum(each[kind] for each in said) for kind in LineCounts.__struct_fields__}
    reading.gauges("lines", "What devices made of their new lines in the latest round.", "kind", lines)
    devices = Counter(map(_standing, state.devices.values()))
    states = ("unheard", "unfinished", "unusable", "refused", "outdated", "done", "revoked")
    reading.gauges("devices", "By how far they are in the latest round.", "state", {s: devices[s] for s in states})
    for metric, meaning, value_of in (
        ("version", "The newest version's number.", lambda cluster: cluster.head.number),
        ("released_version", "The released version's number.", lambda cluster: cluster.released.number),
        ("version_held", "1 while the latest night's version is held.", lambda cluster: cluster.is_held),
        ("version_unreleased", "1 while it waits for `fleettune release`.", lambda cluster: cluster.is_unreleased),
        ("examples", "Acknowledged in the latest round.", lambda cluster: cluster.trained),
        ("pending_updates", "Acknowledged, and in no version yet.", lambda cluster: len(cluster.pending)),
        (
            "unmerged_seconds",
            "How long the oldest update that could be merged has waited.",
            lambda cluster: (
                now - min((max(s.saved_at, state.round.opened_at) for s in state.mergeable(cluster)), default=now)
            ),
        ),
    ):
        reading.gauges(
            metric, meaning, "cluster", {state.title(name): value_of(cluster) for name, cluster in clusters.items()}
        )
    measured = {
        name: each.losses for name, cluster in clusters.items() if (each := cluster.review_of(cluster.released))
    }
    losses = {state.title(name): groups["all"].loss for name, groups in measured.items() if groups}
    reading.gauges("held_out_loss", "Of the released version, in nats per token.", "cluster", losses)
