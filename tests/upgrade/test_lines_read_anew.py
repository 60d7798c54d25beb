"""Lines that release 0.2.0 took, and this one refuses or reads otherwise, are neither lost nor trained again."""

import json
from contextlib import contextmanager
from functools import partial

import pytest

from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.database import Database
from fleettune.model import shapes, unused
from fleettune.model.fields import Fields
from tests.support.examples import Lines, Machine, numbered

NOTE = {"train": 0}


@pytest.fixture
def machine(tmp_path):
    return Machine(tmp_path)


@contextmanager
def as_in_0_2(machine, names):
    machine.fields = Fields(names, reading=2)
    machine.fields.as_json = json.dumps(names)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(shapes, "_check_marks", lambda *_: None)
        patch.setattr(unused, "unknown_in_line", lambda *_: [])
        yield
    machine.fields = Fields(names)
    with Database(machine.state).writing() as db:
        db.execute("UPDATE queues SET salt_in_0_2 = NULL")


def append(machine, name, lines):
    with (machine.data / name).open("a") as file:
        file.writelines(json.dumps(each) + "\n" for each in lines)


@pytest.mark.parametrize("cure", [{"train": ""}, {"completion": "{completion} {train}"}])
@pytest.mark.parametrize("is_mended_at_once", [False, True])
@pytest.mark.parametrize(
    ("files", "name"), [("append", "log.jsonl"), ("append", "log.jsonl.1"), ("replace", "log.jsonl")]
)
def test_a_saved_line_that_is_now_broken_has_none_of_its_file_trained_again(
    machine, files, name, is_mended_at_once, cure
):
    machine.files = files
    append(machine, "log.jsonl", [*numbered([1]), numbered([2])[0] | NOTE, *numbered([3])])
    with as_in_0_2(machine, {}):
        assert machine.night() == [1, 2, 3]
    (machine.data / "log.jsonl").rename(machine.data / name)
    if not is_mended_at_once:
        assert (machine.night(), machine.counts["unsure"]) == ([], 0)
    machine.fields = Fields(cure)
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)
    if files == "append":
        append(machine, name, [numbered([4])[0] | NOTE])
        assert machine.night() == [4]


def test_a_saved_line_whose_label_text_is_now_read_is_not_trained_again(machine):
    lines = [{"sentence": str(number), "label": 11, "label_text": "late"} for number in (1, 2, 3)]
    append(machine, "log.jsonl", lines[:2])
    with as_in_0_2(machine, {"text": "sentence"}):
        assert machine.night() == [1, 2]
    append(machine, "log.jsonl", lines[2:])
    assert machine.night() == [3]


def test_a_queued_example_is_trained_once_its_field_is_passed_over_unless_it_is_marked_as_bad(machine):
    with as_in_0_2(machine, {}):
        machine.queue.add([numbered([1])[0] | {"remark": "It rained."}, numbered([2])[0] | NOTE])
    assert machine.night() == []
    backlog = Backlog(machine.backlog.followed, 2, lambda: machine.encoder, 192, fields=Fields({"remark": ""}))
    assert backlog.select(0) and [each[0][0] for each in backlog.examples.some(0, 2)] == [1]


@pytest.mark.parametrize("then", ["waits", "is saved", "is wiped"])
@pytest.mark.parametrize(
    ("table", "names", "as_it_was_read"),
    [
        ('prompt,completion\n1,"late, "\n', {}, {"prompt": "1", "completion": "late,"}),
        ("sentence,label,label_text\n1,11,late\n", {"text": "sentence"}, {"text": "1", "label": "11"}),
    ],
)
def test_a_batch_that_now_reads_otherwise_is_still_the_same_batch(machine, then, table, names, as_it_was_read):
    with as_in_0_2(machine, {}):
        machine.queue.add([as_it_was_read], batch="monday")
    trained = [] if then == "waits" else machine.night()
    if then == "is wiped":
        machine.wipe()
    (path := machine.folder / "monday.csv").write_text(table)
    machine.queue.add_file(path, batch="monday", fields=Fields(names))
    assert trained + machine.night() == [1]


@pytest.mark.parametrize("files", ["append", "replace", "unique"])
@pytest.mark.parametrize("later_files", [0, 30])
def test_a_device_that_is_wiped_at_the_upgrade_parks_a_file_that_now_begins_otherwise(machine, files, later_files):
    machine.files = files
    append(machine, "log.jsonl", [numbered([1])[0] | NOTE, *numbered([2, 3])])
    with as_in_0_2(machine, {}):
        assert machine.night() == [1, 2, 3]
        for number in range(100, 100 + later_files):
            append(machine, f"{number}.jsonl", numbered([number]))
        machine.night()
    machine.wipe()
    machine.ledger.lines = Lines()
    assert (machine.night(), machine.counts["unsure"] >= 2) == ([], True)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_batch_whose_line_is_now_skipped_as_broken_is_still_the_same_batch(machine, is_wiped):
    append(machine, "../monday.jsonl", [*numbered([1]), numbered([2])[0] | NOTE, *numbered([3])])
    add = partial(machine.queue.add_file, machine.folder / "monday.jsonl", skip_broken=True)
    with as_in_0_2(machine, {}):
        add(batch="monday")
        assert machine.night() == [1, 2, 3]
    if is_wiped:
        machine.wipe()
    add(batch="monday")
    assert machine.night() == []
    assert add(batch="tuesday").examples == 2 and machine.night() == [1, 3] and add(batch="tuesday").was_there
    assert add(batch="tuesday", fields=Fields({"train": ""})).examples == 1 and machine.night() == [2]


def test_a_device_that_is_wiped_at_the_upgrade_parks_all_of_a_file_that_was_saved_in_parts(machine):
    with as_in_0_2(machine, {}):
        for lines in numbered([1, 2]), [*numbered([3]), numbered([4])[0] | NOTE], numbered([5, 6]):
            append(machine, "log.jsonl", lines)
            machine.night()
    machine.wipe()
    machine.ledger.lines = Lines()
    assert (machine.night(), machine.counts["unsure"]) == ([], 5)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_batch_whose_indented_cell_is_now_skipped_as_broken_is_still_the_same_batch(machine, is_wiped):
    with as_in_0_2(machine, {}):
        machine.queue.add(numbered([1, 2]), batch="monday")
        machine.night()
    if is_wiped:
        machine.wipe()
    (path := machine.folder / "monday.csv").write_text("prompt,completion\n1,  yes\n2,yes\n")
    assert machine.queue.add_file(path, batch="monday", skip_broken=True).broken.total() == 1
    assert machine.night() == []
