"""A slow device's large passes do not miss their steps."""

import pytest
from msgspec.structs import replace

from fleettune.model.codec import Codec
from tests.aggregator.test_quorum import Cluster
from tests.support.states import PLAN


@pytest.mark.parametrize(("codec", "batch", "lane"), [(Codec.INT8, 2, 1), (Codec.INT4, 24, 2)])
def test_a_light_plan_begins_on_the_lane_that_its_larger_passes_need(codec, batch, lane):
    cluster = Cluster("ann", slow=("ann",))
    for plan in replace(PLAN, codec=Codec.INT8, batch=2), replace(PLAN, codec=codec, batch=batch):
        leg = cluster.assign("ann", plan=plan)
        cluster.stepper._admit_new_legs()
    assert leg.number in cluster.stepper._lanes[lane].legs
