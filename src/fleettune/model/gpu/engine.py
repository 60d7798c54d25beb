"""The methods of `model.engine.Engine`, on any PyTorch device. Products are in bfloat16; the optimizer is not."""

from collections.abc import Iterator, Sequence

import numpy as np
import torch
from torch import Tensor

from fleettune.model import footprint
from fleettune.model.adapter import initial_adapter
from fleettune.model.arrays import Adapter, Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.gpu import kernels
from fleettune.model.gpu.half import Pending, ServerHalf, Start
from fleettune.model.gpu.layer import Layer, load_weight
from fleettune.model.gpu.packing import ALIGNMENT, Rows, aligned
from fleettune.model.gpu.sweep import Sweep, joined
from fleettune.model.prediction import Prediction
from fleettune.model.recipe import Recipe
from fleettune.model.rope import rope_angles

_ANSWERS_AT_ONCE = 1024
_WORKING_SHARE = 0.25
_UNFRAGMENTED_SHARE = 0.85


def suits(config: ModelConfig) -> bool:
    is_llama = len(set(config.attention)) == 1 and not config.attention[0].window and not config.head_norms
    return (
        is_llama
        and config.activation == "silu"
        and all(size % ALIGNMENT == 0 for name in PROJECTIONS for size in config.shape(name))
    )


class GpuEngine:
    width = 16
    is_quick = False
    graph_share = 0.5  # of `footprint.graph_bytes`, which counts float32

    def __init__(self, base: BaseModel, token_limit: int, device: str, dtype: torch.dtype = torch.bfloat16) -> None:
        self.base, self._device, self._dtype = base, torch.device(device), dtype
        self._pinned = self._device.type == "cuda"
        cosine, sine = rope_angles(
            base.config.attention[0].rope, base.config.head_dim, aligned(token_limit + ALIGNMENT)
        )
        turns = torch.tensor(np.stack([np.hstack([cosine, cosine]), np.hstack([-sine, sine])])[:, :, None]).to(device)
        self._layers = {index: Layer(base, index, turns, dtype) for index in range(1, base.config.layers)}
        self._norm = torch.tensor(base.final_norm, device=device), base.config.norm_epsilon
        self._head_VD = load_weight(base.head, self._device, dtype)

    def load(self, version: Adapter, rank: int) -> Start:
        return Start(self.base.config, version, rank, self._device)

    def open(self, start: Start, cut: int, rate: float, exact: bool = True) -> ServerHalf:
        """Legs share their products, so none can have more precision than the engine's."""
        return ServerHalf(start, cut, rate)

    def forward(self, steps: Sequence[tuple[ServerHalf, Floats, Layout, bool]]) -> list[Prediction]:
        halves, hiddens, layouts, keep = zip(*sorted(steps, key=lambda step: step[0].cut), strict=True)
        inputs = list(self._upload(hiddens))
        sweep = Sweep(self._layers, halves, layouts, self._dtype)
        output_AD, graphs = sweep.forward(inputs, keep)
        for half, pending in zip(halves, map(Pending, layouts, inputs, graphs), strict=True):
            half.pending = pending
        sizes = [layout.answer_positions for layout in layouts]
        parts = [self._download(x, sweep.packing.answers, sizes) for x in self._predict(output_AD)]
        predictions = dict(zip(halves, map(Prediction, *parts), strict=True))
        return [predictions[half] for half, *_ in steps]

    def backward(self, steps: Sequence[tuple[ServerHalf, Floats]]) -> list[Floats]:
        halves, gradients = zip(*sorted(steps, key=lambda step: step[0].cut), strict=True)
        gradient_AD = joined(list(self._upload(gradients)))
        layouts, _, graphs = zip(*self._take_pending(halves), strict=True)
        sweep = Sweep(self._layers, halves, layouts, self._dtype)
        output_AD = joined([own.pop()[0] for own in graphs])
        gradient_AD = kernels.rms_norm_gradient(output_AD, *self._norm, gradient_AD, torch.zeros_like(output_AD))
        sizes = [layout.positions for layout in layouts]
        results = self._download(sweep.backward(graphs, gradient_AD), sweep.packing.positions, sizes)
        by_half = dict(zip(halves, results, strict=True))
        return [by_half[half] for half, _ in steps]

    def warm_up(self, recipe: Recipe, positions: int, token_limit: int) -> int:
        """Compiles the kernels before a device waits on them. Returns the bytes that the largest pass leaves free."""
        config, length = self.base.config, token_limit - 1
        graph_bytes = self.graph_share * footprint.graph_bytes(config, 1, positions)
        free, _ = torch.cuda.mem_get_info(self._device)
        self.width = max(1, min(self.width, int(_WORKING_SHARE * free / graph_bytes)))
        start = self.load(initial_adapter(config, recipe.version_rank), recipe.server_rank)
        largest = (length,) * (positions // length)
        # A size is compiled as a constant until it is seen to change, and a size of one always is.
        for legs, lengths in (3, (length // 2 + 1,) * 2), (self.width, largest), (1, (1,)):
            layout, halves = Layout(lengths, lengths), [self.open(start, 1, 0.0) for _ in range(legs)]
            hidden_TD = np.ones((layout.positions, config.width), np.float32)
            self.forward([(half, hidden_TD, layout, False) for half in halves])
            self.backward([(half, hidden_TD) for half in halves])
        free = torch.cuda.mem_get_info(self._device)[0] + torch.cuda.memory_reserved(self._device)
        seats = self.width * footprint.seat_bytes(config, 1, recipe.server_rank, 0)
        return int(_UNFRAGMENTED_SHARE * free) - torch.cuda.max_memory_allocated(self._device) + seats

    def _take_pending(self, halves: Sequence[ServerHalf]) -> list[Pending]:
        """Graphs that were not kept are worked out again, together."""
        pending = {half: half.pending for half in halves if half.pending}
        if len(pending) < len(halves):
            raise ValueError("no forward pass awaits a gradient")
        if lost := [half for half in halves if not pending[half].graphs]:
            layouts, inputs, _ = zip(*(pending[half] for half in lost), strict=True)
            _, graphs = Sweep(self._layers, lost, layouts, self._dtype).forward(inputs, [True] * len(lost))
            pending |= {half: pending[half]._replace(graphs=own) for half, own in zip(lost, graphs, strict=True)}
        for half in halves:
            half.pending = None
        return list(pending.values())

    def _predict(self, output_AD: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        hidden_AD, means, log_sums = kernels.rms_norm(output_AD, *self._norm), [], []
        for some_AD in hidden_AD.split(_ANSWERS_AT_ONCE):
            logits_AV = _wide_product(some_AD, self._head_VD.T)
            weights_AV, total_A1, peak_A1 = kernels.unnormalized_softmax(logits_AV, self._dtype)
            means.append(_wide_product(weights_AV, self._head_VD) / total_A1)
            log_sums.append(peak_A1 + total_A1.log())
        return joined(means), hidden_AD, joined(log_sums)[:, 0]

    def _upload(self, arrays: Sequence[Floats]) -> Iterator[Tensor]:
        """Each with rows of zeros up to the alignment."""
        for array in arrays:
            staged = torch.empty((aligned(len(array)), array.shape[1]), dtype=self._dtype, pin_memory=self._pinned)
            staged[: len(array)], staged[len(array) :] = torch.from_numpy(array), 0
            yield staged.to(self._device, non_blocking=True)

    def _download(self, x: Tensor, rows: Rows, sizes: Sequence[int]) -> list[Floats]:
        staged = torch.empty(x.shape, dtype=torch.float32, pin_memory=self._pinned).copy_(x.float())
        return [own[:size].numpy() for own, size in zip(staged.split(rows.counts), sizes, strict=True)]


def _wide_product(left: Tensor, right: Tensor) -> Tensor:
    """In float32: the gradient is a small difference between the mean row and a label's."""
    return torch.mm(left, right, out_dtype=torch.float32) if left.is_cuda else left.float() @ right.float()
