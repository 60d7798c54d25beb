"""A backup's last stint ends with the backup, so what befalls it says nothing of the nights that were lost."""

from copy import deepcopy

import pytest

from fleettune.ledger import records as r
from fleettune.ledger import retraining, stints
from tests.support.set_aside import Fleet


@pytest.mark.parametrize("by", ["a later rollback", "an earlier rollback", "its lost version"])
def test_setting_a_backups_last_night_aside_spares_the_legs_that_came_after_the_backup(by):
    (kept, _), _ = (fleet := Fleet()).night(8), fleet.judge("released")
    backup, rollback = deepcopy(fleet.state), r.Rollback("c1", fleet.good.number)
    lost, _ = fleet.night(8)
    fleet.state = state = backup
    missing = [fleet.cluster.head.weights] * (by == "its lost version")
    fleet.propose(r.Restored(state.epoch + 1, missing, rollbacks=[rollback] * (by == "an earlier rollback")))
    if by == "a later rollback":
        fleet.propose(rollback)
    fleet.propose(r.Retrain("c1", 2, []))
    for told in (
        [legs for *_, legs in retraining.ever_set_aside(state)],
        [legs for _, legs in retraining.standing(state, "ann")],
        [range(each.start, each.stop) for each in stints.legs_set_aside(state)],
    ):
        assert [any(leg.number in legs for legs in told) for leg in (kept, lost)] == [True, False]
