"""Under `privacy.epsilon`, a disk that has lost a record trains no example twice, and still trains new ones."""

import shutil

import pytest

from fleettune.device.examples.database import Database
from fleettune.device.examples.inbox import Inbox
from fleettune.device.examples.spent import park_taught
from fleettune.device.queue import Queue
from fleettune.ledger import records
from fleettune.model import noise
from fleettune.model.recipe import Recipe
from fleettune.wire import fleet_pb2 as pb
from tests.security.test_differential_privacy import Killed, Watched
from tests.support.examples import Ledger, Machine, numbered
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
        assert servers.ledger.state.devices["a"].pull == 18  # each of this night's examples was taught once
        await servers.ledger.propose(records.CloseRound(2, "it would wait for the first disk"))
        await servers.until(lambda: servers.ledger.state.reviewed)
        await servers.open_round(["a"])
        await night(servers.device("a", sums(24)), after=2)
        parked, saved = history(servers, "a", "read")[-1]["unsure"], servers.ledger.state.devices["a"].position
    assert (parked, saved) == (0, 24)


def lose_the_disk_in_mid_leg(machine: Machine, taught: int) -> None:
    """The next disk hears that the replica has so many of the leg's examples."""
    machine.night(most_legs=0)
    rows = machine.list.ranges.of(machine.backlog.rows_from(machine.ledger.position))
    machine.wipe(), machine.night()
    machine.list.ranges.recall(told := pb.Taught(leg=machine.ledger.night, examples=taught, rows=rows))
    with Database(machine.state).writing() as db:
        park_taught(db, told, machine.backlog.followed.unseen)
    machine.night()


@pytest.mark.parametrize("idle_nights", [0, 2])
@pytest.mark.parametrize("batch", ["monday", "another name", None])
def test_a_batch_that_comes_again_after_a_wiped_disk_has_heard_of_the_lost_leg_is_parked(tmp_path, idle_nights, batch):
    (machine := Machine(tmp_path, Ledger(is_private=True))).queue.add(numbered([1, 2, 3]), batch="monday")
    lose_the_disk_in_mid_leg(machine, taught=2)
    for _ in range(idle_nights):
        machine.night()
    machine.queue.add(numbered([1, 2, 3]), batch=batch)
    machine.queue.add(numbered([4]))
    assert machine.night() == [3, 4] and machine.counts["unsure"]
    machine.queue.add(numbered([5]), batch="wednesday")
    assert machine.night() == [5]


def test_saved_examples_that_are_added_again_without_a_name_after_a_wipe_are_parked(tmp_path):
    (machine := Machine(tmp_path, Ledger(is_private=True))).queue.add(numbered([1, 2]))
    machine.night(), machine.wipe()
    machine.queue.add(numbered([1, 2, 3]))
    assert (machine.night(), machine.counts["unsure"]) == ([3], 2)


async def test_under_epsilon_a_wipe_in_mid_leg_parks_only_the_examples_that_the_lost_disk_taught(tmp_path):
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
        taught = servers.ledger.state.devices["a"].taught.stored
        queue.add(sums(20), batch="monday")
        queue.add(sums(taught), batch="monday again")
        (inbox := tmp_path / "inbox").mkdir()
        (inbox / "tuesday.csv").write_text("prompt,completion\n1,yes\n2,no\n")
        Inbox(inbox, queue).take()
        await night(servers.device("a", []), after=1)
    assert queue.counts() == {
        "monday": {"parked": taught, "saved": 20 - taught},
        "monday again": {"parked": taught},
        "tuesday.csv": {"saved": 2},
    }


def test_a_disk_that_is_lost_in_its_turn_passes_on_the_batches_that_it_doubted(tmp_path):
    machine = Machine(tmp_path, Ledger(is_private=True))
    for number, day in enumerate(["monday", "tuesday"], 1):
        machine.queue.add(numbered([number]), batch=day)
        lose_the_disk_in_mid_leg(machine, taught=1)
    for number, day in enumerate(["monday", "tuesday", "wednesday"], 1):
        machine.queue.add(numbered([number]), batch=day)
    assert (machine.night(), machine.counts["unsure"]) == ([3], 2)
