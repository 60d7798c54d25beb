"""The native kernels against numpy's, at the edges of their blocks and tiles."""

import shutil
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from fleettune.model import kernels
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor, Codec, decode, encode
from fleettune.model.kernels import portable
from fleettune.model.kernels.interface import Group, Heads
from fleettune.model.layer import LastLayer, Layer
from fleettune.model.projection import Projection, Start
from fleettune.model.rope import rope_angles
from tests.support.models import random_adapter

BASE = BaseModel(SMALL_MODEL)
VERSION = random_adapter(BASE.config, 40)
NATIVE = [name for name in kernels.BUILDS if name != "numpy"]
LAYOUTS = [
    Layout((1,), (1,)),
    Layout((47,), (47,)),
    Layout((48,), (1,)),
    Layout((16, 33), (15, 32)),
    Layout((1, 1, 2, 191, 7, 64, 31), (1, 1, 1, 97, 3, 33, 17)),
]

native = pytest.mark.parametrize("build", NATIVE, indirect=True)
narrow = pytest.mark.parametrize(
    "run", [pytest.param(run, id=name) for name, (run, _) in kernels.NARROW_BUILDS.items()]
)


def noise(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def through_a_layer(kind, layout, rank, scale=1.0, run=None):
    """The output, the input's gradient, and each factor's."""
    start = Start(BASE, VERSION, rank)
    trained = {key: start.top(*key) for key in VERSION if key[0] == 1}
    into = {key: factors._make(np.full_like(x, np.nan) for x in factors) for key, factors in trained.items()}
    layer = kind(start, 1, trained, run or kernels.fastest)
    output, graph = layer.forward(noise(layout.positions, BASE.config.width) * scale, layout)
    return [output, layer.backward(graph, noise(*output.shape), into), *(x for pair in into.values() for x in pair)]


def assert_close(ours, theirs):
    for our, their in zip(ours, theirs, strict=True):
        np.testing.assert_allclose(our, their, rtol=0, atol=2e-4 * max(1, np.abs(their).max()), equal_nan=False)


def test_they_are_built_wherever_they_can_be():
    if not (shutil.which("cc") and Path(sysconfig.get_path("include"), "Python.h").exists()):
        pytest.skip("no compiler")
    assert "baseline" in NATIVE, "run: python setup.py build_ext --inplace"
    assert kernels.for_model(BASE.config) is not portable


@native
@pytest.mark.parametrize("kind", [Layer, LastLayer])
@pytest.mark.parametrize("layout", LAYOUTS, ids=lambda layout: str(layout.positions))
@pytest.mark.parametrize("rank", [1, 7, 16, 17, 40])
def test_a_layer(build, monkeypatch, kind, layout, rank):
    ours = through_a_layer(kind, layout, rank)
    monkeypatch.setattr(kernels, "fastest", portable)
    assert_close(ours, through_a_layer(kind, layout, rank))


@native
@pytest.mark.parametrize("scale", [1e-3, 1, 100])
def test_the_head_with_flat_and_sharp_logits(build, scale):
    hidden_AD = noise(50, BASE.config.width) * np.float32(scale)
    assert_close(kernels.fastest.predict(BASE.head, hidden_AD), portable.predict(BASE.head, hidden_AD))


@narrow
@pytest.mark.parametrize("kind", [Layer, LastLayer])
@pytest.mark.parametrize("layout", LAYOUTS, ids=lambda layout: str(layout.positions))
@pytest.mark.parametrize("rank", [4, 7, 16, 17, 40])  # with one rank and one position, a sum may cancel to noise
def test_a_narrow_layer(run, kind, layout, rank):
    exact = through_a_layer(kind, layout, rank, run=portable)
    for our, their in zip(through_a_layer(kind, layout, rank, run=run), exact, strict=True):
        assert np.linalg.norm(our - their) <= 0.05 * np.linalg.norm(their) + 1e-4


@narrow
@pytest.mark.parametrize("scale", [0.01, 8, 12])
def test_a_narrow_head_keeps_the_gradient_of_a_sure_prediction(run, scale):
    rows_AD = BASE.head.values[100:150]
    hidden_AD = scale * rows_AD / np.vecdot(rows_AD, rows_AD)[:, None]
    (ours_AD, our_A), (theirs_AD, their_A) = (each.predict(BASE.head, hidden_AD) for each in (run, portable))
    sure_AD = BASE.head.values[(hidden_AD @ BASE.head.values.T).argmax(axis=1)]
    assert np.all(
        np.linalg.norm(ours_AD - theirs_AD, axis=1) < 0.05 * np.linalg.norm(theirs_AD - sure_AD, axis=1) + 1e-5
    )
    assert np.all(abs(our_A - their_A) < 0.05 * (their_A - np.vecdot(hidden_AD, sure_AD)) + 1e-5)


@narrow
def test_a_narrow_product_holds_the_largest_sums_beside_the_smallest(run):
    """Each position is one of the matrix's own rows, which is the worst case for a sum of whole numbers."""
    matrix_OI, start = BASE.matrix(1, "down").values, Start(BASE, VERSION, 40)
    sizes_T1 = np.logspace(-12, 12, len(matrix_OI), dtype=np.float32)[:, None]

    def product(run):
        down = Projection((1, "down"), start.frozen(1, "down", run.fold), None, start.top(1, "down"))
        return run.project(Group(None, (down,)), matrix_OI * sizes_T1, None)[0][0] / sizes_T1

    errors_T, norms_T = np.linalg.norm([product(run) - product(portable), product(portable)], axis=2)
    assert np.all(errors_T < 0.01 * norms_T)


@narrow
def test_narrow_kernels_launder_no_nan(run):
    assert all(np.isnan(x).all() for x in through_a_layer(Layer, LAYOUTS[3], 4, np.float32("nan"), run))
    assert np.isnan(run.predict(BASE.head, np.full((2, BASE.config.width), np.nan, np.float32))[0]).all()


@native
def test_threads_share_nothing(build):
    alone = through_a_layer(Layer, LAYOUTS[-1], 16)
    with ThreadPoolExecutor(4) as pool:
        for result in pool.map(lambda _: through_a_layer(Layer, LAYOUTS[-1], 16), range(8)):
            assert all(map(np.array_equal, result, alone))


@native
def test_a_nan_is_not_laundered_into_a_number(build):
    assert all(np.isnan(x).all() for x in through_a_layer(Layer, LAYOUTS[3], 4, scale=np.float32("nan")))
    mean_row_AD, _ = kernels.fastest.predict(BASE.head, np.full((2, BASE.config.width), np.nan, np.float32))
    with pytest.raises(BadTensor):
        decode(encode(mean_row_AD, Codec.INT8), mean_row_AD.shape, Codec.INT8)


@native
@pytest.mark.parametrize(
    ("keys", "queries"),
    [((9,), (9,)), ((11,), (11,)), ((10,), (9,)), ((12, -2), (12, -2)), ((4, 6), (6, 4)), ((10,), (5, 5)), ((), ())],
)
def test_a_layout_that_does_not_fit_its_tensors_is_refused(build, keys, queries):
    with pytest.raises(ValueError, match="a kernel needs"):
        kernels.fastest.attend([noise(10, 128) for _ in "qkv"], Heads(keys, queries, *rope_angles(None, 32, 16)))


@native
@pytest.mark.parametrize("x", [noise(5, 64), noise(128, 5).T, noise(5, 128).astype(np.float64)])
def test_a_tensor_of_another_shape_or_type_is_refused(build, x):
    with pytest.raises(ValueError, match="a kernel needs"):
        kernels.fastest.predict(BASE.head, x)


@native
@pytest.mark.parametrize("codec", [Codec.INT8, Codec.INT4])
def test_any_build_decodes_what_another_encoded(build, monkeypatch, codec):
    array = noise(37, 200)
    data = encode(array, codec)
    ours = decode(data, array.shape, codec)
    monkeypatch.setattr(kernels, "fastest", portable)
    assert_close([ours], [decode(data, array.shape, codec)])
    assert np.mean(np.frombuffer(data, np.uint8) == np.frombuffer(encode(array, codec), np.uint8)) > 0.999
