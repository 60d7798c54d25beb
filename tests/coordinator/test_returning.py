"""A device that comes back to a cluster leaves the adapter that it uses only on evidence, and on a released night."""

import pytest

from fleettune.coordinator.releases.measurements import to_measure
from fleettune.ledger import records as r
from fleettune.ledger.witnesses import REMEMBERED_ROUNDS
from tests.coordinator.test_handover import told, two_tasks, visit
from tests.coordinator.test_releases import BAD, GOOD, UNTRAINED, Fleet


def fleet_that_left(nights_away: int = 2) -> Fleet:
    """All did c1's work for a night, and now use c2's adapter. The next night trains in c1."""
    fleet = Fleet(4)
    fleet.night("right")
    fleet.home = fleet.found("c1")
    for _ in range(nights_away):
        fleet.work("other")
        for name in fleet.kinds:
            fleet.measure(name, has_new_answers=True)
        assert fleet.review().outcome == "released" and used(fleet) == {"c2"}
    fleet.home = "c1"
    return fleet


def used(fleet: Fleet) -> set[str]:
    return {told(fleet, name) for name in fleet.kinds}


def small_night(fleet: Fleet, before: float, after: float, silent: str = "", swapped: tuple[float, ...] = ()) -> str:
    """It leaves c1's earlier work as it was. Tonight's has those losses under c1's release and the night's version."""
    fleet.work("right")
    night, theirs = fleet.state.round.number, fleet.state.clusters["c2"].released.weights
    fleet.cluster.measuring.awaited = [name for name in fleet.cluster.measuring.awaited if name != silent]
    for name in fleet.cluster.measuring.awaited[:]:
        versions = to_measure(fleet.cluster, name)
        _, in_use, _, *fourth = (GOOD if each.weights == theirs else before for each in versions)
        tonights = {"base_losses": [3 * UNTRAINED], "swapped_losses": [*swapped], "candidate_swapped_losses": []}
        losses = {"losses": [GOOD] * 8 + [after], "released_losses": [GOOD] * 8 + [in_use], "candidate_losses": fourth}
        fleet.measure(name, nights=[1] * 8 + [night], is_new_work=False, **losses, **tonights)
    return fleet.review().outcome


@pytest.mark.parametrize("labels", ["wrong", "constant"])
def test_a_held_night_does_not_take_a_fleet_back_to_the_task_that_it_left(labels):
    fleet = fleet_that_left()
    assert fleet.night(labels) == "held" and used(fleet) == {"c2"} and "d0" in fleet.cluster.reviews[-1].dissent
    assert fleet.night("right") == "released" and used(fleet) == {"c1"}


@pytest.mark.parametrize("nights_away", [2, REMEMBERED_ROUNDS + 1])
def test_nor_does_a_spoilt_night_that_is_too_small_to_be_held(nights_away):
    fleet = fleet_that_left(nights_away)
    assert small_night(fleet, UNTRAINED, UNTRAINED, silent="d0") == "released" and used(fleet) == {"c2"}


@pytest.mark.parametrize("nights_away", [2, REMEMBERED_ROUNDS + 1])
def test_a_fleet_that_takes_up_its_old_task_again_has_that_adapter_in_the_morning(nights_away):
    fleet = fleet_that_left(nights_away)
    assert fleet.night("right") == "released" and used(fleet) == {"c1"}


def test_a_release_that_only_guesses_its_answers_does_not_count_as_knowing_them():
    fleet = fleet_that_left()
    assert small_night(fleet, 1.0, GOOD) == "released" and used(fleet) == {"c2"}


def test_nor_does_one_that_happens_to_give_a_spoilt_nights_one_label_for_any_prompt():
    fleet = fleet_that_left()
    small_night(fleet, GOOD, GOOD, swapped=(GOOD,))
    assert used(fleet) == {"c2"}


def test_a_fleet_goes_back_if_any_of_its_answers_fits_only_its_own_prompt():
    fleet = fleet_that_left()
    small_night(fleet, GOOD, GOOD, swapped=(BAD,))
    assert used(fleet) == {"c1"}


def test_so_does_one_that_has_one_label_all_night_if_its_prompts_have_changed():
    fleet = fleet_that_left()
    fleet.work("right")
    for name in fleet.kinds:
        fleet.measure(name, swapped_losses=[GOOD] * 8, is_new_work=True)
    assert fleet.review().outcome == "released" and used(fleet) == {"c1"}


def test_one_that_does_not_measure_goes_back_with_those_that_do():
    fleet = fleet_that_left()
    assert small_night(fleet, GOOD, GOOD, silent="d0") == "released" and used(fleet) == {"c1"}


def test_one_that_goes_back_alone_and_does_not_measure_moves_on_its_second_night():
    fleet, adapters = two_tasks("other"), []
    assert visit(fleet, "other") == "c2"
    fleet.home = "c1"
    for _ in range(2):
        fleet.work("right", off=["d2", "d3", "d4"]), fleet.measure("d1")
        assert fleet.review().outcome == "released"
        adapters.append(told(fleet))
    assert adapters == ["c2", "c1"]


def test_a_fleet_keeps_a_retired_clusters_adapter_until_the_one_that_it_had_wholly_left_is_as_good():
    fleet = fleet_that_left()
    fleet.propose(r.Retire("c2", "", "c1"))
    worse = (UNTRAINED, BAD, "c2"), (BAD, BAD / 2, "c2")
    for before, after, adapter in *worse, (BAD / 2, GOOD, "c2"), (GOOD, GOOD, "c2"), (GOOD, GOOD, "c1"):
        assert small_night(fleet, before, after, silent="d0") == "released" and used(fleet) == {adapter}


def test_it_still_guards_that_clusters_release_and_the_retired_adapter_confirms_no_change():
    fleet = Fleet(4)
    fleet.night("old")
    fleet.home = fleet.found("c1")
    assert [fleet.night("new") for _ in range(REMEMBERED_ROUNDS + 3)][:3] == ["held", "changed", "released"]
    fleet.home = "c1"
    fleet.propose(r.Retire("c2", "", "c1"))
    nights = [(fleet.night("new"), used(fleet)) for _ in range(3)]
    assert nights == [("held", {"c2"}), ("changed", {"c2"}), ("released", {"c1"})]
