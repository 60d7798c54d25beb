"""Who has a seat, and what the seats cost in bytes. It handles no tensor and no socket."""

import logging
from typing import NamedTuple

from fleettune.model import footprint
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.split.seat import Seat
from fleettune.split.settings import Settings
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)

USUAL_BUDGET_BYTES = 1 << 30
REMEMBER_S = 120
"""How long past its ticket's expiry an ended leg's receipt can be asked for again."""


class Ended(NamedTuple):
    leg: int
    forget_at: float
    receipt: pb.Sealed | None


class Room:
    """A device has at most one seat, found by the name in its certificate: so it cannot reach another's leg."""

    def __init__(self, config: ModelConfig, recipe: Recipe, settings: Settings, max_positions: int) -> None:
        self._config = config
        self._recipe = recipe
        self.seats: dict[str, Seat] = {}
        self.ended: dict[str, Ended] = {}
        self._version_bytes = footprint.start_bytes(config, recipe.version_rank)
        self._working_bytes = footprint.graph_bytes(config, 1, max_positions)
        ample = 2 * self._working_bytes + 4 * (self._version_bytes + self._seat_bytes(1, max_positions))
        self.budget_bytes = settings.budget_mb << 20 if settings.budget_mb else max(USUAL_BUDGET_BYTES, ample)
        spare_bytes = self.budget_bytes - self._working_bytes - self._version_bytes
        self.capacity = min(settings.seats, spare_bytes // self._seat_bytes(1, max_positions))

    @property
    def versions(self) -> set[str]:
        return {seat.ticket.weights for seat in self.seats.values()}

    @property
    def used_bytes(self) -> int:
        """With room set aside for the pass that is running, whose graph exists whether or not it is kept."""
        seats = sum(seat.held_bytes + seat.graph_bytes for seat in self.seats.values())
        return self._working_bytes + len(self.versions) * self._version_bytes + seats

    def admit(self, ticket: pb.Ticket) -> Seat:
        if (seat := self.seats.get(ticket.device)) and seat.ticket.leg == ticket.leg:
            return seat
        ended = self.ended.get(ticket.device)
        if (seat and seat.ticket.leg > ticket.leg) or (ended and ended.leg >= ticket.leg):
            raise Refused(Reason.EXPIRED, "this ticket has been used, or a later one has")
        if seat:
            self.release(seat, "replaced by a later leg")
        needed = self._seat_bytes(ticket.cut, ticket.max_positions)
        spare = self.budget_bytes - self.used_bytes - (0 if ticket.weights in self.versions else self._version_bytes)
        if len(self.seats) >= self.capacity or needed > spare:
            raise TryAgain("every seat is taken")
        seat = self.seats[ticket.device] = Seat(ticket, needed)
        return seat

    def keep_graph(self, seat: Seat, positions: int, share: float = 1.0) -> bool:
        """Graphs may use what seats do not, short of the room for two more seats."""
        needed = int(share * footprint.graph_bytes(self._config, seat.ticket.cut, positions))
        fits = self.used_bytes + needed + 2 * seat.held_bytes + self._version_bytes <= self.budget_bytes
        seat.graph_bytes = needed if fits else 0
        return fits

    def release(self, seat: Seat, outcome: str, receipt: pb.Sealed | None = None) -> None:
        ticket = seat.ticket
        if self.seats.get(ticket.device) is seat:
            del self.seats[ticket.device]
            self.ended[ticket.device] = Ended(ticket.leg, ticket.expires_at + REMEMBER_S, receipt)
            facts = {"leg": ticket.leg, "device": ticket.device, "version": ticket.version, "steps": seat.receipt.steps}
            log.info("a leg ended", extra=facts | {"outcome": outcome})

    def tidy(self, now: float, ledger_time: float) -> None:
        for seat in [seat for seat in self.seats.values() if seat.is_abandoned(now)]:
            self.release(seat, "abandoned")
        self.ended = {device: ended for device, ended in self.ended.items() if ended.forget_at > ledger_time}

    def _seat_bytes(self, cut: int, positions: int) -> int:
        return footprint.seat_bytes(self._config, cut, self._recipe.server_rank, positions)
