"""Issues tickets with which a device asks a released version through a split server."""

from collections.abc import Awaitable, Callable

from fleettune.coordinator.fleet_view import FleetView
from fleettune.ledger.release_state import lot
from fleettune.ledger.state import Device
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import ASKING_TICKET_S
from fleettune.wire.refusals import Reason, Refused, TryAgain


class AskingService:
    def __init__(
        self,
        context: Context,
        view: FleetView,
        enrolled: Callable[[str], Awaitable[Device]],
        questions_a_minute: int | None,
        replace: Callable[[], list[str]],
    ) -> None:
        self._context, self._view, self._enrolled = context, view, enrolled
        self._questions_a_minute, self._replace = questions_a_minute, replace

    async def ticket(self, name: str, request: pb.AskingRequest) -> pb.AskingReply:
        """A device keeps to one server while that is up, so that its rate is counted in one place."""
        device, view, sha256 = await self._enrolled(name), self._view, request.sha256.hex()
        if not self._questions_a_minute:
            why = "questions may not go through the servers until the operator sets coordinator.questions_a_minute"
            raise Refused(Reason.OVER_TICKET, why)
        await view.ledger.up_to_date()
        released = (each for cluster in view.ledger.state.clusters.values() for each in cluster.sound_releases)
        version = next((each for each in released if each.weights and each.sha256 == sha256), None)
        if version is None:
            raise Refused(Reason.STALE_STAMP, "its adapter is not, or no longer, released: run `fleettune fetch`")
        if not view.servers:
            raise TryAgain("no split server is up")
        server = max(view.servers, key=lambda each: (each.name not in request.avoid, lot(each.name, name)))
        recipe = self._context.recipe
        ticket = pb.AskingTicket(
            device=name,
            version=pb.FixedVersion(
                number=version.number, weights=version.weights, rank=version.rank or recipe.version_rank
            ),
            server=server.name,
            server_address=server.address,
            cut=recipe.cut,
            token_limit=self._context.token_limit,
            questions_a_minute=self._questions_a_minute,
            expires_at=view.ledger.now() + ASKING_TICKET_S,
            revocations=view.revocations,
            replaced_keys=device.keys[:-1],
        )
        return pb.AskingReply(ticket=self._context.seal.sign(ticket), replace=self._replace())
