"""Four lower bounds on a night's length: the servers, the links, the store and the slowest device."""

import math
from dataclasses import dataclass, replace
from itertools import chain
from typing import NamedTuple

from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec
from fleettune.model.footprint import stored_bytes
from fleettune.ops.capacity import length
from fleettune.ops.capacity.device_night import DeviceNight, device_night
from fleettune.ops.capacity.roles import Roles, roles_needed
from fleettune.ops.capacity.workload import Devices, Site, Work

BUSY_SHARE = 0.85
WINDOW_SHARE = 0.75
"""Servers are counted so as to finish in this share of the window."""
FEWEST_VERSIONS = 32
"""A cluster's in one night. Its budget of bytes may allow more."""
KEPT_VERSIONS = KEPT_ROUNDS + 2
"""A cluster's: one from each kept round, its head and its release."""

Nights = dict[Devices, list[DeviceNight]]
"""Each group's, for each task."""


class Limit(NamedTuple):
    seconds: float
    why: str
    remedy: str


@dataclass(frozen=True)
class Projection:
    cut: int
    servers: int
    servers_needed: int
    tokens: float
    bytes: float
    """On all the devices' links."""
    seconds: float
    """The night's likely length. A round ends with its window."""
    normal_s: float
    """When the devices that are not slow are likely to have finished, if the window allowed."""
    roles: Roles
    limits: dict[str, Limit]
    binds: str
    kinds: dict[str, DeviceNight]
    """Each kind's night in the task that takes it longest."""


def project(work: Work, site: Site) -> Projection:
    """Raises `TooSmall` if some kind of device cannot run the recipe's cut."""
    # Legs are longer with very many engines, so those are counted first.
    nights = _nights(work, site, site.servers or _servers_needed(_nights(work, site, engines=1), work, site))
    every = [night for own in nights.values() for night in own]
    needed = _servers_needed(nights, work, site)
    servers = site.servers or needed
    kinds = {
        group.name: replace(max(own, key=lambda night: night.seconds), devices=group.number)
        for group, own in nights.items()
    }
    busiest = {
        group: [device_night(group.busiest, task, work, site, servers) for task in work.tasks] for group in nights
    }
    normal = {group: own for group, own in busiest.items() if not group.is_slow} or busiest
    longest_s = {group: max(night.seconds for night in own) for group, own in normal.items()}
    slowest = max(longest_s, key=longest_s.__getitem__)
    passes = sum(night.devices * night.share_in_window * night.passes for night in every)
    flops = sum(night.devices * night.server_flops for night in every)
    serving_s = _server_s(nights, work, site) / servers
    why = f"{passes:,.0f} passes of {flops / passes / 1e9:,.1f} GFLOP, {BUSY_SHARE:.0%} busy"
    limits = {
        "servers": Limit(serving_s, why, "add cores or GPUs"),
        "links": _links(every, work, site, kinds[slowest.name], serving_s),
        "store": _store(every, work, site),
        "slowest device": Limit(
            longest_s[slowest],
            f"a busy {slowest.name}, with {slowest.most_examples:,} examples",
            "quicken its link, or give it fewer or shorter examples",
        ),
    }
    busy_s = _busy_s(nights, work, site) / servers
    least_s = max(limit.seconds for limit in limits.values())
    normal_s = max(length.finished_s(chain(*normal.values()), busy_s), least_s)
    slow = [night for group in busiest.keys() - normal.keys() for night in busiest[group]]
    return Projection(
        cut=work.recipe.cut,
        servers=servers,
        servers_needed=needed,
        tokens=sum(night.devices * night.tokens for night in every),
        bytes=sum(night.devices * (night.bytes + night.release_bytes) for night in every),
        seconds=min(normal_s + length.slow_tail_s(slow), site.window_s),
        normal_s=normal_s,
        roles=roles_needed(
            devices=work.devices,
            legs=sum(night.devices * night.share_in_window * night.legs for night in every),
            update_bytes=sum(night.devices * night.update_bytes for night in every),
            seconds=min(normal_s, site.window_s),
        ),
        limits=limits,
        binds=max(limits, key=lambda name: limits[name].seconds),
        kinds=kinds,
    )


def _nights(work: Work, site: Site, engines: int) -> Nights:
    return {group: [device_night(group, task, work, site, engines) for task in work.tasks] for group in work.fleet}


def _busy_s(nights: Nights, work: Work, site: Site) -> float:
    return length.serving_s(list(zip(*nights.values(), strict=True)), work, site)


def _server_s(nights: Nights, work: Work, site: Site) -> float:
    """How long one core or GPU would take. A rate that was not measured is taken to cover its passes and steps."""
    is_measured = site.core and site.core.is_measured
    return _busy_s(nights, work, site if is_measured else replace(site, core=None)) / BUSY_SHARE


def _servers_needed(nights: Nights, work: Work, site: Site) -> int:
    return math.ceil(_server_s(nights, work, site) / (WINDOW_SHARE * site.window_s))


def _links(nights: list[DeviceNight], work: Work, site: Site, slowest: DeviceNight, serving_s: float) -> Limit:
    """The fuller of two links. A step lasts about one pass of the slowest normal device."""
    moved = sum(night.devices * night.bytes for night in nights)
    factors = packed_size(work.config, range(work.recipe.cut, work.config.layers), work.recipe.version_rank, Codec.HALF)
    steps = slowest.passes * max(serving_s / slowest.seconds, 1)
    between_servers = f"{steps:,.0f} steps of {2 * factors / 1e6:,.1f} MB of weights and gradient on a machine's link"
    return max(
        Limit(moved / site.uplink, f"{moved / 1e9:,.1f} GB to and from devices", "raise --uplink-mbit-s"),
        Limit(steps * 2 * factors / site.server_link, between_servers, "raise --server-mbit-s"),
    )


def _store(nights: list[DeviceNight], work: Work, site: Site) -> Limit:
    updates = sum(night.devices * night.update_bytes for night in nights)
    a_version_each = work.clusters * stored_bytes(work.config, work.recipe.version_rank)
    versions, kept = FEWEST_VERSIONS * a_version_each, KEPT_VERSIONS * a_version_each
    why = f"{updates / 1e9:,.1f} GB of updates, and {versions / 1e9:,.1f} GB for {FEWEST_VERSIONS} versions a cluster"
    why += f"; it keeps {kept / 1e9:,.1f} GB of versions"
    return Limit((updates + versions) / site.store, why, "add store nodes, and raise --store-mb-s")
