"""Faults of a worker and its parts, each timed to a phase of a step: an engine stands at a tripwire meanwhile."""

import random
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

import psutil

from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.operator.machine import RETRY_S
from fleettune.store.succession import TERM_FILE
from tests.promises.rig import faults
from tests.promises.rig.faults import Blow, Fault
from tests.promises.rig.fleet import TRIPWIRES, Fleet
from tests.promises.rig.network import DEPOTS, FIRST_PORT, HOSTS, HUBS, LENT_HOST, PORTS, address_set
from tests.promises.rig.processes import beside, paused, send
from tests.promises.rig.shell import wait

JOBS = ("forward", "backward", "step")
BETWEEN_WORKERS = ("encode_gradient", "encode_held", "take_encoded")
WAIT_S = 10
"""If no engine comes to the phase in this time, any one is struck."""
WORKER = "fleettune.split.worker"


@dataclass(frozen=True)
class Worker:
    """As it was when one of its engines was caught."""

    host: str
    engine: list[psutil.Process]
    engines: list[psutil.Process]
    head: list[psutil.Process]
    front_end: list[psutil.Process]
    front_ends: list[psutil.Process]

    @property
    def worker(self) -> list[psutil.Process]:
        return [*self.front_ends, *self.head, *self.engines]


def in_a_phase(name: str, hurt: Callable[[Fleet, Blow, Worker], dict | None]) -> Fault:
    def fault(fleet: Fleet, blow: Blow) -> dict:
        jobs = JOBS + BETWEEN_WORKERS * (len(_workers()) > 1)
        phase = f"{blow.dice.choice(['before', 'after'])} {blow.dice.choice(jobs)}"
        with fleet.processes.reserve("the tripwire"):
            caught = _engine_at(phase)
        with suppress(psutil.Error, IndexError, KeyError):  # another fault has ended it, or all
            worker = _worker_of(caught or blow.dice.choice(_engines()), blow.dice)
            facts = {"fault": name, "role": "worker", "on": [worker.host], "t0": time.time(), "phase": caught and phase}
            return facts | (hurt(fleet, replace(blow, target=worker.host), worker) or {})
        return {"fault": None}

    return fault


def killing(part: str) -> Fault:
    return in_a_phase(f"kill_{part}", lambda _, __, worker: send(getattr(worker, part), signal.SIGKILL))


def pausing(part: str) -> Fault:
    def pause(_: Fleet, blow: Blow, worker: Worker) -> None:
        with paused(getattr(worker, part)):
            time.sleep(blow.seconds)

    return in_a_phase(f"pause_{part}", pause)


def lend(fleet: Fleet) -> None:
    """Returns once it serves. It is larger than any other worker, so a replica that begins now is held there."""
    stores = [f"--store={fleet.store.node(hub)[0]}:{FIRST_PORT}" for hub in HUBS]
    words = "lend", "--secret", Path("keys", "pool.secret"), *stores, "--servers", fleet.options.cores
    fleet.processes.start(LENT_HOST, LENT_HOST, [*fleet.operator.fleettune, *words], fleet.environment(LENT_HOST))

    def serving() -> int:
        return sum(LENT_HOST in each["name"] for each in fleet.operator.status().get("servers", ()))

    assert wait(lambda: serving() >= min(4, fleet.options.cores), 120, every_s=2), f"see logs/{LENT_HOST}.log"


def give_back(fleet: Fleet, blow: Blow) -> dict | None:
    (process := fleet.processes[blow.target]).terminate()
    return {"fault": "ended", "code": code} if (code := process.wait(330)) else None


def vanish(fleet: Fleet, blow: Blow) -> None:
    fleet.processes.kill(blow.target)


def replace_machine(fleet: Fleet, blow: Blow) -> None:
    """It freezes, a new one gets its name and its address, and it wakes. Its servers must then stop for good."""
    with fleet.processes.reserve(host := blow.target):
        old = psutil.Process(fleet.processes[host].pid)
        with paused(fleet.processes.of(host)):
            fleet.lan.hand_over(host)
            for file in Path("servers", f"{host}.pid"), *Path("servers").glob(f"{host}-*/{TERM_FILE}"):
                file.unlink()  # a new disk has none of these. The logs stay, as evidence
            fleet.power_on(host)
            time.sleep(blow.seconds)
        assert wait(lambda: not old.children(), 60) and not wait(old.children, 2 * RETRY_S)
        assert "Another machine has taken" in Path("logs", f"{host}.log").read_text()


def _cut_link(fleet: Fleet, blow: Blow, worker: Worker) -> dict:
    """No order passes from another machine that computes to this one, nor perhaps back. All else does."""
    other = blow.dice.choice([each for each in fleet.computing if each != worker.host])
    inward, outward = (f"ip {end} {other} tcp dport {PORTS['peer']}" for end in ("saddr", "daddr"))
    return fleet.lan.drop(worker.host, blow.seconds, inward, blow.dice.choice([outward, ""]))


def _cut_front_end(fleet: Fleet, blow: Blow, worker: Worker) -> dict:
    """From everyone, or from the other servers only."""
    place = int(worker.front_end[0].cmdline()[-1].rpartition("-")[2]) - 1
    kinds = blow.dice.choice([["peer"], ["peer", "split"]])
    ports = address_set(str(int(PORTS[each].partition("-")[0]) + place) for each in kinds)
    return fleet.lan.drop(worker.host, blow.seconds, f"tcp dport {ports}", f"tcp sport {ports}")


def _part_machines(fleet: Fleet, blow: Blow, worker: Worker) -> dict:
    """Into two pairs, each with an aggregator, and both within reach of the devices."""
    ours = [worker.host, blow.dice.choice([each for each in HOSTS if each != worker.host])]
    theirs = address_set(each for each in HOSTS if each not in ours)
    rules = f"ip saddr {theirs}", f"ip daddr {theirs}"
    for thread in [beside(fleet.lan.drop, host, blow.seconds, *rules) for host in ours]:
        thread.join()
    return {"on": ours, "drops": rules}


def _hide_machine(fleet: Fleet, blow: Blow, worker: Worker) -> dict:
    """From the devices only, so that it looks sound to the coordinators, and idle."""
    return fleet.lan.drop(worker.host, blow.seconds, f"ip saddr {address_set(DEPOTS)}")


def _of_the_machine(fault: Fault) -> Fault:
    def hurt(fleet: Fleet, blow: Blow, _: Worker) -> dict | None:
        with fleet.processes.claim(blow.target) as is_free:
            return fault(fleet, blow) if is_free else {"fault": None}

    return in_a_phase(f"{fault.__name__}_machine", hurt)


def _of_an_aggregator(fault: Fault) -> Fault:
    def hurt(fleet: Fleet, blow: Blow, _: Worker) -> dict:
        hub = blow.dice.choice(HUBS)
        return {"on": [hub], **fault(fleet, replace(blow, target=hub, role="aggregator"))}

    return in_a_phase(fault.__name__, hurt)


def _engine_at(phase: str) -> psutil.Process | None:
    (wire := TRIPWIRES / phase).touch()
    wait(lambda: not wire.exists(), WAIT_S, every_s=0.01)
    wire.unlink(missing_ok=True)
    for mark in TRIPWIRES.glob("*.caught"):
        mark.unlink()
        with suppress(psutil.Error):
            return psutil.Process(int(mark.stem))
    return None


def _engines() -> list[psutil.Process]:
    ours = {
        each.pid: each for each in psutil.process_iter(["cmdline", "ppid"]) if WORKER in (each.info["cmdline"] or ())
    }
    return [each for each in ours.values() if each.info["ppid"] in ours]


def _workers() -> dict[str, list[Server]]:
    return Deployment.load(Path("cluster.toml")).workers


def _worker_of(engine: psutil.Process, dice: random.Random) -> Worker:
    environment, head = engine.environ(), psutil.Process(engine.ppid())
    if WORKER not in head.cmdline():  # the engine is an orphan, about to end
        raise psutil.NoSuchProcess(engine.pid)
    names = [[each.name] for each in _workers()[environment["FLEETTUNE_MACHINE"]]]
    front_ends = [each for each in psutil.process_iter(["cmdline"]) if (each.info["cmdline"] or [])[-1:] in names]
    return Worker(
        host=environment["RIG_HOST"],
        engine=[engine],
        engines=head.children(),
        head=[head],
        front_end=[dice.choice(front_ends)],
        front_ends=front_ends,
    )


BRIEF = (killing("engine"), pausing("engine"), killing("front_end"))
"""A replica outlives these, so what they did to its step reaches a version."""
WITHIN_A_WORKER = (
    *BRIEF,
    *map(killing, ("engines", "head", "front_ends", "worker")),
    *map(pausing, ("engines", "head", "front_end")),
    in_a_phase("cut_front_end", _cut_front_end),
    *map(_of_an_aggregator, (faults.kill, faults.pause)),
)
"""A deployment's only worker must get over these by itself, if it has several split servers."""
OF_A_WHOLE_WORKER = (
    pausing("worker"),
    *map(_of_the_machine, (faults.power, faults.freeze, faults.cut)),
    in_a_phase("part_machines", _part_machines),
    in_a_phase("hide_machine", _hide_machine),
)
KILLS_AND_PAUSES = (
    *(hurt(part) for hurt in (killing, pausing) for part in ("engine", "front_end", "front_end", "head")),
    *map(_of_an_aggregator, (faults.kill, faults.pause)),
)
cut_link = in_a_phase("cut_link", _cut_link)
