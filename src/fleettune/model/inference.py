"""The whole model with an adapter, run forward on one machine: its loss on examples, and its answer to a prompt."""

import copy
import os
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fleettune.model.adapter import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.halves import DeviceHalf
from fleettune.model.prediction import Prediction
from fleettune.model.server_half import ServerHalf

_BATCH = 8


class Inference:
    """Both halves of a leg that never takes a step."""

    def __init__(self, base: BaseModel, adapter: Adapter) -> None:
        self._base = base
        self._device = DeviceHalf(base, adapter, cut=1, rank=1)
        self._server = ServerHalf(base, adapter, cut=1)

    def loss(self, examples: Sequence[Tokens]) -> float:
        """The mean over all their scored tokens."""
        total, scored = 0.0, 0
        for first in range(0, len(examples), _BATCH):
            batch = Batch.of(examples[first : first + _BATCH])
            total += self._device.loss(self._predict(batch))[0] * int(batch.scored_A.sum())
            scored += int(batch.scored_A.sum())
        return total / scored

    def mark(self, example: Tokens) -> tuple[float, bool]:
        """An example's loss, and whether taking the likeliest token each time would give exactly its answer."""
        prediction = self._predict(batch := Batch.of([example]))
        likeliest_A = (prediction.hidden_AD @ self._base.head.values.T).argmax(axis=1)
        return self._device.loss(prediction)[0], bool((likeliest_A == batch.labels_A)[batch.scored_A].all())

    def each_loss(self, examples: Sequence[Tokens]) -> Iterator[float]:
        """Each example's mean loss, in order, with a batch on each usable core. BLAS should have one thread."""
        batches = [examples[first : first + _BATCH] for first in range(0, len(examples), _BATCH)]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
            for losses in threads.map(self._each_loss, batches):
                yield from losses

    def answer(self, prompt: Sequence[int], most_tokens: int, end_ids: Collection[int] = ()) -> list[int]:
        """The likeliest token each time, up to the eos or any of `end_ids`."""
        ids, eos_id = list(prompt), self._base.config.eos_id
        for _ in range(most_tokens):
            (hidden_D,) = self._predict(Batch.of([(np.array([*ids, eos_id]), 1)])).hidden_AD
            if (token := int((self._base.head.values @ hidden_D).argmax())) in (eos_id, *end_ids):
                break
            ids.append(token)
        return ids[len(prompt) :]

    def _each_loss(self, examples: Sequence[Tokens]) -> list[float]:
        own, batch = copy.copy(self), Batch.of(examples)
        own._device = copy.copy(self._device)  # it remembers its batch; the weights stay shared
        losses_A, ends = own._device.losses(own._predict(batch)), np.cumsum(batch.layout.answers)[:-1]
        pairs = zip(np.split(losses_A, ends), np.split(batch.scored_A, ends), strict=True)
        return [float(losses[scored].mean()) for losses, scored in pairs]

    def _predict(self, batch: Batch) -> Prediction:
        return self._server.predict(self._device.forward(batch), batch.layout)
