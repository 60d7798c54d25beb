"""What the operator does and sees after each night, and after the last."""

import hashlib
import json
import shutil
import time
from contextlib import suppress
from pathlib import Path

from tests.promises.calls.releases import FETCH_S
from tests.promises.calls.run import Files
from tests.promises.histories.safety import raw_text_in
from tests.promises.rig import disks
from tests.promises.rig.data import CANARY
from tests.promises.rig.fleet import Fleet
from tests.promises.rig.shell import wait

CLOSE_S, VERDICT_S, DOWNLOADS_S = 420, 150, 70
"""How long the operator waits for each. The first two are breaches if they run out."""


def await_verdicts(fleet: Fleet) -> float:
    """Returns when they came, once the first download has had time to begin."""
    operator = fleet.operator
    if not wait(lambda: operator.status().get("open") is False, CLOSE_S, every_s=4):
        operator.note(overdue="close", status=operator.status())
        operator.run("close", tries=5)
    if not wait(lambda: operator.status().get("waiting_for") == [], VERDICT_S, every_s=3):
        operator.note(overdue="verdict", status=operator.status())
    verdicts_at = time.time()
    wait(lambda: fleet.has_seen("fetching"), 12)
    return verdicts_at


def look_around(fleet: Fleet, verdicts_at: float) -> None:
    """Notes what each device holds once the downloads are over, and runs the commands of a morning."""
    operator = fleet.operator

    def are_current() -> bool:
        released = operator.releases()
        held = [each for name in fleet.enrolled for each in adapters_of(name).items()]
        return all(its["version"] == released.get(cluster, its["version"]) for cluster, its in held)

    time.sleep(max(10, verdicts_at + FETCH_S + 1 - time.time()))
    wait(are_current, DOWNLOADS_S, every_s=4)
    adapters = {name: adapters_of(name) for name in fleet.enrolled}
    operator.note(morning=(status := operator.status()), adapters=adapters)
    for name in fleet.dice.sample(fleet.enrolled, 3):
        operator.run("status", "--device", name, "--json")
        operator.run("fetch", "--state", disks.of_device(name), "--json", prefix=fleet.tapped, **fleet.tap(name))
    for cluster in (each["name"] for each in status.get("clusters", []) if each["released"]):
        operator.run("export", cluster, f"adapters/export-{operator.night}-{cluster}", "--json")
    operator.run("archive", "archive", tries=5)
    for line in Files.read(Path()).ledger:
        if line["kind"] == "review" and line["outcome"] == "held" and line["night"] == operator.night:
            cluster, version = line["cluster"], line["version"]
            operator.run("export", cluster, f"adapters/held-{cluster}-{version}", "--version", version, "--json")
    operator.note(scrubbed=bool(operator.run("scrub", tries=15)))


def adapters_of(name: str) -> dict[str, dict]:
    """By cluster. Each is also copied into `adapters/`, under its hash."""
    have = {}
    for link in (disks.of_device(name) / "adapters").glob("*"):
        with suppress(OSError):
            if link.is_symlink() and "." not in link.name:
                version = json.loads((link / "release.json").read_text())["version"]
                sha = hashlib.sha256((link / "adapter_model.safetensors").read_bytes()).hexdigest()[:12]
                is_in_use = (disks.of_device(name) / "adapter").resolve() == link.resolve()
                have[link.name] = {"version": version, "sha": sha, "in_use": is_in_use}
                if not Path("adapters", sha).exists():
                    shutil.copytree(link, Path("adapters", sha))
    return have


def wind_up(fleet: Fleet) -> None:
    """The product's own audit, tokens that must not work, and a search of the disks for raw text."""
    operator = fleet.operator
    operator.run("audit", "archive", "--devices", "devices", "--servers", "servers", "--json", limit_s=300)
    Path("stranger", "data").mkdir(parents=True)
    operator.run(
        "device", "--join", fleet.used_token, "--data", "stranger/data", "--state", "stranger/state", limit_s=30
    )
    for name in fleet.revoked:
        operator.run("enroll", name)
    fleet.switch_off()
    histories = list(Path("devices").glob("*/history.jsonl"))
    files = [path for path in (*Path("servers").rglob("*"), *Path().glob("backup*/**/*"), *histories) if path.is_file()]
    found = raw_text_in(files, fleet.data.private, {CANARY: fleet.data.tokens_of(" " + CANARY)})
    operator.note(searched=len(files), found=list(found))
    for path in (*Path("servers").glob("*/*.log"), *histories):  # the disks end with the rig
        shutil.copy(path, Path("logs", f"{path.parent.name}.{path.name}"))
    shutil.rmtree(disks.OLD)
