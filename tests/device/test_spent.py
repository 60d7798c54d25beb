"""Under `privacy.epsilon`, a disk that has lost a record trains no example twice, and still trains new ones."""

import shutil

import pytest

from fleettune.device.examples.database import Database
from fleettune.device.examples.inbox import Inbox
from fleettune.device.examples.leg_notes import LegNotes
from fleettune.device.examples.spent import park_taught
from fleettune.device.queue import Queue
from fleettune.ledger import records
from fleettune.model import noise
from fleettune.model.recipe import Recipe
from fleettune.wire import fleet_pb2 as pb
from tests.security.test_differential_privacy import Killed, Watched
from tests.support.examples import KEY, Ledger, Machine, numbered
from tests.support.nights import history, night
from tests.support.servers import running_servers, sums


@pytest.fixture
def machine(tmp_path) -> Machine:
    machine = Machine(tmp_path, Ledger(is_private=True))
    machine.write("a.jsonl", range(20))
    assert len(machine.night()) == 20
    return machine


def test_a_wiped_disk_parks_a_rewritten_file_whose_folder_is_mounted_nights_later(machine):
    machine.wipe()
    (machine.data / "a.jsonl").unlink()
    assert machine.night() + machine.night() == []
    machine.write("a.jsonl", reversed(range(20)))
    assert (machine.night(), machine.counts["unsure"]) == ([], 20)
    machine.append("a.jsonl", [20, 21])
    assert machine.night() == [20, 21]


def test_a_file_that_a_wiped_disk_cannot_read_casts_no_doubt_on_later_ones(machine):
    machine.wipe()
    (path := machine.data / "a.jsonl").unlink()
    path.symlink_to("unmounted")
    assert machine.night() == []
    machine.write("a.jsonl.1", [31])
    assert machine.night() == [31]
    path.unlink()
    machine.write("a.jsonl", reversed(range(20)))
    machine.write("c.jsonl", [32])
    assert machine.night() == [32]


def test_a_disk_whose_notes_were_removed_still_parks_what_a_restore_undid(machine):
    (machine.state / "notes.json").unlink(missing_ok=True)
    machine.ledger.restore(Ledger(is_private=True))
    machine.write("b.jsonl", [30])
    assert (machine.night(), machine.counts["unsure"]) == ([30], 20)


async def test_under_epsilon_a_wipe_in_mid_leg_parks_none_of_the_next_days_examples(tmp_path):
    async with running_servers(tmp_path) as servers:
        servers.recipe, servers.guarantee = Recipe(batch=1), noise.Guarantee(4, 1e-8)
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        await night(servers.device("a", sums(2)))
        await servers.until(lambda: servers.ledger.state.reviewed)
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(20), Watched(servers)), after=1)
        await servers.until(lambda: servers.ledger.state.devices["a"].taught.unsaved)
        shutil.rmtree(tmp_path / "a")
        await night(servers.device("a", sums(20)), after=1)
        await servers.ledger.propose(records.CloseRound(2, "it would wait for the first disk"))
        await servers.until(lambda: servers.ledger.state.reviewed)
        await servers.open_round(["a"])
        await night(servers.device("a", sums(24)), after=2)
        parked, saved = history(servers, "a", "read")[-1]["unsure"], servers.ledger.state.devices["a"].position
    assert (parked, saved) == (18, 2 + 4)


@pytest.mark.parametrize("idle_nights", [0, 2])
def test_a_batch_that_comes_again_after_a_wiped_disk_has_heard_of_the_lost_leg_is_parked(tmp_path, idle_nights):
    machine = Machine(tmp_path, Ledger(is_private=True))
    machine.night()
    with (followed := machine.backlog.followed).database.writing() as db:
        park_taught(db, pb.Taught(leg=1, examples=2), followed, night=1)
    for _ in range(idle_nights):
        machine.night()
    machine.queue.add(numbered([1, 2, 3]), batch="monday")
    machine.queue.add(numbered([4]))
    assert (machine.night(), machine.counts["unsure"]) == ([4], 3)
    machine.queue.add(numbered([5]), batch="wednesday")
    assert machine.night() == [5]


async def test_under_epsilon_a_wipe_in_mid_leg_parks_only_the_batches_that_the_lost_disk_had(tmp_path):
    async with running_servers(tmp_path) as servers:
        servers.recipe, servers.guarantee = Recipe(batch=1), noise.Guarantee(4, 1e-8)
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        (queue := Queue(tmp_path / "a")).add(sums(20), batch="monday")
        with pytest.raises(Killed):
            await night(servers.device("a", [], Watched(servers)))
        await servers.until(lambda: servers.ledger.state.devices["a"].taught.unsaved)
        shutil.rmtree(tmp_path / "a")
        queue.add([])
        await night(servers.device("a", []))
        await servers.ledger.propose(records.CloseRound(1, "it would wait for the first disk"))
        await servers.until(lambda: servers.ledger.state.reviewed)
        await servers.open_round(["a"])
        queue.add(sums(21), batch="monday")
        queue.add(sums(20), batch="monday again")
        (inbox := tmp_path / "inbox").mkdir()
        (inbox / "tuesday.csv").write_text("prompt,completion\n1,yes\n2,no\n")
        Inbox(inbox, queue).take()
        await night(servers.device("a", []), after=1)
    assert queue.counts() == {"monday": {"parked": 21}, "monday again": {"parked": 20}, "tuesday.csv": {"saved": 2}}


def test_a_disk_that_is_lost_in_its_turn_passes_on_the_batches_that_it_doubted(tmp_path):
    machine = Machine(tmp_path, Ledger(is_private=True))
    notes = LegNotes(Database(machine.state), KEY)
    for leg, day in enumerate(["monday", "tuesday"], 1):
        machine.queue.add(numbered([leg]), batch=day)
        taught = pb.Taught(leg=leg, examples=1, rows=notes.of_batches())
        machine.wipe()
        machine.night()
        with (followed := machine.backlog.followed).database.writing() as db:
            park_taught(db, taught, followed, machine.ledger.night, notes.batches_in(taught))
    for number, day in enumerate(["monday", "tuesday", "wednesday"], 1):
        machine.queue.add(numbered([number]), batch=day)
    assert (machine.night(), machine.counts["unsure"]) == ([3], 2)
