"""Who is asked to measure a night's last version, and what is taken from them."""

import math
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.releases.measurements import HIGHEST_LOSS, MeasurementService
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.ledger.witnesses import PANEL_SIZE
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from fleettune.wire.seal import Seal
from tests.coordinator.test_releases import Fleet


def service(fleet: Fleet) -> MeasurementService:
    ledger = Mock(state=fleet.state, now=lambda: fleet.now, propose=AsyncMock(side_effect=fleet.propose))
    view = Mock(ledger=ledger, census=FleetCensus.of(fleet.state), servers=[Mock(address="there")], revocations=0)
    view.servers[0].name = "split-1"
    context = Mock(seal=Seal(b"key"), recipe=Mock(version_rank=32))
    return MeasurementService(context, view, AsyncMock(side_effect=fleet.state.devices.get))


async def test_a_large_fleet_keeps_only_some_devices_waiting_and_those_include_all_that_are_drawn():
    fleet = Fleet(devices=8 * PANEL_SIZE)
    fleet.close, close = lambda: None, fleet.close
    fleet.work("right")
    measurements = service(fleet)
    waiting = {
        name for name in fleet.kinds if (await measurements.measure(name, pb.MeasureRequest(round=1))).call_again_s
    }
    close()
    drawn = set(fleet.cluster.measuring.awaited)
    assert len(drawn) == pytest.approx(PANEL_SIZE, rel=0.25) and len(waiting) < 2 * PANEL_SIZE
    assert drawn <= waiting


async def test_only_a_sound_measurement_of_the_last_version_is_recorded_and_only_once():
    fleet = Fleet()
    fleet.work("right")
    measurements, head, reports = service(fleet), fleet.cluster.head.number, fleet.cluster.measuring.reports

    async def report(version: int = head, losses: tuple[float, ...] = (1e30, -5.0)) -> pb.MeasureReply:
        request = pb.MeasureRequest(
            round=1,
            cluster="c1",
            version=version,
            nights=[1, 1],
            losses=losses,
            released_losses=[1, 1],
            base_losses=[2, 2],
        )
        return await measurements.measure("d0", request)

    ticket = pb.EvaluationTicket.FromString((await report(version=head - 1)).ticket.body)
    assert [version.number for version in ticket.versions] == [head, 0, 0]
    for losses in ((1.0,), (1.0, math.nan)):
        with pytest.raises(Refused):
            await report(losses=losses)
    assert not reports
    assert [(await report()).WhichOneof("answer") for _ in range(2)] == [None, None]
    assert [measurement.losses for _, measurement in reports] == [[HIGHEST_LOSS, 0.0]]
