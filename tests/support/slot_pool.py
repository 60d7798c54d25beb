"""A split server's pool of slots."""

from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.split.pool import SlotPool
from fleettune.split.settings import Settings
from fleettune.split.slot import Slot
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.steps import LegProgress
from tests.support.light import CONFIG
from tests.support.orders import a_step


def pool_of(count: int, patience_s: float, is_slow: bool = False) -> tuple[SlotPool, list[Slot]]:
    """Of four slots. A step has just named each leg."""
    pool, step = SlotPool(CONFIG, Recipe(), Settings(slots=4), 768), a_step(quick_s=1, patience_s=patience_s)
    terms = {"batch": 8, "max_examples": 80, "max_positions": 768, "codec": Codec.INT8}
    slots = [pool.admit(pb.Ticket(device=f"d{number}", leg=1 + number, **terms)) for number in range(count)]
    for slot in slots:
        slot.turnarounds_s.append(2.0 if is_slow else 0.5)
        slot.hear(step, LegProgress(slot.ticket.leg, 0, 0), lambda _: None)
    return pool, slots
