"""A check-in that outlasts a refusal for want of company, since more devices may come while the round is open."""

from collections.abc import Callable
from itertools import count

from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import WANT_OF_COMPANY, Refused

HEAD_START = 3
"""The first wait is about a second. Most refusals are a round's last business, and it has closed by then."""


def check_in_until_heard(
    servers: Servers, limits: Limits, request: pb.CheckInRequest, say_waiting: Callable[[str], None]
) -> pb.CheckInReply:
    """Checks in, and asks again for as long as it is refused for want of company.

    It raises that refusal once the round has closed, or once half of the byte cap is spent.
    """
    answer = _reply_or_refusal(servers, request)
    if isinstance(answer, pb.CheckInReply):
        return answer
    say_waiting(answer.why)
    on_pause, servers.on_pause = servers.on_pause, None  # a pause that was reported would hold the round open
    try:
        tries = count(HEAD_START)
        while limits.has_half_left():
            servers.back_off(next(tries))
            later = _reply_or_refusal(servers, request)
            if isinstance(later, Refused):
                answer = later
            elif later.HasField("finished"):
                break
            else:
                return later
        raise answer
    finally:
        servers.on_pause = on_pause


def _reply_or_refusal(servers: Servers, request: pb.CheckInRequest) -> pb.CheckInReply | Refused:
    try:
        return servers.check_in(request)
    except Refused as refusal:
        if refusal.reason not in WANT_OF_COMPANY:
            raise
        return refusal
