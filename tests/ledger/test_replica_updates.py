"""Promise 1 with a shared server half: what the ledger makes of a replica's update, and of the legs that it names."""

from msgspec.structs import replace

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.wire.refusals import Reason
from tests.support.states import Script


def verdict(script: Script, record: r.AnyRecord) -> rules.Verdict:
    return rules.apply(script.state, script.state.sequence + 1, 0.0, r.Envelope(record, 0, 0.0))


def test_a_leg_is_acknowledged_only_after_all_its_steps_are_stored():
    script = Script("early", "patient")
    early, patient = script.assign("early"), script.assign("patient")
    assert script.write(script.update(early)).reason == Reason.LEG_VOID
    script.write(script.replica_update(early, patient))
    assert script.write(script.update(patient)).reason is None
    assert [device.position for device in script.state.devices.values()] == [0, 8]


def test_an_update_that_is_sent_again_counts_once():
    script = Script("a")
    script.write(update := script.replica_update(leg := script.assign("a")))
    assert verdict(script, update) == rules.Rejected("it has been saved already")
    assert (leg.stored_steps, len(script.state.clusters["c1"].pending)) == (1, 1)


def test_a_vanished_devices_steps_are_merged_and_its_examples_are_trained_again_a_bounded_number_of_times():
    script, device = Script("a"), None
    for _ in range(rules.MAX_ABANDONED + 1):
        assert not (device and device.excuse)
        script.write(script.replica_update(script.assign("a", gave_up=True)))
        device = script.state.devices["a"]
    assert (device.position, device.excuse) == (0, Reason.LEG_VOID)
    assert len(script.state.clusters["c1"].pending) == rules.MAX_ABANDONED + 1


def test_a_device_is_not_blamed_for_servers_that_die():
    script = Script("a")
    for _ in range(3 * rules.MAX_ABANDONED):
        script.write(script.replica_update(script.assign("a")))
    assert script.state.devices["a"].excuse is None


def test_an_update_with_no_live_leg_or_another_lineage_is_rejected():
    script = Script("a")
    replaced, live = script.assign("a"), script.assign("a")
    assert isinstance(verdict(script, script.replica_update(replaced)), rules.Rejected)
    assert isinstance(verdict(script, replace(script.replica_update(live), lineage=9)), rules.Rejected)
    assert not script.state.clusters["c1"].pending


def test_the_last_slow_devices_are_averaged_over_nearly_as_many_as_the_others_were():
    script = Script("first", "last")
    script.assign("first", examples=10_000, concurrency=r.Concurrency(27, 800))
    for _ in range(60):  # a twentieth of the examples
        script.hand_in(script.assign("last", examples=10_000), at=1)
    for saved in script.state.clusters["c1"].pending.values():
        assert saved.concurrency.replicas > 20 and saved.concurrency.legs > 600
    script.hand_in(script.assign("last", examples=10_000), at=1, examples=5000)
    assert script.state.clusters["c1"].concurrency == r.Concurrency()


def test_an_update_that_comes_in_the_next_round_is_averaged_over_the_legs_of_its_own():
    script = Script("late")
    leg = script.assign("late", concurrency=r.Concurrency(4, 50))
    script.write(r.CloseRound(1, "")), script.write(r.OpenRound(2, 1000))
    script.hand_in(leg, at=1)
    assert [saved.concurrency for saved in script.state.clusters["c1"].pending.values()] == [r.Concurrency(4, 50)] * 2
