"""Many clones that share a name's rate limits all get their turns, and keep the round open until they have."""

from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.admission.backlog_reports import REPORT_EVERY_S
from fleettune.coordinator.clusters import clustering
from fleettune.ledger import records as r
from fleettune.ledger.company import HERE_S
from fleettune.wire.refusals import Refused
from tests.coordinator.test_check_in import Coordinator
from tests.coordinator.test_closing import why_close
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


@pytest.mark.parametrize(
    ("calls", "closes"),
    [
        pytest.param("1:work 2:pause 1:done", False, id="a clone that has paused"),
        pytest.param("1:work 2:work 1:pause 2:done", False, id="its original has"),
        pytest.param("1:work 2:bookmark 1:done", False, id="a clone that is silent before it has counted"),
        pytest.param("1:pause 2:done", True, id="a replaced disk"),
        pytest.param("1:work 2:bookmark 3:work 3:done", True, id="replaced twice"),
        pytest.param("1:work 2:work 3:work 2:done 3:done", True, id="replaced and then cloned"),
        pytest.param("1:work 2:cap 1:done", True, id="a clone at its cap"),
        pytest.param("1:work 2:work 1:small 2:small", True, id="both refused alike"),
        pytest.param("1:work 2:ahead 1:work 1:done", True, id="one refused as ahead of the ledger"),
    ],
)
@pytest.mark.parametrize("is_rate_limited", [False, True])
async def test_a_round_waits_in_silence_only_for_a_folder_that_ran_beside_another(calls, closes, is_rate_limited):
    kinds = {
        "work": {},
        "done": {"total": 0},
        "pause": {"pause": "in use"},
        "bookmark": {"wants_bookmark": True},
        "cap": {"at_byte_cap": True},
        "small": {"memory_bytes": 1},
        "ahead": {"highest_version": 10**9},
    }
    coordinator = Coordinator(silent=["van"], van=40)
    service, state = coordinator._service, coordinator.state
    service._catch_up.to_device, service._hold_in_company = AsyncMock(), AsyncMock()
    for nonce, kind in (each.split(":") for each in calls.split()):
        service._reporter._twins.take = Mock(return_value=not (is_rate_limited and kind == "done"))
        request = check_in(nonce=int(nonce), cluster="c1", grouping=state.grouping, **{"total": 40} | kinds[kind])
        with pytest.raises(Refused) if kind in ("small", "ahead") else nullcontext():
            await service.check_in("van", request)
    state.time += 10 * HERE_S
    assert bool(why_close(coordinator, state.time)) == closes
