"""Four lower bounds on a night's length: the servers, the links, the store and the slowest device."""

import math
from dataclasses import dataclass, replace
from statistics import NormalDist
from typing import NamedTuple

from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec
from fleettune.model.footprint import stored_bytes
from fleettune.ops.capacity.device_kinds import SIZE_SPREAD
from fleettune.ops.capacity.device_night import DeviceNight, device_night
from fleettune.ops.capacity.workload import Devices, Site, Work

BUSY_SHARE = 0.85
WINDOW_SHARE = 0.75
"""Servers are counted so as to finish in this share of the window."""
FEWEST_VERSIONS = 32
"""A cluster's in one night. Its budget of bytes may allow more."""
KEPT_VERSIONS = KEPT_ROUNDS + 2
"""A cluster's: one from each kept round, its head and its release."""
LONG_DAY = math.exp(NormalDist(-(SIZE_SPREAD**2) / 2, SIZE_SPREAD).inv_cdf(0.99))
"""The examples of the device at the 99th percentile, over the mean."""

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
    limits: dict[str, Limit]
    binds: str
    kinds: dict[str, DeviceNight]
    """Each kind's night in the task that takes it longest."""


def project(work: Work, site: Site) -> Projection:
    """Raises `TooSmall` if some kind of device cannot run the recipe's cut."""
    # Legs are longer with very many engines, so those are counted first.
    nights = _nights(work, site, site.servers or _servers_needed(_nights(work, site, engines=1), site))
    every = [night for own in nights.values() for night in own]
    needed = _servers_needed(nights, site)
    servers = site.servers or needed
    kinds = {
        group.name: replace(max(own, key=lambda night: night.seconds), devices=group.number)
        for group, own in nights.items()
    }
    normal = [group.name for group in work.fleet if not group.is_slow] or list(kinds)
    slowest = max(normal, key=lambda name: kinds[name].seconds)
    passes = sum(night.devices * night.share_in_window * night.passes for night in every)
    flops = sum(night.devices * night.server_flops for night in every)
    serving_s = _server_s(nights, site) / servers
    why = f"{passes:,.0f} passes of {flops / passes / 1e9:,.1f} GFLOP, {BUSY_SHARE:.0%} busy"
    limits = {
        "servers": Limit(serving_s, why, "add cores or GPUs"),
        "links": _links(every, work, site, kinds[slowest], serving_s),
        "store": _store(every, work, site),
        "slowest device": Limit(
            LONG_DAY * kinds[slowest].seconds,
            f"a {slowest} with {LONG_DAY:.1f} times the mean examples, as one in a hundred has",
            "quicken its link, or give it fewer or shorter examples",
        ),
    }
    return Projection(
        cut=work.recipe.cut,
        servers=servers,
        servers_needed=needed,
        tokens=sum(night.devices * night.tokens for night in every),
        limits=limits,
        binds=max(limits, key=lambda name: limits[name].seconds),
        kinds=kinds,
    )


def _nights(work: Work, site: Site, engines: int) -> Nights:
    return {group: [device_night(group, task, work, site, engines) for task in work.tasks] for group in work.fleet}


def _server_s(nights: Nights, site: Site) -> float:
    """How long one core or GPU would take."""
    flops = sum(night.devices * night.server_flops for own in nights.values() for night in own)
    return flops / site.server_flops_per_s / BUSY_SHARE


def _servers_needed(nights: Nights, site: Site) -> int:
    return math.ceil(_server_s(nights, site) / (WINDOW_SHARE * site.window_s))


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
