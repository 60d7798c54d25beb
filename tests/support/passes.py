"""Devices' passes through a server half, without a network."""

import numpy as np

from fleettune.model.adapter import place_of
from fleettune.model.codec import BadTensor, encode_activations
from fleettune.model.kernels import PORTABLE
from fleettune.model.prediction import decode_mean_row
from fleettune.model.projection import Start
from fleettune.model.server_half import Pass
from fleettune.model.stack import Stack


def pass_of(base, version, batch, cut, codec):
    lower = Stack(Start(base, version, 1), range(cut), PORTABLE)
    hidden_TD, _ = lower.forward(base.embed(batch.inputs_T), batch.layout)
    return Pass(batch.layout, *encode_activations(hidden_TD, codec), codec, True)


def true_gradient(base, batch, reply, codec):
    """What an honest device answers to a prediction."""
    if isinstance(reply, BadTensor):
        return None
    rows_AD = base.head.rows(batch.labels_A)
    return (decode_mean_row(reply.mean_row, rows_AD.shape, codec) - rows_AD) / len(rows_AD)


def exchange(base, half, batches, passes, weights, keep_graph=True):
    """Both trips of these passes. Returns the replies to each."""
    replies, activations = half.forward(passes, keep_graph)
    gradients = [true_gradient(base, b, r, p.codec) for b, r, p in zip(batches, replies, passes, strict=True)]
    return replies, half.backward(activations, gradients, weights)


def flat(version, cut):
    return np.concatenate([x.ravel() for key in sorted(version, key=place_of) if key[0] >= cut for x in version[key]])


def error(ours, theirs):
    return np.linalg.norm(ours - theirs) / np.linalg.norm(theirs)
