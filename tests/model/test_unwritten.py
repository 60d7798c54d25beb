"""Nothing that a line says is dropped unasked by a chat template or by `--field`, and nothing is added to it."""

import datetime
import json
from collections import namedtuple

import numpy as np
import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken, parse_example
from tests.support.checking import USER, jsonl

ANSWER = {"role": "assistant", "content": "No."}
TOOL = {"type": "function", "function": {"name": "weigh", "description": "Weighs a parcel", "parameters": {}}}


def checked(folder, record, *options):
    (path := folder / "chat.jsonl").write_bytes(jsonl(record))
    result = CliRunner().invoke(main, ["check", str(path), "--json", "--show", "1", *options], catch_exceptions=False)
    return result.exit_code, json.loads(result.stdout)


@pytest.mark.parametrize("ending", ["<|endoftext|>", "<|endoftext|>\n"])
def test_an_answer_that_spells_its_end_token_has_it_once(tmp_path, ending):
    _, spelt = checked(tmp_path, {"messages": 2 * [USER, ANSWER | {"content": "No." + ending}]})
    _, plain = checked(tmp_path, {"messages": 2 * [USER, ANSWER]})
    assert spelt["shown"] == plain["shown"] and str(plain["shown"]).count("<|endoftext|>") == 2


@pytest.mark.parametrize("name", ["tools", "reasoning_content", "thinking", "reasoning"])
def test_a_line_whose_tools_or_reasoning_the_template_leaves_out_is_skipped_until_they_are_passed_over(tmp_path, name):
    plain = {"messages": [USER, ANSWER]}
    record = plain | ({"tools": [TOOL]} if name == "tools" else {"messages": [USER, ANSWER | {name: "No"}]})
    code, report = checked(tmp_path, record)
    assert code == 1 and f"--field {name}=" in str(report)
    code, report = checked(tmp_path, record, "--field", f"{name}=")
    assert code == 0 and report["shown"] == checked(tmp_path, plain)[1]["shown"]


def test_tools_that_the_system_turn_spells_out_are_not_lost(tmp_path):
    system = {"role": "system", "content": f"You may call {json.dumps(TOOL)}"}
    assert checked(tmp_path, {"messages": [system, USER, ANSWER], "tools": [TOOL]})[0] == 0


def test_the_reasoning_of_a_turn_that_is_only_context_need_not_be_written(tmp_path):
    context = ANSWER | {"reasoning": "It was indoors.", "weight": 0}
    assert checked(tmp_path, {"messages": [USER, context, USER, ANSWER]})[0] == 0


def filled(value):
    record = Fields({"prompt": "Is it {x}", "completion": "a"}).apply({"x": value, "a": "No."})
    return parse_example(record)["prompt"].removeprefix("Is it ")


@pytest.mark.parametrize("value", [np.float32("nan"), object(), [b"x"], {"kg": float("nan")}, {1, 2}])
def test_a_template_is_not_filled_with_what_has_no_spelling_as_text(value):
    with pytest.raises(Broken, match="not text"):
        filled(value)


@pytest.mark.parametrize(
    ("value", "text"),
    [(np.array(["a", "b"], object), '["a", "b"]'), (np.int64(3), "3"), (datetime.date(2026, 1, 2), '"2026-01-02"')],
)
def test_a_template_takes_numpys_values_as_pythons(value, text):
    assert filled(value) == text


@pytest.mark.parametrize(
    ("questions", "lost"),
    [
        ([{"stem": "Which?", "choices": ["a", "b"]}], "q.0.choices"),
        ([{"stem": "Which?"}, {"stem": "And why so?"}], "q.1"),
    ],
)
def test_what_lies_beside_a_prompt_inside_a_list_is_not_dropped(questions, lost):
    record, names = {"q": questions, "a": "B"}, {"prompt": "q.0.stem", "completion": "a"}
    with pytest.raises(Broken, match=f"--field {lost}="):
        parse_example(Fields(names).apply(record))
    assert Fields(names | {lost: ""}).example_in(record) == {"prompt": "Which?", "completion": "B"}


def test_a_named_tuple_that_begins_with_its_answer_is_refused_in_any_case():
    assert Fields().example_in(namedtuple("Row", "Label Text")("claims", "Box crushed.")) is None
