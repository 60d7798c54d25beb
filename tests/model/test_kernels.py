"""The native kernels against numpy's, at the edges of their blocks and tiles. ARM's run under an emulator."""

import shutil
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from fleettune.model import kernels
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.kernels import PORTABLE
from fleettune.model.kernels.compiled import Compiled
from fleettune.model.kernels.fine_int8 import FineInt8
from fleettune.model.kernels.int8 import Int8
from fleettune.model.kernels.portable import BLOCK, LIKELIEST, ROTATION, Heads, count_runs, soft_cap, times_cap_slope
from fleettune.model.prediction import chances_for
from fleettune.model.projection import Start
from fleettune.model.rope import rope_angles
from fleettune.model.stack import Stack
from tests.support import qemu
from tests.support.models import WHOLE_BLOCKS, random_adapter, random_model
from tests.support.passes import assert_is_fair

BASE = BaseModel(SMALL_MODEL)
LAYOUTS = [
    Layout((1,), (1,)),
    Layout((47,), (47,)),
    Layout((48,), (1,)),
    Layout((16, 33), (15, 32)),
    Layout((1, 1, 2, 131, 7, 64, 31), (1, 1, 1, 97, 3, 33, 17), (0, 0, 1, 2, 4, 7, 0)),
]
layouts = pytest.mark.parametrize("layout", LAYOUTS, ids=lambda layout: str(layout.positions))


@pytest.fixture(scope="module", params=[*kernels.NATIVE, "emulated ARM"])
def native(request, tmp_path_factory):
    if request.param in kernels.NATIVE:
        yield kernels.NATIVE[request.param]
        return
    if not qemu.IS_INSTALLED:
        pytest.skip(f"needs {qemu.COMPILER} and {qemu.EMULATOR}")
    build = qemu.ArmBuild(tmp_path_factory.mktemp("arm"))
    with build.process:
        yield build


@pytest.fixture
def int8(native):
    return Int8(native, shared=False, sparing=False)


@pytest.fixture(scope="module")
def gemma(tmp_path_factory):
    return BaseModel(random_model(tmp_path_factory.mktemp("gemma"), "gemma3_text", sliding_window=40, **WHOLE_BLOCKS))


def noise(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def through_a_layer(run, layout, index=1, rank=16, version_rank=32, scale=1.0, base=BASE):
    """The output, the input's gradient, and each factor's."""
    start = Start(base, random_adapter(base.config, version_rank), rank)
    stack = Stack(start, range(index, index + 1), run)
    output, graphs = stack.forward(noise(layout.positions, base.config.width) * scale, layout)
    gradient_TD, gradient = stack.backward(graphs, noise(*output.shape))
    return [output, gradient_TD, *(x for pair in stack.as_factors(gradient).values() for x in pair)]


def assert_close(ours, theirs, share=1e-4):
    for our, their in zip(ours, theirs, strict=True):
        assert np.linalg.norm(our - their) <= share * np.linalg.norm(their) + 1e-4


def test_they_are_built_wherever_they_can_be():
    if not (shutil.which("cc") and Path(sysconfig.get_path("include"), "Python.h").exists()):
        pytest.skip("no compiler")
    assert list(kernels.NATIVE) == [name for name, runs in kernels.NATIVE["baseline"].runnable().items() if runs]
    assert kernels.for_model(BASE.config) is not PORTABLE


def test_the_native_code_stays_small():
    sources = Path(kernels.__file__).with_name("native").glob("*.[ch]")
    assert 0 < sum(len(path.read_text().splitlines()) for path in sources) < 1300


@layouts
@pytest.mark.parametrize("index", [0, 1, 5])
def test_a_layer(native, layout, index):
    assert_close(through_a_layer(Compiled(native), layout, index), through_a_layer(PORTABLE, layout, index))


@layouts
@pytest.mark.parametrize(("index", "rank", "version_rank"), [(0, 4, 32), (1, 32, 32), (1, 7, 7), (5, 37, 40)])
def test_a_layer_in_int8(int8, layout, index, rank, version_rank):
    ours, exact = (through_a_layer(run, layout, index, rank, version_rank) for run in (int8, PORTABLE))
    assert_close(ours[:1], exact[:1], 0.05)
    assert_close(ours, exact, 0.2)


@pytest.mark.parametrize("rank", [7, 32])
def test_a_layer_with_fine_products_goes_forward_as_in_float32(native, rank):
    runs = FineInt8(native, shared=False, sparing=False), PORTABLE
    ours, exact = (through_a_layer(run, LAYOUTS[-1], 5, rank, rank) for run in runs)
    assert_close(ours[:1], exact[:1], 0.001)
    assert_close(ours, exact, 0.1)


def test_a_layer_with_a_window_and_shared_key_heads(native, int8, gemma):
    exact = through_a_layer(PORTABLE, LAYOUTS[-1], base=gemma)
    assert_close(through_a_layer(Compiled(native), LAYOUTS[-1], base=gemma), exact)
    assert_close(through_a_layer(int8, LAYOUTS[-1], base=gemma), exact, 0.1)


@pytest.mark.parametrize("lasting", [False, True])
@pytest.mark.parametrize("backward", [False, True])
def test_a_product_holds_outliers_and_the_largest_rows_beside_the_smallest(int8, backward, lasting):
    weight = BASE.matrix(1, "down")
    outputs, inputs = weight.shape[:: -1 if backward else 1]
    x = noise(61, inputs) * np.logspace(-12, 12, 61, dtype=np.float32)[:, None]
    x[:, 5] *= 30
    rest = weight, backward, noise(32, inputs) / 100, noise(32, outputs) / 10, lasting
    ours, exact = (
        run.multiply_adapted(run.operand(x), run.adapt(*rest), None)[0].astype(np.float64) for run in (int8, PORTABLE)
    )
    assert np.all(np.linalg.norm(ours - exact, axis=1) < 0.03 * np.linalg.norm(exact, axis=1))


@pytest.mark.parametrize("width", [448, 512, 576, 1536])
@pytest.mark.parametrize("share_at_the_top", [1, 0.3, 0.15])
def test_a_row_times_itself_overflows_no_narrow_sum(int8, width, share_at_the_top):
    is_at_the_top = np.random.default_rng(0).random((32, width)) < share_at_the_top
    x = ((np.sign(noise(32, width)) * is_at_the_top).reshape(-1, BLOCK) @ ROTATION.T).reshape(32, width)
    for sign in 1, -1:
        assert np.abs(int8.thin(int8.operand(sign * x), x) - sign * x @ x.T).max() < 0.05 * share_at_the_top * width


def expected_of_a_shortlist(run, head, hidden_AD, cap=0.0):
    """The mean row that it gives on average over fair draws, and its log-sum-exp."""
    shortlist = run.shortlist(head, hidden_AD, chances_for(b"", len(hidden_AD), count_runs(head.shape[0])), cap)
    likeliest_AL, best_AL = shortlist.tokens_AK[:, :LIKELIEST], shortlist.weights_AK[:, :LIKELIEST]
    logits_AV = soft_cap(hidden_AD @ head.values.T, cap)
    weights_AV = np.exp(logits_AV - logits_AV.max(axis=1, keepdims=True), dtype=np.float64)
    np.put_along_axis(weights_AV, likeliest_AL, 0, 1)
    weights_AV *= (shortlist.weights_AK[:, LIKELIEST:].sum(axis=1) / weights_AV.sum(axis=1))[:, None]
    np.put_along_axis(weights_AV, likeliest_AL, best_AL, 1)
    return times_cap_slope(weights_AV, logits_AV, cap) @ head.values, shortlist.log_sum_exp_A


def test_the_head_draws_each_word_by_its_chance(int8, tmp_path):
    head = BaseModel(random_model(tmp_path, vocab_size=1100, **WHOLE_BLOCKS)).head
    hidden_AD = np.repeat(noise(1, 64), 1000, axis=0)
    shortlist = int8.shortlist(head, hidden_AD, chances_for(b"", 1000, count_runs(1100)))
    assert_is_fair(shortlist, head.values @ hidden_AD[0])


@pytest.mark.parametrize("predict", [expected_of_a_shortlist, Int8.predict])
@pytest.mark.parametrize("scale", [0.01, 8, 12])
def test_the_head_keeps_the_gradient_of_a_sure_prediction(int8, scale, predict):
    rows_AD = BASE.head.values[100:150]
    hidden_AD = scale * rows_AD / np.vecdot(rows_AD, rows_AD)[:, None]
    ours_AD, our_A = predict(int8, BASE.head, hidden_AD)
    theirs_AD, their_A = PORTABLE.predict(BASE.head, hidden_AD)
    sure_AD = BASE.head.values[(hidden_AD @ BASE.head.values.T).argmax(axis=1)]
    errors_A, gradients_A = (np.linalg.norm(theirs_AD - x, axis=1) for x in (ours_AD, sure_AD))
    assert np.all(errors_A < 0.05 * gradients_A + 1e-5)
    assert np.all(abs(our_A - their_A) < 0.05 * (their_A - np.vecdot(hidden_AD, sure_AD)) + 1e-5)


@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
def test_a_ragged_head_in_any_type(int8, tmp_path, dtype):
    head = BaseModel(random_model(tmp_path, dtype=dtype, vocab_size=1001, **WHOLE_BLOCKS)).head
    hidden_AD = 10 * noise(9, 64)
    assert_close(expected_of_a_shortlist(int8, head, hidden_AD), PORTABLE.predict(head, hidden_AD), 0.005)
    assert_close(int8.predict(head, hidden_AD), PORTABLE.predict(head, hidden_AD), 0.005)


def test_a_capped_head_in_int8(int8):
    hidden_AD = 3 * noise(9, BASE.config.width)
    capped, plain = (PORTABLE.predict(BASE.head, hidden_AD, cap) for cap in (8.0, 0.0))
    assert_close(expected_of_a_shortlist(int8, BASE.head, hidden_AD, 8.0), capped, 0.01)
    assert_close(int8.predict(BASE.head, hidden_AD, 8.0), capped, 0.01)
    assert np.all(capped[1] < plain[1] - 0.1)


def test_capped_attention_in_c(native):
    heads = Heads(np.array([[70, 0, 70]], np.float32), *rope_angles(None, 32, 70), 0.5, 40, cap=2.0)
    *qkv, gradient = np.split(noise(280, 64), 4)
    ours, theirs = (
        [run.attend(qkv, heads), *run.attend_gradient(qkv, heads, gradient)] for run in (Compiled(native), PORTABLE)
    )
    assert_close(ours, theirs, 1e-4)
    assert not np.allclose(ours[0], PORTABLE.attend(qkv, heads._replace(cap=0.0)), atol=0.1)


def test_a_nan_is_not_laundered_into_a_number(native, int8):
    for run in Compiled(native), int8:
        assert all(np.isnan(x).all() for x in through_a_layer(run, LAYOUTS[3], scale=np.float32("nan")))
    assert np.isnan(int8.log_sum_exp(BASE.head, np.full((2, BASE.config.width), np.nan, np.float32))).all()


def test_threads_share_nothing():
    run = kernels.for_model(BASE.config, exact=False)
    alone = through_a_layer(run, LAYOUTS[-1])
    with ThreadPoolExecutor(4) as pool:
        for result in pool.map(lambda _: through_a_layer(run, LAYOUTS[-1]), range(8)):
            assert all(map(np.array_equal, result, alone))


@pytest.mark.parametrize(
    "examples",
    [
        [(9, 0, 9)],
        [(11, 0, 11)],
        [(10, 0, 9)],
        [(12, 0, 12), (-2, 0, -2)],
        [(4, 0, 6), (6, 0, 4)],
        [(12, 2, 10)],
        [(4, 0, 4), (11, 5, 6)],
        [(4, 0, 4), (17, 11, 6)],
    ],
)
def test_a_layout_that_does_not_fit_its_tensors_is_refused(native, examples):
    heads = Heads(np.array(examples, np.float32), *rope_angles(None, 32, 16), 1.0, 16)
    with pytest.raises(ValueError, match="a kernel needs"):
        Compiled(native).attend([noise(10, 128) for _ in "qkv"], heads)


@pytest.mark.parametrize("name", kernels.NATIVE)
@pytest.mark.parametrize("x", [noise(5, 64), noise(128, 5).T, noise(5, 128).astype(np.float64)])
def test_a_tensor_of_another_shape_or_type_is_refused(name, x):
    with pytest.raises(ValueError, match="a kernel needs"):
        kernels.NATIVE[name].operand(x, np.empty((5, 34), np.float32))


@pytest.mark.parametrize("codec", [Codec.INT8, Codec.INT4])
def test_any_build_decodes_what_another_encoded(native, monkeypatch, codec):
    monkeypatch.setattr(kernels, "fastest", Compiled(native))
    data = encode(array := noise(37, 200), codec)
    ours = decode(data, array.shape, codec)
    monkeypatch.setattr(kernels, "fastest", PORTABLE)
    assert_close([ours], [decode(data, array.shape, codec)])
    assert np.mean(np.frombuffer(data, np.uint8) == np.frombuffer(encode(array, codec), np.uint8)) > 0.999
