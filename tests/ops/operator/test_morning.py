"""The morning after, through the real commands."""

import json

import pytest
import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoTokenizer

from tests.support.servers import sums
from tests.support.site import Site, running_site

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
            site.json("fetch", "--state", "a/.fleettune"),
        )
        assert (site.folder / "out/adapter.gguf").read_bytes().startswith(b"GGUF")
        assert (fetched["cluster"], fetched["version"]) == ("weights", exported["version"])
        assert site.metric("coordinator-1", "fleettune_released_version", cluster="weights") == exported["version"]
    files = [tmp_path / folder / "adapter_model.safetensors" for folder in ("out", fetched["folder"])]
    assert files[0].read_bytes() == files[1].read_bytes()
    model = AutoPeftModelForCausalLM.from_pretrained(tmp_path / "out")
    tokenizer = AutoTokenizer.from_pretrained(model.name_or_path)
    ids = torch.tensor([tokenizer(QUESTION + "\n", add_special_tokens=False).input_ids])
    answer = model.generate(input_ids=ids, max_new_tokens=8)[0, ids.shape[1] :]
    assert tokenizer.decode(answer, skip_special_tokens=True) == "3 kilos"


def day(site: Site, night: int, shift: int) -> dict:
    """Each device gathers examples with every weight out by `shift`. Returns the night's review."""
    count = 500 if night < 6 else 2000  # the rate falls from night to night, and the last two must be learnt well
    for index, name in enumerate("ab"):
        pairs = sums(count, seed=1000 * night + 500 * index)
        site.write(f"{name}/{night}.jsonl", [(q, f"{(int(a[0]) + shift) % 7} kilos") for q, a in pairs])
        if night == 1:
            site.device(name, "--kind", {"a": "scanner", "b": "box"}[name])
    assert site.json("open", "--wait")["examples"] == 2 * (count - 8)
    home = site.json("status", "--device", "a")["cluster"]  # new labels may have founded a new one
    return next(cluster["review"] for cluster in site.json("status")["clusters"] if cluster["name"] == home)


def test_wrong_labels_are_held_and_a_lasting_change_is_not(tmp_path):
    with running_site(tmp_path, "coordinator.held_back=8", "coordinator.changed_after_nights=3") as site:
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
        assert site.json("export", task, "out")["version"] == good["version"]
        assert site.json("fetch", "--state", "a/.fleettune")["version"] == good["version"]
        assert site.run("ask", task, QUESTION) == "3 kilos"

        reviews = [day(site, night, shift) for night, shift in enumerate((0, 3, 3, 3), 3)]
        assert [review["outcome"] for review in reviews] == ["released", "held", "held", "changed"]
        assert site.json("export", reviews[-1]["cluster"], "changed")["version"] == reviews[-1]["version"]

        back = day(site, 7, shift=5)
        assert back["outcome"] == "held"
        assert site.json("release", back["cluster"])["version"] == back["version"]
        assert site.json("fetch", "--state", "a/.fleettune")["version"] == back["version"]
        assert "waits to be released" in site.run("release", back["cluster"], code=1)
