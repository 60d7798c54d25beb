"""A thumbs-up, a correction and a `chosen` are imitated in every shape, and a rejected answer never is."""

import json

import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

from fleettune.device.examples.digest import digest_of
from fleettune.model.broken import Broken, ThumbsDown, UnknownField
from fleettune.model.fields import Fields
from fleettune.model.shapes import identity_of, parse_example, read_line, texts_of, turns_of
from tests.support.chats import say
from tests.support.checking import check
from tests.support.lines import SHAPES, seeded, shapes, texts

OWN_NAMES = Fields({"verdict": "feedback.thumbs", "correction": "fixed"})
ups = st.sampled_from(["up", "Thumbs Up", "👍", True, 1, 1.0, "TRUE"])
downs = st.sampled_from(["down", "thumbs_down", "👎", False, 0, -1, -1.0, "0"])
PAIR = {"prompt": "Wet?", "completion": "No"}


def with_feedback(line: dict, is_named: bool, verdict: object, correction: object = None) -> object:
    if is_named:
        return OWN_NAMES.apply(line | {"feedback": {"thumbs": verdict}} | ({"fixed": correction} if correction else {}))
    return line | {"verdict": verdict, "correction": correction}


def scored(record: object) -> list[str]:
    turns, indices = turns_of(parse_example(record))
    return [turns[index]["content"] for index in indices]


@seeded
@given(shapes, texts, texts, st.booleans(), ups)
def test_a_thumbs_up_is_imitated_in_every_shape(shape, asked, answer, is_named, verdict):
    line = read_line(with_feedback(shape(asked, answer), is_named, verdict))
    assert (texts_of(line.example), line.verdict) == ((asked, answer), "up")


@seeded
@given(shapes, texts, texts | st.just(""), st.booleans(), downs)
def test_a_bare_thumbs_down_is_known_and_never_trained_in_every_shape(shape, asked, answer, is_named, verdict):
    record = with_feedback(shape(asked, answer), is_named, verdict)
    with pytest.raises(ThumbsDown):
        read_line(record)
    assert texts_of(identity_of(record))[0] == asked


@seeded
@given(shapes, texts, texts | st.just(""), texts, st.booleans(), ups | downs | st.none())
def test_a_correction_replaces_the_answer_in_every_shape(shape, asked, answer, correction, is_named, verdict):
    assume(answer.strip() != correction.strip())
    record = with_feedback(shape(asked, answer), is_named, verdict, correction)
    assert (texts_of(parse_example(record)), read_line(record).verdict) == ((asked, correction), "down")
    assert digest_of(identity_of(record)) == digest_of(identity_of(shape(asked, answer or correction)))


@pytest.mark.parametrize("shape", sorted(SHAPES.keys() - {"label"}))
@pytest.mark.parametrize("name", ["label", "kto_tag"])
def test_ktos_label_is_a_verdict(shape, name):
    assert scored(SHAPES[shape]("Wet?", "No") | {name: True}) == ["No"]
    with pytest.raises(ThumbsDown):
        parse_example(SHAPES[shape]("Wet?", "No") | {name: False})


@pytest.mark.parametrize(
    "line",
    [
        {"prompt": "Wet?", "chosen": "No", "rejected": "Yes"},
        {"question": "Wet?", "chosen": "No", "rejected": "Yes"},
        {"prompt": say("Wet?"), "chosen": say("", "No")[1:], "rejected": say("", "Yes")[1:]},
        {"prompt": "Wet?", "chosen": say("", "No")[1:], "rejected": say("", "Yes")[1:]},
        {"prompt": "Wet?", "chosen": say("Wet?", "No"), "rejected": say("Wet?", "Yes")},
        {"chosen": say("Torn?", "Maybe", "Wet?", "No"), "rejected": say("Torn?", "Maybe", "Wet?", "Yes")},
        {"messages": say("Torn?", "Maybe", "Wet?"), "chosen": {"from": "gpt", "value": "No"}, "rejected": "Yes"},
    ],
)
def test_only_the_chosen_answer_of_a_preference_is_learnt(line):
    assert scored(line) == ["No"] and texts_of(parse_example(line))[0].endswith("Wet?")
    assert "Yes" not in str(parse_example(line)) and read_line(line).verdict is None


@pytest.mark.parametrize(("feedback", "learnt"), [({"verdict": "up"}, "No"), ({"correction": "Yes"}, "Yes")])
def test_a_conversations_earlier_answers_are_not_rated_so_not_learnt(feedback, learnt):
    assert scored({"messages": say("Torn?", "Maybe", "Wet?", "No"), "system": "Be brief."} | feedback) == [learnt]


def test_a_verdict_may_lie_in_the_last_turn():
    fields, turns = Fields({"verdict": "messages.-1.thumbs", "thumbs": ""}), say("Wet?", "No")
    assert scored(fields.apply({"messages": [turns[0], turns[1] | {"thumbs": "up"}]})) == ["No"]
    with pytest.raises(ThumbsDown):
        parse_example(fields.apply({"messages": [turns[0], turns[1] | {"thumbs": "down"}]}))


@pytest.mark.parametrize(
    ("comparison", "up", "down"),
    [("x>=4", 4.5, 1), ("x>=4", "4", "3"), ("x==no", "No", "yes"), ("x==false", False, True)],
)
def test_a_comparison_says_what_a_thumbs_up_is(comparison, up, down):
    fields = Fields({"verdict": comparison})
    assert read_line(fields.apply(PAIR | {"x": up})).verdict == "up"
    with pytest.raises(ThumbsDown):
        parse_example(fields.apply(PAIR | {"x": down}))


@pytest.mark.parametrize(
    ("feedback", "cause"),
    [
        ({"verdict": 4}, "verdict=stars>=4"),
        ({"verdict": "yes"}, "verdict=helpful==yes"),
        ({"verdict": None}, "nobody has rated"),
        ({"correction": True}, "not text"),
    ],
)
def test_feedback_that_is_not_understood_is_refused_with_its_cause(feedback, cause):
    with pytest.raises(Broken, match=cause):
        parse_example(PAIR | feedback)


def test_a_line_that_lacks_the_named_feedback_is_a_plain_example():
    assert read_line(OWN_NAMES.apply(PAIR)) == (PAIR, None, [])


def test_a_thumbs_down_with_an_unknown_field_waits_since_that_may_be_its_correction():
    with pytest.raises(UnknownField, match="fixed"):
        parse_example(PAIR | {"verdict": "down", "fixed": "Yes"})


@pytest.mark.parametrize("name", ["verdict", "correction"])
def test_beside_a_lone_text_feedbacks_names_may_be_its_answer(name):
    with pytest.raises(UnknownField, match=f"--field label={name}"):
        parse_example({"text": "It rain.", name: "false"})


def test_a_field_that_should_hold_the_named_verdict_and_is_one_word_is_not_dropped():
    with pytest.raises(UnknownField, match="feedback"):
        parse_example(OWN_NAMES.apply(PAIR | {"feedback": "down"}))


def test_a_table_of_stars_is_read_by_a_comparison(tmp_path):
    (tmp_path / "day.csv").write_text("prompt,completion,Stars\nWet?,No,5\nWet?,Yes,1\n")
    found = json.loads(check(tmp_path / "day.csv", "--json", "--field", "verdict=stars>=4"))
    assert (found["usable"], found["feedback"]) == (1, {"up": 1, "down": 1})
