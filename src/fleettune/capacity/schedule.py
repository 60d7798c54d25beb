"""How long a fleet's legs take: until the cores have done all the work, and until the seats have served every leg."""

from collections.abc import Sequence
from statistics import fmean
from typing import NamedTuple

from fleettune.coordinator import cycles
from fleettune.coordinator.cycles import Traffic
from fleettune.device.program import STEPS_TO_KNOW_PACE
from fleettune.model.recipe import Recipe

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
    update_bytes: int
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
        cycles.legs_for(examples, recipe),
        sum(job.devices for job in jobs),
    )
    traffic = Traffic(round(at_once), hall.update_bytes, hall.store_mb_s)
    usual_step_s = _median_step_s(jobs)
    cycle_s = cycles.cycle_s(examples, round(at_once), usual_step_s, recipe, traffic, hall.window_s)

    def is_slow(job: Job) -> bool:
        return (1 + cycles.OVERHEAD_STEPS) * job.step_s > cycle_s

    def legs_of(job: Job) -> float:
        """A device's last leg is half full, on average. One too slow for a cycle gets whole legs."""
        in_a_leg = max(cycle_s / job.step_s, recipe.leg_steps if is_slow(job) else 1)
        return max(1.0, job.steps / in_a_leg + 0.5)

    legs = sum(job.devices * legs_of(job) for job in jobs)
    busy_s = (computing_s + legs * hall.leg_core_s) / hall.servers / BUSY_SHARE
    # Where legs end together, every seat waits for half of the longest step, for the slowest update and for the merge.
    awaited = [job for job in jobs if not is_slow(job)] or jobs
    later_s = max(job.talking_s for job in awaited) - fmean(job.talking_s for job in awaited)
    pause_s = 0.0 if traffic.is_staggered else (max(job.step_s for job in awaited) + later_s) / 2 + hall.merge_s
    stretch = 1 + pause_s / cycle_s

    def seated_s(job: Job) -> float:
        return stretch * (job.steps * job.step_s + legs_of(job) * job.talking_s)

    seats_s = sum(job.devices * seated_s(job) for job in jobs) / at_once
    core_taken = min(1.0, busy_s / seats_s) * max(0.0, 1 - hall.servers / at_once)  # by one of its other legs
    queueing_s = core_taken * computing_s / at_once
    # Most seats are empty in the first legs, which measure the devices' pace, and in the last cycle.
    first_s = STEPS_TO_KNOW_PACE * usual_step_s + pause_s
    last_s = min(cycle_s, max(job.steps * job.step_s for job in jobs)) + pause_s
    ends_s = first_s + (last_s / 2 if traffic.is_staggered else last_s)
    all_seated_s = max(busy_s, seats_s + queueing_s)
    return Schedule(legs, at_once, busy_s, all_seated_s, max(all_seated_s + ends_s, *map(seated_s, jobs)))


def _median_step_s(jobs: Sequence[Job]) -> float:
    left = sum(job.devices for job in jobs) / 2
    for job in sorted(jobs, key=lambda job: job.step_s):
        if (left := left - job.devices) <= 0:
            break
    return job.step_s
