"""A server half in PyTorch computes what the CPU's does. It runs on the CPU, and also on a GPU where there is one."""

import numpy as np
import pytest
import torch
from torch._dynamo.testing import CompileCounterWithBackend

from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import BadTensor, Codec, decode, encode, encode_flat
from fleettune.model.gpu import half as gpu_half
from fleettune.model.gpu import pointwise
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.server_half import ServerHalf, warm_up
from tests.support.families import FAMILIES, random_model
from tests.support.gpu_half import batches_of, model_of_whole_blocks, results
from tests.support.models import random_adapter
from tests.support.passes import error, exchange, flat, pass_of, true_gradient

devices = pytest.mark.parametrize("device", ["cpu", *["cuda"] * torch.cuda.is_available()])


@pytest.fixture(scope="module")
def base(tmp_path_factory):
    return model_of_whole_blocks(tmp_path_factory.mktemp("model"))


@devices
@pytest.mark.parametrize(("dtype", "bound"), [(torch.float32, 0.005), (torch.bfloat16, 0.1)], ids=str)
@pytest.mark.parametrize(("family", "cut"), [("llama", 1), ("smollm 3", 1), ("qwen 3", 2), ("gemma 3", 1)])
def test_it_computes_what_the_cpu_does(tmp_path, device, dtype, bound, family, cut):
    torch.compiler.reset()
    base = BaseModel(random_model(tmp_path, **FAMILIES[family]))
    version, batches = random_adapter(base.config, 8), batches_of(base, 1, 6, 3)
    passes = [pass_of(base, version, batch, cut, Codec.EXACT) for batch in batches]
    half = GpuHalf(Gpu(base, device, dtype), random_adapter(base.config, 8, seed=1), cut)
    half.load(encode_flat(flat(version, cut), exact=True))
    theirs = results(base, cpu := ServerHalf(base, version, cut), batches, passes)
    assert max(map(error, results(base, half, batches, passes, keep_graph=cut == 1), theirs)) < bound
    given = decode(passes[1].hidden, (passes[1].layout.positions, half.width), Codec.EXACT), passes[1].layout
    assert max(map(error, half.predict(*given), cpu.predict(*given))) < bound


@devices
def test_passes_of_every_codec_share_a_call(base, device, monkeypatch):
    torch.compiler.reset()
    monkeypatch.setattr(gpu_half, "MOST_PASSES", 2)
    codecs = [Codec.INT4, Codec.INT8, Codec.HALF, Codec.INT4, Codec.INT8, Codec.INT4]
    version, batches = random_adapter(base.config, 8), batches_of(base, 2, 5, 1, 4, 1, 3)
    passes = [pass_of(base, version, batch, 1, codec) for batch, codec in zip(batches, codecs, strict=True)]
    passes[0], passes[3] = passes[0]._replace(with_loss=False), passes[3]._replace(columns=b"")
    halves = GpuHalf(Gpu(base, device, torch.float32), version, 1), ServerHalf(base, version, 1)
    errors = list(map(error, *(results(base, half, batches, passes) for half in halves)))
    assert max(errors) < 0.05 and errors[-1] < 0.01  # a last bit can tip a rounding to four


@devices
@pytest.mark.parametrize("codec", [Codec.EXACT, Codec.INT8])
@pytest.mark.parametrize(("dtype", "bound"), [(torch.float32, 0.01), (torch.bfloat16, 0.05)], ids=str)
def test_bad_passes_leave_the_others_as_they_were(base, device, codec, dtype, bound):
    torch.compiler.reset()
    version, batches = random_adapter(base.config, 8), batches_of(base, 2, 3, 1, 4, 2, 3)
    half = GpuHalf(Gpu(base, device, dtype), version, 1)
    passes = [pass_of(base, version, batch, 1, codec) for batch in batches]
    _, (calm,) = exchange(base, half, batches[2:3], passes[2:3], [1.0])
    calm_sum, nan_TD = half.take_sum(), np.full((passes[1].layout.positions, half.width), np.nan, np.float32)
    passes[:2] = passes[0]._replace(hidden=b"short"), passes[1]._replace(hidden=encode(nan_TD, codec))
    replies, activations = half.forward(passes, True)
    given = [true_gradient(base, *each, codec) for each in zip(batches, replies, strict=True)]
    given[3:] = np.sign(given[3]) * np.float32(3e38), None, 0 * given[5]
    gradients = half.backward(activations, given, [1.0] * 6)
    assert [isinstance(reply, BadTensor) for reply in replies] == [True] * 2 + [False] * 4
    assert list(map(type, gradients)) == [type(None), type(None), bytes, BadTensor, type(None), bytes]
    assert error(*(decode(x, (passes[2].layout.positions, half.width), codec) for x in (gradients[2], calm))) < bound
    assert error(half.take_sum(), calm_sum) < bound


@devices
def test_the_compiled_parts_are_right_and_no_size_compiles_them_again(base, device, monkeypatch):
    torch.compiler.reset()
    monkeypatch.setattr(pointwise, "COMPILED_ON", {device})
    version = random_adapter(base.config, 8)
    counter = CompileCounterWithBackend("inductor" if device == "cuda" else "aot_eager")
    with torch.compiler.set_stance(force_backend=counter):
        warm_up(half := GpuHalf(Gpu(base, device), version, 1))
    warm_count = counter.frame_count
    for batches in (
        [Batch.of([(np.arange(2), 1)])],
        batches_of(base, 1),
        batches_of(base, 16, 2, 7),
        batches_of(base, *[1] * 31),
    ):
        passes = [pass_of(base, version, x, 1, Codec.EXACT) for x in batches]
        with torch.compiler.set_stance(force_backend=counter):
            ours = list(results(base, half, batches, passes))
            half.predict(base.embed(batches[0].inputs_T), batches[0].layout)
        assert max(map(error, ours, results(base, ServerHalf(base, version, 1), batches, passes))) < 0.1
    assert 0 < counter.frame_count == warm_count
