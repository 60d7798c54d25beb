"""A stand-in for a GPU's server half at Llama 3.2 1B's widths, which costs its host what the real one would.

The host's own work is done at full size: joining and slicing the wire's bytes, packing, the weights and the sum, and a
copy of all that would cross the bus. The GPU's time is a sleep. Issuing is small PyTorch calls for STAND_IN_ISSUE_MS
a product, both ways: by default the 20 that the compiled engine takes on a very narrow model (journal/gpu.md).

With STAND_IN_OVERLAPS set, it stands for an engine that issues its next job while the GPU does the last.
With STAND_IN_LOG set, it adds a line of JSON to that file for each backward product and each sum.
"""

import json
import os
import time
from collections.abc import Callable, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import torch

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor, Codec, decode
from fleettune.model.footprint import server_flops
from fleettune.model.gpu.codec import Blocks
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf, encoded_predictions
from fleettune.model.gpu.shortlist import CHANCES
from fleettune.model.kernels.portable import DRAWN, LIKELIEST, Shortlist
from fleettune.model.prediction import EncodedPrediction, Prediction
from fleettune.model.server_half import Pass, chances_of, with_rows


def _issue(share: float) -> None:
    until, x = time.thread_time() + share * float(os.environ.get("STAND_IN_ISSUE_MS", 20)) / 1e3, torch.zeros(1)
    while time.thread_time() < until:
        x.add_(sum(range(1000)))  # some Python, and then a call that lets go of the interpreter's lock


def _log(event: str, **facts: float) -> None:
    if path := os.environ.get("STAND_IN_LOG"):
        with Path(path).open("a") as log:
            print(json.dumps({"t": time.time(), "event": event, "gpu": os.getpid()} | facts), file=log)


class SleepingGpu(Gpu):
    """Has none of the model's weights."""

    def __init__(self, base: BaseModel, device: str) -> None:
        self.base, self.config, self.device, self.dtype = base, base.config, torch.device(device), torch.bfloat16
        self.free_bytes, self._free_at = self.spare_bytes() / 0.8, 0.0

    def spare_bytes(self) -> int:
        return int(float(os.environ.get("STAND_IN_GB", 115)) * 1e9)

    def busy_for(self, seconds: float) -> Callable[[Callable[[], list]], Any]:
        """Queues so much work. Returns a decorator, which makes the replies once that is done."""
        ready_at = self._free_at = max(time.monotonic(), self._free_at) + seconds

        def then(make: Callable[[], list]) -> Any:
            def wait_and_make() -> Iterator:
                time.sleep(max(0.0, ready_at - time.monotonic()))
                yield from make()

            return wait_and_make() if os.environ.get("STAND_IN_OVERLAPS") else [*wait_and_make()]

        return then


class StandIn(GpuHalf):
    """Every prediction is the same, and so is every sum."""

    def __init__(self, gpu: SleepingGpu, version: Adapter, cut: int, exact: bool) -> None:
        super().__init__(gpu, version, cut, exact)
        self._gpu_flops_per_s = float(os.environ.get("STAND_IN_TFLOPS", "inf")) * 1e12
        self._noise = np.random.default_rng(0).standard_normal(len(self._layers) * self.prepared_floats, np.float32)

    def refresh(self) -> None:
        self._prepared_LP.copy()

    def write_sum(self) -> Sequence[None]:
        self._sum[:] = self._noise
        _log("sum")
        return ()

    def predict(self, hidden_TD: Floats, layout: Layout) -> Prediction:
        time.sleep(self._gpu_s(layout) / 2)
        zeros_AD = np.zeros((layout.answer_positions, self.width), np.float32)
        return Prediction(zeros_AD, np.ones(len(zeros_AD), np.float32))

    def forward(self, passes: Sequence[Pass], keep_graph: bool) -> tuple[list[EncodedPrediction | BadTensor], object]:
        whole = Layout.joined([each.layout for each in passes])
        columns = [decode(each.columns, (2, self.width), Codec.HALF) for each in passes if each.columns]
        codecs = {each.codec for each in passes} & {Codec.INT8, Codec.INT4}
        blocks = [Blocks.join([each.hidden for each in passes if each.codec == x], self.width, x) for x in codecs]
        for uploaded in chain(*blocks, columns, [chances_of(passes, CHANCES)]):
            uploaded.copy()
        when_done = self._gpu.busy_for(self._gpu_s(whole) / 2)
        _issue(0.5)

        @when_done
        def replies() -> list[EncodedPrediction | BadTensor]:
            answers = whole.answer_positions
            hidden = self._download(answers, Codec.INT4)
            tokens_AK, logits_AL = (
                np.ones((answers, LIKELIEST + DRAWN), np.int32),
                np.ones((answers, LIKELIEST + 1), np.float32),
            )
            hiddens = [hidden.bytes_of(rows) for each, _, rows in with_rows(passes) if each.with_loss]
            return encoded_predictions(passes, Shortlist(tokens_AK, logits_AL), hiddens)

        return replies, (passes, whole, keep_graph)

    def backward(
        self, activations: tuple, gradients: Sequence[Floats | None], _: Sequence[float]
    ) -> list[bytes | None]:
        passes, whole, has_graph = activations
        gradient_AD = np.zeros((whole.answer_positions, self.width), np.float32)
        for (_, _, answers), gradient in zip(with_rows(passes), gradients, strict=True):
            gradient_AD[answers] = 0 if gradient is None else gradient
        gradient_AD.copy()
        when_done = self._gpu.busy_for(self._gpu_s(whole) / (2 if has_graph else 1))
        _issue(0.5 if has_graph else 1.0)
        answered = [each.layout for each, gradient in zip(passes, gradients, strict=True) if gradient is not None]
        _log(
            "product",
            rows=whole.positions,
            recomputed=0 if has_graph else whole.positions,
            passes=len(answered),
            tokens=sum(each.tokens for each in answered),
            useful_s=sum(map(self._gpu_s, answered)),
        )

        @when_done
        def replies() -> list[bytes | None]:
            blocks = {x: self._download(whole.positions, x) for x in {each.codec for each in passes if each.with_loss}}
            return [
                None if gradient is None else blocks[each.codec].bytes_of(rows) if each.with_loss else b""
                for (each, rows, _), gradient in zip(with_rows(passes), gradients, strict=True)
            ]

        return replies

    def _gpu_s(self, layout: Layout) -> float:
        flops = server_flops(self._gpu.config, self._cut, self._rank, layout.answer_positions / layout.positions)
        return layout.positions * flops / self._gpu_flops_per_s

    def _download(self, rows: int, codec: Codec) -> Blocks:
        level_bytes = self.width if codec == Codec.INT8 else self.width // 2
        return Blocks(np.ones((rows, self.width // 64), np.int16), np.ones((rows, level_bytes), np.int8))
