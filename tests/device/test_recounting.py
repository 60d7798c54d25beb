"""A leg that loses its split server is saved as far as its passes are stored, and no further."""

import time
from types import SimpleNamespace

import pytest

from fleettune.device import recounting
from fleettune.device.limits import Limits
from fleettune.device.training.leg import Leg
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.device.test_night import Meddler, history, night
from tests.support.fleets import ENCODER
from tests.support.servers import running_servers, sums

EXAMPLES = 80


class LosingItsServer:
    """The first leg's server is lost once two passes are stored: before the second's reply, or after it."""

    def __init__(self, servers, loses_the_reply: bool) -> None:
        self._link, self._state, self._loses_the_reply = servers.link("a"), servers.ledger.state, loses_the_reply
        self.hang_up, self.lost = self._link.hang_up, None

    def call(self, address, call, request, timeout_s):
        if self.lost and call in (calls.FORWARD, calls.CLOSE) and request.stamp.leg == self.lost.number:
            raise Refused(Reason.NO_SLOT, "the server has restarted")
        reply = self._link.call(address, call, request, timeout_s)
        if call is calls.BACKWARD and request.stamp.step == 1 and not self.lost:
            self.lost = self._state.legs[request.stamp.leg]
            while self.lost.stored_steps < 2:
                time.sleep(0.05)
            if self._loses_the_reply:
                raise Refused(Reason.NO_SLOT, "the server has restarted")
        return reply


async def trained(servers, link) -> list[dict]:
    await servers.start_all(codec="exact")
    await servers.open_round(["a"])
    await night(servers.device("a", sums(EXAMPLES), link))
    await servers.until(lambda: servers.ledger.state.devices["a"].position == EXAMPLES)
    return history(servers, "a", "sent")


async def test_no_example_is_in_the_replica_twice_after_a_lost_split_server(tmp_path):
    async with running_servers(tmp_path / "calm") as servers:
        tokens = sum(each["tokens"] for each in await trained(servers, None))
    async with running_servers(tmp_path / "cut") as servers:
        sent = await trained(servers, link := LosingItsServer(servers, loses_the_reply=False))
        assert (sent[0]["update"], sent[0]["steps"]) == (link.lost.update_id, 2)
        assert servers.ledger.state.devices["a"].pull == EXAMPLES
        assert sum(each["tokens"] for each in sent) == tokens


async def test_a_stored_pass_whose_gradient_never_reached_its_device_is_the_only_one_trained_again(tmp_path):
    async with running_servers(tmp_path) as servers:
        sent = await trained(servers, link := LosingItsServer(servers, loses_the_reply=True))
        assert (sent[0]["update"], sent[0]["steps"]) == (link.lost.update_id, 1)
        assert servers.ledger.state.devices["a"].pull == EXAMPLES + link.lost.stored_examples - sent[0]["examples"]
        assert sum(each["tokens"] for each in sent) == sum(len(ENCODER.encode(*pair).ids) for pair in sums(EXAMPLES))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a receipt counts only passes whose gradients it has had")
async def test_no_example_is_in_the_replica_twice_after_a_lost_reply(tmp_path):
    async with running_servers(tmp_path) as servers:
        await trained(servers, LosingItsServer(servers, loses_the_reply=True))
    assert servers.ledger.state.devices["a"].pull == EXAMPLES


class Killed(BaseException):
    pass


@pytest.mark.parametrize("file", ["the same", "replaced"])
async def test_no_example_is_in_the_replica_twice_or_lost_after_a_kill_in_mid_leg(tmp_path, file):
    def die_after_the_third_pass(call, reply):
        if call is calls.FORWARD and reply.stamp.step == 3:
            raise Killed
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(EXAMPLES), Meddler(servers.link("a"), die_after_the_third_pass)))
        await night(again := servers.device("a", sums(EXAMPLES, seed=0 if file == "the same" else 1000)))
        await servers.until(lambda: servers.ledger.state.settled)
        first, *later = history(servers, "a", "sent")
        device, total = servers.ledger.state.devices["a"], EXAMPLES + (file == "replaced") * first["examples"]
        assert first["steps"] == 3 and later and device.pull == device.position == total
        assert again.progress == {"examples": (EXAMPLES, EXAMPLES)}


async def test_a_device_gets_no_receipt_for_anothers_leg(tmp_path):
    reasons = []

    def ask_as_another(call, reply):
        if call is calls.CHECK_IN:
            aggregators.extend(reply.aggregators)
        if call is calls.CLOSE:
            receipt = pb.Receipt.FromString(reply.receipt.body)
            request = pb.RecountRequest(stamp=pb.Stamp(leg=receipt.leg, step=receipt.steps))
            with pytest.raises(Refused) as refusal:
                servers.link("eve").call(aggregators[0], calls.RECOUNT, request, 60)
            reasons.append(refusal.value.reason)
        return reply

    async with running_servers(tmp_path) as servers:
        aggregators = []
        await trained(servers, Meddler(servers.link("a"), ask_as_another))
    assert set(reasons) == {Reason.LEG_VOID}


def test_a_device_that_is_stopped_still_waits_for_its_last_pass_to_be_stored(monkeypatch):
    monkeypatch.setattr(recounting, "STORED_WITHIN_S", 1.0)
    stepped_at, limits = time.monotonic(), Limits()
    limits.stopping.set()

    def answer(*_) -> pb.RecountReply:
        stored = pb.Receipt(steps=3 if time.monotonic() > stepped_at + 0.9 else 2)
        return pb.RecountReply(receipt=pb.Sealed(body=stored.SerializeToString()))

    receipt = recounting.recount(
        SimpleNamespace(call=answer), ["aggregator"], limits, 0, pb.RecountRequest(stamp=pb.Stamp(step=3)), stepped_at
    )
    assert pb.Receipt.FromString(receipt.body).steps == 3


async def test_a_leg_that_is_recovered_after_a_kill_has_the_update_that_it_would_have_had(tmp_path, monkeypatch):
    def die(leg, half):
        lost.append(update(leg, half))
        monkeypatch.undo()
        raise Killed

    lost, recovered, update = [], [], Leg.update
    monkeypatch.setattr(Leg, "update", die)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(EXAMPLES)))
        monkeypatch.setattr(Leg, "update", lambda *both: recovered.append(update(*both)) or recovered[-1])
        await night(servers.device("a", sums(EXAMPLES)))
    assert (recovered[0].factors, recovered[0].loss) == (lost[0].factors, lost[0].loss)
    assert not (tmp_path / "a/passes").exists()
