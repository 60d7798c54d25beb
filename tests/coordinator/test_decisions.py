"""Plans, slots and the round's clock."""

import datetime
from collections import Counter

import pytest
from fleettune.coordinator.admission.pacing import Candidate, ClusterDemand, FleetLoad
from fleettune.coordinator.admission.slowdowns import SlowdownEstimator

from fleettune.coordinator.admission import cycles, pacing
from fleettune.coordinator.admission.planning import (
    LONGEST_STEP_S,
    DevicePace,
    LegForecast,
    Planner,
    PlanSize,
    smallest_plan_bytes,
    step_bytes,
)
from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.coordinator.rounds import timing
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import CloseRound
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
SCANNER_BYTES = int(1.25 * smallest_plan_bytes(CONFIG, Recipe(), 192))
CALM, CROWDED = cycles.StoreTraffic(20, 10**6, 10**6, 50), cycles.StoreTraffic(4000, 10**9, 10**9, 50)
QUICK = DevicePace(3e10, 0.001, 1e8)


def plan(memory_bytes: float, pace: DevicePace = QUICK, left_s: float = 3600):
    backlog = pb.Backlog(total=3000, mean_positions=48, mean_answer=8)
    return Planner(CONFIG, Recipe(), 192, Codec.INT8).plan(int(memory_bytes), pace, backlog, left_s, 5e10).plan


def test_scanners_tablets_and_boxes_get_different_cuts_and_ranks():
    plans = [plan(SCANNER_BYTES * gigabytes) for gigabytes in (1, 8, 24)]
    assert [(each.cut, each.rank) for each in plans] == [(1, 4), (2, 8), (3, 16)]


def test_less_memory_means_a_smaller_batch_and_then_a_refusal():
    assert plan(SCANNER_BYTES * 0.6).batch < Recipe().batch
    with pytest.raises(Refused, match="too_small: one layer needs"):
        plan(SCANNER_BYTES / 20)


def test_a_slow_processor_gets_a_shallower_cut_and_then_the_light_plan():
    assert plan(SCANNER_BYTES * 24, DevicePace(2e8, 0.001, 1e8)).cut == 2
    for pace in DevicePace(3e10, 0.05, 1e4), DevicePace(1e7, 0.05, 1e7):
        assert (plan(SCANNER_BYTES, pace).codec, plan(SCANNER_BYTES, pace).skips) == (Codec.INT4, 7)
    assert (plan(SCANNER_BYTES).codec, plan(SCANNER_BYTES).skips) == (Codec.INT8, 0)


def test_a_device_that_is_slow_beside_its_fleet_makes_fewer_round_trips_in_the_same_memory():
    planner, backlog = (
        Planner(CONFIG, Recipe(), 192, Codec.INT8),
        pb.Backlog(total=900, mean_positions=30, mean_answer=8),
    )
    usual = DevicePace(1e10, 0.08, 6e5)
    normal, slow, unhurried = (
        planner.plan(SCANNER_BYTES, pace, backlog, 14_400, 1e11, usual=others)
        for pace, others in ((usual, usual), (DevicePace(1e9, 0.8, 6e4), usual), (DevicePace(1e9, 0.8, 6e4), None))
    )
    assert (normal.plan.skips, unhurried.plan.skips, slow.plan.max_positions) == (0, 0, normal.plan.max_positions)
    assert slow.steps < normal.steps / 3 and slow.steps * slow.step_s < unhurried.steps * unhurried.step_s / 2


def test_a_scanner_at_1b_moves_under_600_mb_of_tensors():
    backlog = pb.Backlog(total=3000, mean_positions=80, mean_answer=17)
    light = (
        Planner(LLAMA_1B, Recipe(), 192, Codec.INT8)
        .plan(512 << 20, DevicePace(1e10, 0.08, 6e5), backlog, 1e5, 4e14)
        .plan
    )
    assert 3000 * step_bytes(LLAMA_1B, Codec(light.codec), 80, 17 / 80, light.skips) < 530e6


def queue(cluster: str, duties: list[float], avoid: str = "") -> list[Candidate]:
    return [
        Candidate(f"{cluster}-{index}", cluster, avoid, 0, lambda duty=duty: LegForecast(PLAN, 1.0, duty, 10, 0.0))
        for index, duty in enumerate(duties)
    ]


def assigned(script: Script, queues: dict, now: float = 0, servers: int = 4, slots: int = 48, remaining=None):
    members = [Member("split", f"s{index}", "", 1, slots=slots) for index in range(servers)]
    fleet = FleetLoad.of(script.state, members, (), now)
    demands = {name: ClusterDemand(queue, 999, 1.0) for name, queue in queues.items()}
    return list(pacing.choose(fleet, demands, remaining or dict.fromkeys(queues, 1), 1.5))


def test_the_fewest_legs_that_keep_each_server_busy_are_started_in_order():
    choices = assigned(Script(), {"c1": queue("c1", [0.5] * 99)})
    assert [choice.candidate.device for choice in choices] == [f"c1-{index}" for index in range(12)]
    assert set(Counter(choice.server.name for choice in choices).values()) == {3}
    assert len(assigned(Script(), {"c1": queue("c1", [0.125] * 99)})) == 48


def test_a_cluster_has_as_few_replicas_as_can_carry_its_legs():
    assert len({choice.server.name for choice in assigned(Script(), {"c1": queue("c1", [0.125] * 20)})}) == 2
    choices = assigned(Script(), {name: queue(name, [0.125] * 99) for name in ("c1", "c2")}, servers=8)
    assert len(choices) == 96 and len({(choice.server.name, choice.candidate.cluster) for choice in choices}) == 8


def test_a_server_with_little_of_a_clusters_work_hardly_counts_as_a_replica():
    script = Script("a", "b", "c")
    script.assign("a"), script.assign("b", server="s1"), script.assign("c", server="s2", duty=0.01)
    fleet = FleetLoad.of(script.state, [Member("split", f"s{index}", "", 1, slots=48) for index in range(4)], (), 0)
    assert 2 < fleet.concurrency("c1").replicas < 2.1 and fleet.concurrency("c1").legs == 3
    assert fleet.concurrency("c2").replicas == fleet.concurrency("c2").legs == 1


def test_a_cluster_borrows_the_servers_that_another_leaves_idle():
    assert len(assigned(Script(), {"c1": queue("c1", [0.5] * 99)}, remaining={"c1": 1, "c2": 3})) == 9


def test_clusters_share_the_servers_by_their_examples_and_a_rare_one_is_not_starved():
    queues = {name: queue(name, [0.5] * 99) for name in ("c1", "c2")}
    for remaining, expected in ({"c1": 3, "c2": 1}, [9, 3]), ({"c1": 999, "c2": 1}, [11, 1]):
        counts = Counter(choice.candidate.cluster for choice in assigned(Script(), queues, remaining=remaining))
        assert [counts["c1"], counts["c2"]] == expected


def test_slow_devices_cannot_take_every_slot_from_quick_ones():
    choices = assigned(Script(), {"c1": queue("c1", [0.01] * 50 + [0.8] * 5)}, servers=1, slots=8)
    assert sum(choice.forecast.server_s == 0.8 for choice in choices) == 2
    assert len(assigned(Script(), {"c1": queue("c1", [0.01] * 50)}, servers=1, slots=8)) == 8


def test_a_leg_stops_counting_as_load_when_its_server_says_so_or_long_after_its_end():
    script = Script("silent")
    leg = script.assign("silent", duty=1.5)
    waiting = {"c1": queue("c1", [0.5])}
    assert not assigned(script, waiting, now=15, servers=1)
    assert assigned(script, waiting, now=41, servers=1)
    fleet = FleetLoad.of(script.state, [Member("split", "s0", "", 1, slots=48, stopped=[leg.number])], (), 5)
    assert (fleet.legs, fleet.loads["c1"], fleet.peers["c1"]) == (1, 0, 0)


def test_a_device_is_kept_from_the_server_that_failed_it():
    assert {
        assigned(Script(), {"c1": queue("c1", [0.5], avoid="s0")}, servers=2)[0].server.name for _ in range(20)
    } == {"s1"}


def test_cycles_last_a_few_steps_and_lengthen_to_fit_the_store():
    assert cycles.cycle_s(0.05, 0.02, CALM, 14_400) == cycles.SHORTEST_CYCLE_S
    assert cycles.cycle_s(2.0, 0.02, CALM, 14_400) == 2 * cycles.CYCLE_STEPS
    assert cycles.cycle_s(0.05, 0.02, CROWDED, 14_400) == 60
    assert cycles.cycle_s(0.05, 0.02, CROWDED, 160) == 10


def test_a_small_cluster_gets_few_legs_however_many_servers_are_idle():
    assert cycles.most_legs(500, Recipe()) == 2
    fleet = FleetLoad.of(Script().state, [Member("split", "s0", "", 1, slots=48)], (), 0)
    assert len(list(pacing.choose(fleet, {"c1": ClusterDemand(queue("c1", [0.1] * 9), 2, 1.0)}, {"c1": 500}, 1.5))) == 2


def test_legs_at_once_grow_with_the_root_of_the_examples_unless_the_window_needs_more():
    assert [cycles.most_legs(examples, Recipe()) for examples in (2e4, 1e6, 4e6)] == [10, 90, 180]
    assert [cycles.legs_for_window(16e6, 30, elapsed_s, 10_000, Recipe()) for elapsed_s in (0, 5000)] == [4000, 12_000]


def test_legs_differ_in_length_and_lengthen_to_fit_the_store_and_leave_no_scraps():
    lengths = [cycles.leg_s(0.5, 4000, 1.0, Recipe(), CALM) for _ in range(200)]
    assert 6 <= min(lengths) < 7 < 9 < max(lengths) <= 10
    assert cycles.leg_s(0.5, 4000, 1.0, Recipe(), CROWDED) >= 30
    assert min(cycles.leg_s(0.5, 15, 1.0, Recipe(), CALM) for _ in range(200)) > 0.5 * 15


def test_coordinators_fill_different_vacancies_and_any_of_them_an_idle_server():
    members = [Member("split", f"s{index}", "", 1, slots=48) for index in range(4)]

    def filled(name: str, peers: list[str], load: float) -> set[str]:
        fleet = FleetLoad.of(Script().state, members, (), 0)
        for server in fleet.servers.values():
            fleet.add(server, "c1", PLAN, load, True)
        fleet.leave_to_peers(name, peers, 1.0)
        return {
            each.server.name
            for each in pacing.choose(fleet, {"c1": ClusterDemand(queue("c1", [0.1] * 99), 99, 1)}, {"c1": 1}, 1.0)
        }

    assert (filled("a", ["a", "b"], 0.9), filled("b", ["a"], 0.9)) == ({"s0", "s2"}, {"s1", "s3"})
    assert len(filled("a", ["b"], 0.5)) == len(filled("a", [], 0.9)) == 4


def test_a_device_with_more_examples_is_sent_away_for_less_time_within_a_limit():
    assert [pacing.longest_away_s(8000, 25, 3600, size) for size in (0.1, 1, 4, 1e6)] == [160, 160, 40, 20]
    assert pacing.longest_away_s(-50, 25, 3600, 1) == pacing.longest_away_s(8000, 25, -1, 1) == 0


def test_a_newcomer_is_feared_slow_only_in_a_fleet_that_has_slow_devices():
    slowdowns = SlowdownEstimator()
    for index in range(200):
        slowdowns.note(f"d{index}", 1.2)
        slowdowns.note("liar", 1000)
    assert slowdowns.worst == 1.2
    for index in range(20):
        slowdowns.note(f"slow{index}", 8)
    assert slowdowns.worst == 8
    for index in range(300):
        slowdowns.note(f"d{index}", 0.9)
    assert slowdowns.worst == 1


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


def test_a_step_of_many_minutes_gets_a_smaller_batch():
    planner, backlog = (
        Planner(LLAMA_1B, Recipe(), 192, Codec.INT8),
        pb.Backlog(total=9, mean_positions=80, mean_answer=17),
    )
    normal, slow = (planner.plan(512 << 20, DevicePace(1e10 / x, 0.08, 6e5 / x), backlog, 1e5, 4e14) for x in (1, 30))
    assert normal.plan.batch == Recipe().batch > slow.plan.batch
    assert LONGEST_STEP_S / 2 < slow.step_s <= LONGEST_STEP_S


def test_a_leg_counts_against_its_clusters_cap_unless_its_device_is_slow():
    script = Script("late", "slow")
    script.assign("late", leg_s=40)
    script.assign("slow", leg_s=40, is_slow=True)
    fleet = FleetLoad.of(script.state, [Member("split", "s0", "", 1, slots=48)], (), 0)
    assert (fleet.legs, fleet.peers["c1"]) == (2, 1)


def test_a_high_token_limit_costs_only_devices_with_long_examples_and_is_lowered_to_what_fits():
    usual, high = (Planner(LLAMA_1B, Recipe(), limit, Codec.INT8) for limit in (192, 8192))
    assert high.fitted_to(pb.Backlog(longest=150)) == usual
    memory = high.fitted_to(pb.Backlog(longest=2000)).bytes_for(PlanSize(1, 4, 1))
    assert memory < 800 << 20 and high.limit_within(memory) == 2048 > high.limit_within(memory - 1)
