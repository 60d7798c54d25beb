"""Text that is erased is in no file, and is never used again."""

import asyncio
import json
import os
import random
import re
import shutil
import subprocess
import sys
from unittest.mock import Mock

import pytest

from fleettune.coordinator.privacy import WantedPrivacy
from fleettune.device.adapter import fetch_adapter
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.disk import forget_examples
from fleettune.device.examples import database, retention
from fleettune.device.examples.database import Database
from fleettune.device.examples.erasing import Erased
from fleettune.device.limits import Limits
from fleettune.device.queue import Queue
from fleettune.device.training.evaluation import losses_under
from fleettune.ledger.records import CloseRound
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason
from tests.support.examples import Machine, Numbers, held_back_in, numbered
from tests.support.nights import Meddler, history
from tests.support.servers import running_servers, sums

PASSES = calls.FORWARD, calls.BACKWARD, calls.PREDICT


def test_forgetting_leaves_no_trace_of_saved_examples_that_lay_among_unsaved_ones(tmp_path):
    dice = random.Random(0)
    skipped = {number for number in range(3000) if dice.random() < 0.2}
    machine = Machine(tmp_path, leg_size=3000, encoder=Numbers(skipped))
    machine.queue.add(each | {"metadata": "x" * dice.randint(15, 200)} for each in numbered(range(3000)))
    machine.night()
    forget_examples(machine.state)
    stored = b"".join(path.read_bytes() for path in machine.state.iterdir())
    assert set(map(int, re.findall(rb'"(\d+)","completion"', stored))) == skipped


def test_erasing_takes_little_room_however_much_text_there_is(tmp_path, monkeypatch):
    def connect(*arguments, **named):
        (db := usual(*arguments, **named)).set_trace_callback(
            lambda _: sizes.append(journal.stat().st_size if journal.exists() else 0)
        )
        return db

    machine, sizes, usual = Machine(tmp_path), [], database.sqlite3.connect
    journal = machine.state / "examples.db-journal"
    monkeypatch.setattr(database.sqlite3, "connect", connect)
    for _ in range(2):
        machine.queue.add(each | {"metadata": "x" * 200_000} for each in numbered(range(30)))
        machine.night()
        machine.ledger.night += retention.TEXT_ROUNDS
    assert forget_examples(machine.state) == 30 and 0 < max(sizes) < 2 << 20


def test_forgetting_makes_no_file_outside_the_state_folder(tmp_path):
    machine, elsewhere = Machine(tmp_path), tmp_path / "elsewhere"
    machine.queue.add(each | {"metadata": "x" * 20_000} for each in numbered(range(200)))
    machine.night(most_legs=1)
    (machine.state / "examples.db.draft").write_text("left by a crash")
    elsewhere.mkdir()
    os.utime(elsewhere, (0, 0))
    forget = f"from fleettune.device.queue import Queue; Queue({str(machine.state)!r}).erase()"
    subprocess.run([sys.executable, "-c", forget], env=os.environ | {"SQLITE_TMPDIR": str(elsewhere)}, check=True)
    assert elsewhere.stat().st_mtime == 0 and not list(machine.state.glob("examples.db?*"))
    assert machine.night() == list(range(50, 200))


class Forgetter:
    """Runs `forget --all` once, and notes the passes that the device makes afterwards."""

    def __init__(self, state, is_due):
        self.state, self.is_due, self.erased, self.passes = state, is_due, 0, []

    def forget(self):
        self.erased = self.erased or forget_examples(self.state, waiting_too=True)

    def __call__(self, call, reply):
        self.passes += [call.name] * bool(self.erased and call in PASSES)
        if self.is_due(call, reply):
            self.forget()
        return reply


@pytest.mark.parametrize("moment", ["CheckIn", "Forward", "Backward", "Evaluate"])
async def test_no_pass_is_made_over_examples_that_are_forgotten_in_mid_night(tmp_path, moment):
    Queue(state := tmp_path / "a").add(sums(100))
    forgetter = Forgetter(state, lambda call, reply: call.name == moment and getattr(reply, "ticket", reply).ByteSize())
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4)
        await servers.open_round(["a"])
        device = servers.device("a", [], Meddler(servers.link("a"), forgetter))
        await asyncio.to_thread(device.night)
        assert (forgetter.erased, forgetter.passes, held_back_in(state)) == (100, [], [])
        assert Queue(state).counts()[""]["saved"] == servers.ledger.state.devices["a"].position
        await servers.until(lambda: not servers.ledger.state.round.open)


async def test_examples_that_are_forgotten_are_not_rehearsed(tmp_path):
    def is_told_to_rehearse(call, reply):
        return call is calls.CHECK_IN and pb.Ticket.FromString(reply.ticket.body).is_rehearsal

    Queue(tmp_path / "a").add(sums(16))
    forgetter = Forgetter(tmp_path / "a", is_told_to_rehearse)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4, quorum=2, discover_tasks=False)
        await servers.open_round(["a", "b"])
        small = servers.device("a", [], Meddler(servers.link("a"), forgetter))
        nights = asyncio.gather(*(asyncio.to_thread(each.night) for each in (small, servers.device("b", sums(600)))))
        await servers.until(lambda: forgetter.erased and history(servers, "a", "rehearsed"))
        await servers.ledger.propose(CloseRound(1, "a test"))
        await nights
        assert (forgetter.erased, forgetter.passes) == (16, [])


async def test_held_back_examples_measure_a_release_under_a_rule_that_came_later(tmp_path, monkeypatch):
    def call(link, address, call, *rest):
        reply = usual(link, address, call, *rest)
        if call is calls.HELLO:
            reply.replace.extend(rules)
        return reply

    def measure(link, base, ticket, examples, *rest):
        measured.extend(tuple(ids) for ids, *_ in examples)
        return losses_under(link, base, ticket, examples, *rest)

    state, usual, measured, rules = tmp_path / "a", GrpcLink.call, [], []
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4)
        await servers.open_round(["a"])
        await asyncio.to_thread((device := servers.device("a", sums(200))).night)
        await servers.until(lambda: servers.ledger.state.reviewed)
        servers.trio.authority.issue("device", "a").save(state / "keys")
        (state / "coordinators").write_text(servers.contexts["coordinator"].address)
        shutil.copytree(servers.base.folder, state / "model")
        monkeypatch.setattr(GrpcLink, "call", call)
        monkeypatch.setattr("fleettune.device.training.measuring.losses_under", measure)
        unreplaced = {tuple(ids) for night in held_back_in(state) for ids, *_ in night.examples}
        for rules[:] in [], [r"(?:Parcel)"]:
            for fetch in lambda: fetch_adapter(state), lambda: device.morning(in_turn=False):
                shutil.rmtree(state / "adapters")
                (state / "adapter").unlink(missing_ok=True)
                device._adopting.subscription._period = None
                measured.clear()
                await asyncio.to_thread(fetch)
                assert (state / "adapter").exists() and measured and unreplaced.isdisjoint(measured) == bool(rules)


async def test_a_fetch_sends_no_example_unless_it_is_given_the_devices_function(tmp_path, monkeypatch, caplog):
    def customers(_text):
        return []

    state, measure = tmp_path / "a", Mock(wraps=losses_under)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4)
        await servers.open_round(["a"])
        await asyncio.to_thread(servers.device("a", sums(200), replace=[customers]).night)
        await servers.until(lambda: servers.ledger.state.reviewed)
        servers.trio.authority.issue("device", "a").save(state / "keys")
        (state / "coordinators").write_text(servers.contexts["coordinator"].address)
        shutil.copytree(servers.base.folder, state / "model")
        shutil.rmtree(state / "adapters")  # and with it the losses that it has measured
        monkeypatch.setattr("fleettune.device.training.measuring.losses_under", measure)
        await asyncio.to_thread(fetch_adapter, state)
        assert not measure.called and "--finder" in caplog.text
        shutil.rmtree(state / "adapters")
        assert (await asyncio.to_thread(fetch_adapter, state, replace=[customers])).version and measure.called


@pytest.mark.parametrize("moment", ["it has read", "it has handed in", "it has finished"])
async def test_a_rule_that_is_added_in_mid_round_holds_for_all_later_legs_and_votes(tmp_path, monkeypatch, moment):
    def after(call, reply):
        if rules and call is calls.FORWARD:
            replaced.add(max(each.get("replaced", 0) for each in history(servers, "a", "read")))
        moments = {"it has read": call is calls.CHECK_IN, "it has handed in": call is calls.HAND_IN}
        if not rules and moments.get(moment, getattr(reply, "finished", "")):
            unreplaced.update(held_back())
            rules[:] = [r"\d+"]
        return reply

    def held_back():
        with Database(tmp_path / "a").reading() as db:
            return set(db.execute("SELECT tokens FROM held_back"))

    def measure(link, base, ticket, examples, *rest):
        assert not rules or not any(json.loads(old)[0] == list(ids) for (old,) in unreplaced for ids, *_ in examples)
        return losses_under(link, base, ticket, examples, *rest)

    rules, replaced, unreplaced = [], set(), set()
    monkeypatch.setattr("fleettune.device.training.measuring.losses_under", measure)
    monkeypatch.setattr(WantedPrivacy, "rules", lambda _: rules)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4)
        await servers.open_round(["a"])
        await asyncio.to_thread(servers.device("a", sums(40), Meddler(servers.link("a"), after)).night)
        assert replaced == ({40} if moment == "it has read" else set())
        await servers.until(lambda: servers.ledger.state.reviewed)


async def test_forgetting_at_each_report_of_progress_brings_no_further_report(tmp_path):
    def on_progress(progress):
        assert progress not in reports
        reports.append(progress)
        forget_examples(state)

    Queue(state := tmp_path / "a").add(sums(20))
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4)
        await servers.open_round(["a"])
        device, reports = servers.device("a", []), []
        device._on_progress = on_progress
        await asyncio.to_thread(device.night)
        assert set(reports[-1]["the queue"]) == {servers.ledger.state.devices["a"].position}


async def test_a_device_that_must_read_again_and_again_stops_at_its_cap(tmp_path):
    def forget(call, reply):
        if call is calls.CHECK_IN and reply.HasField("ticket"):
            limits.traffic.down += limits.bytes_a_night
            raise Erased
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        limits = Limits(bytes_a_night=100 << 20)
        device = servers.device("a", sums(20), Meddler(servers.link("a"), forget), limits=limits)
        device._sources = Mock(wraps=device._sources)
        await asyncio.to_thread(device.night)
        assert history(servers, "a", "finished")[-1]["why"] == Reason.BYTE_CAP
        assert device._sources.call_count == 1


async def test_a_release_reaches_a_device_between_rounds_after_a_new_rule(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4)
        state, folder = servers.ledger.state, AdapterFolder(tmp_path / "a")
        for night in 1, 2:
            await servers.open_round(["a"])
            await asyncio.to_thread((device := servers.device("a", sums(40 * night))).night, night - 1)
            await servers.until(lambda: state.reviewed)
            device = device if night == 1 else servers.device("a", sums(80), replace=["email"])
            await asyncio.to_thread(device._prepare, await asyncio.to_thread(device._hello))
            device._night = night
            await asyncio.to_thread(device.morning, in_turn=False)
            if not folder.sha256_of("c1"):
                pytest.fail("it has no first release")
    assert folder.sha256_of("c1") == state.clusters["c1"].released.sha256
