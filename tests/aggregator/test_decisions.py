"""Who is slow, who owns a cluster, and which blobs are garbage."""

from fleettune.aggregator import lanes
from fleettune.aggregator.owner import choose_owners
from fleettune.aggregator.sweep import garbage
from fleettune.ledger.records import Takeover
from tests.support.states import Script


def test_usual_devices_share_a_lane_even_when_half_of_those_seen_are_slow():
    normal = [0.01] * 5 + [0.04] * 20 + [0.15 + index / 400 for index in range(64)]
    for slow in 11, 89:
        usual_s = lanes.usual_turnaround_s(normal + [2.0] * slow)
        assert {lanes.lane_for(each, usual_s) for each in normal} == {0}
        assert lanes.lane_for(2.0, usual_s) == 1


def test_every_device_finds_a_lane_that_waits_for_it_and_a_cluster_of_slow_ones_has_none_slow():
    for turnaround_s in 0.0, 0.3, 0.31, 2.4, 19, 150:
        assert turnaround_s < lanes.patience_s(lanes.lane_for(turnaround_s, 0.1), 0.1)
    assert lanes.lane_for(20, lanes.usual_turnaround_s([15, 20, 25])) == 0


def test_a_cluster_of_under_eight_waits_for_its_slowest_device_unless_that_takes_over_twenty_seconds():
    def lane(turnaround_s: float, others: int) -> int:
        return lanes.lane_for(turnaround_s, lanes.usual_turnaround_s([0.35] * others + [turnaround_s]))

    assert [lane(1.4, others=6), lane(20, others=6), lane(22, others=6), lane(1.4, others=7)] == [0, 0, 1, 1]


def test_a_living_owner_keeps_its_cluster_and_a_dead_ones_go_to_the_least_busy():
    script = Script()
    script.write(Takeover("c1", "b", 1))
    script.write(Takeover("c2", "gone", 1))
    assert choose_owners(script.state, ["b", "c"]) == {"c1": "b", "c2": "c"}
    assert choose_owners(script.state, []) == {}


def test_only_what_the_ledger_has_finished_with_is_garbage():
    script = Script("merged", "pending", "open", "replaced")
    merged, pending, replaced = script.assign("merged"), script.assign("pending"), script.assign("replaced")
    script.hand_in(merged, at=1)
    script.publish("c1", at=2)
    still_open = script.assign("open", at=3)
    script.hand_in(script.assign("replaced", at=3), at=4)
    script.publish("c1", at=5)
    script.hand_in(pending, at=6)

    live = [
        f"half.{pending.number}.x",
        f"half.{still_open.number}.x",
        "half.999.not-seen-yet",
        "state.2.x",
    ]
    head = script.state.clusters["c1"].head
    live += [still_open.version.weights, head.weights, f"version-c1.{head.generation + 1}.about-to-be-published"]
    dead = [
        f"half.{merged.number}.x",
        f"half.{replaced.number}.x",
        "version-c1.1.weights",
        "version-c1.2.rival",
    ]
    assert sorted(garbage(script.state, live + dead)) == sorted(dead)
