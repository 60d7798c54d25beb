"""How long a leg may keep its slot, and how many more legs a server asks for."""

import time
from dataclasses import replace
from unittest.mock import Mock

import pytest

from fleettune.model.recipe import Recipe
from fleettune.split.demand import BusyShare, legs_wanted
from fleettune.split.pool import SlotPool
from fleettune.split.settings import Settings
from fleettune.split.slot import SILENT_S, UNLISTED_S, Exchange, Slot
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.light import CONFIG
from tests.support.orders import a_step
from tests.support.slot_pool import pool_of


@pytest.mark.parametrize(
    ("legs", "is_named", "later_s", "kept"),
    [(2, True, SILENT_S + 1, 2), (3, True, SILENT_S - 1, 3), (3, True, SILENT_S + 1, 0), (2, False, UNLISTED_S + 1, 0)],
)
def test_a_silent_leg_keeps_its_slot_while_it_is_named_and_slots_are_plenty(monkeypatch, legs, is_named, later_s, kept):
    pool, slots = pool_of(legs, 600)
    later = time.monotonic() + later_s
    monkeypatch.setattr("fleettune.split.slot.time", Mock(monotonic=lambda: later))
    for slot in slots * is_named:
        slot.hear_roll_call(0)
    pool.tidy(later, 0.0)
    assert len(pool.slots) == len(pool.by_leg) == kept


def test_a_full_server_waits_while_a_wide_models_tensors_cross_a_slow_link(monkeypatch):
    monkeypatch.setattr(Slot, "is_unlisted", lambda *_: False)
    pool = SlotPool(replace(CONFIG, width=2048), Recipe(), Settings(slots=1), 768)
    slot = pool.admit(pb.Ticket(device="far", leg=1))
    for later_s, kept in (150, 1), (600, 0):
        pool.tidy(slot.opened_at + later_s, 0.0)
        assert len(pool.slots) == kept


async def test_a_slow_device_on_the_full_plan_may_take_four_steps_and_then_only_close():
    _, (slot,) = pool_of(1, 600, is_slow=True)
    with pytest.raises(Refused, match="light plan"):
        for _ in range(9):
            request = pb.ForwardRequest(stamp=slot.stamp, lengths=[9], answers=[2])
            slot.count_step(Exchange(slot.check_forward(request, 192)))
    assert slot.steps == 4


async def test_a_slow_leg_makes_up_for_the_steps_that_kept_it_out_and_for_no_more():
    def take_pass(examples: int) -> None:
        request = pb.ForwardRequest(stamp=slot.stamp, lengths=[9] * examples, answers=[2] * examples)
        slot.count_step(Exchange(slot.check_forward(request, 192)))

    slot = Slot(pb.Ticket(batch=2, pass_examples=2, max_examples=80, max_positions=768), largest_pass=8)
    with pytest.raises(Refused, match="more examples"):
        take_pass(3)
    for weights in 0, 1, 1, 2, 3, 4:
        slot.note_kept_out(a_step(weights=weights))
    extras = []
    for _ in range(3):
        extras.append(slot.extra_examples)
        take_pass(2 + slot.extra_examples)
    assert extras == [6, 4, 0]
    with pytest.raises(Refused, match="more examples"):
        take_pass(9)


async def test_a_private_legs_passes_never_grow():
    slot = Slot(pb.Ticket(batch=1, is_private=True), largest_pass=8)
    slot.note_kept_out(a_step())
    assert not slot.extra_examples


def test_a_server_wants_legs_only_while_it_is_idle_has_room_and_keeps_up():
    assert legs_wanted(0.0, 40, 0, 100) > legs_wanted(0.8, 40, 0, 100) > 0
    assert legs_wanted(0.0, 40, 0, 3) == 3
    assert legs_wanted(0.0, 8, 8, 100) == 0
    assert legs_wanted(1.0, 40, 0, 100) == legs_wanted(0.0, 40, 20, 100) == 0


@pytest.mark.parametrize("is_slow", [False, True])
async def test_a_pass_that_found_no_room_holds_back_new_legs_unless_it_is_slow(is_slow):
    _, (slot,) = pool_of(1, 600, is_slow=is_slow)
    work = slot.check_forward(pb.ForwardRequest(stamp=slot.stamp, lengths=[9], answers=[2]), 192)
    slot.count_step(Exchange(work))
    slot.waiting = Exchange(work)
    assert not slot.is_queued(slot.opened_at)
    slot.waiting.was_left_behind = True
    assert slot.is_queued(slot.opened_at) != is_slow


def test_the_busy_share_follows_the_latest_seconds_however_often_it_is_read():
    seldom, often = BusyShare(0), BusyShare(0)
    shares = [often.update(tenths / 10, tenths / 20) for tenths in range(1, 101)]
    assert shares[-1] == pytest.approx(seldom.update(10, 5)) == pytest.approx(0.5, abs=0.01)
