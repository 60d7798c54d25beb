"""One transformer layer for many legs: a frozen product that they share, and a grouped one for each leg's factors."""

from collections.abc import Sequence
from typing import NamedTuple

import torch
from torch import Tensor
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.nn.functional import grouped_mm, scaled_dot_product_attention

from fleettune.model.base import BaseModel
from fleettune.model.config import PROJECTIONS
from fleettune.model.gpu import kernels
from fleettune.model.gpu.packing import Packing, Rows
from fleettune.model.weights import Weight

Stacked = dict[str, tuple[Tensor, Tensor]]
"""For each projection, every leg's `a_NRI` and `b_NRO`."""

_QKV, _OUT, _GATE_UP, _DOWN = ("q", "k", "v"), ("o",), ("gate", "up"), ("down",)
_ATTENTION = [SDPBackend.FLASH_ATTENTION, SDPBackend.MATH]  # cuDNN would make a new plan for every shape


class Graph(NamedTuple):
    """What the backward pass needs. From `middle_TD` on, the last layer has only the answers' rows."""

    input_TD: Tensor
    q: Tensor
    k: Tensor
    v: Tensor
    low_qkv: Tensor  # between the two factors
    middle_TD: Tensor
    gate_TF: Tensor
    up_TF: Tensor
    low_rest: Tensor


def load_weight(weight: Weight, device: torch.device, dtype: torch.dtype) -> Tensor:
    return torch.cat([torch.tensor(tile).to(device, dtype) for _, tile in weight.tiles()])


class Layer:
    def __init__(self, base: BaseModel, index: int, turns: Tensor, dtype: torch.dtype) -> None:
        device, config = turns.device, base.config
        self._matrices = {name: load_weight(base.matrix(index, name), device, dtype) for name in PROJECTIONS}
        self._biases = {name: torch.tensor(base.bias(index, name), device=device) for name in config.biased}
        self._attention_norm = torch.tensor(base.gains(index)["attention_input"], device=device), config.norm_epsilon
        self._mlp_norm = torch.tensor(base.gains(index)["mlp_input"], device=device), config.norm_epsilon
        self._turns, self._is_last = turns, index == config.layers - 1

    def forward(self, input_TD: Tensor, packing: Packing, factors: Stacked) -> tuple[Tensor, Graph]:
        rows, residual_TD = packing.positions, input_TD
        (q, k, v), low_qkv = self._project(_QKV, kernels.rms_norm(input_TD, *self._attention_norm), rows, factors)
        attended = _attend(*kernels.spread(q, k, v, packing.rows_EL, self._turns))
        attended = kernels.gather(attended, packing.example_T, packing.place_T)
        if self._is_last:
            rows, attended, residual_TD = packing.answers, *(x[packing.answer_rows_A] for x in (attended, input_TD))
        [middle_TD], low_out = self._project(_OUT, attended, rows, factors)
        middle_TD += residual_TD
        normed_TD = kernels.rms_norm(middle_TD, *self._mlp_norm)
        (gate_TF, up_TF), low_gate_up = self._project(_GATE_UP, normed_TD, rows, factors)
        [output_TD], low_down = self._project(_DOWN, kernels.gated(gate_TF, up_TF), rows, factors)
        low_rest = torch.cat([low_out, low_gate_up, low_down], 1)
        return output_TD.add_(middle_TD), Graph(input_TD, q, k, v, low_qkv, middle_TD, gate_TF, up_TF, low_rest)

    def counts(self, packing: Packing) -> list[list[int]]:
        """Each leg's rows in each tensor of a graph."""
        later = packing.answers if self._is_last else packing.positions
        early = Graph._fields.index("middle_TD")
        return [packing.positions.counts] * early + [later.counts] * (len(Graph._fields) - early)

    def backward(self, graph: Graph, gradient_TD: Tensor, packing: Packing, factors: Stacked) -> tuple[Tensor, Stacked]:
        """The gradients of the input and of the factors."""
        rows, into = packing.answers if self._is_last else packing.positions, Stacked()
        low_out, *low_gate_up, low_down = graph.low_rest.chunk(4, 1)

        gradient_TF, between = self._input_gradient(_DOWN, [gradient_TD], rows, factors)
        product_TF, *gate_up = kernels.gated_gradient(graph.gate_TF, graph.up_TF, gradient_TF)
        into |= _factor_gradients(_DOWN, product_TF, [low_down], between, [gradient_TD], rows)
        del gradient_TF, product_TF
        normed_TD, between = self._input_gradient(_GATE_UP, gate_up, rows, factors)
        x_TD = kernels.rms_norm(graph.middle_TD, *self._mlp_norm)
        into |= _factor_gradients(_GATE_UP, x_TD, low_gate_up, between, gate_up, rows)
        middle_TD = kernels.rms_norm_gradient(graph.middle_TD, *self._mlp_norm, normed_TD, gradient_TD)

        spread = [x.requires_grad_() for x in kernels.spread(graph.q, graph.k, graph.v, packing.rows_EL, self._turns)]
        attended_ELHK = _attend(*spread)
        attended = kernels.gather(attended_ELHK.detach(), packing.example_T, packing.place_T)
        gradient, between = self._input_gradient(_OUT, [middle_TD], rows, factors)
        x = attended[packing.answer_rows_A] if self._is_last else attended
        into |= _factor_gradients(_OUT, x, [low_out], between, [middle_TD], rows)
        if self._is_last:
            gradient = torch.zeros_like(attended).index_add_(0, packing.answer_rows_A, gradient)
            middle_TD = torch.zeros_like(graph.input_TD).index_add_(0, packing.answer_rows_A, middle_TD)

        gradient_THK = gradient.unflatten(1, attended_ELHK.shape[2:])
        gradient_ELHK = kernels.gather_gradient(gradient_THK, packing.rows_EL, packing.real_EL)
        qkv = torch.autograd.grad(attended_ELHK, spread, gradient_ELHK)
        qkv = kernels.spread_gradient(*qkv, packing.example_T, packing.place_T, self._turns)
        normed_TD, between = self._input_gradient(_QKV, qkv, packing.positions, factors)
        x_TD = kernels.rms_norm(graph.input_TD, *self._attention_norm)
        into |= _factor_gradients(_QKV, x_TD, graph.low_qkv.chunk(3, 1), between, qkv, packing.positions)
        return kernels.rms_norm_gradient(graph.input_TD, *self._attention_norm, normed_TD, middle_TD), into

    def _project(self, names: Sequence[str], x_TI: Tensor, rows: Rows, factors: Stacked) -> tuple[list[Tensor], Tensor]:
        """The factors' part is written first: the frozen product then adds to it at no cost."""
        low = grouped_mm(x_TI, _first_factors(names, factors).mT, offs=rows.ends_N)
        outputs = []
        for name, low_TR in zip(names, low.chunk(len(names), 1), strict=True):
            y_TO = grouped_mm(low_TR, factors[name][1], offs=rows.ends_N).addmm_(x_TI, self._matrices[name].T)
            outputs.append(y_TO.add_(self._biases[name]) if name in self._biases else y_TO)
        return outputs, low

    def _input_gradient(
        self, names: Sequence[str], gradients: Sequence[Tensor], rows: Rows, factors: Stacked
    ) -> tuple[Tensor, Tensor]:
        """Also returns the gradient between the two factors."""
        pairs = list(zip(names, gradients, strict=True))
        between = torch.cat([grouped_mm(y_TO, factors[name][1].mT, offs=rows.ends_N) for name, y_TO in pairs], 1)
        gradient_TI = grouped_mm(between, _first_factors(names, factors), offs=rows.ends_N)
        for name, gradient_TO in pairs:
            gradient_TI.addmm_(gradient_TO, self._matrices[name])
        return gradient_TI, between


def _first_factors(names: Sequence[str], factors: Stacked) -> Tensor:
    return torch.cat([factors[name][0] for name in names], 1)


def _factor_gradients(
    names: Sequence[str], x_TI: Tensor, lows: Sequence[Tensor], between: Tensor, gradients: Sequence[Tensor], rows: Rows
) -> Stacked:
    firsts = grouped_mm(between.T, x_TI, offs=rows.ends_N).chunk(len(names), 1)
    return {
        name: (a_NRI, grouped_mm(low_TR.T, gradient_TO, offs=rows.ends_N))
        for name, a_NRI, low_TR, gradient_TO in zip(names, firsts, lows, gradients, strict=True)
    }


def _attend(q: Tensor, k: Tensor, v: Tensor) -> Tensor:
    with sdpa_kernel(_ATTENTION):
        q, k, v = (x.transpose(1, 2) for x in (q, k, v))
        return scaled_dot_product_attention(q, k, v, is_causal=True, enable_gqa=True).transpose(1, 2)
