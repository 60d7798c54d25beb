"""A model and passes on which to compare the GPU's server half with the cores'."""

import numpy as np

from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import decode
from fleettune.model.halves import gradient_at_the_head
from fleettune.model.kernels.portable import LIKELIEST, Shortlist
from fleettune.model.prediction import decode_hidden, decode_summary
from tests.support.models import WHOLE_BLOCKS, random_examples, random_model


def model_of_whole_blocks(folder):
    return BaseModel(random_model(folder, **WHOLE_BLOCKS))


def batches_of(base, *counts):
    """Their examples begin alike."""
    examples = (random_examples(base.config, count, seed) for seed, count in enumerate(counts))
    return [Batch.as_tree([(np.r_[1:9, ids], answer) for ids, answer in some]) for some in examples]


def results(base, half, batches, passes, keep_graph=True):
    """All that the devices get, decoded, and then the sum.

    Engines draw a shortlist's tokens in their own ways. So here the likeliest token takes the drawn ones' place.
    """
    replies, activations = half.forward(passes, keep_graph)
    forms = [(base.config, each.layout.answer_positions, each.codec) for each in passes]
    summaries = [decode_summary(reply.summary, *form) for reply, form in zip(replies, forms, strict=True)]
    for summary in summaries:
        if isinstance(summary, Shortlist):
            summary.tokens_AK[:, LIKELIEST:] = summary.tokens_AK[:, :1]
    errors = [gradient_at_the_head(base, *each) for each in zip(batches, summaries, strict=True)]
    gradients = half.backward(activations, errors, np.linspace(1, 2, len(passes)))
    for each, reply, form, summary, gradient in zip(passes, replies, forms, summaries, gradients, strict=True):
        if isinstance(summary, Shortlist):
            yield np.einsum("al,ald->ad", summary.weights_AK, base.head.values[summary.tokens_AK])
            yield summary.log_sum_exp_A
        else:
            yield from summary
        if each.with_loss:
            yield decode_hidden(reply.hidden, *form)
            yield decode(gradient, (each.layout.positions, half.width), each.codec)
        else:
            assert reply.hidden == gradient == b""
    yield half.take_sum()
