"""One name has one state folder."""

import pytest

from fleettune.ledger import folder_terms
from fleettune.ledger import records as r
from fleettune.ledger.folder_terms import FENCED
from fleettune.ledger.rules import Rejected, apply
from fleettune.ledger.state import Device, State


@pytest.fixture
def state():
    return State(devices={"van": Device(), "other": Device()})


def write(state, record):
    verdict = apply(state, state.sequence + 1, 0.0, r.Envelope(record, 0, 0.0))
    return verdict.why if isinstance(verdict, Rejected) else None


def start(state, term, former, serial="", device="van"):
    replaces = state.devices[device].folder_term
    return write(state, r.FolderTerm(device=device, term=term, former=former, replaces=replaces, serial=serial))


def test_a_restart_an_old_disk_and_an_empty_one_each_take_the_name(state):
    for term, former in (1, 0), (2, 1), (3, 2), (4, 1), (5, 1), (6, 0), (7, 5):
        assert start(state, term, former) is None and state.devices["van"].folder_term == term


def test_of_two_clones_that_start_by_turns_one_stays_refused(state):
    assert [start(state, *each) for each in [(1, 0), (2, 1), (3, 1)]] == [None] * 3
    assert [start(state, *each) for each in [(4, 2), (5, 3), (6, 2)]] == [FENCED, None, FENCED]


def test_a_folder_that_has_heard_its_refusal_cannot_pass_for_an_old_disk(state):
    start(state, 1, 0), start(state, 2, 1)
    write(state, r.FolderFenced("van", 1))
    assert start(state, 3, 1) == FENCED and state.devices["van"].fenced_in == 0


def test_a_start_that_was_held_up_does_not_take_the_name_from_its_own_restart(state):
    start(state, 1, 0), start(state, 3, 1)
    assert write(state, r.FolderTerm(device="van", term=2, former=1, replaces=1)) not in (None, FENCED)
    assert (state.devices["van"].folder_term, state.devices["van"].fenced_terms) == (3, ())


def test_a_machine_with_another_serial_is_refused_and_fences_nobody(state):
    start(state, 1, 0, serial="a")
    assert start(state, 2, 1, serial="b") == start(state, 3, 0, serial="a", device="other") == FENCED
    assert start(state, 4, 1, serial="a") is None


def test_an_earlier_start_cannot_report_and_a_restore_forgets_which_start_is_the_latest(state):
    def report(term):
        return write(state, r.BacklogReport("van", 1, "scanner", 10, None, folder_term=term))

    start(state, 1, 0), start(state, 2, 1), write(state, r.OpenRound(1, 1000))
    assert (report(1), report(2)) == (FENCED, None)
    write(state, r.Restored(epoch=1))
    assert report(3) is None


def test_a_serial_has_one_name_as_it_is_moved_and_replaced(state):
    start(state, 1, 0, serial="a")
    folder_terms.give_serial(state, "other", "b")
    folder_terms.give_serial(state, "other", "a")
    assert state.serials == {"a": "other"}
    assert (state.devices["van"].serial, state.devices["other"].serial) == ("", "a")
