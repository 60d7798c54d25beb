"""A device whose examples fit no cluster waits for theirs to be founded, for as long as that can be expected."""

import asyncio
from collections import Counter

import pytest

from fleettune.coordinator.clusters.clustering import are_founders_away, centres_message
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.device.servers import Servers
from fleettune.device.training import choosing
from fleettune.ledger import records
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fingerprint as wire
from tests.device.test_placing import chats, declare
from tests.support.fleets import SKETCHER, Fleet, SimulatedDevice
from tests.support.servers import running_servers, sums


@pytest.fixture
def answers(monkeypatch) -> Counter:
    """The replies to check-ins, by kind."""
    counts, check_in = Counter(), Servers.check_in

    def noting(self, request):
        counts[(reply := check_in(self, request)).WhichOneof("answer")] += 1
        return reply

    monkeypatch.setattr(Servers, "check_in", noting)
    return counts


def start(servers, name: str, pairs: list) -> asyncio.Task:
    return asyncio.create_task(asyncio.to_thread(servers.device(name, pairs).night))


def trained(servers) -> dict[str, int]:
    return {name: each.trained for name, each in servers.ledger.state.clusters.items()}


@pytest.mark.parametrize("pause", ["", "it is being charged"], ids=["off", "paused"])
async def test_it_waits_for_a_device_that_comes_on_later(tmp_path, answers, pause):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await declare(servers, "sums", sums(20))
        await servers.open_round(["early", "late"], window_s=4 * 3600)
        if pause:
            await servers.ledger.propose(records.BacklogReport("late", 1, "", 200, None, pause=pause))
        early = start(servers, "early", chats(200))
        await servers.until(lambda: answers["stray_wait_s"] > choosing.MOST_WAITS + 3 or answers["ticket"])
        await asyncio.gather(early, start(servers, "late", chats(200, 500)))
        assert trained(servers) == {"c1": 0, "c2": 400}


async def test_its_patience_is_not_spent_while_the_store_can_found_nothing(tmp_path, answers, monkeypatch):
    refused, propose = Counter(), Ledger.propose

    async def failing(self, record):
        if refused or isinstance(record, records.Regroup):
            refused[type(record)] += 1
            raise StoreUnavailable("it has no leader")
        return await propose(self, record)

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await declare(servers, "sums", sums(20))
        await servers.open_round(["one", "other"])
        for name in ("one", "other"):
            await servers.ledger.propose(records.BacklogReport(name, 1, "", 200, None))
        with monkeypatch.context() as outage:
            outage.setattr(Ledger, "propose", failing)
            nights = start(servers, "one", chats(200)), start(servers, "other", chats(200, 500))
            await servers.until(lambda: refused[records.Assignment] or refused[records.Regroup] > choosing.MOST_WAITS)
        assert not refused[records.Assignment]
        await asyncio.gather(*nights)
        assert trained(servers) == {"c1": 0, "c2": 400}


@pytest.mark.parametrize("count", [20, 60, 200])
def test_a_first_caller_does_not_wait_long_beside_its_own_blurred_centre(count):
    for number in range(10):
        fleet, day = Fleet(), [("sum", each) for each in sums(count)]
        fleet.night({f"van{number}": day})
        assert not SimulatedDevice(day, 0).check_in(centres_message(fleet.state)).is_surely_stray


def test_it_waits_afresh_once_a_centre_is_proposed_for_it():
    fleet, device = Fleet(), SimulatedDevice([("chat", each) for each in chats(200)], 0)
    fleet.night({f"van{row}": [("sum", each) for each in sums(100, 100 * row)] for row in range(4)})
    centres = centres_message(fleet.state)

    def waits() -> int:
        count = 0
        while device.check_in(centres).is_stray:
            device.chooser.has_waited(0)
            count += 1
        return count

    assert waits() == choosing.MOST_WAITS
    centres.centres.append(wire.encode_centre(SKETCHER.mean(device.examples.some(0, 200))))
    centres.clusters.append("")
    assert waits() == choosing.MOST_WAITS


@pytest.mark.parametrize(
    ("enrolled", "called", "close_at_share", "hour", "waits"),
    [
        (24, 23, 1.0, 0.3, True),
        (24, 24, 1.0, 0.3, False),
        (24, 2, 1.0, 0.5, False),
        (24, 22, 0.9, 0.3, False),
        (1000, 990, 1.0, 0.3, False),
    ],
    ids=["one is away", "all have called", "the night is going", "some are always off", "too few to found one"],
)
def test_it_waits_no_longer_than_it_must(enrolled, called, close_at_share, hour, waits):
    fleet = Fleet()
    fleet.write(records.Enroll([f"van{row}" for row in range(enrolled)]))
    fleet.write(records.OpenRound(1, 4 * 3600))
    for row in range(called):
        fleet.write(records.BacklogReport(f"van{row}", 1, "", 100, None))
    assert are_founders_away(fleet.state, FleetCensus.of(fleet.state), close_at_share, hour * 3600) == waits


@pytest.mark.xfail(strict=True, reason="One device founds no cluster, so its task trains in the nearest.")
def test_a_task_that_one_device_does_is_not_trained_in_anothers_cluster():
    days = {f"van{row}": [("sum", each) for each in sums(100, 100 * row)] for row in range(4)}
    assert not Fleet().night(days | {"desk": [("chat", each) for each in chats(100)]}).misplaced
