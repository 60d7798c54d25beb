"""Devices' passes through a server half, without a network."""

import numpy as np

from fleettune.model.adapter import place_of
from fleettune.model.codec import BadTensor, encode_activations
from fleettune.model.kernels import PORTABLE
from fleettune.model.kernels.portable import Norm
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


def loss_and_gradient(base, version, batch, run):
    """The whole model's mean loss with these kernels, and the gradient of all its factors."""
    norm, rank = Norm(base.final_norm, base.config.norm_epsilon), len(version[0, "down"].a_RI)
    stack = Stack(Start(base, version, rank), range(base.config.layers), run)
    output_AD, graphs = stack.forward(base.embed(batch.inputs_T), batch.layout)
    hidden_AD = run.normalize(output_AD, norm)
    logits_A, label_rows_AD = base.logits_of(batch.labels_A, hidden_AD)
    mean_row_AD, log_sum_exp_A = run.predict(base.head, hidden_AD, base.config.logit_cap)
    gradient_AD = run.normalize_gradient(output_AD, norm, (mean_row_AD - label_rows_AD) / len(hidden_AD))
    return (log_sum_exp_A - logits_A).mean(), stack.backward(graphs, gradient_AD)[1]


def flat(version, cut):
    return np.concatenate([x.ravel() for key in sorted(version, key=place_of) if key[0] >= cut for x in version[key]])


def error(ours, theirs):
    return np.linalg.norm(ours - theirs) / np.linalg.norm(theirs)
