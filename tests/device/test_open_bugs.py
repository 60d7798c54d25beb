"""What a device should do, and does not yet. Each bug has its entry in `journal/bugs/`."""

import json
from contextlib import suppress
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.device.limits import DAY_S, Limits, Stopped
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.checking import jsonl
from tests.support.limited import CAP

ANSWER = {"role": "assistant", "content": "No."}
TOOL = {"type": "function", "function": {"name": "weigh", "description": "Weighs a parcel", "parameters": {}}}


def checked(folder, record):
    """The exit code of `fleettune check`, and its report."""
    (path := folder / "chat.jsonl").write_bytes(jsonl(record))
    result = CliRunner().invoke(main, ["check", str(path), "--json", "--show", "1"], catch_exceptions=False)
    return result.exit_code, json.loads(result.stdout)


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
