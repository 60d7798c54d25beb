"""How long a fleet's legs take, and what they write to the store, under the coordinator's rules for cycles and legs."""

from collections.abc import Sequence
from typing import NamedTuple

from fleettune.coordinator.admission import cycles
from fleettune.coordinator.admission.cycles import StoreTraffic
from fleettune.coordinator.admission.pacing import SLOW_TIMES
from fleettune.model.recipe import Recipe

CLUSTERS = 3
BUSY_SHARE = 0.85
"""The share of a saturated server's time that is arithmetic. The rest goes to the network, and to gaps between
requests."""
SOFTNESS = 4
"""Bottlenecks are combined as a p-norm with this p, since two that are about equal cost more than either alone."""


class Job(NamedTuple):
    """One night's work for each device in a group of like devices."""

    devices: float
    examples: float
    steps: float
    step_s: float
    """On a replica of its own, with the wait for a step to open."""
    server_s: float
    """The server's part of a step."""
    core_s: float
    """The same, with the device's own part if it runs on the servers' cores."""
    talking_s: float
    """For each leg: dialling, fetching the version and handing in."""
    update_bytes: int


class Servers(NamedTuple):
    number: int
    slots: int
    replica_bytes: int
    """Of a replica's update."""
    store_mb_s: float
    window_s: float
    leg_core_s: float
    cycle_core_s: float
    """What the other roles take from the servers' cores for each leg, and for each replica's update."""


class Schedule(NamedTuple):
    cycle_s: float
    updates_a_cycle: float
    """Of all replicas."""
    legs: list[float]
    alone_s: list[float]
    """For a device of each job, if it never waited for a slot."""
    busy_s: float
    """Until the servers have served every leg."""
    seconds: float
    """Until the slowest device has finished too."""


def schedule(jobs: Sequence[Job], servers: Servers, recipe: Recipe) -> Schedule:
    usual = _median(jobs)
    steps_s = [max(job.step_s, usual.step_s) for job in jobs]  # a quick device is held to its replica's pace
    stepping_s = [job.devices * job.steps * step_s for job, step_s in zip(jobs, steps_s, strict=True)]
    quick_s = sum(s for s, step_s in zip(stepping_s, steps_s, strict=True) if step_s <= SLOW_TIMES * usual.step_s)
    serving_s = sum(job.devices * job.steps * job.server_s for job in jobs) / servers.number
    most_legs = CLUSTERS * cycles.most_legs(sum(job.devices * job.examples for job in jobs) / CLUSTERS, recipe)
    learning_s = min(quick_s / most_legs, cycles.WINDOW_SHARE * servers.window_s)

    least_s = max(serving_s, learning_s, sum(stepping_s) / (servers.number * servers.slots), usual.steps * usual.step_s)
    at_once = [s / least_s for s in stepping_s]
    replicas = min(servers.number + CLUSTERS - 1, servers.number * CLUSTERS, max(1.0, sum(at_once)))
    leg_bytes = sum(legs * job.update_bytes for job, legs in zip(jobs, at_once, strict=True))
    traffic = StoreTraffic(
        round(sum(at_once)), round(leg_bytes), round(replicas * servers.replica_bytes), servers.store_mb_s
    )
    cycle_s = cycles.cycle_s(usual.step_s, usual.server_s, traffic, servers.window_s)

    legs, alone_s = [], []
    for job, step_s in zip(jobs, steps_s, strict=True):
        # The last leg is half full on average, and each waits half a cycle for its replica's update to be stored.
        legs.append(max(1.0, job.steps * step_s / cycles.usual_leg_s(step_s, cycle_s, recipe, traffic) + 0.5))
        alone_s.append(job.steps * step_s + legs[-1] * (job.talking_s + cycle_s / 2))

    updates_a_cycle = cycles.LANES_STORED * replicas
    computing_s = sum(
        job.devices * (job.steps * job.core_s + count * servers.leg_core_s)
        for job, count in zip(jobs, legs, strict=True)
    )
    cycling = updates_a_cycle * servers.cycle_core_s / cycle_s / servers.number
    cores_s = computing_s / servers.number / max(BUSY_SHARE - cycling, BUSY_SHARE / 2)
    slots_s = sum(job.devices * s for job, s in zip(jobs, alone_s, strict=True)) / (servers.number * servers.slots)
    busy_s = (cores_s**SOFTNESS + max(slots_s, learning_s) ** SOFTNESS) ** (1 / SOFTNESS)
    # Once the others have finished, a quick device goes at its own pace.
    tail_s = max((s - busy_s) * job.step_s / step_s for job, s, step_s in zip(jobs, alone_s, steps_s, strict=True))
    return Schedule(cycle_s, updates_a_cycle, legs, alone_s, busy_s, busy_s + max(tail_s, 0.0))


def _median(jobs: Sequence[Job]) -> Job:
    left = sum(job.devices for job in jobs) / 2
    for job in sorted(jobs, key=lambda job: job.step_s):
        if (left := left - job.devices) <= 0:
            break
    return job
