"""Nights in which the operator follows a page of the manual while the fleet works."""

import json
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from tests.promises.calls.releases import FETCH_S
from tests.promises.calls.run import Files
from tests.promises.rig import disks, faults, morning
from tests.promises.rig.network import HOSTS, HUBS
from tests.promises.rig.night import Night

STOLEN = Path("stolen")
"""A device's tap repeats its calls with the keys that it finds here, under its name."""


def retrain(night: Night) -> None:
    """After two nights. The second is rolled back in one cluster and ordered again, twice; then a storm."""
    ledger, again = Files.read(Path()).ledger, night.operator.night - 1
    release = night.dice.choice([line for line in ledger if line["kind"] == "released" and line["night"] < again])
    night.operator.run("rollback", release["cluster"], release["version"], "--json", "--descendants", "keep")
    _order_again(night, [release["cluster"]])


def reorder(night: Night) -> None:
    """After `wrong`. What was held is ordered again, twice, wrong labels and all; then a storm."""
    reviews = (line for line in Files.read(Path()).ledger if line["kind"] == "review" and line["outcome"] == "held")
    _order_again(night, [line["cluster"] for line in reviews if line["night"] == night.operator.night - 1])


def trial(night: Night) -> None:
    """With releases.approval=manual. A storm; what passed goes on trial, and is then released, withdrawn or left."""
    night.write_data()
    night.open_in_a_storm()
    morning.await_verdicts(night.fleet)
    time.sleep(FETCH_S)
    run = night.operator.run
    rows = sorted(json.loads(run("versions", "--json", tries=5)), key=lambda row: row["version"])
    passed = {row["cluster"]: row["version"] for row in rows if (row["review"] or {}).get("outcome") == "passed"}
    for share in (0.2, 0.5):
        night.beside(night.dice.choice(faults.OF_SERVERS), 10, role="coordinator")
        for cluster, version in passed.items():
            run("release", cluster, "--version", version, "--share", share, tries=2)
        for _ in range(3):
            night.strike(faults.device_kill)
        time.sleep(FETCH_S)
    released = {row["cluster"]: row["version"] for row in rows if row["released"]}
    for (cluster, version), end in zip(passed.items(), night.dice.sample(["all", "back", "stay"], 3), strict=False):
        if end == "all" or cluster not in released:
            run("release", cluster, "--version", version, "--share", 1)
        elif end == "back":
            run("rollback", cluster, released[cluster], "--json", "--descendants", "keep")


def reload(night: Night) -> None:
    """Each hub in turn is given a second split server and aggregator, and loses them again. No other fault."""
    night.write_data(times=3)
    night.open()
    for fault in (faults.grow, faults.shrink):
        for host in HUBS:
            night.strike(fault, host=host)
        time.sleep(15)


def thieves(night: Night) -> None:
    """A storm, in which three devices' keys are stolen and replaced. From then on thieves repeat their calls."""
    night.write_data(times=2)
    night.open_in_a_storm()
    for name in [*night.fleet.data.heavy, night.dice.choice(night.fleet.enrolled)]:
        night.sleep(2, 10)
        night.fleet.replace_key(name, STOLEN, "key.pem", "certificate.pem")
    night.sleep(10, 20)
    with night.fleet.restarting(name, "old"):  # a disk that still has the stolen key
        pass


def restore(night: Night) -> None:
    """A backup in mid-round, which is later restored by the runbook's steps."""
    for name in _back_up_and_restore(night)["enroll_again"]:
        night.fleet.enroll_again(name)


def rekey(night: Night) -> None:
    """The same, with every key stolen and replaced. Some devices also lose their disks."""
    fleet, loot = night.fleet, STOLEN / f"operator-{night.operator.night}"
    shutil.copytree("authority", loot / "authority")
    look = ["versions", "--cluster", shutil.copy("cluster.toml", loot)]
    assert night.operator.run(*look, tries=5), "the thief's command must work until the keys are replaced"
    _back_up_and_restore(night, meanwhile=lambda: night.operator.run("rekey", "--yes"))
    for name in fleet.enrolled:
        fleet.replace_key(name, STOLEN, "certificate.pem", disk=night.dice.choice(["same", "same", "empty"]))
    shutil.copy(Path("authority", "operator", "servers-ca.pem"), loot / "authority" / "operator")
    night.operator.note(thief_read_the_store=bool(night.operator.run(*look)))


def _order_again(night: Night, clusters: list[str]) -> None:
    spared = night.dice.choice(night.fleet.enrolled)
    for cluster in 2 * clusters:
        night.operator.run("retrain", cluster, "--round", night.operator.night - 1, "--except", spared)
    night.write_data()
    night.open_in_a_storm()


def _back_up_and_restore(night: Night, meanwhile: Callable = lambda: None) -> dict:
    """Calls `meanwhile` when every server is stopped. Returns what `restore` said."""
    night.write_data()
    night.open()
    time.sleep(15)
    fleet, backup = night.fleet, f"backup-{night.operator.night}"
    with fleet.processes.reserve(*HOSTS):
        night.operator.run("backup", backup, "--json", tries=5)
        time.sleep(15)
        night.operator.run("archive", "archive", tries=5)  # so that the checker can tell what was lost
        began = time.time()
        for host in HOSTS:
            fleet.processes.kill(host)
        meanwhile()
        for host in HUBS:
            disks.replace(fleet.store.disk(host), "empty")
        for host in {fleet.store.node(hub)[0] for hub in HUBS}:
            fleet.power_on(host, "--only", "store")
        said = json.loads(night.operator.run("restore", backup, "--json", tries=5))
        for host in HUBS:
            fleet.processes.kill(host)
        for host in HOSTS:
            fleet.power_on(host)
    manifest = json.loads(Path(backup, "manifest.json").read_text())
    night.operator.note(fault="restore", on=HOSTS, t0=began, backup=manifest)
    return said
