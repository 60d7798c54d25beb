"""A split server's legs are charged for the passes that they really send."""

import asyncio
import itertools
from contextlib import suppress

import pytest

from fleettune.model.codec import Codec, encoded_size
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.hardware import LLAMA_1B
from fleettune.split.pool import SlotPool
from fleettune.split.settings import Settings
from fleettune.split.slot import SILENT_S, Slot
from fleettune.split.uploads import Uploads
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Crowded

LARGEST = 1536
SPLIT_SERVERS = 32


def size_of(positions: int, codec: Codec = Codec.INT4) -> int:
    return encoded_size((positions, LLAMA_1B.width), codec)


def filled(*positions: int) -> SlotPool:
    """One of the split servers of a machine with 256 GB. Its legs take turns to send passes of those sizes."""
    pool = SlotPool(LLAMA_1B, Recipe(), Settings(budget_mb=256_000 // SPLIT_SERVERS), LARGEST)
    with suppress(Crowded):
        for number, each in enumerate(itertools.cycle(positions)):
            slot = pool.admit(pb.Ticket(device=f"d{number}", leg=number))
            for _ in range(2):
                pool.charge(slot, size_of(each))
    return pool


async def test_a_machine_of_256_gb_holds_over_20000_legs_whose_passes_fit_their_deadlines():
    pool = filled(640, 160)
    assert SPLIT_SERVERS * len(pool.slots) > 20_000 > 4 * SPLIT_SERVERS * pool.uploads.most


async def test_legs_whose_passes_all_grow_are_refused_before_they_exceed_the_budget():
    pool, grown = filled(80), 0
    with pytest.raises(Crowded, match="so large a pass"):
        for slot in pool.slots.values():
            pool.charge(slot, size_of(LARGEST, Codec.INT8))
            grown += 1
    assert grown and pool.used_bytes + pool.uploads.most * size_of(LARGEST, Codec.INT8) < pool.budget_bytes
    pool.charge(slot, size_of(80))


async def test_legs_that_end_give_back_all_that_they_were_charged():
    pool, empty = filled(640, 160), filled(1)
    for each in pool, empty:
        for slot in [*each.slots.values()]:
            each.release(slot, "closed")
    assert (pool.used_bytes, pool.capacity) == (empty.used_bytes, pool.uploads.most)


async def upload(uploads: Uploads, slot: Slot, reading: list[Slot]) -> asyncio.Task:
    """Begins an upload that never ends."""

    async def read() -> None:
        async with uploads.turn(slot):
            reading.append(slot)
            await asyncio.Future()

    task = asyncio.create_task(read())
    await settle()
    return task


async def settle() -> None:
    for _ in range(5):
        await asyncio.sleep(0)


async def test_a_leg_has_one_turn_to_upload_however_many_calls_it_makes():
    uploads, (greedy, second, third), reading = Uploads(2), [Slot(pb.Ticket()) for _ in range(3)], []
    tasks = [await upload(uploads, slot, reading) for slot in (greedy, greedy, second, third)]
    for task, read in zip(tasks, ([greedy, greedy, second], [greedy, greedy, second, third]), strict=False):
        task.cancel()
        await settle()
        assert reading == read
    for task in tasks:
        task.cancel()


async def test_legs_that_hoard_the_turns_to_upload_lose_their_slots_and_their_turns(monkeypatch):
    monkeypatch.setattr(Slot, "is_unlisted", lambda *_: False)
    pool, reading = filled(80), []
    for slot in [*pool.slots.values()][pool.uploads.most + 1 :]:
        pool.release(slot, "closed")
    *hoarders, honest = pool.slots.values()
    tasks = [await upload(pool.uploads, slot, reading) for slot in (*hoarders, honest)]
    assert reading == hoarders
    honest.moved_at += 20 * SILENT_S
    pool.tidy(honest.moved_at, 0.0)
    await settle()
    assert [*pool.slots.values()] == reading[-1:] == [honest]
    for task in tasks:
        task.cancel()
