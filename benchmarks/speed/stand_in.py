"""A stand-in for a GPU's server half at Llama 3.2 1B's widths, which costs its host what the real one would.

The host's own work is done at full size: joining and slicing the wire's bytes, packing, the weights and the sum, and a
copy of all that would cross the bus. The issuing is the real `GpuHalf`'s, compiled, on a model of as many layers that
is as narrow as can be. Its arithmetic takes the place of the kernels' launches. The GPU's time is a sleep.
"""

import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch

from benchmarks.speed.llama_shape import CONFIG, write_weights
from fleettune.model.adapter import initial_adapter
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, decode_flat, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import graph_bytes, server_flops
from fleettune.model.gpu.codec import Blocks
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.gpu.layer import layer
from fleettune.model.gpu.packing import Packing
from fleettune.model.prediction import EncodedPrediction
from fleettune.model.server_half import Pass, warm_up, with_rows

NARROW = {"hidden_size": 64, "intermediate_size": 64, "num_attention_heads": 2, "num_key_value_heads": 1}


def narrow_half(folder: Path) -> GpuHalf:
    base = BaseModel(write_weights(folder, CONFIG | NARROW | {"vocab_size": 64, "eos_token_id": 0}))
    gpu = Gpu(base, "cpu", torch.float32)
    gpu.layer = torch.compile(layer)
    warm_up(half := GpuHalf(gpu, initial_adapter(base.config, 4), cut=1))
    return half


class StandIn:
    def __init__(self, config: ModelConfig, rank: int, narrow: GpuHalf, gpu_flops_per_s: float) -> None:
        self._config, self._rank, self._narrow, self._gpu_flops_per_s = config, rank, narrow, gpu_flops_per_s
        self.width, self.group_positions = config.width, narrow.group_positions
        self._sum: Floats | None = None

    def load(self, parameters: bytes) -> None:
        self._weights = decode_flat(parameters, exact=False).copy()

    def take_sum(self) -> Floats | None:
        taken, self._sum = self._sum, None
        return None if taken is None else taken.copy()

    def graph_bytes(self, layouts: Sequence[Layout]) -> int:
        return graph_bytes(self._config, 1, sum(each.positions for each in layouts))

    def forward(self, passes: Sequence[Pass], keep_graph: bool) -> tuple[list[EncodedPrediction], object]:
        codec, whole = passes[0].codec, Layout.joined([each.layout for each in passes])
        columns = [decode(each.columns, (2, self.width), Codec.HALF) for each in passes if each.columns]
        blocks = Blocks.join([each.hidden for each in passes], self.width, codec)
        for uploaded in *blocks, *columns, *Packing.of([each.layout for each in passes]):
            uploaded.copy()
        ready_at = time.monotonic() + self._gpu_s(whole) / 2
        small = Pass(Layout((8,), (2,)), bytes(encoded_size((8, self._narrow.width), codec)), b"", codec, True)
        _, issued = self._narrow.forward([small], keep_graph)
        time.sleep(max(0.0, ready_at - time.monotonic()))
        coarse, fine, hidden = (self._download(whole.answer_positions, x) for x in (Codec.INT8, Codec.INT4, Codec.INT4))
        replies = []
        for each, _, rows in with_rows(passes):
            for_loss = (
                (hidden.bytes_of(rows), bytes(4 * each.layout.answer_positions)) if each.with_loss else (b"", b"")
            )
            replies.append(EncodedPrediction(coarse.bytes_of(rows) + fine.bytes_of(rows), *for_loss))
        return replies, (passes, whole, issued, keep_graph)

    def backward(
        self, activations: tuple, gradients: Sequence[Floats | None], _: Sequence[float]
    ) -> list[bytes | None]:
        passes, whole, issued, has_graph = activations
        gradient_AD = np.zeros((whole.answer_positions, self.width), np.float32)
        for (_, _, answers), gradient in zip(with_rows(passes), gradients, strict=True):
            gradient_AD[answers] = 0 if gradient is None else gradient
        gradient_AD.copy()
        ready_at = time.monotonic() + self._gpu_s(whole) / (2 if has_graph else 1)
        self._narrow.backward(issued, [np.ones((2, self._narrow.width), np.float32)], [1.0])
        time.sleep(max(0.0, ready_at - time.monotonic()))
        self._sum, wanted = self._weights, any(each.with_loss for each in passes)
        blocks = self._download(whole.positions * wanted, passes[0].codec)
        return [
            None if gradient is None else blocks.bytes_of(rows) if each.with_loss else b""
            for (each, rows, _), gradient in zip(with_rows(passes), gradients, strict=True)
        ]

    def _gpu_s(self, layout: Layout) -> float:
        flops = server_flops(self._config, 1, self._rank, layout.answer_positions / layout.positions)
        return layout.positions * flops / self._gpu_flops_per_s

    def _download(self, rows: int, codec: Codec) -> Blocks:
        level_bytes = self.width if codec == Codec.INT8 else self.width // 2
        return Blocks(np.ones((rows, self.width // 64), np.int16), np.ones((rows, level_bytes), np.int8))
