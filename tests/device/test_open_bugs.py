"""What a device should do, and does not yet. Each bug has its entry in `journal/bugs/`."""

from contextlib import suppress
from unittest.mock import Mock

import pytest

from fleettune.device.limits import DAY_S, Limits, Stopped
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.limited import CAP


@pytest.mark.xfail(strict=True, reason="bug 796", raises=AssertionError)
def test_a_download_on_a_link_that_drops_keeps_to_the_cap():
    def drop(*_):
        limits.traffic.down += 230_000
        assert limits.traffic.down <= CAP
        raise TryAgain("dropped")

    def sleep_until_tomorrow(seconds):
        slept_s.append(seconds)
        if sum(slept_s) >= DAY_S:
            raise Stopped

    limits, slept_s = Limits(bytes_a_night=CAP), []
    limits.sleep = sleep_until_tomorrow
    with suppress(Refused, Stopped):
        Servers(Mock(call=drop), ["one", "two", "three"], "a", limits).fetch(pb.FetchRequest())
