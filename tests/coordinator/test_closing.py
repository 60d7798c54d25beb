"""A round closes when all are done, as its window ends, or when told. Neither silence nor a wrong clock ends it."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.rounds import timing
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.leader import Leader
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.state import Round
from fleettune.ops.operator import fleet as operator
from fleettune.wire.enrollment import name_in_depot
from fleettune.wire.refusals import Reason
from tests.support.states import Script

FLEET = [name_in_depot(f"depot{number % 10}", f"{number:016x}") for number in range(300)]
HOUR_S = 3600


def why_close(script: Script, now: float, share: float = 1.0) -> str | None:
    return timing.why_close(script.state, FleetCensus.of(script.state), now, Settings(close_at_share=share))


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
        pytest.param(FLEET, FLEET[:51], [], id="the sixth that one carrier serves"),
        pytest.param(FLEET, FLEET[:1], [], id="one device"),
    ],
)
def test_a_round_waits_out_its_window_for_devices_that_were_cut_off(fleet, stop_early, stop_last):
    script = night(fleet, stop_early, stop_last)
    assert why_close(script, 899) is None
    assert why_close(script, 900) == "its window is ending"


def test_a_round_waits_for_a_fleet_that_was_cut_off_before_it_opened():
    assert why_close(Script(*FLEET), 899) is None


def test_a_round_closes_at_once_when_every_device_is_done():
    assert why_close(night(FLEET, [], []), 6) == "every device is done"


def test_a_round_closes_at_the_share_that_the_operator_set():
    script = night(FLEET, FLEET[:6], [])
    assert why_close(script, 6, share=0.99) is None
    assert why_close(script, 6, share=0.98) == "294 of 300 devices are done, which meets close_at_share"


def test_refused_devices_are_not_called_done():
    script = Script("a", "b", "c")
    script.report_backlog("a", 8)
    script.hand_in(script.assign("a"), at=0)
    for name in "bc":
        script.report_backlog(name, 8)
        script.write(replace(script.state.devices[name].backlog_report, excuse=Reason.TOO_SMALL))
    assert why_close(script, 1) == "1 of 3 devices are done, and 2 cannot train"


def test_training_stops_before_the_close_and_the_close_leaves_time_to_measure():
    night = Round(opened_at=0, window_s=4 * HOUR_S)
    assert (night.ends_at - night.closes_at, night.closes_at - night.last_call) == (300, 60)


async def test_waiting_for_a_round_says_whom_it_waits_for_and_how_to_close_it(monkeypatch):
    monkeypatch.setattr(operator, "FIRST_WORD_S", 0)
    script, said = night(list("abcdef"), ["b"], []), []
    script.write(r.Enroll(list("wxyz")))

    def say(words: str) -> None:
        said.append(words)
        script.state.round = replace(script.state.round, number=2)

    await operator.wait_for_last_versions(Mock(state=script.state, now=lambda: 300), 1, say)
    assert said == [
        "Waiting for 1 device between legs (b); 4 devices not heard from in this round (w, x, y, ...). "
        "The round closes in 0:10:00 at the latest, or now with `fleettune close`."
    ]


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
    lead = Leader("k", view, Settings(), lambda: True)
    lead.leads = lambda: True
    keeping = asyncio.create_task(lead.keep_time())
    async with asyncio.timeout(10):
        await ticked.wait()
    keeping.cancel()
    view.ledger.propose.assert_called_with(r.Tick())


def test_the_claim_of_a_disk_that_was_replaced_by_an_old_one_does_not_hold_the_round():
    script = Script("a")
    for term, total in (1, 900), (2, 0):
        script.write(r.FolderTerm(device="a", term=term, former=0, replaces=term - 1))
        script.write(r.BacklogReport("a", 1, "box", total, None, folder_term=term))
    assert why_close(script, 5)


@pytest.mark.parametrize("has_reported", [False, True])
def test_a_round_does_not_wait_for_a_device_of_another_release(has_reported):
    script = Script("new", "old")
    for name in ("new", "old")[: 1 + has_reported]:
        script.report_backlog(name, 8)
    script.hand_in(script.assign("new"), at=5)
    assert why_close(script, 6) is None
    script.write(r.Outdated("old", True))
    assert why_close(script, 6) == "1 of 2 devices are done, and 1 cannot train"
    assert not timing.awaits_callers(script.state, FleetCensus.of(script.state), Settings(), 0)


def test_a_round_waits_for_a_fleet_that_was_outdated_when_it_last_called():
    script = Script("a", "b")
    for name in "ab":
        script.write(r.Outdated(name, True))
    assert why_close(script, 600) is None


@pytest.mark.parametrize(("upgraded", "examples", "closes"), [("a", 0, False), ("a", 8, True), ("ab", 0, True)])
def test_a_first_upgraded_device_with_nothing_to_train_does_not_close_the_round_on_the_rest(upgraded, examples, closes):
    script = Script(*"abc")
    for name in "abc":
        script.write(r.Outdated(name, name not in upgraded))
    for name in upgraded:
        script.report_backlog(name, examples)
        if examples:
            script.hand_in(script.assign(name), at=5)
    assert bool(why_close(script, 600)) == closes
    script.write(r.CloseRound(1, "")), script.write(r.OpenRound(2, 1000))
    for name in upgraded:
        script.write(r.BacklogReport(name, 2, "scanner", examples, None))
    assert why_close(script, 600)


def test_a_round_waits_for_a_device_that_rests_at_its_byte_cap_as_for_any_silent_one():
    script = Script("a", "capped")
    script.write(r.BacklogReport("capped", 1, "scanner", 100, None, Reason.BYTE_CAP))
    script.write(r.CloseRound(1, "")), script.write(r.OpenRound(2, 4 * HOUR_S))
    script.write(r.BacklogReport("a", 2, "scanner", 0, None))
    assert not why_close(script, 3 * HOUR_S)


def test_an_empty_round_does_not_wait_for_a_device_that_has_called_in_it_as_outdated():
    script = Script("new", "old")
    script.write(r.Outdated("old", True))
    script.report_backlog("new", 0)
    assert why_close(script, 600)
