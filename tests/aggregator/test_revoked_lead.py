"""What a revoked device's passes still do to its cluster."""

import numpy as np
import pytest

from fleettune.ledger import records as r
from fleettune.model.muon import flatten
from tests.aggregator.test_owner import Bench


async def draft_after_revoking_ann():
    await (bench := Bench()).trained_draft()
    bench.script.write(r.Revoke("ann"))
    return await bench.new_owner()._load()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lead is one sum, of its passes and honest ones")
async def test_passes_from_before_a_revocation_move_no_later_version():
    later = (await draft_after_revoking_ann()).replica
    assert np.array_equal(later.parameters, flatten(later.published()))  # which is where later versions are drawn
