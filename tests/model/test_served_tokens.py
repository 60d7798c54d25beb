"""Under any template, a scored turn follows the prompt that is served for it, whole, or its line is skipped."""

import json
import random
import re
from itertools import product

import pytest
from click.testing import CliRunner
from transformers import AutoTokenizer

from fleettune.cli import main
from fleettune.device.examples.encoding import Examples
from fleettune.model.batch import MOST_SEQUENCES
from fleettune.model.shapes import parse_example
from fleettune.model.tokens import Encoder, Unusable
from tests.support.chats import say
from tests.support.served import KINDS, conversation, faults, scored_turns, with_template

SKELETON = """\
{% set ns = namespace(asked=0) %}
{% for m in messages %}{% if m.role == 'user' %}{% set ns.asked = loop.index0 %}{% endif %}{% endfor %}
{{ START }}{% for m in messages %}
{% set is_last, is_recent = loop.last, loop.index0 >= ns.asked %}
{% set content = m.content or '' %}
{% set said = content.split('</think>')[-1].lstrip() %}
{% set inline = content.split('</think>')[0].split('<think>')[-1].strip() if '</think>' in content else '' %}
{% set thought = m.reasoning_content or inline %}
{% set block = '<think>\\n' + thought + '\\n</think>\\n\\n' %}
{% set calls = (m.tool_calls or []) | map(attribute='function') | map('tojson') | join %}
{% if m.role == 'assistant' %}{{ HEADER }}{{ ANSWER }}{{ CLOSING }}{% else %}{{ OTHER }}{% endif %}
{% endfor %}
{{ PROMPT if add_generation_prompt else FINISH }}"""
USUAL = {
    "START": "tools | tojson if tools else ''",
    "OTHER": r"'<|turn|>' + m.role + '\n' + content + '<|end|>\n'",
    "PROMPT": "(HEADER)",
    "HEADER": r"'<|turn|>assistant\n'",
    "ANSWER": "content + calls",
    "CLOSING": r"'<|end|>\n'",
    "FINISH": "''",
}
CALLS, REASONS = {"calls", "text beside calls"}, {"reasoning", "inline reasoning"}
BEHAVIOURS = {
    "keeps every turn": ({}, {"reasoning"}),
    "trims": ({"ANSWER": "(content + calls) | trim"}, {"reasoning"}),
    "ends its prompt in a space": ({"HEADER": "'a: '"}, {"reasoning"}),
    "ends its prompt in a blank line": ({"HEADER": r"'<|turn|>\n\n'"}, {"reasoning"}),
    "has a space only in its prompt": ({"HEADER": "'a:'", "PROMPT": "'a: '"}, {"reasoning"}),
    "has no prompt of its own": ({"PROMPT": "''"}, {"reasoning"}),
    "writes no end token": ({"CLOSING": r"'\n'"}, {"reasoning"}),
    "ends the last answer otherwise": ({"CLOSING": "'<|return|>' if is_last else '<|end|>'"}, {"reasoning"}),
    "adds an eos to the whole": ({"FINISH": "eos_token"}, {"reasoning"}),
    "keeps all reasoning": ({"ANSWER": "block + said + calls"}, set()),
    "keeps reasoning since the last question": ({"ANSWER": "(block if is_recent else '') + said + calls"}, set()),
    "has a switch for reasoning": (
        {
            "ANSWER": "(block if is_last else '') + said + calls",
            "PROMPT": r"(HEADER + ('<think>\n\n</think>\n\n' if enable_thinking is false else ''))",
        },
        set(),
    ),
    "opens reasoning and writes it": (
        {"ANSWER": "(block if is_last else '') + said + calls", "PROMPT": r"(HEADER + '<think>\n')"},
        set(),
    ),
    "opens reasoning and cuts it": (
        {"ANSWER": "said + calls", "PROMPT": r"(HEADER + '<think>\n')"},
        set(KINDS) - {"inline reasoning"},
    ),
    "opens reasoning and leaves it to the answer": (
        {"PROMPT": "(HEADER + '<think>')"},
        set(KINDS) - {"inline reasoning"},
    ),
    "closes reasoning in its prompt": ({"ANSWER": "said + calls", "PROMPT": "(HEADER + '<think></think>')"}, REASONS),
    "cuts reasoning": ({"ANSWER": "said + calls"}, REASONS),
    "drops the text beside a call": ({"ANSWER": "calls or content"}, {"reasoning", "text beside calls"}),
    "drops calls": ({"ANSWER": "content"}, {"reasoning", *CALLS}),
    "drops arguments": (
        {"ANSWER": "content + (m.tool_calls[0].function.name if calls else '')"},
        {"reasoning", *CALLS},
    ),
    "moves the tools to the last question": (
        {"START": "''", "OTHER": "(tools | tojson if tools and loop.index0 == ns.asked else '') + '>' + content"},
        {"reasoning"},
    ),
    "writes the system's text only in a prompt": (
        {"OTHER": "(messages[0].content if is_last else '') + '>' + (content if m.role != 'system' else '')"},
        {"reasoning"},
    ),
    "has another header in its prompt": ({"PROMPT": "'<|model|>'"}, set(KINDS)),
}
"""How each differs from the usual, and the kinds of conversation that it cannot train."""


def template(behaviour: str) -> str:
    text = SKELETON
    for name, expression in (USUAL | BEHAVIOURS[behaviour][0]).items():
        text = text.replace(name, expression)
    return text


def encoder_that(behaviour: str, tmp_path, limit: int = 4096) -> Encoder:
    return Encoder(with_template(tmp_path / f"model-{limit}", template(behaviour)), limit)


def trained(encoder: Encoder, record: dict) -> list[tuple[str, ...]]:
    turns = scored_turns(encoder.encode_or_explain(parse_example(record)))
    return sorted(tuple(encoder.decode(ids, special=True) for ids in each) for each in turns)


@pytest.mark.parametrize("has_pieces", [False, True], ids=["bytes", "pieces"])
@pytest.mark.parametrize("behaviour", BEHAVIOURS)
def test_each_scored_turn_follows_its_served_prompt_or_its_line_is_skipped(tmp_path, behaviour, has_pieces):
    folder = with_template(tmp_path / "model", template(behaviour), has_pieces)
    encoder, theirs = Encoder(folder, 4096), AutoTokenizer.from_pretrained(folder)
    for kind, seed in product(KINDS, range(6)):
        record = conversation(kind, 1 + seed % 3, random.Random(seed))
        if kind in BEHAVIOURS[behaviour][1]:
            with pytest.raises(Unusable, match=r"chat template (leaves out|writes the answer after|ends a prompt)"):
                faults(encoder, theirs, record)
        else:
            assert not faults(encoder, theirs, record), record


def test_a_turn_is_trained_as_it_is_written_while_it_is_the_last(tmp_path):
    encoder = encoder_that("keeps reasoning since the last question", tmp_path)
    asked, header = "<|turn|>user\nWet?<|end|>\n", "<|turn|>assistant\n"
    assert trained(encoder, {"messages": say("Wet?", "<think>Damp.</think>Yes", "Wet?", "No")}) == [
        (asked + header, "<think>\nDamp.\n</think>\n\nYes<|end|>\n"),
        (f"{asked}{header}Yes<|end|>\n{asked}{header}", "<think>\n\n</think>\n\nNo<|end|>\n"),
    ]


@pytest.mark.parametrize("opening", ["<think>\n", "<think>", ""])
def test_reasoning_goes_on_from_a_prompt_that_has_opened_it(tmp_path, opening):
    encoder = encoder_that("opens reasoning and cuts it", tmp_path)
    [(prompt, answer)] = trained(encoder, {"instruction": "Wet?", "output": f"{opening}Damp.</think>Yes"})
    assert (prompt, answer) == (encoder.decode(encoder.prompt("Wet?"), special=True), "Damp.</think>Yes<|end|>\n")


def test_check_shows_each_turn_after_its_own_prompt(tmp_path):
    folder = with_template(tmp_path / "model", template("keeps reasoning since the last question"))
    (path := tmp_path / "chat.jsonl").write_text(json.dumps({"messages": say("Wet?", "Yes", "Torn?", "No")}) + "\n")
    report = json.loads(CliRunner().invoke(main, ["check", str(path), "--model", str(folder), "--json"]).stdout)
    [shown] = report["shown"].values()
    assert report["usable"] == 1 and shown.count("Wet?") == 2
    assert re.findall("⟦<think>\\s*</think>\\s*(.*?)⟧", shown, re.S) == ["Yes<|end|>\n", "No<|end|>\n"]


def test_turns_that_the_template_keeps_are_one_sequence(tmp_path):
    example = parse_example(conversation("calls", 3, random.Random(0)))
    assert not encoder_that("keeps every turn", tmp_path).encode_or_explain(example).branches


def test_rewritten_turns_are_one_example_whose_shared_text_is_computed_once(tmp_path):
    encoder = encoder_that("has a switch for reasoning", tmp_path)
    records = [conversation("reasoning", 4, random.Random(seed)) for seed in range(3)]
    examples = Examples.of(records, encoder)
    [batch] = examples.batches(0, 3, 3, max_positions=examples.tokens)
    assert batch.layout.is_a_tree and (batch.layout.examples, len(batch.layout.lengths)) == (3, 12)
    assert batch.layout.positions < batch.layout.tokens == examples.tokens < sum(batch.layout.lengths)
    assert batch.scored_A.sum() == sum(examples.encoded(index).scored for index in range(3))


def test_the_earliest_rewritten_turns_are_cut_first_and_the_cut_is_reported(tmp_path):
    example = parse_example(conversation("reasoning", 4, random.Random(0)))
    whole = encoder_that("has a switch for reasoning", tmp_path).encode_or_explain(example)
    fitting = encoder_that("has a switch for reasoning", tmp_path, whole.size).encode_or_explain(example)
    cut = encoder_that("has a switch for reasoning", tmp_path, whole.size - 1).encode_or_explain(example)
    assert fitting == whole and not whole.trimmed
    assert cut == whole._replace(branches=whole.branches[:-1], trimmed=True)


def test_a_conversation_with_more_rewritten_turns_than_a_pass_takes_is_reported_as_cut(tmp_path):
    example = parse_example(conversation("plain", MOST_SEQUENCES + 1, random.Random(0)))
    encoded = encoder_that("has a switch for reasoning", tmp_path).encode_or_explain(example)
    assert encoded.trimmed and len(encoded.branches) == MOST_SEQUENCES - 1


def test_a_greeting_that_opens_a_conversation_is_only_context(tmp_path):
    messages = [{"role": "assistant", "content": "Hello"}, *say("Wet?", "No")]
    [(prompt, answer)] = trained(encoder_that("keeps every turn", tmp_path), {"messages": messages})
    assert "Hello" in prompt and answer == "No<|end|>\n"


def test_an_answer_that_a_server_would_stop_inside_is_skipped(tmp_path):
    with pytest.raises(Unusable, match="end token before its end"):
        trained(encoder_that("keeps every turn", tmp_path), {"messages": say("Wet?", "No<|end|> Or yes")})


@pytest.mark.parametrize("index", [0, 1])
def test_a_speakers_name_is_written_or_its_line_is_skipped(tmp_path, index):
    messages = say("Wet?", "No")
    messages[index]["name"] = "Ann"
    with pytest.raises(Unusable, match="--field name="):
        trained(encoder_that("keeps every turn", tmp_path), {"messages": messages})
    naming = template("keeps every turn").replace("m.content or ''", "m.get('name', '') + m.content")
    assert "Ann" in trained(Encoder(with_template(tmp_path / "naming", naming)), {"messages": messages})[0][index]


@pytest.mark.parametrize("ending", ["<|endoftext|>", "<|endoftext|>\n", "<|endoftext|> \r\n"])
@pytest.mark.parametrize(("record", "field"), [({"prompt": "Wet?"}, "completion"), ({}, "text")])
def test_a_pair_or_a_text_that_spells_its_end_token_has_it_once(tmp_path, record, field, ending):
    encoder = encoder_that("keeps every turn", tmp_path)
    assert trained(encoder, record | {field: "Not at all" + ending}) == trained(encoder, record | {field: "Not at all"})
