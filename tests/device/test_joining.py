"""How long a new device goes on asking to join, on a made-up clock."""

from unittest.mock import Mock

import pytest

from fleettune.device import joining
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Crowded, TryAgain


def join_after_sixty(failure: TryAgain, monkeypatch) -> pb.JoinReply:
    pauses: list[float] = []
    monkeypatch.setattr(joining, "time", Mock(monotonic=lambda: sum(pauses), sleep=pauses.append))
    link = Mock(call=Mock(side_effect=[*[failure] * 60, pb.JoinReply(name="a")]))
    return joining._call_join(link, ["coordinator:1"], pb.JoinRequest())


def test_a_device_waits_for_minutes_to_join_a_crowded_coordinator(monkeypatch):
    assert join_after_sixty(Crowded("busy"), monkeypatch).name == "a"


def test_a_device_soon_gives_up_joining_a_coordinator_that_is_down(monkeypatch):
    with pytest.raises(UserError, match="No coordinator answers"):
        join_after_sixty(TryAgain("refused"), monkeypatch)
