"""A device rehearses only what is saved, and never at the cost of its own training."""

from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from fleettune.device import legs
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused

EXAMPLES = [(np.array([1, 2, 3]), 1, ())]


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_a_device_offers_to_rehearse_a_leg_only_if_its_update_was_acknowledged(monkeypatch, is_acknowledged):
    update = pb.HandInRequest(receipt=pb.Sealed(body=pb.Receipt(examples=1).SerializeToString()))
    leg = Mock(ticket=pb.Ticket(cluster="c1"), failure=None, run=lambda *_: update, summary=dict)
    monkeypatch.setattr(legs, "Leg", lambda *_: leg)
    for name in "all_epochs", "opening_bytes", "step_bytes", "closing_bytes":
        monkeypatch.setattr(legs, name, MagicMock())
    servers = Mock(check_in=Mock(return_value=pb.CheckInReply(finished="not needed")))
    disk = Mock(position=0, notes=Mock(highest_version=0))
    device = legs.Legs(servers, Mock(), disk, limits=Mock(traffic=Mock(report=dict)), subscription=Mock())
    device.deliver = lambda: setattr(disk, "position", int(is_acknowledged))
    backlog = Mock(first=0, examples=Mock(some=lambda *_: EXAMPLES))
    device.run(1, Mock(), pb.CheckInReply(), backlog, stop_in=lambda *_: 8, waited_s=0.0)
    device.stand_by(pb.CheckInRequest(stays=True), Mock())
    assert servers.check_in.called == is_acknowledged


def test_a_device_that_is_too_small_to_rehearse_goes_on_waiting_for_its_own_leg():
    servers = Mock(check_in=Mock(side_effect=Refused(Reason.TOO_SMALL, "it has less memory now")))
    disk = Mock(position=1, notes=Mock(highest_version=0))
    device = legs.Legs(servers, Mock(), disk, limits=Mock(why_not_now=str), subscription=Mock())
    device.recall(Mock(saved_tonight=lambda _: [("c1", EXAMPLES)]))
    device.rehearse_meanwhile(pb.CheckInRequest(cluster="c2"), Mock())
    assert servers.check_in.call_count == 1
