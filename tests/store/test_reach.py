import asyncio
from unittest.mock import Mock

import pytest

from fleettune.store.context import running
from fleettune.store.reach import StoreReach
from fleettune.wire import calls
from fleettune.wire.refusals import TryAgain


async def test_a_server_without_the_store_ends_the_calls_that_it_holds_and_takes_none_until_it_is_back():
    store = Mock(is_in_reach=True)
    reach = StoreReach(store)

    async def call(seconds: float) -> None:
        async with reach.admit("device", calls.CHECK_IN):
            await asyncio.sleep(seconds)

    async with running(reach.watch()):
        held = asyncio.create_task(call(600))
        await call(0.3)
        assert not held.done()
        store.is_in_reach = False
        for each in (held, call(0)):
            with pytest.raises(TryAgain, match="cannot reach the store"):
                await each
        store.is_in_reach = True
        await call(0)
