"""Feedback and unknown fields, from a device's files to `status`, the report and the weights."""

import json

from tests.support.checking import jsonl
from tests.support.servers import sums
from tests.support.site import running_site, until


def lines(count: int, seed: int, **more: str) -> list[dict]:
    return [{"prompt": prompt, "completion": answer} | more for prompt, answer in sums(count, seed=seed)]


def test_thumbs_are_reported_by_night_and_a_night_of_only_thumbs_down_changes_no_weight(tmp_path):
    first = [*lines(24, 1, thumbs="up"), *lines(8, 2, thumbs="down", fixed="0"), *lines(8, 3, thumbs="down")]
    (tmp_path / "a").mkdir()
    (tmp_path / "a/1.jsonl").write_bytes(jsonl(*first))
    with running_site(tmp_path, "on_night=echo", discovers=False) as site:
        corrected = [(prompt, "0") for prompt, _ in sums(2, seed=20)]  # a label that the file lacked would wait
        site.write("sample/sums.jsonl", [*sums(20), *corrected])
        site.run("task", "sums", "sample/sums.jsonl")
        site.device("a", "--field", "verdict=thumbs", "--field", "correction=fixed")
        assert site.json("open", "--wait")["examples"] == 32
        site.run("export", "sums", "before")
        (tmp_path / "a/2.jsonl").write_bytes(jsonl(*lines(30, 4, thumbs="down")))
        assert site.json("open", "--wait")["examples"] == 0
        site.run("export", "sums", "after")
        said, status = site.run("status"), site.json("status")
        report = tmp_path / "servers/coordinator-1/reports/night-1/report.json"
        until(lambda: (report.parents[1] / "last-night.txt").read_text() == "2")
    weights = [(tmp_path / each / "adapter_model.safetensors").read_bytes() for each in ("before", "after")]
    assert weights[0] == weights[1] and not status["data_problems"]
    assert "Thumbs-down for sums, corrections included: 40% of 40 in round 1, 100% of 30 in round 2." in said
    night = json.loads(report.read_text())["nights"][0]
    assert night["feedback"] == {"sums": {"up": 24, "corrected": 8, "down": 8, "share_down": 0.4}}
    assert "40" in report.with_suffix(".html").read_text().partition("Thumbs-down")[2][:400]


def test_one_setting_has_the_lines_that_wait_in_files_the_inbox_and_the_queue_trained(tmp_path):
    for seed, name in enumerate(["a/day.jsonl", "inbox/day.jsonl", "day.jsonl"]):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(jsonl(*lines(10, seed, depot="north")))
    with running_site(tmp_path) as site:
        site.device("a", "--inbox", "inbox")
        site.run("add", "day.jsonl", "--state", "a/.fleettune")
        assert site.json("open", "--wait")["examples"] == 0
        said = site.run("status")
        assert "30 examples waiting" in said and 'add ["depot"] to ignore_fields' in said
        site.run("check", "day.jsonl", code=1)
        site.edit("ignore_fields = []", 'ignore_fields = ["depot"]')
        site.run("check", "day.jsonl")
        site.run("restart", "coordinator")
        assert site.json("open", "--wait")["examples"] == 30
        assert not site.json("status")["data_problems"]


def test_a_run_of_corrections_to_a_new_label_waits_until_the_task_is_declared_with_it(tmp_path):
    (tmp_path / "a").mkdir()
    (tmp_path / "a/1.jsonl").write_bytes(jsonl(*lines(24, 1), *lines(8, 2, verdict="down", correction="0")))
    with running_site(tmp_path, discovers=False) as site:
        site.write("sample/sums.jsonl", 20)
        site.run("task", "sums", "sample/sums.jsonl")
        site.device("a")
        assert site.json("open", "--wait")["examples"] == 24
        assert "What is the task of the 8 examples" in site.run("status")
        site.write("sample/sums.jsonl", [(prompt, "0") for prompt, _ in sums(2, seed=20)])
        site.run("task", "sums", "sample/sums.jsonl")
        assert site.json("open", "--wait")["examples"] == 8
