"""The planner's estimates against what is really allocated."""

import tracemalloc

import numpy as np
import pytest

from fleettune.model import footprint
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, of_layers, pack, unpack
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch, Layout
from fleettune.model.codec import Codec, encode
from fleettune.model.halves import DeviceHalf
from fleettune.model.kernels.portable import Shortlist
from fleettune.model.server_half import Pass, ServerHalf
from tests.support.models import random_examples, random_model

VERSION_RANK = 32
LARGE = {"hidden_size": 1024, "intermediate_size": 4096, "num_attention_heads": 16, "num_key_value_heads": 4}


LARGE_MODELS = {
    "read in tiles": LARGE,
    "lfm2": LARGE | {"model_type": "lfm2", "layer_types": ["conv", "full_attention", "conv"]},
    "qwen 3.5": LARGE
    | {"model_type": "qwen3_5_text", "head_dim": 128, "full_attention_interval": 2, "linear_num_value_heads": 16},
}


@pytest.fixture(scope="module", params=["kept in memory", "read in tiles"])
def folder(request, tmp_path_factory):
    if request.param == "kept in memory":
        return SMALL_MODEL
    settings = LARGE_MODELS[request.param]
    return random_model(tmp_path_factory.mktemp("large"), dtype="bfloat16", vocab_size=8192, **settings)


@pytest.fixture(autouse=True)
def traced(folder):
    tracemalloc.start()
    yield
    tracemalloc.stop()


def held():
    return tracemalloc.get_traced_memory()[0]


def packed_version(config, layers):
    return pack(of_layers(initial_adapter(config, VERSION_RANK), layers), VERSION_CODEC)


plans = pytest.mark.parametrize(("cut", "rank", "examples"), [(1, 4, 2), (1, 4, 8), (2, 8, 16), (2, 32, 4)])


@plans
def test_a_device_peaks_where_the_planner_expects(folder, build, cut, rank, examples):
    estimate, peak = device_estimate_and_peak(folder, cut, rank, examples, exact=True)
    assert estimate == pytest.approx(peak, rel=0.1)


@plans
def test_int8_kernels_need_no_more(folder, cut, rank, examples):
    estimate, peak = device_estimate_and_peak(folder, cut, rank, examples, exact=False)
    assert peak < 1.05 * estimate


@pytest.mark.parametrize("folder", ["lfm2", "qwen 3.5"], indirect=True)
def test_mixers_that_carry_a_state_take_what_is_planned_on_devices_and_servers(folder):
    for plan in (1, 4, 8), (2, 32, 4):
        estimate, peak = device_estimate_and_peak(folder, *plan, exact=True)
        assert estimate == pytest.approx(peak, rel=0.1)
        assert device_estimate_and_peak(folder, *plan, exact=False)[1] < 1.05 * estimate
    test_a_server_holds_what_it_budgets(folder, cut=1)


def device_estimate_and_peak(folder, cut, rank, examples, exact):
    base = BaseModel(folder)
    config, data = base.config, packed_version(base.config, range(cut))
    batch = Batch.of(random_examples(config, examples, lengths=(30, 80)))
    rows_AD = np.ones((batch.layout.answer_positions, config.width), np.float32)
    shortlist = Shortlist(np.arange(16 * len(rows_AD)).reshape(-1, 16) % config.vocab, rows_AD[:, :9])
    before = held()
    tracemalloc.reset_peak()
    version = unpack(data, config, range(cut), VERSION_RANK, VERSION_CODEC)
    half = DeviceHalf(base, version, cut, rank, exact)
    half.forward(batch)  # and is sent back, with no gradient
    for _ in range(2):
        hidden_TD = half.forward(batch)
        half.gradient(shortlist, rows_AD)
        half.loss(shortlist, rows_AD)
        half.backward(hidden_TD)
    pack(half.change(), VERSION_CODEC)
    peak = tracemalloc.get_traced_memory()[1] - before
    return footprint.device_bytes(config, cut, rank, VERSION_RANK, batch.layout.positions), peak


@pytest.mark.parametrize("cut", [1, 2])
def test_a_server_holds_what_it_budgets(folder, cut):
    base = BaseModel(folder)
    config, layers = base.config, range(base.config.layers)
    layout = Layout(lengths=(50,) * 6, answers=(50,) * 6)  # a budget is for the worst case
    data = packed_version(config, layers)

    hidden = encode(np.ones((layout.positions, config.width), np.float32), Codec.EXACT)

    def forward(half, keep_graph):
        return half.forward([Pass(layout, hidden, b"", Codec.EXACT, True)], keep_graph)[1]

    def replica():
        half = ServerHalf(base, unpack(data, config, layers, VERSION_RANK, VERSION_CODEC), cut)
        half.backward(forward(half, True), [np.ones((layout.positions, config.width), np.float32)], [1.0])
        return half

    replica()  # reads the weights
    marks = [held()]
    half = replica()
    marks.append(held())
    passes = []
    for keep_graph in False, True:
        passes.append(forward(half, keep_graph))
        marks.append(held())
    between_passes, without_graph, with_graph = np.diff(marks)
    share = 3 / 5 * (config.layers - cut) / (config.layers - 1)  # nothing is packed, and no pass is running
    assert footprint.replica_bytes(config, VERSION_RANK) * share == pytest.approx(between_passes, rel=0.1)
    assert footprint.pass_bytes(config, layout.positions) == pytest.approx(without_graph, rel=0.1)
    assert footprint.graph_bytes(config, cut, layout.positions) == pytest.approx(with_graph - without_graph, rel=0.1)
