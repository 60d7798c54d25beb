from copy import deepcopy

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.clusters import declare
from fleettune.ledger.rebasing import rebase
from fleettune.ledger.state import Cluster, Device, Round, State, Version
from tests.support.states import Script


def test_the_model_changes_only_between_rounds_and_lets_nobody_back_in():
    devices = {"van": Device(position=9, highest_version=7, cluster="c1"), "thief": Device(revoked=True)}
    state = State(round=Round(3, open=True), terms=r.Terms("old", 8), devices=devices)
    state.clusters["c1"], record = Cluster(Version(7, 1)), r.Rebase(r.Terms("new", 8))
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


def test_only_a_rise_of_the_rank_with_no_other_change_keeps_the_clusters():
    def keeps_them(terms: r.Terms) -> bool:
        state = State(terms=r.Terms("old", 8), clusters={"c1": Cluster(Version(7, 1))})
        assert rebase(state, r.Rebase(terms)) is None and state.terms == terms
        return "c1" in state.clusters

    others = r.Terms("old", 4), r.Terms("new", 16), r.Terms("old", 16, cut=2), r.Terms("old", 16, epsilon=4.0)
    assert keeps_them(r.Terms("old", 16)) and not any(map(keeps_them, others))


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
