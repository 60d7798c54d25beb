"""A night on paper: the coordinator's own plans for each device, added up. `journal/plan.md` holds it to real runs."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from fleettune.capacity.fleets import Group
from fleettune.capacity.schedule import BUSY_SHARE, OVERHEAD_STEPS, Hall, Job, schedule
from fleettune.coordinator.planning import Forecast, Planner, step_bytes
from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.codec import Codec
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import device_flops
from fleettune.store.layout import REPLICAS
from fleettune.store.ledger.rules import KEPT_ROUNDS
from fleettune.store.ledger.state import Round
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from fleettune.wire.tensors import update_codec

START_S = 3.0
"""For the first calls and the first clusters."""
TRIPS_A_LEG = 8
"""Round trips: three each to dial a split server and an aggregator and ask, one to close, and one to check in."""
STORING_S_A_MB = 0.3
"""A leg waits for the store to take its seating, its two halves and its record, and for an aggregator's checks."""
MERGE_S_A_MB = 0.4
"""From a cycle's last update to its version, for each MB of an update."""
# On shared cores. These are processor times, as the arithmetic that a split server does in the same time.
DEVICE_SLOWER = 2.0
"""Than a server, for each operation: one of hundreds of processes finds the caches cold at every step."""
FLOPS_AN_UPDATE_BYTE = 16_000
"""What the coordinators, the aggregators, three store nodes and the handshakes spend on a leg."""
FLOPS_A_DEVICE, FLOPS_AN_EXAMPLE = 3e9, 2e7
"""To wake, to read its examples and to call for the first time."""
WINDOW_SHARE = 0.75
"""Servers are counted to finish in this share of the window."""
SPARE_SHARE = 0.02
LEDGER_BYTES_A_LEG, LEDGER_BYTES_A_DEVICE = 1000, 1500
CLUSTERS = 3
LLAMA_1B = ModelConfig(
    layers=16, width=2048, mlp_width=8192, heads=32, kv_heads=8, head_dim=64, vocab=128_256, eos_id=128_001
)


@dataclass(frozen=True)
class Site:
    window_s: float
    server_flops_per_s: float
    seats: int
    store_mb_s: float
    bytes_per_mb: float
    """What a device gives to training, for each MB that it has."""
    servers: int | None = None
    shares_cores: bool = False
    """The devices run on the servers' cores, as in an emulation."""


@dataclass(frozen=True)
class Outcome:
    devices: int
    cut: int
    finished: float
    """The share of these devices that is merged in full."""
    examples: float
    """The share of their examples that is merged."""


@dataclass(frozen=True)
class Estimate:
    servers: int
    spare_servers: int
    night_s: float
    """Until the last version, with the spare servers lost."""
    busy_s: float
    """How long the servers are the limit. After that the night waits only for slow devices."""
    tokens: float
    server_flops_a_token: float
    mbit_s_each_way: float
    store_mb_s: float
    store_gb: float
    """On all replicas together, for one night's ledger, the versions kept and the updates on their way."""
    kinds: dict[str, Outcome]


def estimate(fleet: Iterable[Group], planner: Planner, site: Site) -> Estimate:
    config, recipe = planner.config, planner.recipe
    usable_s = max(Round(window_s=site.window_s).last_call - START_S, 1e-3)
    if site.shares_cores:
        fleet = [group.on_cores_of(site.server_flops_per_s / DEVICE_SLOWER) for group in fleet]
    planned = [(group, _plan(planner, site, group, usable_s)) for group in fleet]
    trained = [(group, forecast) for group, forecast in planned if forecast]

    layers = range(config.layers)
    update_bytes = packed_size(config, layers[:1], 2 * 4, update_codec(planner.codec))
    replica_bytes = packed_size(config, layers[1:], 2 * recipe.version_rank, update_codec(planner.codec))
    if not trained:
        raise UserError("No device of this fleet has the memory for one layer: choose a smaller model.")

    def alone_s(forecast: Forecast) -> float:
        return forecast.steps * forecast.step_s * (1 + OVERHEAD_STEPS / recipe.leg_steps)

    def steps(group: Group, forecast: Forecast) -> float:
        return min(1.0, usable_s / alone_s(forecast)) * forecast.steps

    storing_s = STORING_S_A_MB * update_bytes / 1e6
    jobs = [_job(planner, site, group, plan, steps(group, plan), storing_s) for group, plan in trained]
    shared_s = site.shares_cores / site.server_flops_per_s
    # On slow links a server runs out of seats before it is busy.
    work_s = max(
        sum(job.devices * job.steps * job.core_s for job in jobs) / BUSY_SHARE,
        OVERHEAD_STEPS,
        sum(group.count * steps(group, plan) / plan.steps * alone_s(plan) for group, plan in trained) / site.seats,
    )
    servers = site.servers or max(1, math.ceil(work_s / (WINDOW_SHARE * site.window_s)))
    leg_core_s, merge_s = shared_s * FLOPS_AN_UPDATE_BYTE * update_bytes, MERGE_S_A_MB * update_bytes / 1e6
    night = schedule(
        jobs,
        Hall(servers, site.seats, update_bytes, replica_bytes, site.store_mb_s, site.window_s, leg_core_s, merge_s),
        recipe,
    )
    waking = sum(group.count * (FLOPS_A_DEVICE + FLOPS_AN_EXAMPLE * group.examples) for group, _ in planned)
    start_s = START_S + shared_s * waking / servers
    served = min(1.0, max(START_S + usable_s - start_s, 1e-3) / night.seated_s)
    busy_s = served * max(night.busy_s, work_s / servers)
    night_s = min(START_S + usable_s, start_s + night.seconds)

    def merged(forecast: Forecast | None) -> float:
        return served * min(1.0, usable_s / alone_s(forecast)) if forecast else 0.0

    kinds: dict[str, list[tuple[Group, Forecast | None]]] = defaultdict(list)
    for group, forecast in planned:
        kinds[group.kind].append((group, forecast))
    link_bytes = served * sum(
        group.count
        * steps(group, forecast)
        * step_bytes(
            config,
            Codec(forecast.plan.codec),
            group.examples / forecast.steps * group.positions,
            group.answer / group.positions,
        )
        for group, forecast in trained
    )
    devices, legs = sum(group.count for group, _ in trained), served * night.legs
    versions = CLUSTERS * (KEPT_ROUNDS + 2) * packed_size(config, layers, recipe.version_rank, VERSION_CODEC)
    on_their_way = 2 * night.legs_at_once * update_bytes
    stored = legs * LEDGER_BYTES_A_LEG + devices * LEDGER_BYTES_A_DEVICE + versions + on_their_way
    return Estimate(
        servers=servers,
        spare_servers=0 if site.servers else math.ceil(SPARE_SHARE * servers),
        night_s=night_s,
        busy_s=busy_s,
        tokens=sum(group.count * group.examples * (group.positions + 1) * merged(plan) for group, plan in planned),
        server_flops_a_token=site.server_flops_per_s
        * sum(group.count * forecast.steps * forecast.server_s for group, forecast in trained)
        / sum(group.count * group.examples * (group.positions + 1) for group, _ in trained),
        mbit_s_each_way=link_bytes / 2 / busy_s / 125_000,
        store_mb_s=legs * update_bytes / busy_s / 1e6,
        store_gb=REPLICAS * stored / 1e9,
        kinds={kind: _outcome(groups, merged) for kind, groups in kinds.items()},
    )


def _job(planner: Planner, site: Site, group: Group, forecast: Forecast, steps: float, storing_s: float) -> Job:
    config, recipe, plan, pace = planner.config, planner.recipe, forecast.plan, group.pace
    flops = group.examples * group.positions * device_flops(config, plan.cut, plan.rank) / forecast.steps
    device_s = site.shares_cores * DEVICE_SLOWER * flops / site.server_flops_per_s
    down = packed_size(config, range(plan.cut), recipe.version_rank, VERSION_CODEC)
    up = packed_size(config, range(plan.cut), 2 * plan.rank, update_codec(plan.codec))
    talking_s = TRIPS_A_LEG * pace.round_trip_s + (down + up) / pace.bytes_per_s + storing_s
    whole_steps = steps + 0.5  # the last batch is half empty, and takes its round trips all the same
    share = steps / whole_steps
    step_s = forecast.step_s * share + 2 * pace.round_trip_s * (1 - share)
    server_s = share * forecast.server_s
    return Job(group.count, whole_steps, step_s, server_s, server_s + share * device_s, talking_s)


def _plan(planner: Planner, site: Site, group: Group, left_s: float) -> Forecast | None:
    backlog = pb.Backlog(total=group.examples, mean_positions=group.positions, mean_answer=group.answer)
    try:
        return planner.plan(
            int(site.bytes_per_mb * group.memory_mb), group.pace, backlog, left_s, site.server_flops_per_s
        )
    except Refused:
        return None


def _outcome(groups: list[tuple[Group, Forecast | None]], merged: Callable[[Forecast | None], float]) -> Outcome:
    devices = sum(group.count for group, _ in groups)
    examples = sum(group.count * group.examples for group, _ in groups)
    ((cut, _),) = Counter(forecast.plan.cut if forecast else 0 for _, forecast in groups).most_common(1)
    return Outcome(
        devices=round(devices),
        cut=cut,
        finished=sum(group.count for group, forecast in groups if merged(forecast) == 1) / devices,
        examples=sum(group.count * group.examples * merged(forecast) for group, forecast in groups) / examples,
    )
