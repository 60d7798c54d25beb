"""A model and passes on which to compare the GPU's server half with the cores'."""

import numpy as np

from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import decode
from fleettune.model.prediction import decode_prediction
from tests.support.models import WHOLE_BLOCKS, random_examples, random_model
from tests.support.passes import exchange


def model_of_whole_blocks(folder):
    return BaseModel(random_model(folder, **WHOLE_BLOCKS))


def batches_of(base, *counts):
    """Their examples begin alike."""
    examples = (random_examples(base.config, count, seed) for seed, count in enumerate(counts))
    return [Batch.as_tree([(np.r_[1:9, ids], answer) for ids, answer in some]) for some in examples]


def results(base, half, batches, passes, keep_graph=True):
    """All that the devices get, decoded, and then the sum."""
    replies, gradients = exchange(base, half, batches, passes, np.linspace(1, 2, len(passes)), keep_graph)
    for each, reply, gradient in zip(passes, replies, gradients, strict=True):
        if each.with_loss:
            yield from decode_prediction(reply, (each.layout.answer_positions, half.width), each.codec)
            yield decode(gradient, (each.layout.positions, half.width), each.codec)
        else:
            assert reply.hidden == reply.log_sum_exp == gradient == b""
    yield half.take_sum()
