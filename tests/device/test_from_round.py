"""After a rebase, a device trains again only what it saved in the round that the operator gave, or later."""

import pytest

from tests.support.examples import Machine, numbered


@pytest.fixture(params=["files", "one growing file", "batches"])
def machine(request, tmp_path) -> Machine:
    """It has saved examples 1 and 2 in round 1, 3 and 4 in round 2, and 5 and 6 in round 3. Now 7 waits."""
    machine = Machine(tmp_path)
    for numbers in [1, 2], [3, 4], [5, 6], [7]:
        if request.param == "batches":
            machine.queue.add(numbered(numbers))
        else:
            machine.append(f"{numbers[0]}.jsonl" if request.param == "files" else "all.jsonl", numbers)
        if numbers != [7]:
            assert machine.night() == numbers
    return machine


@pytest.mark.parametrize(("from_round", "first"), [(0, 7), (1, 1), (2, 3), (3, 5)])
def test_a_rebase_trains_only_new_examples_and_those_from_its_round_on(machine, from_round, first):
    machine.ledger.rebase(from_round)
    assert sorted(machine.night()) == [*range(first, 8)]
    assert not machine.counts["unsure"] and machine.night() == []


@pytest.mark.parametrize("is_off_between", [False, True])
@pytest.mark.parametrize("from_rounds", [(3, 2), (0, 2), (2, 0)], ids=str)
def test_of_two_rebases_the_last_that_gives_a_round_decides(machine, from_rounds, is_off_between):
    machine.ledger.rebase(from_rounds[0])
    if not is_off_between:
        machine.night(most_legs=0)
    machine.ledger.rebase(from_rounds[1])
    assert sorted(machine.night()) == [3, 4, 5, 6, 7]


@pytest.mark.parametrize("from_round", [0, 3])
def test_going_back_from_a_rebase_lets_the_operator_give_an_earlier_round(machine, from_round):
    ledger, backup = machine.ledger, machine.ledger.backup()
    ledger.rebase(from_round)
    machine.night()
    ledger.restore(backup)
    assert machine.night() == [7]
    ledger.rebase(2)
    assert sorted(machine.night()) == [3, 4, 5, 6, 7]


def test_a_restore_to_just_after_a_rebase_still_leaves_the_earlier_rounds_out(machine):
    machine.ledger.rebase(3)
    backup = machine.ledger.backup()
    machine.night()
    machine.ledger.restore(backup)
    assert sorted(machine.night()) == [5, 6, 7]


def test_a_disk_that_is_lost_after_a_plain_rebase_trains_no_earlier_line(tmp_path):
    machine = Machine(tmp_path)
    machine.write("monday.jsonl", [1, 2])
    machine.night()
    machine.ledger.rebase(0)
    machine.wipe()
    machine.write("tuesday.jsonl", [3])
    assert machine.night() == [3]


def test_a_new_export_does_not_bring_back_the_lines_of_earlier_rounds(tmp_path):
    machine = Machine(tmp_path, files="unique")
    for numbers in [1, 2], [3, 2, 1]:
        machine.write("export.jsonl", numbers)
        machine.night()
    machine.ledger.rebase(2)
    assert machine.night() == [3]
