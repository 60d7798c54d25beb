import numpy as np

from fleettune.model.adapter import widened
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.muon import unflatten
from fleettune.model.replica import Replica
from tests.support.models import random_adapter


def test_a_replica_of_a_higher_rank_goes_on_from_the_same_weights_and_lead():
    config = BaseModel(SMALL_MODEL).config
    narrow = Replica(config, random_adapter(config, 3), cut=1, tokens_so_far=0, rate=0.5)
    narrow.step(np.random.default_rng(0).standard_normal(len(narrow.parameters), np.float32), 4096)
    wide = Replica(config, widened(narrow.published(), config, 8), cut=1, tokens_so_far=narrow.tokens)
    wide.resume(narrow.checkpoint())
    before, after = (unflatten(each.parameters, each.published()) for each in (narrow, wide))
    assert abs(narrow.lead).mean() > 1e-5
    for key, (a_RI, b_RO) in after.items():
        np.testing.assert_allclose(a_RI[:3], before[key].a_RI, atol=1e-6)
        np.testing.assert_allclose(b_RO[:3], before[key].b_RO, atol=1e-6)
        assert not b_RO[3:].any() and np.linalg.matrix_rank(a_RI) == 8
