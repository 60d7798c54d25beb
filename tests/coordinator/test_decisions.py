"""Plans, slots and the round's clock."""

import datetime
import random
from collections import Counter
from unittest.mock import Mock

import pytest

from fleettune.coordinator.admission import legs
from fleettune.coordinator.admission.planning import Planner, PlanSize, smallest_plan_bytes
from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.coordinator.admission.scheduler import Scheduler, place
from fleettune.coordinator.admission.vacancies import ARRIVAL_S, Vacancies
from fleettune.coordinator.admission.wait_queue import CAPACITY, WaitingDevice, WaitQueue
from fleettune.coordinator.fleet_view import first_for_updates
from fleettune.coordinator.releases.reviews import CALL_S
from fleettune.coordinator.rounds import timing
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import BacklogReport, CloseRound, Revoke
from fleettune.ledger.roll_call import Roll
from fleettune.model.base import SMALL_MODEL
from fleettune.model.codec import Codec
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.hardware import LLAMA_1B
from fleettune.store.presence import Member
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.states import PLAN, Script

CONFIG = ModelConfig.load(SMALL_MODEL)


def plan(gigabytes: float, config: ModelConfig = CONFIG, is_slow: bool = False, examples: int = 16):
    """On the emulator's scale, at which a scanner has a quarter more than it needs."""
    memory = int(gigabytes * 1.25 * smallest_plan_bytes(config, Recipe(), 192))
    backlog = pb.Backlog(total=3000, mean_positions=80, mean_answer=17)
    return Planner(config, Recipe(), 192, Codec.INT8).plan(memory, backlog, examples, is_slow)


@pytest.mark.parametrize("config", [CONFIG, LLAMA_1B])
def test_the_rank_rises_with_the_memory(config):
    assert [plan(gigabytes, config).rank for gigabytes in (0.8, 1, 2, 8, 24)] == [4, 8, 16, 32, 32]


def test_less_memory_means_a_smaller_batch_and_then_a_refusal():
    assert plan(0.6).batch < Recipe().batch
    with pytest.raises(Refused, match="too_small: its layers need"):
        plan(1 / 20)


def test_a_slow_device_gets_the_light_plan_in_the_same_memory():
    normal, slow = plan(1, examples=4), plan(1, is_slow=True, examples=4)
    assert [(each.codec, each.skips) for each in (normal, slow)] == [(Codec.INT8, 0), (Codec.INT4, 7)]
    assert (slow.batch, slow.max_positions) == (normal.batch, normal.max_positions)


@pytest.mark.parametrize(
    ("fitting_answers", "examples"), [(0, 16), (68, 4), (5, 1), (float("inf"), 16), (float("nan"), 16), (-1, 16)]
)
def test_a_devices_largest_pass_is_what_it_can_turn_around_in_time(fitting_answers, examples):
    backlog = pb.Backlog(total=3000, mean_positions=80, mean_answer=17)
    assert Planner(CONFIG, Recipe(), 192, Codec.INT8).largest_pass(1 << 30, backlog, fitting_answers) == examples


def test_a_scanner_at_1b_gets_the_light_plan():
    assert (plan(1, LLAMA_1B).codec, plan(1, LLAMA_1B).skips) == (Codec.INT4, 7)


def waiting(name: str, urgency: float = 1, cluster: str | None = "c1", avoid: str = "") -> WaitingDevice:
    return WaitingDevice(name, cluster, PLAN, urgency, pb.CheckInRequest(avoid=avoid))


def server(name: str, wants: int, *opened: int) -> Member:
    return Member("split", name, "", 1, wants=wants, opened=[*opened])


async def test_servers_get_as_many_legs_as_they_want_and_the_most_urgent_go_first():
    queue = WaitQueue()
    for each in (devices := [waiting(f"d{index}", index) for index in range(CAPACITY + 1)]):
        queue.enter(each)
    assert [each.name for each in devices if each.reply.done()] == ["d0"]
    placed = list(
        place([waiting("new", cluster=None), *queue.in_order], Counter(s0=3, s1=1), {"s0": 1, "s1": 1, "s2": 1})
    )
    assert [each for each, _ in placed] == devices[:-5:-1]
    assert Counter(name for _, name in placed) == {"s0": 3, "s1": 1}


async def test_a_device_is_kept_from_the_server_that_failed_it_unless_there_is_no_other():
    devices = [waiting("hurt", avoid="s0"), waiting("other")]
    assert [each.name for each, _ in place(devices, Counter(s0=1), {"s0": 1, "s1": 1})] == ["other"]
    assert [each.name for each, _ in place(devices, Counter(s0=1), {"s0": 1})] == ["hurt"]


async def test_a_device_is_kept_from_the_whole_machine_that_failed_it():
    placed = place([waiting("hurt", avoid="s0")], Counter(s0=9, s1=8, s2=1), {"s0": 1, "s1": 1, "s2": 2})
    assert [server for _, server in placed] == ["s2"]


def test_updates_go_to_the_owner_unless_most_aggregators_own_nothing():
    assert first_for_updates(["a", "b"], {"b"}, "b") == "b"
    assert {first_for_updates([*"abcde"], {"a", "b", None}, "b") for _ in range(200)} == {*"cde"}


def test_a_leg_on_its_way_takes_room_until_its_server_has_it():
    script, vacancies = Script("a", "b"), Vacancies()
    first, _ = script.assign("a"), script.assign("b")
    assert vacancies.count(script.state, [server("s0", 5)], now=1) == {"s0": 3}
    assert vacancies.count(script.state, [server("s0", 5, first.number)], now=2) == {"s0": 4}


def test_a_server_that_devices_cannot_reach_is_sent_one_at_a_time_until_one_arrives():
    script, vacancies = Script("a", "b"), Vacancies()
    script.assign("a")
    assert vacancies.count(script.state, [server("s0", 8)], now=ARRIVAL_S + 1) == {"s0": 1}
    probe = script.assign("b", at=ARRIVAL_S + 1)
    assert not vacancies.count(script.state, [server("s0", 8)], now=ARRIVAL_S + 2) and [*vacancies.unreached] == ["s0"]
    assert vacancies.count(script.state, [server("s0", 8, probe.number)], now=ARRIVAL_S + 3) == {"s0": 8}
    assert not vacancies.unreached


def test_a_device_that_takes_ticket_after_ticket_and_never_comes_keeps_nobody_from_a_server():
    script, vacancies = Script("eve"), Vacancies()
    for now in range(30):
        script.assign("eve", at=now)
        assert vacancies.count(script.state, [server("s0", 8)], now)


def test_a_device_that_did_not_come_last_time_holds_a_place_only_for_a_moment():
    script, vacancies = Script("eve"), Vacancies()
    busy = [server("s0", 8, 10**6)]
    script.assign("eve")
    assert [vacancies.count(script.state, busy, now)["s0"] for now in (2, ARRIVAL_S + 1)] == [7, 8]
    script.assign("eve", at=20)
    assert [vacancies.count(script.state, busy, now)["s0"] for now in (20, 22)] == [7, 8]


def test_devices_that_take_their_first_tickets_and_never_come_leave_a_place_for_others():
    script = Script(*(names := [f"eve-{number}" for number in range(8)]))
    for name in names:
        script.assign(name)
    assert Vacancies().count(script.state, [server("s0", 8)], now=ARRIVAL_S / 2)


def test_devices_that_claim_the_most_and_never_come_do_not_each_take_a_turn_at_a_servers_one_place():
    queue = [Mock(is_honest=place_in_queue >= 21) for place_in_queue in range(61)]
    drawn = [device for _ in range(100) for device, _ in place(queue, Counter(s0=1), {"s0": 1}, unreached=["s0"])]
    assert len(drawn) == 100 and any(device.is_honest for device in drawn)
    assert [device for device, _ in place(queue, Counter(s0=1), {"s0": 1})] == queue[:1]


def test_like_legs_end_together_leave_no_scraps_and_lengthen_with_the_servers():
    lengths = {legs.leg_examples(3000, 16, cores=8) for _ in range(100)}
    assert len(lengths) == 1 and max(lengths) < 1500
    assert legs.leg_examples(300, 16, cores=8) == 300 and legs.leg_examples(2500, 16, cores=1000) == 2500


@pytest.mark.parametrize("claimed", [500, 10**4, 10**7])
def test_no_claim_and_no_abandoned_leg_takes_a_device_past_its_allowance(claimed):
    pull = 0.0
    for _ in range(1000):
        share = legs.share_of(claimed, pull, allowance=4000)
        pull += share.weight * min(legs.leg_examples(claimed, 16, cores=8), share.most_examples)
        assert share.weight >= 0.01
    assert pull <= legs.ALLOWANCE_TIMES * 1000
    assert legs.leg_weight(3000, 0, allowance=4000) == legs.leg_weight(100, 2900, allowance=4000) == 1


def test_devices_come_back_as_legs_start_and_an_urgent_one_sooner_within_a_limit():
    def away_s(size: float, waiting: int = 3000, elapsed_s: float = 600) -> float:
        return legs.longest_away_s(waiting, 30, elapsed_s, 3600, size)

    assert [away_s(size) for size in (0.1, 1, 4, 1000)] == [100, 100, 25, 100 / legs.MAX_RETRY_SPEEDUP]
    assert away_s(1, waiting=0) == 0 and away_s(1, elapsed_s=1) < 10


def test_a_fleet_that_cannot_finish_does_not_crowd_the_coordinators_as_the_window_ends():
    for left_s in 600, 60, 1:
        calls_per_s = 2 * 100_000 / legs.longest_away_s(100_000, 30, 14_000, left_s, 1)
        assert calls_per_s < 400


async def test_a_device_that_may_vote_is_back_in_time_for_a_round_that_is_closed_by_hand(monkeypatch):
    script = Script("voter", "other")
    script.state.clusters["c1"].unreviewed["voter"] = 8
    census = FleetCensus(unfinished=100_000)
    view = Mock(census=census, ledger=Mock(state=script.state, now=lambda: 300.0))
    retry_after_s = Scheduler(Mock(), view, WaitQueue()).retry_after_s
    monkeypatch.setattr(random, "uniform", max)
    voter, other = (WaitingDevice(name, "c1", PLAN, 0.0, pb.CheckInRequest()) for name in ("voter", "other"))
    assert retry_after_s(voter) < CALL_S < retry_after_s(other)


def test_a_large_crowd_comes_back_only_twice_as_fast_as_legs_start_until_its_work_runs_out():
    assert legs.longest_away_s(90_000, 60, 3600, 10_000, 1, work_s=8000) == 90_000 / 60
    assert legs.longest_away_s(90_000, 60, 3600, 10_000, 1, work_s=3000) == 3000 / 4


def test_ten_times_the_devices_call_no_more_often_in_all():
    for elapsed_s in 1, 3600:
        large, vast = (legs.longest_away_s(devices, 80, elapsed_s, 14_400, 1) for devices in (40_000, 400_000))
        assert vast == 10 * large


def test_the_schedule_opens_one_round_a_night_for_what_is_left_of_its_window():
    script, settings = Script(), Settings(opens_at=datetime.time(23), window_s=4 * 3600)
    script.write(CloseRound(1, ""), at=900)

    def window(now: float, hour: int) -> float | None:
        return timing.window_to_open(script.state, settings, now, datetime.datetime(2027, 1, 5, hour))

    assert window(3600, hour=0) is None
    assert window(80_000, hour=22) is None
    assert window(90_000, hour=0) == 3 * 3600


def test_a_device_may_cause_a_burst_of_records_and_then_only_a_trickle():
    limiter = RateLimiter(burst=3, every_s=2)
    assert [limiter.take("a", 0) for _ in range(4)] == [True, True, True, False]
    assert limiter.take("b", 0)
    assert [limiter.take("a", 2) for _ in range(2)] == [True, False]


def test_a_high_token_limit_costs_only_devices_with_long_examples_and_is_lowered_to_what_fits():
    high, short = Planner(LLAMA_1B, Recipe(), 8192, Codec.INT8), pb.Backlog(longest=150, mean_positions=80)
    assert high.plan(512 << 20, short, 16, False) == Planner(LLAMA_1B, Recipe(), 192, Codec.INT8).plan(
        512 << 20, short, 16, False
    )
    memory = Planner(LLAMA_1B, Recipe(), 2048, Codec.INT8).bytes_for(PlanSize(4, 1))
    assert memory < 800 << 20 and high.limit_within(memory) == 2048 > high.limit_within(memory - 1)


def test_an_example_counts_for_the_usual_answer_and_a_device_that_hoards_tickets_goes_last():
    script = Script("ann", "bob", "eve")
    for name, total, answer, tickets in ("ann", 200, 4.0, 1), ("bob", 200, 5.0, 2), ("eve", 10**7, 90.0, 8):
        script.write(BacklogReport(name, 1, "scanner", total, "c1", mean_answer=answer))
        for _ in range(tickets):
            script.assign(name)
    census, devices = FleetCensus.of(script.state), script.state.devices
    assert census.usual["c1"].answer_tokens == 5.0
    assert [name for name in devices if legs.has_had_its_turns(devices[name].legs, census.legs["c1"])] == ["eve"]


def test_a_cluster_with_no_known_device_allows_the_least():
    assert Script("ann").call_roll() == 400


def test_devices_that_leave_a_cluster_do_not_take_away_the_allowance_of_those_that_stay():
    totals = {"tiny": 60, "small": 60, "large": 1100, "ann": 400, "bob": 400}
    script = Script(*totals)
    for name, total in totals.items():
        script.report_backlog(name, total)
    for name in "ann", "bob":
        script.hand_in(script.assign(name), at=0)
        script.report_backlog(name, totals[name], "c2")
    assert Roll.of(script.state).allowance("c1") == 1600
    script.write(Revoke("ann"))
    assert Roll.of(script.state).allowance("c1") == 400
