"""What the checks of F2, F3 and R10 excuse, and no more."""

from unittest.mock import Mock

import pytest

from tests.promises.calls import examples, stalls
from tests.promises.calls.run import Run, Written


@pytest.mark.parametrize(
    ("change", "excused_s"),
    [
        ({}, 90),
        ({"night": "calm"}, 0),
        ({"why": "it has yet to be given a slot on a split server"}, 0),
        ({"came_at": 130}, 30),
        ({"window_s": 2000}, 40),
        ({"trained": "x"}, 90),
        ({"trained": "xy"}, 0),
        ({"waiting": "xy"}, 0),
        ({"trained": "x", "waiting": "y"}, 0),
        ({"came_at": None}, 0),
        ({"homes": ["c2"]}, 0),
        ({"homes": ["c1", "c2"]}, 90),
        ({"hold_s": 90}, 10),
    ],
    ids=str,
)
def test_only_a_true_and_bounded_wait_for_a_latecomer_is_no_stall(change, excused_s):
    case = {"night": "late", "why": stalls.ALONE, "came_at": 190, "window_s": 14400, "hold_s": 3}
    case |= {"trained": "", "waiting": "", "homes": []} | change
    sent, hold_s = {"round": 2, "cluster": "c1"}, case["hold_s"]
    check_ins = [
        {"device": name, "t0": t, "t": t + hold_s, "sent": sent, "got": {"why": case["why"]}}
        for name in "a" + case["waiting"]
        for t in range(100, 190, hold_s)
    ]
    if case["came_at"]:
        check_ins.append({"device": "late", "t0": case["came_at"], "t": 199, "sent": sent})
    tickets = [{"device": name, "cluster": "c1", "night": 2, "t": 50} for name in case["trained"]]
    tickets += [{"device": "late", "cluster": name, "night": 1, "t": 0} for name in case["homes"]]
    run = Mock(
        every=lambda _: check_ins,
        noted=lambda _: [{"t": 0, "begins": case["night"]}],
        lines=lambda _: [{"t": 1, "night": 2, "window_s": case["window_s"]}],
        tickets=dict(enumerate(tickets)),
        is_slow=lambda _: False,
    )
    assert stalls.waited_for_latecomers(run, "a", 100, 200) == excused_s


@pytest.mark.parametrize(("asking", "is_excused"), [("", True), ("b", True), ("bc", False)])
def test_a_refusal_for_want_of_company_is_no_excuse_if_the_refused_make_a_quorum(asking, is_excused):
    refusal = {"sent": {"round": 2, "cluster": "c1"}, "refused": "too_late", "t0": 100, "t": 100}
    earlier = [refusal | {"device": name, "t": 95} for name in asking]
    run = Mock(nights={2: "late"}, every=lambda call: earlier if call == "CheckIn" else [])
    assert stalls._was_alone(run, refusal | {"device": "a"}) == is_excused


@pytest.mark.parametrize(
    ("answer", "stands"),
    [({"no_answer": "cut"}, True), ({"got": {"finished": "the round has closed"}}, True), ({"got": {}}, False)],
)
def test_a_refusal_for_want_of_company_stands_until_the_open_round_answers_otherwise(answer, stands):
    call = {"call": "CheckIn", "sent": {"round": 2}, "t0": 100}
    [last] = Run.last_check_ins(Mock(calls={"a": [call | {"refused": "too_late"}, call | answer]}), "a")
    assert ("refused" in last) == stands


@pytest.mark.parametrize(
    ("left", "ordered", "is_kept"),
    [([], ["c1"], True), (["left"], ["c1"], False), ([], [], False), ([], ["c2"], False)],
)
def test_a_task_needs_no_cluster_only_if_the_operator_retired_its_own_with_no_work_left(left, ordered, is_kept):
    run = Mock(
        written={one: Written("a", "route", 1, 9) for one in ["trained", "held", *left]},
        commands={"retire": [{"command": ["retire", name]} for name in ordered]},
        devices=["a"],
        tickets={1: {"cluster": "c1"}},
        updates=lambda: [{"leg": 1, "cluster": "c1"}],
        examples_in=lambda _: ["trained"],
        held_back_by=lambda _: {"held"},
        lines=lambda _: [{"why": "the operator retired it", "ended": ["c1"]}],
    )
    assert (list(examples.one_cluster_for_each_task(run)) == [None]) == is_kept
