"""A fault may delay a merge, but must not change what its updates count for."""

import asyncio

import numpy as np
import pytest

from fleettune.ledger import records
from fleettune.model.adapter import unpack
from fleettune.wire.tensors import update_codec
from tests.support.light import CONFIG, check_in, fingerprint_of
from tests.support.rig import running_rig

NAMES = [f"d{number}" for number in range(20)]


@pytest.mark.parametrize("fault", ["the owner is killed", "the round closes first"])
async def test_an_update_counts_for_the_root_of_its_examples(tmp_path, fault):
    async with running_rig(tmp_path) as rig:
        await rig.open_round(["absent", *NAMES])
        await rig.create_cluster()
        alike = {"total": 10**5, "fingerprint": fingerprint_of(0)}  # or noise may part them

        async def train(name):
            leg = await rig.light(name).get_ticket(check_in(**alike))
            return leg, await leg.train()

        legs, receipts = zip(*await asyncio.gather(*map(train, NAMES)), strict=True)
        assert len({leg.ticket.cluster for leg in legs}) == 1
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
        for leg, receipt in zip(legs, receipts, strict=True):
            pull = weights[leg.ticket.leg] * size_of(leg.update(receipt).factors, leg.ticket)
            assert pull == pytest.approx(leg.ticket.weight * leg.examples**0.5, rel=1e-3)


def size_of(factors, ticket):
    change = unpack(factors, CONFIG, range(ticket.cut), 2 * ticket.rank, update_codec(ticket.codec))
    return np.sqrt(sum(np.sum((b_RO.T @ a_RI) ** 2) for a_RI, b_RO in change.values()))
