"""`fleettune task --from`, beside other clusters."""

from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger import rules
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
    monkeypatch.setattr(tasks, "_mean_of", lambda *_: (MEAN_D, 20))
    return Ledger()


async def test_weights_that_were_stored_under_another_clusters_name_are_not_released(ledger, monkeypatch):
    async def upload_while_another_is_founded(*_):
        assert await ledger.propose(r.Declare(ledger.state.grouping, "vans", FAR, None)) is None
        return UPLOADED

    monkeypatch.setattr(tasks, "_upload", upload_while_another_is_founded)
    with pytest.raises(UserError, match="run the command again"):
        await tasks.declare(Mock(), Mock(), ledger, "scales", Path(), Path())
    assert list(ledger.state.clusters) == ["c1"]


@pytest.mark.parametrize(
    ("centres", "retired"),
    [([[NEAR], [FAR]], ["c1"]), ([[NEAR], [NEAR]], []), ([[FAR, NEAR]], [])],
    ids=["its own", "one of two twins", "another task's, which has taken in such devices"],
)
async def test_only_a_cluster_that_surely_does_the_task_is_retired(ledger, monkeypatch, centres, retired):
    await ledger.propose(r.Regroup(0, {}, [r.NewCluster(own[0], None) for own in centres], ""))
    for cluster, own in zip(ledger.state.clusters.values(), centres, strict=True):
        cluster.centres = own
    monkeypatch.setattr(tasks, "_upload", AsyncMock(return_value=UPLOADED))
    await tasks.declare(Mock(), Mock(), ledger, "scales", Path(), Path())
    assert [name for name, cluster in ledger.state.clusters.items() if cluster.ended] == retired
