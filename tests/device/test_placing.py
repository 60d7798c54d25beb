"""Where a device's examples train, and which cluster's version they measure, when some of them are few."""

import asyncio
import math
import threading
from contextlib import asynccontextmanager
from random import Random
from unittest.mock import Mock

import pytest

from fleettune.device import placing
from fleettune.device.disk import Disk
from fleettune.device.examples import backlog
from fleettune.device.legs import Legs
from fleettune.device.limits import Stopped
from fleettune.device.servers import Servers
from fleettune.device.training import choosing, fingerprint, voting
from fleettune.wire.refusals import TryAgain
from tests.support.fleets import ENCODER, desks
from tests.support.placing import chats, declare, history
from tests.support.servers import running_servers, sums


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


@pytest.fixture(autouse=True)
def upsets(monkeypatch) -> list[bool]:
    """For each vote so far, whether noise overturned it. The noise is full, and depends on the examples alone."""
    elect, winner, own, upsets = voting.Ballots.elect, voting.winner, threading.local(), []

    def seeded(self, digests, *others):
        own.dice = Random(sum(digests))
        return elect(self, digests, *others)

    def watched(votes, clusters, _):
        elected = winner(votes, clusters, own.dice)
        upsets.append(votes.count(elected) < max(map(votes.count, clusters)))
        return elected

    monkeypatch.setattr(voting.Ballots, "elect", seeded)
    monkeypatch.setattr(voting, "winner", watched)
    return upsets


def assert_at_home(servers, few: dict, upsets: list[bool]) -> int:
    """The even ones belong in c1, and the odd in c2. Returns how many more are in c1 than belong there.

    Only noise may misplace one. It overturns 0.9% of votes, and so two of a dozen one time in 200.
    """
    homes = [servers.ledger.state.devices[name].cluster for name in few]
    assert sum(home != f"c{1 + row % 2}" for row, home in enumerate(homes)) == sum(upsets) <= 1
    return homes.count("c1") - len(few) // 2


A_DOZEN = {f"few{row}": (sums, chats)[row % 2](4, 100 + 10 * row) for row in range(12)}


async def test_four_examples_train_in_their_tasks_cluster_and_a_quiet_day_moves_no_device(tmp_path, upsets):
    async with two_tasks(tmp_path) as servers:
        trained = await night(servers, few=sums(4), fewer=chats(3, 300), busy=chats(60), **A_DOZEN)
        moved = 4 * assert_at_home(servers, A_DOZEN, upsets)
        assert trained == {"c1": 28 + moved, "c2": 84 - moved}
        assert servers.ledger.state.devices["fewer"].excuse == "too_few_examples"
        assert await night(servers, few=sums(5), fewer=chats(4, 300), busy=chats(62), **A_DOZEN) == {"c1": 1, "c2": 6}
    assert not (tmp_path / "few/fingerprint").exists()


async def test_twins_are_placed_by_loss_from_four_examples_and_a_change_is_followed_within_the_round(tmp_path, upsets):
    def notes(is_twin: bool, count: int, seed: int) -> list[tuple[str, str]]:
        dice, desks = Random(seed), ["red", "blue"][:: -1 if is_twin else 1]
        picks = ((dice.randrange(1000), dice.randrange(2)) for _ in range(count))
        return [(f"Box {number} arrived {('wet', 'torn')[side]}. Desk?", desks[side]) for number, side in picks]

    async with running_servers(tmp_path) as servers:
        await servers.start_all(discover_tasks=False)
        await declare(servers, "plain", notes(False, 40, 0))
        await declare(servers, "twin", notes(True, 40, 0))
        assert await night(servers, a=notes(False, 600, 1), b=notes(True, 600, 2)) == {"c1": 600, "c2": 600}
        few = {f"few{row}": notes(row % 2 == 1, 4, 10 + row) for row in range(12)}
        grown = notes(False, 600, 1) + notes(False, 128, 3) + notes(True, 128, 4)
        trained = await night(servers, a=grown, b=[], **few)
        moved = 4 * assert_at_home(servers, few, upsets)
        assert trained == {"c1": 152 + moved, "c2": 152 - moved} and servers.ledger.state.devices["a"].cluster == "c2"
    for row, name in enumerate(few):
        (losses,) = (line["losses"] for line in history(tmp_path / name) if line["event"] == "compared")
        assert min(losses, key=losses.get) == f"c{1 + row % 2}"


@pytest.mark.parametrize("seed", range(3))
async def test_a_change_to_other_labels_in_mid_queue_waits_for_a_census_and_founds_their_cluster(
    tmp_path, monkeypatch, seed
):
    """test_census.py has a hundred draws of this, without servers."""
    monkeypatch.setattr(fingerprint, "SystemRandom", Mock(return_value=Random(seed)))
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        assert await night(servers, van=sums(300)) == {"c1": 300}
        assert await night(servers, van=sums(340) + desks(300)) == {"c1": 40, "c2": 300}


async def test_a_device_ends_in_the_cluster_of_its_latest_work_though_earlier_work_waited_for_a_census(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await night(servers, van=sums(200))
        assert await night(servers, van=sums(200) + chats(200) + sums(40, 200)) == {"c1": 40, "c2": 200}
        assert servers.ledger.state.devices["van"].cluster == "c1"


async def test_sketches_decide_while_no_split_server_can_measure_a_loss(tmp_path, monkeypatch, upsets):
    def unreachable(*_, **__):
        failures.append(TryAgain("no split server answers"))
        raise failures[-1]

    failures: list[TryAgain] = []
    async with two_tasks(tmp_path) as servers:
        await night(servers, van=sums(40), desk=chats(40))
        monkeypatch.setattr(choosing, "DOUBT", math.inf)
        monkeypatch.setattr(placing, "TRIES", 2)
        monkeypatch.setattr(placing, "losses_under", unreachable)
        trained = await night(servers, van=sums(40), desk=chats(40), **A_DOZEN)
        moved = 4 * assert_at_home(servers, A_DOZEN, upsets)
        assert trained == {"c1": 24 + moved, "c2": 24 - moved} and failures


@pytest.mark.parametrize("count", [1, 3, 8])
async def test_a_few_last_examples_of_another_task_are_not_held_back_as_the_first_tasks(tmp_path, count):
    async with two_tasks(tmp_path, held_back=8) as servers:
        trained = await night(servers, van=sums(160) + chats(count))
        held, *others = Disk(tmp_path / "van").held_back.nights
        assert held.cluster == servers.ledger.state.devices["van"].cluster == "c1" and len(held.examples) == 8
        assert all("kilos" in ENCODER.decode(ids) for ids, *_ in held.examples)
        assert count == 1 or trained == {"c1": 152, "c2": count - sum(len(each.examples) for each in others)}


async def test_a_task_beyond_the_part_in_memory_has_examples_held_back(tmp_path, monkeypatch):
    monkeypatch.setattr(backlog, "WINDOW_ROWS", 100)
    async with two_tasks(tmp_path, held_back=8) as servers:
        await night(servers, van=sums(160) + chats(100))
    nights = Disk(tmp_path / "van").held_back.nights
    assert {"kilos" in ENCODER.decode(ids) for each in nights for ids, *_ in each.examples} == {True, False}


async def held_over_a_restart(tmp_path, monkeypatch, before: list, after: list) -> list[tuple[str, bool]]:
    """Each held-back example's cluster, and whether it is a sum."""
    run = Legs.run

    def a_short_leg_and_a_stop(self, night, base, reply, rows, _, waited_s):
        run(self, night, base, reply, rows, lambda first, _: first + 16, waited_s)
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
    [(sums(160) + chats(160), sums(160) + chats(160) + sums(1, 500)), (sums(160), sums(160) + chats(320))],
    ids=["a line is added", "a second task turns up"],
)
async def test_each_task_has_its_own_examples_held_back_over_a_restart_in_mid_round(
    tmp_path, monkeypatch, before, after
):
    assert await held_over_a_restart(tmp_path, monkeypatch, before, after) == [("c1", True)] * 8 + [("c2", False)] * 8


async def test_a_new_tasks_first_caller_waits_for_the_fleet_to_call_before_it_trains_in_another_task(
    tmp_path, monkeypatch
):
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


def test_the_sketches_that_an_earlier_release_kept_are_erased(tmp_path):
    (tmp_path / "sketches").write_bytes(bytes(1000))
    Disk(tmp_path).prepare()
    assert not (tmp_path / "sketches").exists()
