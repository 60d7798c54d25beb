"""A pass's prediction: how its 16 tokens are chosen, how it travels, and what a device makes of it."""

from dataclasses import replace

import numpy as np
import pytest
import torch

from fleettune.model import kernels
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import BadTensor, Codec, encode, encode_and_round
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.gpu.shortlist import CHANCES
from fleettune.model.halves import DeviceHalf, gradient_at_the_head
from fleettune.model.kernels.portable import DRAWN, LIKELIEST, Shortlist, count_runs
from fleettune.model.prediction import (
    MeanRow,
    chances_for,
    decode_hidden,
    decode_summary,
    encode_summary,
    hidden_codec,
    is_shortlisted,
    prediction_size,
)
from fleettune.model.server_half import ServerHalf, is_possible_gradient, longest_row
from tests.support.families import FAMILIES, random_model
from tests.support.models import WHOLE_BLOCKS, random_adapter, random_examples
from tests.support.passes import assert_is_fair, error, pass_of, true_gradient

BASE = BaseModel(SMALL_MODEL)
CONFIG, HEAD_VD = BASE.config, BASE.head.values
LABELS_A = np.arange(1000, 1050)
LABEL_ROWS_AD = HEAD_VD[LABELS_A]
ENGINES = ["numpy", "int8", "gpu"]


def shortlist_by(engine, base, hidden_AD):
    answers = len(hidden_AD)
    if engine == "gpu":
        given = map(torch.tensor, (hidden_AD, chances_for(b"", answers, CHANCES)))
        return Shortlist(*(part.numpy() for part in Gpu(base, "cpu", torch.float32).shortlist(*given)))
    run = kernels.PORTABLE if engine == "numpy" else kernels.for_model(base.config, exact=False)
    return run.shortlist(base.head, hidden_AD, chances_for(b"", answers, count_runs(base.config.vocab)))


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("vocab", [20, 515, 1500])
def test_the_likeliest_are_listed_and_every_other_word_is_drawn_by_its_chance(tmp_path, engine, vocab):
    base, repeats = BaseModel(random_model(tmp_path, vocab_size=vocab, **WHOLE_BLOCKS)), 4000
    hidden_D = np.random.default_rng(0).standard_normal(base.config.width, np.float32)
    assert_is_fair(shortlist_by(engine, base, np.tile(hidden_D, (repeats, 1))), base.head.values @ hidden_D)


@pytest.mark.parametrize("family", FAMILIES)
def test_shortlists_give_the_whole_softmaxs_gradient_on_average_and_its_loss(tmp_path, family):
    base = BaseModel(random_model(tmp_path, **FAMILIES[family]))
    version, batch = random_adapter(base.config, 4), Batch.of(random_examples(base.config, 3))
    device, head, cap = DeviceHalf(base, version, 1, 1), base.head, base.config.logit_cap
    hidden_AD, _ = prediction = ServerHalf(base, version, 1).predict(device.forward(batch), batch.layout)
    form, gradients = (base.config, len(hidden_AD), Codec.INT8), []
    rounded_AD = decode_hidden(encode(hidden_AD, hidden_codec(base.config, Codec.INT8)), *form)
    for seed in range(200):
        chances_AR = chances_for(bytes([seed]), len(hidden_AD), count_runs(base.config.vocab))
        sent = kernels.PORTABLE.shortlist(head, hidden_AD, chances_AR, cap)
        got = decode_summary(encode_summary(sent, Codec.INT8), *form)
        gradients.append(device.gradient(got, rounded_AD))
    true_AD = device.gradient(MeanRow(*kernels.PORTABLE.predict(head, hidden_AD, cap)), hidden_AD)
    assert error(np.mean(gradients, axis=0), true_AD) < 0.03  # one alone is off by 0.35 at most, so 200 are by 0.025
    assert device.loss(got, rounded_AD) == pytest.approx(device.losses(prediction).mean(), rel=0.02)
    assert (batch.labels_A[:, None] != got.tokens_AK).all(axis=1).any()  # some label is outside its 16


def confident_summary(codec):
    """Gives each label 99%, as a model that has learned its task does, and the head's input."""
    hidden_AD = 10 * LABEL_ROWS_AD
    if not is_shortlisted(codec):
        mean_row_AD = 0.99 * LABEL_ROWS_AD + 0.01 * HEAD_VD[LABELS_A + 1000]
        return MeanRow(mean_row_AD, np.vecdot(hidden_AD, LABEL_ROWS_AD) + np.float32(0.01)), hidden_AD
    tokens_AK = np.repeat(LABELS_A[:, None] + 1000, LIKELIEST + DRAWN, axis=1)
    tokens_AK[:, 0] = LABELS_A
    logits_L = np.log([0.99, *[0.01 / LIKELIEST] * LIKELIEST], dtype=np.float32)
    return Shortlist(tokens_AK, np.tile(logits_L, (len(LABELS_A), 1))), hidden_AD


@pytest.mark.parametrize("codec", Codec)
def test_a_small_gradient_and_a_small_loss_survive_the_trip(codec):
    sent, hidden_AD = confident_summary(codec)
    summary, hidden = encode_summary(sent, codec), encode(hidden_AD, hidden_codec(CONFIG, codec))
    assert len(summary) == prediction_size(CONFIG, 50, codec, with_loss=False)
    assert len(summary + hidden) == prediction_size(CONFIG, 50, codec)
    received = decode_summary(summary, CONFIG, 50, codec)
    device = DeviceHalf(BASE, initial_adapter(CONFIG, 4), 1, 4)
    device.forward(Batch.of([(np.r_[0, LABELS_A], 50)]))
    assert error(50 * device.gradient(received), 0.01 * (HEAD_VD[LABELS_A + 1000] - LABEL_ROWS_AD)) < 0.06
    assert device.loss(received, decode_hidden(hidden, CONFIG, 50, codec)) == pytest.approx(0.01, abs=0.002)


def test_a_shortlist_takes_64_bytes_a_position_and_names_any_token_of_a_large_vocabulary():
    config = replace(CONFIG, vocab=2**24)
    sent = Shortlist(2**24 - 1 - np.arange(32).reshape(2, 16) ** 4, np.array([[200, 200.5, *[0] * 7]] * 2, np.float32))
    data = encode_summary(sent, Codec.INT4)
    got = decode_summary(data, config, 2, Codec.INT4)
    assert len(data) == 128 and np.array_equal(got.tokens_AK, sent.tokens_AK)
    assert got.weights_AK == pytest.approx(sent.weights_AK, abs=1e-4)


@pytest.mark.parametrize("codec", [Codec.EXACT, Codec.HALF])
@pytest.mark.parametrize("field", range(2))
def test_a_device_refuses_a_mean_row_that_is_not_finite(codec, field):
    sent, _ = confident_summary(codec)
    sent[field][3] = np.nan
    with pytest.raises(BadTensor):
        decode_summary(encode_summary(sent, codec), CONFIG, 50, codec)


@pytest.mark.parametrize("codec", Codec)
def test_a_device_refuses_a_heads_input_that_is_not_finite_and_a_prediction_of_the_wrong_size(codec):
    sent, hidden_AD = confident_summary(codec)
    hidden_AD[3] = np.nan
    with pytest.raises(BadTensor):
        decode_hidden(encode(hidden_AD, hidden_codec(CONFIG, codec)), CONFIG, 50, codec)
    for answers in 49, 51:
        with pytest.raises(BadTensor):
            decode_summary(encode_summary(sent, codec), CONFIG, answers, codec)


def test_a_device_refuses_a_token_beyond_the_vocabulary():
    sent, _ = confident_summary(Codec.INT8)
    sent.tokens_AK[7, 12] = CONFIG.vocab
    with pytest.raises(BadTensor, match="vocabulary"):
        decode_summary(encode_summary(sent, Codec.INT8), CONFIG, 50, Codec.INT8)


@pytest.mark.parametrize("codec", [Codec.INT8, Codec.INT4])
def test_any_shortlist_gives_a_gradient_that_a_server_believes(codec):
    random, longest = np.random.default_rng(0), longest_row(BASE.head)
    label = np.linalg.norm(HEAD_VD, axis=1).argmax()
    tokens_AK = np.full((50, LIKELIEST + DRAWN), np.linalg.norm(HEAD_VD - HEAD_VD[label], axis=1).argmax())
    sent = Shortlist(tokens_AK, 100 * random.standard_normal((50, 1 + LIKELIEST), np.float32))
    got = decode_summary(encode_summary(sent, codec), CONFIG, 50, codec)
    gradient_AD = gradient_at_the_head(BASE, Batch.of([(np.full(51, label), 50)]), got)
    assert is_possible_gradient(encode_and_round(gradient_AD, codec)[1], longest)
    assert not is_possible_gradient(3 * gradient_AD, longest)


@pytest.mark.parametrize("engine", ENGINES)
def test_a_pass_is_sent_the_same_tokens_again_and_beside_any_other(engine):
    version, batches = random_adapter(CONFIG, 4), [Batch.of(random_examples(CONFIG, 2, seed)) for seed in range(2)]
    passes = [pass_of(BASE, version, batch, 1, Codec.INT8) for batch in batches]
    half = ServerHalf(BASE, version, 1, exact=engine == "numpy")
    if engine == "gpu":
        half = GpuHalf(Gpu(BASE, "cpu", torch.float32), version, 1)
    (alone,), (again,), (_, beside) = (half.forward(some, False)[0] for some in (passes[1:], passes[1:], passes))
    assert again == alone
    assert error(*(true_gradient(BASE, batches[1], each, Codec.INT8) for each in (beside, alone))) < 0.03


def test_a_conversation_with_few_scored_tokens_gives_a_gradient_that_a_server_believes():
    base = BaseModel(SMALL_MODEL)
    version, batch = initial_adapter(base.config, 4), Batch.of([(np.arange(100, 160), 50, range(1, 49))])
    device = DeviceHalf(base, version, 1, 4, 0.0)
    prediction = ServerHalf(base, version, 1).predict(device.forward(batch), batch.layout)
    gradient_AD = device.gradient(shortlist_by("numpy", base, prediction.hidden_AD))
    assert np.count_nonzero(gradient_AD.any(axis=1)) == 2
    assert is_possible_gradient(gradient_AD, longest_row(base.head))
