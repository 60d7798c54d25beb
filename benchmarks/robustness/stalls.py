"""How long each server's failure stalls devices at the peak of a night, through the real commands.

Five network namespaces are the machines: three with a store node, a coordinator and an aggregator each, and two with a
worker. Devices of two tasks have more examples than they can train. Faults come one at a time, each at the server of
its role that does most. A wait runs from a device's answered gradient or hand-in to its next.
"""

import asyncio
import json
import os
import random
import shutil
import signal
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path

import click
import numpy as np
import psutil

from tests.promises.record import json_lines
from tests.promises.rig import in_turn, network
from tests.promises.rig.data import TASKS, pool_of
from tests.promises.rig.fleet import Fleet
from tests.promises.rig.network import DEPOTS, HOSTS, HUBS, address_set
from tests.promises.rig.night import Night
from tests.promises.rig.options import Options
from tests.promises.rig.processes import paused, send
from tests.promises.rig.shell import wait
from tests.promises.rig.worker_faults import WORKER

ROLES = ("worker", "aggregator", "coordinator", "blobs", "ledger")
FAULTS = ["kill-engine", "pause-engine", *(f"{how}-{role}" for role in ROLES for how in ("kill", "pause", "cut"))]
FAULTS += ["maroon-worker", "maroon-aggregator", "kill-split", "pause-split"]
"""`cut` parts the server's whole machine from everyone, and `maroon` from the other servers only."""
FAULT_S, CALM_S = 20, 5


class SoundFleet(Fleet):
    """Its devices have no faults of their own."""

    def tap(self, name: str, is_twin: bool = False, **_: float) -> dict[str, str]:
        return super().tap(name, is_twin)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--model", type=click.Path(path_type=Path, resolve_path=True), help="[default: the small model]")
@click.option("--devices", default=8, show_default=True)
@click.option("--examples", default=3000, show_default=True, help="Of each device. The small model needs more.")
@click.option("--engines", default=2, show_default=True, help="Of each worker.")
@click.option("--batch", default=4, show_default=True, help="A small one keeps a sound step short on few cores.")
@click.option("--faults", default=",".join(FAULTS), show_default=True)
@click.option("--seed", default=1, show_default=True, help="It fixes the data and the faults' order.")
@click.option("--closing", is_flag=True, help="Strike as a leg ends, when its device needs every role.")
def run(
    folder: Path,
    *,
    model: Path | None,
    devices: int,
    examples: int,
    engines: int,
    batch: int,
    faults: str,
    seed: int,
    closing: bool,
) -> None:
    """Strike a night in a new FOLDER. It takes about 15 minutes."""
    network.isolate()
    HOSTS.append("198.18.0.5")
    folder.mkdir(parents=True)
    os.chdir(folder)
    sizes = {"devices": devices, "examples": 0, "cores": engines + 1, "computing": 2}
    plain = {"feeds": ("files",), "has_links": False, "blobs": "nodes", "has_a_witness": False, "old_python": None}
    settings = (f"recipe.batch={batch}",)
    options = Options(seed=seed, nights=(), model=model, settings=settings, declares=True, **sizes, **plain)
    fleet, dice = SoundFleet(options), random.Random(seed)
    for n, name in enumerate(fleet.names):
        drawn = enumerate(dice.choices(pool_of(TASKS[n % 2]), k=examples))
        lines = (json.dumps(each | {"prompt": f"{each['prompt']} {name}.{k}"}) + "\n" for k, each in drawn)
        (fleet.data.feeds[name].folder / "day.jsonl").write_text("".join(lines))
    fleet.switch_on()
    Night(fleet, "single").open()
    await_progress(folder, times=8)
    fleet.operator.note(fault="none", t0=time.time())
    time.sleep(30)
    for fault in dice.sample(kinds := faults.split(","), len(kinds)):
        strike(fleet, fault, closing)
        await_progress(folder, times=2)
        time.sleep(CALM_S)
    fleet.operator.note(fault="end", t0=time.time())
    await_progress(folder, times=1)
    fleet.switch_off()
    for log in Path().glob("servers/*/server.log"):  # their disks go with the namespace
        shutil.copy(log, f"logs/{log.parent.name}.server.log")
    table.callback([folder])


@main.command()
@click.argument("folders", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option("--gradients", is_flag=True, help="A wait runs from gradient to gradient, past any hand-in.")
def table(folders: list[Path], gradients: bool = False) -> None:
    """Print each strike's longest wait, and percentiles of each device's longest wait under each strike."""
    longest: dict[str, list[list[float]]] = {}
    every: dict[bool, list[float]] = {False: [], True: []}
    for folder in folders:
        strikes = [line for line in json_lines((folder / "events.jsonl").read_bytes()) if "fault" in line]
        calls = answered(folder, "Backward") if gradients else progress(folder)
        waits = [list(pairwise(call["t"] for call in its)) for its in calls]
        for this, following in pairwise(strikes):
            near = [[b - a for a, b in its if this["t0"] < b <= following["t0"]] for its in waits]
            whole_s = following["t0"] - this["t0"]
            longest.setdefault(this["fault"], []).append([max(its, default=whole_s) for its in near])
            every[this["fault"] != "none"] += [seconds for its in near for seconds in its]
    for fault in filter(longest.get, ["none", *FAULTS]):
        print(f"{fault:18}", ", ".join(f"{max(each):.1f}" for each in longest[fault]))
    worst = [s for fault, its in longest.items() if fault != "none" for each in its for s in each]
    for what, seconds in {"calm waits": every[False], "waits under faults": every[True], "longest": worst}.items():
        print(f"{len(seconds)} {what}: median, 99th percentile, most", np.percentile(seconds, [50, 99, 100]).round(1))


def strike(fleet: Fleet, fault: str, closing: bool) -> None:
    how, role = fault.split("-")
    host, processes = victim(fleet, role)
    if closing:
        wait(lambda: is_a_leg_ending(host if role == "coordinator" else ""), 120, every_s=0.5)
    fleet.operator.note(fault=fault, on=[host], t0=time.time())
    if how == "pause":
        with paused(processes):
            time.sleep(FAULT_S)
    elif how != "kill":
        peers = address_set([each for each in HOSTS if each != host] + DEPOTS * (how == "cut"))
        fleet.lan.drop(host, FAULT_S, f"ip saddr {peers}", f"ip daddr {peers}")
    elif role == "worker":
        with fleet.processes.reserve(host):
            fleet.processes.kill(host)
            time.sleep(FAULT_S)
            fleet.power_on(host)
    else:
        send(processes, signal.SIGKILL)  # `fleettune up` starts it again
        time.sleep(CALM_S)


def victim(fleet: Fleet, role: str) -> tuple[str, list[psutil.Process]]:
    """Its machine and its processes, once the store is whole."""
    leader = asyncio.run(in_turn.store_leader())
    if role in ("ledger", "blobs"):
        host = leader if role == "ledger" else next(each for each in HUBS if each != leader)
        return host, fleet.server(host, "store")
    if role == "aggregator":
        [(owner, _)] = Counter(each["owner"] for each in fleet.operator.status()["clusters"]).most_common(1)
        return (host := owner.partition("-")[0]), fleet.server(host, role)
    latest = [its[-1]["to"] for its in answered(Path(), "CheckIn" if role == "coordinator" else "Backward")]
    host, port = Counter(latest).most_common(1)[0][0].split(":")
    if role == "coordinator":
        return host, fleet.server(host, role)
    if role == "split":
        return host, fleet.processes.of(host, f"{host}-split-{int(port) % 10 + 1}")[:1]
    processes = fleet.processes.of(host)
    engines = [each for each in processes if WORKER in each.cmdline() and WORKER in each.parent().cmdline()]
    return host, processes if role == "worker" else [max(engines, key=lambda each: each.status() == "running")]


def is_a_leg_ending(coordinator: str) -> bool:
    """Whether a leg has two passes left at most: one that has its ticket from that host, or else any."""
    for calls in answered(Path(), "CheckIn", "Backward"):
        given = next(call for call in reversed(calls) if "ticket" in call["got"])
        ticket, step = given["got"]["ticket"], calls[-1]["sent"].get("stamp", [0, 0, 0])[2]
        if given["to"].startswith(coordinator) and 1 < ticket["max_examples"] / ticket["pass_examples"] - step <= 3:
            return True
    return False


def answered(folder: Path, *names: str) -> list[list[dict]]:
    """Each device's calls of those names."""
    records = (json_lines(path.read_bytes().rpartition(b"\n")[0]) for path in sorted(folder.glob("records/*.jsonl")))
    return [[line for line in its if line.get("call") in names and "got" in line] for its in records]


def progress(folder: Path) -> list[list[dict]]:
    return answered(folder, "Backward", "HandIn")


def await_progress(folder: Path, times: int) -> None:
    since = time.time()
    wait(lambda: all(sum(call["t"] > since for call in its) >= times for its in progress(folder)), 180, every_s=2)


if __name__ == "__main__":
    main()
