import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from fleettune.model.adapter import initial_adapter, of_layers, pack, packed_size, unpack
from fleettune.model.codec import (
    BadTensor,
    Codec,
    decode,
    decode_activations,
    decode_flat,
    encode,
    encode_activations,
    encode_flat,
    encoded_size,
)
from fleettune.model.config import ModelConfig
from tests.support.models import random_adapter
from tests.support.reference import distance, products

ERROR = {Codec.EXACT: 0, Codec.HALF: 5e-5, Codec.INT8: 0.015, Codec.INT4: 0.25}
CONFIG = ModelConfig(layers=3, width=48, mlp_width=130, heads=4, kv_heads=2, head_dim=12, vocab=50, eos_id=0)

pytestmark = pytest.mark.usefixtures("build")
every_codec = pytest.mark.parametrize("codec", Codec)


def noise(*shape):
    return np.random.default_rng(0).standard_normal(shape, np.float32)


@every_codec
@pytest.mark.parametrize("width", [1, 63, 64, 100, 576])
def test_each_token_keeps_its_own_precision(codec, width):
    array = noise(9, width) * np.logspace(-12, 12, 9, dtype=np.float32)[:, None]
    data = encode(array, codec)
    assert len(data) == encoded_size(array.shape, codec)
    decoded = decode(data, array.shape, codec)
    assert decoded.dtype == np.float32
    assert (np.linalg.norm(decoded - array, axis=1) <= ERROR[codec] * np.linalg.norm(array, axis=1)).all()


def test_an_outlier_does_not_flatten_its_block():
    array = noise(50, 128)
    array[:, 3] = 300
    error = decode(encode(array, Codec.INT8), array.shape, Codec.INT8) - array
    assert error.std() < 0.15  # unrotated, a step of 300 / 127 would leave 0.48


@every_codec
@pytest.mark.parametrize("array", [np.zeros((3, 70), np.float32), noise(5), noise(0, 64)])
def test_zeros_vectors_and_nothing_come_back_exactly(codec, array):
    np.testing.assert_array_equal(decode(encode(array, codec), array.shape, codec), array)


@every_codec
@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf])
def test_what_is_not_finite_is_refused(codec, value):
    array = noise(4, 100)
    array[2, 70] = value
    with pytest.raises(BadTensor):
        decode(encode(array, codec), array.shape, codec)


@every_codec
def test_a_wrong_size_is_refused(codec):
    with pytest.raises(BadTensor):
        decode(encode(noise(4, 64), codec), (5, 64), codec)


@every_codec
@settings(deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(st.data())
def test_any_bytes_are_refused_or_finite(codec, data):
    size = encoded_size((2, 70), codec)
    try:
        decoded = decode(data.draw(st.binary(min_size=size, max_size=size)), (2, 70), codec)
    except BadTensor:
        return
    assert np.isfinite(decoded).all()


@every_codec
def test_an_adapter_comes_back(codec):
    adapter = of_layers(random_adapter(CONFIG, 4), range(1, 3))
    data = pack(dict(reversed(adapter.items())), codec)
    assert distance(products(unpack(data, CONFIG, range(1, 3), 4, codec)), products(adapter)) <= ERROR[codec]
    with pytest.raises(BadTensor):
        unpack(data, CONFIG, range(1, 3), 5, codec)


def test_the_first_layers_of_a_pack_are_a_prefix():
    adapter = random_adapter(CONFIG, 4)
    size = packed_size(CONFIG, range(2), 4, Codec.HALF)
    assert pack(adapter, Codec.HALF)[:size] == pack(of_layers(adapter, range(2)), Codec.HALF)


def test_a_first_version_changes_nothing_and_is_the_same_everywhere():
    adapter = initial_adapter(CONFIG, 4)
    assert not any(product.any() for product in products(adapter).values())
    assert pack(adapter, Codec.EXACT) == pack(initial_adapter(CONFIG, 4), Codec.EXACT)


@pytest.mark.parametrize("rows", [1, 300])
def test_a_few_huge_columns_do_not_drown_the_others_at_four_bits(rows):
    hidden_TD = np.random.default_rng(0).standard_normal((rows, 128), np.float32)
    hidden_TD[:, 5] = 40 * hidden_TD[:, 5] + 100
    plain = decode(encode(hidden_TD, Codec.INT4), hidden_TD.shape, Codec.INT4)
    standardized = decode_activations(*encode_activations(hidden_TD, Codec.INT4), hidden_TD.shape, Codec.INT4)
    assert np.std((standardized - hidden_TD)[:, 6:]) < 0.15 < np.std((plain - hidden_TD)[:, 6:])


@pytest.mark.parametrize("count", [0, 1, 64, 1000])
@pytest.mark.parametrize("scale", [1e-20, 1.0, 1e30])
def test_a_flat_vector_keeps_fifteen_bits_at_any_scale(build, count, scale):
    x = (np.random.default_rng(0).uniform(-1, 1, count) * scale).astype(np.float32)
    assert np.array_equal(decode_flat(encode_flat(x, True), True), x)
    data = encode_flat(x, False)
    assert len(data) < 2.1 * count + 140
    np.testing.assert_allclose(decode_flat(data, False), x, atol=scale * 2**-15)


@pytest.mark.parametrize("exact", [True, False])
def test_a_flat_vector_that_is_cut_short_or_not_finite_is_refused(build, exact):
    x = np.ones(200, np.float32)
    for data in encode_flat(x, exact)[:-1], encode_flat(x * np.nan, exact), encode_flat(x * np.inf, exact):
        with pytest.raises(BadTensor):
            decode_flat(data, exact)
