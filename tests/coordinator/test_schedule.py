"""A schedule opens one round a night, in real seconds, whatever the clocks do."""

import datetime
import time

import pytest

from fleettune.coordinator.rounds import timing
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import CloseRound, OpenRound
from tests.support.states import Script


@pytest.fixture
def in_new_york():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "EST5EDT,M3.2.0,M11.1.0"), time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize("opens_at", ["22:00", "01:30", "02:30"])
@pytest.mark.parametrize("day", ["2027-03-13", "2027-11-06"], ids=["clocks go on", "clocks go back"])
def test_a_night_has_one_round_of_the_whole_window(in_new_york, day, opens_at):
    script, settings = Script(), Settings(opens_at=datetime.time.fromisoformat(opens_at))
    script.write(CloseRound(1, ""))
    noon, windows = datetime.datetime.fromisoformat(f"{day} 12:00").timestamp(), []
    for minute in range(30 * 60):
        local, now = datetime.datetime.fromtimestamp(noon + 60 * minute), 10**6 + 60 * minute
        assert timing.idle_call_s(settings, local) > 0
        if window_s := timing.window_to_open(script.state, settings, now, local):
            windows.append(window_s)
            script.write(OpenRound(number := script.state.round.number + 1, window_s), now)
            script.write(CloseRound(number, "every device is done"), now)
    assert windows == [settings.window_s]


def test_a_clock_that_is_set_back_or_is_behind_the_last_leaders_opens_no_second_round():
    script, settings = Script(), Settings(opens_at=datetime.time(22))
    script.write(CloseRound(1, ""))
    evening, now = datetime.datetime(2027, 6, 1, 22), 10**6
    script.write(OpenRound(2, settings.window_s, timing.due_at(settings, evening)), now)
    script.write(CloseRound(2, "every device is done"), now)
    for real_s, is_due in (3600, False), (86_400 + 600, True):
        behind = evening + datetime.timedelta(seconds=real_s - 300)
        assert bool(timing.window_to_open(script.state, settings, now + real_s, behind)) == is_due


def test_without_a_schedule_a_larger_fleet_asks_for_a_round_no_more_often_in_all():
    again_s = (settings := Settings()).idle_call_s
    assert timing.spread_s(settings, again_s, 1000) == again_s
    for devices in 10_000, 100_000:
        assert 150 < devices / (again_s + timing.spread_s(settings, again_s, devices) / 2) < 200
    assert timing.spread_s(Settings(window_s=600), again_s, 100_000) == 60
