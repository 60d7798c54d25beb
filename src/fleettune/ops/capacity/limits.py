"""Four lower bounds on a night's length: the servers, the links, the store and the slowest device."""

import math
from dataclasses import dataclass
from statistics import NormalDist
from typing import NamedTuple

from fleettune.coordinator.admission.planning import LEAST_RANK, LIGHT_ABOVE_KB, SKIPS
from fleettune.errors import UserError
from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import device_bytes, device_flops, server_flops, stored_bytes
from fleettune.model.prediction import prediction_size
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.device_kinds import SIZE_SPREAD
from fleettune.wire.tensors import SHORT_EXAMPLE, max_positions

BUSY_SHARE = 0.85
WINDOW_SHARE = 0.75
"""Servers are counted so as to finish in this share of the window."""
LEG_EXAMPLES = 512
FEWEST_VERSIONS = 32
"""A cluster's in one night. Its budget of bytes may allow more."""
KEPT_VERSIONS = KEPT_ROUNDS + 2
"""A cluster's: one from each kept round, its head and its release."""
LONG_DAY = math.exp(NormalDist(-(SIZE_SPREAD**2) / 2, SIZE_SPREAD).inv_cdf(0.99))
"""The examples of the device at the 99th percentile, over the mean."""


class Devices(NamedTuple):
    """A group of like devices."""

    kind: str
    number: int
    memory_bytes: float
    """What each gives to training."""
    flops_per_s: float
    round_trip_s: float
    bytes_per_s: float
    is_slow: bool


@dataclass(frozen=True)
class Work:
    """What is trained: the model, and one device's examples on an average night."""

    config: ModelConfig
    cut: int
    clusters: int
    examples: int
    prompt: int
    completion: int
    instruction: int
    """The tokens with which every prompt begins alike. A pass computes and sends them once."""
    batch: int = Recipe.batch
    """The examples in a pass. Those in a leg stay the same."""

    @property
    def passes(self) -> float:
        return self.examples / self.batch

    @property
    def positions(self) -> float:
        """The positions in one pass."""
        return self.batch * (self.prompt + self.completion - 1 - self.instruction) + self.instruction

    @property
    def answers(self) -> float:
        """The scored positions in one pass."""
        return self.batch * self.completion

    @property
    def server_flops(self) -> float:
        """The server's arithmetic in one pass."""
        return self.positions * server_flops(self.config, self.cut, Recipe.version_rank, self.answers / self.positions)


@dataclass(frozen=True)
class Site:
    """The servers' side. Rates are in operations or bytes a second."""

    window_s: float
    servers: int | None
    """None asks for as many as the window needs."""
    server_flops_per_s: float
    server_link: float
    uplink: float
    store: float


class Limit(NamedTuple):
    seconds: float
    why: str
    remedy: str


@dataclass(frozen=True)
class DeviceCost:
    """The night of a device with the mean number of examples, if it never waits for a server."""

    devices: int
    rank: int
    is_light: bool
    seconds: float
    share_in_window: float
    bytes: float
    """The bytes on its link, both ways, for the examples that fit in the window."""


@dataclass(frozen=True)
class Projection:
    servers: int
    tokens: float
    limits: dict[str, Limit]
    binds: str
    kinds: dict[str, DeviceCost]


def project(fleet: list[Devices], work: Work, site: Site) -> Projection:
    kinds = {group.kind: _cost(group, work, site) for group in fleet}
    passes = sum(cost.devices * cost.share_in_window for cost in kinds.values()) * work.passes
    server_s = passes * work.server_flops / site.server_flops_per_s / BUSY_SHARE
    servers = site.servers or math.ceil(server_s / (WINDOW_SHARE * site.window_s))
    normal = [group.kind for group in fleet if not group.is_slow] or list(kinds)
    slowest = max(normal, key=lambda kind: kinds[kind].seconds)
    why = f"{passes:,.0f} passes of {work.server_flops / 1e9:,.1f} GFLOP, {BUSY_SHARE:.0%} busy"
    limits = {
        "servers": Limit(server_s / servers, why, "add cores or GPUs"),
        "links": _links(kinds, work, site, kinds[slowest].seconds / work.passes, server_s / servers),
        "store": _store(kinds, work, site),
        "slowest device": Limit(
            LONG_DAY * kinds[slowest].seconds,
            f"a {slowest} with {LONG_DAY:.1f} times the mean examples, as one in a hundred has",
            "quicken its link, or give it fewer or shorter examples",
        ),
    }
    tokens = passes * work.batch * (work.prompt + work.completion)
    return Projection(servers, tokens, limits, max(limits, key=lambda name: limits[name].seconds), kinds)


def _cost(group: Devices, work: Work, site: Site) -> DeviceCost:
    is_light = group.is_slow or _pass_bytes(work, Codec.INT8, 0) > 1000 * LIGHT_ABOVE_KB * work.batch
    rank = _rank(group, work)
    codec, skips = (Codec.INT4, SKIPS) if is_light else (Codec.INT8, 0)
    own_layers = packed_size(work.config, range(work.cut), Recipe.version_rank, Codec.HALF)
    moved = _pass_bytes(work, codec, skips) + (own_layers + _update_bytes(work, rank)) * work.batch / LEG_EXAMPLES
    computing_s = work.positions * device_flops(work.config, work.cut, rank, skips) / group.flops_per_s
    pass_s = computing_s + 2 * group.round_trip_s + moved / group.bytes_per_s
    seconds = work.passes * (pass_s + work.server_flops / site.server_flops_per_s)
    share = min(1.0, site.window_s / seconds)
    return DeviceCost(group.number, rank, is_light, seconds, share, share * work.passes * moved)


def _rank(group: Devices, work: Work) -> int:
    """A device's rank, which doubles with the memory that the device has beyond its least need."""
    positions = max_positions(work.batch, max(SHORT_EXAMPLE, work.prompt + work.completion))
    least = device_bytes(work.config, work.cut, LEAST_RANK, Recipe.version_rank, positions)
    if times := int(group.memory_bytes / least):
        return min(LEAST_RANK << times.bit_length(), Recipe.version_rank)
    raise UserError(f"A {group.kind} lacks the memory for a whole pass: lower --cut or --tokens.")


def _pass_bytes(work: Work, codec: Codec, skips: int) -> float:
    """A pass's mean traffic, both ways. A pass that skips the device's layers gets no loss and no gradient back."""
    size = encoded_size((1, work.config.width), codec)
    full = 2 * work.positions * size + work.answers * (size + prediction_size(work.config, 1, codec))
    skipped = work.positions * size + work.answers * (size + prediction_size(work.config, 1, codec, with_loss=False))
    return (full + skips * skipped) / (1 + skips)


def _update_bytes(work: Work, rank: int) -> int:
    return packed_size(work.config, range(work.cut), rank, Codec.INT8)


def _links(kinds: dict[str, DeviceCost], work: Work, site: Site, step_s: float, serving_s: float) -> Limit:
    """The fuller of two links. A step lasts about one pass of a normal device."""
    moved = sum(cost.devices * cost.bytes for cost in kinds.values())
    factors = packed_size(work.config, range(work.cut, work.config.layers), Recipe.version_rank, Codec.HALF)
    steps = max(serving_s / step_s, work.passes)
    between_servers = f"{steps:,.0f} steps of {2 * factors / 1e6:,.1f} MB of weights and gradient on a machine's link"
    return max(
        Limit(moved / site.uplink, f"{moved / 1e9:,.1f} GB to and from devices", "raise --uplink-mbit-s"),
        Limit(steps * 2 * factors / site.server_link, between_servers, "raise --server-mbit-s"),
    )


def _store(kinds: dict[str, DeviceCost], work: Work, site: Site) -> Limit:
    a_leg_each = sum(cost.devices * cost.share_in_window * _update_bytes(work, cost.rank) for cost in kinds.values())
    updates = work.examples / LEG_EXAMPLES * a_leg_each
    written = stored_bytes(work.config, Recipe.version_rank)
    versions, kept = work.clusters * FEWEST_VERSIONS * written, work.clusters * KEPT_VERSIONS * written
    why = f"{updates / 1e9:,.1f} GB of updates, and {versions / 1e9:,.1f} GB for {FEWEST_VERSIONS} versions a cluster"
    why += f"; it keeps {kept / 1e9:,.1f} GB of versions"
    return Limit((updates + versions) / site.store, why, "add store nodes, and raise --store-mb-s")
