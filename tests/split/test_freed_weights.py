"""The job that frees a replica's weights may overtake those that use them."""

import pytest

from fleettune.model.base import SMALL_MODEL
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec
from fleettune.split.worker.engine import Engine, Setup, Weights
from tests.support.models import random_adapter, random_examples
from tests.support.passes import pass_of


@pytest.mark.parametrize("begins_a_sum", [False, True])
def test_a_backward_job_whose_weights_were_freed_is_in_no_sum(begins_a_sum):
    engine = Engine(Setup(model=str(SMALL_MODEL), rank=32, cut=1, gpu=False, graphs_bytes=1 << 30, longest_piece_s=1))
    config, floats = engine.base.config, engine.prepared_floats(engine.usual)
    weights = Weights(engine.memory.new(config.layers - 1, floats), engine.usual)
    work = pass_of(engine.base, random_adapter(config, 32), Batch.of(random_examples(config, 2)), 1, Codec.EXACT)
    engine.forward(1, weights, [work], 0, [None])
    engine.forget([weights.block])
    new_sum = engine.memory.new(config.layers - 1, floats) if begins_a_sum else None
    assert [*engine.backward(1, [(1, 1)], [None], [1.0], new_sum, [None])] == [(None, False)]
