"""Replayed rows are trained again with the night that stored their passes, and not with the one that saved them."""

import pytest

from fleettune.device.examples import saving
from fleettune.device.examples.retention import retrain
from fleettune.wire import fleet_pb2 as pb
from tests.support.examples import Machine, numbered


@pytest.mark.parametrize(("night", "again"), [(1, [0, 1, 2]), (2, [])])
def test_an_order_to_retrain_finds_replayed_rows_under_the_leg_that_taught_them(tmp_path, night, again):
    (machine := Machine(tmp_path)).queue.add(numbered(range(3)))
    machine.night(most_legs=1, killed="in mid-leg")
    machine.night(most_legs=0)
    backlog, database = machine.backlog, machine.backlog.followed.database
    with database.reading() as db:
        backlog.taught = pb.Taught(leg=db.execute("SELECT number FROM legs").fetchone()[0], examples=3)
    legs = {1: backlog.taught.leg, 2: backlog.taught.leg + 1}
    backlog.select(most_held_back=0)
    backlog.commit_leg(0, pb.Ticket(leg=legs[2], cluster="c1", max_examples=3, is_replay=True))
    with database.writing() as db:
        saving.save(db, saving.committed_leg(db), 3)
    machine.ledger.position = 3
    machine.ledger.retrains.append(pb.Retrain(number=legs[night], last_leg=legs[night], cluster="c1", round=night))
    assert machine.night() == again


def test_an_order_that_is_given_again_covers_the_rows_that_a_replay_has_saved_meanwhile(tmp_path):
    """The night is set aside and ordered, comes back, has a cut-off leg replayed, and is set aside again."""
    (machine := Machine(tmp_path)).queue.add(numbered(range(3)))
    machine.night(most_legs=0)
    order = pb.Retrain(number=7, last_leg=7, cluster="c1", round=1)
    with machine.backlog.followed.database.writing() as db:
        saving.save(db, saving.LegRows(7, 1, "c1", [1, 2, 3], []), 1)
        assert [retrain(db, orders, 2) for orders in ([order], [])] == [1, 0]
        saving.save(db, saving.LegRows(8, 2, "c1", [2, 3], [], replayed=7), 2)
    machine.ledger.position = 3
    machine.ledger.retrains.append(order)
    assert [machine.night(), machine.night()] == [[0, 1, 2], []]
