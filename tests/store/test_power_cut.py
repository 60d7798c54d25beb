"""A power cut loses what was not synced, which killing a process does not."""

import asyncio

import pytest

from fleettune.store.blocks import oldest_first
from fleettune.store.positions import messages_folder
from tests.store.test_holes import fill, stop, wait_until_up
from tests.support.store import NODES, Trio, running_trio


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only an unsynced tombstone says where the stream of blobs ends."
)
async def test_the_store_starts_after_a_power_cut_just_after_its_newest_blobs_were_deleted(tmp_path, capfd):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio, 12)
        stop(trio, *NODES)
        trio.start(*NODES)
        await wait_until_up(trio)
        store = await trio.connect()
        for key in list(blobs)[9:]:
            await store.blobs.delete(key)
            del blobs[key]
        await cut_the_power_once_the_newest_file_is_gone(trio)

        capfd.readouterr()
        trio.start(*NODES)
        connecting, said = asyncio.create_task(trio.connect()), ""
        try:
            async with asyncio.timeout(120):
                while not (await asyncio.wait([connecting], timeout=0.2))[0]:
                    said += capfd.readouterr().err
                    assert "more than one disk is damaged" not in said
        finally:
            connecting.cancel()
        assert {key: await connecting.result().blobs.get(key) for key in blobs} == blobs


async def cut_the_power_once_the_newest_file_is_gone(trio: Trio) -> None:
    """NATS has then begun a third file with a tombstone, and has not synced it."""
    folders = [messages_folder(node.data_folder, "BLOBS") for node in trio.nodes]
    async with asyncio.timeout(60):
        while any([path.name for path in oldest_first(folder)] != ["1.blk", "3.blk"] for folder in folders):
            await asyncio.sleep(0.1)
    trio.kill(*NODES)
    for folder in folders:
        (folder / "3.blk").write_bytes(b"")
