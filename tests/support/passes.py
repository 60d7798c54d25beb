"""Devices' passes through a server half, without a network."""

import numpy as np

from fleettune.model.adapter import place_of
from fleettune.model.codec import BadTensor, encode_activations
from fleettune.model.halves import gradient_at_the_head
from fleettune.model.kernels import PORTABLE
from fleettune.model.kernels.portable import LIKELIEST, Norm
from fleettune.model.prediction import decode_hidden, decode_summary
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
    form = base.config, batch.layout.answer_positions, codec
    hidden_AD = decode_hidden(reply.hidden, *form) if base.config.logit_cap else None
    return gradient_at_the_head(base, batch, decode_summary(reply.summary, *form), hidden_AD)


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


def assert_is_fair(shortlist, logits_V):
    """Its positions all have these logits, and each has draws of its own."""
    likeliest_L = shortlist.tokens_AK[0, :LIKELIEST]
    rest_V = np.setdiff1d(np.arange(len(logits_V)), likeliest_L)
    assert {*shortlist.tokens_AK[:, :LIKELIEST].ravel()} == {*likeliest_L} and len({*likeliest_L}) == LIKELIEST
    assert logits_V[likeliest_L].min() > logits_V[rest_V].max() - 0.05  # rounding may decide a near tie
    softmax_V, weights_K = np.exp(logits_V - np.logaddexp.reduce(logits_V)), shortlist.weights_AK[0]
    np.testing.assert_allclose(weights_K[:LIKELIEST], softmax_V[shortlist.tokens_AK[0, :LIKELIEST]], rtol=5e-3)
    np.testing.assert_allclose(weights_K.sum(), 1, rtol=1e-5)
    counts_V = np.bincount(shortlist.tokens_AK[:, LIKELIEST:].ravel(), minlength=len(logits_V))
    expected_V = counts_V.sum() * softmax_V[rest_V] / softmax_V[rest_V].sum()
    assert len(counts_V) == len(logits_V) and not counts_V[likeliest_L].any()
    assert np.mean((counts_V[rest_V] - expected_V) ** 2 / expected_V) < 1.25  # independent draws would give 1


def flat(version, cut):
    return np.concatenate([x.ravel() for key in sorted(version, key=place_of) if key[0] >= cut for x in version[key]])


def error(ours, theirs):
    return np.linalg.norm(ours - theirs) / np.linalg.norm(theirs)
