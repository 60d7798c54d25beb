"""The same training on one machine, by transformers and PEFT: what split legs must equal."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest
import torch
import transformers
from peft import LoraConfig, get_peft_model

from fleettune.model.adapter import Adapter, initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.inference import Inference

Examples = Sequence[tuple[np.ndarray, int]]
Products = dict[tuple[int, str], np.ndarray]


def products(adapter: Adapter) -> Products:
    """Each matrix's dense change."""
    return {key: b_RO.T.astype(np.float64) @ a_RI for key, (a_RI, b_RO) in adapter.items()}


def distance(ours: Products, theirs: Products) -> float:
    """The worst matrix's error, as a share of its norm."""
    assert ours.keys() == theirs.keys()
    return max(float(np.linalg.norm(ours[key] - theirs[key]) / (np.linalg.norm(theirs[key]) or 1)) for key in theirs)


def padded(examples: Examples) -> dict[str, torch.Tensor]:
    """A batch as transformers wants it."""
    ids = torch.zeros((len(examples), max(len(tokens) for tokens, _ in examples)), dtype=torch.long)
    mask, labels = torch.zeros_like(ids), torch.full_like(ids, -100)
    for row, (tokens, answer) in enumerate(examples):
        end = len(tokens)
        ids[row, :end], mask[row, :end] = torch.from_numpy(np.array(tokens, np.int64)), 1
        labels[row, end - answer : end] = ids[row, end - answer : end]
    return {"input_ids": ids, "attention_mask": mask, "labels": labels}


def loaded(folder: Path) -> torch.nn.Module:
    """The model as transformers computes it."""
    auto_class = getattr(transformers, ModelConfig.load(folder).auto_class)
    return auto_class.from_pretrained(folder, dtype=torch.float32, attn_implementation="eager")


def assert_same_loss(folder):
    ids, base = np.random.default_rng(0).integers(1, 200, 40), BaseModel(folder)
    theirs = loaded(folder)(torch.tensor(ids)[None], labels=torch.tensor(ids)[None])
    ours = Inference(base, initial_adapter(base.config, 4)).loss([(ids, 39)])
    assert ours == pytest.approx(theirs.loss.item(), abs=1e-4)


class _Unfused(torch.nn.Module):
    """A fused matrix as its projections apart, so that PEFT gives each its own factors."""

    def __init__(self, fused: torch.nn.Linear, heights: dict[str, int]) -> None:
        super().__init__()
        for name, weight in zip(heights, fused.weight.data.split(list(heights.values())), strict=True):
            self.add_module(name, linear := torch.nn.Linear(*weight.shape[::-1], bias=False))
            linear.weight.data = weight

    def forward(self, x):
        return torch.cat([part(x) for part in self.children()], -1)


def _unfuse(model: torch.nn.Module, config: ModelConfig, version: Adapter) -> list[str]:
    """Gives each of the version's projections a module of its own, and returns their names."""
    heights, names = dict[str, dict[str, int]](), []
    for layer, projection in version:
        name, rows, height = config.place(layer, projection)
        if rows != slice(0, height):
            heights.setdefault(name, {})[projection] = rows.stop - rows.start
            name = f"{name}.{projection}"
        names.append(name)
    for name, its_heights in heights.items():
        model.set_submodule(name, _Unfused(model.get_submodule(name), its_heights))
    return names


class Reference:
    """A PEFT model with a version's factors, and the gradients that split passes must add up to."""

    def __init__(self, folder: Path, version: Adapter, cut: int) -> None:
        model, config = loaded(folder), ModelConfig.load(folder)
        model.lm_head.register_forward_hook(lambda _, __, logits: setattr(self, "_uncapped", logits))
        names, rank = _unfuse(model, config, version), len(next(iter(version.values())).a_RI)
        self._logit_scale = config.logit_scale
        self.model = get_peft_model(model, LoraConfig(target_modules=names, r=rank, lora_alpha=rank))
        self._modules = dict(zip(version, map(model.get_submodule, names), strict=True))
        self._lower = {key: factors for key, factors in version.items() if key[0] < cut}
        self.load(version)

    def load(self, adapter: Adapter) -> None:
        for key, (a_RI, b_RO) in adapter.items():
            self._modules[key].lora_A["default"].weight.data = torch.tensor(a_RI)
            self._modules[key].lora_B["default"].weight.data = torch.tensor(b_RO.T)

    def one_pass(self, examples: Examples) -> tuple[float, np.ndarray, Products]:
        """The mean loss; the upper factors' gradient, flat and of the length that counts; each lower matrix's."""
        frozen = [self._modules[key].base_layer.weight.requires_grad_() for key in self._lower]
        modules = [module for key, module in self._modules.items() if key not in self._lower]
        factors = [side["default"].weight for module in modules for side in (module.lora_A, module.lora_B)]
        output, answers = self.model(**padded(examples)), sum(answer for _, answer in examples)
        *parts, at_logits = torch.autograd.grad(answers * output.loss, [*frozen, *factors, self._uncapped])
        upper = torch.cat([(x.T if index % 2 else x).flatten() for index, x in enumerate(parts[len(frozen) :])])
        head = self.model.get_output_embeddings().weight.detach()
        length = min(
            len(examples) ** 0.5, float((at_logits @ head).norm() / head.norm(dim=1).max()) / self._logit_scale
        )
        lower = {key: part.double().numpy() for key, part in zip(self._lower, parts, strict=False)}
        return output.loss.item(), (upper * length / upper.norm()).numpy(), lower

    def gradient(self, examples: Examples) -> tuple[float, np.ndarray]:
        """The mean loss, and the gradient of all factors, flat."""
        loss = self.model(**padded(examples)).loss
        factors = [side["default"].weight for each in self._modules.values() for side in (each.lora_A, each.lora_B)]
        parts = [x.T if index % 2 else x for index, x in enumerate(torch.autograd.grad(loss, factors))]
        return loss.item(), torch.cat([x.flatten() for x in parts]).numpy()

    def change(self, gradients: Sequence[Products], directions: Sequence[int]) -> Products:
        """A leg's update: minus its passes' summed gradient, less what these directions cannot reach."""
        change = {}
        for key, factors in self._lower.items():
            gradient = sum(each[key] for each in gradients)
            rows = [factor[directions].astype(np.float64) for factor in factors]
            off_inputs, off_outputs = (np.eye(x.shape[1]) - np.linalg.pinv(x) @ x for x in rows)
            change[key] = off_outputs @ gradient @ off_inputs - gradient
        return change
