"""The gate's decisions, over every state of three disks."""

from dataclasses import replace

from hypothesis import given
from hypothesis import strategies as st

from fleettune.store.gate_rules import Report, Step, decide, must_stop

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
