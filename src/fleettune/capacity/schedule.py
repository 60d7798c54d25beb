"""How long a fleet's legs take: until the cores have done all the work, and until the seats have served every leg."""

from collections.abc import Sequence
from typing import NamedTuple

from fleettune.coordinator import cycles
from fleettune.coordinator.cycles import Traffic
from fleettune.device.program import STEPS_TO_KNOW_PACE
from fleettune.model.recipe import Recipe

OVERHEAD_STEPS = 2
"""Dialling, fetching the version and handing in take about as long as this many steps."""
BUSY_SHARE = 0.85
"""Of a core that always has work. The rest goes to the network, and to the moments between two requests."""


class Job(NamedTuple):
    """The night of each of some like devices."""

    devices: float
    steps: float
    step_s: float
    """On a server with nothing else to do."""
    server_s: float
    """The server's part of a step."""
    core_s: float
    """The same, with the device's own part if it runs on the servers' cores."""
    talking_s: float
    """For each leg: dialling, fetching the version, closing, handing in, and the store's writes."""


class Hall(NamedTuple):
    servers: int
    seats: int
    leg_bytes: int
    replica_bytes: int
    store_mb_s: float
    window_s: float
    leg_core_s: float
    """What the other roles take from the servers' cores for each leg."""
    merge_s: float


class Schedule(NamedTuple):
    legs: float
    legs_at_once: float
    busy_s: float
    """If only the cores were the limit."""
    seated_s: float
    """With the limit on legs at once as well."""
    seconds: float
    """Until the slowest device has finished too."""


def schedule(jobs: Sequence[Job], hall: Hall, recipe: Recipe) -> Schedule:
    steps = sum(job.devices * job.steps for job in jobs)
    stepping_s = sum(job.devices * job.steps * job.step_s for job in jobs)
    serving_s = sum(job.devices * job.steps * job.server_s for job in jobs)
    computing_s = sum(job.devices * job.steps * job.core_s for job in jobs)
    examples = steps * recipe.batch
    at_once = min(
        hall.servers * min(hall.seats, stepping_s / serving_s),
        cycles.most_legs(examples, recipe),
        sum(job.devices for job in jobs),
    )
    traffic = Traffic(
        round(at_once), round(at_once) * hall.leg_bytes, hall.servers * hall.replica_bytes, hall.store_mb_s
    )
    usual_step_s = _median_step_s(jobs)
    cycle_s = cycles.cycle_s(usual_step_s, serving_s / steps, traffic, hall.window_s)

    def legs_of(job: Job) -> float:
        """A device's last leg is half full, on average."""
        return max(1.0, job.steps * job.step_s / cycles.usual_leg_s(job.step_s, cycle_s, recipe, traffic) + 0.5)

    legs = sum(job.devices * legs_of(job) for job in jobs)
    busy_s = (computing_s + legs * hall.leg_core_s) / hall.servers / BUSY_SHARE

    def seated_s(job: Job) -> float:
        return job.steps * job.step_s + legs_of(job) * job.talking_s

    seats_s = sum(job.devices * seated_s(job) for job in jobs) / at_once
    core_taken = min(1.0, busy_s / seats_s) * max(0.0, 1 - hall.servers / at_once)  # by one of its other legs
    queueing_s = core_taken * computing_s / at_once
    # Most seats are empty in the first legs, which measure the devices' pace, and in the last cycle.
    ends_s = STEPS_TO_KNOW_PACE * usual_step_s + cycle_s + hall.merge_s
    all_seated_s = max(busy_s, seats_s + queueing_s)
    return Schedule(legs, at_once, busy_s, all_seated_s, max(all_seated_s + ends_s, *map(seated_s, jobs)))


def _median_step_s(jobs: Sequence[Job]) -> float:
    left = sum(job.devices for job in jobs) / 2
    for job in sorted(jobs, key=lambda job: job.step_s):
        if (left := left - job.devices) <= 0:
            break
    return job.step_s
