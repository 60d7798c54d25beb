"""Our tokens and mask are transformers'."""

import json
import re

import numpy as np
import pytest
import torch
from tokenizers import Tokenizer
from tokenizers.models import BPE
from transformers import AutoModelForCausalLM, AutoTokenizer

from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.halves import DeviceHalf
from fleettune.model.inference import Inference
from fleettune.model.prediction import MeanRow
from fleettune.model.shapes import example_of
from fleettune.model.tokenizer_file import load_tokenizer
from fleettune.model.tokens import Encoder, Unusable
from tests.support.chats import HEADERS, TOOLS, model, ours, say, theirs

CHAT = [{"role": "system", "content": "Be brief."}, *say("Is it wet?", " Yes, très. ", "Yes?", "Yes", "And?", "Go on")]


@pytest.mark.parametrize("is_marked", [True, False])
def test_only_the_assistant_s_turns_are_scored_whether_or_not_the_template_marks_them(tmp_path, is_marked):
    marked = model(tmp_path / "marked", HEADERS)
    bare = re.sub("% generation", "% if true", HEADERS).replace("endgeneration", "endif")
    folder = marked if is_marked else model(tmp_path / "bare", bare)
    for messages in (CHAT, CHAT[1:3]):
        assert ours(folder, {"messages": messages}) == theirs(marked, messages)
    assert ours(folder, {"messages": CHAT[:-1]}) == theirs(marked, CHAT[:-2])
    assert ours(folder, {"messages": CHAT, "tools": json.dumps(TOOLS)}) == theirs(marked, CHAT, tools=TOOLS)
    shared = [{"from": "human", "value": "Wet?"}, {"from": "gpt", "value": "No"}]
    assert ours(folder, {"conversations": shared}) == theirs(marked, say("Wet?", "No"))

    ids, mask = theirs(marked, CHAT)
    prompt = len(theirs(marked, CHAT[:4], add_generation_prompt=True)[0])
    assert ours(folder, {"prompt": CHAT[:4], "completion": CHAT[4:]}) == (ids, [0] * prompt + mask[prompt:])


def test_a_turn_s_null_fields_are_not_shown_to_the_template(tmp_path):
    folder = model(
        tmp_path / "m", HEADERS.replace("{{ message.content | trim }}", "{{ message | list }} {{ message.content }}")
    )
    messages = [turn | {"tool_calls": None, "name": None} for turn in say("Is it wet?", "Yes")]
    assert ours(folder, {"messages": messages}) == theirs(folder, messages)


def test_a_question_is_put_as_a_user_s_turn_and_the_answer_ends_with_the_template_s_token(tmp_path):
    encoder = Encoder(folder := model(tmp_path / "model", HEADERS.replace("eos_token", "bos_token")))
    assert encoder.prompt("Wet?") == theirs(folder, say("Wet?"), add_generation_prompt=True)[0]
    assert encoder.prompt("Wet?", plain=True) == AutoTokenizer.from_pretrained(folder)("Wet?\n")["input_ids"]
    assert encoder.end_ids() == Encoder(SMALL_MODEL).end_ids() | {encoder.prompt("")[0]}


@pytest.mark.parametrize("odd", ['"]', "\\", "a b", "#version"])
@pytest.mark.parametrize("pretty", [False, True])
def test_a_tokenizer_is_the_same_however_its_merges_are_written(tmp_path, odd, pretty):
    vocabulary = {token: index for index, token in enumerate(["x", odd, "xx", odd + "x", "merges"])}
    for tokenizer in (
        Tokenizer(BPE(vocabulary, [("x", "x"), (odd, "x")])),
        Tokenizer.from_file(str(SMALL_MODEL / "tokenizer.json")),
    ):
        tokenizer.save(str(tmp_path / "tokenizer.json"), pretty=pretty)
        assert load_tokenizer(tmp_path / "tokenizer.json").to_str() == tokenizer.to_str()


def test_text_and_a_plain_pair_have_the_start_and_end_tokens_once(tmp_path):
    folder = model(tmp_path / "model", None)
    ids = AutoTokenizer.from_pretrained(folder)("A box fell.<|endoftext|>")["input_ids"]
    assert ours(folder, {"text": "A box fell."}) == (ids, [0] + [1] * (len(ids) - 1))
    assert ours(folder, {"text": "<s>A box fell.<|endoftext|>"})[0] == ids
    assert ours(folder, {"text": "A box fell."}, limit=3) == (ids[:3], [0, 1, 1])
    bare, mask = ours(SMALL_MODEL, ("A box", "fell"))
    for pair in ("A box", "fell"), ("<s>A box", "fell<|endoftext|>"):
        assert ours(folder, pair) == (ids[:1] + bare, [0, *mask])
    assert Encoder(folder, bare_pairs=True).encode("A box", "fell").ids == bare
    with pytest.raises(Unusable, match="no chat template"):
        ours(folder, {"messages": CHAT})


def test_a_long_conversation_keeps_the_start_and_the_end_of_its_prompt(tmp_path):
    folder = model(tmp_path / "model", HEADERS)
    for messages in (CHAT, say("word " * 9999, "Yes", "So?", "Go on")):
        ids, mask = theirs(folder, messages)
        head = (30 - mask[::-1].index(0)) // 2
        kept, scored = ours(folder, {"messages": messages}, limit=30)
        assert (kept, scored) == (ids[:head] + ids[head - 30 :], [0] * head + mask[head - 30 :])
        assert Encoder(folder, 30).encode_example(example_of({"messages": messages})).trimmed
    for answer in ("word " * 40, "word " * 9999):
        with pytest.raises(Unusable, match="too long"):
            ours(folder, {"messages": say("Why?", answer)}, limit=30)
    with pytest.raises(Unusable, match="refuses"):
        ours(folder, {"messages": [{"role": "tool", "content": "Hm"}, *CHAT]})


@pytest.mark.parametrize(
    "record",
    [{"messages": []}, {"messages": CHAT[:2]}, {"messages": [*CHAT, "hi"]}, {"messages": CHAT, "tools": "{"},
     {"prompt": CHAT, "completion": "yes"}, {"prompt": CHAT, "completion": []}, {"text": ""}, {"text": 7}],
)  # fmt: skip
def test_what_is_not_an_example_is_broken(record):
    assert example_of(record) is None


def test_the_loss_is_transformers_and_no_gradient_flows_from_a_user_s_turn():
    base, (ids, mask) = BaseModel(SMALL_MODEL), theirs(SMALL_MODEL, CHAT)
    encoded = Encoder(SMALL_MODEL).encode_example(example_of({"messages": CHAT}))
    examples, adapter = [(np.array(encoded.ids), encoded.answer, encoded.ignored)] * 2, initial_adapter(base.config, 1)
    labels = torch.tensor([[token if is_scored else -100 for token, is_scored in zip(ids, mask, strict=True)]])
    wanted = AutoModelForCausalLM.from_pretrained(SMALL_MODEL, dtype=torch.float32)(torch.tensor([ids]), labels=labels)
    assert Inference(base, adapter).loss(examples) == pytest.approx(wanted.loss.item(), rel=1e-4)

    half = DeviceHalf(base, adapter, 1, 1, 0.0)
    half.forward(Batch.of(examples))
    ones_AD = np.ones((2 * encoded.answer, base.config.width), np.float32)
    gradient_AD = half.gradient(MeanRow(ones_AD, ones_AD[:, 0]))
    assert gradient_AD.dtype == np.float32 and gradient_AD.any(axis=1).tolist() == 2 * mask[-encoded.answer :]
