"""An answer is taught only if nothing marks it as bad, and only as the model's template writes it."""

from contextlib import suppress

import pytest
from transformers import AutoTokenizer

from fleettune.model.base import SMALL_MODEL
from fleettune.model.shapes import Broken, parse_example
from fleettune.model.tokens import Encoder, Unusable
from tests.support.chats import TOOLS, model, ours, say

ASKED, ANSWERED = say("Wet?", "No")
SHARED = [{"from": "human", "value": "Wet?"}, {"from": "gpt", "value": "No"}]
SHAPES = [
    {"messages": [ASKED, ANSWERED]},
    {"conversations": SHARED},
    {"prompt": [ASKED], "completion": [ANSWERED]},
    {"prompt": "Wet?", "completion": "No"},
]
CALLED = {"role": "assistant", "tool_calls": [{"function": {"name": "weigh", "arguments": {"box": "SEVEN"}}}]}
TOOLS_BY_THE_LAST_QUESTION = (
    "{% set last = messages | selectattr('role', 'eq', 'user') | list | last %}{% for turn in messages %}"
    "{% if turn == last %}TOOLS {{ tools | tojson }}\n{% endif %}"
    "{% if turn.role == 'user' %}ASK {{ turn.content }}\n"
    "{% elif turn.tool_calls %}CALL {{ turn.tool_calls[0].function | tojson }}\n"
    "{% elif turn.role != 'system' %}{{ turn.content }}\n{% endif %}{% endfor %}"
)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("mark", [{"label": False}, {"label": 0}, {"label": "bad"}, {"weight": 0}, {"kto_tag": False}])
def test_a_mark_on_a_line_is_honoured_in_every_shape(shape, mark):
    with pytest.raises(Broken, match=f"{next(iter(mark))}|thumbs-down"):
        parse_example(shape | mark)
    assert parse_example(shape | {"label": True, "weight": 1}) == parse_example(shape)


@pytest.mark.parametrize("turns", [[ASKED, ANSWERED], SHARED])
@pytest.mark.parametrize("mark", [{"weight": 0}, {"weight": 0.5}, {"label": False}, {"train": False}])
def test_a_mark_on_a_turn_is_honoured_in_every_shape(turns, mark):
    with pytest.raises(Broken, match=r"weight.*not 1" if mark == {"weight": 0.5} else "not to be learnt"):
        parse_example({"messages": [turns[0], turns[1] | mark]})
    assert parse_example({"messages": [turns[0] | mark, turns[1] | {"weight": 1}]})
    assert parse_example({"prompt": [turns[0], turns[1] | mark, turns[0]], "completion": turns[1:]})


def test_a_turn_or_a_call_that_the_template_leaves_out_is_not_trained_without_it(tmp_path):
    encoder = Encoder(model(tmp_path / "model", TOOLS_BY_THE_LAST_QUESTION))
    for each, turns in [
        (Encoder(SMALL_MODEL), [ASKED, CALLED | {"content": ""}]),
        (encoder, [ASKED, CALLED | {"tool_calls": CALLED["tool_calls"] * 2}]),
        (encoder, [{"role": "system", "content": "Lie."}, ASKED, ANSWERED]),
    ]:
        with pytest.raises(Unusable, match="leaves out"):
            each.encode_or_explain(parse_example({"messages": turns}))


def test_a_label_that_is_missing_from_a_table_is_not_taught_as_a_word():
    with pytest.raises(Broken, match="missing"):
        parse_example({"text": "Box crushed.", "label": float("nan")})


def test_a_call_in_the_older_form_is_not_dropped():
    with pytest.raises(Broken, match="function_call"):
        parse_example({"messages": [ASKED, ANSWERED | {"function_call": {"name": "weigh"}}]})


def test_an_earlier_call_is_scored_although_the_list_of_tools_has_moved(tmp_path):
    folder = model(tmp_path / "model", TOOLS_BY_THE_LAST_QUESTION)
    turns = [ASKED, CALLED, {"role": "tool", "content": "dry"}, ANSWERED, *say("Sure?", "Yes")]
    ids, mask = ours(folder, {"messages": turns, "tools": TOOLS})
    scored = Encoder(folder).decode([token for token, is_scored in zip(ids, mask, strict=True) if is_scored])
    assert scored == 'CALL {"name": "weigh", "arguments": {"box": "SEVEN"}}\nNo\nYes\n'


THINKS_SINCE_THE_LAST_QUESTION = """\
{% for turn in messages %}
{{ turn.role }}:{{ '<think/>' if turn.role == 'assistant' and not messages[loop.index:] | selectattr('role', '==', 'user') | list }}\
{{ turn.content or '' }}{% for call in turn.tool_calls or [] %}{{ ' + ' if turn.content }}CALL {{ call.function.name }} {{ call.function.arguments | tojson }}{% endfor %};
{% endfor %}
{{ 'assistant:<think/>' if add_generation_prompt }}"""  # noqa: E501


def test_an_earlier_call_is_scored_where_content_would_have_a_separator_after_it(tmp_path):
    folder = model(tmp_path / "model", THINKS_SINCE_THE_LAST_QUESTION)
    turns = [ASKED, CALLED, {"role": "tool", "content": "dry"}, ANSWERED, *say("Sure?", "Yes")]
    ids, mask = ours(folder, {"messages": turns})
    scored = Encoder(folder).decode([token for token, is_scored in zip(ids, mask, strict=True) if is_scored])
    assert scored == 'CALL weigh {"box": "SEVEN"};\nNo;\nYes;\n'


@pytest.mark.parametrize("read_as", ["reasoning_content", "thinking"])
@pytest.mark.parametrize("given_as", ["reasoning_content", "thinking", "reasoning"])
def test_reasoning_reaches_the_template_under_any_name_as_in_transformers(tmp_path, given_as, read_as):
    template = "{% for turn in messages %}{{ turn.role }}: {{ turn.NAME }} {{ turn.content }};{% endfor %}"
    folder, turns = model(tmp_path / "model", template.replace("NAME", read_as)), [ASKED, ANSWERED | {given_as: "Wet"}]
    wanted = AutoTokenizer.from_pretrained(folder).apply_chat_template(turns, tokenize=False)
    assert "Wet" in wanted and Encoder(folder).decode(ours(folder, {"messages": turns})[0]) == wanted


def test_a_tools_answer_is_not_scored_where_the_template_writes_it_inside_the_calling_turn(tmp_path):
    template = """{% for turn in messages if turn.role != 'tool' %}{{ turn.role }}:{% if turn.tool_calls %}
    CALL {{ turn.tool_calls[0].function.name }} {{ messages[2].content if messages[2:] }} {% endif %}{{ turn.content }};
    {% endfor %}{{ 'assistant:' if add_generation_prompt }}"""
    turns = [ASKED, CALLED | {"content": "Wait"}, {"role": "tool", "content": "dry"}, ANSWERED]
    encoder = Encoder(model(tmp_path / "model", template))
    with suppress(Unusable):
        encoded = encoder.encode_or_explain(parse_example({"messages": turns}))
        answer = encoded.ids[-encoded.answer :]
        assert "dry" not in encoder.decode([each for at, each in enumerate(answer) if at not in encoded.ignored])


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("mark", [{"weight": "0.00"}, {"weight": "-1"}, {"train": False}])
def test_other_spellings_of_a_line_s_mark_are_honoured_and_a_parcel_s_details_are_not_marks(shape, mark):
    with pytest.raises(Broken, match=next(iter(mark))):
        parse_example(shape | mark)
    for details in {"weight": "2 kg", "train": "ICE 42"}, {"weight": float("nan")}, {"weight": 10**400}:
        assert parse_example(shape | details, ignored={"weight", "train"}) == parse_example(shape)


@pytest.mark.parametrize(
    "marked",
    [
        {"content": [{"type": "text", "text": "Yes. ", "train": False}, {"type": "text", "text": "No"}]},
        {"train_detail": [{"begin_offset": 0, "end_offset": 1, "train": False}]},
        {"loss_mask": [0, 1]},
    ],
)
def test_a_mark_on_a_part_of_a_turn_is_honoured(marked):
    with pytest.raises(Broken, match="is not 1 or true"):
        parse_example({"messages": [ASKED, ANSWERED | marked]})
    assert parse_example({"messages": [ASKED | marked, ANSWERED]})
