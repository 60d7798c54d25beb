"""Answers devices that offer to vote on a night's last version: wait, here is a ticket, or there is no need."""

import math
import random
from collections.abc import Awaitable, Callable, Sequence

from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.releases.evaluation import evaluation_ticket
from fleettune.ledger.panel import may_be_asked
from fleettune.ledger.release_records import Holding, Measurement, VoterTicket
from fleettune.ledger.state import Cluster, Device, State
from fleettune.ledger.version import Version
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import KEPT_PASSED, KEPT_ROUNDS, KEPT_WAITING, MOST_MEASURED
from fleettune.wire.refusals import Reason, Refused, TryAgain

HIGHEST_LOSS = 100_000.0
LONGEST_WAIT_S = 20.0
ANYWHERE = 0.5
"""The share of voters' later tickets that are for any server, since their cluster's own may be full or out of reach."""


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
        reply = pb.MeasureReply(worthless=worthless(state, device, request.held))
        wait_s = min(LONGEST_WAIT_S, 0.25 + (self._ledger.now() - this.opened_at) / 50)
        if this.open:
            if any(may_be_asked(state, name, cluster) for cluster in state.clusters.values() if not cluster.ended):
                reply.call_again_s = wait_s
            return reply
        for title, cluster in list(state.clusters.items()):
            if not (cluster.measuring and name in cluster.measuring.awaited):
                continue
            versions, is_merging = [cluster.head, cluster.baseline, Version(0, 0)], state.is_unfinished(cluster)
            if (request.cluster, request.version) == (title, cluster.head.number) and not is_merging:
                await self._record(name, device, request, cluster)
            elif reply.WhichOneof("answer"):
                continue
            elif is_merging:
                reply.call_again_s = min(wait_s, 1.0)
            elif ticket := evaluation_ticket(self._context, self._view, name, versions, self._among(name, cluster)):
                if name not in cluster.measuring.tickets:
                    await self._propose(VoterTicket(title, this.number, cluster.head.weights, name))
                reply.ticket.CopyFrom(ticket)
                reply.cluster = title
                reply.fresh.extend(of_fresh_nights(state, request.held, title))
                reply.counted.extend(each for each in of_passed_nights(state, request.held) if each.cluster == title)
            else:
                reply.call_again_s = wait_s
        return reply

    def _among(self, name: str, cluster: Cluster) -> tuple[float, float]:
        assert cluster.measuring
        if name in cluster.measuring.tickets and random.random() < ANYWHERE:
            return 0, 1
        return share_of_servers(self._ledger.state, cluster)

    async def _record(self, name: str, device: Device, request: pb.MeasureRequest, cluster: Cluster) -> None:
        fresh = cluster.fresh_nights(request.round)
        if [night in fresh for night in request.nights] != [
            at < len(request.base_losses) for at in range(len(request.nights))
        ]:
            raise Refused(Reason.MALFORMED, "tonight's examples come first, and each has its loss under the base model")
        measurement = Measurement(
            cluster=request.cluster,
            round=request.round,
            weights=cluster.head.weights,
            device=name,
            kind=device.backlog_report.kind if device.backlog_report else "",
            is_slow=device.is_slow,
            nights=[*request.nights],
            tokens=[max(1, each) for each in request.tokens],
            losses=[*map(bounded, request.losses)],
            released_losses=[*map(bounded, request.released_losses)],
            base_losses=[*map(bounded, request.base_losses)],
        )
        await self._propose(measurement)

    async def _propose(self, record: VoterTicket | Measurement) -> None:
        """A device has one record on its way at a time, so that none can flood the ledger."""
        if record.device in self._recording:
            raise TryAgain("this device's last call is being recorded")
        self._recording.add(record.device)
        try:
            await self._ledger.propose(record)
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None
        finally:
            self._recording.remove(record.device)


def share_of_servers(state: State, cluster: Cluster) -> tuple[float, float]:
    """Returns the part of the split servers at which a cluster's voters measure, by its share of the missing votes.

    So each server reads and prepares the versions of few clusters, and not of all.
    """
    awaited = [len(each.measuring.awaited) if each.measuring else 0 for each in state.clusters.values()]
    own = next(index for index, each in enumerate(state.clusters.values()) if each is cluster)
    return sum(awaited[:own]) / sum(awaited), sum(awaited[: own + 1]) / sum(awaited)


def of_passed_nights(state: State, held: Sequence[pb.HeldBack]) -> list[pb.HeldBack]:
    """Those whose night has passed in their own cluster, since its answers last changed."""
    clusters = state.clusters.keys() & {each.cluster for each in held}
    passed = {(name, review.round) for name in clusters for review in state.clusters[name].trusted_reviews}
    return [each for each in held if (each.cluster, each.night) in passed]


def of_fresh_nights(state: State, held: Sequence[pb.HeldBack], name: str) -> list[pb.HeldBack]:
    fresh = state.clusters[name].fresh_nights(state.round.number)
    return [each for each in held if each.cluster == name and each.night in fresh]


def worthless(state: State, device: Device, held: Sequence[pb.HeldBack]) -> list[pb.HeldBack]:
    """What a device may erase. Nights from before a change of the answers stay, since a rollback may undo that.

    So do the last nights behind its own adapter, since only those show what a later release has lost.
    """
    kept = {(each.cluster, state.round.number) for each in held}
    for name in state.clusters.keys() & {each.cluster for each in held}:
        cluster = state.clusters[name]
        nights = sorted({each.night for each in held if each.cluster == name}, reverse=True)
        nights = [each for each in nights if each > state.round.number - KEPT_ROUNDS]
        passed = {review.round for review in cluster.reviews if review.has_passed}
        released = {each.round for each in cluster.reviews if each.has_passed and each.outcome != "passed"}
        own = device.adapters.get(name, Holding()).sha256
        own_night = next((each.round for each in cluster.reviews if each.weights[-64:] == own), 0)
        behind_own = {night for night in passed if night <= own_night}
        waiting = cluster.fresh_nights(state.round.number) | {each.round for each in cluster.reviews[-1:]}
        on_trial = {
            each.round for each in cluster.reviews if cluster.trial and each.weights == cluster.trial.version.weights
        }
        of_passed = [(among, KEPT_PASSED) for among in (passed, released, behind_own)]
        for among, most in (*of_passed, (waiting - passed, KEPT_WAITING), (on_trial, 1)):
            kept.update((name, night) for night in [each for each in nights if each in among][:most])
    return [each for each in held if (each.cluster, each.night) not in kept]


def bounded(loss: float) -> float:
    if not math.isfinite(loss):
        raise Refused(Reason.NOT_FINITE, "a loss is not finite")
    return min(max(loss, 0.0), HIGHEST_LOSS)


def _check(request: pb.MeasureRequest) -> None:
    examples = len(request.nights)
    if {examples} != {len(request.tokens), len(request.losses), len(request.released_losses)}:
        raise Refused(Reason.MALFORMED, "each measured example has a night, its tokens and two losses")
    if max(examples, len(request.held)) > MOST_MEASURED or len(request.base_losses) > examples:
        raise Refused(Reason.MALFORMED, f"a measurement has at most {MOST_MEASURED} examples and nights")
    for loss in (*request.losses, *request.released_losses, *request.base_losses):
        bounded(loss)
