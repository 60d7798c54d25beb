"""How long a leg may keep its slot, and how many devices may keep their connections."""

import time

import pytest
from fleettune.split.connections import IDLE_S, SPARE_CONNECTIONS, IdleConnections

from fleettune.model.batch import Layout
from fleettune.model.recipe import Recipe
from fleettune.split.pool import SlotPool
from fleettune.split.settings import Settings
from fleettune.split.slot import Slot
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.light import CONFIG

PATIENCE_S = 15


def pool_of(count: int) -> tuple[SlotPool, list[Slot]]:
    """Of four slots. Each leg began ten minutes ago, and its device has just called."""
    pool = SlotPool(CONFIG, Recipe(), Settings(slots=4), 768, on_release=lambda slot: None)
    terms = {"leg": 1, "batch": 8, "max_examples": 80, "max_positions": 768, "seconds": 2, "patience_s": PATIENCE_S}
    slots = [pool.admit(pb.Ticket(device=f"d{number}", codec=2, **terms)) for number in range(count)]
    for slot in slots:
        slot.opened_at -= 600
    return pool, slots


@pytest.mark.parametrize(("legs", "silent_s", "kept"), [(2, 0, 2), (2, PATIENCE_S + 1, 0), (3, 0, 0)])
def test_a_leg_far_over_its_time_keeps_its_slot_while_it_calls_and_slots_are_plenty(legs, silent_s, kept):
    pool, _ = pool_of(legs)
    pool.tidy(time.monotonic() + silent_s, 0.0)
    assert len(pool.slots) == kept


def test_a_leg_far_over_its_time_may_take_its_first_step_and_close_but_no_more():
    _, (slot,) = pool_of(1)
    slot.count_step(layout := slot.check_forward(pb.ForwardRequest(stamp=slot.stamp, lengths=[9], answers=[2]), 192))
    assert layout == Layout((9,), (2,))
    with pytest.raises(Refused, match="may only close"):
        slot.check_forward(pb.ForwardRequest(stamp=slot.stamp, lengths=[9], answers=[2]), 192)
    slot.check_close(pb.CloseRequest(stamp=slot.stamp))


def test_idle_devices_never_take_all_the_spare_connections():
    idle = IdleConnections()
    kept = [number for number in range(1000) if idle.keep(f"d{number}", now=0)]
    assert 0 < len(kept) < SPARE_CONNECTIONS
    idle.resume("d0")
    assert idle.keep("next", now=1) and not idle.keep("another", now=1)
    assert idle.keep("another", now=IDLE_S + 1)
