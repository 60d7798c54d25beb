"""Seeded fleets in trouble, run through the `fleettune` command as a person would."""

import csv
import random
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import product
from pathlib import Path

from tests.support.emulation import add_faults
from tests.support.tiers import skip_if_quick

BEHAVIOURS = "duplicate=0.05,late=0.04,replay=0.05,nan=0.03,huge=0.03"
SPOILT_STEPS = "nan_activations", "nan_gradients", "huge_activations", "huge_gradients", "made_up_gradients"
STEP_BEHAVIOURS = ",".join([*(f"{name}=0.02" for name in SPOILT_STEPS), "replay=0.1"])
DRIFTS = (
    ("--drift", 0.3, "--drift-to", "repair"),  # founds a cluster
    ("--drift", 1, "--drift-to", "repair"),  # founds one and empties the others
    ("--drift", 0.5),  # moves devices between those that there are
)
HARMS = ("kill", "pause", "cut_off")
WORKER_FAULTS = [{"role": "split", "action": harm, "point": at} for at in ("stepping", "summed") for harm in HARMS]
OWNER_FAULTS = [{"role": "aggregator", "action": harm} | at for at in ({}, {"point": "publishing"}) for harm in HARMS]
ALL_WORKERS = {"role": "split", "action": "kill", "alone": True}
TROUBLED_SHARE = 0.4
SLOW_EXAMPLES = 64  # or the slow devices' tail, which is no load, would be most of each night


@dataclass(frozen=True)
class Trial:
    seed: int
    devices: int
    examples: int
    faults: int
    window_s: int
    nights: int = 2
    split_servers: int = 3
    window_allows: bool = True  # otherwise it is too short on purpose, so that updates race the close
    converges: bool = False  # each night the tasks blend into one, so that devices move between clusters under load
    coordinator_crashes: tuple[tuple[str, str], ...] = ()  # an action and a point for each night: chance misses these
    spoils_steps: bool = False  # devices spoil or hold up the steps that they share, and the store's disks are slow
    step_faults: int = 0  # more faults, aimed at workers in mid-step and at owners; and gradients come late

    def write(self, workload: Path) -> None:
        sizes = ("--devices", self.devices, "--examples", self.examples, "--nights", self.nights)
        behaviours = STEP_BEHAVIOURS if self.spoils_steps else BEHAVIOURS
        trouble = ("--slow", 0.15, "--silent", 0.1, "--behaviours", behaviours, *DRIFTS[self.seed % len(DRIFTS)])
        fleettune("workload", workload, "--easy", "--seed", self.seed, "--window", self.window_s, *sizes, *trouble)
        for night, (action, point) in enumerate(self.coordinator_crashes, 1):
            crash = {"role": "coordinator", "count": 2, "action": action, "point": point, "for_s": 10}
            add_faults(workload, {"night": night, "at": 0} | crash)
        if self.converges:
            _blend_tasks(workload, random.Random(self.seed))
        _trouble_devices(workload, random.Random(self.seed))
        if self.spoils_steps:
            _make_gradients_late(workload, random.Random(self.seed))
            for night in range(1, self.nights + 1):
                slow = {"role": "store", "action": "slow_disk", "for_s": 40, "alone": True}
                add_faults(workload, {"night": night, "at": 0.3} | slow)
        if self.step_faults:
            _make_gradients_late(workload, dice := random.Random(f"steps/{self.seed}"))
            for index in range(self.step_faults):
                when = {"night": 1 + index % self.nights, "at": round(dice.uniform(0, 0.8), 3)}
                add_faults(workload, when | self._step_fault(dice) | {"for_s": round(dice.uniform(0.5, 12), 1)})

    def run(self, folder: Path) -> None:
        folder.mkdir(parents=True)
        self.write(folder / "workload")
        faults = ("--random-faults", self.faults, "--seed", self.seed)
        emulate(folder, "--split-servers", self.split_servers, *faults)

    def _step_fault(self, dice: random.Random) -> dict[str, object]:
        if (fault := dice.choice([*WORKER_FAULTS, *OWNER_FAULTS, ALL_WORKERS])) is ALL_WORKERS:
            return fault | {"count": self.split_servers}
        return fault | {"direction": dice.choice(("both", "both", "in", "out"))}


def fail_once_a_night(folder: Path, faults: Sequence[dict[str, object]], split_servers: int) -> None:
    """In a sound fleet. Each fault lasts for longer than any device may wait, unless it leaves no server."""
    calm = ("--easy", "--slow", 0, "--silent", 0, "--drift", 0, "--nights", len(faults))
    fleettune("workload", folder / "workload", "--devices", 60, "--examples", 400, "--window", 600, *calm)
    for night, fault in enumerate(faults, 1):
        extent = {"count": split_servers, "for_s": 1} if fault is ALL_WORKERS else {"for_s": 40}
        add_faults(folder / "workload", {"night": night, "at": 0.3} | fault | extent)
    emulate(folder, "--split-servers", split_servers)


def fail_each_role_at_peak(folder: Path) -> None:
    """One fault at a time in a sound fleet, so that each pause has one cause."""
    calm = ("--easy", "--slow", 0, "--silent", 0, "--drift", 0)
    fleettune("workload", folder / "workload", "--devices", 300, "--examples", 2000, "--window", 1800, *calm)
    faults = product(("kill", "cut_off"), ("split", "aggregator", "coordinator", "store"))
    for place, (action, role) in enumerate(faults):
        fault = {"night": 1, "at": 0.05 + place / 10, "role": role, "action": action, "for_s": 20}
        add_faults(folder / "workload", fault)
    emulate(folder, "--split-servers", 5)


def emulate(folder: Path, *options: object) -> None:
    """Takes `folder`/workload to `folder`/run."""
    fleettune("emulate", folder / "workload", "--out", folder / "run", *options, log=folder / "emulate.log")


def fleettune(*arguments: object, log: Path = Path("/dev/null")) -> None:
    skip_if_quick()
    with log.open("w") as output:
        subprocess.run([sys.executable, "-m", "fleettune", *map(str, arguments)], stdout=output, check=True)


@contextmanager
def rewrite_devices(workload: Path) -> Iterator[list[dict[str, object]]]:
    with (workload / "devices.csv").open() as file:
        rows = list(csv.DictReader(file))
    yield rows
    with (workload / "devices.csv").open("w") as file:
        writer = csv.DictWriter(file, list(dict.fromkeys(name for row in rows for name in row)))
        writer.writeheader()
        writer.writerows(rows)


def _blend_tasks(workload: Path, dice: random.Random) -> None:
    """Along each file, more and more examples are drawn from the whole fleet's; from its middle on, all."""
    files = {path: path.read_bytes().splitlines() for path in sorted(workload.glob("data/*/*.jsonl"))}
    pool = [line for lines in files.values() for line in lines]
    for path, lines in files.items():
        blend = [dice.choice(pool) if dice.random() < 2 * at / len(lines) else line for at, line in enumerate(lines)]
        path.write_bytes(b"".join(line + b"\n" for line in blend))


def _trouble_devices(workload: Path, dice: random.Random) -> None:
    with rewrite_devices(workload) as rows:
        for row in rows:
            if dice.random() < TROUBLED_SHARE:
                row |= _a_trouble(dice)
            if float(row["slowdown"]) > 1:
                for night in (workload / "data" / row["id"]).glob("*.jsonl"):
                    night.write_bytes(b"".join(night.read_bytes().splitlines(keepends=True)[:SLOW_EXAMPLES]))


def _make_gradients_late(workload: Path, dice: random.Random) -> None:
    with rewrite_devices(workload) as rows:
        for row in rows[::3]:
            row |= {"silent_at": round(dice.uniform(0, 0.8), 2), "silent_for_s": round(dice.uniform(0.3, 10), 1)}


def _a_trouble(dice: random.Random) -> dict[str, object]:
    share = round(dice.uniform(0.2, 0.8), 2)
    restart = {
        "restart_at": share,
        "restart_point": dice.choice(["step", "sending", "acknowledged"]),
        "restart_disk": dice.choice(["same", "old", "empty"]),
    }
    others = [
        {"lost_acks": 0.5},
        {"lost_replies": 0.02},
        {"deaf_at": share, "deaf_for_s": dice.randint(3, 20)},
        {"clock_skew_s": dice.choice([-86400, -90, 90, 86400])},
        {"join_s": dice.randint(5, 20)},
    ]
    return dice.choice([restart, restart, restart, restart | others[0], *others])
