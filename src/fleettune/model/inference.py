"""The whole model with an adapter, run forward on one machine: its loss on examples."""

from collections.abc import Sequence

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
        self._device = DeviceHalf(base, adapter, cut=1, rank=1)
        self._server = ServerHalf(base, adapter, cut=1)

    def loss(self, examples: Sequence[Tokens]) -> float:
        """The mean over all their scored tokens."""
        total, scored = 0.0, 0
        for first in range(0, len(examples), _BATCH):
            batch = Batch.of(examples[first : first + _BATCH])
            total += float(self._device.losses(self._predict(batch))[batch.scored_A].sum())
            scored += int(batch.scored_A.sum())
        return total / scored

    def _predict(self, batch: Batch) -> Prediction:
        return self._server.predict(self._device.forward(batch), batch.layout)
