"""A line with a field that is not accounted for is not trained, and the advice that it gets works."""

import re
import shlex

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleettune.device.examples.digest import digest_of
from fleettune.model.broken import UnknownField
from fleettune.model.fields import Fields
from fleettune.model.shapes import identity_of, parse_example, turns_of
from tests.support.chats import say
from tests.support.lines import SHAPES, seeded, shapes, texts, values

names = st.sampled_from(["thumbs", "rating", "reward", "corrected_label", "passage", "images", "B", "my note", "文章"])
PAIR = {"prompt": "Wet?", "completion": "No"}


def advised(why: UnknownField) -> Fields:
    options = shlex.split(re.search(r"pass over with (.*?)(;|\)$)", str(why))[1])
    return Fields({option.removesuffix("="): "" for option in options[1::2]})


def assert_waits_until_passed_over(line: dict, clean: dict, name: str) -> None:
    with pytest.raises(UnknownField) as caught:
        parse_example(line)
    assert caught.value.names == [name]
    assert parse_example(advised(caught.value).apply(line)) == parse_example(clean)
    assert Fields().ignoring([name]).read(line).example == parse_example(clean)
    assert digest_of(identity_of(line)) == digest_of(identity_of(clean))


@seeded
@given(shapes | st.just(lambda asked, _: {"text": asked}), texts, texts, names, values)
def test_a_line_with_any_unknown_field_waits_until_that_is_passed_over(shape, asked, answer, name, value):
    assert_waits_until_passed_over(shape(asked, answer) | {name: value}, shape(asked, answer), name)


@seeded
@given(st.sampled_from(["messages", "turns", "sharegpt"]), st.integers(0, 1), names | st.just("context"), values)
def test_a_line_with_any_unknown_field_in_a_turn_waits_until_that_is_passed_over(shape, place, name, value):
    line = SHAPES[shape]("Wet?", "No")
    [turn for turns in line.values() for turn in turns][place][name] = value
    assert_waits_until_passed_over(line, SHAPES[shape]("Wet?", "No"), name)


@seeded
@given(names, values)
def test_a_line_with_any_unknown_field_in_a_part_of_a_text_waits_until_that_is_passed_over(name, value):
    line = {"messages": say([{"type": "text", "text": "Wet?", name: value}], "No")}
    assert_waits_until_passed_over(line, {"messages": say("Wet?", "No")}, name)


@pytest.mark.parametrize("mark", [{"trainable": False}, {"step_loss_mask": 0}, {"weight": 0}])
def test_a_turn_that_is_marked_as_not_trainable_is_not_scored_whatever_is_passed_over(mark):
    turns = say("Wet?", "Yes", "Look again.", "No")
    line = {"messages": [turns[0], turns[1] | mark, *turns[2:]]}
    assert turns_of(parse_example(line))[1] == [3]
    assert turns_of(parse_example(Fields({"weight": ""}).apply(line), ignored={"weight"}))[1] == [3]


def test_the_fleets_setting_takes_nothing_out_of_the_example_itself():
    line = {"context": "It rained.", "question": "Wet?", "answer": "Yes"}
    assert parse_example(line, ignored={"context"}) == parse_example(line)
    assert parse_example({"text": "Wet?", "label": "No"}, ignored={"label"}) == PAIR


def test_what_lies_beside_a_named_answer_must_be_accounted_for():
    line, names = {"prompt": "Wet?", "reply": {"text": "No", "thumbs": "down"}}, {"completion": "reply.text"}
    with pytest.raises(UnknownField, match=r"reply\.thumbs"):
        parse_example(Fields(names).apply(line))
    assert parse_example(Fields(names).apply(line), ignored={"reply"}) == PAIR


def test_another_answer_is_no_repeat_though_the_prompt_has_its_words():
    with pytest.raises(UnknownField, match="response"):
        parse_example({"messages": say("Yes or No?", "Yes"), "response": "No"})


def test_a_devices_template_reaches_a_queued_line_that_waits_for_its_context_and_no_other():
    fields = Fields({"prompt": "{context} {prompt}"})
    assert fields.read(PAIR | {"context": "It rained."}, is_queued=True).example["prompt"] == "It rained. Wet?"
    assert fields.read(PAIR, is_queued=True).example == PAIR
