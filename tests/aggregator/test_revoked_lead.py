"""What a revoked device's passes still do to its cluster."""

from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fleettune.aggregator import saved_replica
from fleettune.ledger import records as r
from fleettune.model.adapter import initial_adapter
from fleettune.model.muon import flatten
from fleettune.model.replica import Replica
from tests.support.light import CONFIG
from tests.support.states import Script


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lead is one sum, of its passes and honest ones")
async def test_passes_from_before_a_revocation_move_no_later_version():
    script, night = Script("eve"), saved_replica.Night("c1", 1)
    earlier = Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    earlier.step(np.random.default_rng(0).normal(size=earlier.parameters.shape).astype(np.float32), 64, 1)
    script.write(replace(script.replica_update(script.assign("eve")), lead="lead"))
    script.write(r.Revoke("eve"))

    later = Replica(CONFIG, earlier.published(), 1, earlier.tokens)
    store = Mock(blobs=Mock(get=AsyncMock(return_value=saved_replica.pack_lead(earlier.stride, night))))
    await saved_replica.resume(later, store, script.state.clusters["c1"].head, night)
    assert np.array_equal(later.parameters, flatten(later.published()))  # which is where later versions are drawn
