"""Projects a night by adding up the coordinator's own plan for each device. `journal/plan.md` compares it to runs."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from fleettune.coordinator.admission.planning import DevicePace, LegForecast, Planner, step_bytes
from fleettune.errors import UserError
from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.ledger.state import Round
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.codec import Codec
from fleettune.model.footprint import device_flops, version_bytes
from fleettune.ops.capacity.fleets import Group, usual_pace
from fleettune.ops.capacity.hardware import Site, recomputing, slots_of
from fleettune.ops.capacity.schedule import CLUSTERS, Job, Schedule, Servers, schedule
from fleettune.store.layout import NODES_PER_GROUP
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from fleettune.wire.tensors import update_codec

START_S = 3.0
"""For the first calls and the first clusters."""
TRIPS_A_LEG = 8
"""Round trips: three each to dial a split server and an aggregator and ask, one to close, and one to check in."""
STORING_S = 0.1
"""A leg waits for the store to take its records and its update."""
FRAMING_BYTES_A_STEP, FRAMING_BYTES_A_LEG = 600, 12_000
# On shared cores. These are processor times, as the arithmetic that a split server does in the same time.
DEVICE_SLOWER = 2.0
"""How much slower than a server a device computes there: as one of hundreds of processes, it finds the caches cold."""
FLOPS_A_LEG, FLOPS_AN_UPDATE_BYTE = 3e9, 12_000
"""What the coordinators, the aggregators, three store nodes and the handshakes spend on a leg and on a replica."""
FLOPS_A_DEVICE, FLOPS_AN_EXAMPLE = 3e9, 2e7
"""To wake, to read its examples and to call for the first time."""
WINDOW_SHARE = 0.75
"""Servers are counted to finish in this share of the window."""
MOST_SERVERS = 1 << 20
SPARE_SHARE = 0.02
STORE_GROUP_MB_S = 12
LEDGER_BYTES_A_LEG, LEDGER_BYTES_A_DEVICE = 1000, 500


@dataclass(frozen=True)
class Outcome:
    devices: int
    cut: int
    finished: float
    """The share of these devices that is merged in full."""
    examples: float
    """The share of their examples that is merged."""
    mb: float
    """What crosses the link of each in a night, both ways, on average."""
    most_mb: float


@dataclass(frozen=True)
class Estimate:
    servers: int
    spare_servers: int
    slots: int
    night_s: float
    """Until the last version, with the spare servers lost."""
    busy_s: float
    """How long the servers are the limit. After that the night waits only for slow devices."""
    served: float
    """The share of what the devices could do in the window that the servers have time for."""
    cycle_s: float
    tokens: float
    server_flops_a_token: float
    mbit_s_each_way: float
    store_mb_s: float
    store_nodes: int
    store_gb: float
    """On all nodes together, for one night's ledger, the versions kept and the updates on their way."""
    kinds: dict[str, Outcome]


class _Share(NamedTuple):
    """What becomes of each device of a group."""

    group: Group
    cut: int = 0
    merged: float = 0.0
    bytes: float = 0.0


def estimate(fleet: Sequence[Group], planner: Planner, site: Site) -> Estimate:
    config, recipe = planner.config, planner.recipe
    usable_s = max(Round(window_s=site.window_s).last_call - START_S, 1e-3)
    if site.shares_cores:
        fleet = [group.on_cores_of(site.server_flops_per_s / DEVICE_SLOWER) for group in fleet]
    usual = usual_pace(fleet)
    planned = [(group, _plan(planner, site, group, usual, usable_s)) for group in fleet]
    if not (trained := [(group, forecast) for group, forecast in planned if forecast]):
        raise UserError("No device of this fleet has the memory for one layer: choose a smaller model.")

    jobs = [_job(planner, site, group, forecast) for group, forecast in trained]
    slots, shared_s = slots_of(planner, site), site.shares_cores / site.server_flops_per_s
    replica_bytes = packed_size(config, range(1, config.layers), 2 * recipe.version_rank, update_codec(planner.codec))

    def night_on(count: int) -> tuple[Schedule, list[float]]:
        """The night's schedule, and the share of its examples that each job's devices have time for."""
        costs = shared_s * FLOPS_A_LEG, shared_s * FLOPS_AN_UPDATE_BYTE * replica_bytes
        servers = Servers(count, slots, replica_bytes, site.store_mb_s, site.window_s, *costs)
        in_time = [min(1.0, usable_s / alone_s) for alone_s in schedule(jobs, servers, recipe).alone_s]
        cut_short = [job._replace(steps=job.steps * share) for job, share in zip(jobs, in_time, strict=True)]
        return schedule(cut_short, servers, recipe), in_time

    count = site.servers
    if not count:
        # More servers do not hurry a night that waits for its devices, so ask no more than a tenth above its best.
        wanted_s = max(WINDOW_SHARE * site.window_s, 1.1 * night_on(MOST_SERVERS)[0].busy_s)
        count = 1 + bisect_left(range(1, MOST_SERVERS), True, key=lambda n: night_on(n)[0].busy_s <= wanted_s)
    night, in_time = night_on(count)
    waking = sum(group.count * (FLOPS_A_DEVICE + FLOPS_AN_EXAMPLE * group.examples) for group, _ in planned)
    start_s = START_S + shared_s * waking / count
    served = min(1.0, max(START_S + usable_s - start_s, 1e-3) / night.busy_s)
    busy_s = served * night.busy_s
    night_s = min(START_S + usable_s, start_s + night.seconds + 2 * night.cycle_s)

    shares = [_Share(group) for group, forecast in planned if not forecast]
    for (group, forecast), share, its_legs in zip(trained, in_time, night.legs, strict=True):
        moved = share * _stepping_bytes(planner, group, forecast) + its_legs * _leg_bytes(planner, forecast)
        shares.append(_Share(group, forecast.plan.cut, served * share, served * moved))
    kinds: dict[str, list[_Share]] = defaultdict(list)
    for each in shares:
        kinds[each.group.kind].append(each)

    legs = [served * job.devices * each for job, each in zip(jobs, night.legs, strict=True)]
    update_bytes = sum(each * job.update_bytes for job, each in zip(jobs, legs, strict=True))
    versions_bytes = CLUSTERS * version_bytes(config, recipe.version_rank)
    cycle_bytes = night.updates_a_cycle * replica_bytes + versions_bytes
    # Where the devices set the pace, their writes are spread over the time that most of them take.
    working_s = max(
        busy_s, served * sum(j.devices * s for j, s in zip(jobs, night.alone_s, strict=True)) / _count(jobs)
    )
    store_mb_s = (update_bytes / working_s + cycle_bytes / night.cycle_s) / 1e6
    on_their_way = 2 * (cycle_bytes + update_bytes / working_s * night.cycle_s)
    ledger_bytes = sum(legs) * LEDGER_BYTES_A_LEG + _count(jobs) * LEDGER_BYTES_A_DEVICE
    return Estimate(
        servers=count,
        spare_servers=0 if site.servers else math.ceil(SPARE_SHARE * count),
        slots=slots,
        night_s=night_s,
        busy_s=busy_s,
        served=served,
        cycle_s=night.cycle_s,
        tokens=sum(each.merged * each.group.tokens for each in shares),
        server_flops_a_token=site.server_flops_per_s
        * sum(group.count * forecast.steps * forecast.server_s for group, forecast in trained)
        / sum(group.tokens for group, _ in trained),
        mbit_s_each_way=sum(each.group.count * each.bytes for each in shares) / 2 / working_s / 125_000,
        store_mb_s=store_mb_s,
        store_nodes=NODES_PER_GROUP * math.ceil(store_mb_s / STORE_GROUP_MB_S),
        store_gb=NODES_PER_GROUP * (ledger_bytes + (KEPT_ROUNDS + 2) * versions_bytes + on_their_way) / 1e9,
        kinds={kind: _outcome(each) for kind, each in kinds.items()},
    )


def _plan(planner: Planner, site: Site, group: Group, usual: DevicePace, left_s: float) -> LegForecast | None:
    backlog = pb.Backlog(total=group.examples, mean_positions=group.positions, mean_answer=group.answer)
    try:
        return planner.plan(
            int(site.bytes_per_mb * group.memory_mb), group.pace, backlog, left_s, site.server_flops_per_s, usual=usual
        )
    except Refused:
        return None


def _job(planner: Planner, site: Site, group: Group, forecast: LegForecast) -> Job:
    config, plan, pace = planner.config, forecast.plan, group.pace
    positions = group.examples * group.positions / forecast.steps
    device_s = (
        DEVICE_SLOWER * positions * device_flops(config, plan.cut, plan.rank, plan.skips) / site.server_flops_per_s
    )
    server_s = forecast.server_s * recomputing(planner, site, forecast, positions)
    talking_s = TRIPS_A_LEG * pace.round_trip_s + _leg_bytes(planner, forecast) / pace.bytes_per_s + STORING_S
    steps = forecast.steps + 0.5  # the last batch is half empty, and takes its round trips all the same
    full = forecast.steps / steps
    step_s = full * (forecast.shared_step_s + server_s - forecast.server_s) + (1 - full) * 3 * pace.round_trip_s
    core_s = full * (server_s + site.shares_cores * device_s)
    update_bytes = _update_bytes(planner, forecast)
    return Job(group.count, group.examples, steps, step_s, full * server_s, core_s, talking_s, update_bytes)


def _update_bytes(planner: Planner, forecast: LegForecast) -> int:
    plan = forecast.plan
    return packed_size(planner.config, range(plan.cut), 2 * plan.rank, update_codec(plan.codec))


def _leg_bytes(planner: Planner, forecast: LegForecast) -> int:
    version = packed_size(planner.config, range(forecast.plan.cut), planner.recipe.version_rank, VERSION_CODEC)
    return version + _update_bytes(planner, forecast) + FRAMING_BYTES_A_LEG


def _stepping_bytes(planner: Planner, group: Group, forecast: LegForecast) -> float:
    positions, answer_share = group.examples * group.positions, group.answer / group.positions
    tensors = step_bytes(planner.config, Codec(forecast.plan.codec), positions, answer_share, forecast.plan.skips)
    return tensors + forecast.steps * FRAMING_BYTES_A_STEP


def _count(jobs: Iterable[Job]) -> float:
    return sum(job.devices for job in jobs)


def _outcome(shares: Sequence[_Share]) -> Outcome:
    devices = sum(each.group.count for each in shares)
    ((cut, _),) = Counter(each.cut for each in shares).most_common(1)
    return Outcome(
        devices=round(devices),
        cut=cut,
        finished=sum(each.group.count for each in shares if each.merged == 1) / devices,
        examples=sum(each.merged * each.group.tokens for each in shares) / sum(each.group.tokens for each in shares),
        mb=sum(each.group.count * each.bytes for each in shares) / devices / 1e6,
        most_mb=max(each.bytes for each in shares) / 1e6,
    )
