import numpy as np
import pytest

from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import BadTensor, Codec
from fleettune.model.halves import DeviceHalf
from fleettune.model.prediction import Prediction, decode_prediction, encode_prediction, prediction_size
from fleettune.model.server_half import ServerHalf, is_possible_gradient, longest_row

HEAD_VD = BaseModel(SMALL_MODEL).head.values
LABELS_A = np.arange(1000, 1050)
LABEL_ROWS_AD = HEAD_VD[LABELS_A]


def confident_prediction():
    """Gives each label 99%, as a model that has learned its task does."""
    mean_row_AD = 0.99 * LABEL_ROWS_AD + 0.01 * HEAD_VD[LABELS_A + 1000]
    hidden_AD = 10 * LABEL_ROWS_AD
    return Prediction(mean_row_AD, hidden_AD, np.vecdot(hidden_AD, LABEL_ROWS_AD) + np.float32(0.01))


@pytest.mark.parametrize("codec", Codec)
def test_a_small_gradient_and_a_small_loss_survive_the_trip(codec):
    sent = confident_prediction()
    data = encode_prediction(sent, codec)
    assert sum(map(len, data)) == prediction_size(sent.hidden_AD.shape, codec)
    received = decode_prediction(data, sent.hidden_AD.shape, codec)
    gradient_AD = sent.mean_row_AD - LABEL_ROWS_AD
    assert np.linalg.norm(received.mean_row_AD - sent.mean_row_AD) < 0.06 * np.linalg.norm(gradient_AD)
    losses_A = received.log_sum_exp_A - np.vecdot(received.hidden_AD, LABEL_ROWS_AD)
    assert losses_A.mean() == pytest.approx(0.01, abs=0.002)


@pytest.mark.parametrize("codec", Codec)
@pytest.mark.parametrize("field", range(3))
def test_it_is_the_receiver_that_refuses_what_is_not_finite(codec, field):
    sent = confident_prediction()
    sent[field][3] = np.nan
    data = encode_prediction(sent, codec)
    with pytest.raises(BadTensor):
        decode_prediction(data, sent.hidden_AD.shape, codec)


def test_a_conversation_with_few_scored_tokens_gives_a_gradient_that_a_server_believes():
    base = BaseModel(SMALL_MODEL)
    version, batch = initial_adapter(base.config, 4), Batch.of([(np.arange(100, 160), 50, range(1, 49))])
    device = DeviceHalf(base, version, 1, 4, 0.0)
    prediction = ServerHalf(base, version, 1).predict(device.forward(batch), batch.layout)
    gradient_AD = device.loss(prediction)[1]
    assert np.count_nonzero(gradient_AD.any(axis=1)) == 2
    assert is_possible_gradient(gradient_AD, longest_row(base.head))
