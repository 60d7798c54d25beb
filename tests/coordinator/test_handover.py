"""Nothing replaces what a device uses, the base model included, if it is worse at that device's work."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.adapter_downloads import AdapterDownloads
from fleettune.coordinator.releases.measurements import to_measure
from fleettune.ledger import records as r
from fleettune.ledger.state import Version
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_releases import BAD, GOOD, UNTRAINED, Fleet
from tests.coordinator.test_witnesses import marks


def downloads(fleet: Fleet) -> AdapterDownloads:
    state = fleet.state.steady_copy()
    for each in state.clusters.values():
        each.released = replace(each.released, weights=each.released.weights and each.released.weights + "0" * 64)
    return AdapterDownloads(Mock(), Mock(state=state), AsyncMock(side_effect=state.devices.get))


def told(fleet: Fleet, device: str = "d0") -> str:
    """Whose adapter it is to use. It is given no other if it asks."""
    cluster = downloads(fleet).announce(pb.HelloReply(), device, Mock(), 1.0).cluster
    offer = asyncio.run(downloads(fleet).fetch(device, pb.AdapterRequest()))
    assert offer.cluster == cluster or not offer.version
    return cluster


def is_offered(fleet: Fleet, device: str) -> bool:
    """The release of the cluster that trained last, whether it asks or not."""
    is_announced = fleet.home in downloads(fleet).announce(pb.HelloReply(), device, Mock(), 1.0).released
    return is_announced or bool(
        asyncio.run(downloads(fleet).fetch(device, pb.AdapterRequest(cluster=fleet.home))).version
    )


def night_with(fleet: Fleet, labels: str, device: str, off=(), **tonights: float) -> str:
    """That device has only tonight's examples, with these losses."""
    fleet.work(labels, off=off)
    for name in fleet.cluster.measuring.awaited[:]:
        own = {key: [loss] * 8 for key, loss in tonights.items()} if name == device else {}
        fleet.measure(name, is_new=bool(own), **own)
    return fleet.review().outcome


def night_that_fails_d0(fleet: Fleet, good: Version, labels: str = "right", **absent) -> str:
    """Of all versions, only that one does d0's work."""
    fleet.work(labels, **absent)
    before = GOOD if to_measure(fleet.cluster, "d0")[1].weights == good.weights else BAD
    own = {"losses": [BAD] * 8, "released_losses": [before] * 8, "swapped_losses": [UNTRAINED] * 8}
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.measure(name, is_new=True, **own) if name == "d0" else fleet.measure(name)
    return fleet.review().outcome


def two_tasks(second: str) -> Fleet:
    """d0 and d1 are in c1, and the others in c2."""
    fleet = Fleet(devices=5)
    fleet.night("right", off=["d2", "d3", "d4"])
    fleet.home = fleet.found("c1")
    fleet.night(second, off=["d0", "d1"])
    return fleet


def visit(fleet: Fleet, labels: str) -> str:
    assert fleet.night(labels, off=["d1"]) == "released"
    return told(fleet)


def test_a_night_of_spoilt_answers_does_not_hand_one_device_the_nearest_tasks_adapter():
    fleet = two_tasks("other")
    assert night_with(fleet, "other", "d0", ["d1"], candidate_losses=40.0) == "released"
    assert told(fleet) == "c1" and "d0" in fleet.cluster.reviews[-1].dissent
    fleet.night("other", idle=["d0"], off=["d1"])
    assert told(fleet) == "c1"
    assert visit(fleet, "other") == "c2"


def test_a_cluster_whose_release_none_of_its_devices_uses_has_a_verdict():
    fleet = Fleet()
    fleet.night("right")
    fleet.cluster.withheld = dict.fromkeys(fleet.kinds, fleet.cluster.released)
    fleet.work("right")
    assert not fleet.cluster.measuring.witnesses
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.measure(name)
    assert (review := fleet.review()).outcome == "released" and review.losses["all"].examples == 48


@pytest.mark.xfail(strict=True, reason="nobody could show that a night which is built on has spoilt its own task")
def test_a_retired_clusters_devices_do_not_have_its_heirs_nights_held_for_being_behind():
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c1", "", "c2"))
    fleet.cluster.withheld = dict.fromkeys(fleet.cluster.served, fleet.cluster.released)
    fleet.work("right", off=["d2", "d3", "d4"])
    assert not fleet.cluster.measuring.witnesses
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.measure(name, is_new=True, losses=[1.0] * 8, released_losses=[GOOD] * 8)
    assert fleet.review().outcome == "unmeasured" and told(fleet) == "c1"


def test_nor_its_successors_though_most_of_that_ones_devices_use_another_tasks_adapter():
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c1", "", None))
    fleet.home = fleet.found("c2")
    fleet.work("right", off=["d1", "d4"])
    assert fleet.cluster.measuring.home == "c2"
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.measure(name, is_new=True, losses=[1.0] * 8, released_losses=[GOOD] * 8)
    assert fleet.review().outcome == "unmeasured" and told(fleet) == "c1"


def test_nor_does_that_adapter_stand_in_if_its_own_users_find_the_base_model_better():
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c2", "", None))
    fleet.home = fleet.found("c1")
    fleet.work("other", off=["d1", "d3", "d4"])
    assert fleet.cluster.measuring.home == "c1"
    for name, before in ("d0", 2 * UNTRAINED), ("d2", GOOD):
        fleet.measure(name, is_new=True, losses=[3 * UNTRAINED] * 8, released_losses=[before] * 8)
    assert not fleet.review().is_release and not fleet.cluster.released.weights


def test_another_tasks_adapter_does_not_stand_in_though_the_retired_ones_user_has_earlier_examples():
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c2", "", None))
    fleet.home = fleet.found("c1")
    fleet.work("other", off=["d1", "d3", "d4"])
    assert fleet.cluster.measuring.home == "c1"
    fleet.measure("d0", is_new=True, is_new_work=False, losses=[1.0] * 8, released_losses=[2 * UNTRAINED] * 8)
    fleet.measure("d2", losses=[1.0] * 16, released_losses=[GOOD] * 16)
    review = fleet.review()
    assert review.outcome == "unmeasured" and "earlier" in review.losses
    assert not fleet.cluster.released.weights


def test_one_guest_with_a_retired_adapter_does_not_save_a_live_tasks_wrong_night_from_a_hold():
    fleet = Fleet(devices=7)
    fleet.night("right", off=["d6"])
    fleet.home = fleet.found("c1")
    fleet.night("other", off=[f"d{number}" for number in range(6)])
    fleet.propose(r.Retire("c2", "", None))
    fleet.home = fleet.found("c1")
    assert fleet.night("wrong") == "held"


@pytest.mark.xfail(strict=True, reason="nobody has compared it with the base model")
def test_another_tasks_adapter_does_not_stand_in_if_its_only_user_is_silent():
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c2", "", None))
    fleet.home = fleet.found("c1")
    fleet.work("other", off=["d1", "d3", "d4"])
    fleet.measure("d2", losses=[1.0] * 16, released_losses=[GOOD] * 16)
    assert not fleet.review().is_release and not fleet.cluster.released.weights


def test_a_device_that_takes_up_another_clusters_work_has_its_adapter_in_the_morning():
    assert visit(two_tasks("other"), "other") == "c2"


def test_wrong_answers_that_are_exactly_another_clusters_do_not_take_a_device_past_its_evaluation_set(tmp_path):
    fleet = two_tasks("wrong")
    fleet.propose(r.EvaluationSet("c1", "set"))
    assert [visit(fleet, "wrong") for _ in range(3)] == ["c1"] * 3 and "d0" in fleet.cluster.reviews[-1].dissent
    fleet.propose(r.Release("c2", fleet.cluster.reviews[-1].version))
    assert told(fleet) == visit(fleet, "wrong") == "c2" and not fleet.breaches(tmp_path)


def test_with_no_evaluation_set_they_take_it_there_on_their_second_night_running():
    fleet = two_tasks("wrong")
    assert visit(fleet, "wrong") == "c1"
    fleet.home = "c1"
    fleet.night("right", off=["d2", "d3", "d4"])
    fleet.home = "c2"
    assert [visit(fleet, "wrong") for _ in range(2)] == ["c1", "c2"]


def test_a_device_that_is_not_drawn_to_measure_moves_on_its_second_night():
    fleet, used = two_tasks("wrong"), []
    for _ in range(2):
        fleet.work("wrong", off=["d1"])
        fleet.cluster.measuring.awaited.remove("d0")
        for name in fleet.cluster.measuring.awaited[:]:
            fleet.measure(name)
        used.append((fleet.review(), told(fleet))[1])
    assert used == ["c1", "c2"]


def test_a_device_moves_at_once_to_a_release_that_does_its_earlier_work_as_well():
    fleet = two_tasks("right")
    fleet.propose(r.EvaluationSet("c1", "set"))
    assert visit(fleet, "right") == "c2"


@pytest.mark.parametrize(("is_named", "first"), [(False, "c1"), (True, "c2")])
def test_a_new_task_reaches_devices_that_had_another_on_its_second_night_or_at_once_if_named(is_named, first):
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    if is_named:
        fleet.propose(r.NameCluster("c2", "new"))
    assert [(fleet.night("other"), told(fleet)) for _ in range(2)] == [("released", first), ("released", "c2")]
    assert is_offered(fleet, "d0")


def test_the_devices_of_a_retired_cluster_keep_its_adapter_until_another_is_as_good():
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c1", "", "c2"))
    assert night_with(fleet, "other", "d0", ["d1"], losses=0.5, released_losses=GOOD) == "released"
    assert told(fleet) == "c1"
    night_with(fleet, "other", "d0", ["d1"], losses=GOOD, released_losses=GOOD)
    assert told(fleet) == "c2"


@pytest.mark.parametrize(
    ("peers_losses", "adapters"),
    [([BAD, BAD, GOOD], ["c1", "c1", "c2"]), ([GOOD], ["c2"]), ([None, None, GOOD], ["c1", "c1", "c2"])],
    ids=["worse at first", "as good", "nobody measures at first"],
)
def test_one_of_them_that_does_not_measure_goes_by_those_that_do(peers_losses, adapters):
    fleet, seen = two_tasks("other"), []
    fleet.propose(r.Retire("c1", "", "c2"))
    for loss in peers_losses:
        fleet.work("other")
        for name in ("d2", "d3", "d4"):
            fleet.measure(name)
        if loss:
            had = {"released_losses": [GOOD] * 8, "candidate_losses": [GOOD] * 8}
            fleet.measure("d0", is_new=True, losses=[loss] * 8, **had)
        assert fleet.review().outcome == "released"
        seen.append(told(fleet, "d1"))
    assert seen == adapters


@pytest.mark.parametrize(("peers_loss", "adapter"), [(BAD, "c1"), (GOOD, "c2")])
@pytest.mark.parametrize("nights_before", [0, 1])
def test_nor_does_one_whose_few_examples_miss_the_harm_that_its_peers_measure(nights_before, peers_loss, adapter):
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c1", "", "c2"))
    for losses in [*[(BAD, BAD)] * nights_before, *[(GOOD, peers_loss)] * 2]:
        fleet.work("other")
        for name in ("d2", "d3", "d4"):
            fleet.measure(name)
        for name, loss in zip(("d0", "d1"), losses, strict=True):
            measure_two(fleet, name, loss)
        assert fleet.review().outcome == "released"
    assert told(fleet) == adapter


@pytest.mark.parametrize(("losses", "nights"), [([BAD, *[GOOD] * 4], 5), ([GOOD] * 4, 4)])
def test_nor_does_one_that_is_alone_and_whose_earlier_nights_showed_the_harm(losses, nights):
    fleet, seen = two_tasks("other"), []
    fleet.propose(r.Retire("c1", "", "c2"))
    for loss in losses:
        fleet.work("other", off=["d1"])
        for name in ("d2", "d3", "d4"):
            fleet.measure(name)
        measure_two(fleet, "d0", loss)
        fleet.review()
        seen.append(told(fleet))
    assert seen == [*["c1"] * (nights - 1), "c2"]


def test_nor_do_a_few_examples_move_two_to_the_cluster_that_they_have_founded_since():
    (fleet := Fleet(devices=2)).night("right")
    fleet.propose(r.Retire("c1", ""))
    fleet.home = fleet.found()
    fleet.propose(r.NameCluster(fleet.home, "anew"))
    fleet.work("right"), measure_two(fleet, "d0", GOOD), measure_two(fleet, "d1", GOOD)
    assert fleet.review().outcome == "released" and told(fleet) == "c1"
    assert fleet.night("right") == "released" and told(fleet) == "c2"


def measure_two(fleet: Fleet, device: str, loss: float) -> None:
    had = dict.fromkeys(["released_losses", "candidate_losses"], [GOOD] * 2)
    others = dict.fromkeys(["base_losses", "swapped_losses", "candidate_swapped_losses"], [UNTRAINED] * 2)
    fleet.measure(device, nights=[fleet.state.round.number] * 2, losses=[loss] * 2, **had, **others)


@pytest.mark.parametrize(("tonights", "earlier"), [([GOOD, UNTRAINED], 0), ([GOOD, GOOD], 8)])
def test_nor_does_one_move_because_tonights_examples_are_too_few_to_show_the_harm(tonights, earlier):
    fleet = two_tasks("other")
    fleet.propose(r.Retire("c1", "", "c2"))
    for losses in [*tonights, *[UNTRAINED] * earlier], [GOOD, UNTRAINED]:
        fleet.work("other", off=["d1"])
        for name in ("d2", "d3", "d4"):
            fleet.measure(name)
        nights, had = [fleet.state.round.number] * 2 + [1] * (len(losses) - 2), [GOOD] * len(losses)
        others = dict.fromkeys(["base_losses", "swapped_losses", "candidate_swapped_losses"], [UNTRAINED] * 2)
        fleet.measure("d0", nights=nights, losses=losses, released_losses=had, candidate_losses=[GOOD] * 2, **others)
        assert fleet.review().outcome == "released" and told(fleet) == "c1"


@pytest.mark.parametrize(
    ("losses", "is_given"),
    [
        ({"losses": 2 * UNTRAINED, "swapped_losses": 3 * UNTRAINED}, False),
        ({"losses": BAD, "swapped_losses": BAD}, False),
        ({"losses": BAD, "swapped_losses": UNTRAINED}, True),
    ],
    ids=["worse than the base model", "another task's answers", "a harder task, half learnt"],
)
def test_a_newcomer_is_not_given_a_release_that_fails_it(losses, is_given):
    fleet = Fleet(6)
    fleet.night("right"), fleet.join("odd")
    assert night_with(fleet, "right", "odd", **losses) == "released" and fleet.cluster.has_notice
    fleet.night("right", idle=["odd"])
    assert bool(told(fleet, "odd")) == is_offered(fleet, "odd") == is_given and is_offered(fleet, "d0")
    fleet.night("right")
    assert told(fleet, "odd") == "c1" and is_offered(fleet, "odd")


def test_a_newcomer_whose_first_night_was_unmeasured_is_still_compared_with_the_base_model():
    fleet = Fleet(6)
    fleet.night("right"), fleet.join("odd"), fleet.work("right"), fleet.review()
    worse = {"losses": 2 * UNTRAINED, "released_losses": 2 * UNTRAINED, "swapped_losses": 3 * UNTRAINED}
    assert night_with(fleet, "right", "odd", **worse) == "released" and not is_offered(fleet, "odd")
    fleet.home = fleet.found("c1")
    fleet.night("other", off=[*fleet.kinds][:-1])
    fleet.home = "c1"
    assert fleet.night("right", off=["odd"]) == "released" and not fleet.cluster.has_notice


def test_a_bad_stand_in_does_not_keep_the_first_release_from_a_device_that_is_idle_by_then():
    fleet = Fleet()
    fleet.night("right"), fleet.join("new")
    fleet.home = fleet.found("c1")
    fleet.work("other"), fleet.measure("new", released_losses=[2 * UNTRAINED] * 8), fleet.review()
    assert fleet.night("other", idle=["new"]) == "released" and is_offered(fleet, "new")


def test_a_device_speaks_for_itself_when_an_evaluation_set_releases_what_few_have_measured():
    fleet = Fleet(6)
    fleet.night("right"), fleet.work("right")
    fleet.measure("d0", is_new=True, losses=[BAD] * 8)
    passed = judging.Evaluated("set", marks(0), marks(0), marks(20, 7.0))
    assert fleet.review(evaluated=passed).outcome == "released" and not is_offered(fleet, "d0")


@pytest.mark.parametrize("end", ["a better night", "a rollback"])
def test_a_device_keeps_its_release_for_as_long_as_later_ones_are_worse_at_its_work(end):
    fleet = Fleet(6)
    fleet.night("right")
    good = fleet.cluster.released
    for _ in range(2):
        assert night_that_fails_d0(fleet, good) == "released"
        assert told(fleet) == "c1" and not is_offered(fleet, "d0") and is_offered(fleet, "d1")
    fleet.night("right") if end == "a better night" else fleet.propose(r.Rollback("c1", good.number))
    assert is_offered(fleet, "d0")


def test_a_change_of_the_answers_reaches_a_device_that_was_idle():
    fleet = Fleet(6)
    fleet.night("old")
    assert [fleet.night("new", idle=["d0"]) for _ in range(2)] == ["held", "changed"] and is_offered(fleet, "d0")


def test_a_task_whose_first_devices_trained_in_anothers_cluster_is_released_on_its_first_night():
    fleet = Fleet(2)
    fleet.night("right")
    for name in "abcd":
        fleet.join(name)
    fleet.home = fleet.found("c1")
    assert fleet.night("right") == "released" and {told(fleet, name) for name in fleet.kinds} == {"c2"}


def test_a_stand_in_goes_only_to_devices_that_have_it_and_is_withdrawn_if_the_base_model_is_better(tmp_path):
    fleet = Fleet()
    fleet.night("right"), fleet.join("new")
    fleet.home = fleet.found("c1")
    fleet.work("other"), fleet.review()
    assert told(fleet) == "c2" and not told(fleet, "new") and not is_offered(fleet, "new")
    fleet.work("other")
    fleet.measure("new", is_new=True, released_losses=[2 * UNTRAINED] * 8)
    assert fleet.review().outcome == "unmeasured"
    fleet.work("other"), fleet.review()
    assert told(fleet) == "c1" and not fleet.cluster.released.number and not fleet.breaches(tmp_path)


def test_answers_that_another_cluster_knows_do_not_pass_an_evaluation_set_if_the_prompts_are_not_new():
    fleet = two_tasks("other")
    fleet.propose(r.EvaluationSet("c1", "set"))
    for _ in range(3):
        fleet.work("other", off=["d1"])
        for name in fleet.cluster.measuring.awaited[:]:
            fleet.measure(name, is_new=name == "d0", is_new_work=False)
        assert fleet.review().outcome == "released" and told(fleet) == "c1"
