"""Which waiting passes a step takes, in what order, and when it stops."""

import itertools
import time

from fleettune.model.batch import Layout
from fleettune.model.codec import Codec
from fleettune.model.server_half import Pass
from fleettune.split.intake import Intake
from fleettune.split.slot import Exchange, Slot
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.deadlines import SLOW_DEADLINE_S
from fleettune.wire.steps import Callee, LegProgress
from tests.support.orders import a_step

QUICK_S, SLOW_S = 10.0, 1000.0
"""So long that no test's own time matters."""
_legs = itertools.count(1)


def leg(turnaround_s: float, examples: int = 1) -> Slot:
    """It has a pass of so many examples waiting, if any."""
    slot = Slot(pb.Ticket(leg=next(_legs)), turnarounds_s=[turnaround_s])
    if examples:
        send(slot, examples)
    return slot


def send(slot: Slot, examples: int = 1) -> None:
    slot.waiting = Exchange(Pass(Layout((2,) * examples, (1,) * examples), b"", b"", Codec.EXACT, with_loss=False))


def opened(slots: list[Slot], quota: int = 1000, **terms) -> Intake:
    usual = {"quick_s": 3 * QUICK_S, "patience_s": 2 * SLOW_S, "window_s": 320}
    step = a_step(**usual | terms, callees=[Callee("", "", [], quota=quota)])
    for slot in slots:
        slot.hear(step, LegProgress(slot.ticket.leg, 0, 0), lambda _: None)
    return Intake(step, slots)


def taken(intake: Intake) -> list[Slot]:
    return [slot for slot, _ in iter(intake.take, None)]


def go_round(intake: Intake, is_counted: bool = True) -> list[Slot]:
    """Ends each pass that it takes, and has that leg send another."""
    passes = [*iter(intake.take, None)]
    for slot, exchange in passes:
        if is_counted:
            slot.count_step(exchange)
        intake.note_end(slot, is_counted)
        send(slot)
        intake.notice(slot)
    return [slot for slot, _ in passes]


async def test_slow_passes_go_forward_first_and_then_those_that_have_waited_longest():
    older, newer, slow = leg(QUICK_S), leg(QUICK_S), leg(SLOW_S)
    assert taken(opened([newer, slow, older])) == [slow, older, newer]


async def test_a_leg_in_haste_goes_before_one_that_has_waited_a_little_longer():
    much_older, older, hasty = leg(QUICK_S), leg(QUICK_S), leg(QUICK_S)
    hasty.ticket.haste = 3
    for slot, waited_s in (much_older, 4000), (older, 2000), (hasty, 1000):
        slot.waiting.arrived_at -= waited_s
    assert taken(opened([older, hasty, much_older])) == [much_older, hasty, older]


async def test_a_device_that_is_new_to_a_server_is_as_slow_as_its_owner_says_but_is_never_kept_out_for_that():
    step = a_step(quick_s=QUICK_S, slow_s=SLOW_S / 2)
    for said_s, is_slow in (0, False), (SLOW_S, False), (SLOW_S / 10, True):
        slot = Slot(pb.Ticket())
        slot.hear(step, LegProgress(1, 0, 0, said_s), lambda _: None)
        assert slot.is_slow == is_slow


async def test_a_pass_that_is_too_slow_for_a_step_waits_for_a_more_patient_one():
    (slow := leg(100)).turnarounds_s.append(100)
    impatient = opened([slow], slow_s=99)
    assert (taken(impatient), impatient.kept_out) == ([], {slow})
    assert taken(opened([slow], slow_s=100, number=2)) == [slow]


async def test_a_device_that_was_late_twice_is_tried_with_the_slow_ones_and_after_three_times_no_more():
    stalled = leg(0.1)
    stalled.turnarounds_s.extend([100, 100])
    assert stalled.expected_s(a_step(quick_s=0.3, slow_s=2)) == SLOW_DEADLINE_S
    assert not stalled.may_be_in_time(a_step(quick_s=0.3, slow_s=1))
    stalled.turnarounds_s.append(100)
    assert not stalled.may_be_in_time(a_step(quick_s=0.3, slow_s=2))


async def test_a_slow_pass_that_comes_after_the_opening_is_taken_only_if_it_makes_the_step_no_longer():
    slow, as_slow, less_slow = leg(SLOW_S), leg(SLOW_S + 1, examples=0), leg(SLOW_S / 2, examples=0)
    intake = opened([slow, as_slow, less_slow])
    assert taken(intake) == [slow]
    for slot in as_slow, less_slow:
        send(slot)
        intake.notice(slot)
    assert taken(intake) == [less_slow]


async def test_a_step_does_not_wait_for_a_slow_leg_to_send_its_pass():
    now = time.monotonic()
    assert opened([leg(SLOW_S, examples=0)]).first_passes_until(now) < now
    assert opened([leg(QUICK_S, examples=0)]).first_passes_until(now) > now


async def test_a_quick_leg_has_several_turns_only_while_a_slow_pass_is_out():
    alone = opened([quick := leg(QUICK_S)], turns=3)
    assert [go_round(alone) for _ in range(2)] == [[quick], []]
    beside = opened([quick := leg(QUICK_S), slow := leg(SLOW_S)], turns=3, fill_s=SLOW_S)
    assert [go_round(beside) for _ in range(4)] == [[slow, quick], [quick], [quick], []]
    assert not beside.wants_further_passes


async def test_a_step_goes_beyond_its_quota_only_while_a_slow_pass_is_out():
    assert len(taken(opened([leg(QUICK_S) for _ in range(9)], quota=2, stretch=3))) == 2
    assert len(taken(opened([leg(QUICK_S) for _ in range(9)], quota=2, stretch=3, fill_s=SLOW_S))) == 6


async def test_a_leg_whose_pass_has_failed_gets_no_further_turn():
    intake = opened([leg(QUICK_S), leg(SLOW_S)], turns=3, fill_s=SLOW_S)
    assert go_round(intake, is_counted=False) and not go_round(intake)


async def test_a_step_closes_at_its_quota_and_marks_the_passes_that_it_left_behind():
    slots = [leg(QUICK_S, examples=2) for _ in range(5)]
    intake = opened([*slots, leg(QUICK_S, examples=0)], quota=5)
    assert taken(intake) == slots[:3]
    assert not intake.has_passes and intake.first_passes_until(now := time.monotonic()) < now
    intake.close()
    assert all(slot.waiting.was_left_behind for slot in slots[3:])


async def test_slow_passes_never_take_a_whole_step_from_quick_ones():
    slow, quick = [leg(SLOW_S) for _ in range(9)], [leg(QUICK_S) for _ in range(9)]
    assert taken(opened(slow + quick, quota=4)) == slow[:4] + quick[:2]


async def test_a_pass_that_arrives_makes_a_step_look_at_no_other_leg(monkeypatch):
    slots, looked_at = [leg(QUICK_S, examples=0) for _ in range(100)], []
    intake = opened(slots)
    monkeypatch.setattr(
        Slot, "__getattribute__", lambda x, name: looked_at.append(x) or object.__getattribute__(x, name)
    )
    send(slots[0])
    intake.notice(slots[0])
    assert taken(intake) == slots[:1] and intake.first_passes_until(time.monotonic())
    assert {*looked_at} == {slots[0]}
