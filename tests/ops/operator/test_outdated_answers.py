"""A rebase trains a task's old answers beside its new ones only if the operator says so."""

from functools import partial
from itertools import product
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.rebasing import outdated_legs
from fleettune.ledger.releases import KEPT_REVIEWS
from fleettune.ledger.review import Review
from fleettune.ledger.state import Leg
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import rebasing
from fleettune.ops.operator.new_deployment import machines
from fleettune.upgrade import from_rules_5
from tests.support.set_aside import Fleet

TERMS = r.Terms("another model", 32)


def night(fleet: Fleet, outcome: str = "released") -> Leg:
    leg, _ = fleet.night(8)
    fleet.judge(outcome)
    return leg


def change_answers(fleet: Fleet) -> Leg:
    leg = night(fleet, "held")
    fleet.propose(r.Release("c1", fleet.cluster.reviews[-1].version))
    assert fleet.cluster.reviews[-1].is_change
    return leg


def is_among(leg: Leg, left_out: list[r.Legs]) -> bool:
    return any(each.start <= leg.number < each.stop and not each.is_back for each in left_out)


@pytest.fixture
def rebase(tmp_path, monkeypatch):
    async def enact(fleet, record, _advice):
        fleet.propose(record)

    monkeypatch.setattr(rebasing, "enact", enact)
    monkeypatch.setattr(rebasing, "running_servers", AsyncMock(return_value=[]))
    monkeypatch.setattr(rebasing, "_is_backed_up", AsyncMock(return_value=True))
    deployment = Deployment.of({"machines": machines(["localhost"], 7400, 2)}, tmp_path, "The test's settings")
    store = SimpleNamespace(blobs=AsyncMock(keys=AsyncMock(return_value=[])))
    return partial(rebasing.change_model, deployment, store, backup_folder=tmp_path)


@pytest.mark.parametrize("nights_since", [0, KEPT_REVIEWS - 1, KEPT_REVIEWS + 1])
@pytest.mark.parametrize("choice", [None, "train", "leave-out"])
async def test_a_rebase_asks_whether_the_answers_changed_however_long_ago(rebase, choice, nights_since):
    old = [night(fleet := Fleet()), change_answers(fleet), night(fleet), night(fleet, "unmeasured")]
    new = [change_answers(fleet), *(night(fleet) for _ in range(nights_since))]
    change = rebase(fleet, earlier_answers=choice)
    if not choice:
        with pytest.raises(UserError, match=r"a night of c1.*--earlier-answers leave-out"):
            await change
        assert fleet.state.clusters
        return
    await change
    assert not fleet.state.clusters and not any(is_among(leg, fleet.state.left_out) for leg in new)
    assert {is_among(leg, fleet.state.left_out) for leg in old} == {choice == "leave-out"}


def test_a_change_of_answers_counts_only_while_no_rollback_has_withdrawn_it():
    old, _ = night(fleet := Fleet()), night(fleet, "held")
    before = fleet.cluster.kept[2].number
    assert not outdated_legs(fleet.state, TERMS)
    new, later = change_answers(fleet), night(fleet)
    latest = fleet.cluster.released.number
    fleet.propose(r.Rollback("c1", before))
    assert not outdated_legs(fleet.state, TERMS)
    fleet.propose(r.Rollback("c1", latest))
    assert [is_among(leg, outdated_legs(fleet.state, TERMS)) for leg in (old, new, later)] == [True, False, False]


def test_a_night_that_was_withdrawn_and_is_back_is_as_outdated_as_it_was():
    old, new = night(fleet := Fleet()), change_answers(fleet)
    fleet.propose(r.Rollback("c1", fleet.good.number)), fleet.propose(r.Rollback("c1", fleet.cluster.kept[3].number))
    assert [is_among(leg, outdated_legs(fleet.state, TERMS)) for leg in (old, new)] == [True, False]


@pytest.mark.parametrize("into", ["c1", None])
def test_a_cluster_that_was_retired_into_the_task_has_its_old_answers_too(into):
    (fleet := Fleet()).open()
    fleet.report_backlog("bob", 8, other := fleet.found("c1"))
    leg = fleet.leg("bob", other, 8)
    fleet.publish(other), fleet.close(), fleet.propose(r.Retire(other, "", into)), night(fleet), change_answers(fleet)
    assert is_among(leg, [each for each in outdated_legs(fleet.state, TERMS) if each.cluster == other]) == bool(into)


@pytest.mark.parametrize("is_undone", [False, True])
def test_the_answers_between_two_changes_are_outdated_though_a_rollback_was_undone(is_undone):
    legs = night(fleet := Fleet()), change_answers(fleet), change_answers(fleet)
    for target in (2, 4) if is_undone else ():
        fleet.propose(r.Rollback("c1", fleet.cluster.kept[target].number))
    assert [is_among(leg, outdated_legs(fleet.state, TERMS)) for leg in legs] == [True, True, False]


@pytest.mark.parametrize("changes", list(product([False, True], repeat=3)), ids=str)
def test_after_any_three_rollbacks_the_last_change_behind_the_head_is_the_one_that_counts(changes):
    for targets in product(range(4), repeat=3):
        legs = [night(fleet := Fleet()), *((change_answers if each else night)(fleet) for each in changes)]
        for target in targets:
            fleet.propose(r.Rollback("c1", fleet.cluster.kept[2 + target].number))
        last = max((1 + at for at, is_change in enumerate(changes[: targets[-1]]) if is_change), default=0)
        assert [leg for leg in legs if is_among(leg, outdated_legs(fleet.state, TERMS))] == legs[:last], targets
        voting = {each.round for each in fleet.cluster.trusted_reviews}
        assert 2 + targets[-1] in voting and (not last or min(voting) >= 2 + last), targets


def test_a_night_between_a_withdrawn_change_and_the_next_change_is_outdated():
    change_answers(fleet := Fleet())
    fleet.propose(r.Rollback("c1", fleet.good.number))
    legs = night(fleet, "unmeasured"), change_answers(fleet)
    assert [is_among(leg, outdated_legs(fleet.state, TERMS)) for leg in legs] == [True, False]


def with_two_more_clusters() -> tuple[Fleet, dict[str, Leg]]:
    """The answers of c1 change after c2 and c3 have trained."""
    fleet, legs = Fleet(), {}
    for _ in range(2):
        fleet.open(), fleet.report_backlog("bob", 8, name := fleet.found())
        legs[name] = fleet.leg("bob", name, 8)
        fleet.publish(name), fleet.close()
    legs["c1"] = night(fleet)
    change_answers(fleet)
    return fleet, legs


@pytest.mark.parametrize(
    ("heirs", "said", "parked"),
    [
        ({"c2": None}, {}, {"c1"}),
        ({"c2": "c1"}, {"other_tasks": ["chat"]}, {"c1"}),
        ({"c2": "c1"}, {"earlier_answers": "train"}, set()),
        ({"c2": "c1", "c3": "c1"}, {"other_tasks": ["chat"], "same_tasks": ["c3"]}, {"c1", "c3"}),
        ({"c3": "c2", "c2": "c1"}, {"other_tasks": ["c2"]}, {"c1"}),
        ({"c3": "c2", "c2": "c1"}, {"same_tasks": ["c2", "c3"]}, {"c1", "c2", "c3"}),
        ({"c1": "c2"}, {"same_tasks": ["c1"]}, {"c1", "c2"}),
        ({"c1": "c2"}, {"other_tasks": ["c1"]}, {"c1"}),
        ({"c1": "c2", "c3": "c2"}, {"same_tasks": ["c1", "c3"]}, {"c1", "c2", "c3"}),
    ],
)
async def test_another_task_that_is_retired_into_one_after_its_change_has_no_old_answers(rebase, heirs, said, parked):
    fleet, legs = with_two_more_clusters()
    fleet.propose(r.NameCluster("c2", "chat"))
    for name, heir in heirs.items():
        fleet.propose(r.Retire(name, "", heir))
    await rebase(fleet, **{"earlier_answers": "leave-out"} | said)
    assert not fleet.state.clusters
    assert {each.cluster for each in fleet.state.left_out if is_among(legs[each.cluster], [each])} == parked


@pytest.mark.parametrize(
    ("said", "why"),
    [
        ({"earlier_answers": None}, r"a night of c1\."),
        ({}, "c2 was retired into c1.*--same-task c2.*--other-task c2"),
        ({"same_tasks": ["c2"], "other_tasks": ["c2"]}, "not to both"),
        ({"other_tasks": ["c1", "c2"]}, "c1 was not retired into"),
        ({"other_tasks": ["chta"]}, "no cluster 'chta'"),
    ],
)
async def test_a_rebase_does_not_guess_whether_a_retired_cluster_did_its_heirs_task(rebase, said, why):
    fleet, _ = with_two_more_clusters()
    fleet.propose(r.Retire("c2", "", "c1"))
    with pytest.raises(UserError, match=why):
        await rebase(fleet, **{"earlier_answers": "leave-out"} | said)
    assert fleet.state.clusters


async def test_a_rebase_also_asks_about_a_changed_cluster_that_was_retired_into_an_unchanged_one(rebase):
    fleet, _ = with_two_more_clusters()
    fleet.propose(r.Retire("c1", "", "c2"))
    with pytest.raises(UserError, match="c1 was retired into c2"):
        await rebase(fleet, earlier_answers="leave-out")


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize(("name", "heir"), [("c1", "c2"), ("c2", "c1")])
def test_a_twins_old_answers_end_with_their_night_though_it_trained_after_the_task(name, heir, is_upgraded):
    def twins_night() -> Leg:
        fleet.open(), fleet.report_backlog("bob", 8, "c2")
        leg = fleet.leg("bob", "c2", 8)
        fleet.publish("c2"), fleet.close()
        head = fleet.state.clusters["c2"].head
        fleet.propose(r.Reviewed(Review("c2", fleet.state.round.number, head.number, head.weights, "released", "")))
        return leg

    (fleet := Fleet()).found()
    old, _, new = twins_night(), change_answers(fleet), twins_night()
    fleet.propose(r.Retire(name, "", heir))
    state = fleet.state
    if is_upgraded:
        fleet.cluster.reviews = [replace(each, opened_in=0) for each in fleet.cluster.reviews]
        state = from_rules_5.convert(state)
    twins = [each for each in outdated_legs(state, TERMS) if each.cluster == "c2"]
    assert [is_among(leg, twins) for leg in (old, new)] == [True, False]
