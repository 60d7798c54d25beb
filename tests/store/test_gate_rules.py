"""The gate's decisions, over every state of three disks."""

from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleettune.store.gate_rules import (
    STALL_S,
    Report,
    Step,
    decide,
    has_stalled,
    holds_a_peer_back,
    must_stop,
    ought_to_serve,
)
from fleettune.store.positions import NOTHING, Holding, raft_path, stream_path

positions = st.tuples(st.integers(1, 3), st.integers(1, 4))
disks = st.one_of(st.just({}), st.fixed_dictionaries({"log": positions, "blobs": positions}))


def starters(reports: list[Report]) -> list[Report]:
    decisions = [decide(me, [peer for peer in reports if peer is not me], 2) for me in reports]
    chosen = [report for report, decision in zip(reports, decisions, strict=True) if decision.step is Step.START]
    for decision in decisions:
        assert decision.step is Step.WAIT or set(decision.invited) == {report.spell for report in chosen}
    return chosen


@given(st.lists(disks, min_size=3, max_size=3))
def test_all_agree_on_a_pair_that_holds_the_newest_of_every_stream(three):
    reports = [Report(index, f"spell{index}", positions=disk) for index, disk in enumerate(three)]
    chosen = starters(reports)
    assert len(chosen) == {0: 2, 1: 2, 2: 0, 3: 3}[three.count({})]
    if len(chosen) == 2:
        for stream in ("log", "blobs"):
            assert max(each.positions[stream] for each in chosen) == max(disk[stream] for disk in three if disk)


def test_a_silent_peer_holds_a_node_back_whatever_the_other_does():
    me, other = Report(0, "a", positions={"log": (9, 9), "blobs": (9, 9)}), Report(1, "b")
    for peer in (other, replace(other, is_running=True), None):
        assert decide(me, [peer, None], 2).step is Step.WAIT


def test_an_invitation_ends_with_the_spell_that_it_was_made_for():
    runner, third = Report(0, "a", is_running=True, invited=("a", "b")), Report(2, "c")
    invited, restarted = Report(1, "b"), Report(1, "b again")
    assert decide(invited, [runner, third], 2).step is Step.START
    assert not must_stop(runner, [invited, third])
    assert decide(restarted, [runner, third], 2).step is Step.WAIT
    assert must_stop(runner, [restarted, third])
    assert not must_stop(runner, [restarted, None])


def stopped(index: int, **streams: tuple[int, int, int]) -> Report:
    """For each stream: the index of its Raft log, its last message, and the last message of its snapshot."""
    positions = {name: (1, position) for name, (position, _, _) in streams.items()}
    holdings = {name: Holding(name, last, needed) for name, (_, last, needed) in streams.items()}
    return Report(index, f"spell{index}", positions=positions, holdings=holdings)


def test_of_two_equal_logs_the_one_that_can_lead_is_started():
    fetching = stopped(0, blobs=(212, 77, 149), log=(271, 9, 0))
    behind = stopped(1, blobs=(211, 177, 0), log=(272, 9, 0))
    leader = stopped(2, blobs=(212, 178, 0), log=(200, 9, 0))
    assert starters([fetching, behind, leader]) == [behind, leader]


def test_of_two_newest_logs_that_lack_messages_the_one_that_a_peer_can_complete_copies():
    whole = stopped(0, blobs=(1, 1, 0), log=(1, 0, 0))
    beyond_help = stopped(1, blobs=(2, 0, 2), log=(1, 0, 0))
    within_reach = stopped(2, blobs=(2, 0, 1), log=(1, 0, 0))
    assert decide(within_reach, [whole, beyond_help], 2).step is Step.COPY


@pytest.mark.parametrize("third", [stopped(0), stopped(0, blobs=(2, 0, 0), log=(2, 0, 0))], ids=["empty", "old"])
def test_a_node_with_no_log_of_a_stream_takes_its_partners_before_the_two_start(third):
    whole = stopped(1, blobs=(6, 0, 0), log=(50, 20, 20))
    just_replaced = stopped(2, log=(79, 40, 40))
    copy = decide(just_replaced, [third, whole], 2).copy
    assert copy and (copy.source, copy.paths) == (whole, (stream_path("blobs"), raft_path("blobs")))
    assert decide(whole, [third, just_replaced], 2).step is decide(third, [whole, just_replaced], 2).step is Step.WAIT
    copied = stopped(2, blobs=(6, 0, 0), log=(79, 40, 40))
    assert starters([third, whole, copied]) == [whole, copied]


@given(st.permutations(range(3)))
def test_a_disk_with_empty_logs_is_chosen_over_an_empty_disk(order):
    empty, whole = stopped(order[0]), stopped(order[1], blobs=(6, 0, 0), log=(50, 20, 20))
    just_replaced = Report(order[2], "new", positions={"log": NOTHING, "blobs": NOTHING})
    assert decide(empty, [whole, just_replaced], 2).step is Step.WAIT
    assert decide(just_replaced, [whole, empty], 2).step is Step.COPY


def test_all_three_start_while_a_stream_has_no_log_on_any_disk():
    reports = [Report(index, f"spell{index}", positions={"log": (1, index), "blobs": NOTHING}) for index in range(3)]
    assert starters(reports) == reports


def test_the_operator_is_warned_when_no_peer_has_the_messages_that_the_newest_log_lacks():
    behind, fetching = stopped(1, blobs=(6, 3, 0), log=(1, 0, 0)), stopped(2, blobs=(9, 1, 4), log=(1, 0, 0))
    assert "see docs/store.md" in decide(behind, [stopped(0), fetching], 2).reason


replicas = st.tuples(st.integers(1, 3), st.integers(0, 3), st.integers(0, 3))


@given(st.lists(st.fixed_dictionaries({"log": replicas, "blobs": replicas}), min_size=3, max_size=3))
def test_copies_leave_no_gap_and_end_with_a_pair_that_can_lead_whenever_there_can_be_one(three):
    reports = [stopped(index, **disk) for index, disk in enumerate(three)]
    for _ in range(3):
        decisions = [decide(me, [peer for peer in reports if peer is not me], 2) for me in reports]
        copies = [(me, decision.copy) for me, decision in zip(reports, decisions, strict=True) if decision.copy]
        if not copies:
            break
        assert sorted(decision.step.name for decision in decisions) == ["COPY", "WAIT", "WAIT"]
        [(me, copy)] = copies
        [stream] = [name for name in me.holdings if copy.paths == (stream_path(name),)]
        mine, theirs = me.holdings[stream], copy.source.holdings[stream]
        assert mine.last < mine.needed <= theirs.last and theirs.is_whole
        assert me.positions[stream] > copy.source.positions[stream]
        reports[me.index] = replace(me, holdings=me.holdings | {stream: mine._replace(last=theirs.last)})
    chosen = starters(reports)
    for stream in ("log", "blobs"):
        newest = max(each.positions[stream] for each in reports)
        started = [each.holdings[stream] for each in chosen if each.positions[stream] == newest]
        assert started
        needed = min(each.holdings[stream].needed for each in reports if each.positions[stream] == newest)
        if any(each.holdings[stream].is_whole and each.holdings[stream].last >= needed for each in reports):
            assert any(holding.is_whole for holding in started)


def test_a_node_that_cannot_commit_stops_only_if_all_three_can_then_compare_disks():
    running, waiting = Report(1, "b", is_running=True), Report(2, "c")
    assert holds_a_peer_back([running, waiting])
    assert not holds_a_peer_back([running, running]) and not holds_a_peer_back([None, waiting])
    assert not has_stalled(STALL_S - 1, 0) and has_stalled(STALL_S + 1, 0)
    assert not has_stalled(STALL_S + 1, 1) and has_stalled(2 * STALL_S + 1, 1)


def test_a_node_that_serves_no_reads_restarts_only_once_it_is_whole_and_can_be_spared():
    running, whole, fetching = Report(1, "b", is_running=True), Holding("LOG", 5, 5), Holding("LOG", 4, 5)
    assert ought_to_serve("LOG", [whole], [running, running])
    assert not ought_to_serve("LOG", [fetching, Holding("BLOBS", 5, 5)], [running, running])
    assert not any(ought_to_serve("LOG", [whole], [running, peer]) for peer in (None, Report(2, "c")))


maybe_replicas = st.fixed_dictionaries({}, optional={"log": replicas, "blobs": replicas})


@given(st.lists(maybe_replicas, min_size=3, max_size=3))
def test_only_an_empty_log_is_ever_replaced_and_only_by_the_newest(three):
    reports = [stopped(index, **disk) for index, disk in enumerate(three)]
    for me in reports:
        copy = decide(me, [peer for peer in reports if peer is not me], 2).copy
        for stream in ("log", "blobs"):
            if copy and raft_path(stream) in copy.paths:
                assert me.position(stream) == NOTHING and copy.source.holdings[stream].is_whole
                assert copy.source.position(stream) == max(each.position(stream) for each in reports)
