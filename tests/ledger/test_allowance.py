"""No order of calling, second task or lost leg takes a leg's weight near zero, or a device past its allowance."""

import random
from collections import Counter
from statistics import median_high

import pytest
from msgspec.structs import replace

from fleettune.coordinator.admission import legs
from fleettune.coordinator.rounds import usual
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.state import Leg
from fleettune.wire.refusals import Reason
from tests.support.states import PLAN, Script


class Night(Script):
    """Gives legs as a coordinator does, and keeps its own account of the pulls."""

    def __init__(self, *devices: str) -> None:
        super().__init__(*devices)
        self.pulls: Counter[tuple[str, str]] = Counter()

    def leg(self, device: str, cluster: str = "c1") -> Leg | None:
        own, allowance = self.state.devices[device], self.call_roll(cluster)
        share = legs.share_of(own.remaining, own.pulls.get(cluster, 0.0), allowance)
        examples = min(legs.leg_examples(own.remaining, 16, 1, not own.pull), share.most_examples)
        if (head := self.state.clusters[cluster].head).number < own.highest_version:
            self.write(r.Republish(cluster, head.number))
        terms = {"weight": share.weight, "examples": examples, "allowance": share.allowance}
        return self.assign(device, cluster, **terms) if examples else None

    def store(self, leg: Leg, examples: int) -> None:
        version, given = self.replica_update(leg, examples=examples), leg.assignment
        version.replica.legs[0] = replace(version.replica.legs[0], pull=given.weight * examples)
        self.pulls[given.device, given.cluster] += given.weight * examples
        self.write(version)

    def train(self, leg: Leg, examples: int | None = None) -> None:
        self.store(leg, examples := examples or leg.assignment.examples)
        assert self.write(self.update(leg, examples)).reason is None


@pytest.mark.parametrize("seed", range(200))
def test_every_honest_example_counts_and_nobody_passes_four_of_the_openings_median_devices(seed):
    random.seed(seed)
    names, scale = [f"d{n}" for n in range(random.randint(1, 16))], random.choice([30, 300, 1000])
    work = {}
    for name in names:
        tasks = random.sample(["c1", "c2"], random.choice([1, 1, 2]))
        work[name] = [[task, 1 + min(int(scale * random.lognormvariate(0, 1.3)), 6000)] for task in tasks]
    totals = {name: sum(examples for _, examples in tasks) for name, tasks in work.items()}
    thieves = set(names[: len(names) // 8])
    totals |= dict.fromkeys(thieves, 10**7)
    night, usual_at_opening = Night(*names), {}
    eagerness = {name: 10 ** random.uniform(0, 4) for name in names}
    while waiting := [name for name in names if work[name]]:
        [name] = random.choices(waiting, [eagerness[each] for each in waiting])
        task, device = work[name][0], night.state.devices[name]
        night.report_backlog(name, totals[name], task[0])
        if (leg := night.leg(name, task[0])) is None:
            assert name in thieves
            work[name].pop(0)
            continue
        callers = [each.backlog for each in night.state.devices.values() if task[0] in (each.cluster, *each.pulls)]
        usual_at_opening.setdefault(task[0], median_high(callers))
        assert leg.assignment.weight >= 0.01
        examples = leg.assignment.examples if name in thieves else min(leg.assignment.examples, task[1])
        if random.random() < 0.1 and device.lost_legs < 3:
            night.store(leg, random.randint(1, examples))
            continue
        night.train(leg, examples)
        task[1] -= examples
        if task[1] <= 0 and (name not in thieves or random.random() < 0.05):
            work[name].pop(0)
    assert all(night.state.devices[name].position == totals[name] for name in set(names) - thieves)
    for (name, cluster), pull in night.pulls.items():
        assert pull <= 4 * max(100, usual_at_opening[cluster]), name


@pytest.mark.parametrize("others", [r.Enroll(["ann", "bob"]), r.Invite("token", "ann", False, 1, 1000)])
def test_the_first_caller_is_not_its_own_median(others):
    night = Night("eve")
    night.write(others)
    night.write(r.BacklogReport("eve", 1, "scanner", 10**7, "c1", mean_answer=191))
    assert FleetCensus.of(night.state).usual["c1"].answer_tokens == usual.UNKNOWN.answer_tokens
    assert night.call_roll() == 400


def test_like_devices_train_at_full_weight_once_most_have_called_whatever_the_other_tasks_are():
    night = Night(*(f"d{n}" for n in range(200)))
    for n in range(190):
        night.report_backlog(f"d{n}", *((3000, "c1") if n < 40 else (20, "c2")))
    while night.state.devices["d0"].remaining:
        night.train(leg := night.leg("d0"))
        assert leg.assignment.weight == 1


def test_a_device_with_more_than_can_count_keeps_the_rest():
    night = Night("box", "van1", "van2")
    for name, total in ("van1", 100), ("van2", 100), ("box", 10**6):
        night.report_backlog(name, total)
    while leg := night.leg("box"):
        night.train(leg)
    assert 39_990 < night.state.devices["box"].position <= 40_000 and night.pulls["box", "c1"] <= 400


@pytest.mark.parametrize("terms", [{"weight": 1e-17}, {"weight": 1.5}, {"examples": 101, "allowance": 400}])
def test_the_rules_refuse_a_leg_that_would_not_count_or_that_would_overdraw(terms):
    night = Night("ann")
    night.train(night.assign("ann"), 300)
    record = r.Assignment("ann", 1, "c1", 300, 0, PLAN, "s0", 1, "k", night.state.sequence, **terms)
    assert isinstance(rules.apply(night.state, 99, 0.0, r.Envelope(record, 0, 0.0)), rules.Rejected)


def test_steps_that_are_stored_after_their_leg_has_ended_take_the_room_of_the_next():
    night = Night("eve")
    first, second = (night.assign("eve", examples=300, allowance=400) for _ in range(2))
    night.store(first, 100)
    assert second.number in night.state.legs
    night.store(first, 1)
    assert night.state.answers.get(second.number).reason == Reason.LEG_VOID and not night.state.legs


def test_a_device_that_never_hands_in_sits_out_the_night_and_one_that_does_at_last_goes_on():
    night = Night("flaky")
    night.report_backlog("flaky", 3000)
    device, tried = night.state.devices["flaky"], 0
    while not device.excuse:
        night.store(leg := night.leg("flaky"), 8)
        tried += 1
        assert tried <= 8
    assert device.excuse == Reason.LEGS_LOST and device.unsaved == 3000
    night.write(night.update(leg))
    assert device.excuse is None and device.remaining == 2992


def test_legs_that_are_given_up_before_their_steps_are_stored_count_as_lost_too():
    night = Night("eve")
    earlier = night.assign("eve")
    for _ in range(8):
        later = night.assign("eve")
        night.store(earlier, 8)
        earlier = later
    assert night.state.devices["eve"].excuse == Reason.LEGS_LOST and not night.state.legs


def test_legs_that_a_new_lineage_ends_are_not_held_against_a_device():
    night = Night("ann")
    for _ in range(20):
        night.store(night.assign("ann"), 8)
        night.write(r.Rollback("c1", night.state.clusters["c1"].head.number))
    assert night.state.devices["ann"].excuse is None


@pytest.mark.parametrize(("first", "late"), [(3000, 100), (100, 3000)])
def test_a_crowd_that_comes_late_does_not_change_the_allowance(first, late):
    night = Night("box1", "box2", "box3")
    for name in night.state.devices:
        night.report_backlog(name, first)
    night.train(night.leg("box1"))
    night.write(r.Enroll(vans := [f"van{n}" for n in range(10)]))
    for name in vans:
        night.report_backlog(name, late)
    assert {night.leg(name).assignment.allowance for name in vans} == {4 * first}


def test_the_rules_refuse_a_larger_allowance_than_the_roll_call_fixed_until_the_next_round():
    night = Night("ann", "eve")
    night.call_roll()
    record = r.Assignment("eve", 1, "c1", 0, 0, PLAN, "s0", 1, "k", night.state.sequence, allowance=401)
    assert isinstance(rules.apply(night.state, 99, 0.0, r.Envelope(record, 0, 0.0)), rules.Rejected)
    night.write(r.CloseRound(1, "done")), night.write(r.OpenRound(2, 1000))
    assert not night.state.clusters["c1"].allowance


@pytest.mark.parametrize("first_caller", [1, 10**7])
def test_a_device_that_has_yet_to_call_counts_as_what_it_last_had(first_caller):
    night = Night("ann", "bob", "cat")
    for name in night.state.devices:
        night.report_backlog(name, 3000)
    night.write(r.CloseRound(1, "done")), night.write(r.OpenRound(2, 1000))
    night.write(r.BacklogReport("ann", 2, "scanner", first_caller, "c1"))
    assert night.call_roll() == 12_000


def test_callers_that_have_no_cluster_yet_do_not_raise_an_allowance():
    night = Night("van", "box1", "box2")
    for name, total, cluster in ("van", 122, "c1"), ("box1", 560, None), ("box2", 1592, None):
        night.report_backlog(name, total, cluster)
    assert night.call_roll() == 488


def test_the_first_device_to_reach_the_fleets_second_task_is_not_its_own_median():
    night = Night("ann", "bob", "eve")
    for cluster in "c2", "c1":
        for name in "ann", "bob":
            night.report_backlog(name, 200, cluster)
            night.leg(name, cluster)
    night.write(r.CloseRound(1, "done")), night.write(r.OpenRound(2, 1000))
    night.write(r.BacklogReport("eve", 2, "scanner", 10**7, "c2"))
    assert night.call_roll("c2") == 800


def test_devices_that_never_call_do_not_hold_a_small_cluster_at_the_least_allowance():
    night = Night(*(f"d{n}" for n in range(40)))
    for n in range(35):
        night.report_backlog(f"d{n}", 900, "c1" if n < 3 else "c2")
    assert night.call_roll() == 3600
