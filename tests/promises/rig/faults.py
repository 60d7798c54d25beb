"""Each fault that the rig can strike with. One lasts until its function returns, which says what it did."""

import random
import signal
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from tests.promises.rig import clocks, disks, feeds, habits, stores
from tests.promises.rig.fleet import TAP_DIED, Fleet
from tests.promises.rig.network import DEPOTS, HOSTS, HUBS, OPERATOR, PORTS, address_set
from tests.promises.rig.processes import paused, send
from tests.promises.rig.shell import wait

LENGTHS_S = (1, 3, 6, 10, 15, 25)


@dataclass(frozen=True)
class Blow:
    target: str
    """A machine's address, or a device's name."""
    role: str
    """Of the server, if the fault strikes only one."""
    seconds: float
    dice: random.Random


Fault = Callable[[Fleet, Blow], dict | None]
"""One that found nothing to strike returns a "fault" of None."""


def strike(fleet: Fleet, fault: Fault, seed: float, seconds: float = 0, host: str = "", role: str = "") -> None:
    """Draws whatever is not given, and notes the fault once it is over. A target that is being restarted is spared."""
    dice = random.Random(seed)
    role = role or dice.choice(disks.ROLES)
    host = host or dice.choice(fleet.computing if role == "split" else HUBS)
    target = dice.choice(fleet.enrolled) if fault in OF_ONE_DEVICE else host
    needs = [fleet.store.node(host)[0]] if fault is store_disk else [target] * (fault in (*OF_ONE_DEVICE, power))
    needs += ["a store disk"] * (fault in OF_A_STORE_DISK)
    has_the_store = fleet.options.blobs == "folder" and target == HUBS[0] and fault in OF_A_WHOLE_MACHINE
    needs += [target] * (has_the_store and fault is freeze)  # its end would wake `up` in the middle of a swap
    with fleet.processes.claim(*needs) as is_free:
        if is_free:
            began, on = time.time(), HUBS if has_the_store else [target]
            facts = fault(fleet, Blow(target=target, role=role, seconds=seconds or dice.choice(LENGTHS_S), dice=dice))
            if (line := {"fault": fault.__name__, "on": on, "t0": began} | (facts or {}))["fault"]:
                fleet.operator.note(**line)


def kill(fleet: Fleet, blow: Blow) -> dict:
    send(fleet.server(blow.target, blow.role), signal.SIGKILL)
    return {"role": blow.role}


def pause(fleet: Fleet, blow: Blow) -> dict:
    with paused(fleet.server(blow.target, blow.role)):
        time.sleep(blow.seconds)
    return {"role": blow.role}


def freeze(fleet: Fleet, blow: Blow) -> None:
    with paused(fleet.processes.of(blow.target)):
        time.sleep(blow.seconds)


def power(fleet: Fleet, blow: Blow) -> None:
    fleet.processes.kill(blow.target)
    time.sleep(blow.seconds)
    fleet.power_on(blow.target)


def restart(fleet: Fleet, blow: Blow) -> None:
    _on_the_machine(fleet, blow.target, "restart")


def grow(fleet: Fleet, blow: Blow, count: int = 2) -> None:
    for role in ("split", "aggregator"):
        stores.set_count(blow.target, role, count)
    fleet.operator.run("keys")
    _on_the_machine(fleet, blow.target, "reload")


def shrink(fleet: Fleet, blow: Blow) -> None:
    grow(fleet, blow, count=1)


def wrong_clock(fleet: Fleet, blow: Blow) -> dict:
    """It stays wrong, so that in time the machines all disagree."""
    fleet.skews_s[blow.target] = blow.dice.choice(clocks.SKEWS_S)
    with fleet.processes.reserve(blow.target):
        power(fleet, blow)
    return {"by_s": fleet.skews_s[blow.target]}


def cut(fleet: Fleet, blow: Blow) -> dict:
    """A machine, from everyone, the other servers, one of them, or the devices; both ways or one."""
    others = [each for each in HOSTS if each != blow.target]
    peers = address_set(blow.dice.choice([[*others, *DEPOTS, OPERATOR], others, [blow.dice.choice(others)], DEPOTS]))
    inward, outward = _ways(blow.dice)
    return fleet.lan.drop(blow.target, blow.seconds, inward * f"ip saddr {peers}", outward * f"ip daddr {peers}")


def cut_port(fleet: Fleet, blow: Blow) -> dict:
    """One server's port takes nothing or answers nothing; or a machine reaches no store node but its own."""
    ports = PORTS[blow.dice.choice(["split", "peer"]) if blow.role == "split" else blow.role]
    other_stores = f"ip daddr != {blow.target} tcp dport {PORTS['store']}"
    rules = blow.dice.choice([(f"tcp dport {ports}", ""), ("", f"tcp sport {ports}"), ("", other_stores)])
    return fleet.lan.drop(blow.target, blow.seconds, *rules)


def cut_depot(fleet: Fleet, blow: Blow) -> dict:
    in_use = [each for each in DEPOTS if each in map(fleet.depot_of, fleet.names)]
    depot, (inward, outward) = blow.dice.choice(in_use), _ways(blow.dice)
    fleet.lan.drop(depot, blow.seconds, inward * "ip protocol tcp", outward * "ip protocol tcp")
    return {"on": [name for name in fleet.names if fleet.depot_of(name) == depot]}


def outage(fleet: Fleet, blow: Blow) -> dict:
    """No device is heard for a while."""
    with paused([process for name in fleet.enrolled for process in fleet.processes.of(name)]):
        time.sleep(blow.seconds)
    return {"on": fleet.enrolled}


def slow_disk(fleet: Fleet, blow: Blow) -> dict:
    fleet.sync_file(blow.target).write_text(str(sync_s := blow.dice.choice((0.3, 1.0, 1.0, 3.0))))
    time.sleep(blow.seconds)
    fleet.sync_file(blow.target).write_text("0")
    return {"sync_s": sync_s}


def store_full(fleet: Fleet, blow: Blow) -> None:
    fill(fleet, blow.dice.choice([fleet.disks_of(blow.target), [fleet.store.disk(blow.target)]]), blow.seconds)


def all_full(fleet: Fleet, blow: Blow) -> dict:
    fill(fleet, [fleet.store.disk(host) for host in HUBS], blow.seconds)
    return {"on": HUBS}


def store_disk(fleet: Fleet, blow: Blow) -> dict:
    """A store node comes back with an empty or an old disk."""
    return _swap_store_disk(fleet, blow.target, blow.dice.choice(["empty", "old"]))


def empty_disk(fleet: Fleet, blow: Blow) -> dict:
    with fleet.processes.reserve(blow.target):
        return _swap_store_disk(fleet, blow.target, "empty")


def store_damage(fleet: Fleet, blow: Blow) -> dict:
    """Under the running node."""
    return {"damage": disks.damage(fleet.store.disk(blow.target), blow.dice)}


def device_kill(fleet: Fleet, blow: Blow) -> dict:
    disk = blow.dice.choice(["same", "empty", "old"])
    fleet.processes.kill(blow.target)
    fleet.give_disk(blow.target, disk)
    fleet.start_device(blow.target)
    return {"disk": disk}


def device_stop(fleet: Fleet, blow: Blow) -> dict:
    """With SIGTERM. One that had ended by itself is noted as that."""
    if (code := (process := fleet.processes[blow.target]).poll()) not in (None, TAP_DIED):
        ended = {"fault": "ended", "code": code, "t": time.time()}
        fleet.start_device(blow.target)
        return ended
    process.terminate()
    if not wait(lambda: process.poll() is not None, 90):
        process.kill()
    code, ended = process.wait(), time.time()
    fleet.start_device(blow.target)
    return {"code": code, "ended": ended}


def device_pause(fleet: Fleet, blow: Blow) -> None:
    freeze(fleet, blow)


def device_full(fleet: Fleet, blow: Blow) -> None:
    disks.fill([disks.of_device(blow.target)], blow.seconds)


def rotate(fleet: Fleet, blow: Blow) -> None:
    """As logrotate does: a rename, or a compression."""
    folder = (feed := fleet.data.feeds[blow.target]).folder
    if not isinstance(feed, feeds.Queue) and (files := sorted(folder.glob("*.jsonl"))):
        path = blow.dice.choice(files)
        path = path.rename(f"{path}.{len(list(folder.iterdir())) + 100 * fleet.operator.night}")
        if blow.dice.random() < 0.5:
            habits.compress(path)


def _on_the_machine(fleet: Fleet, host: str, command: str) -> None:
    prefix = [*fleet.lan.inside(host), *fleet.operator.fleettune]
    fleet.operator.run(command, "--machine", host, limit_s=400, prefix=prefix)


def _ways(dice: random.Random) -> tuple[bool, bool]:
    return dice.choice([(True, True), (True, False), (False, True)])


def fill(fleet: Fleet, full: list[Path], seconds: float) -> None:
    """The operator looks at `status` half way."""
    (looking := threading.Timer(seconds / 2, fleet.operator.status)).start()
    disks.fill(full, seconds)
    looking.join()


def _swap_store_disk(fleet: Fleet, host: str, disk: str) -> dict:
    """Where the nodes share a machine, only that node ends, and `fleettune up` starts it again."""
    if fleet.options.blobs == "folder":
        with paused(fleet.processes.of(HUBS[0])[:1]):
            send(fleet.server(host, "store"), signal.SIGKILL)
            time.sleep(0.5)
            disks.replace(fleet.store.disk(host), disk)
    else:
        fleet.processes.kill(host)
        disks.replace(fleet.store.disk(host), disk)
        fleet.power_on(host)
    return {"disk": disk}


OF_ONE_DEVICE = (device_kill, device_pause, device_stop, device_full, rotate)
OF_A_STORE_DISK = (store_disk, store_full, store_damage)
OF_A_WHOLE_MACHINE = (power, freeze, cut, cut_port, store_full, slow_disk, wrong_clock)
OF_SERVERS = (kill, kill, pause, pause, power, freeze, cut, cut, cut_port, cut_port)
OF_DEVICES = (device_kill, device_kill, device_pause, device_stop, device_full, rotate, cut_depot)
"""These two are drawn from, so a fault that is listed twice comes twice as often."""
