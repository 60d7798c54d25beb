"""What a split server sends down after a forward pass, and how it travels.

The gradient is the mean row minus the label's row. As the model learns, the two come close, and eight bits of the
mean row would leave mostly rounding. The hidden state serves only to report the loss. So under either block codec the
mean row gets eight bits and then four more for what those missed, and the hidden state gets four.
"""

from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.codec import Codec, decode, encode, encode_and_round, encoded_size
from fleettune.model.config import ModelConfig

_BLOCK_CODECS = (Codec.INT8, Codec.INT4)


class Prediction(NamedTuple):
    """All of the head's work that needs no label."""

    mean_row_AD: Floats  # the head's rows, weighted by the softmax
    hidden_AD: Floats  # what the head was given
    log_sum_exp_A: Floats


class EncodedPrediction(NamedTuple):
    mean_row: bytes
    hidden: bytes
    log_sum_exp: bytes


def prediction_form(config: ModelConfig, codec: Codec, with_loss: bool = True) -> tuple[Codec, bool]:
    """The codec of a pass's prediction, and whether it has the parts for the loss.

    Under a `logit_cap` the gradient depends on the label's logit, so the hidden state always comes, and in 16 bits.
    """
    return (Codec.HALF if codec in _BLOCK_CODECS else codec, True) if config.logit_cap else (codec, with_loss)


def encode_prediction(prediction: Prediction, codec: Codec, with_loss: bool = True) -> EncodedPrediction:
    mean_row_AD, hidden_AD, log_sum_exp_A = prediction
    mean_row = _encode_mean_row(mean_row_AD, codec)
    if not with_loss:
        return EncodedPrediction(mean_row, b"", b"")
    if codec not in _BLOCK_CODECS:
        return EncodedPrediction(mean_row, encode(hidden_AD, codec), encode(log_sum_exp_A, codec))
    hidden, rounded_AD = encode_and_round(hidden_AD, Codec.INT4)
    # Moving the log-sum-exp as rounding moved the mean logit leaves the loss an error in proportion to its gradient.
    log_sum_exp_A = log_sum_exp_A + np.vecdot(rounded_AD - hidden_AD, mean_row_AD)
    return EncodedPrediction(mean_row, hidden, encode(log_sum_exp_A, codec))


def decode_prediction(data: EncodedPrediction, shape: tuple[int, int], codec: Codec) -> Prediction:
    hidden_AD = decode(data.hidden, shape, Codec.INT4 if codec in _BLOCK_CODECS else codec)
    return Prediction(
        decode_mean_row(data.mean_row, shape, codec), hidden_AD, decode(data.log_sum_exp, shape[:1], codec)
    )


def decode_mean_row(data: bytes, shape: tuple[int, int], codec: Codec) -> Floats:
    if codec not in _BLOCK_CODECS:
        return decode(data, shape, codec)
    split = encoded_size(shape, Codec.INT8)
    return decode(data[:split], shape, Codec.INT8) + decode(data[split:], shape, Codec.INT4)


def prediction_size(shape: tuple[int, int], codec: Codec, with_loss: bool = True) -> int:
    *mean_row, hidden = (Codec.INT8, Codec.INT4, Codec.INT4) if codec in _BLOCK_CODECS else (codec, codec)
    for_loss = encoded_size(shape, hidden) + encoded_size(shape[:1], codec)
    return sum(encoded_size(shape, part) for part in mean_row) + with_loss * for_loss


def _encode_mean_row(mean_row_AD: Floats, codec: Codec) -> bytes:
    if codec not in _BLOCK_CODECS:
        return encode(mean_row_AD, codec)
    coarse, coarse_AD = encode_and_round(mean_row_AD, Codec.INT8)
    return coarse + encode(mean_row_AD - coarse_AD, Codec.INT4)
