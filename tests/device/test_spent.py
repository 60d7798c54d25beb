"""Under `privacy.epsilon`, a disk that has lost a record trains no example twice, and still trains new ones."""

import pytest

from tests.support.examples import Ledger, Machine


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
