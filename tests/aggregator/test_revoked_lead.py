"""What a revoked device's passes still do to its cluster."""

import numpy as np
import pytest

from fleettune.ledger import records as r
from tests.aggregator.test_owner import Bench


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lead is one sum, of its passes and honest ones")
async def test_passes_from_before_a_revocation_move_no_later_version():
    await (bench := Bench()).trained_draft()
    bench.script.write(r.Revoke("ann"))
    later = await bench.founded(await bench.new_owner()._load())
    assert np.array_equal(later.parameters, later.parameters - later.lead)  # which is where later versions are drawn
