"""A device that has spent its allowance in one cluster goes on with its other task."""

import os

from tests.support.examples import held_back_in
from tests.support.site import running_site

SMALL_ALLOWANCE = """
from fleettune.coordinator.admission import legs
from fleettune.ledger import roll_call

roll_call.ALLOWANCE_TIMES = legs.LEAST_WEIGHT = 1
"""
"""Spends one with hundreds of examples, where it takes tens of thousands."""


def test_the_second_task_is_trained_tonight_and_the_rest_of_the_first_on_the_next(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SMALL_ALLOWANCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    places = [(f"Where does parcel {n} go?", "It goes to the loading dock by the north gate.") for n in range(90)]
    with running_site(tmp_path, "coordinator.discover_tasks=false", "coordinator.held_back=4") as site:
        site.write("tasks/sums.jsonl", 30)
        site.write("tasks/places.jsonl", places[:30])
        for task in "sums", "places":
            site.run("task", task, f"tasks/{task}.jsonl")
        site.write("box/day.jsonl", 160)
        site.write("box/day.jsonl", places[30:])
        site.write("van/day.jsonl", 40)
        for name in "box", "van":
            site.device(name)

        def night() -> list[tuple[str, int]]:
            before = len(site.history("box", "sent"))
            site.run("open", "--wait")
            return [(line["cluster"], line["examples"]) for line in site.history("box", "sent")[before:]]

        first = night()
        sums, (refusal,) = first[0][0], site.history("box", "refused")
        others = {cluster for cluster, _ in first} - {sums}
        assert sum(count for cluster, count in first if cluster != sums) == 57, first
        assert refusal["reason"] == "allowance_spent"
        held_back = held_back_in(tmp_path / "box/.fleettune")
        assert {each.cluster: len(each.examples) for each in held_back} == {sums: 4, min(others): 3}
        second = night()
        held = sum(line["held_back"] for line in site.history("box", "read")[-1:])
    assert {cluster for cluster, _ in second} == {sums}
    assert sum(count for _, count in first + second) == 160 + 60 - 7 - held
