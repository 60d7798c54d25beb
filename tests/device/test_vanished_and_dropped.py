"""Lines that leave their file untrained are reported, and dropped ones return once their training is undone."""

import shutil

import pytest

from tests.support.examples import Lines, Machine, numbered


@pytest.mark.parametrize("files", ["append", "replace", "unique"])
def test_lines_that_are_overwritten_untrained_are_reported_until_the_servers_have_heard(tmp_path, caplog, files):
    (machine := Machine(tmp_path, files=files)).write("today.jsonl", range(80))
    shutil.copy(machine.data / "today.jsonl", machine.data / "copy.jsonl")
    machine.night(most_legs=1)
    machine.write("today.jsonl", range(100, 110))
    kept = (machine.data / "copy.jsonl").rename(tmp_path / "copy.jsonl")
    for most_legs, reported in (0, 30), (1, 30), (1, 0):
        machine.night(most_legs)
        shown = sum(each["vanished"] for each in machine.queue.counts().values())
        assert (machine.counts["vanished"], shown) == (reported, 30)
    assert "30 lines have gone untrained from" in caplog.text
    kept.rename(machine.data / "copy.jsonl")
    assert machine.night() == list(range(50, 80))
    assert not any(each["vanished"] for each in machine.queue.counts().values())


def test_a_repeated_line_has_vanished_as_often_as_its_rewritten_file_lacks_it(tmp_path):
    (machine := Machine(tmp_path)).write("day.jsonl", [1, 1, 1, 2])
    machine.night(most_legs=0)
    machine.write("day.jsonl", [2, 1])
    machine.write("other.jsonl", [3, 1, 1])
    assert (machine.night(), machine.counts["vanished"]) == ([2, 1, 3, 1, 1], 2)


def test_a_vanished_line_is_reported_after_each_restore_that_undoes_its_training(tmp_path):
    (machine := Machine(tmp_path)).write("day.jsonl", [0])
    machine.night()
    untrained = machine.ledger.backup()
    machine.append("day.jsonl", [1])
    machine.night()
    trained = machine.ledger.backup()
    machine.ledger.restore(untrained)
    machine.write("day.jsonl", [2, 1])
    machine.night(most_legs=0)
    machine.write("day.jsonl", [2])
    for backup, vanished in (untrained, 1), (trained, 0), (untrained, 1), (trained, 0):
        machine.ledger.restore(backup)
        machine.night(most_legs=0)
        assert machine.counts["vanished"] == vanished


def with_dropped_lines(folder, lines=range(80)) -> Machine:
    (machine := Machine(folder)).write("day.jsonl", lines)
    machine.night(most_legs=1)
    machine.halfway = machine.ledger.backup()
    machine.night()
    machine.write("day.jsonl", lines[1:])
    assert (machine.night(), machine.queue.settle(train=False), machine.night()) == ([], len(lines) - 1, [])
    return machine


def test_dropped_lines_are_trained_as_far_as_a_restore_or_a_rebase_undoes_their_training(tmp_path):
    machine = with_dropped_lines(tmp_path)
    assert (machine.night(), machine.counts) == ([], {})
    machine.ledger.restore(machine.halfway)
    assert (machine.night(), machine.counts) == (list(range(50, 80)), {"usable": 30})
    machine.ledger.rebase()
    assert (sorted(machine.night()), machine.counts) == (list(range(1, 80)), {"usable": 79, "vanished": 1})


def test_a_line_is_reported_if_a_restore_undoes_only_one_of_the_equals_that_it_was_dropped_for(tmp_path):
    machine = with_dropped_lines(tmp_path, [*range(50), 7, 50])
    machine.ledger.restore(machine.halfway)
    assert (machine.night(), machine.counts["vanished"]) == ([50], 1)


def test_parked_examples_that_were_dropped_are_trained_after_a_rebase(tmp_path):
    (machine := Machine(tmp_path)).queue.add(numbered(range(9)), batch="monday")
    machine.night()
    machine.wipe()
    machine.ledger.lines = Lines()
    machine.queue.add(numbered(range(9)), batch="monday")
    assert (machine.night(), machine.queue.settle(train=False)) == ([], 9)
    machine.ledger.rebase()
    assert machine.night() == list(range(9))


def test_queue_train_holds_though_the_data_folder_has_a_file_that_cannot_be_read(tmp_path):
    machine = Machine(tmp_path)
    for day in range(30):
        machine.write(f"{day:02}.jsonl", [2 * day, 2 * day + 1])
    (machine.data / "stock.csv").write_text("item,count\n")
    machine.night()
    machine.wipe()
    machine.ledger.lines = Lines()
    assert (machine.night(), machine.queue.settle(train=True), machine.night()) == ([], 60, list(range(60)))
