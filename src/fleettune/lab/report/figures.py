"""The figures that only an emulation can add to a night's: its cost, its waits, its faults and the true tasks."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from fleettune.lab.report.testimony import Testimony
from fleettune.lab.report.timings import AFTERMATH_S, Timings, longest_gap
from fleettune.lab.runs.run_info import Fault, Night, RunInfo
from fleettune.ops.console.devices import DeviceNight
from fleettune.ops.console.figures import Figures, Nights, night_figures, ratio
from fleettune.ops.transcript import lines

ENOUGH_TO_CLUSTER = 20
"""Examples. A device with fewer is left out of the clustering's accuracy."""


def emulated_night(
    nights: Nights, measured: Night, testimony: Testimony, run: RunInfo, tasks: Mapping[str, str] | None
) -> Figures:
    """`tasks` gives each device's true task, if the workload tells it."""
    figures, ledger, timings = night_figures(nights, measured.night), nights.night(measured.night), testimony.timings
    tokens, seconds, cpu = figures["tokens_merged"], figures["seconds"], measured.cpu_seconds
    server_core_s = _server_core_seconds(ledger, cpu, seconds, run)
    server_cpu_s = sum(cpu.values()) - cpu.get("device", 0)
    devices = {
        name: device | {"bytes_up": testimony.bytes_up[name], "bytes_down": testimony.bytes_down[name]}
        for name, device in figures.pop("devices").items()
    }
    takeovers = nights.ledger.of(lines.Takeover)
    return figures | {
        "faults_fired": len(measured.faults),
        "steps": _count_steps(ledger),
        "cpu_seconds": cpu,
        "peak_mb": measured.peak_mb,
        "servers_peak_mb": measured.servers_peak_mb,
        "server_cores": ratio(server_core_s, seconds, 2),
        "tokens_per_s_per_server_core": ratio(tokens, server_core_s, 1),
        "tokens_per_s_per_core": ratio(tokens, seconds * run.cores, 1),
        "tokens_per_server_cpu_s": ratio(tokens, server_cpu_s, 1),
        "tokens_per_cpu_s": ratio(tokens, sum(cpu.values()), 1),
        "split_busy_share": _busy_share(measured.split_busy, figures["seconds_to_95"]),
        "coordinator_cpu_share": ratio(cpu.get("coordinator", 0), server_cpu_s),
        "most_training_at_once": timings.most_at_once({leg.leg: leg.t for leg in ledger.of(lines.Leg)}),
        "latency_ms": timings.latencies(),
        "clustering": _clustering(nights.fleet(measured.night), tasks) if tasks else None,
        "refusals": dict(testimony.refusals.most_common()),
        "faults": [_fault(fault, ledger, timings, takeovers) for fault in measured.faults],
        "devices": devices,
    }


def _count_steps(ledger: lines.Transcript) -> int:
    """The replicas' steps that are in versions."""
    updates = ledger.of(lines.ReplicaUpdate)
    return len({(update.replica, step) for update in updates for leg in update.legs for step in leg.steps})


def _busy_share(samples: Sequence[tuple[float, float, float]], until_s: float) -> float | None:
    at_s, busy_s, alive_s = np.array([(0.0, 0.0, 0.0), *samples]).T
    return ratio(float(np.interp(until_s, at_s, busy_s)), float(np.interp(until_s, at_s, alive_s)))


def _server_core_seconds(ledger: lines.Transcript, cpu: Mapping[str, float], seconds: float, run: RunInfo) -> float:
    """An engine holds a whole core, busy or idle, as far as devices leave one. Others count for what they used."""
    engines = run.split_cores or len({leg.server for leg in ledger.of(lines.Leg)})
    others = sum(used for role, used in cpu.items() if role not in ("device", "split"))
    held = min(engines * seconds + others, run.cores * seconds - cpu.get("device", 0))
    return max(held, cpu.get("split", 0) + others)


def _clustering(fleet: Mapping[str, DeviceNight], tasks: Mapping[str, str]) -> Figures:
    """Tasks and clusters are paired one to one, largest overlap first, so neither lumping nor splitting pays."""
    judged = [name for name, night in fleet.items() if night.usable >= ENOUGH_TO_CLUSTER and name in tasks]
    overlaps = Counter((tasks[name], fleet[name].cluster) for name in judged)
    homes: dict[str, str] = {}
    table: dict[str, dict[str, int]] = defaultdict(dict)
    for (task, cluster), count in overlaps.most_common():
        table[task][cluster or "none"] = count
        if cluster and task not in homes and cluster not in homes.values():
            homes[task] = cluster
    accuracy = ratio(sum(overlaps[pair] for pair in homes.items()), len(judged))
    return {"accuracy": accuracy, "devices": len(judged), "cluster_of_task": homes, "devices_by_task": dict(table)}


def _fault(fault: Fault, ledger: lines.Transcript, timings: Timings, takeovers: Sequence[lines.Takeover]) -> Figures:
    """`pause_s` is the worst of four: the fleet's, an update's, a stranded device's and an ownerless cluster's."""
    opened_at, until = ledger.of(lines.Opened)[0].t, fault.t + (fault.for_s or 0) + AFTERMATH_S
    latencies = timings.latencies(fault.t, until)
    saved_at = [update.t for update in ledger.of(lines.Update) if not update.carried]
    latest_legs = {leg.device: leg for leg in ledger.of(lines.Leg) if leg.t <= fault.t}
    stranded = [leg.leg for leg in latest_legs.values() if leg.server in fault.nodes]
    pauses = {
        "nothing_saved": longest_gap(saved_at, fault.t, until),
        "acknowledgement": (latencies["acknowledgement"] or {}).get("longest", 0) / 1000,
        "leaving_the_server": max(0.0, timings.last_given_up(stranded) - fault.t),
        "taking_over": _until_taken_over(fault, takeovers, until),
    }
    return {
        "at_s": round(fault.t - opened_at, 3),
        "role": fault.role,
        "action": fault.action,
        "nodes": fault.nodes,
        "for_s": fault.for_s,
        "pause_s": round(max(pauses.values()), 3),
        "pauses_s": {name: round(seconds, 3) for name, seconds in pauses.items()},
        "without_progress": timings.stalls.longest(fault.t, until),
        "without_progress_before": timings.stalls.longest(max(opened_at, fault.t - AFTERMATH_S), fault.t, fault.t),
        "latency_ms": latencies,
    }


def _until_taken_over(fault: Fault, takeovers: Sequence[lines.Takeover], until: float) -> float:
    owners = {takeover.cluster: takeover.aggregator for takeover in takeovers if takeover.t <= fault.t}
    first_after = {takeover.cluster: takeover.t for takeover in reversed(takeovers) if fault.t < takeover.t <= until}
    return max((t - fault.t for cluster, t in first_after.items() if owners.get(cluster) in fault.nodes), default=0.0)
