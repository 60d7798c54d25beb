"""Gives a device the tickets with which it measures its loss under several clusters' releases, to choose one."""

from collections.abc import Awaitable, Callable

from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.releases.evaluation import evaluation_ticket
from fleettune.ledger.state import Device
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_CANDIDATES
from fleettune.wire.refusals import Reason, Refused


class CandidateService:
    def __init__(self, context: Context, view: FleetView, enrolled: Callable[[str], Awaitable[Device]]) -> None:
        self._context, self._view, self._enrolled = context, view, enrolled

    async def tickets(self, name: str, request: pb.CandidatesRequest) -> pb.CandidatesReply:
        if len(request.clusters) > MOST_CANDIDATES:
            raise Refused(Reason.MALFORMED, f"a device compares at most {MOST_CANDIDATES} clusters at a time")
        await self._enrolled(name)
        state, reply = self._view.ledger.state, pb.CandidatesReply()
        for cluster in state.centres.keys() & request.clusters if state.round.open else ():
            release = state.clusters[cluster].released
            if release.weights and (ticket := evaluation_ticket(self._context, self._view, name, [release])):
                reply.tickets[cluster].CopyFrom(ticket)
        return reply
