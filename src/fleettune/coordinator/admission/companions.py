"""Keeps devices in company: holds back one that would train alone, and calls on finished ones to rehearse."""

import asyncio
import math
from contextlib import suppress

from fleettune.coordinator.admission import legs, pacing
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.coordinator.admission.replies import call_again
from fleettune.coordinator.admission.wait_queue import WaitingDevice
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import company, waits
from fleettune.coordinator.rounds.timing import LONGEST_WAIT_SHARE
from fleettune.coordinator.settings import Settings
from fleettune.ledger.company import HERE_S, may_rehearse
from fleettune.ledger.panel import may_be_asked
from fleettune.ledger.records import Waiting
from fleettune.ledger.state import Device
from fleettune.model.recipe import MIXED_DEVICES
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import WANT_OF_COMPANY, Refused

HOLD_S, LOOK_EVERY_S = 3.0, 0.05
"""A call is held for so long, so that its device starts as soon as there is company, or a need for it."""
QUIET_LOOKS = 20
"""While no rehearsal is wanted, each of the reserve is considered again only after so many looks."""
SAY_EVERY_S = HERE_S / 3
STANDS_BY = "other devices may yet need its company"


def _looks(is_held: bool) -> range:
    return range(round(HOLD_S / LOOK_EVERY_S) if is_held else 1)


class Companions:
    def __init__(self, view: FleetView, planner: Planner, settings: Settings) -> None:
        self._view, self._ledger, self._planner, self._settings = view, view.ledger, planner, settings
        self._limiter = RateLimiter(burst=8, every_s=HOLD_S)
        self._watches: dict[str, asyncio.Task[None]] = {}

    async def admit(
        self, name: str, cluster: str, can_put_off: bool = False, is_held: bool = True
    ) -> company.Admission | None:
        """None if the device is to call again. Raises `Refused` if it will have no company tonight."""
        state, device = self._ledger.state, self._ledger.state.devices[name]
        for _ in _looks(is_held):
            if not state.round.open:
                break
            if counted := self._view.company(cluster):
                if admission := self._decide(counted, device, now := self._ledger.now(), can_put_off):
                    return admission
                if device.waiting_since is None or now > device.heard_at + SAY_EVERY_S:
                    await self._record_waiting(name, cluster, bool(counted.elsewhere) and not device.was_left_out)
            await asyncio.sleep(LOOK_EVERY_S)
        return None

    def _decide(
        self, counted: company.Company, device: Device, now: float, can_put_off: bool
    ) -> company.Admission | None:
        """No wait runs out until the servers have been able to bring company for a whole summons.

        While they are merely full, a device may go on without company or in another cluster, but not be sent away.
        """
        view, longest_s = self._view, LONGEST_WAIT_SHARE * self._ledger.state.round.window_s
        waited_s = company.waited_s(device, now) if now >= view.troubled_at + company.SUMMONS_S else 0.0
        try:
            return company.admit(
                counted, device, most=self._largest_quorum, waited_s=waited_s, longest_s=longest_s, slots=view.slots
            )
        except Refused:
            if can_put_off or now >= view.full_at + company.SUMMONS_S:
                raise
            return None

    @property
    def _largest_quorum(self) -> int:
        return min(self._settings.quorum, self._view.slots or self._settings.quorum)

    async def require_company_again(self, name: str, cluster: str | None, request: pb.CheckInRequest) -> None:
        """Repeats a refusal for want of company, unless the devices that are present now make a quorum.

        It notes that the device is still asking, so that it counts among them. One with other work is heard anew.
        """
        device, backlog = self._ledger.state.devices[name], request.backlog
        reason, report = device.excuse, device.backlog_report
        if not (reason in WANT_OF_COMPANY and report and cluster):
            return
        if cluster != device.cluster or backlog.total != report.total or request.can_put_off:
            return
        if self._ledger.now() > device.heard_at + SAY_EVERY_S:
            await self._record_waiting(name, cluster)
        counted = self._view.company(cluster)
        if not (counted and counted.can_make_quorum(self._largest_quorum)):
            raise company.refusal(reason, backlog.total - backlog.position)

    async def stand_by(self, name: str, request: pb.CheckInRequest) -> WaitingDevice | pb.CheckInReply:
        """A finished device's place in the queue for a leg of rehearsal, or else what it is to do.

        In the call after its turn it gives way, if the reserve has enough others to relieve all who rehearse.
        """
        device = self._ledger.state.devices[name]
        if has_had_a_turn := device.leg is not None:
            await self._record_waiting(name)
        with self._view.holds.take(name) as is_held, suppress(TimeoutError):
            async with asyncio.timeout(HOLD_S if is_held else 0):
                while True:
                    if answer := self._summon(name, request, has_had_a_turn):
                        return answer
                    news = [self._news_of(cluster) for cluster in self._may_rehearse(name, request)]
                    await asyncio.wait(news, return_when=asyncio.FIRST_COMPLETED)
        return call_again(0.0 if is_held else HOLD_S, STANDS_BY)

    def _news_of(self, cluster: str) -> asyncio.Task[None]:
        """Returns a task, which all of a cluster's reserve share, that ends once they may be wanted or in a while."""
        if cluster not in self._watches or self._watches[cluster].done():
            self._watches[cluster] = asyncio.create_task(self._watch(cluster))
        return self._watches[cluster]

    async def _watch(self, cluster: str) -> None:
        for _ in range(QUIET_LOOKS):
            await asyncio.sleep(LOOK_EVERY_S)
            counted = self._view.company(cluster)
            if not self._ledger.state.round.open or (counted and counted.wants_rehearsal(self._view.slots)):
                return

    def _summon(
        self, name: str, request: pb.CheckInRequest, has_had_a_turn: bool
    ) -> WaitingDevice | pb.CheckInReply | None:
        """None while the device is to go on standing by."""
        state, device = self._ledger.state, self._ledger.state.devices[name]
        counts = self._may_rehearse(name, request)
        if not any(request.stays or each.working for each in counts.values()):
            # One that may be asked to vote calls until the close in any case, so it can relieve the reserve.
            able = self._could_rehearse(name, request)
            if request.stays and any(may_be_asked(state, name, state.clusters[each]) for each in able):
                return call_again(min(SAY_EVERY_S, 1 + (self._ledger.now() - state.round.opened_at) / 50), STANDS_BY)
            return pb.CheckInReply(finished="it is not needed")
        for cluster, counted in counts.items():
            gives_way = has_had_a_turn and counted.reserve - counted.spent > 2 * MIXED_DEVICES
            if counted.wants_rehearsal(self._view.slots) and not gives_way:
                counted.summoned += 1
                load, batch = self._view.load(cluster, self._planner.recipe), self._planner.recipe.batch
                examples = pacing.rehearsal_pass_examples(device.backlog, load, batch, counted.latecomers > 0)
                try:
                    plan = self._planner.plan(
                        request.memory_bytes, request.backlog, examples, is_slow=False, kind=request.kind
                    )
                except Refused as refusal:  # which would end its night, though it may have work of its own left
                    return pb.CheckInReply(finished=refusal.why)
                is_first = counted.latecomers > 0  # or enough of them would take every slot
                urgency = math.inf if is_first else 0.0
                return WaitingDevice(name, cluster, plan, urgency=urgency, request=request, is_first=is_first)
        return None

    def _may_rehearse(self, name: str, request: pb.CheckInRequest) -> dict[str, company.Company]:
        """The clusters for which the device stands by. Latecomers that have only one another do so for the last."""
        able, secret = self._could_rehearse(name, request), self._ledger.state.round.secret
        if self._ledger.state.devices[name].lacks_rehearsers:
            return able
        return {cluster: counted for cluster, counted in able.items() if company.is_in_reserve(name, counted, secret)}

    def _could_rehearse(self, name: str, request: pb.CheckInRequest) -> dict[str, company.Company]:
        """One that waits for company itself helps only an earlier cluster that lacks a quorum.

        A stray must first say what it makes of any new centres, which it hears of only in its own check-in.
        """
        state, device = self._ledger.state, self._ledger.state.devices[name]
        if not state.round.open or device.excuse or device.is_slow:
            return {}
        is_stray = device.remaining and device.backlog_report and device.backlog_report.is_stray
        if is_stray and not self._view.fingerprints.is_heard(name, state):
            return {}
        return {
            cluster: counted
            for cluster in device.pulls
            if cluster in request.rehearses
            and (counted := self._view.company(cluster))
            and (not device.remaining or self._needs_meanwhile(cluster, counted, device))
            and may_rehearse(state, state.clusters[cluster])
            and legs.rehearsal_share(device, cluster, self._view.allowance(cluster)).most_examples
        }

    def _needs_meanwhile(self, cluster: str, counted: company.Company, device: Device) -> bool:
        is_short = 0 < counted.working < self._settings.quorum and counted.wants_rehearsal(self._view.slots)
        return is_short and waits.comes_after(self._ledger.state, device, cluster)

    async def _record_waiting(self, name: str, cluster: str | None = None, begins_anew: bool = False) -> None:
        if self._limiter.take(name, self._ledger.now()):
            with suppress(StoreUnavailable):
                await self._ledger.propose(Waiting(name, self._ledger.state.round.number, cluster, begins_anew))
