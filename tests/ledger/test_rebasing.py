from copy import deepcopy

import pytest

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.clusters import declare
from fleettune.ledger.rebasing import rebase
from fleettune.ledger.state import Cluster, Device, Round, State, Taught, Version
from fleettune.wire.refusals import Reason
from tests.support.states import Script


def test_the_model_changes_only_between_rounds_and_lets_nobody_back_in():
    devices = {"van": Device(position=9, highest_version=7, cluster="c1"), "thief": Device(revoked=True)}
    state = State(round=Round(3, open=True), terms=r.Terms("old", 8), devices=devices)
    state.clusters["c1"], record = Cluster(Version(7, 1)), r.Rebase(r.Terms("new", 8), from_round=1)
    assert rebase(state, record) == "round 3 is open"
    assert state.terms.model == "old" and state.devices["van"].position == 9
    state.round.open = False
    assert rebase(state, record) is None
    assert (state.terms, state.clusters, state.round.number) == (record.terms, {}, 3)
    assert state.devices == {"van": Device(highest_version=7), "thief": Device(revoked=True)}


def test_the_model_does_not_change_while_an_acknowledged_update_is_in_no_version():
    script = Script("van")
    script.write(script.replica_update(leg := script.assign("van")))
    script.write(r.CloseRound(1, ""))
    assert script.write(script.update(leg)).carried
    assert "carried into round 2" in (rebase(script.state, r.Rebase(r.Terms("new", 8))) or "")


def test_only_a_higher_rank_or_another_cut_keeps_the_clusters():
    def keeps_them(terms: r.Terms) -> bool:
        state = State(terms=r.Terms("old", 8), clusters={"c1": Cluster(Version(7, 1))})
        assert rebase(state, r.Rebase(terms)) is None and state.terms == terms
        return "c1" in state.clusters

    others = r.Terms("old", 4), r.Terms("new", 16), r.Terms("old", 4, cut=2), r.Terms("old", 16, epsilon=4.0)
    assert all(map(keeps_them, [r.Terms("old", 16), r.Terms("old", 8, cut=2), r.Terms("old", 16, cut=2)]))
    assert not any(map(keeps_them, others))


@pytest.mark.parametrize("is_handed_in", [False, True])
def test_no_update_of_the_old_cut_is_merged_at_the_new_one(is_handed_in):
    script = Script("van")
    script.state.terms = r.Terms("old", 8)
    script.write(script.replica_update(leg := script.assign("van")))
    script.write(r.CloseRound(1, ""))
    if is_handed_in:
        script.write(script.update(leg))
        assert "carried into round 2" in rebase(script.state, r.Rebase(r.Terms("old", 8, cut=2)))
    else:
        assert rebase(script.state, r.Rebase(r.Terms("old", 8, cut=2))) is None
        assert script.write(script.update(leg)).reason == Reason.LEG_VOID


@pytest.mark.parametrize("epsilon", [None, 4.0])
def test_the_examples_of_a_cut_off_leg_are_new_after_a_rebase_unless_privacy_has_spent_them(epsilon):
    van = Device(position=9, taught=Taught(leg=5, cluster="c1", stored=4, unsaved=4))
    state = State(terms=r.Terms("old", 8, epsilon=epsilon), devices={"van": van}, round=Round(3))
    new = r.Terms("new", 8, epsilon=epsilon)
    if epsilon:
        assert "only once" in rebase(state, r.Rebase(new, from_round=1))
    assert rebase(state, r.Rebase(new)) is None
    assert (state.devices["van"].position, state.devices["van"].taught.unsaved) == (9, 4 if epsilon else 0)


def test_no_clusters_id_is_given_again_after_a_rebase_or_a_restore():
    def found(state: State, *before: r.AnyRecord) -> str:
        for record in before:
            assert rules.apply(state, state.sequence + 1, 0.0, r.Envelope(record, 0, None)) is None
        assert declare(state, r.Declare(state.grouping, f"task-{len(given)}", b"centre", None)) is None
        return [*state.clusters][-1]

    given, state = [], State(terms=r.Terms("old", 8))
    given.append(found(state))
    backup = deepcopy(state)
    given.append(found(state))
    given.append(found(state, r.Rebase(r.Terms("new", 8))))
    given += [found(deepcopy(backup), r.Restored(epoch, store="first")) for epoch in (1, 2)]
    assert given == ["c1", "c2", "c3", "c1002", "c2002"]
