"""A GPU's half says what its graphs take, goes on when memory runs out, and keeps to its own GPU."""

from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch.utils._pytree import tree_leaves

from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import BadTensor, Codec
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from tests.support.families import FAMILIES, random_model
from tests.support.gpu_half import batches_of, model_of_whole_blocks, results
from tests.support.models import random_adapter
from tests.support.passes import error, exchange, pass_of


@pytest.fixture(scope="module")
def base(request, tmp_path_factory):
    if family := getattr(request, "param", None):
        return BaseModel(random_model(tmp_path_factory.mktemp("model"), **FAMILIES[family]))
    return model_of_whole_blocks(tmp_path_factory.mktemp("model"))


@pytest.fixture
def half(base):
    return GpuHalf(Gpu(base, "cpu", torch.float32), random_adapter(base.config, 8), 1)


def passes_of(half, batches):
    return [pass_of(half._base, random_adapter(half._base.config, 8), batch, 1, Codec.EXACT) for batch in batches]


@pytest.mark.parametrize("base", [None, "lfm2", "qwen 3.5", "qwen 3.5 with vision"], indirect=True)
@pytest.mark.parametrize("lengths", [[[2]] * 30, [[190], *[[2] * 16] * 8], [[40] * 4] * 4], ids=str)
def test_a_kept_graph_takes_no_more_than_is_budgeted(half, lengths):
    batches = [Batch.of([(np.arange(length) % 50, 1) for length in each]) for each in lengths]
    _, kept = half.forward(passes_of(half, batches), keep_graph=True)
    storages = [x.untyped_storage() for x in tree_leaves(kept) if isinstance(x, torch.Tensor)]
    taken = sum({each.data_ptr(): each.nbytes() for each in storages}.values())
    assert taken <= half.graph_bytes([batch.layout for batch in batches]) < 1.1 * taken


@pytest.mark.parametrize("where", ["_predictions", "_encode"])
def test_passes_that_do_not_fit_together_are_computed_in_parts(half, monkeypatch, where):
    work = getattr(half, where)

    def only_for_two(*arguments):
        if len(next(each for each in arguments if isinstance(each, list))) > 2:
            raise torch.OutOfMemoryError
        return work(*arguments)

    batches = batches_of(half._base, 2, 5, 1, 4, 3)
    expected = list(results(half._base, half, batches, passes := passes_of(half, batches)))
    monkeypatch.setattr(half, where, only_for_two)
    assert max(error(*pair) for pair in zip(results(half._base, half, batches, passes), expected, strict=True)) < 1e-4


def test_a_pass_that_does_not_fit_alone_stops_no_other(half, monkeypatch):
    def only_for_few_examples(input_TD, layouts, keep_graph, work=half._through_layers):
        if any(len(each.lengths) > 4 for each in layouts):
            raise torch.OutOfMemoryError
        return work(input_TD, layouts, keep_graph)

    monkeypatch.setattr(half, "_through_layers", only_for_few_examples)
    batches = batches_of(half._base, 2, 5, 1)
    replies, gradients = exchange(half._base, half, batches, passes_of(half, batches), [1.0] * 3)
    assert isinstance(replies[1], BadTensor) and list(map(type, gradients)) == [bytes, type(None), bytes]


def test_no_memory_for_new_weights_refuses_only_the_passes_that_meet_it(half, monkeypatch):
    batches, twin = batches_of(half._base, 2, 1), half.at(half._prepared_LP)
    expected = half.forward(passes := passes_of(half, batches), False)[0]
    with monkeypatch.context() as patch:
        patch.setattr(half._gpu, "tensor", Mock(side_effect=torch.OutOfMemoryError))
        twin.refresh()
        assert [type(reply) for reply in twin.forward(passes, False)[0]] == [BadTensor] * 2
    assert [*twin.forward(passes, False)[0]] == [*expected]


def test_the_thread_that_makes_a_half_takes_its_gpu(half, monkeypatch):
    monkeypatch.setattr(torch.cuda, "set_device", set_device := Mock())
    half._gpu.device, half._gpu.tensor = torch.device("cuda:3"), Mock(side_effect=torch.from_numpy)
    GpuHalf(half._gpu, random_adapter(half._gpu.config, 8), 1)
    set_device.assert_called_once_with(torch.device("cuda:3"))
