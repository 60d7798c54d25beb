"""A device whose examples fit no cluster waits for theirs to be founded, for as long as that can be expected."""

import asyncio
from collections import Counter
from random import Random

import pytest

from fleettune.coordinator.clusters.clustering import FOR_CENSUS, FOR_FOUNDERS, centres_message, may_founders_come
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.waits import awaits_founders
from fleettune.device.examples import backlog
from fleettune.device.examples.encoding import Examples
from fleettune.device.limits import Limits, Stopped
from fleettune.device.placing import Placing
from fleettune.device.servers import Servers
from fleettune.device.training.fingerprint import KEPT, Fingerprints
from fleettune.device.training.runs import SHORTEST
from fleettune.lab.workloads import kestrel
from fleettune.ledger import records
from fleettune.ops.status.stages import awaited
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fingerprint as wire
from tests.support.fleets import ENCODER, SKETCHER, Fleet, SimulatedDevice
from tests.support.placing import chats, declare, history
from tests.support.servers import running_servers, sums
from tests.support.tasks import LABELS, favouring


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
        await servers.until(lambda: answers["stray_wait_s"] > 8 or answers["ticket"])
        await asyncio.gather(early, start(servers, "late", chats(200, 500)))
        assert trained(servers) == {"c1": 0, "c2": 400}
        waits = [line["why"] for line in history(tmp_path / "early") if line["event"] == "waiting"]
        assert waits[:2] == [FOR_CENSUS, FOR_FOUNDERS]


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
            await servers.until(lambda: refused[records.Assignment] or refused[records.Regroup] > 12)
        assert not refused[records.Assignment]
        await asyncio.gather(*nights)
        assert trained(servers) == {"c1": 0, "c2": 400}


@pytest.mark.parametrize("count", [20, 60, 200])
def test_a_first_caller_does_not_wait_long_beside_its_own_blurred_centre(count):
    for number in range(10):
        fleet, day = Fleet(), [("sum", each) for each in sums(count)]
        fleet.night({f"van{number}": day})
        assert not SimulatedDevice(day, 0).check_in(centres_message(fleet.state)).is_surely_stray


@pytest.mark.parametrize(
    ("enrolled", "done", "at_work", "strays", "close_at_share", "waits"),
    [
        (24, 22, 0, 1, 1.0, True),
        (24, 22, 1, 1, 1.0, True),
        (24, 23, 0, 1, 1.0, False),
        (24, 22, 0, 2, 1.0, False),
        (24, 21, 0, 1, 0.9, False),
        (1000, 989, 0, 1, 1.0, False),
    ],
    ids=["one is away", "one is at work", "all are done", "two strays", "some are always off", "too few to found one"],
)
def test_it_waits_no_longer_than_it_must(enrolled, done, at_work, strays, close_at_share, waits):
    fleet = Fleet()
    fleet.begin_night(f"van{row}" for row in range(enrolled))
    for row, (total, is_stray) in enumerate([(0, False)] * done + [(100, False)] * at_work + [(100, True)] * strays):
        fleet.write(records.BacklogReport(f"van{row}", 1, "", total, None, is_stray=is_stray))
    assert may_founders_come(fleet.state, FleetCensus.of(fleet.state), close_at_share) == waits


def test_a_task_that_one_device_does_is_not_trained_in_anothers_cluster():
    days = {f"van{row}": [("sum", each) for each in sums(100, 100 * row)] for row in range(4)}
    assert not Fleet().night(days | {"desk": [("chat", each) for each in chats(100)]}).misplaced


async def test_a_lone_device_keeps_its_examples_and_says_why_until_its_task_is_declared(tmp_path, monkeypatch):
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state
        await servers.start_all()
        await declare(servers, "sums", sums(20))
        await servers.open_round(["desk", "van"])
        desk = start(servers, "desk", chats(40))
        await servers.until(lambda: state.devices["desk"].backlog_report)
        assert "1 device waiting for a cluster to be founded for its work (desk)" in awaited(state, 0)
        await asyncio.gather(desk, start(servers, "van", sums(40)))
        assert (state.devices["desk"].excuse, state.devices["desk"].cluster) == ("fits_no_cluster", None)
        assert trained(servers) == {"c1": 40}
        await servers.until(lambda: state.reviewed)
        await declare(servers, "chats", chats(20, 900))
        await servers.open_round([])
        await start(servers, "desk", chats(40))
        assert trained(servers)["c2"] == 40


def test_a_few_examples_train_in_the_nearest_cluster_and_more_of_another_task_wait():
    (fleet := Fleet()).night({f"van{row}": [("sum", each) for each in sums(100, 100 * row)] for row in range(4)})
    night = fleet.night({f"van{row}": [("chat", each) for each in chats(count)] for row, count in enumerate((5, 20))})
    assert night.trained == {("chat", "c1"): 5} and night.unplaced.keys() == {"van1"}


def test_a_few_odd_examples_keep_no_later_ones_waiting():
    fleet = Fleet()
    fleet.night({f"van{row}": [("sum", each) for each in sums(100, 100 * row)] for row in range(4)})
    parts = ("sum", sums(50)), ("chat", chats(20)), ("sum", sums(50, 50))
    night = fleet.night({"van0": [(task, each) for task, part in parts for each in part]})
    assert night.trained == {("sum", "c1"): 100} and [task for task, _ in night.unplaced["van0"]] == ["chat"] * 20


@pytest.mark.parametrize("arrange", [list, sorted])
def test_a_device_whose_examples_recur_trains_them_in_their_tasks_cluster(arrange):
    pools = {
        task: [(task, each) for each in kestrel.load(task, 0, 4).heldout(Random(0), 400)] for task in ("chat", "damage")
    }
    days = {f"{task}{row}": pool[row::2] for task, pool in pools.items() for row in range(2)}
    first = (fleet := Fleet()).night(days)
    second = fleet.night({f"{task}0": arrange(pool[:20] * 30) for task, pool in pools.items()})
    assert len(fleet.state.centres) == 2 and second.trained == {(task, first.largest(task)): 600 for task in pools}


def test_a_cluster_founded_on_recurring_examples_takes_the_rest_of_their_task():
    pool = [("chat", each) for each in kestrel.load("chat", 0, 4).heldout(Random(0), 400)]
    (fleet := Fleet()).night({"van0": Random(0).sample(pool[:20] * 30, 600)})
    assert fleet.night({"van1": pool[100:]}).trained == {("chat", "c1"): 300}


@pytest.mark.parametrize("favour", [0.5, 0.9, 1.0])
def test_a_lone_depot_that_favours_a_label_is_not_turned_away(favour):
    labels = [f"{kind}{number}" for kind in LABELS for number in ("", "s", " of old")]
    (fleet := Fleet()).night(favouring(labels, 12, 0))
    for name, day in favouring(labels, len(labels), favour).items():
        assert not SimulatedDevice(day, 0).check_in(centres_message(fleet.state)).is_surely_stray, name


def test_a_waiting_devices_fingerprint_grows_with_its_later_days_of_that_work(tmp_path):
    fingerprints, waiting, sent = Fingerprints(SKETCHER, tmp_path / "sent"), [], []
    for day in range(3):
        waiting = chats(40, 100 * day) + waiting
        queue = Examples.of(sums(100, 100 * day) + waiting, ENCODER)
        fingerprints.latest(queue, 0, 100)
        sent.append(fingerprints.latest(queue, 100, len(queue), have_waited=True))
    assert wire.decode(sent).examples_N.tolist() == [40, 40, 80] and sent[0] == sent[1]


def test_a_waiting_run_is_not_described_by_another_runs_fingerprint(tmp_path):
    fingerprints, run = Fingerprints(SKETCHER, tmp_path / "sent"), Examples.of(chats(40), ENCODER)
    fingerprints.latest(run, 0, 40)
    for day in range(KEPT):
        fingerprints.latest(Examples.of(sums(40, 100 * day), ENCODER), 0, 40)
    assert fingerprints.latest(run, 0, 40, have_waited=True) == wire.BLANK


@pytest.mark.parametrize("strays", [24, 40])
async def test_examples_that_fit_no_cluster_keep_no_later_ones_waiting_and_are_kept(tmp_path, strays):
    async with running_servers(tmp_path) as servers:
        state, pairs, totals = servers.ledger.state, [], Counter()
        await servers.start_all()
        await declare(servers, "sums", sums(20))
        for night in (1, 2, 3):
            if night == 3:
                await declare(servers, "chats", chats(20, 900))
            else:
                pairs += chats(strays, 100 * night)
            pairs += sums(40, 100 * night)
            await servers.open_round(["desk"] if night == 1 else [])
            await start(servers, "desk", pairs)
            await servers.until(lambda: not state.round.open and state.reviewed)
            assert trained(servers)["c1"] == 40
            assert state.devices["desk"].excuse == ("fits_no_cluster" if night < 3 else None)
            assert state.devices["desk"].cluster == "c1"
            totals.update({state.title(name): count for name, count in trained(servers).items()})
        assert dict(totals) == {"sums": 120, "chats": 2 * strays}


@pytest.mark.parametrize("fit", [60, 110])
async def test_nor_do_more_of_them_than_fit_in_memory(tmp_path, monkeypatch, fit):
    monkeypatch.setattr(backlog, "WINDOW_ROWS", fit)
    async with running_servers(tmp_path) as servers:
        state, pairs = servers.ledger.state, chats(150) + sums(40, 100)
        await servers.start_all()
        await declare(servers, "sums", sums(20))
        await servers.open_round(["desk"])
        await start(servers, "desk", pairs)
        await servers.until(lambda: not state.round.open and state.reviewed)
        assert trained(servers) == {"c1": 40}
        await declare(servers, "chats", chats(20, 900))
        await servers.open_round([])
        await start(servers, "desk", pairs)
        assert (trained(servers)["c2"], state.devices["desk"].position) == (150, 190)


async def test_a_device_that_is_told_to_stop_reads_no_further_parts(tmp_path, monkeypatch):
    def place_and_stop(placing, examples, tasks):
        placed.append(len(examples))
        limits.stopping.set()
        return place(placing, examples, tasks)

    limits, place, placed = Limits(), Placing.clusters_of, []
    monkeypatch.setattr(backlog, "WINDOW_ROWS", 60)
    monkeypatch.setattr(Placing, "clusters_of", place_and_stop)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await declare(servers, "sums", sums(20))
        await servers.open_round(["desk"])
        with pytest.raises(Stopped):
            await asyncio.to_thread(servers.device("desk", chats(300), limits=limits).night)
    assert placed == [60]


def test_a_first_run_of_a_few_lines_says_nothing_of_the_examples_behind_it():
    (fleet := Fleet()).night({f"van{row}": [("sum", each) for each in sums(100, 100 * row)] for row in range(4)})
    device = SimulatedDevice([("", each) for each in chats(4) + sums(100)], 0)
    assert device.chooser.run_at(0).stop < SHORTEST
    assert not device.check_in(centres_message(fleet.state)).HasField("sighting")


async def test_examples_that_fit_no_cluster_wait_though_holding_one_back_leaves_only_a_few(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8)
        await declare(servers, "sums", sums(20))
        await servers.open_round(["desk"])
        await start(servers, "desk", chats(wire.TELLING))
        assert trained(servers) == {"c1": 0} and servers.ledger.state.devices["desk"].excuse == "fits_no_cluster"


async def test_nothing_is_held_back_from_examples_that_fit_no_cluster(tmp_path, monkeypatch):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8)
        await declare(servers, "sums", sums(20))
        await servers.open_round(["desk"])
        await start(servers, "desk", chats(160) + sums(160))
        assert trained(servers) == {"c1": 160 - 8}


@pytest.mark.parametrize("is_founded", ["that night", "a night later"])
async def test_a_task_that_was_put_off_is_measured_on_its_own_examples_alone(tmp_path, monkeypatch, is_founded):
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state
        days = {name: sums(80, 100 * row) for row, name in enumerate("ab" if is_founded == "that night" else "a")}

        async def night(enrolled=()) -> None:
            await servers.open_round(list(enrolled))
            await asyncio.gather(*(start(servers, name, day) for name, day in days.items()))
            await servers.until(lambda: state.reviewed)

        await servers.start_all(held_back=8)
        await declare(servers, "sums", sums(20))
        await night(days)
        for row, day in enumerate(days.values()):
            day += chats(160, 500 * row) + sums(80, 400 + 100 * row)
        await night()
        assert "tonight" in state.clusters["c1"].reviews[-1].losses
        if is_founded == "a night later":
            await declare(servers, "chats", chats(20, 900))
            await night()
        review = state.clusters["c2"].reviews[-1]
        assert review.outcome == "released"
        assert "earlier" not in review.losses


async def test_put_off_lines_do_not_move_a_device_whose_last_ones_still_fit_no_cluster(tmp_path, monkeypatch):
    codes = [(f"{n}:", " ".join(f"#{n * k % 97}/{k};" for k in range(1, 9))) for n in range(40)]
    async with running_servers(tmp_path) as servers:
        state, day = servers.ledger.state, chats(40) + codes + sums(40)
        await servers.start_all()
        await declare(servers, "sums", sums(20))
        await servers.open_round(["desk"])
        await start(servers, "desk", day)
        await servers.until(lambda: state.reviewed)
        await declare(servers, "chats", chats(20, 900))
        await servers.open_round([])
        await start(servers, "desk", day + sums(40, 100))
        assert trained(servers) == {"c1": 40, "c2": 40}
        assert (state.devices["desk"].excuse, state.devices["desk"].cluster) == ("fits_no_cluster", "c1")


@pytest.mark.parametrize("own_sums", [0, 100], ids=["it trains alone", "they rehearse for it"])
async def test_a_clusters_last_device_is_not_held_up_by_strays_that_wait_for_it(tmp_path, monkeypatch, own_sums):
    monkeypatch.setattr("fleettune.coordinator.clusters.regrouping.MOST_FOUNDINGS", 0)
    monkeypatch.setattr("fleettune.aggregator.pace.Pace.is_slow", lambda *_: False)  # a slow device does not rehearse
    async with running_servers(tmp_path) as servers:
        await servers.start_all(quorum=3)
        await declare(servers, "sums", sums(20))
        await servers.open_round([*(strays := ["one", "other"]), "last"], window_s=10**6)
        state = servers.ledger.state
        nights = [start(servers, name, sums(own_sums) + chats(200)) for name in strays]
        try:
            await servers.until(lambda: all(awaits_founders(state, state.devices[name]) for name in strays))
            nights.append(start(servers, "last", sums(48)))
            await servers.until(lambda: not state.round.open)
        finally:
            await servers.ledger.propose(records.CloseRound(1, ""))
            await asyncio.gather(*nights)
        assert state.devices["last"].position == 48 and not state.devices["last"].lacks_company


async def test_examples_that_are_to_be_held_back_count_towards_founding_a_cluster(tmp_path, monkeypatch):
    counts, check_in = set(), Servers.check_in

    def noting(self, request):
        counts.update([request.sighting.examples] * request.is_stray)
        return check_in(self, request)

    monkeypatch.setattr(Servers, "check_in", noting)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8)
        await declare(servers, "sums", sums(20))
        await servers.open_round(["a"])
        await start(servers, "a", chats(50))
    assert counts - {0} == {50}, "two such devices have the 100 examples that a cluster needs"
