"""A batch packed as a prefix tree has the loss and the gradients that PEFT gives its examples one by one."""

import numpy as np
import pytest
import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from fleettune.model import kernels
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.export import export_peft
from tests.support.models import WHOLE_BLOCKS, examples_that_begin_alike, random_adapter, random_model
from tests.support.passes import loss_and_gradient
from tests.support.reference import padded

RANK = 8


@pytest.mark.parametrize(("exact", "bound"), [(True, 1e-4), (False, 0.1)])
@pytest.mark.parametrize("family", [{}, {"model_type": "gemma3_text", "sliding_window": 20}], ids=["llama", "gemma"])
def test_a_tree_changes_nothing(tmp_path, build, family, exact, bound):
    base = BaseModel(random_model(tmp_path / "base", **WHOLE_BLOCKS, **family))
    version, examples = random_adapter(base.config, RANK), examples_that_begin_alike(base.config)
    tree = Batch.as_tree(examples)
    assert tree.layout.positions < Batch.of(examples).layout.positions / 2
    loss, gradient = loss_and_gradient(base, version, tree, kernels.for_model(base.config, exact))

    export_peft(version, base.config, tmp_path)
    model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(base.folder), tmp_path, is_trainable=True)
    (their_loss := model(**padded(examples)).loss).backward()
    modules = [model.base_model.model.get_submodule(base.config.place(*key)[0]) for key in version]
    pairs = [(each.lora_A["default"].weight.grad, each.lora_B["default"].weight.grad.T) for each in modules]
    theirs = torch.cat([x.flatten() for pair in pairs for x in pair]).numpy()
    assert loss == pytest.approx(their_loss.item(), rel=bound / 10)
    assert np.linalg.norm(gradient - theirs) < bound * np.linalg.norm(theirs)
