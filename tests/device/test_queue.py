"""The queue as an application uses it: from Python, by `fleettune add`, and through an inbox."""

import json
import os
import subprocess
import sys
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.device.disk import Disk, forget_examples
from fleettune.device.examples import backlog, retention
from fleettune.device.examples.inbox import Inbox
from fleettune.device.queue import NotExamples, Queue, QueueFull
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import REVOKED, Reason, Refused
from tests.support.examples import Machine, held_back_in, numbered


def fleettune(*arguments: object, code: int = 0) -> str:
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == code, result.output
    return result.output.strip()


def drop(folder: Path, name: str, numbers) -> None:
    (folder / name).write_text("".join(json.dumps(each) + "\n" for each in numbered(numbers)))


def test_equal_examples_each_count_and_a_retried_batch_does_not(tmp_path):
    queue = (machine := Machine(tmp_path)).queue
    assert [queue.add(numbered([1, 1])), queue.add([("1", "yes")])] == [2, 1]
    assert [queue.add(numbered([1, 2]), batch=name) for name in ("a", "a", "b")] == [2, 0, 2]
    assert machine.night() == [1, 1, 1, 1, 2, 1, 2]
    assert (queue.add(numbered([1, 2]), batch="a"), machine.night()) == (0, [])


@pytest.mark.parametrize(("numbers", "task"), [([1, 3], ""), ([1, 2], "chat")])
def test_a_batchs_name_is_refused_for_other_content(tmp_path, numbers, task):
    Queue(tmp_path).add(numbered([1, 2]), batch="monday")
    with pytest.raises(UserError, match="'monday' had other examples"):
        Queue(tmp_path).add(numbered(numbers), task, batch="monday")


def test_a_name_that_no_task_can_have_is_refused(tmp_path):
    with pytest.raises(UserError, match="no task can be named"):
        Queue(tmp_path).add(numbered([1]), task="Bad Name!")


def test_a_batch_is_known_after_its_text_and_its_rows_have_gone(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 0)
    (machine := Machine(tmp_path)).queue.add(numbered([1, 2]), batch="monday")
    for _ in range(retention.TEXT_ROUNDS):
        machine.night()
    assert machine.queue.counts() == {"monday": {"saved": 2}}
    machine.night()
    assert (machine.queue.counts(), machine.queue.add(numbered([1, 2]), batch="monday")) == ({}, 0)


@pytest.mark.parametrize(
    ("examples", "why"),
    [([("a", "b"), {"prompt": "a"}], "example:2"), ({"prompt": "a", "completion": "b"}, "a list"), ("ab", "a list")],
)
def test_a_call_with_a_broken_example_adds_nothing_and_names_it(tmp_path, examples, why):
    with pytest.raises(NotExamples, match=why):
        Queue(tmp_path).add(examples)
    assert Queue(tmp_path).counts() == {}


@pytest.mark.parametrize("error", [ConnectionResetError(), FileNotFoundError(2, "Gone", "/rows.db"), KeyError()])
def test_the_applications_own_error_comes_through_and_nothing_is_added(tmp_path, error):
    def rows():
        yield "a", "b"
        raise error

    with pytest.raises(type(error)):
        Queue(tmp_path).add(rows())
    assert Queue(tmp_path).counts() == {}


def test_a_full_queue_refuses_more_and_makes_room_only_from_saved_text(tmp_path):
    machine, added = Machine(tmp_path), 0
    queue = Queue(machine.state, most_mb=0.5)

    def add() -> None:
        queue.add(each | {"metadata": "x" * 1000} for each in numbered(range(added, added + 50)))

    with pytest.raises(QueueFull, match=r"0\.5 MB"):
        while True:
            add()
            added += 50
    assert added > 200 and (machine.state / "examples.db").stat().st_size < 0.6 * 2**20
    assert machine.night() == list(range(added))
    add()
    assert machine.night() == list(range(added, added + 50))


def test_threads_and_processes_add_while_the_device_trains(tmp_path):
    machine = Machine(tmp_path, leg_size=7)
    program = (
        "import sys; from fleettune.device.queue import Queue\n"
        "for n in range(int(sys.argv[2]), int(sys.argv[2]) + 50): Queue(sys.argv[1]).add([(str(n), 'yes')])"
    )
    with ThreadPoolExecutor(4) as pool:
        writers = [
            pool.submit(subprocess.run, [sys.executable, "-c", program, machine.state, first], check=True)
            for first in ("0", "50")
        ]
        writers += [pool.submit(machine.queue.add, numbered([number])) for number in range(100, 200)]
        while not all(each.done() for each in writers):
            machine.night()
    assert all(each.result() for each in writers)
    machine.night()
    assert sorted(machine.ledger.trained) == list(range(200))


def test_a_writer_that_is_killed_in_its_transaction_adds_nothing(tmp_path):
    program = (
        "import os, sys; from fleettune.device import queue\n"
        "insert = queue._insert; queue._insert = lambda *all: (insert(*all), os._exit(9))\n"
        "queue.Queue(sys.argv[1]).add(((str(n), 'yes') for n in range(20_000)), batch='big')"
    )
    (machine := Machine(tmp_path)).queue.add(numbered([1]))
    assert subprocess.run([sys.executable, "-c", program, machine.state]).returncode == 9
    assert (machine.night(), machine.queue.add(numbered([2]), batch="big")) == ([1], 1)


def test_a_long_queue_needs_no_more_memory_than_a_short_one(tmp_path, monkeypatch):
    def peak(count: int) -> int:
        machine = Machine(tmp_path / str(count), held_back=8, place=lambda examples, _: ["c1"] * len(examples))
        tracemalloc.start()
        machine.queue.add((str(number), "yes") for number in range(count))
        assert len(machine.night(most_legs=2)) == 100
        _, most = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        return most

    monkeypatch.setattr(backlog, "WINDOW_ROWS", 500)
    assert peak(20_000) < 2.5 * peak(2000)  # closed connections wait for the garbage collector


@pytest.mark.parametrize("waiting_too", [False, True])
def test_forgetting_leaves_no_trace_of_the_text_in_the_file(tmp_path, waiting_too):
    machine = Machine(tmp_path, held_back=4)
    machine.queue.add(each | {"metadata": "Okafor"} for each in numbered(range(100)))
    machine.night()
    machine.queue.add(each | {"metadata": "Lindqvist"} for each in numbered([100]))
    assert forget_examples(machine.state, waiting_too) == 100 + waiting_too
    stored = b"".join(path.read_bytes() for path in machine.state.iterdir())
    assert b"Okafor" not in stored and (b"Lindqvist" in stored) != waiting_too and not held_back_in(machine.state)
    assert machine.night() == ([] if waiting_too else [100])


def test_examples_that_are_erased_in_mid_night_are_not_in_the_next_leg(tmp_path):
    (machine := Machine(tmp_path)).queue.add(numbered(range(200)))
    machine.night(most_legs=1)
    assert not machine.backlog.is_spent(50)
    forget_examples(machine.state, waiting_too=True)
    assert machine.backlog.is_spent(50) and not machine.backlog.select(most_held_back=0)


def test_a_revoked_device_keeps_only_the_examples_that_wait(tmp_path):
    (machine := Machine(tmp_path)).queue.add(numbered(range(60)))
    machine.night(most_legs=1)
    with pytest.raises(Refused), Disk(machine.state).erasing_if_revoked():
        raise Refused(Reason.NOT_ENROLLED, REVOKED)
    assert (machine.queue.erase(), machine.night()) == (0, list(range(50, 60)))


def test_a_device_that_a_restored_ledger_does_not_know_erases_nothing(tmp_path):
    (machine := Machine(tmp_path)).queue.add(numbered(range(60)))
    machine.night(most_legs=1)
    with pytest.raises(Refused), Disk(machine.state).erasing_if_revoked():
        raise Refused(Reason.NOT_ENROLLED, "this device is not enrolled")
    assert forget_examples(machine.state) == 50


def test_only_its_owner_can_read_the_queue(tmp_path):
    Queue(tmp_path).add(numbered([1]))
    assert (tmp_path / "examples.db").stat().st_mode & 0o077 == 0


def test_add_reads_a_table_by_the_users_own_fields_and_queue_shows_it(tmp_path):
    (table := tmp_path / "day.csv").write_text("question,answer\n1,yes\n2,\n3,yes\n")
    state, fields = (machine := Machine(tmp_path)).state, ("--field", "prompt=question", "--field", "completion=answer")
    assert "day.csv:3" in fleettune("add", table, "--state", state, *fields, code=1)
    again = "add", table, "--state", state, *fields, "--skip-broken", "--batch", "monday"
    assert fleettune(*again).endswith("Added 2 examples.") and "nothing was added now" in fleettune(*again)
    assert fleettune("queue", "--state", state) == "monday: 2 waiting.\nIn all: 2 waiting."
    table.unlink()
    assert machine.night() == [1, 3]
    assert json.loads(fleettune("queue", "--state", state, "--json"))["total"] == {"saved": 2}


def test_queue_train_settles_the_named_files_unsure_lines(tmp_path):
    machine = Machine(tmp_path)
    for lines in [1, 2, 3], [3, 2, 4]:
        machine.write("today.jsonl", lines)
        machine.night()
    assert fleettune("queue", "--state", machine.state).startswith("today.jsonl: 2 unsure, 1 saved.")
    assert fleettune("queue", "train", "today.jsonl", "--state", machine.state).startswith("2 unsure")
    assert machine.night() == [3, 2]


def test_the_inbox_is_emptied_into_the_queue_and_a_broken_file_is_kept_whole(tmp_path):
    machine = Machine(tmp_path)
    (folder := tmp_path / "inbox").mkdir()
    for age, (name, numbers) in enumerate(
        [("b.jsonl", [1, 1]), ("a.jsonl", [1, 1]), (".c.jsonl", [9]), ("d.jsonl", [5])]
    ):
        drop(folder, name, numbers)
        os.utime(folder / name, (age, age))
    (folder / "d.jsonl").write_text((folder / "d.jsonl").read_text() + "{nope\n")
    assert Inbox(folder, machine.queue).take() == 1
    assert sorted(str(path.relative_to(folder)) for path in folder.rglob("*.jsonl")) == [".c.jsonl", "rejected/d.jsonl"]
    drop(folder, "a.jsonl", [2])
    Inbox(folder, machine.queue).take()
    assert machine.night() == [1, 1, 1, 1, 2]


def test_a_file_that_was_added_just_before_a_crash_is_not_added_again(tmp_path, monkeypatch):
    machine = Machine(tmp_path)
    (folder := tmp_path / "inbox").mkdir()
    drop(folder, "a.jsonl", [1, 2])
    with monkeypatch.context() as crash, pytest.raises(SystemExit):
        crash.setattr(Path, "unlink", lambda _: sys.exit())
        Inbox(folder, machine.queue).take()
    assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, [1, 2])
    assert not list(folder.rglob("*.jsonl"))


def test_files_wait_in_the_inbox_while_the_queue_is_full(tmp_path):
    (folder := tmp_path / "inbox").mkdir()
    for name in "a.jsonl", "b.jsonl":
        drop(folder, name, range(2000))
    assert Inbox(folder, Queue(tmp_path / "state", most_mb=0.1)).take() == 2
    assert Inbox(folder, Queue(tmp_path / "state"), {"a*": "chat"}).take() == 0
    assert len((machine := Machine(tmp_path, leg_size=4000)).night()) == 4000
    assert machine.backlog.tasks == ["chat"] * 2000 + [""] * 2000


def with_two_nights(tmp_path, source: str) -> Machine:
    machine = Machine(tmp_path, place=lambda examples, _: [f"c{examples[at][0][0] % 2}" for at in range(len(examples))])
    for night, numbers in enumerate((range(6), range(10, 16))):
        machine.queue.add(numbered(numbers)) if source == "queue" else machine.write(f"{night}.jsonl", numbers)
        machine.night()
    machine.ledger.retrains.append(pb.Retrain(number=1, last_leg=max(machine.ledger.answered), cluster="c1", round=2))
    return machine


@pytest.mark.parametrize("source", ["queue", "files"])
def test_an_order_has_one_clusters_night_trained_again_once_even_by_clones(tmp_path, source):
    clone = (machine := with_two_nights(tmp_path / "first", source)).clone(tmp_path / "clone")
    assert (machine.night(), machine.night(), clone.night()) == ([11, 13, 15], [], [])


@pytest.mark.parametrize("source", ["queue", "files"])
def test_examples_that_an_order_wants_after_they_were_erased_are_counted(tmp_path, source):
    machine = with_two_nights(tmp_path, source)
    machine.queue.erase() if source == "queue" else (machine.data / "1.jsonl").unlink()
    assert (machine.night(), machine.counts) == ([], {"erased": 3})
    assert machine.queue.counts()["round 2 of c1, by order 1"] == {"erased": 3}


def test_an_order_that_a_restore_has_undone_is_not_followed(tmp_path):
    machine = with_two_nights(tmp_path, "queue")
    (backup := machine.ledger.backup()).retrains.clear()
    machine.night()
    machine.ledger.restore(backup)
    assert machine.night() == []


def test_no_example_that_is_trained_again_is_held_back(tmp_path):
    machine = Machine(tmp_path, held_back=4, leg_size=200)
    machine.queue.add(numbered(range(100)))
    first = machine.night()
    machine.ledger.retrains.append(pb.Retrain(number=1, last_leg=2**60, cluster="c1", round=1))
    machine.queue.add(numbered(range(100, 120)))
    assert [each for each in machine.night() if each < 100] == first and machine.ledger.held_back[4:] == [110]


def test_an_order_is_followed_only_while_it_stands(tmp_path):
    machine = with_two_nights(tmp_path, "queue")
    machine.night(most_legs=0)
    order = machine.ledger.retrains.pop()
    assert machine.night() == []
    machine.ledger.retrains.append(order)
    assert machine.night() == [11, 13, 15]


def test_forgetting_erases_the_saved_examples_that_wait_to_be_trained_again(tmp_path):
    machine = with_two_nights(tmp_path, "queue")
    machine.night(most_legs=0)
    machine.queue.erase()
    assert b'"prompt"' not in (machine.state / "examples.db").read_bytes() and machine.night() == []


def test_an_order_finds_its_lines_in_a_later_export(tmp_path):
    machine = with_two_nights(tmp_path, "files")
    machine.files = "unique"
    machine.write("1.jsonl", range(16, 9, -1))
    assert sorted(machine.night()) == [11, 13, 15, 16]


def test_examples_that_are_trained_again_stay_in_their_cluster_and_come_before_new_work(tmp_path):
    machine = with_two_nights(tmp_path, "queue")
    machine.place = lambda examples, _: ["c2"] * len(examples)
    machine.queue.add(numbered(range(20, 40)))
    assert (machine.night(most_legs=1), machine.backlog.cluster) == ([11, 13, 15], "c1")


def test_a_file_that_is_written_straight_into_the_inbox_is_taken_whole(tmp_path):
    (folder := tmp_path / "inbox").mkdir()
    inbox = Inbox(folder, (machine := Machine(tmp_path)).queue)
    with (folder / "day.jsonl").open("w") as file:
        for line in numbered([1, 2, 3]):
            assert inbox.take() == 1
            print(json.dumps(line), file=file, flush=True)
    assert (inbox.take(), machine.night()) == (0, [1, 2, 3])


def test_a_file_that_the_inbox_cannot_take_is_counted_and_holds_up_no_other(tmp_path):
    (folder := tmp_path / "inbox").mkdir()
    for name, numbers in ("a.jsonl", range(9000)), ("b.txt", [1]), ("c.jsonl", [2]):
        drop(folder, name, numbers)
    assert (Inbox(folder, Queue(tmp_path / "state", most_mb=0.2)).take(), Machine(tmp_path).night()) == (2, [2])


def test_a_replay_of_a_whole_leg_holds_back_what_that_leg_would_have(tmp_path):
    machine = Machine(tmp_path, held_back=8)
    machine.queue.add(numbered(range(38)))
    machine.night(most_legs=1, killed="in mid-leg")
    backlog, held = machine.backlog, machine.backlog.held_back.digests
    with backlog.followed.database.reading() as db:
        backlog.taught = pb.Taught(leg=db.execute("SELECT number FROM legs").fetchone()[0], examples=36)
    backlog.select(most_held_back=8)
    assert (backlog.is_replay, len(backlog.examples), backlog.total, len(held)) == (True, 36, 36, 2)
    assert backlog.held_back.digests == held


def test_a_replay_has_only_taught_examples_though_fewer_are_now_held_back(tmp_path):
    machine = Machine(tmp_path, held_back=8)
    machine.queue.add(numbered(range(38)))
    machine.night(most_legs=1, killed="in mid-leg")
    backlog, taught = machine.backlog, machine.backlog.examples.digests
    with backlog.followed.database.reading() as db:
        backlog.taught = pb.Taught(leg=db.execute("SELECT number FROM legs").fetchone()[0], examples=36)
    backlog.select(most_held_back=1)
    assert backlog.examples.digests == taught


def test_a_leg_whose_acknowledgement_a_restore_undid_is_replayed(tmp_path):
    machine = Machine(tmp_path)
    machine.queue.add(numbered(range(30)))
    backup = machine.ledger.backup()
    machine.night()
    (leg,) = machine.ledger.answered
    machine.ledger.restore(backup)
    machine.night(most_legs=0)
    (backlog := machine.backlog).taught = pb.Taught(leg=leg, examples=20)
    backlog.select(most_held_back=0)
    assert (backlog.is_replay, len(backlog.examples)) == (True, 20)


@pytest.mark.parametrize("files", ["append", "unique"])
def test_followed_lines_that_wait_are_never_trained_once_all_is_forgotten(tmp_path, files):
    (machine := Machine(tmp_path, files=files, leg_size=10)).write("day.jsonl", range(30))
    assert machine.night(most_legs=1) == list(range(10))
    assert forget_examples(machine.state, waiting_too=True) == 20
    machine.append("day.jsonl", [30])
    assert (machine.night(), machine.counts["unsure"]) == ([30], 0)
    machine.write("day.jsonl", range(31, -1, -1))
    assert machine.night() == [31]


@pytest.mark.parametrize("files", ["append", "unique", "replace"])
def test_lines_whose_file_is_away_are_never_trained_once_all_is_forgotten(tmp_path, files):
    (machine := Machine(tmp_path, files=files, leg_size=10)).write("card.jsonl", range(30))
    assert machine.night(most_legs=1) == list(range(10))
    card = next(tmp_path.rglob("card.jsonl"))
    card.rename(away := tmp_path / "away")
    assert (machine.night(), machine.counts["vanished"]) == ([], 20)
    assert forget_examples(machine.state, waiting_too=True) == 20
    away.rename(card)
    machine.write("next.jsonl", [30])
    assert machine.night() == [30]


@pytest.mark.parametrize("lengths", [[100], [1400], [2100], [2100, 2100, 1000], [1000, 3100], [4200], [6200]], ids=str)
def test_a_queue_stays_within_its_limit_however_its_examples_fill_pages(tmp_path, lengths):
    queue, added = Queue(tmp_path, most_mb=1), 0
    for count in 450, 300, 200, 100, 50:
        with suppress(QueueFull):
            added += queue.add(("x" * lengths[at % len(lengths)], "yes") for at in range(count))
    assert added and (tmp_path / "examples.db").stat().st_size <= 2**20


def test_a_queue_stays_within_its_limit_while_its_examples_are_retrained(tmp_path):
    machine = Machine(tmp_path)
    Queue(machine.state, most_mb=1).add(each | {"id": "x" * 1800} for each in numbered(range(350)))
    machine.night()
    machine.ledger.retrains = [pb.Retrain(number=1, last_leg=2**60, cluster="c1", round=1)]
    machine.night()
    assert (machine.state / "examples.db").stat().st_size <= 2**20


def test_examples_that_forget_erases_as_they_wait_for_retraining_are_reported(tmp_path):
    (machine := with_two_nights(tmp_path, "queue")).night(most_legs=0)
    forget_examples(machine.state)
    assert (machine.night(), machine.counts["erased"]) == ([], 3)


def test_followed_lines_that_were_saved_before_a_forget_are_not_rehearsed(tmp_path):
    (machine := Machine(tmp_path)).write("day.jsonl", range(3))
    machine.night()
    assert [len(examples) for _, examples in machine.backlog.saved_tonight(10)] == [3]
    forget_examples(machine.state)
    assert not list(machine.backlog.saved_tonight(10))


def test_followed_lines_that_wait_for_retraining_are_never_trained_once_all_is_forgotten(tmp_path):
    (machine := with_two_nights(tmp_path, "files")).night(most_legs=0)
    for waiting_too in True, False:
        forget_examples(machine.state, waiting_too)
        assert machine.night() == []
