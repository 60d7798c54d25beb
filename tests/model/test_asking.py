"""A model is asked as it was trained, and its answer is read without what its template puts before it."""

import shutil

import pytest
from transformers import AutoTokenizer

from fleettune.coordinator.releases.metrics import Examination
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.marking import Mark, Marker, finished
from fleettune.model.shapes import parse_example
from fleettune.model.tokens import Encoder
from tests.support.chats import model, say

TURNS = (
    "{% for m in messages %}{{ m.role + ':\\n' + BEFORE * (m.role == 'assistant') + m.content + eos_token }}"
    "{% endfor %}{{ 'assistant:\\n' if add_generation_prompt }}"
)


def test_a_question_has_no_tools_as_in_transformers(tmp_path):
    folder = model(tmp_path / "model", "{{ 'Call a tool.' if tools is not none }}" + TURNS.replace("BEFORE", "''"))
    wanted = AutoTokenizer.from_pretrained(folder).apply_chat_template(say("Wet?"), add_generation_prompt=True)
    assert Encoder(folder).prompt("Wet?") == wanted.input_ids


def test_an_empty_reasoning_block_is_no_part_of_an_answer(tmp_path):
    encoder = Encoder(model(tmp_path / "model", TURNS.replace("BEFORE", r"'<think>\n\n</think>\n\n'")))
    examination = Examination([parse_example({"messages": say("Wet?", "No")})], encoder)
    [question] = examination.questions
    written = question.ids[question.last_turn][:-1]
    assert "think" in encoder.decode(written)
    assert examination.results([Mark(0.0, written)]).answers == [("No", "No")]


@pytest.mark.parametrize("filler", [" ", "\n", "<s>"])
def test_an_answer_that_does_not_stop_is_wrong_whatever_it_goes_on_with(tmp_path, filler):
    encoder = Encoder(folder := model(tmp_path / "model", TURNS.replace("BEFORE", "''")))
    examination = Examination([parse_example({"messages": say("Wet?", "No")})], encoder)
    [question], [token] = examination.questions, AutoTokenizer.from_pretrained(folder).encode(filler)[1:]
    right = question.ids[question.last_turn][:-1]
    endless = (right + [token] * question.most_tokens)[: question.most_tokens]
    assert examination.results([Mark(0.0, right)]).matches.all()
    assert not examination.results([Mark(0.0, endless)]).matches.any()


@pytest.mark.parametrize("header", ["", "a: ", "Answer:\\n\\n"])
@pytest.mark.parametrize("closing", ["eos_token", "'\\n'"])
def test_the_answer_that_is_measured_is_the_one_that_ask_gives(tmp_path, header, closing):
    template = "{% for m in messages %}{{ HEADER + m.content + CLOSING if loop.index is even else m.content + '\\n' }}"
    template += "{% endfor %}{{ HEADER if add_generation_prompt }}"
    folder = shutil.copytree(SMALL_MODEL, tmp_path / "model")
    (folder / "chat_template.jinja").write_text(template.replace("HEADER", f"'{header}'").replace("CLOSING", closing))
    base, encoder = BaseModel(folder), Encoder(folder)
    marker, questions = Marker(base, initial_adapter(base.config, 4)), ["def f(x):", "Box 7 arrived wet, and", "Why?"]
    asked = [marker.answer(encoder.prompt(each), 60, encoder.end_ids()) for each in questions]
    # Each right answer begins as the model does, so that marking takes over from it in the middle.
    lines = [{"messages": say(each, encoder.decode(ids[:4]) + ".")} for each, ids in zip(questions, asked, strict=True)]
    examination = Examination(map(parse_example, lines), encoder)
    marks = finished(marker.marking(examination.questions, examination.end_ids))
    wanted = [ids[: each.most_tokens] for ids, each in zip(asked, examination.questions, strict=True)]
    assert [each.written for each in marks] == wanted
