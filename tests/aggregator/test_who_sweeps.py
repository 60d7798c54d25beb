"""The store is swept and compacted as long as any aggregator can do it."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.aggregator import server
from fleettune.ledger.state import State
from fleettune.store.presence import Member


def roster(**is_cut_off: bool):
    return Mock(serving=lambda: [Member("aggregator", name, "", 1, is_cut_off=cut) for name, cut in is_cut_off.items()])


@pytest.fixture
def second():
    (context := Mock(store=AsyncMock())).name = "b"
    return context


def test_the_first_aggregator_that_is_not_cut_off_sweeps(second):
    assert server._is_first(second, roster(a=True, b=False)) and not server._is_first(second, roster(a=False, b=False))


async def test_others_sweep_and_compact_now_and_then_in_case_the_first_cannot(second, monkeypatch):
    monkeypatch.setattr(server, "SWEEP_EVERY_S", 0)
    for chore in ("sweep", "compact"):
        monkeypatch.setattr(server, chore, AsyncMock(side_effect=InterruptedError(chore)))
    peers = roster(a=False, b=False)
    with pytest.raises(InterruptedError, match="sweep"):
        await asyncio.wait_for(server._keep_sweeping(second, Mock(state=State()), peers), 10)
    with pytest.raises(InterruptedError, match="compact"):
        await asyncio.wait_for(server._keep_compacting(second, Mock(), peers, Mock()), 10)
