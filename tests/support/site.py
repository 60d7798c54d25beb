"""A deployment as an operator has it: made by `fleettune init`, run by `fleettune up`, and driven only by commands."""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from fleettune.lab.emulator.sizing import free_ports
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import read_toml
from fleettune.orphans import die_with
from tests.support.servers import sums
from tests.support.tiers import skip_if_quick

FLEETTUNE = [sys.executable, "-m", "fleettune"]


def until(condition: Callable[[], object], timeout_s: float = 300) -> None:
    give_up_at = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < give_up_at
        time.sleep(0.1)


class Site:
    def __init__(self, folder: Path, command: list[str] = FLEETTUNE, processes: dict | None = None) -> None:
        self.folder = folder
        self.command = command
        self.processes: dict[str, subprocess.Popen] = {} if processes is None else processes

    @property
    def deployment(self) -> Deployment:
        return Deployment.load(self.folder / "cluster.toml")

    def run(self, *arguments: object, code: int = 0) -> str:
        command = [*self.command, *map(str, arguments)]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=600)
        assert done.returncode == code and "Traceback" not in done.stderr, done.stdout + done.stderr
        return (done.stderr if code else done.stdout).strip()

    def json(self, *arguments: object):
        return json.loads(self.run(*arguments, "--json"))

    def start(self, name: str, *arguments: object, command: list[str] | None = None) -> subprocess.Popen:
        parent = os.getpid()
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(
                [*(command or self.command), *map(str, arguments)],
                cwd=self.folder,
                stdout=log,
                stderr=log,
                preexec_fn=lambda: die_with(parent),
            )
        return self.processes[name]

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def wait_for(self, name: str, text: str) -> None:
        until(lambda: text in self.log(name) or self.processes[name].poll() is not None)
        assert text in self.log(name), self.log(name)

    def stop(self, name: str) -> int:
        self.processes[name].terminate()
        return self.processes.pop(name).wait(400)

    def up(self, *options: str) -> None:
        self.start("up", "up", *options)
        self.wait_for("up", "are up")

    def edit(self, old: str, new: str) -> None:
        file = self.folder / "cluster.toml"
        assert old in file.read_text()
        file.write_text(file.read_text().replace(old, new))

    def write(self, file: str, pairs: list[tuple[str, str]] | int) -> None:
        """A number stands for that many examples which the folder does not have yet."""
        (path := self.folder / file).parent.mkdir(exist_ok=True)
        written = sum(each.read_text().count("\n") for each in path.parent.glob("*.jsonl") if each.is_file())
        with path.open("a") as lines:
            for prompt, completion in sums(pairs, seed=written) if isinstance(pairs, int) else pairs:
                print(json.dumps({"prompt": prompt, "completion": completion}), file=lines)

    def device(self, name: str, *options: object, command: list[str] | None = None) -> None:
        self.start(name, "device", "--join", self.run("enroll", name), "--data", name, *options, command=command)
        self.wait_for(name, "Waiting for a round")

    def history(self, name: str, *events: str) -> list[dict]:
        """Of its training, without its fetches."""
        path = self.folder / name / ".fleettune" / "history.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [line for line in map(json.loads, lines) if line["event"] in events and "to_use" not in line]

    def page(self, server: str, path: str) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.deployment.servers[server].monitor_port}{path}") as reply:
            return reply.read().decode()

    def metric(self, server: str, name: str, **labels: str) -> float:
        families = text_string_to_metric_families(self.page(server, "/metrics"))
        samples = [sample for family in families for sample in family.samples if sample.name == name]
        assert samples, name
        return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())


def restore(site: Site, backup: str, rekey: bool = False) -> dict:
    site.stop("up")
    if rekey:
        site.run("rekey", "--yes")
    shutil.rmtree(site.folder / "servers")
    site.up("--only", "store")
    report = site.json("restore", backup)
    site.stop("up")
    site.up()
    return report


@contextmanager
def running_site(
    folder: Path, *settings: str, command: list[str] = FLEETTUNE, split: int = 1, discovers: bool = True
) -> Iterator[Site]:
    """With `split` split servers. Devices train every example, and tasks are discovered, unless told otherwise."""
    skip_if_quick()
    site = Site(folder, command)
    with free_ports() as port:
        of_this_release = ["coordinator.held_back=0", "coordinator.quorum=1", "coordinator.files=append"]
        usual = [
            "coordinator.idle_call_s=0.3",
            *(["coordinator.discover_tasks=true"] if discovers else []),
            *(["coordinator.any_labels=true"] if discovers and command is FLEETTUNE else []),
            *(of_this_release if command is FLEETTUNE else []),
        ]
        assignments = [f"--set={each}" for each in (*usual, *settings)]
        site.run("init", "--port", port, *assignments)
        site.edit(f"\nsplit = {read_toml(folder / 'cluster.toml')['machines'][0]['split']}\n", f"\nsplit = {split}\n")
        try:
            site.up()
            yield site
        finally:
            for process in site.processes.values():
                process.kill()
                process.wait()
