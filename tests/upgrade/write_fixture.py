"""Has a release write the deployment that later releases are tested on.

    python -m tests.upgrade.write_fixture RELEASE PYTHON      where that Python has the release installed

Two nights end, and an update of the second is carried. A backup is taken. In the third night every process is killed,
while one device has an update that it has not sent. `facts.json` has what the release itself said of it all.
"""

import hashlib
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fleettune.model.base import SMALL_MODEL
from tests.support.models import random_model
from tests.support.site import Site, running_site, until
from tests.upgrade.fixture import DEVICES, FIXTURES, TASKS, add_examples, examples_of

NARROW = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 2, "vocab_size": 4096}
"""A version's optimizer grows with the square of the width, and would make a fixture of the small model 30 MB."""
HOLDING_UPDATES = """
import os, sys, time
from fleettune.cli import main
from fleettune.device.servers import Servers
send, hold = Servers.hand_in, sys.argv[sys.argv.index("--data") + 1] + ".hold"
def hand_in(*arguments):
    while os.path.exists(hold):
        time.sleep(0.1)
    return send(*arguments)
Servers.hand_in = hand_in
main()
"""


def sent(site: Site, device: str, night: int) -> bool:
    return any(line["night"] == night for line in site.history(device, "sent"))


def facts_of(site: Site) -> dict:
    exports = {}
    for task in TASKS:
        site.run("export", task, folder := site.folder / "exported")
        exports[task] = hashlib.sha256((folder / "adapter_model.safetensors").read_bytes()).hexdigest()
        shutil.rmtree(folder)
    devices = {name: site.json("status", "--device", name) for name in (*DEVICES, "stolen")}
    return {"exports": exports, "devices": devices, "versions": site.json("versions"), "status": site.json("status")}


def run_nights(site: Site, python: str) -> None:
    for task in TASKS:
        site.write(f"{task}.jsonl", examples_of(task, 40, seed=task))
        site.run("task", task, f"{task}.jsonl")
    site.run("evaluation-set", "damage", "damage.jsonl")
    site.run("enroll", "stolen")
    for name in DEVICES:
        add_examples(site, name, night=1)
        site.device(name, "--task", DEVICES[name], command=[python, "-c", HOLDING_UPDATES])
    site.write("stolen/day-1.jsonl", examples_of("damage", 60, seed="stolen"))
    site.device("stolen")
    site.run("open", "--wait")
    site.run("revoke", "stolen")
    site.run("archive", "archive")

    for name in DEVICES:
        add_examples(site, name, night=2)
    (hold := site.folder / "van-2.hold").touch()
    site.run("open")
    until(lambda: sent(site, "van-2", 2) and all(site.history(name, "finished")[1:] for name in list(DEVICES)[:3]))
    site.run("close")
    hold.unlink()
    until(lambda: any(line["carried"] for line in site.history("van-2", "acked")))
    until(lambda: not site.json("status")["waiting_for"])
    time.sleep(10)  # devices fetch the releases
    site.run("backup", "backup")
    facts = {"backup": facts_of(site)}

    for name in DEVICES:
        add_examples(site, name, night=3)
    (site.folder / "scanner-1.hold").touch()
    site.run("open")
    until(lambda: sent(site, "scanner-1", 3) and any(each["night"] == 3 for each in site.history("van-1", "acked")))
    for name in DEVICES:
        site.processes[name].kill()
    time.sleep(1)  # an update that was on its way
    (site.folder / "facts.json").write_text(json.dumps(facts | {"store": facts_of(site)}, indent=1))


def write_fixture(release: str, python: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        command = [python, "-m", "fleettune"]
        model = random_model(Path(folder, "model"), dtype="bfloat16", **NARROW)
        for file in SMALL_MODEL.glob("tokenizer*.json"):
            shutil.copy(file, model)
        with running_site(Path(folder), "recipe.version_rank=4", "model=model", command=command) as site:
            run_nights(site, python)
        time.sleep(1)  # the servers die with their supervisor
        left_out = [
            "--exclude=[a-z]*[a-z].log",  # and not the ledger's segments, which are numbered
            "--exclude=*-[0-9].log",
            "--exclude=*.hold",
            "--exclude=nats.json",
            "--exclude=./stolen/.fleettune/model",
        ]
        left_out += [f"--exclude=./{name}/.fleettune/model" for name in DEVICES]
        packing = ["--use-compress-program=xz -9", "--file", FIXTURES / f"{release}.tar.xz", "--directory", folder]
        subprocess.run(["tar", "--create", *left_out, *packing, "."], check=True)


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
