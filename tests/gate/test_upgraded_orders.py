"""The orders and rollbacks of release 0.2.0, whose ledger had only their numbers, reach devices that were off."""

from types import SimpleNamespace

import pytest
from msgspec.structs import asdict

from fleettune.ledger import records as r
from fleettune.upgrade import from_rules_5
from tests.support.gate import RIGHT, WRONG

RARE = "rare:right"


def upgrade(fleet) -> None:
    fleet.c1.imposed, fleet.c1.withdrawn, fleet.c1.commanded_in = None, [], 0
    fleet.state.clusters = from_rules_5.convert(SimpleNamespace(**asdict(fleet.state))).clusters


def test_weights_that_were_rolled_back_before_the_upgrade_leave_though_nothing_can_be_measured(fleet):
    good = fleet.c1.released
    fleet.night(RIGHT, {"d0": RARE}), fleet.propose(r.Rollback("c1", good.number)), fleet.night(RIGHT, {"d0": None})
    upgrade(fleet), fleet.set_split_servers(False), fleet.morning()
    assert fleet["d0"].has() == fleet.c1.released.sha256 and fleet.c1.imposed is None


def test_a_held_version_whose_trial_was_rolled_back_before_the_upgrade_is_withdrawn(fleet):
    good = fleet.c1.released
    fleet.night(WRONG), fleet.release(share=0.2), fleet.morning(), fleet.propose(r.Rollback("c1", good.number))
    upgrade(fleet)
    assert fleet.c1.withdrawn == [fleet.c1.kept[2].weights]


@pytest.mark.usefixtures("twenty_devices")
def test_an_order_from_before_the_upgrade_stands_while_its_weights_are_the_release(fleet):
    fleet.night(RIGHT, {"d0": RARE}), fleet.night(RIGHT, {"d0": "rare:wrong"}), fleet.release()
    fleet.night(WRONG, {"d0": None}), upgrade(fleet), fleet.morning()
    assert fleet["d0"].has() == fleet.c1.released.sha256 and not fleet.c1.withdrawn


def test_an_order_withdraws_no_earlier_release_though_it_has_no_review_as_an_import_has_none(fleet):
    fleet.night(RIGHT), fleet.propose(r.Release("c1", fleet.c1.released.number))
    fleet.morning(), fleet.night(RIGHT), fleet.morning(), fleet.night(RIGHT)
    assert fleet.c1.ordered_in
    del fleet.c1.reviews[0]
    upgrade(fleet)
    assert not fleet.c1.withdrawn
