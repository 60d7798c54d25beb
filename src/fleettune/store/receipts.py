"""Word to a cluster's owner that a leg is waiting for its passes to be stored.

Only a hint: a leg whose word is lost gets its receipt with the next version that is due anyway.
"""

import struct
import time
from typing import NamedTuple

from fleettune.store.bus import Bus
from fleettune.wire.steps import LONGEST_UNSTORED_S

_SUBJECT = "receipts"
_MESSAGE = struct.Struct("<QQ")


class Wait(NamedTuple):
    steps: int
    """The passes that it wants a receipt for."""
    since: float


async def ask_for_version(bus: Bus, leg: int, steps: int) -> None:
    await bus.publish(_SUBJECT, _MESSAGE.pack(leg, steps))


async def waiting_legs(bus: Bus) -> dict[int, Wait]:
    """The legs of any cluster that have lately asked. It is kept up to date."""
    waiting: dict[int, Wait] = {}

    def hear(message: bytes) -> None:
        (leg, steps), now = _MESSAGE.unpack(message), time.monotonic()
        waiting.pop(leg, None)
        waiting[leg] = Wait(steps, now)
        while waiting[oldest := next(iter(waiting))].since < now - 2 * LONGEST_UNSTORED_S:
            del waiting[oldest]

    await bus.subscribe(_SUBJECT, hear)
    return waiting
