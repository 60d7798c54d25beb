"""Where a device's examples train, and which cluster's version they measure, when some of them are few."""

import asyncio
import math
from contextlib import asynccontextmanager

import pytest

from fleettune.coordinator.clusters import clustering
from fleettune.device.disk import Disk, forget_examples
from fleettune.device.examples.encoding import Examples
from fleettune.device.legs import Legs
from fleettune.device.limits import Limits, Stopped
from fleettune.device.servers import Servers
from fleettune.device.training import choosing
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from tests.support.fleets import ENCODER, SKETCHER
from tests.support.servers import running_servers, sums


def chats(count: int, first: int = 0) -> list[tuple[str, str]]:
    return [(f"Is van {n} late?", f"No, van {n} is at the gate and leaves soon.") for n in range(first, first + count)]


async def declare(servers, label: str, pairs: list) -> None:
    centre = wire.encode_centre(SKETCHER.mean(Examples.of(pairs, ENCODER).some(0, len(pairs))))
    await servers.ledger.propose(records.Declare(servers.ledger.state.grouping, label, centre, None))


@asynccontextmanager
async def two_tasks(folder, **settings):
    """Sums are c1's, and chats c2's."""
    async with running_servers(folder) as servers:
        await servers.start_all(discover_tasks=False, **settings)
        await declare(servers, "sums", sums(20))
        await declare(servers, "chats", chats(20))
        yield servers


async def night(servers, **gathered) -> dict[str, int]:
    """The examples that each cluster trained."""
    state = servers.ledger.state
    await servers.open_round(list(gathered))
    await asyncio.gather(*(asyncio.to_thread(servers.device(name, pairs).night) for name, pairs in gathered.items()))
    await servers.until(lambda: state.reviewed)
    return {name: cluster.trained for name, cluster in state.clusters.items() if cluster.trained}


async def test_a_few_examples_wait_until_they_show_their_task_and_a_quiet_day_moves_no_device(tmp_path, monkeypatch):
    monkeypatch.setattr(clustering, "ODDS", math.inf)  # nine examples' fingerprint sometimes does show their task
    async with two_tasks(tmp_path) as servers:
        devices = servers.ledger.state.devices

        def standing(name: str) -> tuple:
            return devices[name].cluster, devices[name].excuse

        assert await night(servers, kept=sums(9), deleted=sums(9, 100), busy=chats(60)) == {"c2": 60}
        assert standing("kept") == standing("deleted") == (None, "too_few_examples")
        assert await night(servers, kept=sums(18), deleted=sums(9, 200), busy=chats(60, 100)) == {"c1": 27, "c2": 60}
        forget_examples(tmp_path / "deleted")
        assert not (tmp_path / "deleted" / "sketches").exists()
        assert await night(servers, kept=sums(20), deleted=sums(1, 300), busy=chats(60, 200)) == {"c1": 3, "c2": 60}
        assert standing("kept") == standing("deleted") == ("c1", None)

        assert await night(servers, kept=chats(9), deleted=[], busy=[]) == {}
        assert standing("kept") == ("c1", "too_few_examples")
        assert await night(servers, kept=chats(18), deleted=[], busy=[]) == {"c2": 18}


@pytest.mark.parametrize("count", [1, 3, 8])
async def test_a_few_last_examples_of_another_task_are_not_held_back_as_the_first_tasks(tmp_path, count):
    async with two_tasks(tmp_path, held_back=8) as servers:
        trained = await night(servers, van=sums(160) + chats(count))
        (held,) = Disk(tmp_path / "van").held_back.nights
        assert held.cluster == servers.ledger.state.devices["van"].cluster == "c1" and len(held.examples) == 8
        assert all("kilos" in ENCODER.decode(ids) for ids, *_ in held.examples)
        assert count == 1 or trained == {"c1": 152, "c2": count}


@pytest.mark.xfail(strict=True, reason="runs are looked for only in the part of the queue that is in memory")
async def test_a_task_beyond_the_part_in_memory_has_examples_held_back(tmp_path, monkeypatch):
    monkeypatch.setattr(Limits, "examples_in_memory", lambda _: 100)
    async with two_tasks(tmp_path, held_back=8) as servers:
        await night(servers, van=sums(160) + chats(100))
    nights = Disk(tmp_path / "van").held_back.nights
    assert {"kilos" in ENCODER.decode(ids) for each in nights for ids, *_ in each.examples} == {True, False}


async def held_over_a_restart(tmp_path, monkeypatch, before: list, after: list) -> list[tuple[str, bool]]:
    """Each held-back example's cluster, and whether it is a sum."""
    run = Legs.run

    def a_short_leg_and_a_stop(self, night, base, reply, backlog, _, waited_s):
        run(self, night, base, reply, backlog, lambda first, _: first + 16, waited_s)
        raise Stopped

    async with two_tasks(tmp_path, held_back=8) as servers:
        await servers.open_round(["van"])
        with monkeypatch.context() as restart, pytest.raises(Stopped):
            restart.setattr(Legs, "run", a_short_leg_and_a_stop)
            await asyncio.to_thread(servers.device("van", before).night)
        await asyncio.to_thread(servers.device("van", after).night)
    nights = Disk(tmp_path / "van").held_back.nights
    return [(each.cluster, "kilos" in ENCODER.decode(ids)) for each in nights for ids, *_ in each.examples]


@pytest.mark.parametrize(
    ("before", "after"),
    [(sums(160) + chats(160), chats(160) + sums(161)), (sums(160), chats(320) + sums(160))],
    ids=["its tasks change places", "a second task turns up"],
)
async def test_held_back_examples_stay_their_own_tasks_over_a_restart_in_mid_round(
    tmp_path, monkeypatch, before, after
):
    held = await held_over_a_restart(tmp_path, monkeypatch, before, after)
    assert len(held) == 8 and set(held) <= {("c1", True), ("c2", False)}


@pytest.mark.parametrize(
    ("after", "more"),
    [(chats(60) + sums(80), 3), (sums(80) + chats(320), 4), (sums(80), 0), (sums(120), 0)],
    ids=["a second task", "a large one", "nothing", "more of the first"],
)
async def test_what_turns_up_after_a_restart_has_what_is_left_of_the_nights_eight(tmp_path, monkeypatch, after, more):
    assert (
        await held_over_a_restart(tmp_path, monkeypatch, sums(80), after) == [("c1", True)] * 4 + [("c2", False)] * more
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first task has taken all that a night may hold back")
async def test_a_task_that_turns_up_after_a_restart_in_mid_round_has_examples_held_back(tmp_path, monkeypatch):
    assert ("c2", False) in await held_over_a_restart(tmp_path, monkeypatch, sums(160), chats(320) + sums(160))


async def test_a_new_tasks_first_caller_waits_for_the_fleet_to_call_before_it_trains_in_another_task(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(choosing, "MOST_WAITS", 1)
    answers, check_in = [], Servers.check_in

    def noting(self, request):
        answers.append((reply := check_in(self, request)).WhichOneof("answer"))
        return reply

    monkeypatch.setattr(Servers, "check_in", noting)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(idle_call_s=250)
        await declare(servers, "sums", sums(20))
        await servers.open_round(["first", "second"])
        first = asyncio.create_task(asyncio.to_thread(servers.device("first", chats(200)).night))
        await servers.until(lambda: answers.count("stray_wait_s") > 2 or "ticket" in answers)
        await asyncio.gather(first, asyncio.to_thread(servers.device("second", chats(200, 500)).night))
        assert {name: each.trained for name, each in servers.ledger.state.clusters.items()} == {"c1": 0, "c2": 400}


async def test_the_example_that_it_holds_back_counts_towards_showing_its_task(tmp_path, monkeypatch):
    monkeypatch.setattr(clustering, "ODDS", math.inf)
    async with two_tasks(tmp_path, held_back=8) as servers:
        assert await night(servers, van=chats(wire.TELLING)) == {"c2": wire.TELLING - 1}


async def test_sketches_do_not_outlive_a_new_rule_for_secrets(tmp_path):
    async with two_tasks(tmp_path) as servers:
        await night(servers, van=sums(20))
        assert (sketches := tmp_path / "van" / "sketches").exists()
        await servers.open_round([])
        device = servers.device("van", [])
        device._own_rules = ["phone"]
        await asyncio.to_thread(device.night)
        assert not sketches.exists()


async def test_nor_one_that_is_called_as_an_old_one_is(tmp_path):
    async with two_tasks(tmp_path) as servers:
        rules, kept = [lambda _: [], lambda _: ["Okafor"]], []
        for count, pairs in (1, sums(20)), (1, []), (2, []):
            await servers.open_round([] if kept else ["van"])
            device = servers.device("van", pairs)
            device._own_rules = rules[:count]
            await asyncio.to_thread(device.night)
            await servers.until(lambda: servers.ledger.state.reviewed)
            kept.append((tmp_path / "van" / "sketches").exists())
        assert kept == [True, True, False]
