"""When a cycle ends, who owns a cluster, and which blobs are garbage."""

from fleettune.aggregator.cycle import choose_owners, end_of_cycle

from fleettune.aggregator.sweep import garbage
from fleettune.ledger.records import CloseRound, OpenRound, Takeover
from tests.support.states import Script


def ends(script: Script, now: float) -> bool:
    return end_of_cycle(script.state, "c1", list(script.state.clusters["c1"].pending.values()), now) is not None


def test_a_cycle_ends_when_its_busy_replicas_are_in_and_never_waits_for_a_slow_device():
    script = Script("a", "b", "slow", "new")
    a, b = script.assign("a"), script.assign("b", server="s1")
    script.assign("slow", leg_s=40, server="s2", is_slow=True)
    script.assign("new", at=9, server="s3")
    script.write(script.replica_update(a), at=9)
    assert not ends(script, 9) and not ends(script, 10.1)
    script.write(script.replica_update(b), at=10.1)
    assert ends(script, 10.1)


def test_a_silent_server_costs_only_the_grace():
    script = Script("a", "b")
    a, _ = script.assign("a"), script.assign("b", server="s1")
    script.write(script.replica_update(a), at=10)
    assert not ends(script, 12.4)
    assert ends(script, 12.6)


def test_a_late_update_waits_for_the_running_cycle_but_not_past_the_close():
    script = Script("a", "slow")
    a, slow = script.assign("a"), script.assign("slow", leg_s=15)
    script.hand_in(a, at=10)
    script.publish("c1", at=10)
    script.assign("a", at=10.2)
    script.hand_in(slow, at=15)
    assert not ends(script, 18)
    script.write(CloseRound(1, ""), at=18)
    assert ends(script, 18)


def test_a_replicas_blob_is_kept_until_it_is_merged_or_can_never_be():
    script = Script("a")
    leg = script.assign("a")
    script.write(merged := script.replica_update(leg))
    script.publish("c1", at=1)
    script.write(pending := script.replica_update(leg))
    keys = [merged.factors, pending.factors, unrecorded := script.replica_update(leg).factors]
    assert garbage(script.state, keys) == [merged.factors]
    for night in 2, 3:
        assert unrecorded not in garbage(script.state, keys)
        script.write(CloseRound(night - 1, ""))
        script.write(OpenRound(night, 1000))
    assert garbage(script.state, keys) == [merged.factors, unrecorded]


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
    live += ["version-c1.1.weights", "version-c1.2.weights", "version-c1.3.about-to-be-published"]
    dead = [
        f"half.{merged.number}.x",
        f"half.{replaced.number}.x",
        "version-c1.1.rival",
        "version-c1.2.rival",
    ]
    assert sorted(garbage(script.state, live + dead)) == sorted(dead)
