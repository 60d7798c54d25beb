"""A night on paper: the coordinator's own plans for each device, added up. `journal/plan.md` holds it to real runs."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from fleettune.capacity.fleets import Group
from fleettune.coordinator.cycles import CYCLES, OVERHEAD_STEPS, WORTHWHILE_STEPS
from fleettune.coordinator.planning import Forecast, Planner, step_bytes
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

USEFUL_SHARE = 0.75
"""Of a server's time. The rest goes to transport, to opening and closing legs, and to the pauses between cycles."""
START_S = 5.0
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
    mbit_s_each_way: float
    store_mb_s: float
    store_gb: float
    """On all replicas together, for one night's ledger, the versions kept and the updates on their way."""
    kinds: dict[str, Outcome]


def estimate(fleet: Iterable[Group], planner: Planner, site: Site) -> Estimate:
    config, recipe = planner.config, planner.recipe
    usable_s = max(Round(window_s=site.window_s).last_call - START_S, 1e-3)
    planned = [(group, _plan(planner, site, group, usable_s)) for group in fleet]
    trained = [(group, forecast) for group, forecast in planned if forecast]

    def alone_s(forecast: Forecast) -> float:
        return forecast.steps * forecast.step_s * (1 + OVERHEAD_STEPS / recipe.leg_steps)

    def steps(group: Group, forecast: Forecast) -> float:
        return group.count * forecast.steps * min(1.0, usable_s / alone_s(forecast))

    def cost_s(group: Group, forecast: Forecast) -> float:
        flops = group.examples * group.positions * device_flops(config, forecast.plan.cut, forecast.plan.rank)
        device_s = site.shares_cores * flops / forecast.steps / site.server_flops_per_s
        return (forecast.server_s + device_s) / USEFUL_SHARE

    work_s = sum(steps(*each) * cost_s(*each) for each in trained)
    seated_s = sum(steps(group, forecast) * forecast.step_s for group, forecast in trained)
    work_s = max(work_s, seated_s / site.seats)  # on slow links a server runs out of seats before it is busy
    servers = site.servers or max(1, math.ceil(work_s / (WINDOW_SHARE * site.window_s)))
    served = min(1.0, servers * usable_s / max(work_s, 1e-9))
    busy_s = max(served * work_s / servers, 1e-3)
    # A cluster's legs are capped to leave it its cycles, so more servers cannot make those any fewer or shorter.
    usual_step_s = seated_s / max(sum(steps(*each) for each in trained), 1e-9)
    cycles_s = min(CYCLES * (WORTHWHILE_STEPS + OVERHEAD_STEPS) * usual_step_s, seated_s / 2)  # two legs at least
    night_s = START_S + min(usable_s, max([busy_s, cycles_s, *(alone_s(forecast) for _, forecast in trained)]))

    def merged(forecast: Forecast | None) -> float:
        return served * min(1.0, usable_s / alone_s(forecast)) if forecast else 0.0

    kinds: dict[str, list[tuple[Group, Forecast | None]]] = defaultdict(list)
    for group, forecast in planned:
        kinds[group.kind].append((group, forecast))
    link_bytes = served * sum(
        steps(group, forecast)
        * step_bytes(
            config,
            Codec(forecast.plan.codec),
            group.examples / forecast.steps * group.positions,
            group.answer / group.positions,
        )
        for group, forecast in trained
    )
    layers = range(config.layers)
    update_bytes = packed_size(config, layers, 2 * recipe.server_rank, update_codec(planner.codec))
    devices = sum(group.count for group, _ in trained)
    short_legs = served * sum(steps(*each) for each in trained) / recipe.leg_steps
    legs = max(devices, min(short_legs, site.store_mb_s * 1e6 * busy_s / update_bytes))
    legs_at_once = min(devices, seated_s / busy_s)
    versions = CLUSTERS * (KEPT_ROUNDS + 2) * packed_size(config, layers, recipe.version_rank, VERSION_CODEC)
    stored = legs * LEDGER_BYTES_A_LEG + devices * LEDGER_BYTES_A_DEVICE + versions + 2 * legs_at_once * update_bytes
    return Estimate(
        servers=servers,
        spare_servers=0 if site.servers else math.ceil(SPARE_SHARE * servers),
        night_s=night_s,
        busy_s=busy_s,
        tokens=sum(group.count * group.examples * (group.positions + 1) * merged(plan) for group, plan in planned),
        mbit_s_each_way=link_bytes / 2 / busy_s / 125_000,
        store_mb_s=legs * update_bytes / busy_s / 1e6,
        store_gb=REPLICAS * stored / 1e9,
        kinds={kind: _outcome(groups, merged) for kind, groups in kinds.items()},
    )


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
