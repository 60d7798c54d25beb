"""Issues tickets for forward passes under fixed versions. These train nothing, so they need no slot and no record."""

import random
from collections.abc import Sequence

from fleettune.coordinator.fleet_view import FleetView
from fleettune.ledger.state import Version
from fleettune.model.codec import Codec
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb

LIFETIME_S = 900.0


def evaluation_ticket(
    context: Context, view: FleetView, device: str, versions: Sequence[Version], among: tuple[float, float] = (0, 1)
) -> pb.Sealed | None:
    """A ticket to measure versions, or None while there is no split server.

    Its server is drawn from `among` them: (0, 0.5) is the first half, by their names.
    """
    if not view.servers:
        return None
    place = int(random.uniform(*among) * len(view.servers))
    server, rank = view.servers[place % len(view.servers)], context.recipe.version_rank
    ticket = pb.EvaluationTicket(
        device=device,
        versions=[
            pb.FixedVersion(number=each.number, weights=each.weights, rank=each.rank or rank) for each in versions
        ],
        server=server.name,
        server_address=server.address,
        codec=int(Codec.INT8),
        expires_at=view.ledger.now() + LIFETIME_S,
        revocations=view.revocations,
        replaced_keys=view.ledger.state.devices[device].keys[:-1],
    )
    return context.seal.sign(ticket)
