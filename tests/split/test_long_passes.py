"""A slow device's large passes neither miss their steps nor hold up the usual lane's."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fleettune.model.codec import Codec
from fleettune.split.worker.engine import Engine
from fleettune.split.worker.engines import POLL_S, EngineLost, Engines, Process
from tests.aggregator.test_quorum import Cluster
from tests.support.states import PLAN


@pytest.mark.parametrize(("codec", "batch", "lane"), [(Codec.INT8, 2, 1), (Codec.INT4, 24, 2)])
def test_a_light_plan_begins_on_the_lane_that_its_larger_passes_need(codec, batch, lane):
    cluster = Cluster("ann", slow=("ann",))
    for plan in replace(PLAN, codec=Codec.INT8, batch=2), replace(PLAN, codec=codec, batch=batch):
        leg = cluster.assign("ann", plan=plan)
        cluster.stepper._admit_new_legs()
    assert leg.number in cluster.stepper._lanes[lane].legs


def engines_with(*usual_groups: int) -> Engines:
    engines = Engines(Mock(), Mock(), on_gpus=False)
    engines.ready = [Process(0, Mock(), usual_groups=count) for count in usual_groups]
    return engines


async def test_a_long_job_waits_for_its_engines_usual_passes_while_new_ones_go_elsewhere():
    engines = engines_with(1, 2)
    chosen, other = engines.ready
    entering = asyncio.create_task((apart := engines.set_apart(None)).__aenter__())
    await asyncio.sleep(2 * POLL_S)
    for _ in range(2):
        engines.submit(None, 0, Engine.forget, ())
    assert not (entering.done() or chosen.running) and other.running
    chosen.usual_groups = 0
    assert await entering is chosen
    await apart.__aexit__(None, None, None)
    assert chosen.running


async def test_long_jobs_leave_half_of_the_engines_open_and_fail_once_there_are_none():
    engines = engines_with(0, 0, 0, 0)
    wanted = [engines.set_apart(None) for _ in range(3)]
    entering = [asyncio.create_task(each.__aenter__()) for each in wanted]
    await asyncio.sleep(2 * POLL_S)
    assert [each.done() for each in entering] == [True, True, False] and len(engines.open) == 2
    engines.ready = []
    with pytest.raises(EngineLost):
        await entering[2]
