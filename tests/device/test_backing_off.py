"""A device backs off from a fault that lasts, and not for having met several."""

from unittest.mock import MagicMock, Mock

import pytest

from fleettune.device import legs
from fleettune.device.limits import Limits, Stopped
from fleettune.device.program import Device
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain


@pytest.mark.parametrize(("steps", "failures"), [(0, [0, 1, 2]), (5, [0, 0, 0])], ids=["no gradient", "gradients"])
def test_pauses_between_lost_legs_grow_only_while_none_gets_a_gradient(monkeypatch, steps, failures):
    leg = Mock(ticket=pb.Ticket(), steps=steps, failure=TryAgain("silence"), run=lambda *_: None, summary=dict)
    monkeypatch.setattr(legs, "Leg", lambda *_: leg)
    for name in "all_epochs", "opening_bytes", "step_bytes", "closing_bytes":
        monkeypatch.setattr(legs, name, MagicMock())
    servers, disk, limits = Mock(), Mock(position=0, notes=Mock(highest_version=0)), Mock(traffic=Mock(report=dict))
    device = legs.Legs(servers=servers, link=Mock(), disk=disk, limits=limits, subscription=Mock())
    for _ in failures:
        device.run(1, Mock(), pb.CheckInReply(), Mock(first=0), stop_in=lambda *_: 8, waited_s=0.0)
    assert [call.args[0] for call in servers.back_off.call_args_list] == failures


def test_word_of_a_spent_byte_cap_goes_to_the_next_coordinator_if_one_is_cut_off():
    link = Mock(call=Mock(side_effect=[TryAgain("silence"), pb.CheckInReply()]))
    Servers(link, ["a:1", "b:1", "c:1"], "van").say_stopped(pb.CheckInRequest(at_byte_cap=True))
    assert len({call.args[0] for call in link.call.call_args_list}) == link.call.call_count == 2


def test_word_of_a_spent_byte_cap_is_repeated_until_a_coordinator_has_recorded_it():
    answers = [*[TryAgain("silence")] * 5, pb.CheckInReply(call_again_s=4), pb.CheckInReply(finished="stopped")]
    servers = Servers(link := Mock(call=Mock(side_effect=answers)), ["a:1", "b:1"], "van")
    servers.rest = Mock()
    servers.say_stopped(pb.CheckInRequest(at_byte_cap=True))
    assert link.call.call_count == len(answers)


def test_a_device_that_is_too_small_to_rehearse_goes_on_waiting_for_its_own_leg():
    servers = Mock(check_in=Mock(side_effect=Refused(Reason.TOO_SMALL, "its layers need more")))
    disk = Mock(position=0, notes=Mock(highest_version=0))
    device = legs.Legs(servers=servers, link=Mock(), disk=disk, limits=Limits(), subscription=Mock())
    device._repertoire = Mock(kept={"c1": []}, summary=lambda _: pb.Backlog())
    device.rehearse_meanwhile(pb.CheckInRequest(cluster="c2"), Mock())
    assert servers.check_in.call_count == 1


def test_a_device_sits_out_a_round_at_its_cap_only_once_a_coordinator_has_heard_so():
    device = MagicMock(
        _kind="van", _limits=Mock(spending=(1, 900), bytes_a_night=900), _notes=MagicMock(capped=(), epoch=0)
    )
    device._wait_for_round.return_value = pb.HelloReply(round=1, open=True)
    device._train.side_effect, device._servers.say_stopped.side_effect = Refused(Reason.BYTE_CAP, "spent"), Stopped
    with pytest.raises(Stopped):
        Device._take_part(device, 0)
    assert device._notes.capped == ()
