"""Many clones that share a name's rate limits all get their turns, and keep the round open until they have."""

import pytest

from fleettune.coordinator.admission.backlog_reports import REPORT_EVERY_S
from fleettune.coordinator.clusters import clustering
from fleettune.ledger import records as r
from fleettune.ledger.company import HERE_S
from tests.coordinator.test_check_in import Coordinator
from tests.coordinator.test_false_reasons import is_queued
from tests.support.light import check_in


def with_a_reporter(**totals: int) -> Coordinator:
    coordinator = Coordinator(van=300, **totals)
    coordinator.write(r.BacklogReport("van", 1, "scanner", 300, "c1", nonce=1))
    coordinator.call_roll()
    return coordinator


async def test_every_clone_that_keeps_calling_stays_present_however_often_the_others_call():
    coordinator, nonces = with_a_reporter(), range(2, 10)
    for now in range(0, 200, 4):
        coordinator.now = coordinator.state.time = now
        for nonce in nonces:
            await coordinator._service.check_in("van", check_in(total=300 - now, nonce=nonce, grouping=0))
        assert all(now < coordinator.state.devices["van"].twins[nonce].heard_at + HERE_S for nonce in nonces)


async def test_a_clone_gets_a_leg_as_soon_as_its_name_may_cause_one_record():
    coordinator = with_a_reporter()
    while coordinator._service._reporter.may_cause_record("van"):
        pass
    coordinator.now += REPORT_EVERY_S
    assert await is_queued(coordinator, "van", nonce=2, highest_version=1)


@pytest.mark.parametrize(
    ("has_called_before", "holder", "waits"),
    [(True, 1, True), (False, 1, False), (True, 2, False)],
    ids=["a clone's leg", "the leg of a disk that it replaced", "its own"],
)
async def test_a_clone_does_not_end_the_leg_of_one_that_runs_beside_it(has_called_before, holder, waits):
    coordinator = with_a_reporter()
    if has_called_before:
        await coordinator.call("van", nonce=2, wants_bookmark=True)
    coordinator.assign("van", allowance=coordinator.call_roll(), examples=8, nonce=holder)
    assert await is_queued(coordinator, "van", nonce=2) != waits


async def test_clones_that_wait_for_founders_ask_for_no_more_censuses():
    coordinator, stray = with_a_reporter(other=300), {"is_stray": True, "is_surely_stray": True}
    state, censuses = coordinator.state, 0
    for now in range(0, 200, 4):
        coordinator.now = state.time = now
        for nonce in 1, 2:
            assert (await coordinator.call("van", nonce=nonce, has_waited=now > 0, **stray)).stray_wait_s
        if clustering.is_census_due(state):
            censuses += 1
            coordinator.write(r.Regroup(state.grouping, {}, [], "", counted=state.number))
    assert censuses == 1
