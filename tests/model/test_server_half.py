"""Many devices' passes in one product give what each would alone, and a sum in which each has a set length."""

import math
import tracemalloc

import numpy as np
import pytest

from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import BadTensor, Codec, decode, encode, encode_flat
from fleettune.model.config import ModelConfig
from fleettune.model.server_half import ServerHalf, blank_adapter, is_possible_gradient, longest_row
from tests.support.models import random_adapter, random_examples
from tests.support.passes import error, exchange, flat, pass_of, true_gradient
from tests.support.reference import Reference

BASE = BaseModel(SMALL_MODEL)
RANK = 8
VERSION = random_adapter(BASE.config, RANK)
EXAMPLES = [
    [(np.r_[1:6, ids], answer) for ids, answer in random_examples(BASE.config, count, seed=count)]
    for count in (1, 7, 3)
]
BATCHES = [Batch.of(EXAMPLES[0]), Batch.as_tree(EXAMPLES[1]), Batch.of(EXAMPLES[2])]
WEIGHTS = [1.0, 0.5, 2.0]
ARITHMETIC = pytest.mark.parametrize(("exact", "codec"), [(True, Codec.EXACT), (False, Codec.INT8)])


@pytest.fixture(autouse=True, params=["small", "as if large"])
def size(request, monkeypatch, tmp_path_factory):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.getbasetemp()))
    monkeypatch.setattr(ModelConfig, "is_small", property(lambda _: request.param == "small"))


def passes_in(codec, cut=1):
    return [pass_of(BASE, VERSION, batch, cut, codec) for batch in BATCHES]


def pefts_sum(cut):
    reference = Reference(SMALL_MODEL, VERSION, cut)
    return sum(weight * reference.one_pass(examples)[1] for examples, weight in zip(EXAMPLES, WEIGHTS, strict=True))


@pytest.mark.parametrize(("cut", "keep_graph"), [(1, True), (3, False), (5, True)])
@ARITHMETIC
def test_the_sum_is_of_pefts_gradients_each_at_its_set_length(exact, codec, cut, keep_graph):
    half = ServerHalf(BASE, VERSION, cut, exact)
    exchange(BASE, half, BATCHES, passes_in(codec, cut), WEIGHTS, keep_graph)
    assert error(half.take_sum(), pefts_sum(cut)) < (1e-4 if exact else 0.2)
    assert half.take_sum() is None


@ARITHMETIC
def test_each_pass_gets_what_it_would_alone(exact, codec):
    half, passes = ServerHalf(BASE, VERSION, 1, exact), passes_in(codec)
    _, gradients = exchange(BASE, half, BATCHES, passes, WEIGHTS)
    together, bound = half.take_sum(), 1e-4 if exact else 0.03  # in int8, a last bit can tip a rounding
    for batch, each, weight, gradient in zip(BATCHES, passes, WEIGHTS, gradients, strict=True):
        _, (alone,) = exchange(BASE, half, [batch], [each], [weight])
        shape = batch.layout.positions, half.width
        assert error(decode(gradient, shape, codec), decode(alone, shape, codec)) < bound
    assert error(together, half.take_sum()) < bound


@pytest.mark.parametrize("harm", ["short", "nan", "huge", "huge gradient", "no gradient", "zero gradient"])
@ARITHMETIC
def test_one_bad_pass_changes_no_bit_of_the_others(exact, codec, harm):
    half, passes = ServerHalf(BASE, VERSION, 1, exact), passes_in(codec)
    calm_replies, calm_gradients = exchange(BASE, half, BATCHES, passes, [1.0, 0.0, 1.0])
    calm_sum, shape = half.take_sum(), (BATCHES[1].layout.positions, half.width)
    if value := {"nan": np.nan, "huge": 3e37}.get(harm):
        passes[1] = passes[1]._replace(hidden=encode(np.full(shape, value, np.float32), codec))
    if harm == "short":
        passes[1] = passes[1]._replace(hidden=passes[1].hidden[:-1])
    replies, activations = half.forward(passes, True)
    given = [true_gradient(BASE, *each, codec) for each in zip(BATCHES, replies, strict=True)]
    if harm.endswith("gradient"):
        given[1] = None if harm == "no gradient" else np.sign(given[1]) * np.float32(3e38 * (harm == "huge gradient"))
    gradients = half.backward(activations, given, [1.0] * 3)
    assert isinstance(replies[1], BadTensor) or harm not in ("short", "nan")
    assert isinstance(gradients[1], BadTensor) == (harm == "huge gradient")
    assert (gradients[1] is None) == (given[1] is None)
    assert (replies[::2], gradients[::2]) == (calm_replies[::2], calm_gradients[::2])
    assert np.array_equal(half.take_sum(), calm_sum)


@pytest.mark.parametrize("times", [1e-6, 1.0, 1e6])
@ARITHMETIC
def test_a_pass_pulls_by_its_error_and_never_past_the_root_of_its_examples(exact, codec, times):
    half, each = ServerHalf(BASE, VERSION, 1, exact), passes_in(codec)[1]._replace(with_loss=False)
    (reply,), activations = half.forward([each], True)
    gradient_AD = true_gradient(BASE, BATCHES[1], reply, codec)
    assert is_possible_gradient(gradient_AD, longest_row(BASE.head))
    assert not is_possible_gradient(20 * gradient_AD, longest_row(BASE.head))
    assert half.backward(activations, [gradient_AD * np.float32(times)], [0.5]) == [b""]
    small = times * len(gradient_AD) * np.linalg.norm(gradient_AD) / longest_row(BASE.head)
    assert np.linalg.norm(half.take_sum()) == pytest.approx(0.5 * (small if times < 1 else math.sqrt(7)), rel=1e-3)


@ARITHMETIC
def test_loaded_weights_are_those_that_it_computes_with(exact, codec):
    half, fresh = ServerHalf(BASE, random_adapter(BASE.config, RANK, 1), 1, exact), ServerHalf(BASE, VERSION, 1, exact)
    exchange(BASE, half, BATCHES, passes_in(codec), WEIGHTS)
    half.take_sum()
    half.load(encode_flat(flat(VERSION, 1), exact))
    for each in half, fresh:
        exchange(BASE, each, BATCHES, passes_in(codec), WEIGHTS)
    assert error(half.take_sum(), fresh.take_sum()) <= (0 if exact else 0.15)


@ARITHMETIC
def test_a_half_at_prepared_weights_follows_them_and_gives_the_bits_of_one_with_its_own(exact, codec):
    template = ServerHalf(BASE, blank_adapter(BASE.config, RANK), 1, exact)
    half = template.at(prepared_LP := np.zeros((BASE.config.layers - 1, template.prepared_floats), np.float32))
    total = np.full_like(flat(VERSION, 1), np.nan)
    for version in random_adapter(BASE.config, RANK, 1), VERSION:
        for layer, parameters_N in enumerate(np.split(flat(version, 1), len(prepared_LP))):
            template.prepare(layer, parameters_N, prepared_LP[layer])
        half.refresh()
        half.begin_sum(total)
        own, work = ServerHalf(BASE, version, 1, exact), (BATCHES, passes_in(codec), WEIGHTS)
        for _ in range(2):
            assert exchange(BASE, half, *work) == exchange(BASE, own, *work)
        assert np.array_equal(
            np.concatenate([half.plain(*x) for x in enumerate(np.split(total, len(prepared_LP)))]), own.take_sum()
        )
    half.begin_sum(total)
    half.backward(half.forward(passes_in(codec), True)[1], [None] * 3, WEIGHTS)
    assert not total.any()


@pytest.mark.parametrize("exact", [True, False])
def test_a_template_and_its_twin_hold_no_copy_of_the_weights(exact):
    def template():
        return ServerHalf(BASE, blank_adapter(BASE.config, 64), 1, exact)

    template().at(prepared_LP := np.zeros((BASE.config.layers - 1, template().prepared_floats), np.float32))
    tracemalloc.start()
    template().at(prepared_LP)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < prepared_LP.nbytes / 10
