"""A device keeps to what its application allows, against real servers."""

import asyncio
import datetime
import logging

import pytest

from fleettune.device import limits as limits_module
from fleettune.device import servers as servers_module
from fleettune.device.limits import Limits
from fleettune.device.memory import resident_bytes
from fleettune.device.servers import Servers
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ops.status.stages import stage_of
from fleettune.split.slot import Slot
from fleettune.wire import calls, identity
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Misconfigured, Reason, Refused
from tests.support.limited import CAP, limited
from tests.support.nights import history, night
from tests.support.servers import running_servers, sums


async def test_a_byte_cap_holds_across_a_restart_and_the_rest_is_trained_on_later_nights(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        state, messages = servers.ledger.state, []
        await servers.open_round(["a", "keeps-it-open"])
        device, first = limited(servers, "a", 400, lambda _, reply: messages.append(reply) or reply, bytes_a_night=CAP)
        await night(device)
        await servers.until(lambda: state.devices["a"].excuse == Reason.BYTE_CAP)
        saved = state.devices["a"].position
        assert 0 < saved < 400 and state.devices["a"].unsaved == 400 - saved
        replies = sum(reply.ByteSize() for reply in messages)
        assert replies < first.down < 1.3 * replies
        assert sum(line.get("bytes_down", 0) for line in history(servers, "a", "trained", "finished")) == first.down

        device, second = limited(servers, "a", 400, bytes_a_night=CAP)
        await night(device)
        assert CAP / 2 < first.up + first.down + second.up + second.down <= CAP and state.devices["a"].position == saved

        await servers.ledger.propose(records.CloseRound(1, ""))
        await servers.open_round([])
        await night(device, after=1)
        await servers.until(lambda: state.devices["a"].position > saved)
        await night(limited(servers, "a", 400)[0])
        await servers.until(lambda: state.devices["a"].position == 400 and not state.devices["a"].excuse)


async def test_a_pause_that_begins_just_before_a_check_in_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(limits_module, "ASK_EVERY_S", 0.05)
    reasons, check_in = [], Servers.check_in

    def picked_up(*arguments):
        reasons[:] = reasons or ["in use"]
        return check_in(*arguments)

    monkeypatch.setattr(Servers, "check_in", picked_up)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        device, _ = limited(servers, "a", 20, lambda _, reply: reply, not_now=lambda: "".join(reasons))
        state, training = servers.ledger.state, asyncio.create_task(night(device))
        try:
            await servers.until(lambda: (seen := state.devices["a"].backlog_report) and seen.pause == "in use")
        finally:
            reasons[:] = [""]
            await training


async def test_not_now_hands_in_what_is_done_and_goes_on_later(tmp_path, monkeypatch):
    monkeypatch.setattr(limits_module, "ASK_EVERY_S", 0.05)
    steps, in_use = [], True

    def count(call, reply):
        steps.extend([reply] * (call is calls.BACKWARD))
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        device, traffic = limited(servers, "a", 100, count, not_now=lambda: in_use and len(steps) >= 2 and "in use")
        state, training = servers.ledger.state, asyncio.create_task(night(device))
        await servers.until(lambda: (seen := state.devices["a"].backlog_report) and seen.pause == "in use")
        assert stage_of(state, state.devices["a"], 0) == "paused"
        assert state.devices["a"].position == 2 * history(servers, "a", "handed")[0]["batch"]
        await asyncio.sleep(0.5)
        quiet = traffic.up
        await asyncio.sleep(1)
        assert traffic.up == quiet and state.round.open

        in_use = False
        await training
        await servers.until(lambda: state.settled)
        assert (state.devices["a"].position, state.devices["a"].backlog_report.pause) == (100, "")
        assert not history(servers, "a", "abandoned", "refused")


async def test_what_the_process_already_holds_is_not_offered_for_training(tmp_path, monkeypatch):
    held = resident_bytes()  # the servers share this process, and may free memory at any moment
    monkeypatch.setattr(limits_module, "resident_bytes", lambda field="": held)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "b"])
        for name, more in (("a", 0), ("b", 1 << 30)):
            await night(limited(servers, name, 20, process_bytes=held + more)[0])
        assert [line["reason"] for line in history(servers, "a", "refused")] == ["too_small"]
        assert history(servers, "b", "acked")


async def test_a_leg_that_its_server_cuts_short_hands_in_the_steps_that_it_took(tmp_path, monkeypatch):
    check_forward = Slot.check_forward

    def cut_after_two_steps(slot, *arguments):
        if slot.steps >= 2:
            raise Refused(Reason.OVER_TICKET, "this server is stopping, so the leg may only close")
        return check_forward(slot, *arguments)

    monkeypatch.setattr(Slot, "check_forward", cut_after_two_steps)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        async with asyncio.timeout(100):
            await night(servers.device("a", sums(60)))
        assert history(servers, "a", "sent")[0]["steps"] == 2 and not history(servers, "a", "abandoned")


@pytest.mark.parametrize("years", [-11, 1])
async def test_a_wrong_clock_is_named(tmp_path, monkeypatch, caplog, years):
    """The coordinator's certificate is from another time, which is how a device with a wrong clock sees it."""
    async with running_servers(tmp_path) as servers:
        shift = datetime.timedelta(days=365 * years)
        with monkeypatch.context() as patch:
            patch.setattr(identity, "_CLOCK_SLACK", -shift)
            patch.setattr(identity, "_LIFETIME", shift + datetime.timedelta(days=3650))
            address = (await servers.start("coordinator", "coordinator")).address
        with pytest.raises(
            Misconfigured, match=rf"clock says {datetime.datetime.now(datetime.UTC):%Y}-.*set the clock"
        ):
            await asyncio.to_thread(servers.link("a").call, address, calls.HELLO, pb.HelloRequest(), 30)

        def give_up(self, failures):
            raise TimeoutError

        monkeypatch.setattr(servers_module.Servers, "back_off", give_up)
        with pytest.raises(TimeoutError), caplog.at_level(logging.WARNING):
            await night(servers.device("a", []))
        assert "set the clock" in caplog.text


@pytest.mark.parametrize("kind", ["Zebra TC52x handheld (Android 13)", "", "a\tb"])
def test_a_kind_that_coordinators_would_refuse_is_refused_as_the_device_starts(tmp_path, kind):
    with pytest.raises(UserError, match="1 to 32 printable"):
        Trainer(tmp_path, kind=kind)


def test_garbage_takes_none_of_the_memory_for_training(no_collector):
    limits = Limits(process_bytes=1 << 40)
    before = limits.memory_for_training(1 << 40)
    (cycle := [b"x" * (64 << 20)]).append(cycle)
    del cycle
    assert limits.memory_for_training(1 << 40) > before - (32 << 20)
