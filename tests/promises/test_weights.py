"""A fault may delay a merge, but must not change what its updates count for."""

import asyncio

import pytest

from fleettune.ledger import records
from fleettune.wire import fleet_pb2 as pb
from tests.support.light import check_in, fingerprint_of
from tests.support.rig import running_rig

NAMES = [f"d{number}" for number in range(20)]
UNHURRIED = pb.Pace(flops_per_s=2e10, round_trip_s=1.0, bytes_per_s=1e7)
"""So that one server takes them all at once."""


@pytest.mark.parametrize("fault", ["the owner is killed", "the round closes first"])
async def test_legs_that_ran_at_once_are_averaged_and_not_summed(tmp_path, fault):
    async with running_rig(tmp_path) as rig:
        await rig.open_round(["absent", *NAMES])
        await rig.create_cluster()
        alike = {"total": 10**5, "pace": UNHURRIED, "fingerprint": fingerprint_of(0)}  # or noise may part them
        legs = [await rig.light(name).get_ticket(check_in(**alike)) for name in NAMES]
        assert len({leg.ticket.cluster for leg in legs}) == 1
        receipts = await asyncio.gather(*(leg.train() for leg in legs))
        if fault == "the round closes first":
            await rig.ledger.propose(records.CloseRound(1, "by hand"))
        for leg, receipt in zip(legs, receipts, strict=True):
            if fault == "the owner is killed" and leg is legs[-2]:
                rig.servers["aggregator-1"].kill()
                rig.servers["aggregator-1"].wanted.set()
            await leg.hand_in(leg.update(receipt))
        if fault == "the round closes first":
            await rig.open_round([])

        weights = {}
        async for entry in rig.store.log.follow(0):
            if isinstance(version := records.decode(entry.data).record, records.Publish):
                weights |= version.updates
            if all(leg.ticket.leg in weights for leg in legs):
                break
        assert max(weights[leg.ticket.leg] for leg in legs) < 2 / len(legs)
