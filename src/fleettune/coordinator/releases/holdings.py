"""Lets a device compare a release with its own adapter, and records what it then has."""

from collections.abc import Awaitable, Callable

from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.releases.evaluation import evaluation_ticket
from fleettune.coordinator.releases.measurements import bounded
from fleettune.ledger.release_records import Holding, Holdings
from fleettune.ledger.spending import Spending
from fleettune.ledger.state import Device
from fleettune.ledger.version import Version
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_MEASURED
from fleettune.wire.refusals import Reason, Refused, TryAgain


class HoldingsService:
    def __init__(self, context: Context, view: FleetView, enrolled: Callable[[str], Awaitable[Device]]) -> None:
        self._context, self._view, self._enrolled = context, view, enrolled
        self._limiter = RateLimiter(burst=8, every_s=2.0)

    async def compare(self, name: str, request: pb.CompareRequest) -> pb.CompareReply:
        await self._enrolled(name)
        clusters = self._view.ledger.state.clusters.values()
        known = [Version(0, 0), *(each for cluster in clusters for each in cluster.sound_releases)]
        if (version := next((each for each in known if each.sha256 == request.sha256.hex()), None)) is None:
            return pb.CompareReply(is_gone=True)
        return pb.CompareReply(ticket=evaluation_ticket(self._context, self._view, name, [version]))

    async def report(self, name: str, request: pb.HoldingsRequest) -> pb.HoldingsReply:
        device, ledger = await self._enrolled(name), self._view.ledger
        known = (each for each in request.holdings if each.cluster in ledger.state.clusters)
        adapters = {each.cluster: _holding(each) for each in known}
        if request.era == ledger.state.era and adapters != device.adapters:
            if not self._limiter.take(name, ledger.now()):
                raise TryAgain("this device's adapters change too often")
            try:
                await ledger.propose(Holdings(name, adapters, Spending(request.spending.round, request.spending.bytes)))
            except StoreUnavailable as error:
                raise TryAgain(f"the store is unavailable: {error}") from None
        return pb.HoldingsReply()


def _holding(said: pb.Holding) -> Holding:
    if {len(said.sha256), len(said.offered_sha256)} - {0, 32}:
        raise Refused(Reason.MALFORMED, "an adapter is named by its SHA-256")
    return Holding(
        sha256=said.sha256.hex(),
        offered_sha256=said.offered_sha256.hex(),
        examples=min(said.examples, MOST_MEASURED),
        loss=bounded(said.loss),
        former_loss=bounded(said.former_loss),
        is_worse=said.is_worse,
        is_answered_badly=said.is_answered_badly,
    )
