"""A power cut loses what was not synced, which killing a process does not. `benchmarks.store.power_cuts` makes real
ones."""

import asyncio
import shutil
from contextlib import aclosing

import pytest

from fleettune.store.entries import Stored
from fleettune.store.segments import MARKS_FILE, Segments, files_in
from fleettune.store.server import StoreNode
from tests.support.slow_disks import needs_slow_disks
from tests.support.store import NODES, running_trio
from tests.support.store_disks import asides, assert_every_node_holds, change, fill, rewrite_disk


def tear_a_write(node: StoreNode, tail: str) -> None:
    """The node was writing one more entry."""
    segments = Segments(node.data_folder)
    segments.copy_marks()
    marks = (node.data_folder / MARKS_FILE).read_bytes()
    segments.write([Stored(segments.marks.last + 1, 0.0, "torn", b"x" * 9000)])
    (node.data_folder / MARKS_FILE).write_bytes(marks)  # they are copied only once the write is synced
    change(
        files_in(node.data_folder)[-1],
        lambda data: {"cut": data[:25], "zeros": data[:4096] + bytes(5000)}.get(tail, b""),
    )


@needs_slow_disks
async def test_nothing_is_confirmed_or_read_before_two_disks_have_synced_it(tmp_path):
    async with running_trio(tmp_path, slowable=True) as trio:
        await trio.make_leader(0)
        store, reader = await trio.connect(), await trio.connect(only=0)
        await trio.wait_until_level()
        for index in (1, 2):
            trio.slow_disk(index, 8)
        async with aclosing(reader.log.follow(0)) as entries:
            calls = [asyncio.create_task(store.log.append(b"entry")), asyncio.ensure_future(anext(entries))]
            done, _ = await asyncio.wait(calls, timeout=3)
            assert not done
            assert (await asyncio.gather(*calls))[1].data == b"entry"


@pytest.mark.parametrize("third", ["likewise", "empty", "far behind"])
async def test_the_store_starts_after_a_power_cut_just_after_a_trim(tmp_path, capfd, third):
    """Each disk has a torn write, and on one the deleted files are back."""
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 2)
        trio.pause(2)
        old = trio.copy_disk(2, tmp_path / "old")
        trio.resume(2)
        entries += await fill(trio, 9)
        shutil.copytree(trio.nodes[0].data_folder, tmp_path / "untrimmed")
        await (await trio.connect()).log.trim(9)
        trio.kill(*NODES)
        shutil.copytree(tmp_path / "untrimmed", trio.nodes[0].data_folder, dirs_exist_ok=True)
        for node, tail in zip(trio.nodes, ("cut", "zeros", "nothing"), strict=True):
            tear_a_write(node, tail)
        if third != "likewise":
            trio.swap_disk(2, old if third == "far behind" else None)

        trio.start(*NODES)
        await trio.wait_until_level()
        for index in NODES:
            async with aclosing((alone := await trio.connect(only=index)).log.follow(9)) as following:
                assert [(await anext(following)).data for _ in range(2)] == entries[9:]
            assert (await alone.log.extent())[:2] == (10, 11)
        assert "damaged" not in capfd.readouterr().err and asides(trio) == [0, 0, 0]


async def test_a_catch_up_that_a_power_cut_tears_is_no_damage_even_beside_an_empty_disk(tmp_path, capfd):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 12)
        trio.kill(*NODES)
        rewrite_disk(trio.nodes[0], slice(5))
        tear_a_write(trio.nodes[0], "zeros")
        trio.swap_disk(1, None)
        trio.start(*NODES)
        await assert_every_node_holds(trio, entries)
        assert "damaged" not in capfd.readouterr().err and asides(trio) == [0, 0, 0]
