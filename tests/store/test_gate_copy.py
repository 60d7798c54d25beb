"""A node crashes while its gate copies a stream's messages and Raft log. What it leaves behind must do no harm."""

import shutil

import pytest

from fleettune.store.positions import raft_path, read_holdings, stream_path
from fleettune.store.server import StoreNode
from tests.support.store import running_trio
from tests.support.store_traffic import traffic_on

LEADER, SOURCE, TARGET = 0, 1, 2


def interrupt_copy(source: StoreNode, target: StoreNode, moment: str) -> None:
    """The target had no log of the blobs. It has the source's messages now, and not yet its log."""
    [group] = [group for group, holding in read_holdings(source.data_folder).items() if holding.stream == "BLOBS"]
    messages, log, scratch = (target.data_folder / at for at in (stream_path("BLOBS"), raft_path(group), "transfer"))
    for folder in (messages, log / "msgs", *log.glob("snapshots")):
        shutil.rmtree(folder)
    shutil.copytree(source.data_folder / stream_path("BLOBS"), messages)
    if moment == "between the renames":
        shutil.copytree(source.data_folder / raft_path(group), scratch / "incoming")
        log.rename(scratch / "replaced")


@pytest.mark.parametrize("moment", ["between the folders", "between the renames"])
@pytest.mark.parametrize("leaders_disk", ["still empty", "found again"])
async def test_half_a_copy_loses_nothing_whether_or_not_it_is_finished(tmp_path, leaders_disk, moment):
    async with running_trio(tmp_path) as trio:
        async with traffic_on(await trio.connect()) as traffic:
            await trio.wait_until_level()
            trio.kill(TARGET)
            await traffic.wait_for_progress()
            trio.kill(LEADER, SOURCE)
            interrupt_copy(trio.nodes[SOURCE], trio.nodes[TARGET], moment)
            if leaders_disk == "still empty":
                trio.swap_disk(LEADER, None)
            trio.start(LEADER, SOURCE, TARGET)
            await traffic.wait_for_progress()
            await trio.wait_until_level()
            await trio.make_leader(TARGET)
        await traffic.check(trio)
