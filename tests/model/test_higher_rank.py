import numpy as np

from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.muon import unflatten
from fleettune.model.stored_layer import LayerCodec
from tests.support.models import random_adapter
from tests.support.replica import Replica


def test_a_replica_of_a_higher_rank_goes_on_from_the_same_weights_and_lead():
    config = BaseModel(SMALL_MODEL).config
    narrow = Replica(config, random_adapter(config, 3), cut=1, tokens_so_far=0, rate=0.5)
    for seed in range(3):
        narrow.step(np.random.default_rng(seed).standard_normal(len(narrow.parameters), np.float32), 4096)
    wide = Replica(config, initial_adapter(config, 8), cut=1, tokens_so_far=0)
    arrays = (np.split(x, narrow.layers) for x in (narrow.parameters, narrow.lead, wide.parameters, wide.lead))
    for layer, own in enumerate(zip(*arrays, strict=True)):
        LayerCodec(config, 1, 8).load(layer, LayerCodec(config, 1, 3).store(layer, *own[:2])[0], *own[2:])
    before, after = (unflatten(each.parameters, each.published()) for each in (narrow, wide))
    rounding = abs(narrow.parameters).max() / 2**15
    assert abs(narrow.lead).mean() > 10 * rounding
    for key, (a_RI, b_RO) in after.items():
        np.testing.assert_allclose(a_RI[:3], before[key].a_RI, atol=rounding)
        np.testing.assert_allclose(b_RO[:3], before[key].b_RO, atol=rounding)
        assert not b_RO[3:].any() and np.linalg.matrix_rank(a_RI) == 8
