"""Which devices have a slot, and the memory that slots, replicas and passes take. It handles no tensors."""

import logging
import sys
from typing import NamedTuple

from fleettune.errors import UserError
from fleettune.model import footprint
from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.split import versions
from fleettune.split.settings import Settings
from fleettune.split.slot import Slot
from fleettune.split.uploads import Uploads
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import SLOWEST_BYTES_PER_S
from fleettune.wire.refusals import Crowded, Reason, Refused

log = logging.getLogger(__name__)

USUAL_BUDGET_BYTES = 1 << 30
SLOTS_SHARE = 1 / 3
"""Slots' share of the budget. The rest is for weights and graphs, so no flood leaves a step without room."""
KEPT_TENSORS = 2
"""A leg keeps its latest request and the reply, so that it can answer a repeat."""
CONNECTION_BYTES = 200_000
"""What a leg's connection costs, however small its passes are."""
ADMITTING_SHARE = 3 / 4
"""New legs get only so much of the legs' room. The rest is for passes that are larger than their leg's last."""
TIDY_EVERY_S, CUT_OFF_LOOKS = 0.5, 12
"""A server that is cut off ends a leg that nothing has named for so many looks, about the time of two roll calls.
It counts looks and not seconds, so a stall of its own costs only one."""
REMEMBER_S = 120
"""How long past its ticket's expiry an ended leg's receipt can be asked for again."""


class EndedLeg(NamedTuple):
    """What is remembered of an ended leg, so that its ticket opens no other and a repeated `Close` is answered."""

    leg: int
    forget_at: float
    receipt: pb.Sealed | None
    has_idled: bool
    turnarounds_s: tuple[float, ...]
    codec: int
    """Another means another size of pass, of which those times say little."""
    replaced_keys: tuple[str, ...]


class Charge(NamedTuple):
    """The bytes that a leg is charged, and those that its latest pass alone would cost."""

    held: int
    latest: int


class SlotPool:
    """A device has at most one slot, found by the name in its certificate: so it cannot reach another's leg.

    A leg is charged for the larger of its last two passes. Until it has sent two, it is charged for the largest.
    """

    def __init__(
        self, config: ModelConfig, recipe: Recipe, settings: Settings, max_positions: int, cores: int = 1
    ) -> None:
        self.slots: dict[str, Slot] = {}
        self.by_leg: dict[int, Slot] = {}
        self.ended: dict[str, EndedLeg] = {}
        self.working_bytes = 0
        """The bytes of the passes that steps have taken."""
        self._batch = recipe.batch
        self._largest_bytes = encoded_size((max_positions, config.width), Codec.INT8)
        """The activations of the largest pass."""
        self._crossing_s = self._largest_bytes / SLOWEST_BYTES_PER_S
        graph_bytes = footprint.graph_bytes(config, recipe.cut, max_positions)
        replica_bytes = footprint.replica_bytes(config, recipe.version_rank)
        # The pass that is running has a graph whether or not that is kept.
        self._fixed_bytes = graph_bytes + versions.KEPT * footprint.version_bytes(config, recipe.version_rank)
        ample = self._fixed_bytes + 4 * graph_bytes + 6 * replica_bytes
        self.budget_bytes = settings.budget_mb << 20 if settings.budget_mb else max(USUAL_BUDGET_BYTES, ample)
        slot_bytes = (KEPT_TENSORS + 1) * self._largest_bytes  # with the request that is being read
        fitting = int(SLOTS_SHARE * (self.budget_bytes - self._fixed_bytes - replica_bytes)) // slot_bytes
        self.graphs_bytes = self.budget_bytes - self._fixed_bytes - fitting * slot_bytes
        """What each engine may have in graphs and in its part of the worker's shared memory."""
        self.budget_bytes *= cores
        self.uploads = Uploads(cores * fitting)
        self._room_bytes = cores * fitting * KEPT_TENSORS * self._largest_bytes
        self._most_legs = cores * settings.slots if settings.slots else sys.maxsize
        self._charges: dict[Slot, Charge] = {}
        self._charged_bytes = 0

    @property
    def capacity(self) -> int:
        """The legs that it has, and as many more as would fit with the largest passes."""
        spare = int(ADMITTING_SHARE * self._room_bytes - self._charged_bytes) // (KEPT_TENSORS * self._largest_bytes)
        return min(max(self.uploads.most, len(self.slots) + max(spare, 0)), self._most_legs)

    def check_has_room(self) -> None:
        if self.capacity < 1:
            raise UserError(
                f"A budget of {self.budget_bytes >> 20} MB holds no slot for this model: raise split.budget_mb."
            )

    @property
    def used_bytes(self) -> int:
        return self._fixed_bytes + self._charged_bytes + len(self.uploads) * self._largest_bytes + self.working_bytes

    def has_room_for(self, size: int) -> bool:
        return self.used_bytes + size <= self.budget_bytes

    def admit(self, ticket: pb.Ticket) -> Slot:
        if (slot := self.slots.get(ticket.device)) and slot.ticket.leg == ticket.leg:
            return slot
        ended = self.ended.get(ticket.device)
        if (slot and slot.ticket.leg > ticket.leg) or (ended and ended.leg >= ticket.leg):
            raise Refused(Reason.EXPIRED, "this ticket has been used, or a later one has")
        if slot:
            self.release(slot, "replaced by a later leg")
            ended = self.ended[ticket.device]
        if len(self.slots) >= self.capacity:
            raise Crowded("every slot is taken")
        turnarounds_s = ended.turnarounds_s if ended and ended.codec == ticket.codec else ()
        slot = Slot(ticket, bool(ended and ended.has_idled), turnarounds_s, self._batch)
        self.slots[ticket.device] = self.by_leg[ticket.leg] = slot
        largest = KEPT_TENSORS * self._largest_bytes
        self._charges[slot] = Charge(held=largest, latest=largest)
        self._charged_bytes += largest
        return slot

    def charge(self, slot: Slot, size: int) -> None:
        """Takes note of a pass whose activations have that size. Raises `Crowded` if its leg has no room to grow."""
        before = self._charges[slot]
        latest = min(KEPT_TENSORS * size + CONNECTION_BYTES, KEPT_TENSORS * self._largest_bytes)
        held = max(latest, before.latest)
        if held > before.held and self._charged_bytes + held - before.held > self._room_bytes:
            raise Crowded("there is no room for so large a pass")
        self._charges[slot] = Charge(held, latest)
        self._charged_bytes += held - before.held

    def release(self, slot: Slot, outcome: str, receipt: pb.Sealed | None = None) -> None:
        ticket = slot.ticket
        if self.slots.get(ticket.device) is slot:
            del self.slots[ticket.device], self.by_leg[ticket.leg]
            self._charged_bytes -= self._charges.pop(slot).held
            self.uploads.end(slot)
            self.ended[ticket.device] = EndedLeg(
                leg=ticket.leg,
                forget_at=ticket.expires_at + REMEMBER_S,
                receipt=receipt,
                has_idled=slot.has_idled or not slot.steps,
                turnarounds_s=(*slot.turnarounds_s,),
                codec=ticket.codec,
                replaced_keys=(*ticket.replaced_keys,),
            )
            slot.end()
            facts = {"leg": ticket.leg, "device": ticket.device, "version": ticket.version, "steps": slot.steps}
            log.info("a leg ended", extra=facts | {"outcome": outcome})

    def tidy(self, now: float, ledger_time: float, is_stopping: bool = False, is_cut_off: bool = False) -> None:
        """`is_cut_off`: the server reaches no majority of the store, or an aggregator says that it does not answer."""
        is_wanted = is_stopping or 2 * len(self.slots) > self.capacity or 2 * len(self.uploads) > self.uploads.most
        for slot in [*self.slots.values()]:
            slot.looks_unlisted += 1
            if slot.is_abandoned(now, is_wanted, self._crossing_s):
                self.release(slot, "abandoned")
            elif is_cut_off and slot.looks_unlisted >= CUT_OFF_LOOKS:
                self.release(slot, "cut off")
        self.ended = {device: ended for device, ended in self.ended.items() if ended.forget_at > ledger_time}
