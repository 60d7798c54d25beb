"""When a cycle ends, who owns a cluster, and which blobs are garbage."""

from fleettune.aggregator.cycle import end_of_cycle, heirs
from fleettune.aggregator.sweep import garbage
from fleettune.store.ledger.records import CloseRound, Takeover
from tests.support.states import Script


def ends(script: Script, now: float, arriving=()) -> bool:
    pending = list(script.state.clusters["c1"].pending.values())
    return end_of_cycle(script.state, "c1", pending, arriving, now) is not None


def test_a_cycle_ends_when_its_legs_are_in_and_never_waits_for_a_slow_one():
    script = Script("a", "b", "slow")
    a, b = script.seat("a"), script.seat("b")
    script.seat("slow", at_least_s=40)
    assert not ends(script, 5)
    script.hand_in(a, at=4)
    assert not ends(script, 5)
    script.hand_in(b, at=10.1)
    assert ends(script, 10.1)


def test_a_silent_leg_costs_only_the_grace_unless_its_update_is_arriving():
    script = Script("a", "silent")
    a = script.seat("a")
    script.seat("silent")
    script.hand_in(a, at=10)
    assert not ends(script, 10.5)
    assert ends(script, 11.5)
    assert not ends(script, 11.5, arriving={"silent"})


def test_a_late_update_waits_for_the_running_cycle_but_not_past_the_close():
    script = Script("a", "slow")
    a, slow = script.seat("a"), script.seat("slow", at_least_s=15)
    script.hand_in(a, at=10)
    script.publish("c1", through=10, at=10)
    script.seat("a", at=10.2)
    script.hand_in(slow, at=15)
    assert not ends(script, 18)
    script.write(CloseRound(1, ""), at=18)
    assert ends(script, 18)


def test_a_living_owner_keeps_its_cluster_and_a_dead_ones_go_to_the_least_busy():
    script = Script()
    script.write(Takeover("c1", "b", 1))
    script.write(Takeover("c2", "gone", 1))
    assert heirs(script.state, ["b", "c"]) == {"c1": "b", "c2": "c"}
    assert heirs(script.state, []) == {}


def test_only_what_the_ledger_has_finished_with_is_garbage():
    script = Script("merged", "pending", "open", "replaced")
    merged, pending, replaced = script.seat("merged"), script.seat("pending"), script.seat("replaced")
    script.hand_in(merged, at=1)
    script.publish("c1", through=10, at=2)
    still_open = script.seat("open", at=3)
    script.hand_in(script.seat("replaced", at=3), at=4)
    script.publish("c1", through=13, at=5)
    script.hand_in(pending, at=6)

    live = [
        f"half.{pending.number}.x",
        f"half.{still_open.number}.x",
        "half.999.not-seen-yet",
        "state.2.x",
    ]
    live += ["version-c1.1.weights", "version-c1.2.weights", "version-c1.3.about-to-be-published"]
    dead = [
        f"half.{merged.number}.x",
        f"half.{replaced.number}.x",
        "version-c1.1.rival",
        "version-c1.2.rival",
    ]
    assert sorted(garbage(script.state, live + dead)) == sorted(dead)
