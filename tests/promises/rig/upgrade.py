"""The steps of docs/upgrading.md, on a deployment that an earlier release is running in mid-round."""

import hashlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

from tests.promises.rig import disks
from tests.promises.rig.fleet import Fleet
from tests.promises.rig.network import HOSTS, HUBS
from tests.promises.rig.night import Night
from tests.promises.rig.processes import beside
from tests.promises.rig.shell import wait

TOLD_S = 90
"""How long an old device may take to find the new servers, and to end."""


def upgrade_in_mid_round(night: Night) -> None:
    """The servers lose power. The first try is killed at a random moment. Old devices run on until they are told."""
    fleet, operator = night.fleet, night.operator
    releases = {cluster: version for cluster, version in operator.releases().items() if version}
    before = _exports(fleet, releases, "before")
    night.open()
    night.sleep(5, 20)
    with fleet.processes.reserve(*HOSTS, *fleet.names):
        began = time.time()
        for host in HOSTS:
            fleet.processes.kill(host)
        operator.python = sys.executable
        folders = {host: _folder_of_its_own(fleet, host) for host in HUBS}
        _interrupt(fleet, folders, after_s=night.dice.uniform(2, 25))
        tries = [beside(_upgrade, fleet, host, folder) for host, folder in folders.items()]
        operator.run("upgrade", "--no-servers", "--archive", "archive", limit_s=300)
        for thread in tries:
            thread.join()
        for host, folder in folders.items():
            disks.replace(disk := fleet.store.disk(host), "empty")
            shutil.copytree(folder / disk, disk, dirs_exist_ok=True)
            disks.keep_copy(disk)
        for host in HOSTS:
            fleet.power_on(host)
        wait(lambda: sum(map(fleet.has_ended_by_itself, fleet.enrolled)) == len(fleet.enrolled), TOLD_S)
        codes = {name: fleet.processes[name].poll() for name in fleet.enrolled}
        last_words = {name: Path("logs", f"{name}.log").read_text().splitlines()[-1] for name in codes}
        exports = {"before": before, "after": _exports(fleet, releases, "after")}
        operator.note(upgraded=exports, codes=codes, last_words=last_words, status=operator.status())
        fleet.devices_python = sys.executable
        for name in fleet.enrolled:
            fleet.processes.kill(name)
            fleet.start_device(name)
        operator.note(fault="upgrade", on=[*HOSTS, *fleet.enrolled], t0=began)


def _exports(fleet: Fleet, releases: dict[str, int], when: str) -> dict[str, str]:
    """The hash of each of those versions' weights."""
    hashes = {}
    for cluster, version in releases.items():
        folder = Path("adapters", f"{when}-{cluster}")
        if fleet.operator.run("export", cluster, folder, "--version", version, "--json", tries=5):
            hashes[cluster] = hashlib.sha256((folder / "adapter_model.safetensors").read_bytes()).hexdigest()
    return hashes


def _folder_of_its_own(fleet: Fleet, host: str) -> Path:
    """The rig's machines otherwise share one, and an upgrade rearranges it."""
    folder = Path("machines", host)
    for part in (Path("keys", host), fleet.store.disk(host)):
        shutil.copytree(part, folder / part)
    shutil.copy("cluster.toml", folder)
    return folder


def _words(host: str, folder: Path) -> list:
    return ["upgrade", "--machine", host, "--cluster", folder / "cluster.toml"]


def _upgrade(fleet: Fleet, host: str, folder: Path) -> None:
    fleet.operator.run(*_words(host, folder), limit_s=300, prefix=[*fleet.lan.inside(host), *fleet.operator.fleettune])


def _interrupt(fleet: Fleet, folders: dict[str, Path], after_s: float) -> None:
    for host, folder in folders.items():
        fleet.processes.start(host, host, [*fleet.operator.fleettune, *_words(host, folder)], {})
    words = [*fleet.operator.fleettune, "upgrade", "--no-servers", "--archive", "archive"]
    with Path("logs", "interrupted.log").open("a") as log, subprocess.Popen(words, stdout=log, stderr=log) as command:
        time.sleep(after_s)
        command.kill()
    for host in folders:
        fleet.processes.kill(host)
