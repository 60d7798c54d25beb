"""The figures of `report.json`, from the ledger, the devices' histories and the emulator's measurements."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from fleettune.ops.console.devices import DeviceNight, DeviceNights
from fleettune.ops.console.timings import AFTERMATH_S, Timings, longest_gap
from fleettune.ops.console.trends import Trends
from fleettune.ops.transcript import lines
from fleettune.ops.transcript.history import Event
from fleettune.ops.transcript.run_info import Fault, Night, RunInfo

Figures = dict[str, Any]

ENOUGH_TO_CLUSTER = 20
"""Examples. A device with fewer is left out of the clustering's accuracy."""


class Run:
    """Everything that is known of some nights, read once."""

    def __init__(
        self,
        emulation: RunInfo,
        ledger: lines.Transcript,
        histories: Iterable[tuple[str, Sequence[Event]]],
        title: Callable[[str], str] = str,
        tasks: Mapping[int, Mapping[str, str]] | None = None,
    ) -> None:
        self.emulation, self.ledger, self.title = emulation, ledger, title
        self.updates = {line.update: line for line in self.ledger.of(lines.Update)}
        self.takeovers = self.ledger.of(lines.Takeover)
        self.tasks = tasks or {}
        """Each device's true task on each night, which only a made-up workload can tell."""
        self.devices = DeviceNights(self.ledger)
        self.trends = Trends(title)
        for line in self.ledger.lines:
            self.trends.hear(line)
        self.timings: dict[int, Timings] = defaultdict(Timings)
        self.refusals: dict[int, Counter[str]] = defaultdict(Counter)
        self.lines_read: dict[int, Counter[str]] = defaultdict(Counter)
        for device, history in histories:
            self.devices.hear(device, history)
            for event in history:
                self.timings[event.night].hear(event, self.emulation.devices[device].normal)
                if event.event == "refused":
                    self.refusals[event.night][event.reason] += 1
            for read in {event.night: event for event in reversed(history) if event.event == "read"}.values():
                self.lines_read[read.night].update(broken=read.broken, skipped=read.skipped, trimmed=read.trimmed)

    def night(self, number: int) -> lines.Transcript:
        return lines.Transcript(line for line in self.ledger.lines if line.night == number)

    def fleet(self, night: int) -> dict[str, DeviceNight]:
        return {device: self.devices[device, night] for device in self.emulation.devices}


def figures(run: Run) -> Figures:
    nights = [_night(run, night) for night in run.emulation.nights]
    emulation = run.emulation
    return {"name": emulation.name, "workload": emulation.workload, "cores": emulation.cores, "nights": nights}


def _night(run: Run, measured: Night) -> Figures:
    number = measured.night
    ledger, fleet, timings = run.night(number), run.fleet(number), run.timings[number]
    opened_at, closed = ledger.of(lines.Opened)[0].t, ledger.of(lines.Closed)
    merges = [version for version in ledger.of(lines.Version) if version.merged]
    seconds = (merges or closed or ledger.lines)[-1].t - opened_at
    in_versions = [
        run.updates[name] for name in {name for version in merges for name in version.updates} & run.updates.keys()
    ]
    merged = [update for update in in_versions if update.trained_for == number]
    tokens = sum(update.tokens for update in merged)
    cpu = measured.cpu_seconds
    server_core_s = _server_core_seconds(ledger, cpu, seconds, run.emulation.cores)
    return {
        "night": number,
        "seconds": round(seconds, 3),
        "examples_merged": sum(update.examples for update in merged),
        "tokens_merged": tokens,
        "faults_fired": len(measured.faults),
        "cpu_seconds": cpu,
        "peak_mb": measured.peak_mb,
        "why_closed": closed[0].why if closed else None,
        "seconds_to_review": max((round(line.t - opened_at, 3) for line in ledger.of(lines.Review)), default=None),
        "versions": len(merges),
        "updates_merged": len(merged),
        "carried_in": _work(update for update in in_versions if update.trained_for < number),
        "carried_out": _work(u for u in run.updates.values() if u.trained_for == number and u.carried),
        "tokens_per_s": _ratio(tokens, seconds, 1),
        "server_cores": _ratio(server_core_s, seconds, 2),
        "tokens_per_s_per_server_core": _ratio(tokens, server_core_s, 1),
        "tokens_per_s_per_core": _ratio(tokens, seconds * run.emulation.cores, 1),
        "tokens_per_server_cpu_s": _ratio(tokens, sum(cpu.values()) - cpu.get("device", 0), 1),
        "tokens_per_cpu_s": _ratio(tokens, sum(cpu.values()), 1),
        "most_training_at_once": timings.most_at_once({leg.leg: leg.t for leg in ledger.of(lines.Leg)}),
        "latency_ms": timings.latencies(),
        "coverage": _coverage(run.emulation, fleet),
        "clustering": _clustering(fleet, run.tasks[number]) if number in run.tasks else None,
        "devices_moved": len({move.device for move in run.trends.nights[number].moves}),
        "refusals": dict(run.refusals[number].most_common()),
        "lines": dict(run.lines_read[number]),
        "reviews": [_review(review) for review in ledger.of(lines.Review)],
        "faults": [_fault(fault, run, ledger, timings) for fault in measured.faults],
        "devices": {device: _device(night, opened_at) for device, night in fleet.items()},
    }


def _server_core_seconds(ledger: lines.Transcript, cpu: Mapping[str, float], seconds: float, cores: int) -> float:
    """A split server holds a whole core, busy or idle, as far as devices leave one. Others count for what they used."""
    split_servers = len({leg.server for leg in ledger.of(lines.Leg)})
    others = sum(used for role, used in cpu.items() if role not in ("device", "split"))
    held = min(split_servers * seconds + others, cores * seconds - cpu.get("device", 0))
    return max(held, cpu.get("split", 0) + others)


def _device(night: DeviceNight, opened_at: float) -> Figures:
    return {
        "cluster": night.cluster,
        "cut": night.last_leg and night.last_leg.cut,
        "rank": night.last_leg and night.last_leg.rank,
        "examples_usable": night.usable,
        "examples_merged": night.merged,
        "examples_held_back": night.held_back,
        "examples_by_cluster": dict(night.merged_by_cluster),
        "finished_s": night.finished_at and round(night.finished_at - opened_at, 3),
        "outcome": night.outcome,
        "bytes_up": night.bytes_up,
        "bytes_down": night.bytes_down,
    }


def _review(line: lines.Review) -> Figures:
    return {name: getattr(line, name) for name in ("cluster", "version", "outcome", "why", "devices", "losses")}


def _work(updates: Iterable[lines.Update]) -> dict[str, int]:
    total = Counter(updates=0, examples=0, tokens=0)
    for update in updates:
        total.update(updates=1, examples=update.examples, tokens=update.tokens)
    return dict(total)


def _coverage(emulation: RunInfo, fleet: Mapping[str, DeviceNight]) -> Figures:
    """Shares are of the devices that had something to train, or that never got as far as saying."""
    expected = [(emulation.devices[name], night) for name, night in fleet.items() if night.usable or not night.called]
    normal = _tally(night for profile, night in expected if profile.normal)
    slow = _tally(night for profile, night in expected if profile.slow)
    everyone = _tally(night for _, night in expected)
    return {
        "normal_in_full": _ratio(normal["merged"], normal["devices"]),
        "slow_in_part": _ratio(slow["merged"] + slow["partial"], slow["devices"]),
        "examples": _ratio(everyone["examples_merged"], everyone["examples_usable"]),
        "outcomes": dict(Counter(night.outcome for night in fleet.values()).most_common()),
        "by_kind": {
            kind: _tally(night for profile, night in expected if profile.kind == kind)
            for kind in sorted({profile.kind for profile, _ in expected})
        },
    }


def _tally(nights: Iterable[DeviceNight]) -> dict[str, int]:
    tally = dict.fromkeys(("devices", "merged", "partial", "examples_usable", "examples_merged"), 0)
    for night in nights:
        tally["devices"] += 1
        tally["merged"] += night.outcome == "merged"
        tally["partial"] += night.outcome == "partial"
        tally["examples_usable"] += night.usable
        tally["examples_merged"] += night.merged
    return tally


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
    accuracy = _ratio(sum(overlaps[pair] for pair in homes.items()), len(judged))
    return {"accuracy": accuracy, "devices": len(judged), "cluster_of_task": homes, "devices_by_task": dict(table)}


def _fault(fault: Fault, run: Run, ledger: lines.Transcript, timings: Timings) -> Figures:
    """`pause_s` is the worst of four: the fleet's, an update's, a stranded device's and an ownerless cluster's."""
    until = fault.t + (fault.for_s or 0) + AFTERMATH_S
    latencies = timings.latencies(fault.t, until)
    saved_at = [update.t for update in ledger.of(lines.Update) if not update.carried]
    latest_legs = {leg.device: leg for leg in ledger.of(lines.Leg) if leg.t <= fault.t}
    stranded = [leg.leg for leg in latest_legs.values() if leg.server in fault.nodes]
    pauses = {
        "nothing_saved": longest_gap(saved_at, fault.t, until),
        "acknowledgement": (latencies["acknowledgement"] or {}).get("longest", 0) / 1000,
        "leaving_the_server": max(0.0, timings.last_given_up(stranded) - fault.t),
        "taking_over": _until_taken_over(fault, run.takeovers, until),
    }
    return {
        "at_s": round(fault.t - run.trends.nights[ledger.lines[0].night].opened_at, 3),
        "role": fault.role,
        "action": fault.action,
        "nodes": fault.nodes,
        "for_s": fault.for_s,
        "pause_s": round(max(pauses.values()), 3),
        "pauses_s": {name: round(seconds, 3) for name, seconds in pauses.items()},
        "latency_ms": latencies,
    }


def _until_taken_over(fault: Fault, takeovers: Sequence[lines.Takeover], until: float) -> float:
    owners = {takeover.cluster: takeover.aggregator for takeover in takeovers if takeover.t <= fault.t}
    first_after = {takeover.cluster: takeover.t for takeover in reversed(takeovers) if fault.t < takeover.t <= until}
    return max((t - fault.t for cluster, t in first_after.items() if owners.get(cluster) in fault.nodes), default=0.0)


def _ratio(part: float, whole: float, digits: int = 4) -> float | None:
    return round(part / whole, digits) if whole > 0 else None
