"""What a device knows of a followed line outlasts the row that the line had."""

import json

import pytest

from fleettune.device.examples import retention
from fleettune.model.fields import Fields
from fleettune.wire import fleet_pb2 as pb
from tests.device.test_retraining import order_for
from tests.support.examples import Lines, Machine, numbered


def write(machine: Machine, lines, name: str = "day.jsonl") -> None:
    """A string is a broken line."""
    texts = (each if isinstance(each, str) else json.dumps(numbered([each])[0] | {"metadata": "x"}) for each in lines)
    (machine.data / name).write_text("".join(f"{text}\n" for text in texts))


def read_by_another_field(machine: Machine) -> None:
    machine.fields = Fields({"system": "metadata"})


@pytest.mark.parametrize("files", [None, "append", "unique"])
@pytest.mark.parametrize("legs_before", [0, 1], ids=["while they wait", "after they are trained"])
def test_ordered_lines_are_trained_once_more_however_often_their_file_is_mended(tmp_path, files, legs_before):
    write(machine := Machine(tmp_path, files=files), [1, "{", 3, "{", 5])
    assert machine.night() == [1, 3, 5]
    machine.ledger.retrains = [order_for(machine, 1)]
    trained = machine.night(most_legs=legs_before)
    read_by_another_field(machine)
    for lines in [1, "{", 3, "{", 5], [1, 2, 3, "{", 5], [1, 2, 3, 4, 5]:
        write(machine, lines)
        trained += machine.night()
        assert not machine.counts["erased"]
    assert trained == [1, 3, 5, 2, 4]


@pytest.mark.parametrize("change", ["mend", "field", "sort", "export", "field and export", "keep only a copy"])
def test_a_cut_off_legs_lines_are_replayed_after_their_file_has_changed(tmp_path, change):
    machine, lines = Machine(tmp_path, files="unique" if "export" in change else "append"), [5, 4, "{", 2, 1]
    write(machine, lines)
    if change == "keep only a copy":
        write(machine, lines, "later.jsonl")
    machine.night(most_legs=1, killed="in mid-leg")
    if change == "keep only a copy":
        (machine.data / "day.jsonl").unlink()
    elif change == "field":
        read_by_another_field(machine)
    else:
        write(machine, [5, 4, 3, 2, 1] if change == "mend" else [1, 2, 4, 5])
    if change == "field and export":
        read_by_another_field(machine)
    machine.night(most_legs=0)
    with (backlog := machine.backlog).followed.database.reading() as db:
        backlog.taught = pb.Taught(leg=db.execute("SELECT number FROM legs").fetchone()[0], examples=3)
    backlog.select(0)
    assert backlog.is_replay
    assert sorted(int(each[0][0]) for each in backlog.examples.some(0, len(backlog.examples))) == [2, 4, 5]


@pytest.mark.parametrize("command", ["retrain", "restore"])
def test_lines_of_a_forgotten_export_are_trained_again_from_the_latest(tmp_path, monkeypatch, command):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 0)
    (machine := Machine(tmp_path, files="unique")).write("all.jsonl", [3, 2, 1])
    backup = machine.ledger.backup()
    machine.night()
    order = order_for(machine, 1)
    for newest in range(4, 10):
        machine.write("all.jsonl", range(newest, 0, -1))
        assert machine.night() == [newest]
    machine.ledger.retrains.append(order) if command == "retrain" else machine.ledger.restore(backup)
    assert sorted(machine.night()) == list(range(1, 4 if command == "retrain" else 10))
    assert not machine.counts["erased"]
    for newest in range(10, 16):
        machine.write("all.jsonl", range(newest, 0, -1))
        assert machine.night() == [newest]


@pytest.mark.parametrize(
    ("later", "new"), [([1, 2, 3, "{b"], 1), ([1, "{b", 3], 1), ([1, "{a", "{a", 3], 1), ([1, "{a", 3], 0)]
)
def test_each_broken_line_is_reported_once_whatever_became_of_earlier_ones(tmp_path, later, new):
    write(machine := Machine(tmp_path), [1, "{a"])
    machine.night()
    write(machine, later)
    for most_legs, reported in (0, new), (1, new), (1, 0):
        machine.night(most_legs)
        assert machine.counts["broken"] == reported


@pytest.mark.parametrize("newest", [4, 5], ids=["the same export", "a new export"])
def test_an_exports_lines_are_known_in_any_order_under_other_fields(tmp_path, newest):
    write(machine := Machine(tmp_path, files="unique"), [2, 1])
    machine.night()
    order = order_for(machine, 1)
    write(machine, [4, 3, 2, 1])
    machine.night()
    read_by_another_field(machine)
    write(machine, range(newest, 0, -1))
    assert machine.night() == [5] * (newest == 5)
    machine.ledger.retrains = [order]
    assert sorted(machine.night()) == [1, 2]
    machine.fields = Fields()
    write(machine, [6, *range(1, newest + 1)])
    assert machine.night() == [6]


@pytest.mark.parametrize("then", ["retrain", "restore", "wipe"])
def test_lines_of_a_forgotten_file_are_known_by_those_that_were_dropped_as_their_equals(tmp_path, monkeypatch, then):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 0)
    (machine := Machine(tmp_path, leg_size=2)).write("all.jsonl", [1, 2, 3, 1])
    backup = machine.ledger.backup()
    machine.night()
    order = pb.Retrain(number=1, last_leg=max(machine.ledger.answered), cluster="c1", round=1)
    for lines in [1, 1, 2, 3], [3, 2, 1, 1], [2, 3, 1, 1]:
        machine.write("all.jsonl", lines)
        assert machine.night() == []
        assert machine.queue.settle(train=False) == 4
    machine.append("all.jsonl", [4])
    assert machine.night() == [4]
    if then == "wipe":
        machine.wipe()
    else:
        machine.ledger.retrains.append(order) if then == "retrain" else machine.ledger.restore(backup)
    assert sorted(machine.night()) == {"retrain": [1, 1, 2, 3], "restore": [1, 1, 2, 3, 4], "wipe": []}[then]
    assert not (machine.counts["erased"] or machine.counts["unsure"])


def test_saved_lines_that_reach_an_export_late_are_known_under_other_fields(tmp_path):
    write(machine := Machine(tmp_path, files="unique"), [1, 2, 3, 4])
    machine.night()
    read_by_another_field(machine)
    for lines, new in ([5, 4, 3], [5]), ([5, 4, 3, 2, 1, 6], [6]):
        write(machine, lines)
        assert machine.night() == new


def test_parked_lines_that_the_user_calls_new_are_trained_though_a_former_export_has_them_parked(tmp_path):
    write(machine := Machine(tmp_path, files="unique"), [1, 2, 3])
    machine.night()
    machine.wipe()
    machine.ledger.lines = Lines()
    write(machine, [3, 2, 1])
    assert machine.night() == []
    read_by_another_field(machine)
    (machine.data / "day.jsonl").unlink()
    write(machine, [2, 3, 1], "new.jsonl")
    assert (machine.night(), machine.queue.settle(train=True, names=["new.jsonl"])) == ([], 3)
    assert machine.night() == [2, 3, 1]


def test_lines_that_the_user_calls_new_are_trained_once_though_their_equals_stay_parked(tmp_path):
    write(machine := Machine(tmp_path, files="unique"), [1, 2, 3])
    machine.night()
    machine.wipe()
    machine.ledger.lines = Lines()
    write(machine, [3, 2, 1])
    assert machine.night() == []
    (machine.data / "day.jsonl").unlink()
    write(machine, [2, 3, 1], "new.jsonl")
    assert (machine.night(), machine.queue.settle(train=True, names=["new.jsonl"])) == ([], 3)
    assert machine.night() == [2, 3, 1]
    machine.queue.settle(train=True)
    write(machine, [1, 3, 2])
    assert machine.night() == []
