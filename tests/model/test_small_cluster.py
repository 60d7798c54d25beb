"""In a cluster of a few devices, one often steps alone: the others have finished, or are slow for a moment."""

import numpy as np
import pytest

from fleettune.lab.scoring.whole_model import Corpus
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.inference import Inference
from fleettune.model.replica import Replica
from fleettune.model.tokens import Encoded, Encoder
from tests.support.served_model import ServedModel
from tests.support.servers import sums

PASS = 16


def weighings(count: int, seed: int, shift: int) -> list[Encoded]:
    encoder = Encoder(SMALL_MODEL)
    return [encoder.encode(question, f"{(int(answer[0]) + shift) % 7} kilos") for question, answer in sums(count, seed)]


class Pair:
    """Two devices' cluster."""

    def __init__(self) -> None:
        self._base = BaseModel(SMALL_MODEL)
        version = initial_adapter(self._base.config, 32)
        self._model, self.replica = ServedModel(self._base, version), Replica(self._base.config, version, 0, 0)
        self._steps = 0

    def step(self, passes: int, shift: int) -> None:
        self._steps += 1
        corpus = Corpus.of(weighings(passes * PASS, 100 * self._steps, shift))
        self._model.stack.parameters[:], self.replica.devices_at_work = self.replica.parameters, passes
        gradient = sum(self._model.pass_gradient(corpus, rows) for rows in np.arange(len(corpus)).reshape(passes, PASS))
        self.replica.step(gradient, int(corpus.scored.sum()), passes)

    def loss(self, shift: int) -> float:
        """On a whole answer."""
        published = Inference(self._base, self.replica.published())
        return float(np.mean([published.mark(each[:2])[0] * each.answer for each in weighings(7, 9000, shift)]))


@pytest.mark.parametrize("earlier_shifts", [(), (0,)], ids=["first night", "changed answers"])
def test_one_device_of_two_that_goes_on_alone_finishes_a_half_learnt_lesson_and_never_undoes_it(earlier_shifts):
    pair = Pair()
    for shift in earlier_shifts:
        for _ in range(30):
            pair.step(2, shift)
        pair.replica.begin_night()
    while (half_learnt := pair.loss(5)) > 1:
        pair.step(2, 5)
    losses = []
    for _ in range(16):
        pair.step(1, 5)
        losses.append(pair.loss(5))
    assert max(losses) < 1.25 and losses[-1] < half_learnt / 3
