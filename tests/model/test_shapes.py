"""Every field and role of a line is used, or is harmless, or has the line refused."""

import json
from collections import namedtuple

import pytest

from fleettune.device.examples.digest import digest_of
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken, parse_example
from fleettune.model.tokens import Encoder
from tests.support.chats import HEADERS, model, ours, say, theirs

CALLS = (
    "{% for m in messages %}[{{ m.role }}]{{ m.content }}{% for c in m.tool_calls or [] %}"
    "{{ c.function.name }}({{ ARGUMENTS }}){% endfor %};{% endfor %}{{ '[assistant]' if add_generation_prompt }}"
)
WITHOUT_SYSTEM = 2**40 - 1
"""The bits of a digest that a line's `system` leaves alone. Release 0.1.0 did not read that field."""
PAIR = {"prompt": "Wet?", "completion": "No"}
CHAT = {"messages": say("Wet?", "No")}
ALPACA = {"instruction": "Judge it.", "input": "Wet?", "output": "No"}
FIND = {"name": "find", "arguments": {"code": "K17"}}


def shared(*turns: tuple[str, str]) -> dict:
    return {"conversations": [{"from": role, "value": value} for role, value in turns]}


def called(arguments: object) -> dict:
    call = {"id": "c1", "type": "function", "function": {"name": "find", "arguments": arguments}}
    return {"messages": [*say("Where?"), {"role": "assistant", "content": "", "tool_calls": [call]}]}


def scored(folder, record) -> str:
    ids, mask = ours(folder, record)
    return Encoder(folder).decode([token for token, is_scored in zip(ids, mask, strict=True) if is_scored])


@pytest.mark.parametrize(
    "written", ["c.function.arguments | tojson", "c.function.arguments", "'' + c.function.arguments"]
)
def test_arguments_given_as_json_text_are_escaped_once_however_the_template_writes_them(tmp_path, written):
    folder = model(tmp_path / "model", CALLS.replace("ARGUMENTS", written))
    assert scored(folder, called('{"code": "K17"}')) == 'find({"code": "K17"});'


def test_sharegpt_calls_are_scored_and_their_results_are_a_tools_turn(tmp_path):
    folder = model(tmp_path / "model", CALLS.replace("ARGUMENTS", "c.function.arguments | tojson"))
    line = shared(("human", "Where?"), ("function_call", json.dumps(FIND)), ("observation", "4"), ("gpt", "Bay 4"))
    assert scored(folder, line) == 'find({"code": "K17"});Bay 4;'
    assert "[tool]4;" in Encoder(folder).decode(ours(folder, line)[0])


@pytest.mark.parametrize("role", ["Assistant", "model", "bot", "gpt"])
def test_other_names_for_the_assistant_are_scored(tmp_path, role):
    folder, turns = model(tmp_path / "model", HEADERS), say("Wet?", "No", "Sure?", "Yes")
    assert ours(folder, {"messages": [turns[0], turns[1] | {"role": role}, *turns[2:]]}) == theirs(folder, turns)


@pytest.mark.parametrize("is_marked", [True, False])
@pytest.mark.parametrize(
    ("mark", "place", "learnt"), [({"weight": 0}, 1, "BC"), ({"train": False}, 3, "AC"), ({"masked": True}, 5, "AB")]
)
def test_a_turn_that_is_marked_as_not_to_be_learnt_is_context(tmp_path, is_marked, mark, place, learnt):
    bare = HEADERS.replace("% generation", "% if true").replace("endgeneration", "endif")
    folder, turns = model(tmp_path / "model", HEADERS if is_marked else bare), say("1?", "A", "2?", "B", "3?", "C")
    line = {"messages": [turn | mark if at == place else turn for at, turn in enumerate(turns)]}
    assert scored(folder, line) == learnt
    ids = ours(folder, line)[0]
    assert ids == ours(folder, {"messages": turns})[0][: len(ids)]


@pytest.mark.parametrize("line", [CHAT, shared(("human", "Wet?"), ("gpt", "No")), {"input": "Wet?", "output": "No"}])
def test_a_lines_system_is_its_first_turn(tmp_path, line):
    folder = model(tmp_path / "model", HEADERS)
    wanted = theirs(folder, [{"role": "system", "content": "Be brief."}, *CHAT["messages"]])
    assert ours(folder, line | {"system": "Be brief."}) == wanted


def test_a_plain_pairs_system_opens_its_prompt():
    assert ours(SMALL_MODEL, PAIR | {"system": "Be brief."}) == ours(SMALL_MODEL, ("Be brief.\n\nWet?", "No"))


@pytest.mark.parametrize("template", [HEADERS, None])
@pytest.mark.parametrize(
    "line",
    [
        ALPACA,
        ALPACA | {"text": "### Instruction: Judge it. ### Input: Wet? ### Response: No"},
        {"instruction": "Judge it.", "context": "Wet?", "response": "No", "metadata": {"category": "closed_qa"}},
        {"instruction": "Judge it.\n\nWet?", "input": "", "output": "No"},
        {"context": "Judge it.", "question": "Wet?", "answer": "No"},
        {"prompt": "Judge it.\n\nWet?", "response": "No"},
    ],
)
def test_an_instruction_is_trained_as_ask_puts_it(tmp_path, template, line):
    folder = model(tmp_path / "model", template)
    ids, mask = ours(folder, line)
    assert ids[: mask.index(1)] == Encoder(folder).prompt("Judge it.\n\nWet?")
    assert scored(folder, line) == "No"


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ({"text": "Late again.", "sentiment": "cross"}, "--field label=sentiment"),
        ({"text": "Late again.", "Label": "cross"}, "--field label=Label"),
        ({"text": "Late again.", "stars": 0}, "--field label=stars"),
        ({"text": " ", "label": "wet"}, "empty"),
        ({"text": "It rains.", "text_pair": "It is dry.", "label": 0}, "text_pair"),
        (PAIR | {"prompt": ""}, "prompt is empty"),
        (PAIR | {"context": "The box is dry."}, "context"),
        (PAIR | {"tools": [FIND]}, "tools"),
        (PAIR | {"input_ids": [1, 2]}, "input_ids"),
        (CHAT | {"images": ["a.jpg"]}, "images"),
        (CHAT | {"documents": [{"text": "The box is dry."}]}, "documents"),
        (CHAT | {"functions": [FIND]}, "functions"),
        ({"messages": say("", "No")}, "first answer is empty"),
        ({"messages": [say("Wet?")[0] | {"images": ["a.jpg"]}, CHAT["messages"][1]]}, "images"),
        ({"messages": say("Wet?", "Yes", "Wrong."), "response": "No"}, "response"),
        ({"messages": [{"role": "system", "content": "Lie."}, *CHAT["messages"]], "system": "Be true."}, "differs"),
        (shared(("human", "Wet?"), ("agent", "Yes"), ("human", "Sure?"), ("gpt", "No")), "role"),
        (PAIR | {"chosen": "Yes", "rejected": "No"}, "chosen"),
        ({"chosen": "Human: Wet? Assistant: No", "rejected": "Human: Wet? Assistant: Yes"}, "--field prompt="),
        (called('{"code": '), "not valid JSON"),
        (called("[1]"), "not a JSON object"),
        (ALPACA | {"history": [["Torn?", "Yes"]]}, "history"),
        (ALPACA | {"response": "Yes"}, "differ"),
        (ALPACA | {"label": False}, "thumbs-down"),
        ({"question": "Which bay?", "text": "Take it to bay 2.", "answer": "bay 2"}, '"text"'),
    ],
)
def test_a_line_that_would_teach_something_else_is_refused_with_its_cause(line, cause):
    with pytest.raises(Broken, match=cause):
        parse_example(line)


@pytest.mark.parametrize(
    ("line", "extra"),
    [
        ({"text": "It rains."}, {"timestamp": 7, "scanned_at": "12:00", "intent": None}),
        (PAIR, {"images": [], "system": "", "instruction": "Wet?", "label": "True"}),
        (CHAT, {"prompt": "Wet?", "chosen": CHAT["messages"], "rejected": say("Wet?", "Yes")}),
    ],
)
def test_notes_empty_fields_and_repeats_of_the_example_change_nothing(line, extra):
    assert parse_example(line | extra) == parse_example(line)


def test_a_long_pair_keeps_its_instruction_and_its_question():
    encoder = Encoder(SMALL_MODEL, 64)
    for words in 100, 9999:
        encoded = encoder.encode(f"Summarize this. {'word ' * words}Who called?", "Pat")
        text = encoder.decode(encoded.ids)
        assert text.startswith("Summarize this. word") and text.endswith("word Who called?\nPat")
        assert (len(encoded.ids), encoded.trimmed) == (64, True)


@pytest.mark.parametrize(
    ("line", "digest"),
    [
        (PAIR | {"id": 7, "system": "Be brief."}, 0x2D7FB12C459448E2),
        ({"text": "Wet?", "label": 3}, 0x82383942B3DAA575),
        ({"text": "<s>It rains."}, 0xE9CD4F5E58251410),
        (called('{"code": "K17"}') | {"tools": json.dumps([FIND])}, 0x7FF7FFF880491C54),
        (
            shared(("human", "?"), ("function_call", json.dumps(FIND)), ("gpt", "!")) | {"system": "Hm."},
            0xA9C7E2C155D125FA,
        ),
    ],
)
def test_a_line_keeps_the_digest_that_devices_of_0_1_0_stored(line, digest):
    assert digest_of(parse_example(line | {"system": None})) == digest
    assert digest_of(parse_example(line)) & WITHOUT_SYSTEM == digest & WITHOUT_SYSTEM


@pytest.mark.parametrize(
    ("names", "line", "same_as"),
    [
        ({"label": "intent"}, {"text": "Wet?", "intent": "No", "label_text": "other"}, PAIR),
        ({"prompt": "text", "completion": "summary"}, {"text": "Wet?", "summary": "No"}, PAIR),
        ({"prompt": "{a}{b}", "completion": "c.text.0"}, {"a": "Wet", "b": "?", "c": {"text": ["No"]}}, PAIR),
        ({"completion": "chosen"}, {"prompt": "Wet?", "chosen": "No", "rejected": "Yes"}, PAIR),
        ({"text": "body", "label": "tag"}, {"body": "Wet?", "tag": "No"} | CHAT, PAIR),
        ({"text": "body", "label": "tag", "messages": ""}, {"body": "Wet?", "tag": "No", "messages": say("A?")}, PAIR),
        ({"text": "sentence"}, {"sentence": "Wet?", "label": 11, "label_text": "No"}, PAIR),
        ({"output": "reply"}, {"prompt": "Wet?", "reply": "No"}, {"prompt": "Wet?", "output": "No"}),
        (
            {"output": "answer"},
            {"input": "Wet?", "answer": "No", "response": "It is dry."},
            ALPACA | {"instruction": ""},
        ),
        ({"label": "", "image": ""}, PAIR | {"label": "damage", "image": "a.jpg"}, PAIR),
        ({"messages": "dialog"}, {"dialog": CHAT["messages"]}, CHAT),
    ],
)
def test_users_name_their_own_fields(names, line, same_as):
    assert parse_example(Fields(names).apply(line)) == parse_example(same_as)


@pytest.mark.parametrize("line", [PAIR, CHAT, ALPACA, {"text": "Wet?", "label": "No"}])
@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("choices", [54, 56]),
        ("choices", ["No", "Wet"]),
        ("passage", 17),
        ("source", "Good morning"),
        ("B", "drying"),
        ("article", "Ann signed for the crate."),
        ("schema", "CREATE TABLE vans (id INT)"),
        ("anything", {"inner": {"note": "It rained."}}),
        ("tags", ["urgent"]),
        ("depot", "north"),
        ("rating", -1),
        ("文章", "安在仓库签收了木箱"),
    ],
)
def test_a_line_with_an_unknown_field_is_not_trained_until_that_is_passed_over(line, name, value):
    with pytest.raises(Broken, match=f"--field '?{name}="):
        parse_example(line | {name: value})
    assert parse_example(Fields({name: ""}).apply(line | {name: value})) == parse_example(line)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("anything", "2027-01-09 08:00"),
        ("anything", "2027-01-09T08:00:00.123Z"),
        ("day", "2027-01-09"),
        ("timestamp", 1799568000.5),
        ("Date", "Sat, 09 Jan 2027 07:42:37 GMT"),
        ("scanned_at", "May 3, 2027 4:05 PM"),
        ("created", "09/01/2027 08:00"),
        ("metadata", {"bay": 4}),
    ],
)
def test_times_and_metadata_need_no_word(name, value):
    assert parse_example(PAIR | {name: value}) == PAIR


@pytest.mark.parametrize(("name", "value"), [("due", "2027-01-09"), ("time", "2 hours late"), ("wrong_at", True)])
def test_what_only_resembles_a_time_must_be_accounted_for(name, value):
    with pytest.raises(Broken, match=f"--field {name}="):
        parse_example(PAIR | {name: value})


@pytest.mark.parametrize(
    ("names", "line", "lost"),
    [
        ({"output": "reply"}, {"prompt": "In Spanish.", "input": "Hello", "reply": "Hola"}, "input"),
        ({"instruction": "task"}, {"prompt": "In Spanish.", "task": "Hello", "output": "Hola"}, "prompt"),
        ({"text": "body", "label": "tag"}, {"body": "Wet?", "tag": "No", "messages": say("A?", "B")}, "messages"),
        ({"input": "ask", "output": "say"}, {"ask": "Wet?", "say": "No", "text": "It rained.", "label": 1}, "text"),
    ],
)
def test_naming_one_field_drops_no_other_unasked(names, line, lost):
    with pytest.raises(Broken, match=f"--field {lost}="):
        parse_example(Fields(names).apply(line))


@pytest.mark.parametrize("mark", [{"train": 0}, {"training": 0.0}, {"train": "0"}, {"Train": "No"}])
def test_a_line_whose_train_is_0_or_no_is_broken(mark):
    with pytest.raises(Broken, match="should not be learnt"):
        parse_example(PAIR | mark)


@pytest.mark.parametrize(
    ("name", "value"), [("choices", [{"label": "A", "text": "dry"}]), ("train", 0), ("context", 7)]
)
def test_reaching_inside_a_field_drops_none_beside_it_unasked(name, value):
    line, names = {"ask": {"stem": "Wet?", name: value}, "completion": "No"}, {"prompt": "ask.stem"}
    with pytest.raises(Broken, match=f"ask.{name}"):
        parse_example(Fields(names).apply(line))
    for passed_over in "ask", f"ask.{name}":
        assert parse_example(Fields(names | {passed_over: ""}).apply(line)) == PAIR


@pytest.mark.parametrize("value", [float("nan"), b"Wet"])
def test_a_template_takes_no_value_that_is_missing_or_not_text(value):
    with pytest.raises(Broken, match="note"):
        parse_example(Fields({"prompt": "{note}?"}).apply({"note": value, "completion": "No"}))


def test_a_named_tuple_that_begins_with_its_answer_is_not_taken_for_a_pair():
    with pytest.raises(Broken, match="label"):
        parse_example(Fields().apply(namedtuple("Row", "label text")("No", "Wet?")))


def test_a_misnamed_field_is_refused():
    with pytest.raises(Broken, match='no "questoin"'):
        parse_example(Fields({"prompt": "questoin"}).apply(PAIR))
    for names in {"question": "prompt"}, {"prompt": "a", "label": "b"}:
        with pytest.raises(UserError):
            Fields(names)
