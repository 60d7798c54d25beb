"""Questions of several adapters are answered in one product, each as its own whole model would answer it."""

import numpy as np
import pytest

from fleettune.model import kernels
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.marking import Marker
from fleettune.model.shared_writing import SharedWriter, Text
from fleettune.model.writing import layer_under, read_prompt, write_next
from tests.support.families import FAMILIES, random_model
from tests.support.models import random_adapter

TOKENS = 6


def written_together(base: BaseModel, cut: int, adapters: list, prompts: list[list[int]]) -> list[list[int]]:
    run, writer = kernels.for_model(base.config), SharedWriter(base, cut)
    devices = [[layer_under(base, adapter, index, run) for index in range(cut)] for adapter in adapters]
    texts, caches, answers = [Text(adapter) for adapter in adapters], [], []
    for text, layers, prompt in zip(texts, devices, prompts, strict=True):
        hidden_TD, own = read_prompt(layers, base.embed(np.array(prompt)), TOKENS)
        caches.append(own)
        answers.append([writer.begin(text, hidden_TD, TOKENS)])
    for _ in range(TOKENS - 1):
        rows = [
            write_next(layers, base.embed(np.array(answer[-1:])), [own], np.array([text.place]))
            for layers, answer, own, text in zip(devices, answers, caches, texts, strict=True)
        ]
        for answer, token in zip(answers, writer.go_on(texts, np.concatenate(rows)), strict=True):
            answer.append(token)
    return answers


def questions(base: BaseModel) -> tuple[list, list[list[int]]]:
    """Two of one adapter, with one of another rank between them."""
    first, second = random_adapter(base.config, 4, seed=1), random_adapter(base.config, 8, seed=2)
    dice = np.random.default_rng(0)
    return [first, second, first], [dice.integers(3, base.config.vocab, size).tolist() for size in (11, 11, 1)]


@pytest.mark.parametrize("family", FAMILIES)
def test_each_familys_answers_are_those_of_the_whole_model(tmp_path, family):
    random_model(tmp_path, **FAMILIES[family] | {"tie_word_embeddings": False})
    base = BaseModel(tmp_path)
    adapters, prompts = questions(base)
    for adapter, prompt, answer in zip(
        adapters, prompts, written_together(base, base.config.least_cut, adapters, prompts), strict=True
    ):
        whole = Marker(base, adapter).answer(prompt, TOKENS)
        assert answer[: len(whole)] == whole and (len(whole) == TOKENS or answer[len(whole)] == base.config.eos_id)


def test_in_int8_an_answer_is_the_same_alone_as_beside_another_adapters(tmp_path, monkeypatch):
    monkeypatch.setattr(ModelConfig, "is_small", False)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    base = BaseModel(SMALL_MODEL)
    adapters, prompts = questions(base)
    prompts[1] = prompts[0]
    together = written_together(base, 2, adapters, prompts)
    assert together == [written_together(base, 2, [x], [y])[0] for x, y in zip(adapters, prompts, strict=True)]
    assert together[0] != together[1]
