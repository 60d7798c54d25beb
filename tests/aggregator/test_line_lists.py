"""Aggregators keep each device's list in a bounded room, and give back exactly the changes that were finished."""

import asyncio
import os

import pytest

from fleettune.aggregator import line_lists
from fleettune.aggregator.sweep import sweep
from fleettune.ledger import records
from fleettune.ledger.recovery import do_without, needed_blobs
from fleettune.ledger.state import Lines
from fleettune.store.labels import LINES
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PAGE_BYTES
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.servers import running_servers


class Lists:
    def __init__(self, servers) -> None:
        self.store, self.ledger = servers.store, servers.ledger
        self.service = line_lists.ListService(self.store, self.ledger)

    def request(self, page: bytes, **given) -> pb.StoreListRequest:
        fields = {"after": self.ledger.state.devices["a"].lines.number, "is_first": True, "is_last": True}
        return pb.StoreListRequest(page=page, **fields | given)

    async def add(self, page: bytes, **given) -> int:
        return (await self.service.store("a", self.request(page, **given))).number

    async def pages(self, name: str = "a") -> list[bytes]:
        count = (await self.service.fetch(name, pb.FetchListRequest())).blobs
        replies = [await self.service.fetch(name, pb.FetchListRequest(blob=blob)) for blob in range(count)]
        return [page for reply in replies for page in reply.pages.pages]

    async def blobs_after_a_sweep(self) -> list[str]:
        await sweep(self.store, self.ledger.latest)
        return await self.store.blobs.keys(LINES)


@pytest.fixture
async def lists(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.ledger.propose(records.Enroll(["a", "b"]))
        yield Lists(servers)


async def test_pages_come_back_in_their_order_from_a_few_blobs_and_only_to_their_device(lists):
    pages = [os.urandom(2000) for _ in range(40)]
    for page in pages:
        assert await lists.add(page)
    assert (await lists.pages(), await lists.pages("b")) == (pages, [])
    await lists.ledger.propose(records.OpenRound(1, 100))
    assert set(await lists.blobs_after_a_sweep()) == needed_blobs(lists.ledger.state)
    assert len(needed_blobs(lists.ledger.state)) <= 5


async def test_a_whole_list_replaces_the_old_one_only_with_its_last_page(lists):
    await lists.add(b"old")
    await lists.add(b"new", is_whole=True, is_last=False)
    await lists.blobs_after_a_sweep()
    assert await lists.pages() == [b"old"]
    await lists.add(b"end", is_whole=True, is_first=False)
    assert await lists.pages() == [b"new", b"end"]


async def test_devices_that_store_pages_together_each_get_their_own_list_back(lists):
    names = [f"d{number}" for number in range(40)]
    await lists.ledger.propose(records.Enroll(names))

    async def add_two(name: str) -> list[bytes]:
        after = 0
        for page in b"the same for all", name.encode() * 8:
            after = (await lists.service.store(name, lists.request(page, after=after))).number
        return await lists.pages(name)

    stored = await asyncio.gather(*map(add_two, names))
    assert stored == [[b"the same for all", name.encode() * 8] for name in names]
    await sweep(lists.store, lists.ledger.latest, but=LINES)
    assert len(await lists.store.blobs.keys(LINES)) == 41


async def test_a_page_that_is_sent_again_is_stored_once(lists):
    request = lists.request(b"page")
    first, again = [await lists.service.store("a", request) for _ in range(2)]
    assert first.number and first == again and await lists.pages() == [b"page"]


@pytest.mark.parametrize("stale", [{"after": 0}, {"position": 5}, {"era": 7}], ids=str)
async def test_a_disk_that_does_not_know_all_that_the_ledger_has_cannot_change_the_list(lists, stale):
    await lists.add(b"page")
    assert not await lists.add(b"stale", is_whole=True, **stale)
    assert await lists.pages() == [b"page"]


async def test_a_device_cannot_pass_its_room_or_fill_the_ledger(lists, monkeypatch):
    with pytest.raises(Refused, match="a page of a list"):
        await lists.add(bytes(PAGE_BYTES + 1))
    monkeypatch.setattr(line_lists, "MOST_LIST_BYTES", 3 * PAGE_BYTES)
    await lists.add(os.urandom(PAGE_BYTES)), await lists.add(os.urandom(PAGE_BYTES))
    with pytest.raises(Refused, match="a list has at most"):
        await lists.add(os.urandom(PAGE_BYTES))
    monkeypatch.setattr(line_lists, "PAGE_EVERY_S", 3600)
    with pytest.raises(TryAgain, match="too often"):
        for _ in range(line_lists.PAGES_AT_ONCE + 1):
            await lists.add(os.urandom(8))


async def test_a_list_that_has_lost_a_blob_is_dropped_whole(lists):
    await lists.add(os.urandom(5000)), await lists.add(b"later")
    state = lists.ledger.state
    do_without(state, {state.devices["a"].lines.blobs[0].key})
    assert state.devices["a"].lines == Lines()
