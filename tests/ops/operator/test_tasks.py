"""Declaring, naming and retiring tasks, through the real commands."""

import json
import os
from collections import Counter
from random import Random

from fleettune.lab.workloads import kestrel
from tests.support.emulation import calm_workload, start, succeed
from tests.support.servers import sums
from tests.support.site import Site, running_site

QUESTION = "Parcel 9003 weighs 3 kilos. How heavy is it?"
SEEDED_NOISE = """
from random import Random

from fleettune.device.training import fingerprint

latest, dice = fingerprint.Fingerprints.latest, {}

def seeded(self, *arguments):
    name = self._path.parent.name
    fingerprint.SystemRandom = lambda: dice.setdefault(name, Random(name))
    self._path.with_name("seeded").touch()
    return latest(self, *arguments)

fingerprint.Fingerprints.latest = seeded
"""
"""Each device's process draws the same noise in every run. test_census.py has more draws of that fleet."""


def chats(count: int, seed: int) -> list[tuple[str, str]]:
    return kestrel.load("chat", 0, 1).examples(Random(seed), 0, count)


def trained(site: Site, night: int) -> Counter:
    sent = (line for line in site.history("a", "sent") if line["night"] == night)
    return sum((Counter({line["cluster"]: line["examples"]}) for line in sent), Counter())


def test_tasks_are_declared_named_retired_and_begun_from_an_adapter(tmp_path):
    with running_site(tmp_path, "coordinator.discover_tasks=false") as site:
        site.write("few/weights.jsonl", 10), site.write("few/chat.jsonl", chats(10, 0)), site.write("few/2.jsonl", 2)
        assert "has 2 usable examples" in site.run("task", "weights", "few/2.jsonl", code=1)
        assert site.json("task", "weights", "few/weights.jsonl")["cluster"] == "c1"
        assert site.json("task", "chat", "few/chat.jsonl")["cluster"] == "c2"

        site.write("a/both.jsonl", [*chats(40, 1), *sums(600, 1000)]), site.write("a/told.jsonl", sums(5, 5000))
        site.device("a", "--task", "chat=told*")
        site.run("open", "--wait")
        assert trained(site, 1) == {"c1": 600, "c2": 45}
        answer = site.run("ask", "weights", QUESTION)
        assert answer.endswith("kilos")
        site.run("export", "weights", "out")

        assert "train in the nearest cluster" in site.run("retire", "weights")
        site.write("a/2.jsonl", sums(20, 6000))
        site.run("open", "--wait")
        assert trained(site, 2) == {"c2": 20}

        assert "has an adapter already" in site.run("task", "chat", "few/chat.jsonl", "--from", "out", code=1)
        assert site.json("task", "scales", "few/weights.jsonl", "--from", "out")["cluster"] == "c3"
        assert site.run("ask", "scales", QUESTION) == answer
        site.write("a/3.jsonl", sums(20, 7000))
        site.run("open", "--wait")
        assert trained(site, 3) == {"c3": 20}
        first, *_, last = (line["loss"] for line in site.history("a", "sent") if line["cluster"] != "c2")
        assert last < first
        site.run("audit")


def test_a_workload_declares_tasks_and_its_devices_have_two_files(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SEEDED_NOISE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workload = calm_workload(tmp_path / "workload", devices=6, examples=120, heldout=20, tasks={"damage": 1, "chat": 1})
    (workload / "tasks").mkdir()
    (workload / "tasks/chat.jsonl").write_text((workload / "heldout/chat.jsonl").read_text())
    for seed, folder in enumerate(sorted((workload / "data").iterdir())):
        pairs = kestrel.load("route", 0, 1).examples(Random(seed), 0, 100)
        lines = (json.dumps({"prompt": prompt, "completion": answer}) + "\n" for prompt, answer in pairs)
        (folder / "night-1.route.jsonl").write_text("".join(lines))
    run = tmp_path / "run"
    succeed(start("emulate", workload, "--out", run, "--split-servers=1", "--set=coordinator.discover_tasks=true"))
    succeed(start("audit", run))
    assert len([*run.glob("devices/*/seeded")]) == 6
    devices = json.loads((run / "report.json").read_text())["nights"][0]["devices"].values()
    (route,) = {each["cluster"] for each in devices}
    for each in devices:
        assert len(each["examples_by_cluster"]) == 2
        assert each["examples_by_cluster"][route] == 90  # ten are held back
    assert sum("c1" in each["examples_by_cluster"] for each in devices) == (workload / "truth.csv").read_text().count(
        "chat,"
    )
    assert {folder.name for folder in (run / "adapters/night-1").iterdir()} == {"c1", "c2", "c3"}


def test_a_small_fleet_declares_its_task_before_its_first_round_and_is_asked_about_other_work(tmp_path):
    with running_site(tmp_path, discovers=False) as site:
        site.write("van/day.jsonl", 40)
        site.write("desk/day.jsonl", chats(40, 0))
        site.device("van")
        site.device("desk")
        assert "`fleettune task NAME examples.jsonl`" in site.run("open", code=1)
        site.write("tasks/sums.jsonl", 20)
        site.run("task", "sums", "tasks/sums.jsonl")
        assert site.json("open", "--wait")["examples"] == 40
        assert "What is the task of the 40 examples waiting on desk (40)?" in site.run("status")
        site.write("tasks/chats.jsonl", chats(20, 900))
        site.run("task", "chats", "tasks/chats.jsonl")
        assert site.json("open", "--wait")["examples"] == 40
        assert not site.json("status")["questions"]
