"""One pass of several legs through the layers. They are in the order of their cuts, and each joins at its own."""

from collections.abc import Sequence

import torch
from torch import Tensor

from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS
from fleettune.model.gpu.half import ServerHalf, by_projection
from fleettune.model.gpu.layer import Graph, Layer
from fleettune.model.gpu.packing import Packing, aligned

Graphs = list[list[Tensor]]


class Sweep:
    def __init__(
        self, layers: dict[int, Layer], halves: Sequence[ServerHalf], layouts: Sequence[Layout], dtype: torch.dtype
    ) -> None:
        self._halves, self._config = halves, halves[0].start.config
        self._layers = {index: layer for index, layer in layers.items() if index >= halves[0].cut}
        self._present = {index: sum(half.cut <= index for half in halves) for index in self._layers}
        device = halves[0].trained_YRW.device
        self._packings = {legs: Packing(layouts[:legs], device) for legs in set(self._present.values())}
        self.packing = self._packings[len(halves)]
        self._factors_YNRW = self._stack_factors(dtype)

    def forward(self, inputs: Sequence[Tensor], keep: Sequence[bool]) -> tuple[Tensor, list[Graphs]]:
        """The output at the answers, and the graphs that are to be kept.

        A kept graph is a copy. A view would hold on to every leg's memory until the slowest had come back.
        """
        graphs: list[Graphs] = [[] for _ in self._halves]

        def share_out(tensors: Sequence[Tensor], counts: Sequence[list[int]]) -> None:
            parts = (x.split(rows) for x, rows in zip(tensors, counts, strict=True))
            for leg, own in enumerate(zip(*parts, strict=True)):
                if keep[leg]:
                    graphs[leg].append([x.clone() for x in own] if len(counts[0]) > 1 else list(own))

        hidden_TD = inputs[0][:0]
        for index, layer in self._layers.items():
            packing = self._packings[self._present[index]]
            if joining := [x_TD for half, x_TD in zip(self._halves, inputs, strict=True) if half.cut == index]:
                hidden_TD = torch.cat([hidden_TD, *joining])
            hidden_TD, graph = layer.forward(hidden_TD, packing, self._factors(index))
            share_out(graph, layer.counts(packing))
        share_out([hidden_TD], [self.packing.answers.counts])
        return hidden_TD, graphs

    def backward(self, graphs: Sequence[Graphs], gradient_TD: Tensor) -> Tensor:
        """Uses up the graphs, steps each half, and returns the gradients at their cuts, end to end."""
        finished: list[Tensor] = []
        rank = max(half.start.rank for half in self._halves)
        gradients_YNRW = torch.empty_like(self._factors_YNRW[:, :, :rank])
        for index, layer in reversed(self._layers.items()):
            legs = self._present[index]
            graph = Graph(*map(joined, zip(*(own.pop() for own in graphs[:legs]), strict=True)))
            gradient_TD, into = layer.backward(graph, gradient_TD, self._packings[legs], self._factors(index))
            gradients_YNRW[index, :legs] = torch.cat([x[:, :rank] for name in PROJECTIONS for x in into[name]], 2)
            going_on = sum(self.packing.positions.counts[: self._present.get(index - 1, 0)])
            if going_on < len(gradient_TD):
                finished.insert(0, gradient_TD[going_on:])
                gradient_TD = gradient_TD[:going_on]
        for leg, half in enumerate(self._halves):
            half.step(gradients_YNRW[half.cut :, leg, : half.start.rank])
        return joined(finished)

    def _factors(self, index: int) -> dict[str, tuple[Tensor, Tensor]]:
        return by_projection(self._config, self._factors_YNRW[index, : self._present[index]])

    def _stack_factors(self, dtype: torch.dtype) -> Tensor:
        """Each leg's trained directions, then its version's frozen ones, then zeros up to one rank for all."""
        versions = [half.start.version_YRW for half in self._halves]
        (layers, _, width), most = versions[0].shape, aligned(max(version.shape[1] for version in versions))
        factors_YNRW = versions[0].new_zeros((layers, len(versions), most, width), dtype=dtype)
        for leg, (half, version_YRW) in enumerate(zip(self._halves, versions, strict=True)):
            cut, rank = half.cut, half.start.rank
            factors_YNRW[cut:, leg, :rank] = half.trained_YRW
            factors_YNRW[cut:, leg, rank : version_YRW.shape[1]] = version_YRW[cut:, rank:]
        return factors_YNRW


def joined(parts: Sequence[Tensor]) -> Tensor:
    return parts[0] if len(parts) == 1 else torch.cat(parts)
