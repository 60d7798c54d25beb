"""`fleettune task --from`, while the ledger goes on."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.state import State
from fleettune.ops.operator import tasks
from fleettune.wire import fingerprint as wire


async def test_weights_that_were_stored_under_another_clusters_name_are_not_released(monkeypatch):
    state, mean_D = State(), np.ones(wire.WIDTH, np.float32)

    async def propose(record):
        return rules.apply(state, state.sequence + 1, 0.0, r.Envelope(record, 0, 0.0))

    async def upload_while_another_is_founded(*arguments):
        assert await propose(r.Declare(state.grouping, "vans", wire.encode_centre(-mean_D), None)) is None
        return r.Start(f"version-{arguments[-1]}.0.weights", 32, []), 0.0

    monkeypatch.setattr(tasks.versions, "base_of", Mock())
    monkeypatch.setattr(tasks, "_mean_of", lambda *_: (mean_D, 20))
    monkeypatch.setattr(tasks, "_upload", upload_while_another_is_founded)
    with pytest.raises(UserError, match="run the command again"):
        await tasks.declare(Mock(), Mock(), SimpleNamespace(state=state, propose=propose), "scales", Path(), Path())
    assert list(state.clusters) == ["c1"]
