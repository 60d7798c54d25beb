"""Open bugs, each as the right behaviour and expected to fail: see journal/bugs/."""

import asyncio
from contextlib import AsyncExitStack
from functools import partial

import pytest

from fleettune.coordinator.clusters import clustering
from fleettune.device.training.choosing import Chooser
from fleettune.wire import calls, connection
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Unresponsive
from fleettune.wire.serving import Limits, serving
from tests.support.fleets import SKETCHER, Fleet, SeededBallots, SimulatedDevice
from tests.support.slow_link import slow_link
from tests.support.store import reserve_ports
from tests.support.tasks import day_of, declare


@pytest.mark.xfail(strict=True, reason="bug 815", raises=Unresponsive)
async def test_a_request_that_an_unnamed_proxy_passes_on_slowly_is_answered(tmp_path, monkeypatch):
    for name in "https_proxy", "HTTPS_PROXY":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(connection, "SILENCE_S", 3)
    monkeypatch.setattr(asyncio, "start_server", partial(asyncio.start_server, limit=1 << 24))  # takes all at once

    async def answer(name, request):
        return pb.HandInReply()

    authority, limits = Authority.create(tmp_path / "keys"), Limits(1 << 20, 60, 8, 60)
    link, request = GrpcLink(authority.issue("device", "a")), pb.HandInRequest(factors=bytes(300_000))
    async with AsyncExitStack() as stack:
        stack.callback(link.hang_up)
        port = reserve_ports(stack)
        async with (
            serving(f"127.0.0.1:{port}", authority.issue("aggregator", "x"), {calls.HAND_IN: answer}, limits),
            slow_link({port + 1: port}, 1.25 * calls.SLOWEST_BYTES_PER_S),
        ):
            await asyncio.to_thread(link.call, f"127.0.0.1:{port + 1}", calls.HAND_IN, request, 60)


@pytest.mark.xfail(strict=True, reason="bug 820", raises=AssertionError)
def test_examples_that_name_an_unknown_task_are_not_placed_in_another():
    declare(fleet := Fleet(), "damage", day_of("damage", 100))
    fleet.begin_night(["a"])
    device = SimulatedDevice(day_of("damage", 100, seed=1), seed=0)
    device.chooser = Chooser(SKETCHER, device.examples, ["claims"] * len(device.tasks), None, SeededBallots(0))
    request = device.check_in(clustering.centres_message(fleet.state))
    assert not clustering.cluster_for(request, fleet.state, None)
