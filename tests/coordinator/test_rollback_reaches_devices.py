"""A rollback reaches every device that it is for, and neither it nor a restore takes away what a device has kept."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fleettune.ledger import records as r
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


@pytest.mark.parametrize("outcome", ["released", "withdrawn"])
def test_after_a_restore_it_keeps_an_earlier_release_unless_that_was_withdrawn(outcome):
    fleet, _ = with_d0_on_the_first_release()
    kept = b"k" * 32
    earlier, latest = fleet.cluster.reviews
    fleet.cluster.reviews = [replace(earlier, weights=kept.hex(), outcome=outcome), replace(latest, weights="0" * 64)]
    reply = offer(fleet, kept_sha256=kept)
    assert not reply.version and (reply.sha256 == kept) == (outcome == "released")
