"""The same training on one machine, by transformers and PEFT: what split legs must equal."""

import re
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from fleettune.model.adapter import Adapter
from fleettune.model.config import module_name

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


class _Unfused(torch.nn.Module):
    """One of Phi-3's fused matrices as its projections apart, so that PEFT gives each its own factors."""

    def __init__(self, fused: torch.nn.Linear, **heights: int) -> None:
        super().__init__()
        for name, weight in zip(heights, fused.weight.data.split(list(heights.values())), strict=True):
            self.add_module(name, linear := torch.nn.Linear(*weight.shape[::-1], bias=False))
            linear.weight.data = weight

    def forward(self, x):
        return torch.cat([part(x) for part in self.children()], -1)


def _unfuse(attention, mlp) -> None:
    queries, wide = attention.o_proj.in_features, mlp.down_proj.in_features
    keys = attention.num_key_value_heads * attention.head_dim
    attention.qkv_proj = _Unfused(attention.qkv_proj, q_proj=queries, k_proj=keys, v_proj=keys)
    mlp.gate_up_proj = _Unfused(mlp.gate_up_proj, gate_proj=wide, up_proj=wide)


class Reference:
    """A PEFT model with a version's factors, and the gradients that split passes must add up to."""

    def __init__(self, folder: Path, version: Adapter, cut: int) -> None:
        model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32, attn_implementation="eager")
        for layer in model.model.layers if model.config.model_type == "phi3" else ():
            _unfuse(layer.self_attn, layer.mlp)
        model.lm_head.register_forward_hook(lambda _, __, logits: setattr(self, "_uncapped", logits))
        found = {re.sub(r"(qkv|gate_up)_proj\.", "", name): name for name, _ in model.named_modules()}
        names, rank = [found[module_name(*key)] for key in version], len(version[0, "q"].a_RI)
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
        length = min(len(examples) ** 0.5, float((at_logits @ head).norm() / head.norm(dim=1).max()))
        lower = {key: part.double().numpy() for key, part in zip(self._lower, parts, strict=False)}
        return output.loss.item(), (upper * length / upper.norm()).numpy(), lower

    def change(self, gradients: Sequence[Products], directions: Sequence[int]) -> Products:
        """A leg's update: minus its passes' summed gradient, less what these directions cannot reach."""
        change = {}
        for key, factors in self._lower.items():
            gradient = sum(each[key] for each in gradients)
            rows = [factor[directions].astype(np.float64) for factor in factors]
            off_inputs, off_outputs = (np.eye(x.shape[1]) - np.linalg.pinv(x) @ x for x in rows)
            change[key] = off_outputs @ gradient @ off_inputs - gradient
        return change
