"""Nights of seeded faults on a deployment that is run by the real commands, with no emulator between.

It leaves a folder in the emulator's form, so that the checker and the audit read it as they do any other.
"""

import csv
import gzip
import json
import random
import shutil
import signal
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from fleettune.ops.launch.deployment import SERVER_ROLES
from tests.promises import rotation
from tests.promises.deployment import HOSTS, RunningDeployment, deployed, send, server_on
from tests.promises.emulated.trials import fleettune
from tests.promises.record import Line

HOUR_S = 3600
SKEWS_S = (5 * HOUR_S, -5 * HOUR_S, 20 * HOUR_S, 400 * 24 * HOUR_S)
ACTIONS = ("slow_disk", "wrong_clock", "power_cut", "empty_disk", "kill", "pause", "pause_machine", "restart", "outage")
MEMORY_MB = {"scanner": 160, "tablet": 320, "box": 640}
OUTAGE_S = 30
DEVICES_RESTARTED = 0.15
"""With each fault."""


@dataclass(frozen=True)
class CommandsTrial:
    seed: int
    devices: int
    examples: int
    nights: int
    held_back: int = 0
    actions: tuple[str, ...] = ACTIONS
    """Each is dealt once before any comes again: one a night, and more while its round is open."""

    def run(self, folder: Path) -> None:
        workload, dice = folder / "workload", random.Random(self.seed)
        sizes = "--devices", self.devices, "--examples", self.examples, "--nights", self.nights, "--heldout", 10
        fleettune("workload", workload, "--seed", self.seed, *sizes, "--no-links", "--slow", 0, "--silent", 0)
        _drop_repeated_lines(workload)
        with (workload / "devices.csv").open() as file:
            memory_mb = {row["id"]: MEMORY_MB[row["kind"]] for row in csv.DictReader(file)}
        settings = "coordinator.idle_call_s=1", f"coordinator.held_back={self.held_back}"
        with deployed(folder / "run", memory_mb, *settings) as deployment:
            saboteur, deck = Saboteur(deployment, list(memory_mb), dice), _dealt(self.actions, dice)
            for night in range(1, self.nights + 1):
                for device in memory_mb:
                    lines = (workload / "data" / device / f"night-{night}.jsonl").read_bytes()
                    dice.choice(rotation.HABITS)(deployment.folder / "data" / device, lines)
                saboteur.night(night, deck)
            deployment.site.run("open", "--wait")  # merges whatever was carried
            deployment.site.run("archive", "archive")
            ended = deployment.ended + [
                name for name in memory_mb if deployment.site.processes[name].poll() is not None
            ]
            shutil.copytree(deployment.site.deployment.model, deployment.folder / "base")
        _write_record(deployment.folder, workload, saboteur.faults, ended, self.held_back)


class Saboteur:
    def __init__(self, deployment: RunningDeployment, devices: list[str], dice: random.Random) -> None:
        self._deployment, self._site, self._devices, self._dice = deployment, deployment.site, devices, dice
        self.faults: list[list[Line]] = []

    def night(self, night: int, deck: Iterator[str]) -> None:
        self.faults.append(faults := [])
        waiting = self._site.start(f"night-{night}", "open", "--wait", "--window", "20m")
        self._site.wait_for(f"night-{night}", "is open")
        while True:
            time.sleep(self._dice.uniform(2, 6))
            leader = self._deployment.store_leader()
            if faults and waiting.poll() is not None:
                assert waiting.returncode == 0, self._site.log(f"night-{night}")
                return
            self._restart_devices(night)
            action, started = next(deck), time.time()
            role = self._dice.choice(SERVER_ROLES) if action in ("kill", "pause") else None
            host = leader if role in (None, "store") else self._dice.choice(HOSTS)
            details = getattr(self, action)(host, role) or {}
            nodes = [server_on(host, each) for each in SERVER_ROLES if role in (None, each)]
            fault = {"t": started, "for_s": time.time() - started, "role": role or "machine", "action": action}
            faults.append(fault | {"nodes": nodes} | details)

    def slow_disk(self, host: str, _: None) -> Line:
        """For longer than any pause may last, so that waiting it out is not enough."""
        self._deployment.slow_disk(host, sync_s := self._dice.choice((0.3, 1.0, 1.0, 3.0)))
        time.sleep(70)
        self._deployment.slow_disk(host, 0)
        return {"sync_s": sync_s}

    def wrong_clock(self, host: str, _: None) -> Line:
        """It stays wrong, so that in time the machines all disagree."""
        self._deployment.skews_s[host] = by_s = self._dice.choice(SKEWS_S)
        self.power_cut(host, None)
        return {"by_s": by_s}

    def power_cut(self, host: str, _: None) -> None:
        self._deployment.power_off(host)
        time.sleep(self._dice.uniform(0, 8))
        self._deployment.power_on(host)

    def empty_disk(self, host: str, _: None) -> None:
        self._deployment.power_off(host)
        shutil.rmtree(self._deployment.folder / "servers" / server_on(host, "store"))
        self._deployment.power_on(host)

    def kill(self, host: str, role: str) -> None:
        send(self._deployment.processes_of(host, role), signal.SIGKILL)

    def pause(self, host: str, role: str | None) -> None:
        _pause(self._deployment.processes_of(host, role), self._dice.uniform(1, 20))

    pause_machine = pause

    def restart(self, host: str, _: None) -> None:
        self._site.run("restart", "--machine", host)

    def outage(self, *_: object) -> Line:
        """No device is heard for a while."""
        _pause([psutil.Process(self._site.processes[name].pid) for name in self._devices], OUTAGE_S)
        return {"role": "devices", "nodes": []}

    def _restart_devices(self, night: int) -> None:
        """Others have their file rotated under them."""
        for device in self._devices:
            if (draw := self._dice.random()) < DEVICES_RESTARTED:
                self._deployment.kill_device(device, night, self._dice.choice(("same", "empty")))
                self._deployment.start_device(device)
            elif draw < 2 * DEVICES_RESTARTED:
                rotation.rotate(self._deployment.folder / "data" / device)


def _pause(processes: list[psutil.Process], seconds: float) -> None:
    send(processes, signal.SIGSTOP)
    time.sleep(seconds)
    send(processes, signal.SIGCONT)


def _dealt(actions: tuple[str, ...], dice: random.Random) -> Iterator[str]:
    while True:
        yield from dice.sample(actions, len(actions))


def _drop_repeated_lines(workload: Path) -> None:
    """A device may be unsure of a line that it has seen before. Without those, every example must be trained."""
    for device in workload.glob("data/*"):
        seen: set[bytes] = set()
        for path in sorted(device.glob("*.jsonl")):
            lines = [line for line in dict.fromkeys(path.read_bytes().splitlines()) if line not in seen]
            path.write_bytes(b"".join(line + b"\n" for line in lines))
            seen.update(lines)


def _write_record(run: Path, workload: Path, faults: list[list[Line]], ended: list[str], held_back: int) -> None:
    archived = b"".join(gzip.decompress(path.read_bytes()) for path in sorted(run.glob("archive/*.gz")))
    (run / "ledger.jsonl").write_bytes(archived)
    for path in [run / "ledger.jsonl", *run.glob("servers/*split*/server.log")]:
        path.write_text("".join(map(_with_true_time, path.read_text().splitlines(keepends=True))))
    usual = {"cpu_seconds": {}, "peak_mb": {}, "histories_cut_short": [], "ended": ended}
    nights = [usual | {"night": night, "faults": each} for night, each in enumerate(faults, 1)]
    facts = {"workload": str(workload), "name": "commands", "cores": 0, "devices": {}, "nights": nights}
    settings = {"coordinator": {"held_back": held_back}}
    (run / "emulation.json").write_text(json.dumps(facts | {"settings": settings}))


def _with_true_time(text: str) -> str:
    """A trial is far shorter than the gap between two skews. The time that was written is kept as `clock`."""
    if not text.startswith("{"):
        return text
    line = json.loads(text)
    true_t = min((line["t"] - skew_s for skew_s in (0, *SKEWS_S)), key=lambda t: abs(t - time.time()))
    return json.dumps(line | {"t": true_t, "clock": line["t"]}) + "\n"
