"""What a split server sends down after a forward pass, and how it travels.

A step waits while a pass's prediction crosses the link, so under either block codec it is a `Shortlist` of 16 tokens,
in 64 bytes a position. The other codecs send the whole `MeanRow`, whose gradient has no noise. The head's input serves
only to report the loss, so it comes with the second reply, unless a `logit_cap` makes the gradient depend on it.
"""

import zlib
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.codec import BadTensor, Codec, decode, encode, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.kernels.portable import DRAWN, LIKELIEST, Shortlist

_TOKEN_BYTES = 3
_POSITION = np.dtype([("tokens", np.uint8, (LIKELIEST + DRAWN, _TOKEN_BYTES)), ("gaps", "<i2", LIKELIEST)])
"""The gaps are the other logits less the first. So what a sure prediction leaves to other words keeps its precision."""
_GAP_UNIT, _WIDEST_GAP = 1 / 512, 2**15 - 1
SHORTLIST_BYTES = _POSITION.itemsize


class Prediction(NamedTuple):
    """Gives the loss of any label. Devices measure with it."""

    hidden_AD: Floats  # what the head was given
    log_sum_exp_A: Floats


class MeanRow(NamedTuple):
    mean_row_AD: Floats  # the head's rows, weighted by the softmax
    log_sum_exp_A: Floats


Summary = Shortlist | MeanRow
"""What a device needs of a softmax to form its gradient."""


class EncodedPrediction(NamedTuple):
    summary: bytes
    hidden: bytes  # empty unless `has_hidden`


def is_shortlisted(codec: Codec) -> bool:
    return codec in (Codec.INT8, Codec.INT4)


def has_hidden(config: ModelConfig, with_loss: bool) -> bool:
    """Whether a pass is sent the head's input at all."""
    return with_loss or bool(config.logit_cap)


def hidden_codec(config: ModelConfig, codec: Codec) -> Codec:
    """Four bits are enough for a report."""
    return Codec.INT4 if is_shortlisted(codec) and not config.logit_cap else codec


def prediction_size(config: ModelConfig, answers: int, codec: Codec, with_loss: bool = True) -> int:
    """The bytes of a pass's summary and of the head's input, in whichever reply that comes."""
    shape = answers, config.width
    hidden = encoded_size(shape, hidden_codec(config, codec)) if has_hidden(config, with_loss) else 0
    if is_shortlisted(codec):
        return answers * SHORTLIST_BYTES + hidden
    return encoded_size(shape, codec) + encoded_size(shape[:1], codec) + hidden


def chances_for(activations: bytes, answers: int, count: int) -> Floats:
    """So many uniform numbers for each of a pass's answer positions, by which its tokens are drawn.

    They follow from the pass's own bytes, so neither its engine nor the passes beside it change what it is sent.
    """
    return np.random.default_rng(zlib.crc32(activations[-1024:])).random((answers, count), np.float32)


def part_of(summary: Summary, answers: slice) -> Summary:
    if isinstance(summary, MeanRow):
        return MeanRow(summary.mean_row_AD[answers], summary.log_sum_exp_A[answers])
    return Shortlist(summary.tokens_AK[answers], summary.logits_AL[answers])


def encode_summary(summary: Summary, codec: Codec) -> bytes:
    """Its logits must be finite. A shortlist has `SHORTLIST_BYTES` for one position after another."""
    if isinstance(summary, MeanRow):
        return encode(summary.mean_row_AD, codec) + encode(summary.log_sum_exp_A, codec)
    tokens_AK, logits_AL = summary
    positions_A = np.empty(len(tokens_AK), _POSITION)
    positions_A["tokens"] = tokens_AK.astype("<u4")[..., None].view(np.uint8)[..., :_TOKEN_BYTES]
    positions_A["gaps"] = np.rint((logits_AL[:, 1:] - logits_AL[:, :1]) / _GAP_UNIT).clip(-_WIDEST_GAP, _WIDEST_GAP)
    return positions_A.tobytes()


def decode_summary(data: bytes, config: ModelConfig, answers: int, codec: Codec) -> Summary:
    """A shortlist's logits come back less its first. Raises `BadTensor`."""
    if not is_shortlisted(codec):
        end = encoded_size(shape := (answers, config.width), codec)
        return MeanRow(decode(data[:end], shape, codec), decode(data[end:], (answers,), codec))
    if len(data) != answers * SHORTLIST_BYTES:
        raise BadTensor(f"{len(data)} bytes are not the tokens of {answers} positions")
    positions_A = np.frombuffer(data, _POSITION)
    tokens_AK = positions_A["tokens"] @ 256 ** np.arange(_TOKEN_BYTES)
    if tokens_AK.max() >= config.vocab:
        raise BadTensor(f"token {tokens_AK.max()} is not in a vocabulary of {config.vocab}")
    logits_AL = np.zeros((answers, 1 + LIKELIEST), np.float32)
    logits_AL[:, 1:] = positions_A["gaps"] * _GAP_UNIT
    return Shortlist(tokens_AK, logits_AL)


def decode_hidden(data: bytes, config: ModelConfig, answers: int, codec: Codec) -> Floats:
    return decode(data, (answers, config.width), hidden_codec(config, codec))
