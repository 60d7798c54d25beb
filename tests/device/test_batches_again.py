"""A batch that comes again is known by its very examples, however they were read or added before."""

import pytest

from fleettune.device.examples.files import read_file
from fleettune.device.queue import Queue
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from tests.device.test_small_queue import shrink_all
from tests.support.checking import jsonl
from tests.support.examples import Machine, numbered

CURE = Fields({"train": ""})


@pytest.mark.parametrize("answers", [("late", " late"), (" late", "late"), (" late", "late ")])
def test_a_table_that_differs_only_in_the_spaces_of_a_quoted_cell_is_another_batch(tmp_path, answers):
    machine, path = Machine(tmp_path), tmp_path / "day.csv"
    path.write_text(f'prompt,completion\n1,"{answers[0]}"\n')
    machine.queue.add_file(path, batch="day.csv")
    path.write_text(f'prompt,completion\n1,"{answers[1]}"\n')
    with pytest.raises(UserError, match="had other examples"):
        machine.queue.add_file(path, batch="day.csv")
    assert machine.queue.add_dropped(read_file(path), "day.csv", "").examples == 1
    assert machine.night() == [1, 1]


@pytest.mark.parametrize(
    ("before", "after", "counts"),
    [
        (Fields(), CURE, {"saved": 3}),
        (Fields(), Fields(), {"saved": 2, "dropped": 1}),
        (CURE, Fields(), {"saved": 3}),
    ],
    ids=["cured after", "never cured", "cured before"],
)
def test_after_a_lost_disk_a_line_that_was_left_out_is_called_saved_only_if_it_is(tmp_path, before, after, counts):
    machine, (one, two, three) = Machine(tmp_path), numbered([1, 2, 3])
    (path := tmp_path / "day.jsonl").write_bytes(jsonl(one, two | {"train": 0}, three))
    machine.queue.add_file(path, batch="day", fields=before, skip_broken=True)
    machine.night(), machine.wipe()
    machine.queue.add_file(path, batch="day", fields=after, skip_broken=True)
    is_cured = after is CURE
    assert (machine.night(), machine.queue.counts()) == ([2] if is_cured else [], {"day": counts})


@pytest.mark.parametrize(("first", "again"), [(4, 10), (10, 4), (4, 6)])
@pytest.mark.parametrize("is_trained_between", [False, True])
def test_a_file_that_is_taken_in_other_parts_after_a_lost_disk_is_parked(tmp_path, first, again, is_trained_between):
    machine, lines = Machine(tmp_path), list(enumerate(numbered(range(10))))
    machine.queue.add_dropped(lines[:first], "day.jsonl", "")
    if is_trained_between:
        machine.night()
    machine.queue.add_rest(lines, "day.jsonl", "")
    machine.night(), machine.wipe()
    machine.queue.add_dropped(lines[:again], "day.jsonl", "")
    machine.queue.add_rest(lines, "day.jsonl", "")
    assert (machine.night(), machine.counts["unsure"]) == ([], 10)
    assert (machine.queue.settle(train=True), machine.night()) == (10, list(range(10)))


def test_a_line_that_was_left_out_is_not_called_saved_once_its_batch_is_forgotten(tmp_path):
    machine, (one, two) = Machine(tmp_path), numbered([1, 2])
    (path := tmp_path / "day.jsonl").write_bytes(jsonl(one, two | {"train": 0}))
    machine.queue.add_file(path, batch="day", skip_broken=True)
    assert Queue(machine.state, most_mb=0.01).add_file(path, batch="day", skip_broken=True).was_there
    machine.night(), shrink_all(machine)
    machine.queue.add_file(path, batch="day", fields=CURE)
    assert machine.queue.counts() == {"day": {"parked": 2}}
