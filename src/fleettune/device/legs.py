"""A device's legs: it checks each ticket, trains as far as its limits allow, and hands in the update."""

import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, takewhile

from fleettune.device.disk import Disk, PendingUpdate
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.erasing import Permit
from fleettune.device.limits import Limits, closing_bytes, opening_bytes, step_bytes
from fleettune.device.recounting import recount
from fleettune.device.rehearsal import MOST_KEPT, Repertoire, all_epochs
from fleettune.device.releases import Subscription
from fleettune.device.servers import Servers
from fleettune.device.training.fitting import PassFitter
from fleettune.device.training.leg import Leg
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.config import ModelConfig
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused

StopIn = Callable[[int, str], int]
"""Where a leg must stop that begins at this index of the backlog, in this cluster."""


class Legs:
    _permit: Permit
    """For the repertoire."""

    def __init__(self, servers: Servers, link: Link, disk: Disk, limits: Limits, subscription: Subscription) -> None:
        self._servers, self._link, self._disk, self._limits = servers, link, disk, limits
        self._subscription = subscription
        self._failed_legs = 0
        """The latest leg's number, if a server said that it had ended."""
        self.failed_server = ""
        """The split server at which the latest leg failed, if it did."""
        self.least_bytes = 0
        """What a leg of one step would have cost, on the latest ticket."""
        self.fitter = PassFitter()
        self._repertoire = Repertoire()

    def begin_night(self) -> None:
        self.fitter.forget()
        self._repertoire, self._servers.before_check_in = Repertoire(), lambda: None

    def recall(self, backlog: Backlog) -> None:
        """Lets a device that was restarted in mid-round rehearse what it had saved before."""
        self._repertoire, self._permit = Repertoire(), backlog.permit
        self._servers.before_check_in = self._permit.check
        for cluster, examples in backlog.saved_tonight(MOST_KEPT):
            self._repertoire.add(cluster, examples)

    def run(
        self, night: int, base: BaseModel, reply: pb.CheckInReply, backlog: Backlog, stop_in: StopIn, waited_s: float
    ) -> None:
        leg, position = self._leg(backlog.permit, base, reply.ticket), self._disk.position
        ticket = leg.ticket
        self._link.hang_up()
        first = position - backlog.first
        stop = len(backlog.examples) if ticket.is_replay else stop_in(first, ticket.cluster)
        examples = backlog.examples.some(first, min(stop, first + ticket.max_examples))
        batches = all_epochs(examples, ticket, self.fitter)
        batches = self._while_allowed(base.config, next(batches), batches, ticket)
        before_try = partial(self._require_a_try, base.config, ticket)
        if_cut_off = partial(recount, self._link, reply.aggregators, self._limits, closing_bytes(base.config, ticket))
        request = leg.run(batches, before_try, if_cut_off) if self._accept(night, ticket, reply.why, waited_s) else None
        self._link.hang_up()
        self._disk.record(night, "trained", **leg.summary(), **self._limits.traffic.report())
        if isinstance(failure := leg.failure, Refused):
            self._disk.record(night, "refused", reason=failure.reason, why=failure.why, leg=ticket.leg)
        self.failed_server = ticket.server if failure else ""
        if request is None:
            self._disk.record(night, "abandoned", leg=ticket.leg, why=str(failure))
            self._disk.give_up_leg()
            if leg.steps:  # its server worked, so this is a new fault
                self._failed_legs = 0
            self._servers.back_off(self._failed_legs)
            self._failed_legs += 1
            return
        self._failed_legs = 0
        if self._disk.is_private:
            request.ClearField("loss")  # it has no noise, and may be one example's
        pending = PendingUpdate(night, ticket.cluster, position, list(reply.aggregators), request)
        self._disk.put_pending(pending)
        self.deliver()
        if self._disk.position > position:
            self._repertoire.add(ticket.cluster, examples[: pending.receipt.examples])

    def stand_by(self, request: pb.CheckInRequest, base: BaseModel) -> None:
        """Once the device has finished, rehearses whenever its clusters' other devices need company.

        It returns when the round closes, when it is not needed, or when half of its byte cap is spent. Unless the
        request says that it `stays`, it also returns once nobody else is at work, or when it is told to pause.
        """
        self._rehearse_while_needed(request, base)
        self._repertoire = Repertoire()

    def rehearse_meanwhile(self, own: pb.CheckInRequest, base: BaseModel) -> None:
        """While the device waits for company or for founders, rehearses for those whose wait is earlier."""
        if self._repertoire.kept.keys() - {"" if own.is_surely_stray else own.cluster}:
            request = pb.CheckInRequest(round=own.round, kind=own.kind, memory_bytes=own.memory_bytes)
            try:
                self._rehearse_while_needed(request, base)
            except Refused as refusal:
                if refusal.reason != Reason.TOO_SMALL:  # its own examples may be shorter, and still fit
                    raise

    def _rehearse_while_needed(self, request: pb.CheckInRequest, base: BaseModel) -> None:
        if self._repertoire.kept:
            request.rehearses.extend(self._repertoire.kept)
            request.backlog.CopyFrom(self._repertoire.summary(self._disk.position))
        while request.rehearses and self._limits.has_half_left() and (request.stays or not self._limits.why_not_now()):
            request.highest_version, request.avoid = self._disk.notes.highest_version, self.failed_server
            try:
                started, reply = time.monotonic(), self._servers.check_in(request)
            except Refused as refusal:
                if refusal.reason != Reason.TOO_SMALL:
                    raise
                break  # it may still have the memory for its own examples, if they are shorter
            if reply.HasField("call_again_s"):
                self._servers.rest(reply.call_again_s)
            elif reply.HasField("ticket"):
                self._rehearse(request.round, base, reply, time.monotonic() - started)
            else:
                break

    def _rehearse(self, night: int, base: BaseModel, reply: pb.CheckInReply, waited_s: float) -> None:
        leg, limits = self._leg(self._permit, base, reply.ticket), self._limits
        self._link.hang_up()
        if self._accept(night, leg.ticket, reply.why, waited_s):
            batches = self._repertoire.batches(leg.ticket, self.fitter)
            leg.run(takewhile(lambda _: limits.has_half_left() and not limits.why_not_now(), batches))
        self._link.hang_up()
        self._disk.record(night, "rehearsed", **leg.summary(), **limits.traffic.report())
        self.failed_server = leg.ticket.server if leg.failure and not leg.steps else ""
        if not leg.steps:
            self._servers.back_off(self._failed_legs)
        self._failed_legs = 0 if leg.steps else self._failed_legs + 1

    def _leg(self, permit: Permit, base: BaseModel, sealed: pb.Sealed) -> Leg:
        self.fitter.width = base.config.width
        closing = closing_bytes(base.config, pb.Ticket.FromString(sealed.body))
        return Leg(
            permit.over(self._link), base, sealed, lambda size: self._limits.require(size + closing), self.fitter
        )

    def _while_allowed(
        self, config: ModelConfig, first: Batch, rest: Iterator[Batch], ticket: pb.Ticket
    ) -> Iterator[Batch]:
        """Refuses unless the cap has room for a leg of one step. A leg that runs out of batches is handed in."""
        limits, closing = self._limits, closing_bytes(config, ticket)
        self.least_bytes = opening_bytes(config, ticket) + step_bytes(config, ticket, first.layout) + closing
        limits.require(self.least_bytes)
        self._disk.require_room(closing)

        def is_allowed(batch: Batch) -> bool:
            return limits.affords(step_bytes(config, ticket, batch.layout) + closing) and not limits.why_not_now()

        return chain([first], takewhile(is_allowed, rest))

    def _require_a_try(self, config: ModelConfig, ticket: pb.Ticket, batch: Batch) -> None:
        """A step may be late more than once, and is taken again if its replica loses it."""
        self._limits.require(step_bytes(config, ticket, batch.layout, tries=1) + closing_bytes(config, ticket))

    def _accept(self, night: int, ticket: pb.Ticket, why: str, waited_s: float) -> bool:
        plan = {"cut": ticket.cut, "rank": ticket.rank, "batch": ticket.batch, "why": why}
        handed = {"cluster": ticket.cluster, "version": ticket.version, "leg": ticket.leg}
        self._disk.record(night, "handed", **handed, **plan, check_in_ms=round(1000 * waited_s, 1))
        if ticket.version < self._disk.notes.highest_version:
            why = f"this device has trained on version {self._disk.notes.highest_version}"
            self._disk.record(night, "refused", reason=Reason.OLDER_VERSION, why=why, leg=ticket.leg)
            return False
        self._disk.notes.highest_version, self._disk.notes.spending = ticket.version, self._limits.booked
        self._disk.save_notes()
        return True

    def deliver(self) -> None:
        """Sends the outbox until it is answered. Only an acknowledgement moves the device past those examples."""
        if (pending := self._disk.pending()) is None:
            return
        request, receipt, started = pending.request, pending.receipt, time.monotonic()
        update = f"u{receipt.leg}"
        work = {"examples": receipt.examples, "tokens": receipt.tokens, "steps": receipt.steps, "loss": request.loss}
        self._disk.record(
            pending.night, "sent", update=update, cluster=pending.cluster, position=pending.position, **work
        )
        try:
            reply = self._servers.hand_in(request, pending.aggregators)
        except Refused as refusal:
            if refusal.reason == Reason.BYTE_CAP:  # the device's own, so the update waits for the next round's
                raise
            self._disk.record(pending.night, "refused", update=update, reason=refusal.reason, why=refusal.why)
            self._disk.give_up_leg()
        else:
            waited_ms = round(1000 * (time.monotonic() - started), 1)
            self._disk.record(pending.night, "acked", update=update, carried=reply.carried, ms=waited_ms)
            self._subscription.follow(pending.cluster, pending.night)
            self._disk.acknowledge(pending)
        self._disk.clear_pending()
