"""`fleettune task --from`, beside other clusters."""

from copy import deepcopy
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.records import AnswerSet
from fleettune.ledger.state import State
from fleettune.ops.operator import tasks
from fleettune.wire import fingerprint as wire

MEAN_D = np.full(wire.WIDTH, 0.1, np.float32)
NEAR, FAR = wire.encode_centre(MEAN_D), wire.encode_centre(-MEAN_D)
UPLOADED = r.Start("version-c1.0.weights", 32, []), 0.0


class Ledger:
    def __init__(self) -> None:
        self.state = State()

    async def propose(self, record: r.AnyRecord) -> rules.Verdict:
        return rules.apply(self.state, self.state.sequence + 1, 0.0, r.Envelope(record, 0, 0.0))


@pytest.fixture
def ledger(monkeypatch) -> Ledger:
    monkeypatch.setattr(tasks.versions, "base_of", Mock())
    monkeypatch.setattr(tasks, "_sample_of", lambda *_: tasks.Sample(MEAN_D, 20, AnswerSet("any")))
    return Ledger()


async def test_weights_that_were_stored_under_another_clusters_name_are_not_released(ledger, monkeypatch):
    async def upload_while_another_is_founded(*_):
        assert await ledger.propose(r.Declare(ledger.state.grouping, "vans", FAR, None)) is None
        return UPLOADED

    monkeypatch.setattr(tasks, "_upload", upload_while_another_is_founded)
    with pytest.raises(UserError, match="run the command again"):
        await tasks.declare(Mock(ignore_fields=()), Mock(), ledger, "scales", Path(), Path())
    assert list(ledger.state.clusters) == ["c1"]


@pytest.mark.parametrize(
    "centres",
    [[[NEAR], [FAR]], [[NEAR], [NEAR]], [[FAR, NEAR]]],
    ids=["its own, or a lone twin", "one of two twins", "another task's, which has taken in such devices"],
)
@pytest.mark.parametrize("is_replaced", [True, False])
async def test_the_operator_says_what_becomes_of_a_cluster_that_looks_alike(ledger, monkeypatch, centres, is_replaced):
    await ledger.propose(r.Regroup(0, {}, [r.NewCluster(own[0], None, own[1:]) for own in centres], ""))
    monkeypatch.setattr(tasks, "_upload", AsyncMock(return_value=UPLOADED))
    alike = [name for name, own in ledger.state.centres.items() if NEAR in own]
    for name in alike:
        before = deepcopy(ledger.state)
        with pytest.raises(UserError, match=f"`fleettune retire {name}`.*`fleettune name {name} NAME`"):
            await tasks.declare(Mock(ignore_fields=()), Mock(), ledger, "scales", Path(), Path())
        assert ledger.state == before
        await (tasks.retire(ledger, name) if is_replaced else ledger.propose(r.NameCluster(name, f"like-{name}")))

    sequence = ledger.state.sequence
    await tasks.declare(Mock(ignore_fields=()), Mock(), ledger, "scales", Path(), Path())
    assert ledger.state.sequence == sequence + 1, "a kill could fall between two records"
    assert [name for name, cluster in ledger.state.clusters.items() if cluster.ended] == (alike if is_replaced else [])


async def test_a_retired_task_is_not_declared_onto_the_cluster_that_took_in_its_devices(ledger):
    await ledger.propose(r.Regroup(0, {}, [r.NewCluster(NEAR, None), r.NewCluster(FAR, None)], ""))
    assert await tasks.retire(ledger, "c1", into="c2") == "c2"
    await tasks.declare(Mock(ignore_fields=()), Mock(), ledger, "scales", Path())
    assert ledger.state.centres == {"c2": [FAR], "c3": [NEAR]} and ledger.state.title("c3") == "scales"
