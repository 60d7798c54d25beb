"""Says where a night's time went: each phase's tail, what machines did until 90% had finished, and who was last.

    python -m benchmarks.speed.machine_time TIMES fleettune emulate WORKLOAD --out RUN --no-capture
    python -m benchmarks.speed.phases WORKLOAD RUN all=TIMES/seconds.npz

On several machines, give each one's file after the name of its group, such as devices=... or engines=...
"""

import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.nights import night_of
from benchmarks.speed.machine_time import COUNTERS
from fleettune.lab.runs.history import Event, histories
from fleettune.lab.workloads.spec import DeviceSpec, Workload

Figures = dict[str, Any]
LAST_SHARE = 0.1


def milestones(events: list[Event], opened_at: float) -> dict[str, float]:
    """The seconds after the opening at which a device ended each phase that it had."""
    times = defaultdict(list)
    for event in events:
        if event.night == 1 and not event.to_use:
            times[event.event].append(event.t - opened_at)
    ends = {
        "read its examples": times["read"][:1],
        "got its first ticket": times["handed"][:1],
        "had its first update acknowledged": times["acked"][:1],
        "had its last update acknowledged": times["acked"][-1:],
        "voted": times["measured"][-1:],
    }
    return {phase: each[0] for phase, each in ends.items() if each}


def spread(seconds: list[float]) -> Figures:
    half, most, last = np.percentile(seconds, [50, 90, 100]).round(1)
    return {"devices": len(seconds), "half": half, "90%": most, "last": last}


def sort_of(spec: DeviceSpec) -> str:
    if spec.silent_at is not None:
        return "went silent"
    return "slow" if spec.slowdown > 1 else spec.kind


def link_floor_s(spec: DeviceSpec, size: int) -> float:
    """The time that so many bytes need on its link."""
    if not spec.mbit_s:
        return 0.0
    return spec.slowdown * 8 * size / (1e6 * spec.mbit_s)


def who(specs: list[DeviceSpec], devices: dict[str, Figures], events: dict[str, Counter]) -> Figures:
    """For each sort of device among these: how many, and their means."""
    sorts = defaultdict(list)
    for spec in specs:
        device, own = devices[spec.id], events[spec.id]
        sorts[sort_of(spec)].append(
            (
                device["examples_usable"],
                link_floor_s(spec, own["bytes"]),
                own["in_legs_s"],
                own["legs"],
                own["abandoned"],
            )
        )
    names = "examples", "link_floor_s", "in_legs_s", "legs", "abandoned_legs"
    return {
        sort: {"devices": len(rows), **dict(zip(names, np.mean(rows, 0).round(1), strict=True))}
        for sort, rows in sorted(sorts.items())
    }


def totals(files: list[Path], start: float, end: float) -> Counter:
    """What these machines' accounts add up to between two moments."""
    summed = Counter()
    for account in map(np.load, files):
        first_second = int(account["first_second"])
        span = slice(max(round(start - first_second), 0), round(end - first_second))
        summed.update({name: float(account[name][span].sum()) for name in account if name != "first_second"})
    return summed


def shares(parts: dict[str, float], whole: float) -> dict[str, str]:
    return {name: f"{part / whole:.1%}" for name, part in parts.items()}


def machines_time(spent: Counter, machines: int, seconds: float) -> Figures:
    processors = {name: spent[name] for name in COUNTERS if not name.endswith("_bytes")}
    rates = {
        f"{name}_mb_s": round(spent[f"{name}_bytes"] / 1e6 / machines / seconds, 1) for name in ("sent", "written")
    }
    return {"machines": machines} | shares(processors, sum(processors.values())) | rates


def engines_time(spent: Counter) -> dict[str, str]:
    parts = {
        "passes, on a core": spent["cpu Engine.forward"] + spent["cpu Engine.backward"],
        "optimizer, on a core": spent["cpu Engine.step"],
    }
    in_jobs = spent["wall Engine.forward"] + spent["wall Engine.backward"] + spent["wall Engine.step"]
    parts["in a job, waiting for a core"] = in_jobs - sum(parts.values())
    parts["idle, with a gradient still to come"] = spent["idle for a gradient"]
    parts["idle, with no pass"] = spent["engines"] - sum(parts.values())
    return shares(parts, spent["engines"])


def devices_time(spent: Counter, unfinished_s: float) -> dict[str, str]:
    """Of the time for which they had examples left."""
    at_server = spent["wall GrpcLink.call:Forward"] + spent["wall GrpcLink.call:Backward"]
    with_link = spent["wall Slow.call:Forward"] + spent["wall Slow.call:Backward"]
    parts = {
        "computing": spent["cpu Leg.step"],
        "on the link, or slowed": max(with_link - at_server, 0),
        "waiting for a prediction": spent["wall GrpcLink.call:Forward"] - spent["cpu GrpcLink.call:Forward"],
        "waiting for a gradient": spent["wall GrpcLink.call:Backward"] - spent["cpu GrpcLink.call:Backward"],
    }
    parts["in a pass, waiting for a core or silent"] = spent["wall Leg.step"] - sum(parts.values())
    parts["waiting for a receipt"] = spent["wall Leg.close"]
    parts["waiting for an acknowledgement"] = spent["wall Servers.hand_in"]
    parts["reading, or waiting for a turn"] = unfinished_s - sum(parts.values())
    return shares(parts, unfinished_s)


def owners_time(spent: Counter) -> Figures:
    names = [key.removeprefix("calls ") for key in spent if key.startswith(("calls Step", "calls Hold", "calls Owner"))]
    return {
        name: {"calls": round(calls), "mean_ms": round(1000 * spent[f"wall {name}"] / calls)}
        for name in sorted(names)
        if (calls := spent[f"calls {name}"])
    }


def ledger_times(run: Path) -> dict[str, list[float]]:
    times = defaultdict(list)
    with (run / "ledger.jsonl").open() as ledger:
        for line in map(json.loads, ledger):
            if line["night"] == 1:
                times[line["kind"]].append(line["t"])
    return times


@click.command(help=__doc__)
@click.argument("workload", type=click.Path(exists=True, path_type=Path))
@click.argument("run", type=click.Path(exists=True, path_type=Path))
@click.argument("accounts", nargs=-1, required=True, metavar="GROUP=FILE...")
def main(workload: Path, run: Path, accounts: tuple[str, ...]) -> None:
    night, ledger = night_of(run), ledger_times(run)
    opened_at, devices = ledger["opened"][0], night.pop("devices")
    phases, events = defaultdict(dict), defaultdict(Counter)
    for name, history in histories(run / "devices"):
        for phase, seconds in milestones(history, opened_at).items():
            phases[phase][name] = seconds
        legs = [each for each in history if each.event == "trained"]
        events[name].update(legs=len(legs), in_legs_s=sum(each.seconds for each in legs))
        events[name].update(bytes=sum(each.bytes_up + each.bytes_down for each in legs))
        events[name].update(abandoned=sum(each.event == "abandoned" for each in history))

    finished = phases["had its last update acknowledged"]
    most_s = float(np.percentile([*finished.values()], 100 * (1 - LAST_SHARE)))
    specs = sorted(
        (each for each in Workload.read(workload).devices if each.id in finished), key=lambda x: finished[x.id]
    )
    groups = defaultdict(list)
    for group, _, file in (each.partition("=") for each in accounts):
        groups[group].append(Path(file))
    by_group = {group: totals(files, opened_at, opened_at + most_s) for group, files in groups.items()}
    spent = sum(by_group.values(), Counter())
    figures = {
        "night": night,
        "ledger_first_and_last_s": {
            kind: [round(x[at] - opened_at, 1) for at in (0, -1)] for kind, x in ledger.items()
        },
        "phases_s": {phase: spread([*seconds.values()]) for phase, seconds in phases.items()},
        "longest_link_floor_s": round(max(link_floor_s(each, events[each.id]["bytes"]) for each in specs), 1),
        "machines": {group: machines_time(by_group[group], len(files), most_s) for group, files in groups.items()},
        "engines": engines_time(spent),
        "devices": devices_time(spent, sum(min(each, most_s) for each in finished.values())),
        "owners": owners_time(spent),
        "all_devices": who(specs, devices, events),
        "last_tenth": who([each for each in specs if finished[each.id] >= most_s], devices, events),
        "last_ten": who(specs[-10:], devices, events),
    }
    print(json.dumps(figures, indent=1))


if __name__ == "__main__":
    main()
