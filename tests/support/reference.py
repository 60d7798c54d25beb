"""The same training on one machine, by transformers, PEFT and the optimizers in torch: what split legs must equal."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import count, product
from pathlib import Path

import numpy as np
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from fleettune.model import muon, optimizer
from fleettune.model.adapter import ROW_NORM, Adapter
from fleettune.model.config import PROJECTIONS, module_name
from fleettune.model.recipe import step_length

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


def mean_square(history: list[torch.Tensor], gradient: torch.Tensor, axis: int, decay: float) -> torch.Tensor:
    """Along that axis, and over the steps so far."""
    history.append(gradient.square().mean(axis, keepdim=True))
    weights = [decay**age for age in reversed(range(len(history)))]
    return sum(weight * square for weight, square in zip(weights, history, strict=True)) / sum(weights)


def dense(factors: dict) -> Products:
    return {key: (b.detach().double() @ a.detach().double()).numpy() for key, (a, b) in factors.items()}


class ReferenceReplica:
    """Every layer but the first, at the version's whole rank, stepped by Muon on the summed losses of its legs."""

    def __init__(self, version: Adapter, rate: float) -> None:
        self.factors, self.examples, self._rate = {}, 0, rate
        for key, (a_RI, b_RO) in version.items():
            if key[0]:
                a, b = torch.tensor(a_RI), torch.tensor(b_RO)
                length, strength = a.norm(dim=1, keepdim=True), (a.norm(dim=1) * b.norm(dim=1))[:, None]
                scale = ((ROW_NORM**2 + (ROW_NORM**4 + 4 * strength**2).sqrt()) / 2).sqrt() / length
                self.factors[key] = torch.nn.Parameter(a * scale), torch.nn.Parameter((b / scale).T.contiguous())
        self._start, self._squares, self._momentum = dense(self.factors), defaultdict(list), defaultdict(float)

    def step(self) -> None:
        rate, self.examples = step_length(self._rate, self.examples), 0
        for key, (a, b) in self.factors.items():
            if a.grad is not None:
                a.data -= muon.A_OVER_B * rate * self._direction((key, "a"), a.grad)
                b.data -= rate * self._direction((key, "b"), b.grad.T).T
                a.grad.zero_(), b.grad.zero_()

    def _direction(self, name: object, gradient: torch.Tensor) -> torch.Tensor:
        columns = mean_square(self._squares[name], gradient, 0, muon.DECAY)
        scale = (columns / (columns.mean() + 1e-30) + muon.FLOOR) ** -0.25
        self._momentum[name] = muon.MOMENTUM * self._momentum[name] + gradient
        x = (gradient + muon.MOMENTUM * self._momentum[name]) * scale
        x, (first, third, fifth) = x / (x.norm() + 1e-15), muon.NEWTON_SCHULZ
        for _ in range(muon.ITERATIONS):
            x = first * x + third * (x @ x.T) @ x + fifth * (x @ x.T) @ (x @ x.T) @ x
        return x * scale / ((x * scale).square().mean().sqrt() + 1e-20)

    def change(self) -> Products:
        return {key: trained - self._start[key] for key, trained in dense(self.factors).items()}


class ReferenceLeg:
    """A PEFT model that trains the version's top `rank` directions below the cut, with the replica's factors above."""

    def __init__(
        self, folder: Path, version: Adapter, cut: int, rank: int, rate: float, replica: ReferenceReplica
    ) -> None:
        model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
        keys = list(product(range(model.config.num_hidden_layers), PROJECTIONS))
        ranks = {module_name(*key): rank if key[0] < cut else len(version[key].a_RI) for key in keys}
        self.model = get_peft_model(
            model, LoraConfig(target_modules=list(ranks), rank_pattern=ranks, alpha_pattern=ranks)
        )
        self._own, self._replica = {}, replica
        for key in keys:
            module = model.get_submodule(module_name(*key))
            a, b = module.lora_A["default"], module.lora_B["default"]
            if key[0] >= cut:
                a.weight, b.weight = replica.factors[key]
                continue
            a_RI, b_RO = map(torch.tensor, version[key])
            module.base_layer.weight.data += b_RO[rank:].T @ a_RI[rank:]
            a.weight.data, b.weight.data = a_RI[:rank].clone(), b_RO[:rank].T.clone()
            self._own[key] = a.weight, b.weight
        self._start = dense(self._own)
        self._rates = (rate * min(optimizer.FULL_STEPS / step, 1) ** 0.5 for step in count(1))
        self._squares = defaultdict(list)

    def step(self, examples: Examples, own_layers: bool = True) -> float:
        """Steps its own layers, and adds to the replica's gradient."""
        loss, answers = self.model(**padded(examples)).loss, sum(answer for _, answer in examples)
        (loss * answers).backward()
        self._replica.examples += len(examples)
        rate = next(self._rates) if own_layers else 0.0
        for key, (a, b) in self._own.items() if own_layers else ():
            for name, factor, gradient in ("a", a.data, a.grad / answers), ("b", b.data.T, b.grad.T / answers):
                rows = mean_square(self._squares[key, name, 1], gradient, 1, optimizer.DECAY)
                gradient = gradient / (rows.sqrt() + optimizer.EPSILON)
                columns = mean_square(self._squares[key, name, 0], gradient, 0, optimizer.DECAY)
                factor -= rate * gradient / (columns + optimizer.FLOOR).sqrt()
        for a, b in self._own.values():
            a.grad = b.grad = None
        return loss.item()

    def change(self) -> Products:
        return {key: trained - self._start[key] for key, trained in dense(self._own).items()}
