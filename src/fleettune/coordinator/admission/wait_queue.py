"""The check-ins that one coordinator holds open until a server wants a leg. It is bounded: others call again later."""

import asyncio
from bisect import insort
from dataclasses import dataclass, field

from fleettune.coordinator.rounds.company import Admission
from fleettune.ledger.records import Plan
from fleettune.wire import fleet_pb2 as pb

CAPACITY = 256


@dataclass(eq=False)
class WaitingDevice:
    name: str
    cluster: str | None
    """None until the first clusters are formed."""
    plan: Plan
    urgency: float
    request: pb.CheckInRequest
    is_first: bool = False
    """Whether it has yet to teach its cluster anything tonight. Those go first, or a short night would leave out
    every device that has little."""
    is_late: bool = False
    pass_examples: float = 0.0
    """The mean of its passes, if they are not all to have the plan's batch."""
    largest_pass: float = 0.0
    """The most examples that it could take in one."""
    haste: float = 1.0
    """How many passes it is to get for each of a usual leg's."""
    admission: Admission = field(default_factory=Admission)
    reply: asyncio.Future[pb.CheckInReply | None] = field(default_factory=asyncio.Future)
    """None sends the device away, to call again later."""

    def answer(self, reply: pb.CheckInReply | None) -> None:
        if not self.reply.done():
            self.reply.set_result(reply)


class WaitQueue:
    def __init__(self) -> None:
        self.devices: dict[str, WaitingDevice] = {}
        self.in_order: list[WaitingDevice] = []
        """Those that wait for a first leg, and then the others; the most urgent of each first."""

    def enter(self, waiting: WaitingDevice) -> None:
        """Queues a device. If the queue is full, its last device is sent away."""
        if earlier := self.devices.get(waiting.name):
            self._send_away(earlier)
        self.devices[waiting.name] = waiting
        insort(self.in_order, waiting, key=lambda each: (not each.is_first, -each.urgency))
        if len(self.in_order) > CAPACITY:
            self._send_away(self.in_order[-1])

    def leave(self, waiting: WaitingDevice) -> bool:
        """False if it had left already."""
        if self.devices.get(waiting.name) is not waiting:
            return False
        del self.devices[waiting.name]
        self.in_order.remove(waiting)
        return True

    def empty(self) -> list[WaitingDevice]:
        devices, self.devices, self.in_order = self.in_order, {}, []
        return devices

    def _send_away(self, waiting: WaitingDevice) -> None:
        self.leave(waiting)
        waiting.answer(None)
