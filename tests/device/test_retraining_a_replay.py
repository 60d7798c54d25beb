"""Replayed rows are trained again with the night that stored their passes, and not with the one that saved them."""

import pytest

from fleettune.device.examples import saving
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
