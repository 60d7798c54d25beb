"""The ledger knows why a device is paused, whenever the pause began, and the device then makes no call."""

import asyncio
from unittest.mock import Mock

import pytest

from fleettune.device import limits
from fleettune.device.program import Device
from fleettune.device.servers import Servers
from fleettune.ledger import records as r
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_device
from fleettune.ops.status.stages import stage_of
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import REVOKED, Reason, Refused, TryAgain
from tests.coordinator.test_check_in import Coordinator
from tests.support.examples import Machine, numbered
from tests.support.limited import limited
from tests.support.nights import night
from tests.support.servers import running_servers


async def test_a_device_that_is_paused_at_the_opening_is_shown_as_paused(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        await servers.ledger.propose(r.Outdated("a", True))  # and it has been upgraded since
        reason, state = "scanning parcels", servers.ledger.state
        training = asyncio.create_task(night(limited(servers, "a", 20, not_now=lambda: reason)[0]))
        try:
            await servers.until(lambda: stage_of(state, state.devices["a"], state.time) == "paused")
        finally:
            reason = ""
            await training
        await servers.until(lambda: state.devices["a"].position == 20)
        assert not state.devices["a"].why_paused


async def hello(coordinator: Coordinator, **request) -> None:
    coordinator._view.aggregator_addresses = list
    await coordinator._service.hello("a", pb.HelloRequest(**request))


async def test_a_pause_stands_over_rounds_and_fetches_until_the_device_goes_on():
    await hello(coordinator := Coordinator(a=0), pause="battery low")
    state, device = coordinator.state, coordinator.state.devices["a"]
    assert stage_of(state, device, 0) != "paused"  # it had finished
    for number in 1, 2:
        coordinator.write(r.CloseRound(number, "")), coordinator.write(r.OpenRound(number + 1, 1000))
        await hello(coordinator)
        assert "paused by its application (battery low)" in str(
            explain_device(Mock(Digest, state=state, kinds={}), 0, "a")
        )
    await hello(coordinator, pause="")
    assert stage_of(state, device, 0) == "unheard"


async def test_a_pause_is_acknowledged_only_once_it_is_recorded_and_cannot_fill_the_ledger():
    coordinator = Coordinator(a=100)
    with pytest.raises(Refused, match="malformed"):
        await hello(coordinator, pause="\x1b[2J")
    with pytest.raises(TryAgain):
        for number in range(20):
            await hello(coordinator, pause=str(number))
            assert coordinator.state.devices["a"].pause == str(number)
    await hello(coordinator, pause="")


def test_a_device_says_its_pause_until_it_is_heard_and_then_nothing_until_it_goes_on():
    said, waits = [], []

    def answer(_address, call, request, _timeout_s):
        said.append(request.pause if call is calls.HELLO else call.name)
        if len(said) < 3:
            raise TryAgain("silence")
        return pb.HelloReply()

    own = limits.Limits(not_now=lambda: len(waits) < 50 and "metered link")
    own.sleep = waits.append
    Servers(Mock(call=answer), ["a:1"], "van", own).catalogue()
    assert said == [*["metered link"] * 3, "", "Catalogue"]


@pytest.mark.parametrize(("why", "is_revoked"), [(REVOKED, True), ("this device is not enrolled", False)])
@pytest.mark.parametrize(
    "say",
    [
        lambda servers: servers._say_pause("metered link"),
        lambda servers: servers.say_stopped(pb.CheckInRequest()),
        lambda servers: servers.say_holdings(pb.HoldingsRequest()),
    ],
    ids=["a pause", "a stop", "holdings"],
)
def test_a_device_forgets_if_it_is_refused_as_revoked_where_it_needs_no_answer(tmp_path, say, why, is_revoked):
    (machine := Machine(tmp_path)).queue.add(numbered(range(50)))
    machine.night()
    link = Mock(call=Mock(side_effect=Refused(Reason.NOT_ENROLLED, why)))
    credentials = Mock(key_pem=b"key", bookmark_key=bytes(32))
    credentials.name = "van"
    say(Device(credentials, ["a:1"], machine.state, None, lambda _: [], 2**30, "", link)._servers)
    assert machine.queue.erase() == (0 if is_revoked else 50)


async def test_a_pause_outlasts_a_rebase():
    await hello(coordinator := Coordinator(a=0), pause="battery low")
    coordinator.write(r.CloseRound(1, "")), coordinator.write(r.Rebase(r.Terms("another model", 32, 1)))
    assert stage_of(coordinator.state, coordinator.state.devices["a"], 0) == "paused"


def test_status_says_that_a_device_which_is_silent_since_a_restore_may_be_paused():
    def status() -> str:
        return " ".join(explain_device(Mock(Digest, state=coordinator.state, kinds={}), 0, "a").sentences)

    coordinator = Coordinator(a=0)
    coordinator.write(r.FolderTerm(device="a", term=7, former=0, replaces=0))
    coordinator.write(r.CloseRound(1, "")), coordinator.write(r.OpenRound(2, 1000))
    assert "not heard from" in status() and "paused" not in status()
    coordinator.write(r.Restored(epoch=1, store="the old one"))
    assert "may have been paused after that backup" in status()
    coordinator.write(r.FolderTerm(device="a", term=7, former=7, replaces=0))
    assert "paused" not in status()
