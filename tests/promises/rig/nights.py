"""The kinds of night. Each function takes one from its data until only the morning is left."""

import json
import threading
import time
from pathlib import Path
from traceback import format_exception

from tests.promises.calls.examples import task_of_each_cluster
from tests.promises.calls.releases import SHUFFLED
from tests.promises.calls.run import Files, Run
from tests.promises.rig import blob_faults, faults, feeds, in_turn, morning, worker_faults
from tests.promises.rig.fleet import Fleet
from tests.promises.rig.flood import hoard
from tests.promises.rig.network import HOSTS, HUBS, LENT_HOST, address_set
from tests.promises.rig.night import OF_A_STORM, Night
from tests.promises.rig.options import Options
from tests.promises.rig.runbook import rekey, reload, reorder, restore, retrain, thieves, trial
from tests.promises.rig.shell import wait
from tests.promises.rig.upgrade import upgrade_in_mid_round


def live_through(options: Options) -> None:
    """A whole run, in the current folder."""
    fleet = Fleet(options)
    threading.excepthook = lambda end: fleet.operator.note(rig_error="".join(format_exception(end.exc_value)))
    fleet.switch_on()
    for kind in (*options.nights, "last"):
        print(time.strftime("%T"), f"night {fleet.operator.night + 1}, {kind}: {KINDS[kind].__doc__}", flush=True)
        KINDS[kind](night := Night(fleet, kind))
        night.end()
    morning.wind_up(fleet)


def calm(night: Night) -> None:
    """No fault."""
    night.write_data()
    night.open()


def early(night: Night) -> None:
    """No fault, but the devices with most data are on before the rest."""
    night.write_data()
    fleet = night.fleet
    switches = [fleet.data.switch_of(name) for name in fleet.names if name not in fleet.data.heavy]
    for switch in switches:
        switch.touch()
    night.open()
    wait(lambda: any(map(fleet.has_finished, fleet.data.heavy)), night.dice.uniform(50, 70))
    for switch in switches:
        switch.unlink()


def late(night: Night) -> None:
    """Two devices come on once the rest have finished, and a storm begins as others rehearse for them."""
    night.write_data()
    fleet, latecomers = night.fleet, night.dice.sample(night.fleet.enrolled, 2)
    for name in latecomers:
        fleet.data.switch_of(name).touch()
    night.open()
    wait(lambda: fleet.has_finished(*set(fleet.enrolled) - set(latecomers)), 120)
    for name in latecomers:
        fleet.data.switch_of(name).unlink()
    night.storm(OF_A_STORM)


def epochs(night: Night) -> None:
    """After another night. One cluster gets two epochs from now on; then a storm."""
    night.operator.run("epochs", night.dice.choice(sorted(night.operator.releases())), 2)
    storm(night)


def census(night: Night) -> None:
    """As a first night: the leading coordinator and a device are killed just after the opening."""
    night.write_data()
    night.operator.run("open", tries=5)
    night.sleep(0, 20)
    night.beside(faults.kill, 0, host=HUBS[0], role="coordinator")
    night.strike(faults.device_kill)


def single(night: Night) -> None:
    """One server fault at a time, each of 40 s."""
    night.write_data(times=3)
    night.open()
    for _ in range(4):
        if night.fleet.has_finished():
            return
        time.sleep(15)
        night.strike(night.dice.choice(faults.OF_SERVERS), 40)
        time.sleep(10)


def storm(night: Night) -> None:
    """Overlapping faults of servers, disks, links and devices, also at the opening, the close and the release."""
    night.write_data()
    night.open_in_a_storm()


def closed(night: Night) -> None:
    """A storm in which the operator closes the round early."""
    storm(night)
    night.sleep(20, 50)
    night.operator.run("close", tries=5)


def window(night: Night) -> None:
    """A storm in a window too short for the night's data."""
    night.write_data()
    night.open_in_a_storm("--window", "70s")


def retire(night: Night) -> None:
    """A storm in which the operator retires a cluster."""
    storm(night)
    night.sleep(10, 25)
    night.operator.run("retire", f"c{night.dice.randint(1, 3)}", tries=5)


def operator(night: Night) -> None:
    """A storm, with a revocation and a rollback."""
    storm(night)
    night.sleep(15, 30)
    night.fleet.revoked.add(victim := night.dice.choice(night.fleet.data.heavy))
    night.operator.run("revoke", victim, tries=5)
    night.sleep(5, 20)
    if released := [each for each in night.operator.releases().items() if each[1]]:
        night.operator.run("rollback", *night.dice.choice(released), "--json", "--descendants", "keep")


def wrong(night: Night) -> None:
    """A storm, and one task's labels are shuffled."""
    night.write_data(shuffled=SHUFFLED)
    night.open_in_a_storm()


def damage(night: Night) -> None:
    """A storm in which one store node's files, of the ledger and of blobs, are also damaged as it runs."""
    night.write_data()
    night.open_in_a_storm(decks=(*OF_A_STORM, [faults.store_damage]))


def blobs(night: Night) -> None:
    """A storm, and until the verdicts one fault of the blobs after another, each with one of a ledger's node."""
    night.write_data(times=2)
    night.open_in_a_storm()
    night.strike_in_pairs(blob_faults.OF[night.fleet.options.blobs], (faults.kill, faults.pause, faults.store_disk))


def examined(night: Night) -> None:
    """After another night. Each cluster gets an evaluation set, and split servers fail while it is marked."""
    for cluster, task in task_of_each_cluster(Run(Path(), Files.read(Path()))).items():
        night.operator.run("evaluation-set", cluster, night.fleet.data.write_evaluation_set(task))
    calm(night)
    wait(night.fleet.has_finished, morning.CLOSE_S)
    night.sleep(0, 2)
    for host in night.dice.sample(HOSTS, 3):
        night.beside(night.dice.choice([faults.kill, faults.pause, faults.cut]), 15, host=host, role="split")


def devices(night: Night) -> None:
    """Faults of devices only, several a second."""
    calm(night)
    night.storm([faults.OF_DEVICES], pace=5)


def clones(night: Night) -> None:
    """Three machines are cloned, and get more examples. In a storm, two twins are cut short, and one finishes."""
    night.write_data()
    fleet = night.fleet
    fit = [name for name in fleet.enrolled if not isinstance(fleet.data.feeds[name], feeds.UniqueFiles)]
    finishing, second, third = night.dice.sample(sorted(set(fit) - fleet.cloned), 3)
    with fleet.twinned(finishing):
        fleet.data.write_after_cloning(finishing, is_twin=True)
        with fleet.twinned(second), fleet.twinned(third):
            night.open_in_a_storm()
            night.sleep(10, 30)
        wait(lambda: fleet.has_finished(finishing), morning.CLOSE_S)


def capped(night: Night) -> None:
    """After another night. A storm, in which a third of the devices have a byte cap."""
    caps = {name: night.dice.choice([1, 2, 4]) << 20 for name in night.fleet.names[::3] if name in night.fleet.enrolled}
    night.fleet.set_caps(caps)
    night.operator.note(caps=caps)
    storm(night)


def flood(night: Night) -> None:
    """A stranger hoards connections to every server, and sends garbage. No other fault."""
    night.write_data(times=2)
    night.operator.run("open", tries=5)
    began = time.time()
    made = hoard(lambda: night.fleet.has_finished() or time.time() > began + morning.CLOSE_S, night.dice)
    night.operator.note(flood=made, t0=began)


def marooned(night: Night) -> None:
    """One fault: a cluster's owner's machine is cut off from the other servers for 75 s."""
    night.write_data(times=3)
    night.open()
    if host := wait(lambda: _host_of_a_leg_and_its_owner(night.fleet), 120):
        began, others = time.time(), address_set(set(HOSTS) - {host})
        facts = night.fleet.lan.drop(host, 75, f"ip saddr {others}", f"ip daddr {others}")
        night.operator.note(fault="cut", on=[host], t0=began, **facts)


def blackout(night: Night) -> None:
    """Two store nodes down, then all their disks full, then the power cut everywhere."""
    calm(night)
    time.sleep(15)
    night.strike_together(faults.power, 20, night.dice.sample(HUBS, 2))
    time.sleep(30)
    night.strike(faults.all_full, 30)
    time.sleep(30)
    night.strike_together(faults.power, 3, HOSTS)


def overlap(night: Night) -> None:
    """Three times, one store node's disk fills just as a second node has been killed, and is recovering."""
    night.write_data(times=3)
    night.open()
    for _ in range(3):
        full, killed = night.dice.sample(HUBS, 2)
        night.strike(faults.kill, host=killed, role="store")
        night.strike(faults.store_full, 25, host=full)
        night.sleep(15, 30)


def rolling(night: Night) -> None:
    """`fleettune restart` on each machine in turn, and no other fault."""
    calm(night)
    for host in HOSTS:
        night.strike(faults.restart, host=host)


def machines(night: Night) -> None:
    """The store's leader has one fault after another: a slow disk, a wrong clock, no power. Files are rewritten."""
    in_turn.strike_until_the_close(night, in_turn.LENGTHS_S)


def clock(night: Night) -> None:
    """The same, with wrong clocks only."""
    in_turn.strike_until_the_close(night, [faults.wrong_clock])


def engines(night: Night) -> None:
    """One fault at a time, of 35 s, in a phase of a step: of an engine, a head, a split server or a whole worker."""
    _open_a_long_night(night)
    has_others = len(night.fleet.computing) > 1
    in_turn.strike_apart(night, worker_faults.WITHIN_A_WORKER + worker_faults.OF_A_WHOLE_WORKER * has_others)


def workers(night: Night) -> None:
    """A storm of those faults, which overlap."""
    night.write_data(times=6)
    night.open_in_a_storm(decks=[worker_faults.WITHIN_A_WORKER + worker_faults.OF_A_WHOLE_WORKER, worker_faults.BRIEF])


def relays(night: Night) -> None:
    """Up to 50 kills and brief pauses, one after another. With `--cores 5`, split servers pass orders on."""
    _open_a_long_night(night)
    for _ in range(50):
        if not wait(night.fleet.has_finished, night.dice.uniform(1, 3)):
            night.strike(night.dice.choice(worker_faults.KILLS_AND_PAUSES), night.dice.choice([0.5, 2, 7]))


def links(night: Night) -> None:
    """Twice, the link between two machines that compute is cut for 70 s."""
    _open_a_long_night(night)
    for _ in range(2):
        if not wait(night.fleet.has_finished, 10):
            night.strike(worker_faults.cut_link, 70)


def replaced(night: Night) -> None:
    """A machine that computes freezes and is replaced, and then wakes."""
    _open_a_long_night(night)
    night.sleep(5, 15)
    night.strike(worker_faults.replace_machine, 25, host=HOSTS[-1])


def lent(night: Night) -> None:
    """A lent machine holds the replicas, and is given back in mid-round. It is lent again, and vanishes."""
    night.fleet.data.write_even(night.fleet.enrolled, night.finished_before, times=20)
    worker_faults.lend(night.fleet)
    night.open()
    night.sleep(10, 20)
    night.strike(worker_faults.give_back, host=LENT_HOST)
    worker_faults.lend(night.fleet)
    night.sleep(25, 35)
    night.strike(worker_faults.vanish, host=LENT_HOST)


def upgrade(night: Night) -> None:
    """In mid-round the release of --old-python is upgraded to this one. The first try is killed."""
    night.write_data(times=3)
    upgrade_in_mid_round(night)


def last(night: Night) -> None:
    """No new data and no fault, for whatever was carried or left. Every run ends with one."""
    night.open()


def _open_a_long_night(night: Night) -> None:
    night.fleet.data.write_even(night.fleet.enrolled, night.finished_before, times=20)
    night.open()


def _host_of_a_leg_and_its_owner(fleet: Fleet) -> str | None:
    """A machine on which a device is making passes, and which also runs its cluster's owner."""
    clusters = fleet.operator.status().get("clusters", [])
    owners = {each["name"]: (each["owner"] or "").partition("-")[0] for each in clusters}
    for name in set(fleet.names) - fleet.slow:
        lines = [json.loads(each) for each in Path("records", f"{name}.jsonl").read_text().split("\n")[-40:-1]]
        tickets = [each.get("got", {}).get("ticket") for each in lines[::-1] if each.get("call") == "CheckIn"]
        for ticket in filter(None, tickets) if "Backward" in str(lines[-2:]) else ():
            if (host := ticket["server"].partition("-")[0]) == owners.get(ticket["cluster"]):
                return host
    return None


WITHOUT_FAULTS = (calm, early, last)
STORMS = (storm, closed, window, retire, operator, wrong, damage, blobs, late, epochs, devices, clones, capped)
OF_WORKERS = (engines, workers, relays, links, replaced, lent)
DIRECTED = (single, census, examined, marooned, blackout, overlap, rolling, machines, clock, flood)
OF_THE_MANUAL = (retrain, reorder, trial, reload, thieves, restore, rekey, upgrade)
KINDS = {kind.__name__: kind for kind in (*WITHOUT_FAULTS, *STORMS, *DIRECTED, *OF_WORKERS, *OF_THE_MANUAL)}
