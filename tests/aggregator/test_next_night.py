"""An owner keeps its replica for the next night, unless it holds anything that the cluster's head should not get."""

from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.aggregator import owner
from fleettune.ledger import lineage
from fleettune.ledger import records as r
from fleettune.model.adapter import initial_adapter
from fleettune.model.recipe import Recipe
from tests.support.light import CONFIG
from tests.support.states import Script

EVENTS = {
    "nothing": lambda script, draft: None,
    "another cluster's revocation": lambda script, draft: script.write(r.Revoke("other")),
    "a revocation": lambda script, draft: script.write(r.Revoke("own")),
    "a hold": lambda script, draft: lineage.begin(script.state, "c1", script.state.clusters["c1"].head, "held"),
    "a rollback": lambda script, draft: script.write(r.Rollback("c1", script.state.clusters["c1"].head.number)),
    "a step that was not published": lambda script, draft: draft.replica.step(draft.replica.parameters, 10, 1),
    "a step that is under way": lambda script, draft: draft.stepper._unstored.setdefault(Mock(), []),
}


@pytest.mark.parametrize("event", EVENTS)
async def test_the_replica_is_kept_only_while_it_is_what_was_published(monkeypatch, event):
    monkeypatch.setattr(owner, "read_version", AsyncMock(return_value=initial_adapter(CONFIG, 4)))
    script, context = Script("own", "other"), Mock(recipe=Recipe(), base=Mock(config=CONFIG))
    script.report_backlog("other", 8, "c2")
    script.hand_in(script.assign("own"), 1.0)
    script.publish("c1", 2.0)
    script.write(r.CloseRound(1, "done"))
    keeper = owner.Owner(context, Mock(state=script.state), Mock(), Mock(), Mock(), "c1", 0)
    earlier = await keeper._load()
    EVENTS[event](script, earlier)
    later = await keeper._load()
    assert (later.replica is earlier.replica) == (event in ("nothing", "another cluster's revocation"))
    assert later.replica.tokens == script.state.clusters["c1"].head.tokens
