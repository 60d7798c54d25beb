"""A plan in words."""

import json
from collections.abc import Iterator
from typing import Any

from fleettune.ops.capacity.cuts import Choice
from fleettune.ops.capacity.limits import Projection
from fleettune.ops.capacity.read_kinds import Kind, as_option
from fleettune.ops.capacity.workload import Task, Work
from fleettune.ops.status.words import duration, percent


def describe_choice(choice: Choice, projected_cut: int) -> Iterator[str]:
    yield "The cuts that each kind of device can run:"
    for kind, (cuts, why) in choice.reaches.items():
        yield f"  {kind:16}" + (f"{_span(cuts):10}At {cuts.stop} it {why}." if why else _span(cuts))
    if not choice.feasible:
        yield "No cut suits every kind. Give those more of what they lack, leave them out, or choose a smaller model."
        return
    least, most = min(choice.feasible), max(choice.feasible)
    yield f"Every kind can run {_span(range(least, most + 1))}. A deeper cut leaves the servers less to do:"
    yield f"  {'cut':>3}{'cores or GPUs needed':>24}{'servers take':>14}{'slowest device':>17}"
    for cut in sorted({least, choice.advised or least, most}):
        night = choice.feasible[cut]
        servers, device = (duration(night.limits[name].seconds) for name in ("servers", "slowest device"))
        yield f"  {cut:>3}{night.servers_needed:>24,}{servers:>14}{device:>17}"
    if choice.advised is None:
        needed = choice.feasible[least].servers_needed
        yield f"At none of them do the servers fit the window. Cut {least} needs {needed:,} cores or GPUs."
    else:
        more = "" if choice.advised == projected_cut else f" Add --cut {choice.advised} to see that night."
        yield f"Use cut {choice.advised}, the shallowest at which the servers fit the window.{more}"


def describe_night(night: Projection, work: Work, window_s: float, obstacles: dict[str, str]) -> Iterator[str]:
    yield (
        f"Projected at cut {night.cut}, for {night.tokens:,.0f} tokens on {night.servers:,} cores or GPUs. "
        "The night takes at least:"
    )
    for name, limit in night.limits.items():
        yield f"  {name:16}{duration(limit.seconds):>12}   {limit.why}"
    binding = night.limits[night.binds]
    fits = "fits in" if binding.seconds <= window_s else "is longer than"
    yield f"The limit that binds is the {night.binds}. It {fits} the window of {duration(window_s)}."
    yield f"For a shorter night, {binding.remedy}."
    yield _likely_length(night, window_s)
    roles = night.roles
    yield (
        f"It also needs {roles.coordinators} coordinators, with {roles.coordinator_bytes / 1e6:,.0f} MB each, "
        f"and {roles.aggregators} aggregators. Each takes a core, and one of each is a spare."
    )
    yield f"\n  {'':16}{'devices':>9}{'rank':>6}{'plan':>7}{'mean day':>13}{'in window':>11}{'MB each':>10}"
    for kind, cost in night.kinds.items():
        plan = f"{cost.rank:>6}{'light' if cost.is_light else 'full':>7}"
        times = f"{duration(cost.seconds):>13}{percent(cost.share_in_window):>11}"
        task = f"   for {cost.task}" if cost.task else ""
        yield f"  {kind:16}{cost.devices:>9,}{plan}{times}{(cost.bytes + cost.release_bytes) / 1e6:>10,.1f}{task}"
    for kind, cost in night.kinds.items():
        if kind in obstacles:
            yield f"At this cut a {kind} {obstacles[kind]}."
        if cost.batch < work.recipe.batch:
            yield f"A {kind} lacks the memory for a whole pass, and takes at most {cost.batch} of its examples at once."


def describe_tasks(tasks: tuple[Task, ...]) -> Iterator[str]:
    yield f"  {'tokens of':16}{'devices':>9}{'prompt':>8}{'shared':>8}{'completion':>12}{'longest':>9}"
    for task in tasks:
        lengths = f"{task.prompt:>8,.0f}{task.instruction:>8,.0f}{task.completion:>12,.0f}{task.longest:>9,}"
        yield f"  {task.name:16}{task.share:>9.0%}{lengths}"


def describe_settings(settings: dict[str, Any]) -> Iterator[str]:
    yield "Give `fleettune init` these, or write them in cluster.toml:"
    for name, value in settings.items():
        yield f"  --set '{name}={json.dumps(value)}'"
    if "coordinator.wide_links" in settings:
        yield "Leave out of `wide_links` any kind whose link is metered."


def describe_kinds(kinds: dict[str, Kind]) -> Iterator[str]:
    yield "The kinds of device, with what was given or assumed of each:"
    for name, kind in kinds.items():
        yield f"  --kind {as_option(name, kind)}"


def describe_assumed(assumed: dict[str, Any]) -> Iterator[str]:
    yield "Assumed, since they were not given:"
    for option, value in assumed.items():
        yield f"  {option} " + " ".join(f"{each:g}" for each in (value if isinstance(value, tuple) else [value]))


def _likely_length(night: Projection, window_s: float) -> str:
    if night.normal_s > window_s:
        return (
            f"With waiting it is likely to need {duration(night.normal_s)}, so some examples will be left for the next."
        )
    if night.seconds > night.normal_s:
        end = "until its window ends" if night.seconds >= window_s else f"for {duration(night.seconds)}"
        return f"With waiting it is likely to take {duration(night.normal_s)}, and slow devices to go on {end}."
    return f"With waiting it is likely to take {duration(night.seconds)}."


def _span(cuts: range) -> str:
    if len(cuts) <= 1:
        return f"only {cuts.start}" if cuts else "none"
    return f"{cuts.start} to {cuts[-1]}"
