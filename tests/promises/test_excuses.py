"""What the checks of F2, F3 and R10 excuse, and no more."""

from unittest.mock import Mock

import pytest

from tests.promises.calls import examples, stalls
from tests.promises.calls.run import Written


@pytest.mark.parametrize(
    ("change", "excused_s"),
    [
        ({}, 90),
        ({"night": "calm"}, 0),
        ({"why": "it has yet to be given a slot on a split server"}, 0),
        ({"came_at": 130}, 30),
        ({"window_s": 2000}, 40),
        ({"beside": "xy"}, 0),
    ],
    ids=str,
)
def test_only_a_true_and_bounded_wait_for_a_latecomer_is_no_stall(change, excused_s):
    case = {"night": "late", "why": stalls.ALONE, "came_at": 190, "window_s": 14400, "beside": ""} | change
    sent, times = {"round": 1, "cluster": "c1"}, range(100, 190, 3)
    calls = {
        "CheckIn": [
            *({"device": "a", "t0": t, "t": t + 3, "sent": sent, "got": {"why": case["why"]}} for t in times),
            {"device": "late", "t0": case["came_at"], "t": case["came_at"], "sent": sent},
        ],
        "Backward": [{"t": t, "sent": {"stamp": [name]}, "got": {}} for t in times for name in case["beside"]],
    }
    run = Mock(
        every=calls.get,
        devices=["a", "late"],
        noted=lambda _: [{"t": 0, "begins": case["night"]}],
        lines=lambda _: [{"t": 1, "night": 1, "window_s": case["window_s"]}],
        tickets={name: {"device": name, "cluster": "c1"} for name in case["beside"]},
        is_slow=lambda _: False,
    )
    assert stalls.waited_for_latecomers(run, "a", 100, 200) == excused_s


@pytest.mark.parametrize(("written", "is_kept"), [(["trained", "held"], True), (["trained", "held", "left"], False)])
def test_a_retired_task_needs_a_new_cluster_only_if_it_has_work_left(written, is_kept):
    run = Mock(
        written={one: Written("a", "route", 1, 9) for one in written},
        devices=["a"],
        tickets={1: {"cluster": "c1"}},
        updates=lambda: [{"leg": 1, "cluster": "c1"}],
        examples_in=lambda _: ["trained"],
        held_back_by=lambda _: {"held"},
        lines=lambda _: [{"why": "the operator retired it", "ended": ["c1"]}],
    )
    assert (list(examples.one_cluster_for_each_task(run)) == [None]) == is_kept
