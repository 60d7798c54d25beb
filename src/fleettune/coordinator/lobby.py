"""The check-ins that one coordinator is holding. It is bounded: the rest of a flood waits on its own devices."""

import asyncio
from bisect import insort
from dataclasses import dataclass

from fleettune.coordinator.pacing import Candidate
from fleettune.wire import fleet_pb2 as pb

UNCLUSTERED = ""


@dataclass
class Caller:
    candidate: Candidate
    request: pb.CheckInRequest
    reply: asyncio.Future[pb.CheckInReply | None]
    """None sends the device away, to call again later."""

    def answer(self, reply: pb.CheckInReply | None) -> None:
        if not self.reply.done():
            self.reply.set_result(reply)


class Lobby:
    def __init__(self) -> None:
        self.callers: dict[str, Caller] = {}
        self.queues: dict[str, list[Candidate]] = {}
        """For each cluster that has any: least slack first."""
        self.entered = asyncio.Event()

    def enter(self, caller: Caller, places: int) -> None:
        """If the cluster's places are full, the caller with the most slack is sent away."""
        candidate = caller.candidate
        if earlier := self.callers.get(candidate.device):
            self.leave(earlier)
            earlier.answer(None)
        self.callers[candidate.device] = caller
        queue = self.queues.setdefault(candidate.cluster, [])
        insort(queue, candidate, key=lambda waiting: -waiting.work_s)
        if len(queue) > places:
            last = self.callers[queue[-1].device]
            self.leave(last)
            last.answer(None)
        self.entered.set()

    def leave(self, caller: Caller) -> bool:
        """False if it had left already."""
        candidate = caller.candidate
        if self.callers.get(candidate.device) is not caller:
            return False
        del self.callers[candidate.device]
        self.queues[candidate.cluster].remove(candidate)
        if not self.queues[candidate.cluster]:
            del self.queues[candidate.cluster]
        return True

    def empty(self) -> list[Caller]:
        callers, self.callers, self.queues = list(self.callers.values()), {}, {}
        return callers
