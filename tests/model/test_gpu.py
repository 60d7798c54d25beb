"""A server half in PyTorch computes what the CPU's does. It runs on the CPU, and also on a GPU where there is one."""

import numpy as np
import pytest
import torch

from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import BadTensor
from fleettune.model.gpu.engine import Gpu
from fleettune.model.halves import DeviceHalf
from fleettune.model.server_half import ServerHalf
from tests.support.models import WHOLE_BLOCKS, random_adapter, random_examples, random_model
from tests.support.reference import distance, products

DEVICES = ["cpu", *["cuda"] * torch.cuda.is_available()]
FAMILIES = {
    "llama": {"attention_bias": True, "tie_word_embeddings": False},
    "smollm3": {"no_rope_layer_interval": 2},
    "gemma3_text": {"sliding_window": 7, "layer_types": ["sliding_attention", "full_attention"] * 2},
}


def a_pass(half, base, version, seed, cut=1, keep_graph=True):
    """The loss, and the gradient at the cut."""
    examples = [(np.r_[1:9, ids], answer) for ids, answer in random_examples(base.config, 6, seed)]
    device, batch = DeviceHalf(base, version, cut, 4, 0.0), Batch.as_tree(examples)
    prediction, activations = half.forward(device.forward(batch), batch.layout, cut, keep_graph)
    loss, gradient_AD = device.loss(prediction)
    return loss, half.backward(activations, gradient_AD)


def two_cycles(base, gpu):
    """Devices of three cuts share each step, and a version is adopted in between."""
    version, newer = random_adapter(base.config, 8), random_adapter(base.config, 8, seed=1)
    half, passes = ServerHalf(base, version, gpu=gpu), []
    for step in range(2):
        passes += [a_pass(half, base, version, 3 * step + cut, cut, keep_graph=cut != 2) for cut in (1, 2, 3)]
        half.step(0.002)
        half.adopt(newer)
    return *zip(*passes, strict=True), products(half.take_change())


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(("dtype", "bound"), [(torch.float32, 0.005), (torch.bfloat16, 0.15)], ids=str)
@pytest.mark.parametrize("family", FAMILIES)
def test_it_learns_what_the_cpu_does(tmp_path, device, dtype, bound, family):
    torch.compiler.reset()
    base = BaseModel(random_model(tmp_path, family, num_hidden_layers=4, **WHOLE_BLOCKS, **FAMILIES[family]))
    losses, gradients, change = two_cycles(base, Gpu(base, device, dtype))
    their_losses, their_gradients, their_change = two_cycles(base, None)
    assert losses == pytest.approx(their_losses, rel=bound / 10)
    for ours, theirs in zip(gradients, their_gradients, strict=True):
        assert np.linalg.norm(ours - theirs) < bound * np.linalg.norm(theirs)
    assert distance(change, their_change) < 2 * bound


@pytest.mark.parametrize("device", DEVICES)
def test_one_pass_that_overflows_leaves_the_step_as_it_was(tmp_path, device):
    base = BaseModel(random_model(tmp_path, **WHOLE_BLOCKS))
    version, gpu = random_adapter(base.config, 8), Gpu(base, device, torch.float32)
    calm, troubled = ServerHalf(base, version, gpu=gpu), ServerHalf(base, version, gpu=gpu)
    batch = Batch.of(random_examples(base.config, 2))
    prediction, activations = troubled.forward(base.embed(batch.inputs_T), batch.layout, 1, True)
    with pytest.raises(BadTensor, match="finite"), np.errstate(all="ignore"):
        troubled.backward(activations, prediction.mean_row_AD * np.float32(1e38))
    for half in calm, troubled:
        a_pass(half, base, version, 0)
        half.step(0.002)
    assert distance(products(troubled.take_change()), products(calm.take_change())) < 1e-4
