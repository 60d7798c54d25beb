"""A cluster's owner dies in the middle of a night of real devices."""

import asyncio
import json
import threading
from collections import defaultdict
from contextlib import aclosing

from fleettune.aggregator.holders import Holders
from fleettune.aggregator.owner import Owner
from fleettune.ledger import records
from fleettune.model.recipe import Recipe
from fleettune.split import slot
from fleettune.store.context import Context
from fleettune.wire import calls
from tests.support.servers import Servers, running_servers, sums

SIZES = {"held": 200, "b": 120, "c": 120}


class HeldLink:
    """Holds its device after some of its passes, until the test lets it go on."""

    def __init__(self, link, *passes: int) -> None:
        self.link, self.hang_up, self.passes = link, link.hang_up, 0
        self.gates = {count: threading.Event() for count in passes}

    def call(self, address, call, request, timeout_s):
        reply = self.link.call(address, call, request, timeout_s)
        self.passes += call is calls.BACKWARD
        if gate := self.gates.get(self.passes):
            gate.wait(120)
        return reply


def trained_legs(servers: Servers, name: str) -> list[dict]:
    lines = map(json.loads, (servers.folder / name / "history.jsonl").read_text().splitlines())
    return [line for line in lines if line["event"] == "trained"]


async def stored_updates(servers: Servers) -> list[records.ReplicaUpdate]:
    updates = []
    async with aclosing(servers.store.log.follow(0)) as entries:
        async for entry in entries:
            if isinstance(record := records.decode(entry.data).record, records.Publish) and record.replica:
                updates.append(record.replica)
            if entry.sequence == servers.ledger.state.sequence:
                break
    return updates


async def test_devices_go_back_to_the_last_stored_pass_and_none_is_counted_twice(tmp_path, monkeypatch):
    publish, is_dying, stepped = Owner._publish, False, defaultdict(int)

    async def publish_until_dying(owner, *arguments):
        return await (asyncio.Future() if is_dying and owner._term == 1 else publish(owner, *arguments))

    async def counted(holders, collected, move, apply=Holders.apply):
        stepped[holders] += len(collected.passes)
        return await apply(holders, collected, move)

    monkeypatch.setattr(Owner, "_publish", publish_until_dying)
    monkeypatch.setattr(Holders, "apply", counted)
    monkeypatch.setattr(slot, "UNLISTED_S", 600)
    async with running_servers(tmp_path) as servers:
        servers.recipe = Recipe(cut=2)
        await asyncio.gather(servers.start_all(codec="exact"), servers.start("aggregator", "standby"))
        await servers.open_round(list(SIZES))
        state, link = servers.ledger.state, HeldLink(servers.link("held"), 2, 6)
        devices = [servers.device(name, sums(size), link if name == "held" else None) for name, size in SIZES.items()]
        nights = asyncio.gather(*(asyncio.to_thread(device.night, 0) for device in devices))
        await servers.until(lambda: (leg := state.legs.get(state.devices["held"].leg)) and leg.stored_steps == 2)
        is_dying = True
        link.gates[2].set()
        await servers.until(lambda: link.passes == 6)
        (cluster,) = state.clusters.values()
        servers.tasks[cluster.owner].cancel()
        link.gates[6].set()
        await nights
        await servers.until(lambda: state.settled)
        updates = await stored_updates(servers)

    assert cluster.term == 2 and {name: state.devices[name].position for name in SIZES} == SIZES
    assert [run[2] for run in trained_legs(servers, "held")[0]["applied"]] == [0, 2]
    for name, size in SIZES.items():
        parts = [(update.replica, each) for update in updates for each in update.legs if each.device == name]
        assert sum(each.examples for _, each in parts if not each.is_rehearsal) == size
        for leg in trained_legs(servers, name):
            batches = [batch for *_, first, count in leg["applied"] for batch in range(first, first + count)]
            batch_of = dict(zip(map(tuple, leg["replica_steps"]), batches, strict=True))
            stored = [batch_of[at, step] for at, each in parts if each.leg == leg["leg"] for step in each.steps]
            assert stored == [*range(len(stored))]
    later = [each for update in updates if update.replica == updates[-1].replica for each in update.legs]
    assert [*stepped.values()][-1] == sum(len(each.steps) for each in later)


async def test_an_owner_that_reaches_the_store_but_no_worker_gives_its_cluster_up(tmp_path, monkeypatch):
    def route(context: Context, address: str) -> str:
        return "127.0.0.1:1" if context.name == "aggregator" else address

    monkeypatch.setattr(Context, "route", route)
    async with running_servers(tmp_path) as servers:
        await asyncio.gather(servers.start_all(), servers.start("aggregator", "standby"))
        await servers.open_round(["a"])
        await asyncio.to_thread(servers.device("a", sums(40)).night, 0)
        (cluster,) = servers.ledger.state.clusters.values()
        await servers.until(lambda: servers.ledger.state.devices["a"].position == 40)
    assert (cluster.owner, cluster.term) == ("standby", 2)
