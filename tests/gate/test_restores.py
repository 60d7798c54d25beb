"""What the operator has decided about releases outlasts a restore."""

from copy import deepcopy
from types import SimpleNamespace

import pytest

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ops.operator import rollbacks
from fleettune.ops.status.adoption import adoptions
from tests.support.gate import RIGHT, WRONG


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_trial_goes_on_after_a_restore_until_it_is_released_or_rolled_back(fleet, goes_on):
    fleet.night(WRONG), fleet.release(share=0.2), fleet.morning()
    trying, highest = fleet.who_knows(WRONG), fleet.state.number
    fleet.propose(r.Restored(1)), fleet.morning()
    assert fleet.who_knows(WRONG) == trying and [each.offered for each in adoptions(fleet.state, "c1")] == [4, 1]
    assert fleet.c1.trial.version.number > fleet.c1.released.number > highest
    assert fleet.night(WRONG) == "held" and fleet.who_knows(WRONG) == trying
    if goes_on:
        assert not fleet.release(number=fleet.c1.trial.version.number)
    else:
        fleet.propose(r.Rollback("c1", fleet.c1.released.number))
    fleet.morning()
    assert len(fleet.who_knows(work := WRONG if goes_on else RIGHT)) == 5
    assert fleet.night(work) == "released" and not fleet.breaches()


def test_a_night_that_a_release_passed_over_stays_set_aside_after_a_restore(fleet, tmp_path):
    deployment, early = SimpleNamespace(authority=tmp_path), deepcopy(fleet.state)
    for work in RIGHT, WRONG:
        fleet.work(work), fleet.review()
    state, older = deepcopy(fleet.state), fleet.c1.kept[2]
    assert rollbacks.note_of_release(deployment, state, r.Release("c1", fleet.c1.head.number)) is None
    note = rollbacks.note_of_release(deployment, state, r.Release("c1", older.number))
    assert not fleet.release(number=older.number)
    note.add(fleet.state)

    restored = r.Restored(1, rollbacks=rollbacks.rollbacks_since(deployment, state))
    rules.apply(state, state.sequence + 1, 0.0, r.Envelope(restored, 0, None))
    cluster = state.clusters["c1"]
    assert cluster.head.weights == cluster.released.weights == older.weights
    assert cluster.set_aside == 40 and cluster.imposed is None
    assert len(rollbacks.set_aside_since(deployment, early)) == 1


def test_a_rollback_to_a_night_that_is_still_held_in_the_backup_outlasts_a_restore(fleet, tmp_path):
    def roll_back(target):
        note = rollbacks.note(deployment, "c1", target.weights)
        fleet.propose(r.Rollback("c1", target.number)), note.add(fleet.state)

    deployment, first = SimpleNamespace(authority=tmp_path), fleet.c1.kept[1]
    assert (fleet.night(WRONG), fleet.night()) == ("held", "released")
    state, held, withdrawn = deepcopy(fleet.state), fleet.c1.kept[2], fleet.c1.released
    roll_back(first)
    assert not fleet.release(number=held.number) and fleet.night(WRONG) == "released"
    roll_back(held)

    restored = r.Restored(1, rollbacks=rollbacks.rollbacks_since(deployment, state))
    rules.apply(state, state.sequence + 1, 0.0, r.Envelope(restored, 0, None))
    cluster = state.clusters["c1"]
    assert cluster.head.weights == cluster.released.weights == held.weights and withdrawn.weights in cluster.withdrawn
    assert [each.round for each in cluster.trusted_reviews] == [2]
