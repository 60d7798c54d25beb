"""A split server's arithmetic on a CPU. The calls take many legs at once because other hardware gains by it."""

from collections.abc import Sequence

from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.halves import ServerHalf
from fleettune.model.heap import keep_freed_memory
from fleettune.model.prediction import Prediction
from fleettune.model.projection import Start


class Engine:
    width = 1  # how many legs it likes in one call
    graph_share = 1.0  # of `footprint.graph_bytes`, that a kept graph takes

    def __init__(self, base: BaseModel) -> None:
        self.base = base
        self.is_quick = base.config.is_small
        """Whether a pass takes only milliseconds."""
        keep_freed_memory()

    def load(self, version: Adapter, rank: int) -> Start:
        return Start(self.base, version, rank)

    def open(self, start: Start, cut: int, rate: float, exact: bool = True) -> ServerHalf:
        return ServerHalf(start, cut, rate, exact)

    def forward(self, steps: Sequence[tuple[ServerHalf, Floats, Layout, bool]]) -> list[Prediction]:
        return [half.forward(hidden_TD, layout, keep_graph) for half, hidden_TD, layout, keep_graph in steps]

    def backward(self, steps: Sequence[tuple[ServerHalf, Floats]]) -> list[Floats]:
        return [half.backward(gradient_AD) for half, gradient_AD in steps]
