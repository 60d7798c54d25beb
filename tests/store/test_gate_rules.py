"""The gate's decisions, over every state of three disks."""

from dataclasses import replace
from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleettune.store.generation import Generation
from fleettune.store.segments import Marks
from fleettune.store.startup.rules import STALL_S, Decision, Report, Step, decide, has_stalled, must_stop

OF_THREE, OF_TWO = Generation(7, 0), Generation(7, 0, members=(0, 1))


def stopped(index: int, last: int, level: int = 5, **details) -> Report:
    return Report(index, f"spell{index}", identity="a", marks=Marks(joined=5, level=level, last=last), **details)


def empty(index: int) -> Report:
    return Report(index, f"spell{index}")


def running(index: int, generation: Generation = OF_THREE, **details) -> Report:
    return stopped(index, 0, generation.number, generation=generation, **details)


def agreed(*reports: Report) -> Decision:
    """What each of those decides. Any other node is silent."""
    [decision] = {decide(me, [*peers, None][:2]) for me, *peers in permutations(reports)}
    return decision


def base_of(*reports: Report) -> int | None:
    return generation.base if (generation := agreed(*reports).generation) else None


@given(st.lists(st.integers(0, 6), min_size=3, max_size=3), st.integers(0, 2), st.data())
def test_no_one_bad_disk_costs_a_confirmed_entry_or_stops_the_store(lasts, bad, data):
    reports, confirmed = [stopped(index, last) for index, last in enumerate(lasts)], sorted(lasts)[1]
    first, last = sorted(data.draw(st.tuples(*[st.integers(1, max(1, lasts[bad]))] * 2)))
    old, damaged = (
        stopped(bad, first - 1, data.draw(st.integers(1, 5))),
        stopped(bad, lasts[bad], holes=((first, last),)),
    )
    reports[bad] = data.draw(st.sampled_from([empty(bad), old, damaged]))
    base = base_of(*reports)
    held = {number for each in reports for start, end in each.spans for number in range(start, end + 1)}
    assert base is not None and base >= confirmed and held >= set(range(1, base + 1))


def test_a_later_generations_log_wins_over_a_longer_one_that_it_left_behind():
    generation = agreed(stopped(0, 90, level=4), stopped(1, 50), stopped(2, 40)).generation
    assert generation and generation.base == 50 and generation.number > 5


def test_a_generation_is_above_any_that_a_disk_has_joined_whatever_the_clocks_say():
    later = replace(stopped(0, 1), marks=Marks(joined=10**19, level=5, last=1))
    assert agreed(later, stopped(1, 1, since_ns=1), stopped(2, 1)).generation.number > 10**19


def test_disks_that_are_damaged_in_different_places_make_up_for_each_other():
    assert base_of(*(stopped(index, 9, holes=((index + 1, index + 2),)) for index in range(2)), stopped(2, 3)) == 9


@pytest.mark.parametrize(
    "others",
    [(stopped(1, 3), empty(2)), (stopped(1, 9, holes=((5, 5),)), stopped(2, 3)), (empty(1), empty(2))],
    ids=["damaged and empty", "two damaged", "two empty"],
)
def test_two_bad_disks_that_may_have_lost_a_confirmed_entry_wait_for_the_operators_word(others):
    newest = stopped(0, 9, holes=((4, 5),))
    assert agreed(newest, *others).step is Step.WAIT
    assert base_of(*(replace(each, is_vouched=each.marks.last == 9) for each in (newest, *others))) == 9


def test_a_disk_that_began_empty_with_the_others_counts_as_empty_until_it_has_caught_up():
    fetching = replace(empty(1), identity="a", marks=Marks(last=2))
    assert "two disks are empty" in agreed(stopped(0, 3), fetching, empty(2)).reason


def test_a_first_boot_that_was_interrupted_goes_on_and_two_lost_disks_do_not_pass_for_one():
    assert base_of(stopped(0, 0), *(replace(empty(index), identity="a") for index in (1, 2))) == 0
    assert agreed(stopped(0, 0), empty(1), empty(2)).step is Step.WAIT


def test_a_silent_peer_holds_a_node_back_whatever_the_other_does():
    for peer in (stopped(1, 9), stopped(1, 9, is_vouched=True), running(1), None):
        assert decide(stopped(0, 9), [peer, None]).step is Step.WAIT


def test_two_nodes_go_on_alone_only_on_the_operators_word_for_both():
    pair = stopped(0, 9, is_vouched=True), stopped(2, 0, level=0, is_vouched=True)
    generation = agreed(*pair).generation
    assert generation and (generation.base, generation.members) == (9, (0, 2))
    assert decide(pair[0], [None, None]).step is decide(pair[0], [stopped(2, 9), None]).step is Step.WAIT


def test_a_node_joins_only_two_peers_that_run_one_generation_of_three():
    assert decide(stopped(2, 9), [running(0), running(1)]).step is Step.JOIN
    for peers in ([running(0), running(1, Generation(8, 0))], [running(0, OF_TWO), running(1, OF_TWO)]):
        assert decide(stopped(2, 9), peers).step is Step.WAIT


def test_an_invitation_ends_with_the_spell_that_it_was_made_for():
    founder, third = running(0, invited=("spell0", "spell1")), stopped(2, 0)
    invited, restarted = stopped(1, 0), replace(stopped(1, 0), spell="again")
    assert decide(invited, [founder, third]).step is Step.FOUND and not must_stop(founder, [invited, third])
    assert decide(restarted, [founder, third]).step is Step.WAIT and must_stop(founder, [restarted, third])
    assert not must_stop(founder, [restarted, None])


@pytest.mark.parametrize(
    ("me", "peers", "stops"),
    [
        (running(0), [running(1), stopped(2, 0)], False),
        (running(0), [running(1), stopped(2, 0, is_vouched=True)], False),
        (running(0), [None, None], False),
        (running(0), [None, stopped(2, 0, is_vouched=True)], True),
        (running(0), [running(1, Generation(8, 0)), None], True),
        (running(0, OF_TWO), [running(1, OF_TWO), None], False),
        (running(0, OF_TWO), [running(1, OF_TWO), empty(2)], True),
    ],
)
def test_a_running_node_stops_only_if_that_lets_a_generation_begin_or_its_own_is_over(me, peers, stops):
    assert bool(must_stop(me, peers)) is stops


def test_the_patience_with_a_log_that_stands_still_doubles():
    assert not has_stalled(STALL_S - 1, 0) and has_stalled(STALL_S + 1, 0)
    assert not has_stalled(STALL_S + 1, 1) and has_stalled(2 * STALL_S + 1, 1)


def test_a_node_cannot_restart_while_a_peer_is_down_since_its_disk_may_be_an_old_copy():
    """Both histories end with node 0's disk at entry 5, node 1 running at entry 5, and node 2 silent.

    In one the log ended there. In the other, nodes 0 and 2 confirmed entry 6, and node 0's disk was then put back.
    """
    sound = put_back = stopped(0, 5)
    assert decide(sound, [running(1), None]).step is Step.WAIT
    assert decide(put_back, [stopped(1, 5), stopped(2, 6)]).generation.base == 6
