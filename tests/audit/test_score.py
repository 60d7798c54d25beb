import json
import random
import subprocess

import pytest
import torch
from click.testing import CliRunner

from fleettune.audit import commands, references
from fleettune.audit.heldout import load_model, quality
from fleettune.audit.score import gain
from fleettune.audit.truth import Example, Truth, encoded
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL
from fleettune.model.tokens import Encoder

OPPOSITES = {"up": "down", "hot": "cold", "old": "new", "day": "night"}
FILLER = ["the", "a", "very", "quite", "is", "was", "so", "now"]


def examples(task, count, seed):
    rng = random.Random(seed)
    words = rng.choices(list(OPPOSITES), k=count)
    return [Example(f"{rng.choice(FILLER)} {w}", OPPOSITES[w] if task == "flip" else w) for w in words]


def write(path, lines):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(line._asdict()) + "\n" for line in lines))


def test_gain_is_the_share_of_the_gap_and_full_near_central():
    assert gain(ours=1.25, central=1, blind=2) == 0.75
    assert gain(ours=2.5, central=1, blind=2) == -0.5
    assert gain(ours=1.015, central=1, blind=1.03) == 1
    assert gain(ours=0.5, central=1, blind=2) == 1.5
    assert gain(ours=1.5, central=1, blind=1) is None


def test_quality_agrees_with_transformers_own_loss_and_greedy_decoding():
    model, encoder = load_model(SMALL_MODEL), Encoder(SMALL_MODEL)
    texts = [("It is a truth", "universally known"), ("Call me " * 20, "Ishmael, if you will be so kind"), ("a", "b")]
    tests, total = [encoder.encode(*text) for text in texts], 0.0
    for ids, answer, _ in tests:
        labels = [-100] * (len(ids) - answer) + ids[-answer:]
        total += answer * model(torch.tensor([ids]), labels=torch.tensor([labels])).loss.item()
    assert quality(model, tests).loss == pytest.approx(total / sum(test.answer for test in tests), abs=1e-4)

    greedy = model.generate(torch.tensor([tests[0].ids[:3]]), max_new_tokens=4, do_sample=False)[0].tolist()
    right = tests[0]._replace(ids=greedy, answer=len(greedy) - 3)
    wrong_at_the_end = right._replace(ids=[*greedy[:-1], greedy[-1] ^ 1])
    assert quality(model, [right, wrong_at_the_end]).exact_match == 0.5


def test_pools_follow_a_drift_between_tasks_that_share_their_prompts(tmp_path):
    (tmp_path / "truth.csv").write_text("id,night,first_task,last_task\na,1,flip,echo\na,2,echo,echo\nb,1,flip,flip\n")
    for task in ("flip", "echo"):
        write(tmp_path / f"heldout/{task}.jsonl", examples(task, 100, 0))
    before, after, later = examples("flip", 13, 1), examples("echo", 29, 2), examples("echo", 5, 3)
    write(tmp_path / "data/a/night-1.jsonl", [*before, Example("too", "long " * 300), *after])
    write(tmp_path / "data/a/night-2.jsonl", later)
    with (tmp_path / "data/a/night-2.jsonl").open("ab") as file:
        file.write(b'\n\xff\n[1]\n{"prompt": "a", "completion": 7}\n{"prompt')
    truth = Truth(tmp_path, Encoder(SMALL_MODEL))
    assert {task: sorted(pool) for task, pool in truth.pooled(1).items()} == {
        "flip": sorted(before),
        "echo": sorted(after),
    }
    assert sorted(truth.pooled(2)["echo"]) == sorted(after + later)
    assert len(truth.pooled(2, sample=20)["echo"]) == 20


def test_a_run_is_scored_by_the_cluster_of_most_of_the_tasks_devices(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(references, "RATES", (0.0001, 0.01))
    workload, run, homes = tmp_path / "workload", tmp_path / "run", {"a": "good", "b": "good", "c": "stray"}
    write(workload / "heldout/flip.jsonl", examples("flip", 100, "heldout"))
    for device in homes:
        write(workload / f"data/{device}/night-1.jsonl", examples("flip", 1000, device))
    (workload / "truth.csv").write_text(
        "id,night,first_task,last_task\n" + "".join(f"{d},1,flip,flip\n" for d in homes)
    )
    lessons = encoded(Encoder(SMALL_MODEL), examples("flip", 3000, "fleet"))
    references.train(SMALL_MODEL, lessons, 0.01).save_pretrained(run / "adapters/night-1/good")
    (run / "base").symlink_to(SMALL_MODEL)
    devices = {device: {"cluster": cluster} for device, cluster in homes.items()}
    report = {"workload": str(workload), "nights": [{"night": 1, "devices": devices}]}
    (run / "report.json").write_text(json.dumps(report))

    printed = json.loads(CliRunner().invoke(commands.score, [str(run), "--json"], catch_exceptions=False).stdout)
    assert printed == json.loads((run / "score.json").read_text())
    flip = printed["nights"][0]["tasks"]["flip"]
    assert (flip["cluster"], flip["devices_in_cluster"], flip["pooled_examples"]) == ("good", 2, 3000)
    assert flip["central"]["rate"] == 0.01
    assert flip["central"]["loss"] + 0.3 < flip["blind"]["loss"] < flip["base"]["loss"]
    assert flip["gain"] > 0.9 and flip["ours"]["exact_match"] > 0.9 > flip["blind"]["exact_match"]

    monkeypatch.setattr(subprocess, "run", None)  # the references are cached by now
    assert "flip" in CliRunner().invoke(commands.score, [str(run)], catch_exceptions=False).stdout


def test_a_folder_that_is_no_run_is_refused(tmp_path):
    with pytest.raises(UserError, match=r"report\.json"):
        CliRunner().invoke(commands.score, [str(tmp_path)], catch_exceptions=False)
