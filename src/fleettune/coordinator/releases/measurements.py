"""Answers devices that offer to measure a night's last version: wait, here is a ticket, or there is no need."""

import math
from collections.abc import Awaitable, Callable

from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.releases.evaluation import evaluation_ticket
from fleettune.ledger.release_records import Measurement
from fleettune.ledger.releases import KEPT_REVIEWS
from fleettune.ledger.state import Cluster, Device, State, Version
from fleettune.ledger.witnesses import may_be_asked
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_MEASURED
from fleettune.wire.refusals import Reason, Refused, TryAgain

HIGHEST_LOSS = 100_000.0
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
        reply = pb.MeasureReply(worthless=[each for each in request.held if not _may_count(state, each)])
        wait_s = min(LONGEST_WAIT_S, 0.25 + (self._ledger.now() - this.opened_at) / 50)
        if this.open:  # the chance of being drawn only falls, so one that leaves now will not be missed
            if any(may_be_asked(state, name, each) for each in state.centres):
                reply.call_again_s = wait_s
            return reply
        for title, cluster in list(state.clusters.items()):
            if not (cluster.measuring and name in cluster.measuring.awaited):
                continue
            if (request.cluster, request.version) == (title, cluster.head.number) and not state.mergeable(cluster):
                await self._record(name, device, request, title, cluster.head.weights)
            elif reply.WhichOneof("answer"):
                continue
            elif state.mergeable(cluster):
                reply.call_again_s = min(wait_s, 1.0)
            elif ticket := evaluation_ticket(self._context, self._view, name, to_measure(cluster, name)):
                reply.ticket.CopyFrom(ticket)
                reply.cluster, reply.has_tail = title, bool(cluster.tail)
                reply.counted.extend(each for each in request.held if counts(state, each, title, name))
            else:
                reply.call_again_s = wait_s
        return reply

    async def _record(self, name: str, device: Device, request: pb.MeasureRequest, cluster: str, weights: str) -> None:
        if name in self._recording:
            raise TryAgain("this device's measurement is being recorded")
        kind = device.backlog_report.kind if device.backlog_report else ""
        new, released, base, swapped, candidate, candidate_swapped, *before_tail = (
            [min(max(loss, 0.0), HIGHEST_LOSS) for loss in each] for each in _losses(request)
        )
        about = cluster, request.round, weights, name, kind, device.is_slow, [*request.nights]
        is_new = request.is_new_work, request.has_new_answers
        self._recording.add(name)
        try:
            await self._ledger.propose(
                Measurement(*about, new, released, base, swapped, candidate, candidate_swapped, *is_new, *before_tail)
            )
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None
        finally:
            self._recording.remove(name)


def to_measure(cluster: Cluster, device: str) -> list[Version]:
    """The night's version, the one in use, the base model, a fourth if there is one, and the one from before a tail.
    A guest cannot confirm a change of the answers, so its fourth is the cluster's release."""
    measuring = cluster.measuring
    assert measuring
    is_guest = device in measuring.guests and cluster.has_own_release
    fourth = cluster.released if is_guest else measuring.candidate or measuring.retired.get(device)
    others = filter(None, [fourth, cluster.tail.before if cluster.tail else None])
    return [cluster.head, cluster.compared_on(device), Version(0, 0), *others]


def counts(state: State, held: pb.HeldBack, name: str, device: str = "") -> bool:
    """Whether these examples say anything about that cluster's next version.

    It must also be no worse on what a device did in the cluster whose release it would replace there.
    """
    cluster = state.clusters[name]
    if held.night in cluster.fresh_nights(state.round.number):
        return held.cluster == name
    is_guest = cluster.measuring and device in cluster.measuring.guests
    if held.cluster not in (
        name,
        cluster.measuring and cluster.measuring.home,
        is_guest and state.devices[device].uses,
    ):
        return False
    is_recent = held.night > state.round.number - KEPT_REVIEWS
    return is_recent and held.night in (each.last_taught_in for each in state.clusters[held.cluster].trusted_reviews)


def _may_count(state: State, held: pb.HeldBack) -> bool:
    """Now, or if the operator releases the night or the tail that waits."""
    if (cluster := state.clusters.get(held.cluster)) is None:
        return held.night == state.round.number
    waiting = cluster.reviews[-1:] if cluster.is_unreleased or cluster.cut_off else []
    return counts(state, held, held.cluster) or any(held.night in (e.round, e.last_taught_in) for e in waiting)


def _losses(request: pb.MeasureRequest) -> list[list[float]]:
    tonights = request.base_losses, request.swapped_losses, request.candidate_losses, request.candidate_swapped_losses
    before_tail = request.before_tail_losses, request.before_tail_swapped_losses
    return [[*each] for each in (request.losses, request.released_losses, *tonights, *before_tail)]


def _check(request: pb.MeasureRequest) -> None:
    new, released, base, swapped, candidate, candidate_swapped, *before_tail = losses = _losses(request)
    if not len(request.nights) == len(new) == len(released) <= MOST_MEASURED:
        raise Refused(Reason.MALFORMED, f"a measurement has a night and two losses for up to {MOST_MEASURED} examples")
    if len(request.held) > MOST_MEASURED:
        raise Refused(Reason.MALFORMED, "it names too many nights")
    if len(base) != [*request.nights].count(request.round) or {len(swapped), len(candidate)} - {0, len(base)}:
        raise Refused(Reason.MALFORMED, "each of this round's examples needs its loss under the base model")
    if len(candidate_swapped) not in (0, len(candidate)):
        raise Refused(Reason.MALFORMED, "the swapped answers are not this round's")
    if [*map(len, before_tail)] not in ([0, 0], [len(new), len(swapped)]):
        raise Refused(Reason.MALFORMED, "the version from before the tail is measured as the last one is")
    if not all(math.isfinite(loss) for each in losses for loss in each):
        raise Refused(Reason.NOT_FINITE, "a loss is not finite")
