"""Messages of any size on the bus."""

import asyncio
import os

import pytest

from fleettune.store.bus import LARGEST_BYTES
from tests.support.store import running_trio


async def test_a_message_larger_than_nats_takes_arrives_whole_and_in_order_and_an_absurd_one_is_refused(tmp_path):
    async with running_trio(tmp_path) as trio:
        sender, listener, heard = await trio.connect(), await trio.connect(), asyncio.Queue()
        await listener.bus.subscribe("news", heard.put_nowait)
        async with asyncio.timeout(60):
            while heard.empty():
                await sender.bus.publish("news", b"is anyone there?")
                await asyncio.sleep(0.2)
            messages = [os.urandom((20 << 20) + 1), b"", os.urandom(8 << 20), b"last"]
            await asyncio.gather(*(sender.bus.publish("news", each) for each in messages))
            while (first := await heard.get()) == b"is anyone there?":
                pass
            assert [first, *[await heard.get() for _ in messages[1:]]] == messages
        with pytest.raises(ValueError, match="the bus carries"):
            await sender.bus.publish("news", bytes(LARGEST_BYTES + 1))
