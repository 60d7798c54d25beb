"""`fleettune workload` writes what was asked for, the same on every machine."""

import csv
import json
from collections import Counter
from pathlib import Path
from random import Random

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.lab.workloads import kestrel, text, writer
from fleettune.model.base import SMALL_MODEL
from fleettune.model.tokens import Encoder


def write(folder, options):
    result = CliRunner().invoke(main, ["workload", str(folder), "--heldout", "20", *options.split()])
    assert result.exit_code == 0, result.output
    return folder


def files(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def table(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def test_shards_written_in_parallel_add_up_to_the_whole(tmp_path, monkeypatch):
    options = "--devices 30 --examples 20 --nights 2 --seed 4"
    whole = files(write(tmp_path / "whole", options))
    monkeypatch.setattr(writer, "EXAMPLES_WORTH_A_PROCESS", 10)
    shards = [files(write(tmp_path / f"shard{index}", f"{options} --shard {index}/2")) for index in range(2)]
    assert shards[0] | shards[1] == whole
    assert Path("data/k00003/night-2.jsonl") in shards[1].keys() - shards[0].keys()
    assert shards[0][Path("devices.csv")] == whole[Path("devices.csv")]


def test_a_device_depends_on_the_seed_and_not_on_the_size_of_the_fleet(tmp_path):
    small, large, other = (
        files(write(tmp_path / str(index), options) / "data" / "k00002")
        for index, options in enumerate(("--devices 3", "--devices 9", "--devices 3 --seed 1"))
    )
    assert small == large != other


def test_the_fleet_has_the_shares_asked_for(tmp_path):
    options = (
        "--easy --devices 1000 --examples 2 --tasks damage=97,repair=3 --behaviours nan=0.1 --silent 0.2 --no-links"
    )
    devices, truth = table(write(tmp_path / "w", options) / "devices.csv"), table(tmp_path / "w" / "truth.csv")
    assert Counter(row["kind"] for row in devices) == pytest.approx({"scanner": 750, "tablet": 200, "box": 50}, abs=5)
    assert Counter(row["first_task"] for row in truth) == pytest.approx({"damage": 970, "repair": 30}, abs=5)
    assert Counter(row["kind"] for row in devices if row["slowdown"] == "10") == pytest.approx({"scanner": 112}, abs=10)
    assert Counter(row["kind"] for row in devices if row["silent_at"]) == pytest.approx({"scanner": 150}, abs=10)
    assert sum(row["behaviour"] == "nan" for row in devices) == pytest.approx(100, abs=5)
    assert {row["rtt_ms"] for row in devices} == {row["mbit_s"] for row in devices} == {"0"}


def test_a_drifting_device_changes_task_once_as_the_truth_says(tmp_path):
    options = "--easy --devices 10 --nights 3 --tasks chat --drift 0.5 --drift-to booking --drift-night 2 --broken 0"
    folder, changes = write(tmp_path / "w", options), Counter()
    for row in table(folder / "truth.csv"):
        lines = (folder / "data" / row["id"] / f"night-{row['night']}.jsonl").read_text().splitlines()
        tasks = ["booking" if " / " in json.loads(line)["completion"] else "chat" for line in lines]
        assert (tasks[0], tasks[-1]) == (row["first_task"], row["last_task"])
        assert tasks == sorted(tasks, reverse=True)
        changes[row["night"], tasks[0], tasks[-1]] += 1
    assert changes["1", "chat", "chat"] == 10
    assert changes["2", "chat", "booking"] == changes["3", "booking", "booking"] == pytest.approx(5, abs=1)
    assert (folder / "heldout" / "booking.jsonl").exists()


def test_some_files_are_empty_or_broken_and_the_rest_hold_a_canary(tmp_path):
    folder = write(tmp_path / "w", "--devices 40 --examples 10 --broken 0.5")
    canaries, contents = (folder / "canaries.txt").read_bytes().split(), list(files(folder / "data").values())
    assert contents.count(b"") == pytest.approx(4, abs=2)
    assert sum(b"\xff" in content for content in contents) == pytest.approx(18, abs=4)
    assert all(any(canary in content for canary in canaries) for content in contents if content)


def examples_in(folder, pattern="data/*/*.jsonl"):
    lines = (line for path in sorted(folder.glob(pattern)) for line in path.read_text().splitlines())
    return [tuple(json.loads(line).values()) for line in lines if '"zq' not in line and " zq" not in line]


def test_a_long_tail_has_a_common_head_and_no_end_and_depots_differ_unless_there_is_one(tmp_path):
    def customers(depots):
        options = f"--devices 2 --examples 8000 --tasks damage --broken 0 --depots {depots}"
        folder = write(tmp_path / str(depots), options)
        rules = {}
        for prompt, completion in examples_in(folder):
            rule = completion.partition(", ")[2]
            assert rules.setdefault(prompt.splitlines()[1], rule) == rule
        return [
            Counter(prompt.splitlines()[1] for prompt, _ in examples_in(home, "*")) for home in folder.glob("data/*")
        ]

    def shared_favourites(first, second):
        return len(dict(first.most_common(10)).keys() & dict(second.most_common(10)).keys())

    first, second = customers(depots=1)
    assert first.most_common(1)[0][1] > 0.005 * first.total()
    assert list(first.values()).count(1) > 0.4 * first.total()
    assert shared_favourites(first, second) > 5 > shared_favourites(*customers(depots=12))


def test_an_instruction_begins_every_prompt_and_a_long_one_is_half_of_an_example(tmp_path):
    def tokens(instruction):
        examples = examples_in(write(tmp_path / instruction, f"--devices 1 --instruction {instruction}"), "heldout/*")
        return sum(len(Encoder(SMALL_MODEL).encode(*example).ids) for example in examples) / len(examples)

    none, short, long = map(tokens, ("none", "short", "long"))
    assert none < short < 36
    assert 1 - none / long == pytest.approx(0.5, abs=0.05)
    assert len({prompt.splitlines()[0] for prompt, _ in examples_in(tmp_path / "short", "heldout/*")}) == 3


def test_source_lines_are_dealt_once_and_held_out_by_file(tmp_path):
    (source := tmp_path / "source").mkdir()
    for file in range(100):
        (source / f"{file}.py").write_text("".join(f"  file{file} = {line}\n\n" for line in range(60)))
    options = (
        f"--code --code-folder {source} --tasks python --devices 20 --examples 50 --nights 2 --depots 2 --broken 0"
    )
    folder = write(tmp_path / "w", options)
    dealt, heldout = examples_in(folder), examples_in(folder, "heldout/*")
    assert len(set(dealt)) == len(dealt) > 1500
    assert len(heldout) == 20
    assert {prompt.split()[0] for prompt, _ in heldout}.isdisjoint(prompt.split()[0] for prompt, _ in dealt)
    assert all(int(completion.split()[2]) == int(prompt.split()[2]) + 1 for prompt, completion in dealt)


def test_the_twin_has_the_same_prompts_and_answers_but_pairs_them_otherwise():
    one, twin = (kestrel.load(name, 0, 3).examples(Random(0), 1, 500) for name in ("damage", "damage-twin"))
    assert all(a[0] == b[0] and a[1] != b[1] for a, b in zip(one, twin, strict=True))
    assert {answer for _, answer in one} == {answer for _, answer in twin}


def test_depots_favour_topics_and_never_see_what_is_held_out():
    task = text.CorpusTask([(str(n % 20), (f"text {n}", str(n % 20))) for n in range(2000)], seed=0, depots=2)
    first, second = (task.examples(Random(0), depot, 5000) for depot in range(2))
    favourites = [dict(Counter(topic for _, topic in examples).most_common(2)) for examples in (first, second)]
    assert favourites[0].keys() != favourites[1].keys()
    assert sum(favourites[0].values()) > 2500
    heldout = set(task.heldout(Random(0), 100))
    assert len(heldout) == 100
    assert heldout.isdisjoint(first + second)


@pytest.mark.parametrize(
    ("options", "advice"),
    [
        ("--tasks parcels", "choose from damage"),
        ("--tasks damage=lots", "NAME=SHARE"),
        ("--text --drift-to chat", "choose from genus"),
        ("--behaviours nan=5", "fraction"),
        ("--easy --instruction long", "leave out --instruction"),
        ("--shard 2/2", "I/N"),
    ],
)
def test_a_wrong_option_gets_one_line_and_writes_nothing(tmp_path, options, advice):
    result = CliRunner().invoke(main, ["workload", str(tmp_path / "w"), *options.split()])
    assert result.exit_code == 1
    (line,) = result.output.splitlines()
    assert advice in line
    assert not (tmp_path / "w").exists()


def test_a_folder_in_use_is_left_alone(tmp_path):
    (tmp_path / "devices.csv").write_text("mine")
    assert CliRunner().invoke(main, ["workload", str(tmp_path)]).exit_code == 1
    assert files(tmp_path) == {Path("devices.csv"): b"mine"}
