"""The check-ins that one coordinator holds open until a slot is free. It is bounded: other devices retry later."""

import asyncio
from bisect import insort
from dataclasses import dataclass

from fleettune.coordinator.admission.pacing import Candidate
from fleettune.wire import fleet_pb2 as pb

UNCLUSTERED = ""
LEAST_CAPACITY = 96


@dataclass
class WaitingDevice:
    candidate: Candidate
    request: pb.CheckInRequest
    reply: asyncio.Future[pb.CheckInReply | None]
    """None sends the device away, to call again later."""

    def reconsider(self, candidate: Candidate) -> None:
        """Call only while the device is in no queue, since this changes its place in the order."""
        self.candidate = candidate

    def answer(self, reply: pb.CheckInReply | None) -> None:
        if not self.reply.done():
            self.reply.set_result(reply)


class WaitQueue:
    def __init__(self) -> None:
        self.devices: dict[str, WaitingDevice] = {}
        self.queues: dict[str, list[Candidate]] = {}
        """Each cluster's waiting devices, the one with the most work left first."""
        self.peak_legs = 0
        """The most legs at once tonight."""
        self._entered = asyncio.Event()

    @property
    def capacity(self) -> int:
        """The longest queue for one cluster: enough to fill the slots that come free before other devices retry."""
        return max(LEAST_CAPACITY, self.peak_legs // 40)

    def note_legs(self, legs: int) -> None:
        self.peak_legs = max(self.peak_legs, legs)

    def begin_round(self) -> None:
        self.peak_legs = 0

    async def wait_for_devices(self) -> None:
        if not self.devices:
            self._entered.clear()
            await self._entered.wait()

    def enter(self, waiting: WaitingDevice) -> None:
        """If the cluster's queue is full, the device with the least work left is told to retry later."""
        candidate = waiting.candidate
        if earlier := self.devices.get(candidate.device):
            self.leave(earlier)
            earlier.answer(None)
        self.devices[candidate.device] = waiting
        queue = self.queues.setdefault(candidate.cluster, [])
        insort(queue, candidate, key=lambda each: -each.work_s)
        if len(queue) > self.capacity:
            last = self.devices[queue[-1].device]
            self.leave(last)
            last.answer(None)
        self._entered.set()

    def leave(self, waiting: WaitingDevice) -> bool:
        """False if it had left already."""
        candidate = waiting.candidate
        if self.devices.get(candidate.device) is not waiting:
            return False
        del self.devices[candidate.device]
        self.queues[candidate.cluster].remove(candidate)
        if not self.queues[candidate.cluster]:
            del self.queues[candidate.cluster]
        return True

    def empty(self) -> list[WaitingDevice]:
        devices, self.devices, self.queues = list(self.devices.values()), {}, {}
        return devices
