"""Neither an outage nor a wrong clock ends a round, and a few silent devices do not keep it open."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.rounds import timing
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.leader import Leader
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.wire.enrollment import name_in_depot
from tests.support.states import Script

FLEET = [name_in_depot(f"depot{number % 10}", f"{number:016x}") for number in range(300)]
HOUR_S = 3600


def why_close(script: Script, now: float) -> str | None:
    return timing.why_close(script.state, FleetCensus.of(script.state), now, busy_until=0, grace_s=30)


def night(fleet: list[str], stop_early: list[str], stop_last: list[str]) -> Script:
    script = Script(*fleet)
    finishing = [name for name in fleet if name not in stop_early + stop_last]
    for name in stop_early + finishing + stop_last:
        script.report_backlog(name, 8 if name in finishing else 24)
        script.hand_in(script.assign(name), at=5)
    return script


@pytest.mark.parametrize(
    ("fleet", "stop_early", "stop_last"),
    [
        pytest.param(FLEET, [], FLEET[17:], id="nearly all"),
        pytest.param(FLEET, FLEET[:100], [], id="a third, while the rest finish"),
        pytest.param(FLEET, FLEET[::10], [], id="one depot"),
        pytest.param(FLEET, [], FLEET[:6], id="the last few at work"),
        pytest.param(FLEET[:3], [], FLEET[:2], id="most of a tiny fleet"),
    ],
)
def test_a_round_waits_out_its_window_for_devices_that_were_cut_off(fleet, stop_early, stop_last):
    script = night(fleet, stop_early, stop_last)
    assert why_close(script, 999) is None
    assert why_close(script, 1000) == "its window has ended"


def test_a_round_waits_for_a_fleet_that_was_cut_off_before_it_opened():
    assert why_close(Script(*FLEET), 999) is None


def test_scattered_silent_devices_cost_only_the_grace():
    assert why_close(night(FLEET, FLEET[:28], FLEET[28:30]), 41) == "30 devices have been unheard for 30 s"


@pytest.mark.parametrize("error_s", [5 * HOUR_S, -5 * HOUR_S])
def test_the_stores_clock_does_not_move_an_open_rounds(error_s):
    script = Script("a")
    script.report_backlog("a", 8, at=10)
    rules.apply(script.state, script.state.sequence + 1, error_s, r.Envelope(r.Tick(), 0, None))
    assert script.state.time == 10
    assert why_close(script, script.state.time) is None


async def test_a_quiet_ledger_is_told_the_time():
    """Or, behind a store whose clock is slow, `fleettune open` would begin a round that had already ended."""
    script, ticked = Script(), asyncio.Event()
    script.write(r.CloseRound(1, ""))
    view = Mock(ledger=Mock(state=script.state, now=lambda: 20 * HOUR_S))
    view.ledger.propose = AsyncMock(side_effect=lambda _: ticked.set())
    lead = Leader("k", view, Settings())
    lead.leads, lead._busy_until = lambda: True, lambda now: now
    keeping = asyncio.create_task(lead.keep_time())
    async with asyncio.timeout(10):
        await ticked.wait()
    keeping.cancel()
    view.ledger.propose.assert_called_with(r.Tick())
