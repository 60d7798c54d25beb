"""A rollback reaches every device that it is for, and neither it nor a restore takes away what a device has kept."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fleettune.ledger import records as r
from fleettune.ledger.witnesses import REMEMBERED_ROUNDS
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_handover import downloads, is_offered, night_with
from tests.coordinator.test_releases import BAD, GOOD, UNTRAINED, Fleet


def twice_released(devices: int = 3):
    fleet = Fleet(devices)
    fleet.night("right")
    first = fleet.cluster.released
    fleet.night("right")
    return fleet, first


def offer(fleet: Fleet, **more) -> pb.AdapterReply:
    return asyncio.run(downloads(fleet).fetch("d0", pb.AdapterRequest(cluster="c1", **more)))


def test_it_reaches_devices_that_have_trained_another_task_since(tmp_path):
    fleet, first = twice_released()
    fleet.propose(r.Rollback("c1", first.number))
    fleet.home = fleet.found("c1")
    fleet.night("other")
    assert offer(fleet).version and fleet.state.clusters["c1"].released.weights == first.weights
    assert not fleet.breaches(tmp_path)


def test_it_reaches_devices_that_have_since_trained_a_night_that_nobody_measured(tmp_path):
    fleet, first = twice_released()
    fleet.propose(r.Rollback("c1", first.number))
    fleet.work("right"), fleet.work("right")
    assert fleet.review().outcome == "unmeasured"
    assert offer(fleet).version and fleet.cluster.released.weights == first.weights
    assert fleet.night("right") == "released" and not fleet.breaches(tmp_path)


def test_it_is_announced_to_the_devices_of_a_retired_cluster():
    fleet, first = twice_released()
    fleet.propose(r.Retire("c1", "the operator said so"))
    fleet.propose(r.Rollback("c1", first.number))
    config = Mock(layers=0)
    assert downloads(fleet).announce(pb.HelloReply(), "d0", config, 1.0).released["c1"] == fleet.cluster.released.number


def announced(fleet: Fleet) -> dict[str, int]:
    return dict(downloads(fleet).announce(pb.HelloReply(), "d0", Mock(layers=0), 1.0).released)


def test_a_retired_clusters_release_stays_in_reach_of_the_devices_that_use_it(tmp_path):
    fleet, _ = twice_released()
    fleet.propose(r.Retire("c1", "the operator said so"))
    assert announced(fleet)["c1"] == offer(fleet).version
    fleet.home = fleet.found()
    fleet.work("right")
    assert offer(fleet).version and not fleet.breaches(tmp_path)


def test_one_to_the_initial_adapter_is_offered_as_the_base_model_also_where_the_release_stood_in(tmp_path):
    fleet = Fleet()
    fleet.open(), fleet.found(), fleet.close()
    initial = fleet.cluster.head
    fleet.night("right")
    fleet.home = fleet.found("c1")
    fleet.night("shuffled")
    fleet.propose(r.Rollback("c1", initial.number))
    assert offer(fleet).is_base and announced(fleet) == dict.fromkeys(["c1", "c2"], offer(fleet).version)
    assert not fleet.cluster.released.weights and not fleet.breaches(tmp_path)


def test_a_release_by_hand_reaches_devices_that_have_since_trained_a_night_that_nobody_measured(tmp_path):
    fleet, _ = twice_released()
    assert fleet.night("wrong") == "held"
    fleet.propose(r.Release("c1", fleet.cluster.reviews[-1].version))
    fleet.work("wrong"), fleet.work("wrong")
    assert fleet.review().outcome == "unmeasured"
    assert offer(fleet).version and not fleet.breaches(tmp_path)


def with_d0_on_the_first_release():
    fleet = Fleet(6)
    fleet.night("right")
    first = fleet.cluster.released
    assert night_with(fleet, "right", "d0", losses=BAD, released_losses=GOOD, swapped_losses=UNTRAINED) == "released"
    return fleet, first


def test_a_rollback_to_the_release_that_fails_a_device_does_not_hand_it_that_release():
    fleet, _ = with_d0_on_the_first_release()
    fleet.propose(r.Rollback("c1", fleet.cluster.released.number))
    assert not is_offered(fleet, "d0") and is_offered(fleet, "d1")


def test_nor_does_one_that_takes_back_another():
    fleet, first = with_d0_on_the_first_release()
    second = fleet.cluster.released
    fleet.propose(r.Rollback("c1", first.number))
    assert is_offered(fleet, "d0")
    fleet.propose(r.Rollback("c1", second.number))
    assert not is_offered(fleet, "d0") and is_offered(fleet, "d1")
    assert fleet.cluster.withheld["d0"].weights == first.weights


def test_a_rollback_reaches_a_device_that_has_long_been_off_and_keeps_a_withdrawn_release():
    fleet = Fleet(6)
    fleet.night("right")
    first = fleet.cluster.released
    fleet.night("right")
    assert night_with(fleet, "right", "d0", losses=BAD, released_losses=GOOD, swapped_losses=UNTRAINED) == "released"
    for _ in range(REMEMBERED_ROUNDS + 1):
        fleet.open()
        for name in [*fleet.kinds][1:]:
            fleet.report_backlog(name, 0, "c1")
        fleet.close()
    assert "d0" in fleet.cluster.withheld and "d0" not in fleet.cluster.served
    fleet.propose(r.Rollback("c1", first.number))
    assert fleet.cluster.released.weights == first.weights and is_offered(fleet, "d0")


def test_a_release_by_hand_reaches_a_withheld_device_that_has_trained_since(tmp_path):
    fleet, _ = with_d0_on_the_first_release()
    fleet.open()
    fleet.report_backlog("d0", 8, other := fleet.found("c1"), measures=True)
    fleet.leg("d0", other, 8), fleet.publish(other)
    fleet.propose(r.Release("c1", fleet.cluster.reviews[-1].version))
    assert offer(fleet).version
    fleet.close()
    assert not fleet.breaches(tmp_path)


@pytest.mark.parametrize("outcome", ["released", "withdrawn"])
def test_after_a_restore_it_keeps_an_earlier_release_unless_that_was_withdrawn(outcome):
    fleet, _ = with_d0_on_the_first_release()
    kept = b"k" * 32
    earlier, latest = fleet.cluster.reviews
    fleet.cluster.reviews = [replace(earlier, weights=kept.hex(), outcome=outcome), replace(latest, weights="0" * 64)]
    reply = offer(fleet, kept_sha256=kept)
    assert not reply.version and (reply.sha256 == kept) == (outcome == "released")


def test_a_device_that_a_rollback_withholds_again_keeps_its_adapter_through_a_change_that_it_did_not_measure():
    fleet, first = with_d0_on_the_first_release()
    second = fleet.cluster.released
    fleet.propose(r.Rollback("c1", first.number))
    assert fleet.night("wrong") == "held" and is_offered(fleet, "d0")
    fleet.propose(r.Rollback("c1", second.number))
    assert [fleet.night("new", off=["d0"]) for _ in range(2)] == ["held", "changed"] and not is_offered(fleet, "d0")
    assert fleet.cluster.withheld["d0"].weights == first.weights
