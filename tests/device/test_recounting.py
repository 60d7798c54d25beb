"""A leg that loses its split server is saved as far as its passes are stored, and no further."""

import shutil
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.aggregator import intake
from fleettune.coordinator.admission.validation import MAX_ROWS_BYTES
from fleettune.device import recounting
from fleettune.device.examples import ranges
from fleettune.device.limits import Limits
from fleettune.device.queue import Queue
from fleettune.ledger import records
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.device.test_night import Meddler, history, night
from tests.support.examples import Machine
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


async def test_no_example_is_in_the_replica_twice_after_a_lost_reply(tmp_path):
    async with running_servers(tmp_path) as servers:
        sent = await trained(servers, link := LosingItsServer(servers, loses_the_reply=True))
        assert (sent[0]["update"], sent[0]["steps"]) == (link.lost.update_id, 1)
        assert sent[0]["examples"] + sent[1]["examples"] == link.lost.stored_examples
        assert servers.ledger.state.devices["a"].pull == EXAMPLES
        assert sum(each["tokens"] for each in sent) == sum(len(ENCODER.encode(*pair).ids) for pair in sums(EXAMPLES))


class Killed(BaseException):
    pass


async def killed_in_mid_leg(servers):
    """Returns the leg, of which three passes are in the replica, stored or not."""

    def die_after_the_third_pass(call, reply):
        if call is calls.FORWARD and reply.stamp.step == 3:
            raise Killed
        return reply

    await servers.start_all(codec="exact")
    await servers.open_round(["a"])
    with pytest.raises(Killed):
        await night(servers.device("a", sums(EXAMPLES), Meddler(servers.link("a"), die_after_the_third_pass)))
    return servers.ledger.state.legs[servers.ledger.state.devices["a"].leg]


@pytest.mark.parametrize("file", ["the same", "replaced"])
async def test_no_example_is_in_the_replica_twice_or_lost_after_a_kill_in_mid_leg(tmp_path, file):
    async with running_servers(tmp_path) as servers:
        leg = await killed_in_mid_leg(servers)
        await night(again := servers.device("a", sums(EXAMPLES, seed=0 if file == "the same" else 1000)))
        await servers.until(lambda: servers.ledger.state.settled)
        device, gone = servers.ledger.state.devices["a"], (file == "replaced") * 3 * leg.assignment.plan.batch
        assert (device.pull, device.position) == (EXAMPLES + gone, EXAMPLES)
        assert again.progress == {"examples": (EXAMPLES, EXAMPLES)}


@pytest.mark.parametrize("file", ["the same", "replaced"])
async def test_a_disk_that_takes_a_lost_ones_place_in_mid_leg_replays_only_the_very_same_lines(tmp_path, file):
    async with running_servers(tmp_path) as servers:
        leg = await killed_in_mid_leg(servers)
        shutil.rmtree(tmp_path / "a")
        await night(servers.device("a", sums(EXAMPLES, seed=0 if file == "the same" else 1000)))
        device, gone = servers.ledger.state.devices["a"], (file == "replaced") * 3 * leg.assignment.plan.batch
        await servers.until(lambda: device.position == EXAMPLES)
        assert device.pull == EXAMPLES + gone


async def test_no_example_is_in_the_replica_twice_after_a_disk_is_lost_in_mid_leg(tmp_path):
    async with running_servers(tmp_path) as servers:
        leg = await killed_in_mid_leg(servers)
        await servers.until(lambda: leg.stored_steps == 3)
        shutil.rmtree(tmp_path / "a")
        await servers.ledger.propose(records.CloseRound(1, "told to"))
        await servers.until(lambda: servers.ledger.state.reviewed)
        await servers.open_round(["a"])
        await night(servers.device("a", sums(EXAMPLES)))
    assert servers.ledger.state.devices["a"].pull + leg.stored_examples == EXAMPLES


@pytest.mark.parametrize(("most_runs", "batches"), [(20, EXAMPLES), (ranges.MOST_RANGES, 270)])
async def test_a_lost_disks_leg_of_many_small_batches_is_not_taught_twice(tmp_path, monkeypatch, most_runs, batches):
    def add_each_as_a_batch():
        for number, pair in enumerate(sums(batches)):
            Queue(tmp_path / "a").add([pair], batch=str(number))

    def die_in_the_fourth_pass(call, reply):
        made.append(call)
        if made.count(calls.FORWARD) == 4:
            raise Killed
        return reply

    made = []
    monkeypatch.setattr(ranges, "MOST_RANGES", most_runs)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        add_each_as_a_batch()
        with pytest.raises(Killed):
            await night(servers.device("a", [], Meddler(servers.link("a"), die_in_the_fourth_pass)))
        shutil.rmtree(tmp_path / "a")
        add_each_as_a_batch()
        await night(servers.device("a", []))
        assert not history(servers, "a", "refused")
        await servers.until(lambda: servers.ledger.state.devices["a"].position == batches)
        assert servers.ledger.state.devices["a"].pull == batches


@pytest.mark.parametrize(
    "kept",
    [range(400), range(300), range(110), range(1, 400), range(399, -1, -1)],
    ids=["it is the same", "an earlier state", "it ends with them", "it was trimmed", "it was sorted"],
)
@pytest.mark.parametrize("files", [None, "append", "unique"])
def test_a_lost_disks_leg_is_replayed_from_whatever_is_left_of_its_file(tmp_path, kept, files):
    (machine := Machine(tmp_path, files=files)).write("day.jsonl", range(400))
    machine.night(most_legs=0)
    taught = pb.Taught(leg=1, examples=110, rows=machine.list.ranges.of(machine.backlog.rows_from(0)))
    machine.wipe()
    machine.write("day.jsonl", kept)
    machine.night(most_legs=0)
    machine.list.ranges.recall(taught), machine.night(most_legs=0)
    (backlog := machine.backlog).taught = taught
    backlog.select(0)
    replayed = [int(each[0][0]) for each in backlog.examples.some(0, len(backlog.examples))]
    assert backlog.is_replay and sorted(replayed) == sorted(each for each in kept if each < 110)


@pytest.mark.parametrize(("lines", "left"), [(38, 38), (100, 95)])
def test_a_replay_is_counted_whole_though_its_lost_disk_held_none_of_its_lines_back(tmp_path, lines, left):
    (machine := Machine(tmp_path)).write("day.jsonl", range(lines))
    machine.night(most_legs=0)
    taught = pb.Taught(leg=1, examples=38, rows=machine.list.ranges.of(machine.backlog.rows_from(0)))
    machine.wipe()
    machine.night(most_legs=0)
    machine.list.ranges.recall(taught)
    machine.night(most_legs=0)
    (backlog := machine.backlog).taught = taught
    backlog.select(8)
    assert backlog.is_replay and len(backlog.examples) == 38
    assert backlog.total == backlog.counts["usable"] == left


def test_the_fullest_ranges_of_a_leg_are_within_the_limit(tmp_path):
    (machine := Machine(tmp_path)).write("day.jsonl", range(4 * ranges.MOST_RANGES))
    machine.night(most_legs=0)
    rows = machine.backlog.rows_from(0)[::2]
    assert len(machine.list.ranges.of(rows[32:], held_back=rows[:32])) <= MAX_ROWS_BYTES
    assert machine.list.ranges.covered(rows) == ranges.MOST_RANGES


async def test_a_leg_that_has_expired_is_replayed_without_moving_the_replica(tmp_path):
    def note_tokens(call, reply):
        if call is calls.HAND_IN:
            tokens.append(cluster.head.tokens)
        return reply

    async with running_servers(tmp_path) as servers:
        leg, state = await killed_in_mid_leg(servers), servers.ledger.state
        await servers.until(lambda: leg.stored_steps == 3)
        for number in 1, 2:
            await servers.ledger.propose(records.CloseRound(number, "told to"))
            await servers.until(lambda: state.reviewed)
            await servers.open_round(["a"])
        assert leg.number not in state.legs
        tokens = [(cluster := state.clusters[leg.assignment.cluster]).head.tokens]
        await night(servers.device("a", sums(EXAMPLES), Meddler(servers.link("a"), note_tokens)))
        await servers.until(lambda: state.settled)
        assert (state.devices["a"].pull + leg.stored_examples, state.devices["a"].position) == (EXAMPLES, EXAMPLES)
        assert tokens[0] == tokens[1] < cluster.head.tokens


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


def test_an_answer_that_was_held_until_passes_are_due_to_be_stored_is_not_asked_for_again(monkeypatch):
    monkeypatch.setattr(recounting, "time", clock := Mock(monotonic=lambda: 0.0))

    def answer(*_) -> pb.RecountReply:
        clock.monotonic = lambda: recounting.STORED_WITHIN_S
        return pb.RecountReply()

    link = Mock(call=Mock(side_effect=answer))
    recounting.recount(link, ["aggregator"], Limits(), 0, pb.RecountRequest(stamp=pb.Stamp(step=3)), 0.0)
    assert link.call.call_count == 1


async def test_a_recount_that_has_waited_for_the_ledger_is_not_held_as_long_again(monkeypatch):
    monkeypatch.setattr(intake, "time", clock := Mock(monotonic=lambda: 0.0))
    counts = dict.fromkeys(("stored_steps", "stored_examples", "stored_tokens", "stored_answer_tokens"), 0)
    leg = Mock(number=1, assignment=Mock(device="a"), heard_at=0, assigned_at=0, **counts)
    ledger = AsyncMock(state=Mock(legs={1: leg}))
    ledger.up_to_date.side_effect = lambda: setattr(clock, "monotonic", lambda: intake.RECOUNT_HOLD_S)
    server = Mock(_ledger=ledger, _settle=AsyncMock(side_effect=AssertionError("it was held")))
    reply = await intake.Intake.recount(server, Mock(), "a", pb.RecountRequest(stamp=pb.Stamp(leg=1, step=3)))
    assert not reply.HasField("receipt") and not reply.is_final


def test_a_device_does_not_wait_for_passes_that_will_never_be_stored():
    link = Mock(call=Mock(return_value=pb.RecountReply(is_final=True)))
    recounting.recount(link, ["aggregator"], Limits(), 0, pb.RecountRequest(stamp=pb.Stamp(step=3)), time.monotonic())
    assert link.call.call_count == 1
