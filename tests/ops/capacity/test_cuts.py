"""`fleettune plan` advises the shallowest cut that every kind of device can run, and at which the servers fit."""

import json

import pytest

from fleettune.model.base import SMALL_MODEL
from fleettune.model.tokens import Encoder
from tests.ops.capacity.test_plan import plan, said

AT_1B = "--model", "1b", "--gpu"
QUICK_DEVICES = *AT_1B, "--device-gflops", 50


def cuts_of(answer: dict) -> list[int]:
    return [each["cut"] for each in answer["cuts"]]


def test_with_enough_servers_the_advice_is_the_first_cut():
    answer = plan(*AT_1B)
    assert answer["advised_cut"] == answer["settings"]["recipe.cut"] == 1
    assert "Use cut 1, the shallowest at which the servers fit the window." in said(*AT_1B)


def test_with_too_few_servers_the_advice_is_the_shallowest_cut_at_which_they_fit():
    cut = plan(*QUICK_DEVICES, "--servers", 6)["advised_cut"]
    before, at = (plan(*QUICK_DEVICES, "--servers", 6, "--cut", each) for each in (cut - 1, cut))
    assert before["limits"]["servers"]["seconds"] > 4 * 3600 >= at["limits"]["servers"]["seconds"]
    assert f"--set 'recipe.cut={cut}'" in said(*QUICK_DEVICES, "--servers", 6)


def test_no_cut_is_advised_if_the_servers_fit_only_where_some_kind_cannot_run():
    answer = plan(*AT_1B, "--servers", 4)
    assert answer["advised_cut"] is None and not answer["settings"]
    assert "At none of them do the servers fit the window. Cut 1 needs 10 " in said(*AT_1B, "--servers", 4)


@pytest.mark.parametrize(
    ("lack", "why"),
    [
        ("memory-mb=250", "lacks the memory"),
        ("gflops=10", "over half of the window"),
        ("mbit-s=0.6", "over half of the window"),
        ("mb-a-night=520", "needs a cap of"),
    ],
)
def test_the_weakest_kind_limits_the_cuts_and_is_told_what_it_lacks(lack, why):
    answer = plan(*QUICK_DEVICES, "--boxes", 100, "--kind", f"van:devices=100,{lack}")
    van, box = (answer["cuts_by_kind"][kind] for kind in ("van", "box"))
    assert 0 < len(van["cuts"]) < len(box["cuts"]) and why in van["why_no_deeper"]
    assert cuts_of(answer) == van["cuts"]


def test_a_cap_that_no_cut_keeps_is_named_with_the_cap_that_would_do():
    tasks = "--task", "labels=40,2", "--task", "chats=64,16"
    words = said(*AT_1B, *tasks, "--kind", "scanner:mb-a-night=200")
    assert "No cut suits every kind" in words and "recipe.cut" not in words
    needed = float(words.split("needs a cap of ")[1].split()[0])
    assert cuts_of(plan(*AT_1B, *tasks, "--kind", f"scanner:mb-a-night={needed}")) == [1]


def test_a_kind_with_no_room_for_any_example_is_an_error():
    assert "At cut 1 a van lacks the memory" in said(*AT_1B, "--kind", "van:devices=3,memory-mb=100")


def test_the_longest_task_decides_and_each_counts_by_its_share():
    labels, chats = ("--task", "labels=20,2"), ("--task", "chats=200,60")
    both = plan(*QUICK_DEVICES, *labels, *chats, "--share", "chats=0.1")
    assert cuts_of(both) == cuts_of(plan(*QUICK_DEVICES, *chats)) != cuts_of(plan(*QUICK_DEVICES, *labels))
    assert both["kinds"]["scanner"]["task"] == "chats"
    pilot = plan("--boxes", 10, "--examples", 100, *labels, *chats, "--share", "chats=0.1")
    assert pilot["tokens"] == pytest.approx(100 * (9 * 22 + 260))


def test_a_sample_gives_its_tasks_lengths_and_the_text_that_its_prompts_share(tmp_path):
    instruction = "Say which of the depots this parcel is for, and nothing else."
    rows = [{"note": f"{instruction} {'very ' * (n % 9)}parcel {n}", "depot": "north" * (1 + n % 3)} for n in range(64)]
    (sample := tmp_path / "notes.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    [task] = plan("--task", f"notes={sample}", "--field", "prompt=note", "--field", "completion=depot")["tasks"]

    encoder = Encoder(SMALL_MODEL)
    encoded = [encoder.encode_example({"prompt": row["note"], "completion": row["depot"]}) for row in rows]
    assert task["prompt"] + task["completion"] == pytest.approx(sum(each.size for each in encoded) / 64)
    assert task["completion"] == pytest.approx(sum(each.answer for each in encoded) / 64)
    assert task["longest"] == max(each.size for each in encoded)
    assert len(instruction.split()) <= task["instruction"] < task["prompt"]


def test_a_box_on_a_fast_link_is_planned_in_full_unless_it_has_a_cap():
    answer = plan(*AT_1B)
    assert answer["settings"]["coordinator.wide_links"] == ["tablet", "box"]
    assert answer["kinds"]["scanner"]["is_light"] and not answer["kinds"]["box"]["is_light"]
    capped = plan(*AT_1B, "--kind", "box:mb-a-night=5000")
    assert capped["settings"]["coordinator.wide_links"] == ["tablet"] and capped["kinds"]["box"]["is_light"]


def test_no_cut_is_offered_at_which_devices_would_run_only_convolutions(tmp_path):
    shape = {"hidden_size": 64, "intermediate_size": 128, "num_attention_heads": 4, "num_key_value_heads": 2}
    layers = ["conv", "conv", "full_attention", "conv", "full_attention"]
    config = {"model_type": "lfm2", "num_hidden_layers": 5, "layer_types": layers, "conv_L_cache": 3}
    (tmp_path / "config.json").write_text(json.dumps(config | shape | {"vocab_size": 512, "eos_token_id": 1}))
    answer = plan("--model", tmp_path, "--boxes", 10)
    assert cuts_of(answer) == [3, 4] and answer["cut"] == answer["advised_cut"] == 3
    assert "at least 3" in said("--model", tmp_path, "--cut", 1)


@pytest.mark.parametrize(
    ("arguments", "remedy"),
    [
        (("--kind", "van"), "write NAME:KEY=NUMBER"),
        (("--kind", "van:gflops=3"), "Say how many devices"),
        (("--boxes", 3, "--kind", "tablet:gflops=3"), "Say how many devices"),
        (("--kind", "van:devices=3,ram=9"), "use devices, examples, memory-mb"),
        (("--kind", "van:devices=2.5"), "whole number"),
        (("--kind", "van:devices=3,mbit-s=nan"), "positive number"),
        (("--kind", "van:devices=3,slow=15"), "such as 0.15"),
        (("--task", "chat"), "write NAME=FILE"),
        (("--task", "chat=missing.jsonl"), "name a file"),
        (("--task", "chat=9,0"), "a token at least"),
        (("--task", "chat=9,2,9"), "shorter than the prompt"),
        (("--task", "chat=9,2", "--task", "chat=8,2"), "given twice"),
        (("--task", "chat=9,2", "--tokens", 9, 2), "leave out --tokens"),
        (("--task", "chat=9,2", "--share", "chta=1"), "no --task does"),
        (("--task", "chat=9,2", "--share", "chat=0.5"), "add up to 1"),
        (("--model", "1b", "--task", f"chat={__file__}"), "only a shape"),
    ],
)
def test_a_kind_or_a_task_that_cannot_be_read_is_refused_with_what_to_do(arguments, remedy):
    assert remedy in said(*arguments)
