"""Which replica a leg steps on, and which replicas are stored."""

from fleettune.split.lanes import LANES, choose_lane, lanes_to_store, shortest_step_s


def lane(*turnarounds_s: float, job_s: float = 0.01) -> int:
    return choose_lane(turnarounds_s, job_s)[0]


def test_a_device_that_is_late_twice_moves_to_a_slower_lane():
    assert lane() == lane(0.2) == lane(0.2, 3.0) == lane(0.2, 0.2, 60) == 0
    assert lane(0.2, 3.0, 0.2, 3.0) == lane(3.0) == 2


def test_every_pace_has_a_lane_that_waits_long_enough():
    assert all(choose_lane([seconds], 0.01)[1] >= seconds for seconds in (0.01, 0.5, 0.6, 31, 33, 500))
    assert lane(500) == LANES - 1


def test_a_slow_lane_holds_back_only_a_device_that_is_quicker_than_it_claimed():
    assert all(shortest_step_s(lane(seconds)) < seconds for seconds in (0.01, 0.6, 2.1, 9, 500))
    assert shortest_step_s(lane(3.0)) > 1


def test_where_a_pass_is_slow_more_devices_share_a_lane():
    assert lane(1.5, job_s=1.0) == 0 < lane(1.5)


def test_a_lane_with_little_work_is_stored_only_when_a_leg_waits_for_it():
    assert lanes_to_store({0: 500, 1: 32, 2: 0}, []) == [0]
    assert lanes_to_store({0: 500, 1: 32, 2: 0}, [1, 2]) == [0, 1]
    assert lanes_to_store({0: 0, 1: 32}, []) == [1]
