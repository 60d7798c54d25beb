"""Who owns a cluster, and which blobs are garbage."""

from fleettune.aggregator.owner import choose_owners
from fleettune.aggregator.sweep import garbage
from fleettune.ledger.records import Takeover
from tests.support.states import Script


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
