"""Open bugs, each as the right behaviour and expected to fail: see journal/bugs/."""

import asyncio
from contextlib import AsyncExitStack
from functools import partial
from unittest.mock import Mock

import pytest

from fleettune.coordinator.admission import companions
from fleettune.coordinator.clusters import clustering
from fleettune.device.training.choosing import Chooser
from fleettune.ops.status.stages import stage_of
from fleettune.wire import calls, connection
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import TryAgain, Unresponsive
from fleettune.wire.serving import Limits, serving
from tests.support.fleets import SKETCHER, Fleet, SeededBallots, SimulatedDevice
from tests.support.limited import limited
from tests.support.nights import night
from tests.support.servers import running_servers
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


@pytest.mark.xfail(strict=True, reason="bug 816", raises=TryAgain)
async def test_a_fifth_clone_is_answered_while_four_stand_by(tmp_path, monkeypatch):
    standing, stand_by = set(), companions.Companions.stand_by

    async def noted(self, name, request):
        standing.add(request.nonce)
        return await stand_by(self, name, request)

    monkeypatch.setattr(companions.Companions, "stand_by", noted)
    others_at_work = Mock(working=3, wants_rehearsal=lambda slots: False)
    monkeypatch.setattr(companions.Companions, "_may_rehearse", lambda *_: {"c1": others_at_work})
    monkeypatch.setattr(companions, "HOLD_S", 8)  # a real clone calls again at once
    async with running_servers(tmp_path) as servers:
        address = (await servers.start("coordinator", "coordinator")).address
        await servers.open_round(["a", "keeps-it-open"])

        def call(nonce, **more):
            request = pb.CheckInRequest(round=1, kind="scanner", memory_bytes=1 << 25, nonce=nonce, **more)
            return asyncio.create_task(asyncio.to_thread(servers.link("a").call, address, calls.CHECK_IN, request, 60))

        while (await call(1, wants_bookmark=True)).finished:  # until the coordinator has heard of the round
            await asyncio.sleep(0.05)
        four = {nonce: call(nonce, rehearses=["c1"], stays=True) for nonce in range(1, 5)}
        try:
            await servers.until(lambda: all(nonce in standing or each.done() for nonce, each in four.items()))
            await asyncio.wait([fifth := call(5, wants_bookmark=True)])
        finally:
            await asyncio.gather(*four.values())
    assert fifth.result().HasField("position")


@pytest.mark.xfail(strict=True, reason="bug 818", raises=AssertionError)
async def test_a_device_that_is_paused_at_the_opening_is_shown_as_paused(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        reason, state = "scanning parcels", servers.ledger.state
        training = asyncio.create_task(night(limited(servers, "a", 20, not_now=lambda: reason)[0]))
        try:
            await asyncio.wait([training], timeout=3)
            await servers.ledger.up_to_date()
            stage = stage_of(state, state.devices["a"], state.time)
        finally:
            reason = ""
            await training
    assert stage == "paused"


@pytest.mark.xfail(strict=True, reason="bug 820", raises=AssertionError)
def test_examples_that_name_an_unknown_task_are_not_placed_in_another():
    declare(fleet := Fleet(), "damage", day_of("damage", 100))
    fleet.begin_night(["a"])
    device = SimulatedDevice(day_of("damage", 100, seed=1), seed=0)
    device.chooser = Chooser(SKETCHER, device.examples, ["claims"] * len(device.tasks), None, SeededBallots(0))
    request = device.check_in(clustering.centres_message(fleet.state))
    assert not clustering.cluster_for(request, fleet.state, None)
