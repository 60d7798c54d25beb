"""What a GPU keeps for a version and for a leg. All of a layer's factors lie side by side, in one matrix."""

from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from fleettune.model import optimizer
from fleettune.model.arrays import Adapter, Factors
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS, ModelConfig


def by_projection(config: ModelConfig, x_RW: Any) -> dict[str, tuple[Any, Any]]:
    """Views of each projection's two factors, in an array or a tensor."""
    edges = [0, *accumulate(width for name in PROJECTIONS for width in reversed(config.shape(name)))]
    return {
        name: (x_RW[..., edges[2 * i] : edges[2 * i + 1]], x_RW[..., edges[2 * i + 1] : edges[2 * i + 2]])
        for i, name in enumerate(PROJECTIONS)
    }


class Start:
    def __init__(self, config: ModelConfig, version: Adapter, rank: int, device: torch.device) -> None:
        if not all(1 <= rank <= len(a_RI) for a_RI, _ in version.values()):
            raise ValueError(f"cannot train {rank} directions of this version")
        layers = [np.hstack([x for name in PROJECTIONS for x in version[i, name]]) for i in range(config.layers)]
        self.config, self.rank = config, rank
        self.version_YRW = torch.from_numpy(np.stack(layers, dtype=np.float32)).to(device)


class Pending(NamedTuple):
    """A step between its two trips."""

    layout: Layout
    input_TD: Tensor
    graphs: list[list[Tensor]]  # each layer's, and then the last one's output; empty if they must be worked out again


class ServerHalf:
    def __init__(self, start: Start, cut: int, rate: float) -> None:
        if not 1 <= cut < start.config.layers:
            raise ValueError(f"cannot cut {start.config.layers} layers at {cut}")
        self.start, self.cut, self._rate = start, cut, rate
        self.trained_YRW = start.version_YRW[cut:, : start.rank].clone(memory_format=torch.contiguous_format)
        self._widths = [width for name in PROJECTIONS for width in reversed(start.config.shape(name))]
        like, (layers, rank, _) = self.trained_YRW, self.trained_YRW.shape
        self._rows_YRF = like.new_zeros(layers, rank, len(self._widths))
        self._columns_Y1W = torch.zeros_like(like[:, :1])
        self._steps = 0
        self.pending: Pending | None = None

    def step(self, gradient_YRW: Tensor) -> None:
        """As `optimizer.Optimizer` does."""
        self._steps += 1
        blend, rate, epsilon, floor = optimizer.pace(self._steps, self._rate)
        factors = gradient_YRW.float().split(self._widths, -1)
        self._rows_YRF.lerp_(torch.stack([factor.square().mean(-1) for factor in factors], -1), blend)
        sizes = (self._rows_YRF.sqrt() + epsilon).split(1, -1)
        step_YRW = torch.cat([factor / size for factor, size in zip(factors, sizes, strict=True)], -1)
        self._columns_Y1W.lerp_(step_YRW.square().mean(1, keepdim=True), blend)
        self.trained_YRW.addcdiv_(step_YRW, (self._columns_Y1W + floor).sqrt(), value=-rate)

    def change(self) -> Adapter:
        """As `Stack.change` gives it."""
        config, start_YRW = self.start.config, self.start.version_YRW[self.cut :, : self.start.rank]
        trained, start = by_projection(config, self.trained_YRW), by_projection(config, start_YRW)
        change: Adapter = {}
        for name in PROJECTIONS:
            (a, b), (first_a, first_b) = trained[name], start[name]
            stacks = (torch.cat(pair, 1).cpu().numpy() for pair in ((a, a - first_a), (b - first_b, first_b)))
            change |= {(layer, name): Factors(*pair) for layer, pair in enumerate(zip(*stacks, strict=True), self.cut)}
        return change
