"""The morning after, through the real commands."""

import json

import pytest
import torch
from peft import AutoPeftModelForCausalLM
from safetensors.torch import load_file
from transformers import AutoTokenizer

from fleettune.model.base import SMALL_MODEL
from tests.support.servers import sums
from tests.support.site import Site, running_site, until

QUESTION = "Parcel 9003 weighs 3 kilos. How heavy is it?"


def test_a_named_clusters_release_answers_on_the_device_and_off_it(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/1.jsonl", 600)
        site.device("a")
        assert "of c1 is released" in site.run("open", "--wait")
        site.run("name", "c1", "weights")
        assert "cannot be a name" in site.run("name", "c1", "c2", code=1)
        assert "choose from weights" in site.run("ask", "damage", QUESTION, code=1)
        assert "Cluster weights (c1)" in site.run("status")
        assert site.run("ask", "weights", QUESTION) == "3 kilos"

        exported, fetched = (
            site.json("export", "weights", "out", "--gguf"),
            site.json("fetch", "--state", "a/.fleettune", "--base", SMALL_MODEL),
        )
        assert (site.folder / "out/adapter.gguf").read_bytes().startswith(b"GGUF")
        assert (fetched["cluster"], fetched["version"]) == ("weights", exported["version"])
        assert site.metric("coordinator-1", "fleettune_released_version", cluster="weights") == exported["version"]
    files = [tmp_path / folder / "adapter_model.safetensors" for folder in ("out", fetched["folder"])]
    whole, halved = map(load_file, files)
    assert all(torch.equal(whole[name].half(), halved[name]) for name in whole)
    model = AutoPeftModelForCausalLM.from_pretrained(tmp_path / fetched["folder"])
    tokenizer = AutoTokenizer.from_pretrained(model.name_or_path)
    ids = torch.tensor([tokenizer(QUESTION + "\n", add_special_tokens=False).input_ids])
    answer = model.generate(input_ids=ids, max_new_tokens=8)[0, ids.shape[1] :]
    assert tokenizer.decode(answer, skip_special_tokens=True) == "3 kilos"


SHIPPED = "coordinator.held_back=8"


def latest_review(site: Site) -> dict:
    """Shifted answers are of another form, so now and then they found a cluster, which must change nothing."""
    name = site.json("status", "--device", "a")["cluster"]
    return next(each["review"] for each in site.json("status")["clusters"] if each["name"] == name)


def day(site: Site, night: int, shift: int) -> dict:
    """Each device gathers examples with every weight out by `shift`. Returns the night's review."""
    count = 500
    for index, name in enumerate("ab"):
        pairs = sums(count, seed=1000 * night + 500 * index)
        site.write(f"{name}/{night}.jsonl", [(q, f"{(int(a[0]) + shift) % 7} kilos") for q, a in pairs])
        if night == 1:
            site.device(name, "--kind", {"a": "scanner", "b": "box"}[name])
    assert site.json("open", "--wait")["examples"] == 2 * (count - 8)
    if night == 1 or (night, shift) == (2, 0):  # no answer has been shifted yet
        assert len(site.json("status")["clusters"]) == 1
    return latest_review(site)


def test_wrong_labels_are_held_on_every_night_until_the_operator_releases_them(tmp_path):
    with running_site(tmp_path, SHIPPED) as site:
        good = day(site, 1, shift=0)
        assert good["outcome"] == "released"
        assert good["losses"]["all"]["loss"] < good["losses"]["all"]["released_loss"] / 4
        assert good["losses"]["kind:box"]["examples"] == good["losses"]["kind:scanner"]["examples"] == 8

        bad = day(site, 2, shift=3)
        task = bad["cluster"]
        assert bad["outcome"] == "held"
        assert bad["losses"]["earlier"]["released_loss"] == pytest.approx(good["losses"]["all"]["loss"], abs=1e-4)
        assert f"Version {bad['version']} of {task} is held" in site.run("status")
        assert site.metric("coordinator-1", "fleettune_version_held") == 1
        site.start("dashboard", "dashboard", "--port", 0)
        site.wait_for("dashboard", "report is in")
        (report,) = json.loads((tmp_path / "reports/night-2/report.json").read_text())["nights"]
        assert report["coverage"]["outcomes"] == {"merged": 2} and bad["why"] in str(report["reviews"])
        assert "984 examples were set aside" in site.run("status") and report["examples_set_aside"] == 984
        republished = site.json("export", task, "out")["version"]
        assert republished > bad["version"]
        until(lambda: f"Version {republished} of {task} is in" in site.log("a"))
        assert site.run("ask", task, QUESTION) == "3 kilos"

        reviews = [day(site, night, shift) for night, shift in enumerate((0, 5, 5), 3)]
        assert [review["outcome"] for review in reviews] == ["released", "held", "held"]
        assert f"If the right answers have changed, `fleettune release {task} --version " in site.run("status")
        assert "Losses are in nats per token" in site.run("versions")

        assert "on trial with 1 device" in site.run("release", task, "--share", 0.5)
        until(lambda: site.json("status")["clusters"][0]["trial"]["measured"] == 1)
        trial = site.json("status")["clusters"][0]["trial"]
        assert trial["taken"] == 1 and trial["loss"]["loss"] > trial["loss"]["released_loss"]
        assert site.run("ask", task, QUESTION) == "3 kilos"
        overruled = site.json("release", task)["version"]
        assert {site.json("fetch", "--state", f"{name}/.fleettune")["version"] for name in "ab"} == {overruled}
        assert site.run("ask", task, QUESTION) == "1 kilos" and overruled > reviews[-1]["version"]
        assert day(site, 6, shift=5)["outcome"] == "released"
        assert "waits to be released" in site.run("release", task, code=1)


def test_a_version_waits_for_approval_and_then_reaches_a_new_device_in_the_middle_of_its_first_night(tmp_path):
    with running_site(tmp_path, SHIPPED, "releases.approval=manual") as site:
        passed = day(site, 1, shift=0)
        assert passed["outcome"] == "passed" and "waiting for your approval" in site.run("status")
        assert "has been released" in site.run("fetch", "--state", "a/.fleettune", code=1)
        for share in (0, 1.5, "nan"):
            assert "share" in site.run("release", "c1", "--share", share, code=2)
        assert site.json("release", "c1")["version"] == passed["version"]
        until(lambda: "is on 2 of 2 devices" in site.run("status"))

        site.stop("b")  # which keeps the round open
        site.write("a/2.jsonl", sums(100, seed=6000)), site.write("c/2.jsonl", sums(100, seed=7000))
        site.run("open"), until(lambda: 2 in [each["night"] for each in site.history("a", "finished")])
        site.device("c"), until(lambda: site.history("c", "finished"))
        trained = max(each["version"] for each in site.history("c", "handed"))
        assert site.json("fetch", "--state", "c/.fleettune")["version"] >= trained > passed["version"]
        assert json.loads((tmp_path / "c/.fleettune/adapter/release.json").read_text())["sha256"] in passed["weights"]


def test_the_operators_evaluation_set_decides(tmp_path):
    with running_site(tmp_path, SHIPPED) as site:
        task = day(site, 1, shift=0)["cluster"]
        site.write("own/set.jsonl", sums(50, seed=90_000))
        assert "These 50 examples decide" in site.run("evaluation-set", task, "own/set.jsonl")
        good = day(site, 2, shift=0)
        assert good["outcome"] == "released" and good["scores"]["new"]["exact_match"] > 0.9
        assert good["scores"]["base"]["exact_match"] < 0.1 and "On the evaluation set" in site.run("status")
        assert [day(site, night, 3)["outcome"] for night in (3, 5)] == ["held", "held"]
        assert "of the evaluation set" in latest_review(site)["why"]
        held = latest_review(site)
        assert "was held" in site.run("rollback", held["cluster"], held["version"], code=1)
        assert site.run("ask", held["cluster"], QUESTION) == "3 kilos"
