"""What a device does after a refusal for want of company."""

from unittest.mock import Mock

import pytest

from fleettune.device.asking_again import check_in_until_heard
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused

TOO_LATE, CLOSED = Refused(Reason.TOO_LATE, "alone"), pb.CheckInReply(finished="the round has closed")


def check_in(servers: Mock, has_half_left: bool = True) -> pb.CheckInReply:
    return check_in_until_heard(servers, Mock(has_half_left=lambda: has_half_left), pb.CheckInRequest(), Mock())


def test_a_refused_device_asks_until_it_is_heard_and_reports_no_pause_meanwhile():
    servers, heard = Mock(on_pause=print), pb.CheckInReply(call_again_s=1)
    servers.check_in.side_effect, on_pause = [TOO_LATE, TOO_LATE, heard], []
    servers.back_off = lambda _: on_pause.append(servers.on_pause)
    assert check_in(servers) == heard and on_pause == [None, None] and servers.on_pause is print


@pytest.mark.parametrize(
    ("answers", "has_half_left", "reason"),
    [
        pytest.param([TOO_LATE, TOO_LATE, CLOSED], True, "too_late", id="the close"),
        pytest.param([TOO_LATE], False, "too_late", id="half of the byte cap"),
        pytest.param([TOO_LATE, Refused(Reason.NEW_ERA, "")], True, "new_era", id="another refusal"),
    ],
)
def test_what_ends_the_asking_of_a_refused_device(answers, has_half_left, reason):
    servers = Mock(check_in=Mock(side_effect=answers))
    with pytest.raises(Refused, match=reason):
        check_in(servers, has_half_left)
    assert servers.check_in.call_count == len(answers)
