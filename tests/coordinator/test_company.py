"""Who trains, waits, rehearses or is refused, and in passes of what size: the real rules, census and decisions."""

from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.aggregator.quorum import is_mixed
from fleettune.coordinator.admission import companions, legs
from fleettune.coordinator.admission.pacing import (
    Load,
    closing_pass_examples,
    late_pass_examples,
    pass_examples,
    rehearsal_length,
    rehearsal_pass_examples,
    rehearsal_ratio,
    rehearsal_turn,
    slow_pass_examples,
)
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.admission.wait_queue import WaitingDevice
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import company
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.company import HERE_IN_A_LEG_S, SUMMONS_S, Admission, Company
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.company import may_rehearse
from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.ops.status.stages import awaited
from fleettune.wire.refusals import Reason, Refused
from tests.support.light import CONFIG, check_in
from tests.support.states import PLAN, Script

LONGEST_S = 288.0


class Night(Script):
    """So many devices are enrolled, and none has called."""

    def __init__(self, devices: int) -> None:
        self.names = [f"d{number}" for number in range(devices)]
        super().__init__(*self.names)

    @property
    def company(self) -> Company:
        return FleetCensus.of(self.state).companies["c1"]

    def call(self, *names: str) -> None:
        for name in names:
            total = self.state.devices[name].position + 100
            report = r.BacklogReport(name, self.state.round.number, "scanner", total, "c1", measures=True)
            self.write(report, at=self.state.time)

    def finish(self, *names: str) -> None:
        self.call(*names)
        for name in names:
            self.hand_in(self.assign(name), at=self.state.time, examples=100)

    def rehearse(self, *names: str) -> None:
        for name in names:
            self.assign(name, is_rehearsal=True)

    def share(self, name: str, claim: int) -> legs.Share:
        device, allowance = self.state.devices[name], self.call_roll()
        return legs.device_share(device, "c1", claim, allowance, is_in_last_part=self.company.is_in_last_part)

    def train(self, name: str, claim: int, most: int = 64) -> int:
        """The examples of one leg, of a device that says it has so many left."""
        self.report_backlog(name, self.state.devices[name].position + claim)
        weight, room, allowance = self.share(name, claim)
        if examples := min(claim, most, room):
            leg = self.assign(name, weight=weight, examples=examples, allowance=allowance)
            version = self.replica_update(leg)
            version.replica.legs[0] = r.LegSteps(leg.number, name, examples, (1,), pull=weight * examples)
            self.write(version), self.write(self.update(leg, examples))
        return examples

    def admit(self, name: str, waited_s: float = 0.0, most: int = 3) -> Admission | None:
        return company.admit(self.company, self.state.devices[name], most, waited_s, LONGEST_S, slots=24)


@pytest.mark.parametrize(("devices", "quorum"), [(1, 1), (2, 1), (3, 2), (4, 2), (5, 3), (400, 3)])
def test_a_fleet_trains_as_soon_as_its_quorum_has_called(devices, quorum):
    night = Night(devices)
    for name in night.names[: quorum - 1]:
        night.call(name)
        assert night.admit(name) is None
    night.call(last := night.names[quorum - 1])
    assert night.admit(last) == Admission(quorum)


def test_a_first_caller_waits_only_so_long_and_is_then_a_shift_of_its_own():
    (night := Night(6)).call("d0")
    assert night.admit("d0", LONGEST_S - 1) is None
    assert night.admit("d0", LONGEST_S) == Admission(1, lacks_company=True)


def test_nobody_waits_for_the_company_of_devices_that_missed_the_last_round_unless_all_did():
    night = Night(6)
    for number, admission in (1, None), (2, Admission(1)):
        night.write(r.CloseRound(number, "its window is ending")), night.write(r.OpenRound(number + 1, 1000))
        night.call("d0")
        assert night.admit("d0") == admission


def test_a_first_shift_waits_only_once_and_is_not_refused_before_others_could_rehearse_for_it():
    (night := Night(6)).call("d0")
    night.assign("d0", lacks_company=True)
    assert night.admit("d0") == Admission(1, lacks_company=True)
    night.finish(*night.names[1:])
    assert night.admit("d0") is None


def test_a_wait_for_company_begins_anew_after_an_absence():
    (night := Night(6)).call("d0")
    device = night.state.devices["d0"]
    for at in 1, 11, 21:
        night.write(r.Waiting("d0", 1, "c1"), at=at)
    assert company.waited_s(device, 31) == 30 and company.waited_s(device, 600) == 0
    night.write(r.Waiting("d0", 1, "c1"), at=600)
    assert company.waited_s(device, 605) == 5


def test_with_a_quorum_of_one_nobody_waits():
    (night := Night(100)).finish(*night.names[1:])
    night.call("d0")
    assert night.admit("d0", most=1) == Admission(1)


@pytest.mark.parametrize(("finished", "left", "are_late"), [(300, 64, True), (300, 65, False), (5000, 100, True)])
def test_devices_that_outnumber_the_reserve_and_the_last_few_are_no_latecomers(finished, left, are_late):
    (night := Night(finished + left)).finish(*night.names[left:])
    night.call(*night.names[:left])
    for name in night.names[-company.RESERVE :]:
        night.state.devices[name].rehearsed = 200
    assert night.company.is_late(night.state.devices["d0"]) == are_late
    assert night.admit("d0") == (None if are_late else Admission(3))


def test_rehearsal_is_called_for_the_last_few_of_a_large_cluster_though_they_are_over_sixteen():
    (night := Night(2000)).finish(*night.names[30:])
    night.call(*(last := night.names[:30]))
    for name in last:
        night.hand_in(night.assign(name), at=night.state.time, examples=60)
    assert night.admit("d0") is None
    night.rehearse(*night.names[30 : 30 + night.company.rehearsers_wanted(slots=24)])
    assert night.admit("d0") == Admission(3)


def test_a_second_shift_trains_though_the_first_has_gone():
    (night := Night(12)).finish(*night.names[:6])
    night.call(*night.names[6:9])
    assert night.admit("d6") == Admission(3)


def test_a_late_device_trains_once_finished_ones_rehearse():
    (night := Night(6)).finish(*night.names[1:])
    assert not night.company.wants_rehearsal(slots=24)
    night.call("d0")
    assert night.admit("d0") is None and night.company.wants_rehearsal(slots=24)
    night.rehearse("d1", "d2")
    assert night.admit("d0") == Admission(3, least_rehearsers=1)


def test_latecomers_that_make_a_quorum_wait_for_rehearsers_and_do_without_only_if_none_come():
    (night := Night(40)).finish(*night.names[4:])
    night.call(*night.names[:4])
    assert night.admit("d0") == Admission(3)
    for name in night.names[10:]:
        night.state.devices[name].rehearsed = 200
    assert night.admit("d0", SUMMONS_S - 1) is None
    assert night.admit("d0", SUMMONS_S) == Admission(3, lacks_rehearsers=True)
    night.assign("d0", lacks_rehearsers=True)
    assert night.admit("d1") == Admission(3, lacks_rehearsers=True)
    night.rehearse(*night.names[4:12])
    assert night.admit("d1") == Admission(3, least_rehearsers=6)


@pytest.mark.parametrize(
    ("absent", "waits_s", "reason"), [(0, SUMMONS_S, Reason.TOO_LATE), (1, LONGEST_S, Reason.NO_COMPANY)]
)
def test_a_late_device_that_finds_no_company_is_refused_and_trains_alone_until_it_has_had_some(absent, waits_s, reason):
    night = Night(6)
    for number, is_refused in (1, True), (2, False), (3, False), (4, True):
        night.finish(*(name for name in night.names[1:] if not (absent and name == f"d{number}")))
        night.call("d0")
        assert night.admit("d0", waits_s - 1) is None
        if is_refused:
            with pytest.raises(Refused, match=f"{reason}: .* keeps 100 examples"):
                night.admit("d0", waits_s)
            night.write(r.BacklogReport("d0", number, "scanner", 100, None, reason))
        else:
            assert night.admit("d0", waits_s) == Admission(1, lacks_company=True)
            night.assign("d0", lacks_company=number == 2)
        night.write(r.CloseRound(number, "done")), night.write(r.OpenRound(number + 1, 1000))


def test_a_latecomers_step_needs_its_rehearsers_however_many_others_are_in_it():
    night = Night(5)
    late = [night.assign(name, quorum=3, least_rehearsers=2).assignment for name in night.names[:3]]
    rehearsing = [night.assign(name, is_rehearsal=True).assignment for name in night.names[3:]]
    assert is_mixed(late + rehearsing) and not is_mixed(late + rehearsing[:1])


def test_the_last_few_of_a_large_cluster_wait_for_rehearsers_and_train_among_many():
    (night := Night(400)).finish(*night.names[4:])
    night.call(*night.names[:4])
    assert night.admit("d0") is None
    night.rehearse("d10", "d11")
    assert night.admit("d0").quorum == 3


def test_the_last_few_do_not_wait_for_those_of_them_that_hold_a_leg_and_are_silent():
    (night := Night(400)).finish(*night.names[4:])
    night.call(*night.names[:4]), night.rehearse("d10", "d11")
    night.assign("d1"), night.assign("d2")
    assert night.admit("d0").quorum == 3


def test_a_device_that_begins_after_the_fleet_stays_late_and_one_that_only_finishes_last_is_not():
    (night := Night(20)).finish(*night.names[2:])
    night.call("d0", "d1")
    late, last = night.state.devices["d0"], night.state.devices["d1"]
    night.hand_in(night.assign("d1"), at=0, examples=60)
    assert night.company.is_late(late) and not night.company.is_late(last)
    night.hand_in(night.assign("d0", is_late=True), at=0, examples=60)
    assert night.company.is_late(late) and night.company.latecomers == 1
    assert rehearsal_length(night.company.ever_late, own=100, rehearsed=0) == 1
    night.hand_in(night.assign("d0", is_late=True), at=0, examples=40), night.rehearse("d0")
    night.assign("d1", is_late=True)
    assert rehearsal_length(night.company.ever_late, own=100, rehearsed=0) == 0.5


@pytest.mark.parametrize(("devices", "claim"), [(20, 300), (40, 300), (40, 3000), (100, 100), (100, 400)])
def test_a_late_tenth_is_outweighed_in_each_step_and_for_as_long_as_it_trains(devices, claim):
    (night := Night(devices)).finish(*night.names[(late := devices // 10) :])
    night.call(*night.names[:late])
    counted, load = night.company, Load(100 * devices, devices)
    weight = night.share("d0", claim).weight
    pull = weight * rehearsal_ratio(late, counted.reserve)
    in_a_step = late * weight * late_pass_examples(late, counted.finished, pull, load, 16)
    assert 16 * rehearsal_pass_examples(100, load, 16) >= 4.5 * in_a_step
    assert 200 * counted.reserve >= 7.9 * late * weight * claim


@pytest.mark.parametrize("examples", [48, 100, 400, 3000])
def test_a_latecomer_is_saved_in_full_and_counts_for_about_one_median_device_at_most(examples):
    (night := Night(8)).finish(*night.names[1:])
    for left in range(examples, 0, -64):
        night.train("d0", left)
    assert night.state.devices["d0"].position == examples
    assert night.state.devices["d0"].pull == pytest.approx(min(examples, 100), rel=0.15)


@pytest.mark.parametrize("on_time", [0, 40, 200])
@pytest.mark.parametrize("claim", [24, 400, 10**7])
def test_no_claim_gets_over_a_third_of_the_allowance_in_the_last_third_of_the_night(on_time, claim):
    (night := Night(8)).call(*night.names)
    night.train("d0", 300, most=on_time)
    for name in night.names[1:]:
        night.train(name, 100, most=67)
    while night.train("d0", claim, most=1000):
        pass
    assert night.state.devices["d0"].pull == pytest.approx(on_time + 400 / 3, abs=0.1)


def test_a_lowered_allowance_stays_for_the_round_though_more_devices_call():
    (night := Night(9)).finish("d1", "d2")
    night.train("d0", 400)
    night.call(*night.names[3:])
    assert (night.share("d0", 336).allowance, night.share("d3", 100).allowance) == pytest.approx((400 / 3, 400))
    record = r.Assignment("d0", 1, "c1", 64, 0, PLAN, "s0", 1, "k", night.state.sequence, allowance=400)
    assert "smaller allowance" in rules.apply(night.state, 99, 0.0, r.Envelope(record, 0, 0.0)).why
    night.write(r.CloseRound(1, "done")), night.write(r.OpenRound(2, 1000))
    night.call(*night.names)
    assert night.share("d0", 100).allowance == 400


def test_a_large_device_that_keeps_pace_with_its_cluster_keeps_its_weight():
    (night := Night(8)).call(*night.names)
    for left in range(100, 10, -10):
        assert night.share("d0", 10 * left).weight == pytest.approx(0.3)
        night.train("d0", 10 * left, most=100)
        for name in night.names[1:]:
            night.train(name, left, most=10)


def test_all_of_a_devices_turns_of_rehearsal_lengthen_steps_less_than_its_new_examples_did():
    turn = rehearsal_turn(100, wanted=15, reserve=64)
    assert sum(turn * rehearsal_length(1, own=100, rehearsed=done) for done in range(0, 200, turn)) < 100


@pytest.mark.parametrize(("finished", "spent", "gives_way"), [(40, 0, True), (20, 0, False), (40, 20, False)])
async def test_a_rehearser_gives_way_for_one_call_after_its_turn_if_others_can_relieve_it(
    monkeypatch, finished, spent, gives_way
):
    monkeypatch.setattr(companions, "HOLD_S", companions.LOOK_EVERY_S)
    (night := Night(1 + finished)).finish(*night.names[1:])
    night.call("d0"), night.rehearse("d1"), night.call_roll()
    for name in night.names[3 : 3 + spent]:
        night.state.devices[name].rehearsed = 200
    ledger = Mock(state=night.state, now=lambda: 0.0, propose=AsyncMock(side_effect=night.write))
    view = FleetView(ledger, Mock(), Mock(), Mock(), servers=[Mock(slots=24)])
    service = companions.Companions(view, Planner(CONFIG, Recipe(), 192, Codec.INT8), Settings())

    async def is_called_on(name: str) -> bool:
        answer = await service.stand_by(name, check_in(total=100, position=100, rehearses=["c1"]))
        assert isinstance(answer, WaitingDevice) or answer.HasField("call_again_s")
        return isinstance(answer, WaitingDevice)

    assert [await is_called_on(name) for name in ("d1", "d2", "d1")] == [not gives_way, True, True]


@pytest.mark.parametrize(
    ("devices", "late", "each"), [(4, 1, 57), (5, 1, 400), (8, 2, 100), (40, 10, 100), (300, 20, 900)]
)
def test_latecomers_of_the_usual_size_finish_before_the_rehearsal_runs_out(devices, late, each):
    load, reserve = Load(devices * each, devices), min(devices - late, company.RESERVE)
    size = late_pass_examples(late, devices - late, rehearsal_ratio(late, reserve), load, 16)
    assert each / size * min(reserve, 16) * rehearsal_pass_examples(each, load, 16) < 0.8 * 2 * each * reserve


def test_a_large_reserve_rehearses_in_short_turns_and_a_small_one_without_a_break():
    assert rehearsal_turn(100, wanted=15, reserve=64) == 50
    assert rehearsal_turn(100, wanted=15, reserve=3) == rehearsal_turn(100, wanted=96, reserve=64) == 200


def test_silent_and_paused_devices_are_no_company():
    (night := Night(4)).call(*night.names)
    night.assign("d1")
    night.write(r.BacklogReport("d2", 1, "scanner", 100, "c1", pause="in use"))
    assert night.company.working == 3
    night.write(r.Waiting("d0", 1, "c1"), at=HERE_IN_A_LEG_S + 1)
    assert (night.company.working, night.company.awaited) == (1, 3) and night.admit("d0") is None


def test_rehearsal_fills_a_step_and_leaves_slots_for_new_work():
    (night := Night(40)).finish(*night.names[1:])
    night.call("d0")
    night.rehearse(*night.names[1:7])
    assert night.company.wants_rehearsal(slots=24) and not night.company.wants_rehearsal(slots=8)
    night.rehearse(*night.names[7:16])
    assert not night.company.wants_rehearsal(slots=24)


@pytest.mark.parametrize(
    ("most", "server", "is_taken"),
    [((3, 3), "s0", True), ((2, 3), "s1", False), ((3, 2), "s0", False), ((3, 2), "s1", True)],
)
def test_the_rules_take_no_more_rehearsals_than_a_cluster_wants_or_a_server_can_spare(most, server, is_taken):
    (night := Night(4)).finish("d0", "d1", "d2")
    night.rehearse("d1", "d2")
    terms = {"is_rehearsal": True, "most_rehearsals": most}
    record = r.Assignment("d0", 1, "c1", 100, 0, PLAN, server, 1, "k", night.state.sequence, **terms)
    assert isinstance(rules.apply(night.state, 99, 0.0, r.Envelope(record, 0, 0.0)), rules.Rejected) != is_taken


def test_of_two_devices_that_wait_for_each_other_in_two_clusters_only_the_later_clusters_waits_on():
    night = Night(2)
    for name, done, due in ("d0", "c2", "c1"), ("d1", "c1", "c2"):
        night.report_backlog(name, 200, done)
        night.hand_in(night.assign(name, done), at=0, examples=100)
        night.report_backlog(name, 200, due)
    assert [each.elsewhere for each in FleetCensus.of(night.state).companies.values()] == [1, 1]
    night.write(r.Waiting("d0", 1, "c1")), night.write(r.Waiting("d1", 1, "c2"))
    assert [each.elsewhere for each in FleetCensus.of(night.state).companies.values()] == [0, 1]
    night.write(r.Waiting("d1", 1, "c2", begins_anew=True), at=20)
    assert company.waited_s(night.state.devices["d1"], 25) == 5


def test_a_device_that_still_waits_for_company_when_the_round_closes_may_do_without_in_the_next():
    (night := Night(6)).call("d0")
    for record in r.Waiting("d0", 1, "c1"), r.CloseRound(1, "its window is ending"), r.OpenRound(2, 1000):
        night.write(record)
    assert night.state.devices["d0"].was_left_out


def test_a_rehearsal_acknowledges_nothing_and_is_no_lost_leg():
    (night := Night(2)).finish("d0")
    device, leg = night.state.devices["d0"], night.assign("d0", is_rehearsal=True)
    version = night.replica_update(leg, examples=8)
    version.replica.legs[0] = r.LegSteps(leg.number, "d0", 8, (1,), pull=8.0, is_rehearsal=True)
    night.write(version)
    assert night.write(night.update(leg)).reason == Reason.LEG_VOID
    assert (device.position, device.lost_legs, device.rehearsed, device.pulls) == (100, 0, 8, {"c1": 108})


@pytest.mark.parametrize("end", [r.Waiting("d0", 1), r.CloseRound(1, "done")])
def test_a_rehearsal_ends_when_its_device_stands_by_again_or_the_round_closes(end):
    (night := Night(2)).finish("d0")
    night.rehearse("d0")
    night.write(end)
    assert not night.state.legs


def test_work_that_a_rollback_has_set_aside_is_not_rehearsed():
    (night := Night(2)).finish("d1")
    night.write(r.CloseRound(1, "done")), night.write(r.OpenRound(2, 1000))
    night.finish("d0")
    night.write(r.Rollback("c1", night.state.clusters["c1"].kept[1].number))
    record = r.Assignment("d0", 2, "c1", 100, 0, PLAN, "s0", 1, "k", night.state.sequence, is_rehearsal=True)
    assert "set aside" in rules.apply(night.state, 99, 0.0, r.Envelope(record, 0, 0.0)).why


def test_status_says_who_waits_for_company():
    (night := Night(6)).call("d0")
    night.write(r.Waiting("d0", 1, "c1"))
    assert "1 device waiting for more of its cluster's devices to train with (d0)" in awaited(night.state, 1.0)
    night.assign("d0", lacks_company=True)
    assert "1 device training (d0)" in awaited(night.state, 1.0)


def test_a_device_rehearses_twice_its_examples_and_never_passes_its_allowance():
    (night := Night(2)).finish("d0")
    device = night.state.devices["d0"]
    assert legs.rehearsal_share(device, "c1", allowance=400).most_examples == 200
    weight, examples, _ = legs.rehearsal_share(device, "c1", allowance=150)
    assert examples == 200 and 45 < weight * examples < 50
    device.rehearsed = 200
    assert not legs.rehearsal_share(device, "c1", allowance=400).most_examples


def test_the_reserve_is_all_of_a_small_cluster_and_another_few_of_a_large_one_each_round():
    def drawn(members, secret):
        return {n for n in range(members) if company.is_in_reserve(f"d{n}", Company(members), secret)}

    assert len(drawn(40, 1)) == 40 and 40 < len(drawn(13_000, 1)) < 90 and len(drawn(13_000, 1) & drawn(13_000, 2)) < 5


def test_other_finished_devices_relieve_a_reserve_that_latecomers_have_used_up():
    (night := Night(200)).finish(*night.names[1:])
    night.call("d0")

    def able() -> list[str]:
        counted, devices = night.company, night.state.devices
        drawn = (name for name in night.names[1:] if company.is_in_reserve(name, counted, night.state.round.secret))
        return [name for name in drawn if legs.rehearsal_share(devices[name], "c1", allowance=400).most_examples]

    for name in able():
        night.state.devices[name].rehearsed = 200
    assert able()


async def test_each_latecomer_in_a_row_finds_rehearsers_that_are_still_calling_and_none_can_use_up_all(monkeypatch):
    monkeypatch.setattr(companions, "LOOK_EVERY_S", 1e-9), monkeypatch.setattr(companions, "HOLD_S", 1e-9)
    (night := Night(250)).finish(*(calling := night.names[3:]))
    night.call_roll()
    view = FleetView(Mock(state=night.state, now=lambda: 0.0), Mock(), Mock(), Mock(), servers=[Mock(slots=24)])
    service = companions.Companions(view, Planner(CONFIG, Recipe(), 192, Codec.INT8), Settings())

    async def use_up_some() -> int:
        view.company, used = Mock(return_value=night.company), 0
        for name in [*calling]:
            answer = await service.stand_by(name, check_in(total=100, position=100, rehearses=["c1"], stays=True))
            if isinstance(answer, WaitingDevice):
                night.state.devices[name].rehearsed, used = 200, used + 1
            elif answer.finished:
                calling.remove(name)
        return used

    assert not await use_up_some()
    for late in night.names[:3]:
        night.call(late)
        assert await use_up_some() == 15
        leg = night.assign(late, is_late=True, allowance=400, examples=100)
        while await use_up_some():
            pass
        night.hand_in(leg, at=0, examples=100)


async def test_about_256_finished_devices_of_a_large_cluster_stay_to_relieve_the_reserve(monkeypatch):
    monkeypatch.setattr(companions, "LOOK_EVERY_S", 1e-9), monkeypatch.setattr(companions, "HOLD_S", 1e-9)
    (night := Night(400)).finish(*night.names[1:])
    night.call_roll()
    view = FleetView(Mock(state=night.state, now=lambda: 0.0), Mock(), Mock(), Mock(), servers=[Mock(slots=24)])
    request = check_in(total=100, position=100, rehearses=["c1"], stays=True)
    service = companions.Companions(view, Mock(), Settings())
    answers = [await service.stand_by(name, request) for name in night.names[1:]]
    assert sum(not each.finished for each in answers) == pytest.approx(256, rel=0.15)


@pytest.mark.parametrize(
    ("devices", "each", "least", "most"), [(1000, 900, 12, 16), (13_000, 100, 12, 16), (12, 1000, 4, 12), (1, 1, 1, 1)]
)
def test_a_usual_pass(devices, each, least, most):
    assert least <= pass_examples(each, each, Load(devices * each, devices), 16) <= most


@pytest.mark.parametrize("sizes", [(300, 1200), (300, 300, 3000), (500, 1000, 1500, 2000)])
def test_devices_of_uneven_sizes_take_as_many_passes(sizes):
    passes = [own / pass_examples(own, own, Load(sum(sizes), len(sizes), max(sizes) / 16), 16) for own in sizes]
    assert max(passes) == pytest.approx(min(passes))


@pytest.mark.parametrize(("devices", "least"), [(12, 1), (256, 4), (960, 15)])
def test_one_false_claim_makes_a_clusters_passes_only_so_small(devices, least):
    assert pass_examples(1000, 1000, Load(1000 * devices, devices, most_passes=10**7), 16) == pytest.approx(least)


def test_a_cluster_that_is_short_of_time_stops_waiting_for_its_neediest_device_and_still_rehearses_for_it():
    load = Load(12_000, 12, most_passes=1000, trained=1200)
    assert pass_examples(1000, 900, load._replace(window_used=0.14), 16) == 1
    assert pass_examples(1000, 900, load._replace(window_used=0.16), 16) > 9
    assert rehearsal_pass_examples(1000, load._replace(window_used=0.9), 16) == 1


def test_a_slow_device_holds_back_no_new_work_and_rehearsal_lasts_for_it():
    load = Load(12_000, 12, slow_passes=1000)
    assert pass_examples(1000, 1000, load, 16) > 9
    assert rehearsal_pass_examples(1000, load, 16) == 1


@pytest.mark.parametrize(("trained", "examples"), [(0, 4), (5000, 8), (9000, 16)])
def test_a_slow_devices_pass_makes_up_only_for_the_steps_that_it_has_missed(trained, examples):
    assert slow_pass_examples(4, 400, Load(10_000, 25, trained=trained), 16) == pytest.approx(examples)


def test_a_cluster_keeps_pace_with_no_device_that_is_slow_silent_or_finished():
    (night := Night(4)).finish("d3")
    night.call("d0", "d1", "d2")
    for name, largest_pass in zip(night.names, (4, 2, 1, 1), strict=True):
        night.state.devices[name].largest_pass = largest_pass
    night.state.devices["d2"].is_slow = True
    assert (night.company.most_passes, night.company.slow_passes) == (50, 100)
    night.write(r.Waiting("d0", 1, "c1"), at=HERE_IN_A_LEG_S + 1)
    assert night.company.most_passes == 25


def test_a_late_device_catches_up_in_no_fewer_than_half_a_nights_passes():
    sizes = [pass_examples(400, 400, Load(10_000, 25, trained=trained), 16) for trained in (0, 3000, 5000, 9600)]
    assert sizes == pytest.approx([4, 4 / 0.7, 8, 8])


def test_a_small_devices_last_leg_ends_within_a_few_steps_of_its_cluster():
    load = Load(8115, 96, trained=6900)
    assert 2 > pass_examples(35, 14, load, 16) > closing_pass_examples(14, 0, load._replace(trained=3000), 16)
    assert closing_pass_examples(14, 900, load, 16) == 6


def test_sixteen_that_rehearse_make_a_step_of_the_usual_size():
    load = Load(16_384, 64)
    assert 16 * rehearsal_pass_examples(256, load, 16) == 32 * pass_examples(256, 256, load, 16)


def test_a_device_that_waits_in_one_cluster_is_not_at_work_in_a_leg_that_it_gave_up_in_another():
    (night := Night(6)).finish(*night.names[1:])
    night.call("d0"), night.assign("d0", "c2"), night.write(r.Waiting("d0", 1, "c1"))
    assert night.company.wants_rehearsal(slots=24)


@pytest.mark.parametrize("last_cluster", [None, "c1"])
def test_devices_that_wait_for_founders_are_awaited_only_once_a_cluster_is_founded(last_cluster):
    (night := Night(6)).call("d0")
    for name in night.names[1:]:
        night.write(r.BacklogReport(name, 1, "scanner", 100, last_cluster, is_stray=True, unlike_clusters=2))
    assert night.admit("d0") == Admission(1)
    night.write(r.Regroup(night.state.grouping, {}, [r.NewCluster(b"3", None)], ""))
    assert night.company.members == 6


@pytest.mark.parametrize("last", [2, 3])
def test_a_large_clusters_last_devices_train_under_differential_privacy_only_if_they_make_a_quorum(monkeypatch, last):
    (night := Night(200)).finish(*night.names[last:])
    night.call(*night.names[:last])
    monkeypatch.setattr(type(night.state), "is_private", True)
    assert not may_rehearse(night.state, night.state.clusters["c1"])
    if last == 3:
        assert night.admit("d0", SUMMONS_S) == Admission(3, lacks_rehearsers=True)
    else:
        with pytest.raises(Refused, match="too_late"):
            night.admit("d0", SUMMONS_S)
