"""A token ages while no server runs, but a wrong clock in the store cannot end it before its device has tried it."""

import pytest

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.enrollment import FRESH_S
from fleettune.ledger.state import State

DAY_S = 86_400


def invited(lifetime_s: float = DAY_S) -> State:
    write(state := State(), r.Invite("token", "van", True, 9, lifetime_s))
    return state


def write(state: State, record: r.AnyRecord, after_s: float = 0.0) -> rules.Verdict:
    return rules.apply(state, state.sequence + 1, state.store_time, r.Envelope(record, 0, state.time + after_s))


def bridge(state: State, gap_s: float) -> None:
    rules.apply(state, state.sequence + 1, state.store_time + gap_s, r.Envelope(r.Tick(), 0, None))


def joins(state: State, after_s: float) -> bool:
    return write(state, r.Join("token", f"van-{state.sequence}", f"key-{state.sequence}"), after_s) is None


@pytest.mark.parametrize(("lifetime_s", "left_s"), [(DAY_S, FRESH_S - 6), (60, 54)])
def test_leaps_of_the_stores_clock_leave_a_new_token_the_rest_of_its_first_minutes(lifetime_s, left_s):
    write(state := invited(lifetime_s), r.Tick(), after_s=6)
    for gap_s in (400 * DAY_S, -400 * DAY_S, 400 * DAY_S):
        bridge(state, gap_s)
    assert joins(state, after_s=left_s - 1)
    assert not joins(state, after_s=2)


def test_an_older_token_ages_by_all_the_time_in_which_no_server_ran():
    write(state := invited(), r.Tick(), after_s=FRESH_S)
    bridge(state, DAY_S - FRESH_S - 1)
    assert joins(state, after_s=0)
    bridge(state, DAY_S)
    assert not joins(state, after_s=0)


def test_commands_in_a_loop_keep_no_token_fresh():
    state = invited(lifetime_s=60)
    for _ in range(7):
        bridge(state, 10)
    assert not joins(state, after_s=0)
