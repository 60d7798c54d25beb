"""Answers devices that offer to measure a night's last version: wait, here is a ticket, or there is no need."""

import math
from collections.abc import Awaitable, Callable

from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.releases.evaluation import evaluation_ticket
from fleettune.coordinator.releases.judging import history, trusted_nights
from fleettune.ledger.records import Measurement
from fleettune.ledger.releases import KEPT_REVIEWS, is_drawn
from fleettune.ledger.state import Device, State, Version
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_MEASURED
from fleettune.wire.refusals import Reason, Refused, TryAgain

HIGHEST_LOSS = 30.0
LONGEST_WAIT_S = 20.0


class MeasurementService:
    def __init__(self, context: Context, view: FleetView, enrolled: Callable[[str], Awaitable[Device]]) -> None:
        self._context = context
        self._view = view
        self._ledger = view.ledger
        self._enrolled = enrolled
        self._recording: set[str] = set()

    async def measure(self, name: str, request: pb.MeasureRequest) -> pb.MeasureReply:
        _check(request)
        device, state = await self._enrolled(name), self._ledger.state
        this = state.round
        if request.round != this.number:
            return pb.MeasureReply()
        reply = pb.MeasureReply(worthless=[each for each in request.held if not _counts(state, each, each.cluster)])
        wait_s = min(LONGEST_WAIT_S, 0.25 + (self._ledger.now() - this.opened_at) / 50)
        if this.open:  # the chance of being drawn only falls, so one that leaves now will not be missed
            if any(is_drawn(this.secret, name, each.unreviewed) for each in state.clusters.values()):
                reply.call_again_s = wait_s
            return reply
        for title, cluster in list(state.clusters.items()):
            if not (cluster.measuring and name in cluster.measuring.awaited):
                continue
            versions = [cluster.head, cluster.measuring.released, Version(0, 0)]
            if (request.cluster, request.version) == (title, cluster.head.number) and not state.mergeable(cluster):
                await self._record(name, device, request, title, cluster.head.weights)
            elif reply.WhichOneof("answer"):
                continue
            elif state.mergeable(cluster):
                reply.call_again_s = min(wait_s, 1.0)
            elif ticket := evaluation_ticket(self._context, self._view, name, versions):
                reply.ticket.CopyFrom(ticket)
                reply.cluster = title
                reply.counted.extend(each for each in request.held if _counts(state, each, title))
            else:
                reply.call_again_s = wait_s
        return reply

    async def _record(self, name: str, device: Device, request: pb.MeasureRequest, cluster: str, weights: str) -> None:
        if name in self._recording:
            raise TryAgain("this device's measurement is being recorded")
        kind = device.backlog_report.kind if device.backlog_report else ""
        losses = ([min(max(loss, 0.0), HIGHEST_LOSS) for loss in each] for each in _losses(request))
        self._recording.add(name)
        try:
            await self._ledger.propose(
                Measurement(cluster, request.round, weights, name, kind, device.is_slow, [*request.nights], *losses)
            )
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None
        finally:
            self._recording.remove(name)


def _counts(state: State, held: pb.HeldBack, cluster: str) -> bool:
    """Whether these examples say anything about that cluster's next version."""
    if held.night == state.round.number:
        return held.cluster == cluster
    is_recent = cluster in state.clusters and held.night > state.round.number - KEPT_REVIEWS
    return is_recent and trusted_nights(history(state, cluster)).get(held.night) == held.cluster


def _losses(request: pb.MeasureRequest) -> list[list[float]]:
    return [[*request.losses], [*request.released_losses], [*request.base_losses], [*request.swapped_losses]]


def _check(request: pb.MeasureRequest) -> None:
    new, released, base, swapped = _losses(request)
    if not len(request.nights) == len(new) == len(released) <= MOST_MEASURED:
        raise Refused(Reason.MALFORMED, f"a measurement has a night and two losses for up to {MOST_MEASURED} examples")
    if len(request.held) > MOST_MEASURED:
        raise Refused(Reason.MALFORMED, "it names too many nights")
    if len(base) != [*request.nights].count(request.round) or len(swapped) not in (0, len(base)):
        raise Refused(Reason.MALFORMED, "each of this round's examples needs its loss under the base model")
    if not all(map(math.isfinite, new + released + base + swapped)):
        raise Refused(Reason.NOT_FINITE, "a loss is not finite")
