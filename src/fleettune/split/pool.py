"""Which devices have a slot, and what slots, replicas and passes cost in bytes. It handles no tensor and no socket."""

import logging
from collections.abc import Callable
from typing import NamedTuple

from fleettune.model import footprint
from fleettune.model.codec import Codec
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.split import versions
from fleettune.split.settings import Settings
from fleettune.split.slot import Slot
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)

USUAL_BUDGET_BYTES = 1 << 30
REMEMBER_S = 120
"""How long past its ticket's expiry an ended leg's receipt can be asked for again."""

GroupKey = tuple[str, int, int]


def group_of(ticket: pb.Ticket) -> GroupKey:
    """Legs that agree in this may share a replica."""
    return ticket.cluster, ticket.lineage, ticket.round


class EndedLeg(NamedTuple):
    """What is remembered of a closed leg, so that a repeated `Close` gets the same receipt."""

    leg: int
    forget_at: float
    receipt: pb.Sealed | None


class SlotPool:
    """A device has at most one slot, found by the name in its certificate: so it cannot reach another's leg."""

    def __init__(
        self,
        config: ModelConfig,
        recipe: Recipe,
        settings: Settings,
        max_positions: int,
        on_release: Callable[[Slot], None],
    ) -> None:
        self._config, self._on_release = config, on_release
        self.slots: dict[str, Slot] = {}
        self.ended: dict[str, EndedLeg] = {}
        self.replicas: dict[GroupKey, int] = {}
        self._replica_bytes = footprint.replica_bytes(config, recipe.version_rank)
        self._pass_bytes = footprint.pass_bytes(config, max_positions)
        graph_bytes = footprint.graph_bytes(config, 1, max_positions)
        # The pass that is running has a graph whether or not that is kept.
        self._fixed_bytes = (
            graph_bytes + self._pass_bytes + versions.KEPT * footprint.version_bytes(config, recipe.version_rank)
        )
        slot_bytes = footprint.slot_bytes(config, max_positions, Codec.INT8)
        ample = self._fixed_bytes + 2 * graph_bytes + 4 * self._replica_bytes + 16 * slot_bytes
        self.budget_bytes = settings.budget_mb << 20 if settings.budget_mb else max(USUAL_BUDGET_BYTES, ample)
        self.capacity = min(settings.slots, (self.budget_bytes - self._fixed_bytes - self._replica_bytes) // slot_bytes)

    @property
    def used_bytes(self) -> int:
        """A cluster that has a slot is charged for one replica even before it has any."""
        replicas = {slot.group: 1 for slot in self.slots.values()} | {key: n for key, n in self.replicas.items() if n}
        slots = sum(slot.held_bytes + slot.pass_bytes for slot in self.slots.values())
        return self._fixed_bytes + sum(replicas.values()) * self._replica_bytes + slots

    @property
    def has_room_for_a_pass(self) -> bool:
        return self.used_bytes + self._pass_bytes <= self.budget_bytes

    @property
    def has_room_for_a_replica(self) -> bool:
        return self.used_bytes + self._replica_bytes <= self.budget_bytes

    def of_group(self, key: GroupKey) -> list[Slot]:
        return [slot for slot in self.slots.values() if slot.group == key]

    def admit(self, ticket: pb.Ticket) -> Slot:
        if (slot := self.slots.get(ticket.device)) and slot.ticket.leg == ticket.leg:
            return slot
        ended = self.ended.get(ticket.device)
        if (slot and slot.ticket.leg > ticket.leg) or (ended and ended.leg >= ticket.leg):
            raise Refused(Reason.EXPIRED, "this ticket has been used, or a later one has")
        if slot:
            self.release(slot, "replaced by a later leg")
        held_bytes = footprint.slot_bytes(self._config, ticket.max_positions, Codec(ticket.codec))
        slot = self.slots[ticket.device] = Slot(ticket, group_of(ticket), held_bytes)
        # Passes end within a step, and the next ones take only what is left.
        passes = sum(each.pass_bytes for each in self.slots.values())
        if len(self.slots) > self.capacity or self.used_bytes - passes > self.budget_bytes:
            del self.slots[ticket.device]
            raise TryAgain("every slot is taken")
        return slot

    def reserve_pass(self, slot: Slot, positions: int) -> bool:
        """Reserves memory for a pass. Returns whether there is also room to keep its graph, and not recompute it."""
        slot.pass_bytes = footprint.pass_bytes(self._config, positions)
        graph_bytes = footprint.graph_bytes(self._config, slot.ticket.cut, positions)
        fits = self.used_bytes + graph_bytes + self._replica_bytes + self._pass_bytes <= self.budget_bytes
        slot.pass_bytes += graph_bytes if fits else 0
        return fits

    def release(self, slot: Slot, outcome: str, receipt: pb.Sealed | None = None) -> None:
        ticket = slot.ticket
        if self.slots.get(ticket.device) is slot:
            del self.slots[ticket.device]
            self.ended[ticket.device] = EndedLeg(ticket.leg, ticket.expires_at + REMEMBER_S, receipt)
            self._on_release(slot)
            facts = {"leg": ticket.leg, "device": ticket.device, "version": ticket.version, "steps": slot.receipt.steps}
            log.info("a leg ended", extra=facts | {"outcome": outcome})

    def tidy(self, now: float, ledger_time: float) -> None:
        is_half_full = 2 * len(self.slots) > self.capacity or 2 * self.used_bytes > self.budget_bytes
        for slot in [slot for slot in self.slots.values() if slot.is_abandoned(now, is_wanted=is_half_full)]:
            self.release(slot, "abandoned")
        self.ended = {device: ended for device, ended in self.ended.items() if ended.forget_at > ledger_time}
