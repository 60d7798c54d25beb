"""A conversation as tools save it gives the clean one's example, or a message that names the cause."""

import csv
import json

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleettune.device.examples.files import read_file
from fleettune.model.broken import Broken
from fleettune.model.shapes import identity_of, parse_example, turns_of
from tests.support.chats import say
from tests.support.lines import seeded, texts

ARGUMENTS = {"locate": "code", "bay_state": "bay"}
TOOLS = [
    {"type": "function", "function": {"name": name, "parameters": {"properties": {argument: {"type": "string"}}}}}
    for name, argument in ARGUMENTS.items()
]


@st.composite
def conversations(draw) -> dict:
    turns = say(draw(texts))
    for name in draw(st.lists(st.sampled_from(list(ARGUMENTS)), max_size=2)):
        call = {"type": "function", "function": {"name": name, "arguments": {ARGUMENTS[name]: draw(texts)}}}
        turns += [{"role": "assistant", "content": "", "tool_calls": [call]}]
        turns += [{"role": "tool", "content": draw(texts | st.just(""))}]
    answer, tools = [{"role": "assistant", "content": draw(texts)}], TOOLS[: draw(st.integers(1, 2))]
    return {"tools": tools} | draw(
        st.sampled_from([{"messages": turns + answer}, {"prompt": turns, "completion": answer}])
    )


def padded(rows: list) -> list:
    """As Arrow makes one column of them: each mapping gets every other's fields, as null, at any depth."""
    if mappings := [row for row in rows if isinstance(row, dict)]:
        names = dict.fromkeys(name for row in mappings for name in row)
        columns = {name: iter(padded([row.get(name) for row in mappings])) for name in names}
        return [{name: next(columns[name]) for name in names} if isinstance(row, dict) else row for row in rows]
    if lists := [row for row in rows if isinstance(row, list)]:
        items = iter(padded([item for row in lists for item in row]))
        return [[next(items) for _ in row] if isinstance(row, list) else row for row in rows]
    return rows


def in_each_turn(change):
    return lambda line: {name: value if name == "tools" else list(map(change, value)) for name, value in line.items()}


OTHER_ROWS = [{"text": "Wet?", "label": "No"}, {"messages": say("?", "!"), "prompt": say("?"), "completion": say("!")}]
SAVERS = {
    "arrow": lambda line: padded([line, *OTHER_ROWS, {"tools": TOOLS}])[0],
    "json text": lambda line: {name: json.dumps(value) for name, value in line.items()},
    "pandas": lambda line: {name: str(value) for name, value in line.items()},
    "numpy": lambda line: {name: str(np.array(value)) for name, value in line.items()},
    "empty calls": in_each_turn(lambda turn: {"tool_calls": [], "refusal": None, "annotations": []} | turn),
    "null content": in_each_turn(lambda turn: turn | {"content": turn["content"] or None}),
    "one call": in_each_turn(
        lambda turn: turn | {"tool_calls": turn["tool_calls"][0]} if "tool_calls" in turn else turn
    ),
    "one tool": lambda line: line | {"tools": line["tools"][0] if len(line["tools"]) == 1 else line["tools"]},
    "each tool as text": lambda line: line | {"tools": list(map(json.dumps, line["tools"]))},
}


def meaning(record: object) -> tuple:
    """All that a template is given."""
    example = parse_example(record)
    turns, scored = turns_of(example)
    return [{name: value for name, value in turn.items() if value != []} for turn in turns], scored, example["options"]


@pytest.mark.parametrize("saver", SAVERS)
@seeded
@given(line=conversations())
def test_a_conversation_as_a_tool_saves_it_gives_the_clean_ones_example(saver, line):
    assert meaning(SAVERS[saver](line)) == meaning(line)
    assert identity_of(SAVERS[saver](line))


def test_a_table_of_turns_that_pandas_wrote_gives_the_clean_example(tmp_path):
    line = {"prompt": say("It's wet?"), "chosen": say("", "No")[1:], "rejected": say("", "Yes")[1:]}
    with (tmp_path / "day.csv").open("w") as file:
        csv.writer(file).writerows([["", *line], [0, *line.values()]])
    assert [meaning(record) for _, record in read_file(tmp_path / "day.csv")] == [meaning(line)]


def test_an_empty_list_of_calls_does_not_reach_the_template():
    turns, _ = turns_of(parse_example({"messages": [turn | {"tool_calls": []} for turn in say("Wet?", "No")]}))
    assert turns == say("Wet?", "No")


@pytest.mark.parametrize(
    ("schema", "arguments", "trained"),
    [
        ({"type": "integer"}, {"bay": None}, {}),
        ({"type": ["integer", "null"], "default": None}, {"bay": None}, {"bay": None}),
        ({"anyOf": [{"type": "integer"}, {"type": "null"}]}, {"bay": None}, {"bay": None}),
        ({"type": "integer"}, '{"bay": null}', {"bay": None}),
    ],
)
def test_a_null_argument_is_trained_only_if_its_tool_allows_it_or_it_came_as_text(schema, arguments, trained):
    tools = [{"name": "find", "parameters": {"properties": {"bay": schema}}}]
    called = {"role": "assistant", "tool_calls": [{"name": "find", "arguments": arguments}]}
    turns, _, options = meaning({"messages": [*say("Where?"), called], "tools": tools})
    assert (turns[1]["tool_calls"][0]["arguments"], options["tools"]) == (trained, tools)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ({"prompt": "Write a chat.", "completion": str(say("Wet?", "No"))}, "--field instruction=prompt"),
        ({"messages": "[{'role': 'user', 'content': array(['Wet?'])}]"}, "JSON lines"),
        ({"messages": say(None, "No")}, '"content" is null'),
        ({"messages": say("Wet?", None)}, '"content" is null'),
        ({"messages": {"role": ["user", "assistant"], "content": ["Wet?", "No"]}}, "not a list of turns"),
        ({"messages": say("Wet?", "No"), "tools": [4]}, "not a list of JSON objects"),
        ({"text": "Wet?", "label": None}, "label"),
    ],
)
def test_what_cannot_be_restored_is_refused_with_its_cause(line, cause):
    with pytest.raises(Broken, match=cause):
        parse_example(line)


def test_an_answer_that_is_a_list_of_turns_is_learnt_as_text_once_the_user_says_so():
    assert parse_example({"instruction": "Write a chat.", "output": str(say("Wet?"))})["completion"] == str(say("Wet?"))


def test_a_column_with_no_name_must_be_accounted_for_unless_it_is_the_index(tmp_path):
    (tmp_path / "day.csv").write_text(",prompt,,completion\n0,Wet?,,No\n1,Wet?,wrong,Yes\n")
    sound, marked = (record for _, record in read_file(tmp_path / "day.csv"))
    assert parse_example(sound) == {"prompt": "Wet?", "completion": "No"}
    with pytest.raises(Broken, match="--field column_3="):
        parse_example(marked)
