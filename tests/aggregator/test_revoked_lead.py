"""What a revoked device's published passes still do to its cluster, and how to be rid of them."""

import numpy as np

from fleettune.ledger import records as r
from tests.aggregator.test_owner import Bench, next_night


async def loaded(bench: Bench) -> np.ndarray:
    """The weights and their lead, from which a new owner makes all later versions."""
    held = await bench.founded(await bench.new_owner()._load())
    return np.array([held.parameters, held.lead])


async def test_a_revocation_keeps_published_passes_and_a_rollback_leaves_none_of_them_in_the_lead():
    await (bench := Bench()).trained_draft()
    next_night(bench)
    kept, before = bench.cluster.head, await loaded(bench)
    await bench.trained_draft()
    trained = await loaded(bench)
    assert not np.array_equal(trained[1], before[1])
    bench.script.write(r.Revoke("ann"))
    assert np.array_equal(await loaded(bench), trained)
    bench.script.write(r.Rollback("c1", kept.number))
    assert np.array_equal(await loaded(bench), before)
