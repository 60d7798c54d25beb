"""The device's program against real servers."""

import asyncio
import shutil
import time

import pytest

from fleettune.device.training import leg
from fleettune.ledger.records import CloseRound
from fleettune.wire import calls
from fleettune.wire.refusals import TryAgain
from tests.support.nights import Meddler, history, night
from tests.support.servers import running_servers, sums


@pytest.mark.quick
async def test_every_example_is_merged_once_and_the_round_closes(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        sizes = {"a": 150, "b": 70, "c": 0}
        await servers.open_round([*sizes, "tiny"])
        devices = [servers.device(name, sums(size)) for name, size in sizes.items()]
        await asyncio.gather(*map(night, [*devices, servers.device("tiny", sums(9), memory_bytes=1000)]))
        state = servers.ledger.state
        await servers.until(lambda: state.settled)

        assert state.round.why_closed == "2 of 4 devices are done, and 2 cannot train"
        assert {name: state.devices[name].position for name in sizes} == sizes
        assert sum(cluster.trained for cluster in state.clusters.values()) == 220
        assert [line["reason"] for line in history(servers, "tiny", "refused")] == ["too_small"]

        async def halves() -> list[str]:
            return [key for key in await servers.store.blobs.keys() if key.startswith("half")]

        async with asyncio.timeout(60):
            while await halves():
                await asyncio.sleep(0.5)


async def test_losing_every_reply_once_changes_nothing(tmp_path):
    lost: set[tuple] = set()

    def lose_once(call, reply):
        stamp = getattr(reply, "stamp", None)
        key = call.name, stamp and (stamp.leg, stamp.step)
        if key not in lost and call is not calls.CHECK_IN:
            lost.add(key)
            raise TryAgain("lost")
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        await night(servers.device("a", sums(5 * servers.recipe.batch), Meddler(servers.link("a"), lose_once)))

        assert {name for name, _ in lost} == {"Hello", "StoreList", "Open", "Forward", "Backward", "Close", "HandIn"}
        assert not history(servers, "a", "abandoned", "refused")
        sent = history(servers, "a", "sent")
        assert sum(line["examples"] for line in sent) == 5 * servers.recipe.batch
        assert sum(line["steps"] for line in sent) == sum(name == "Backward" for name, _ in lost)


async def test_a_reply_that_is_lost_after_a_long_wait_is_asked_for_again(tmp_path, monkeypatch):
    monkeypatch.setattr(leg, "RETRY_S", 1.0)
    closes = []

    def lose_the_first_close(call, reply):
        if call is calls.CLOSE:
            closes.append(reply)
            if len(closes) == 1:
                time.sleep(leg.RETRY_S)
                raise TryAgain("lost")
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        await night(servers.device("a", sums(servers.recipe.batch), Meddler(servers.link("a"), lose_the_first_close)))

        assert len(closes) == 2 and closes[0] == closes[1] and len(history(servers, "a", "trained")) == 1


async def test_a_gradient_under_another_stamp_is_refused_and_the_examples_are_trained_again(tmp_path):
    forged = []

    def restamp(call, reply):
        if call is calls.BACKWARD and not forged:
            forged.append(reply.stamp.leg)
            reply.stamp.version += 1
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        await night(servers.device("a", sums(16), Meddler(servers.link("a"), restamp)))

        assert [(line["reason"], line["leg"]) for line in history(servers, "a", "refused")] == [
            ("stale_stamp", *forged)
        ]
        assert history(servers, "a", "trained")[0]["applied"] == []
        assert sum(line["examples"] for line in history(servers, "a", "sent")) == 16


async def test_an_old_disk_resends_its_update_and_an_empty_one_trains_only_what_is_new(tmp_path):
    async with running_servers(tmp_path) as servers:

        def copy_disk(call, reply):
            if call is calls.HAND_IN and not (tmp_path / "old").exists():
                shutil.copytree(tmp_path / "a", tmp_path / "old")
            return reply

        await servers.start_all()
        await servers.open_round(["a", "keeps-the-round-open"])
        await night(servers.device("a", sums(24), Meddler(servers.link("a"), copy_disk)))
        first = history(servers, "a", "acked")[0]["update"]

        shutil.rmtree(tmp_path / "a")
        shutil.copytree(tmp_path / "old", tmp_path / "a")
        await night(servers.device("a", sums(24)))
        assert [line["update"] for line in history(servers, "a", "acked")] == [first]

        shutil.rmtree(tmp_path / "a")
        await night(servers.device("a", sums(30)))
        assert [(line["position"], line["examples"]) for line in history(servers, "a", "sent")] == [(24, 6)]
        assert sum(cluster.trained for cluster in servers.ledger.state.clusters.values()) == 30


async def test_an_update_after_the_close_is_carried_into_the_next_round(tmp_path):
    async with running_servers(tmp_path) as servers:
        loop = asyncio.get_running_loop()

        def close_the_round(call, reply):
            if call is calls.CLOSE:
                asyncio.run_coroutine_threadsafe(servers.ledger.propose(CloseRound(1, "a test")), loop).result()
            return reply

        await servers.start_all()
        await servers.open_round(["a"])
        await night(servers.device("a", sums(8), Meddler(servers.link("a"), close_the_round)))
        (cluster,) = servers.ledger.state.clusters.values()
        await asyncio.sleep(2)
        assert [line["carried"] for line in history(servers, "a", "acked")] == [True]
        (carried,), generation = cluster.pending.values(), cluster.head.generation
        assert (carried.device, carried.round) == ("a", 2) and cluster.head.tokens  # its steps were stored in time

        await servers.open_round([])
        await servers.until(lambda: cluster.head.generation == generation + 1)
        assert not cluster.pending
