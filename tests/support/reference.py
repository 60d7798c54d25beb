"""The same leg on one machine, by transformers, PEFT and the optimizer in torch: what a split leg must equal."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import count, product
from pathlib import Path

import numpy as np
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from fleettune.model import optimizer
from fleettune.model.adapter import Adapter
from fleettune.model.config import PROJECTIONS, module_name

Examples = Sequence[tuple[np.ndarray, int]]
Products = dict[tuple[int, str], np.ndarray]


def products(adapter: Adapter) -> Products:
    """Each matrix's dense change."""
    return {key: b_RO.T.astype(np.float64) @ a_RI for key, (a_RI, b_RO) in adapter.items()}


def distance(ours: Products, theirs: Products) -> float:
    """The worst matrix's error, as a share of its norm."""
    assert ours.keys() == theirs.keys()
    return max(float(np.linalg.norm(ours[key] - theirs[key]) / np.linalg.norm(theirs[key])) for key in theirs)


def padded(examples: Examples) -> dict[str, torch.Tensor]:
    """A batch as transformers wants it."""
    ids = torch.zeros((len(examples), max(len(tokens) for tokens, _ in examples)), dtype=torch.long)
    mask, labels = torch.zeros_like(ids), torch.full_like(ids, -100)
    for row, (tokens, answer) in enumerate(examples):
        end = len(tokens)
        ids[row, :end], mask[row, :end] = torch.from_numpy(np.array(tokens, np.int64)), 1
        labels[row, end - answer : end] = ids[row, end - answer : end]
    return {"input_ids": ids, "attention_mask": mask, "labels": labels}


class ReferenceLeg:
    """Trains the version's top `device_rank` directions below the cut and its top `server_rank` above."""

    def __init__(
        self, folder: Path, version: Adapter, cut: int, device_rank: int, server_rank: int, rate: float
    ) -> None:
        model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
        keys = list(product(range(model.config.num_hidden_layers), PROJECTIONS))
        ranks = {module_name(*key): device_rank if key[0] < cut else server_rank for key in keys}
        self.model = get_peft_model(
            model, LoraConfig(target_modules=list(ranks), rank_pattern=ranks, alpha_pattern=ranks)
        )
        self._modules = {key: model.get_submodule(module_name(*key)) for key in keys}
        with torch.no_grad():
            for key, module in self._modules.items():
                rank, (a_RI, b_RO) = ranks[module_name(*key)], map(torch.tensor, version[key])
                module.base_layer.weight += b_RO[rank:].T @ a_RI[rank:]
                module.lora_A["default"].weight.copy_(a_RI[:rank])
                module.lora_B["default"].weight.copy_(b_RO[:rank].T)
        self._start = self._products()
        self._rates = (rate * min(optimizer.FULL_STEPS / step, 1) ** 0.5 for step in count(1))
        self._squares = defaultdict(list)

    def step(self, examples: Examples) -> float:
        loss = self.model(**padded(examples)).loss
        loss.backward()
        rate = next(self._rates)
        for key, module in self._modules.items():
            a, b = module.lora_A["default"].weight, module.lora_B["default"].weight
            for name, factor, gradient in ("a", a.data, a.grad), ("b", b.data.T, b.grad.T):
                gradient = gradient / (self._mean_square((key, name), gradient, 1).sqrt() + optimizer.EPSILON)
                factor -= rate * gradient / (self._mean_square((key, name), gradient, 0) + optimizer.FLOOR).sqrt()
        self.model.zero_grad()
        return loss.item()

    def _mean_square(self, factor: object, gradient: torch.Tensor, axis: int) -> torch.Tensor:
        """Along that axis, and over the steps so far."""
        history = self._squares[factor, axis]
        history.append(gradient.square().mean(axis, keepdim=True))
        weights = [optimizer.DECAY**age for age in reversed(range(len(history)))]
        return sum(weight * square for weight, square in zip(weights, history, strict=True)) / sum(weights)

    def change(self) -> Products:
        return {key: trained - self._start[key] for key, trained in self._products().items()}

    def _products(self) -> Products:
        return {
            key: module.get_delta_weight("default").detach().double().numpy() for key, module in self._modules.items()
        }
