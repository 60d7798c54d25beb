"""Marking gives the losses and the greedy answers that transformers and PEFT give."""

import numpy as np
import pytest
import torch
from peft import PeftModel

from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.model.marking import GROUP_EXAMPLES, GROUP_TOKENS, Marker, Question, finished, grouped
from fleettune.model.tokens import Encoder
from tests.support.families import FAMILIES, VARIANTS, random_model
from tests.support.models import random_adapter, random_config
from tests.support.reference import loaded


@pytest.mark.parametrize("variant", [*FAMILIES, "all biases", "odd sizes", "llama 3 rope"])
def test_losses_and_written_answers_are_pefts(tmp_path, variant):
    base = BaseModel(folder := random_model(tmp_path / "model", **VARIANTS[variant]))
    export_peft(adapter := random_adapter(base.config, 4), base.config, tmp_path / "adapter")
    theirs = PeftModel.from_pretrained(loaded(folder), tmp_path / "adapter")

    def greedy(ids: list[int], count: int) -> list[int]:
        for _ in range(count):
            ids = [*ids, int(theirs(input_ids=torch.tensor([ids])).logits[0, -1].argmax())]
        return ids[len(ids) - count :]

    random, questions, wanted = np.random.default_rng(0), [], []
    opening = random.integers(1, base.config.vocab, 9).tolist()
    for agreeing in 0, 2, 0, 1:
        prompt = opening + random.integers(1, base.config.vocab, 5 + agreeing).tolist()
        wanted.append(written := greedy(prompt, 12))
        ids = [*prompt, *written[:agreeing], (written[agreeing] + 1) % base.config.vocab, 1]
        questions.append(Question(ids, agreeing + 2 + 3, (1, 2), 12))  # an earlier turn of one token is scored too
    marks = finished(Marker(base, adapter).marking(questions, end_ids=()))
    assert [mark.written for mark in marks] == wanted
    for mark, (ids, answer, _, _) in zip(marks, questions, strict=True):
        labels = [-100] * (len(ids) - answer) + [ids[-answer], -100, -100] + ids[3 - answer :]
        loss = theirs(input_ids=torch.tensor([ids]), labels=torch.tensor([labels])).loss.item()
        assert mark.loss == pytest.approx(loss * (answer - 2), rel=1e-3)


def test_an_answer_stops_at_its_end_token_and_rounding_changes_few():
    base, encoder = BaseModel(SMALL_MODEL), Encoder(SMALL_MODEL)
    exact, rounded = (Marker(base, initial_adapter(base.config, 4), is_exact) for is_exact in (True, False))
    prompts = [encoder.prompt(f"Box {number} arrived wet, and", plain=True) for number in range(20)]
    assert sum(exact.answer(each, 2) == rounded.answer(each, 2) for each in prompts) >= 15
    whole = exact.answer(prompts[0], 8)
    assert exact.answer(prompts[0], 8, end_ids=whole[3:4]) == whole[: whole.index(whole[3])]


def test_groups_have_every_question_once_within_their_limits():
    questions = [Question([1] * length, 1, (), length % 7) for length in (*range(2, 400, 3), *[5] * 70, 9000)]
    groups = list(grouped(questions, ModelConfig.load(SMALL_MODEL)))
    assert sorted(index for group in groups for index in group) == list(range(len(questions)))
    for group in groups:
        tokens = sum(len(questions[index].ids) + questions[index].most_tokens for index in group)
        assert len(group) == 1 or (len(group) <= GROUP_EXAMPLES and tokens <= GROUP_TOKENS)


@pytest.mark.parametrize(("value_heads", "layers", "most"), [(16, 24, 11), (32, 32, 4)])
def test_a_groups_recurrent_states_stay_within_200_mb(tmp_path, value_heads, layers, most):
    """Those of Qwen 3.5 take 18 MB for each answer at 0.8B, and 48 MB at 4B."""
    random_config("qwen3_5_text", linear_num_value_heads=value_heads, num_hidden_layers=layers).save_pretrained(
        tmp_path
    )
    groups = list(grouped([Question([1, 2], 1, (), 5)] * 40, ModelConfig.load(tmp_path)))
    assert max(map(len, groups)) == most and sum(map(len, groups)) == 40
