"""A device keeps the text that is set aside, and knows which of its examples are in the adapter after all."""

import asyncio
import json
import shutil
from copy import deepcopy
from unittest.mock import Mock

import msgspec
import pytest

from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.database import Database, Row, one
from fleettune.device.examples.set_aside import note_stints
from fleettune.device.examples.sources import Source
from fleettune.device.queue import Queue, QueueFull
from fleettune.ledger import records
from fleettune.ledger.rebasing import rebase
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from tests.device.test_retraining import order_for
from tests.support.examples import Machine, numbered
from tests.support.nights import night
from tests.support.servers import running_servers, sums


class Killed(BaseException):
    pass


class KilledAtItsHandIn:
    def __init__(self, link):
        self._link = link

    def __getattr__(self, name):
        return getattr(self._link, name)

    def call(self, address, call, *rest, **more):
        if call is calls.HAND_IN:
            raise Killed
        return self._link.call(address, call, *rest, **more)


async def test_examples_that_were_trained_anew_are_retrained_only_while_their_first_passes_are_set_aside(tmp_path):
    async def saved_in_a_night(examples: int) -> int:
        await servers.open_round(["a"])
        before = state.devices["a"].position
        await night(servers.device("a", sums(examples)), after=state.round.number - 1)
        await servers.until(lambda: state.reviewed)
        return state.devices["a"].position - before

    async def enact(record) -> None:
        assert await servers.ledger.propose(record) is None

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        state = servers.ledger.state
        assert await saved_in_a_night(8) == 8
        first = state.clusters["c1"].head.number
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(24), KilledAtItsHandIn(servers.link("a"))), after=1)
        await servers.until(lambda: state.devices["a"].taught.unsaved)
        await enact(records.CloseRound(2, "it would wait for the device"))
        await servers.until(lambda: state.reviewed)
        await enact(records.Rollback("c1", first))
        second, stored = state.clusters["c1"].kept[2].number, state.devices["a"].taught.unsaved
        assert await saved_in_a_night(32) == 24
        await enact(records.Rollback("c1", second))
        await enact(records.Retrain("c1", 3, []))
        assert await saved_in_a_night(32) == 24 - stored
        await enact(records.Rollback("c1", first))
        assert await saved_in_a_night(32) == stored


@pytest.mark.parametrize("is_back", [False, True])
def test_a_full_queue_erases_no_text_that_is_set_aside_until_that_is_retrained(tmp_path, is_back):
    def add(numbers):
        Queue(machine.state, 1).add(each | {"id": json.dumps([0] * 10_000)} for each in numbered(numbers))

    machine = Machine(tmp_path)
    add(range(20)), machine.night()
    order = order_for(machine, 1)
    stint = pb.Stint(cluster="c1", first_leg=order.number, last_leg=order.last_leg, is_back=is_back)
    note_stints(Database(machine.state), pb.HelloReply(stints=[stint]))
    if not is_back:
        with pytest.raises(QueueFull, match="kept for `fleettune retrain`"):
            add(range(20, 40))
        machine.ledger.retrains = [order]
        assert machine.night() == list(range(20))
    add(range(20, 40))
    assert machine.night() == list(range(20, 40))


@pytest.mark.parametrize("disk", ["kept", "lost"])
async def test_examples_that_still_wait_are_replayed_once_their_first_passes_are_back(tmp_path, monkeypatch, disk):
    async def close() -> None:
        await servers.ledger.propose(records.CloseRound(state.round.number, "it would wait for the device"))
        await servers.until(lambda: state.reviewed)

    def killed_after_a_leg(backlog, position, ticket):
        if position > 8:
            raise Killed
        return commit_leg(backlog, position, ticket)

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        state, commit_leg = servers.ledger.state, Backlog.commit_leg
        await servers.open_round(["a"])
        await night(servers.device("a", sums(8)))
        await servers.until(lambda: state.reviewed)
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(24), KilledAtItsHandIn(servers.link("a"))), after=1)
        await servers.until(lambda: state.devices["a"].taught.unsaved == 16)
        await close()
        first, second = (state.clusters["c1"].kept[each].number for each in (1, 2))
        await servers.ledger.propose(records.Rollback("c1", first))
        await servers.open_round(["a"])
        with monkeypatch.context() as short, pytest.raises(Killed):
            short.setattr("fleettune.device.examples.backlog.WINDOW_ROWS", 12)
            short.setattr(Backlog, "commit_leg", killed_after_a_leg)
            await night(servers.device("a", sums(24)), after=2)
        await close()
        assert 8 < state.devices["a"].position < 24
        await servers.ledger.propose(records.Rollback("c1", second))
        if disk == "lost":
            shutil.rmtree(tmp_path / "a")
        await servers.open_round(["a"])
        await night(servers.device("a", sums(32)), after=3)
    assert (state.devices["a"].position, state.devices["a"].pull) == (32, 8)


@pytest.mark.parametrize(("mode", "order"), [("append", 1), ("unique", -1)])
async def test_a_cut_off_leg_is_replayed_when_its_file_is_back_though_another_was_trained_meanwhile(
    tmp_path, monkeypatch, mode, order
):
    async def train(files: list[str], order: int = 1) -> None:
        await servers.open_round(["a"])
        (device := servers.device("a", []))._files = mode
        lines = {name: sums(16, 100 * len(name))[:: order if name == "card" else 1] for name in files}
        device._sources = lambda _: [Source(name, lines[name].copy) for name in files]
        await night(device, after=state.round.number - 1)

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        state = servers.ledger.state
        with monkeypatch.context() as dying, pytest.raises(Killed):
            dying.setattr("fleettune.device.training.leg.Leg.update", Mock(side_effect=Killed))
            await train(["card"])
        await servers.until(lambda: state.devices["a"].taught.unsaved)
        await servers.ledger.propose(records.CloseRound(1, "it would wait for the device"))
        await servers.until(lambda: state.reviewed)
        await train(["other"])
        await servers.until(lambda: state.reviewed)
        [cut_off] = state.devices["a"].earlier_taught
        await train(["card", "other"], order)
    assert (state.devices["a"].position, state.devices["a"].pull) == (32, 16 - cut_off.unsaved)


@pytest.mark.parametrize("command", ["restore", "rebase"])
@pytest.mark.parametrize("turns", [1, 2, 3, 4], ids=["held", "retrained", "held again", "retrained again"])
def test_a_new_era_trains_a_held_night_only_if_it_had_been_retrained_for_good(tmp_path, command, turns):
    machine = Machine(tmp_path)
    machine.write("monday.jsonl", [1, 2])
    backup = machine.ledger.backup()
    machine.night(), machine.write("tuesday.jsonl", [3, 4]), machine.night()
    for turn in range(turns):
        order = order_for(machine, machine.ledger.night)
        if turn % 2:
            machine.ledger.retrains.append(order)
            assert machine.night() == [3, 4]
        else:
            stint = pb.Stint(cluster="c1", first_leg=order.number, last_leg=order.last_leg)
            note_stints(Database(machine.state), pb.HelloReply(stints=[stint]))
    machine.ledger.restore(backup) if command == "restore" else machine.ledger.rebase()
    note_stints(Database(machine.state), pb.HelloReply(era=machine.ledger.era))
    assert (machine.night(), machine.counts["unsure"]) == (([1, 2], 2) if turns % 2 else ([1, 2, 3, 4], 0))


def test_a_held_night_stays_parked_whole_though_a_restored_ledger_knows_only_its_beginning(tmp_path):
    ledger = (machine := Machine(tmp_path, leg_size=2)).ledger
    machine.write("monday.jsonl", [1, 2, 3, 4]), machine.night(most_legs=1)
    backup, [first] = ledger.backup(), ledger.answered
    machine.night()
    held = pb.Stint(cluster="c1", first_leg=first, last_leg=max(ledger.answered))
    note_stints(Database(machine.state), pb.HelloReply(stints=[held]))
    ledger.restore(backup)
    beginning = pb.Stint(cluster="c1", first_leg=first, last_leg=first)
    note_stints(Database(machine.state), pb.HelloReply(era=ledger.era, stints=[beginning]))
    assert (machine.night(), machine.counts["unsure"]) == ([], 2)


async def test_a_rebase_trains_a_night_that_came_back_while_its_device_was_off(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        state = servers.ledger.state
        for examples in 8, 24:
            await servers.open_round(["a"])
            await night(servers.device("a", sums(examples)), after=state.round.number - 1)
            await servers.until(lambda: state.reviewed)
        first, second = (state.clusters["c1"].kept[each].number for each in (1, 2))
        await servers.ledger.propose(records.Rollback("c1", first))
        device = servers.device("a", sums(24))
        while not (await asyncio.to_thread(device._hello)).stints:
            await asyncio.sleep(0.1)
        await servers.ledger.propose(records.Rollback("c1", second))
        rebased = deepcopy(state)
    if why_not := rebase(rebased, records.Rebase(records.Terms("another model", 32), from_round=1)):
        pytest.fail(why_not)
    left_out = [pb.Legs(**msgspec.structs.asdict(each)) for each in rebased.left_out]
    device._disk.train_in(pb.HelloReply(era=rebased.era, left_out=left_out))
    with device._disk.database.reading() as db:
        assert one(db, f"SELECT count(*) FROM rows WHERE state = {Row.PARKED}") == 0


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_night_that_was_rolled_back_is_not_trained_after_a_restore(tmp_path, is_wiped):
    (machine := Machine(tmp_path)).write("monday.jsonl", range(10))
    ledger = machine.ledger
    _, backup = machine.night(), ledger.backup()
    machine.write("tuesday.jsonl", range(10, 20))
    _, leg = machine.night(), max(ledger.answered)
    ledger.restore(backup)
    if is_wiped:
        machine.wipe()
    ledger.left_out = [pb.Legs(cluster="c1", start=leg, stop=leg + 1)]
    assert (machine.night(), machine.counts["unsure"]) == ([], 10)
    machine.wipe()  # the list now tells
    machine.write("wednesday.jsonl", range(20, 30))
    assert (machine.night(), machine.counts["unsure"]) == ([*range(20, 30)], 10)
