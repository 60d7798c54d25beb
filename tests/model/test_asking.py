"""A model is asked as it was trained, and its answer is read without what its template puts before it."""

from transformers import AutoTokenizer

from fleettune.coordinator.releases.metrics import Examination
from fleettune.model.marking import Mark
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
