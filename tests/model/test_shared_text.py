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
from fleettune.model.kernels.portable import Norm
from fleettune.model.projection import Start
from fleettune.model.stack import Stack
from tests.support.models import WHOLE_BLOCKS, random_adapter, random_examples, random_model
from tests.support.reference import padded

RANK = 8


def examples_that_begin_alike(config):
    """Two instructions that begin alike themselves, a repeat, an example that another continues, and a stranger."""
    (first, _), (more, _) = random_examples(config, 2, lengths=(40, 50))
    stranger, *rests = random_examples(config, 9, seed=1, lengths=(3, 40))
    instructions = [first, np.concatenate([first[:11], more])] * 4
    examples = [(np.concatenate([ids, rest]), answer) for ids, (rest, answer) in zip(instructions, rests, strict=True)]
    return [*examples, examples[0], (np.concatenate([examples[1][0], more]), 3), stranger]


def loss_and_gradient(base, version, batch, exact):
    run, norm = kernels.for_model(base.config, exact), Norm(base.final_norm, base.config.norm_epsilon)
    stack = Stack(Start(base, version, RANK), range(base.config.layers), run)
    output_AD, graphs = stack.forward(base.embed(batch.inputs_T), batch.layout)
    hidden_AD, label_rows_AD = run.normalize(output_AD, norm), base.head.rows(batch.labels_A)
    mean_row_AD, log_sum_exp_A = run.predict(base.head, hidden_AD)
    gradient_AD = run.normalize_gradient(output_AD, norm, (mean_row_AD - label_rows_AD) / len(hidden_AD))
    return (log_sum_exp_A - np.vecdot(hidden_AD, label_rows_AD)).mean(), stack.backward(graphs, gradient_AD)[1]


@pytest.mark.parametrize(("exact", "bound"), [(True, 1e-4), (False, 0.1)])
@pytest.mark.parametrize("family", [{}, {"model_type": "gemma3_text", "sliding_window": 20}], ids=["llama", "gemma"])
def test_a_tree_changes_nothing(tmp_path, build, family, exact, bound):
    base = BaseModel(random_model(tmp_path / "base", **WHOLE_BLOCKS, **family))
    version, examples = random_adapter(base.config, RANK), examples_that_begin_alike(base.config)
    tree = Batch.as_tree(examples)
    assert tree.layout.positions < Batch.of(examples).layout.positions / 2
    loss, gradient = loss_and_gradient(base, version, tree, exact)

    export_peft(version, base.config, tmp_path)
    model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(base.folder), tmp_path, is_trainable=True)
    (their_loss := model(**padded(examples)).loss).backward()
    modules = [model.base_model.model.get_submodule(base.config.place(*key)[0]) for key in version]
    pairs = [(each.lora_A["default"].weight.grad, each.lora_B["default"].weight.grad.T) for each in modules]
    theirs = torch.cat([x.flatten() for pair in pairs for x in pair]).numpy()
    assert loss == pytest.approx(their_loss.item(), rel=bound / 10)
    assert np.linalg.norm(gradient - theirs) < bound * np.linalg.norm(theirs)
