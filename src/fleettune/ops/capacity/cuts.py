"""Chooses the cut: the shallowest that every kind of device can run, and at which the servers fit the window.

A fleet has one cut, and not one for each device (journal/choosing-the-cut.md).
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

from fleettune.device.limits import bytes_for_work
from fleettune.ops.capacity.device_night import TooSmall, carries_whole_passes, device_night, has_costly_task
from fleettune.ops.capacity.limits import Projection, project
from fleettune.ops.capacity.workload import Devices, Site, Work
from fleettune.ops.status.words import duration

DEVICE_WINDOW_SHARE = 0.5
"""A mean day's examples must fit in this share of the window. The rest is for longer days, and for waiting."""


class Reach(NamedTuple):
    """The cuts that a kind of device can run. It is slower and fuller with each further layer, so they are a range."""

    cuts: range
    why_no_deeper: str


@dataclass(frozen=True)
class Choice:
    reaches: dict[str, Reach]
    feasible: dict[int, Projection]
    """The night at each cut that every kind can run."""
    advised: int | None
    """None if no such cut lets the servers fit the window."""


def choose(work: Work, site: Site) -> Choice:
    reaches = {group.name: _reach(group, work, site) for group in _deciding(work)}
    common = min((reach.cuts for reach in reaches.values()), key=len)
    feasible = {cut: project(at_cut(work, site, cut), site) for cut in common}
    fitting = (cut for cut, night in feasible.items() if night.limits["servers"].seconds <= site.window_s)
    return Choice(reaches, feasible, advised=next(fitting, None))


def at_cut(work: Work, site: Site, cut: int) -> Work:
    """Returns the work at that cut, with the `wide_links` that are advised there."""
    work = _with_cut(work, cut)
    if not has_costly_task(work):
        return work
    wide = [group.kind for group in _deciding(work) if _affords_the_full_plan(group, work, site)]
    return replace(work, wide_links=tuple(wide))


def obstacles(work: Work, site: Site) -> dict[str, str]:
    """Returns why each kind that cannot run the recipe's cut cannot, in words that follow its name."""
    found = {group.name: _obstacle(group, work, site) for group in _deciding(work)}
    return {name: why for name, why in found.items() if why}


def _with_cut(work: Work, cut: int) -> Work:
    return replace(work, recipe=replace(work.recipe, cut=cut), wide_links=())


def _affords_the_full_plan(group: Devices, work: Work, site: Site) -> bool:
    """Whether it has no cap, and the full plan neither cuts its passes nor keeps a long day from fitting the window."""
    if group.is_slow or group.bytes_a_night or not carries_whole_passes(group, work):
        return False
    on_the_full_plan = replace(work, wide_links=(group.kind,))
    try:
        nights = [device_night(group.busiest, task, on_the_full_plan, site, engines=1) for task in work.tasks]
    except TooSmall:
        return False
    return max(night.own_s for night in nights) <= site.window_s


def _deciding(work: Work) -> list[Devices]:
    """A kind's slow devices are only expected to train a part of their examples, so its others decide."""
    normal = {group.kind for group in work.fleet if not group.is_slow}
    return [group for group in work.fleet if not (group.is_slow and group.kind in normal)]


def _reach(group: Devices, work: Work, site: Site) -> Reach:
    allowed = range(work.config.least_cut, work.config.layers)
    for cut in allowed:
        if why := _obstacle(group, _with_cut(work, cut), site):
            return Reach(range(allowed.start, cut), why)
    return Reach(allowed, "")


def _obstacle(group: Devices, work: Work, site: Site) -> str:
    """Names the task that needs most of what the group lacks, so that giving that much is enough."""
    work, nights = replace(work, is_short_of_time=True), []
    for task in sorted(work.tasks, key=lambda task: -task.longest):
        try:
            nights.append(device_night(group, task, work, site, engines=1))
        except TooSmall:
            return f"lacks the memory for an example of {task.longest:,} tokens{_for(task.name)}"
    longest = max(nights, key=lambda night: night.own_s)
    if longest.own_s > DEVICE_WINDOW_SHARE * site.window_s:
        return f"needs {duration(longest.own_s)}{_for(longest.task)}, which is over half of the window"
    spent, name = max((night.bytes / night.share_in_window + night.release_bytes, night.task) for night in nights)
    if group.bytes_a_night and spent > bytes_for_work(group.bytes_a_night):
        usable_share = bytes_for_work(spent) / spent
        needed_mb, cap_mb = math.ceil(spent / usable_share / 2**20), group.bytes_a_night / 2**20
        return f"needs a cap of {needed_mb:,} MB{_for(name)}, and has {cap_mb:,g}"
    return ""


def _for(task: str) -> str:
    return f" for {task}" if task else ""
