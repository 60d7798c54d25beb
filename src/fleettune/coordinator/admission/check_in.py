"""Answers a device's `Hello` and `CheckIn`, and holds the check-in in the wait queue until the scheduler has a slot."""

import asyncio
import math
import random
from collections.abc import Callable

from fleettune.coordinator.admission.backlog_reports import BacklogReporter, has_new_counts, is_news
from fleettune.coordinator.admission.companions import HOLD_S, Companions
from fleettune.coordinator.admission.legs import Share, device_share, has_had_its_turns, haste, urgency
from fleettune.coordinator.admission.opening import Opener
from fleettune.coordinator.admission.pacing import (
    closing_pass_examples,
    late_pass_examples,
    pass_examples,
    rehearsal_ratio,
    slow_pass_examples,
)
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.admission.replies import call_again, rate_limited
from fleettune.coordinator.admission.scheduler import Scheduler
from fleettune.coordinator.admission.validation import validate_check_in, validate_pause
from fleettune.coordinator.admission.wait_queue import WaitingDevice, WaitQueue
from fleettune.coordinator.catch_up import LedgerCatchUp
from fleettune.coordinator.clusters import clustering
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing, waits
from fleettune.coordinator.rounds.company import Company
from fleettune.coordinator.settings import Settings
from fleettune.ledger import replay, retraining
from fleettune.ledger.state import Device
from fleettune.model.recipe import MIXED_DEVICES
from fleettune.store.settling import Settling, Unfinished
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import CHECK_IN_HOLD_S, PROTOCOL
from fleettune.wire.refusals import OWN_LIMITS, Reason, Refused

WAITS_FOR_COMPANY = "too few of its cluster's devices are present to train with"


class CheckInService:
    def __init__(
        self,
        view: FleetView,
        planner: Planner,
        settings: Settings,
        queue: WaitQueue,
        scheduler: Scheduler,
        catch_up: LedgerCatchUp,
        replace: Callable[[], list[str]],
        settling: Settling,
    ) -> None:
        self._view = view
        self._ledger = view.ledger
        self._planner = planner
        self._settings = settings
        self._queue = queue
        self._scheduler = scheduler
        self._catch_up = catch_up
        self._replace = replace
        self._settling = settling
        self._reporter = BacklogReporter(view.ledger)
        self._opener = Opener(view, settings)
        self._companions = Companions(view, planner, settings)

    async def hello(self, name: str, request: pb.HelloRequest) -> pb.HelloReply:
        validate_pause(request.pause)
        device = await self._catch_up.enrolled(name)
        if request.pause or (request.HasField("pause") and device.why_paused):
            await self._reporter.record_pause(name, request.pause)
        state, local = self._ledger.state, timing.local_now()
        this, is_due = state.round, timing.window_to_open(state, self._settings, self._ledger.now(), local)
        again_s = self._settings.idle_call_s if is_due else timing.idle_call_s(self._settings, local)
        latest_s = again_s if is_due else timing.idle_call_s(self._settings, local, math.inf)
        spread_s = timing.spread_s(self._settings, again_s, len(state.devices))
        return pb.HelloReply(
            protocol=PROTOCOL,
            round=this.number,
            open=this.open,
            token_limit=self._planner.token_limit,
            aggregators=self._view.aggregator_addresses(),
            call_again_s=again_s + (jitter_s := random.uniform(0, spread_s)),
            next_round_s=latest_s + jitter_s if self._settings.opens_at else 0,
            model=state.terms.model if state.terms else "",
            epoch=state.epoch,
            era=state.era,
            old_sketches=state.old_sketches,
            has_centres=bool(state.grouping),
            era_positions=device.era_positions,
            from_round=state.from_round,
            position=device.position,
            list_number=device.lines.number,
            files=self._settings.files or "",
            left_out=[
                pb.Legs(cluster=x.cluster, start=x.start, stop=x.stop, is_back=x.is_back)
                for x in state.left_out
                if x.start < state.era
            ],
            retrains=[
                pb.Retrain(
                    number=legs[0],
                    last_leg=legs[-1],
                    cluster=order.cluster,
                    round=order.round,
                    has_ended=state.clusters[order.cluster].ended,
                    also_set_aside=retraining.also_set_aside(state.clusters[order.cluster], legs.start),
                )
                for order, legs in retraining.standing(state, name)
            ],
            stints=[
                pb.Stint(cluster=cluster, first_leg=legs.start, last_leg=legs.stop - 1, is_back=not stint.why_set_aside)
                for cluster, stint, legs in retraining.ever_set_aside(state)
            ],
            replace=self._replace(),
            held_back=self._settings.most_held_back(clustering.is_small(state)),
            is_private=state.is_private,
        )

    async def check_in(self, name: str, request: pb.CheckInRequest) -> pb.CheckInReply:
        validate_check_in(request, self._planner.token_limit)
        device, backlog = await self._catch_up.enrolled(name), request.backlog
        await self._catch_up.to_device(name, device, request)
        state = self._ledger.state
        if request.highest_version > state.number:
            why = "the device has trained on a version that this ledger never made"
            return await self._refuse(name, device, request, Refused(Reason.OLDER_VERSION, why))
        if not state.round.open or request.round != state.round.number:
            return pb.CheckInReply(finished="the round has closed")
        if request.pause or request.at_byte_cap:
            is_recorded = await self._reporter.record_stop(name, request)
            return pb.CheckInReply(finished="the device has stopped") if is_recorded else rate_limited()
        if request.rehearses:
            return await self._stand_by(name, device, request)
        if backlog.position != device.position:
            return pb.CheckInReply(position=device.position)
        if device.excuse and device.excuse not in OWN_LIMITS:
            raise Refused(device.excuse, "too many of its updates in a row were refused or lost tonight")
        if answer := await self._replay_first(name, device, request):
            return answer
        if first := clustering.centres_for(request, state, self._view.centres, self._settings):
            return first
        if wait := await self._wait_if_stray(name, device, request):
            return wait
        cluster = clustering.cluster_for(request, state, device.cluster)
        if backlog.total == backlog.position:
            cluster = cluster or device.cluster
            has_changed = (
                not device.done or device.excuse or cluster != device.cluster or has_new_counts(device, request)
            )
            if has_changed and not await self._reporter.record(name, request, cluster):
                return rate_limited()
            return pb.CheckInReply(finished="nothing is left to train")
        if backlog.longest > (limit := self._planner.limit_within(request.memory_bytes)):
            return pb.CheckInReply(token_limit=limit)
        try:
            clustering.require_cluster(request, cluster, state)
            self._check_allowance(device, cluster, backlog.total - backlog.position)
            waiting = self._waiting(name, device, cluster, request)
        except Refused as refusal:
            if refusal.reason == Reason.ALLOWANCE_SPENT and request.can_put_off:
                return pb.CheckInReply(put_off=True)
            return await self._refuse(name, device, request, refusal)
        await self._companions.require_company_again(name, cluster, request)
        has_changed = is_news(device, request, cluster)
        if has_changed and not await self._reporter.record(name, request, cluster):
            return rate_limited()
        if 0 < request.layers < waiting.plan.cut:
            return pb.CheckInReply(fetch_layers=waiting.plan.cut)
        # Each of these costs the ledger a record, and no update comes of it. A call counts against the limit once.
        is_wasteful = device.leg is not None or request.highest_version > device.highest_version
        if is_wasteful and not has_changed and not self._reporter.may_cause_record(name):
            return rate_limited()
        return await self._hold_in_company(device, waiting)

    async def _replay_first(self, name: str, device: Device, request: pb.CheckInRequest) -> pb.CheckInReply | None:
        """Tells of examples that a replica has and no update counts, or gives their leg. That moves no replica, so it
        needs neither company nor allowance."""
        state, backlog = self._ledger.state, request.backlog
        is_in_doubt = (
            request.HasField("taught") or request.set_aside_legs or (request.rows and replay.may_be_due(device))
        )
        may_replay = is_in_doubt and backlog.total > backlog.position
        if not (may_replay or state.is_private):  # a disk that heard of it later would park later examples too
            return None
        if not await self._settle_legs(name, device):
            return call_again(0.0, "the last passes of its unfinished leg are being stored")
        back = next((leg for leg in request.set_aside_legs if replay.due(state, device, leg).leg == leg), 0)
        due = replay.due(state, device, back)
        told = device.taught if device.taught.unsaved and not back else due
        taught = pb.Taught(leg=told.leg, examples=told.stored, rows=told.rows if told.leg == device.taught.leg else b"")
        if told != due:
            taught.is_set_aside, taught.cluster = True, told.cluster
        request.mark[:] = replay.mark_of(device)
        if request.taught != taught:
            return pb.CheckInReply(taught=taught)
        if not request.replays:
            return None
        if backlog.longest > (limit := self._planner.limit_within(request.memory_bytes)):
            return pb.CheckInReply(token_limit=limit)
        try:
            batch = self._planner.recipe.batch
            plan = self._planner.plan(request.memory_bytes, backlog, batch, device.is_slow, request.kind)
        except Refused as refusal:
            return await self._refuse(name, device, request, refusal)
        if 0 < request.layers < plan.cut:
            return pb.CheckInReply(fetch_layers=plan.cut)
        if device.excuse:  # one of its own limits, which has been raised. The ledger gives no leg until it hears so.
            request.is_stray = False
            await self._reporter.record(name, request, None)
        if not self._reporter.may_cause_record(name):
            return rate_limited()
        is_first = not has_had_its_turns(device.legs, self._view.census.legs.get(due.cluster, 0))
        return await self._hold(WaitingDevice(name, due.cluster, plan, urgency=0.0, request=request, is_first=is_first))

    async def _settle_legs(self, name: str, device: Device) -> bool:
        """Whether this ledger now has every pass that a replica will ever take from the device's latest leg."""
        state = self._ledger.state
        cluster = state.legs[device.leg].assignment.cluster if device.leg else device.cluster
        if not (cluster and cluster in device.pulls and cluster in state.centres):
            return True
        legs = Unfinished(cluster=cluster, term=state.clusters[cluster].term, device=name, through=state.number)
        if (sequence := await self._settling.settle(legs)) and sequence > state.sequence:
            await self._ledger.up_to_date()
        return bool(sequence)

    async def _refuse(self, name: str, device: Device, request: pb.CheckInRequest, refusal: Refused) -> pb.CheckInReply:
        """Raises the refusal once the ledger has it, or the round would wait for the device all night."""
        this = self._ledger.state.round
        is_due = this.open and this.number == request.round and device.excuse != refusal.reason
        if is_due and not await self._reporter.record(name, request, None, refusal.reason):
            return rate_limited()
        raise refusal

    async def _hold_in_company(self, device: Device, waiting: WaitingDevice) -> pb.CheckInReply:
        if waiting.cluster:
            started = self._ledger.now()
            try:
                with self._view.holds.take(waiting.name) as is_held:
                    admission = await self._companions.admit(
                        waiting.name, waiting.cluster, waiting.request.can_put_off, is_held
                    )
            except Refused as refusal:
                if waiting.request.can_put_off:
                    return pb.CheckInReply(put_off=True)
                return await self._refuse(waiting.name, device, waiting.request, refusal)
            if admission is None:
                why = self._view.trouble or WAITS_FOR_COMPANY
                return call_again(0.0 if is_held else HOLD_S, why, may_rehearse=True)
            if not await self._opener.open(waiting.cluster, device):  # only now, so that it counts a quorum at least
                return call_again(self._opener.again_s(), "its cluster's devices are being counted")
            waiting = self._waiting(waiting.name, device, waiting.cluster, waiting.request)  # by the latest count
            waiting.admission = admission
            return await self._hold(waiting, CHECK_IN_HOLD_S - (self._ledger.now() - started))
        return await self._hold(waiting)

    async def _stand_by(self, name: str, device: Device, request: pb.CheckInRequest) -> pb.CheckInReply:
        if request.backlog.position != device.position or request.backlog.total != device.position:
            return pb.CheckInReply(finished="it has not finished")
        started, answer = self._ledger.now(), await self._companions.stand_by(name, request)
        if isinstance(answer, pb.CheckInReply):
            return answer
        if not self._reporter.may_cause_record(name):
            return rate_limited()
        return await self._hold(answer, CHECK_IN_HOLD_S - (self._ledger.now() - started))

    async def _wait_if_stray(self, name: str, device: Device, request: pb.CheckInRequest) -> pb.CheckInReply | None:
        """Notes its fingerprint, and says for what it must wait. From here on, `is_stray` is whether it must."""
        state, view, now = self._ledger.state, self._view, self._ledger.now()
        if request.fingerprint:
            view.fingerprints.note(name, Report.of(request, state.grouping))
        if clustering.must_declare(state, self._settings.discover_tasks):
            request.is_stray = False
            request.is_surely_stray |= not state.centres
            return None
        if self._settings.discover_tasks is False:
            request.is_stray = request.is_surely_stray = False
        may_come = clustering.may_founders_come(state, view.census, self._settings.close_at_share)
        is_first = clustering.is_first_call(request, device)
        why = clustering.why_wait(request, device, state, may_come, now)
        request.is_stray = bool(why)
        if not why:
            return None
        awaits_founders = why == clustering.FOR_FOUNDERS
        is_due = is_news(device, request, device.cluster) or (
            awaits_founders and not waits.awaits_founders(state, device)
        )
        if (is_first or is_due) and not await self._reporter.record(
            name, request, None, awaits_founders=awaits_founders
        ):
            return rate_limited()
        reply = clustering.wait(state, why, now)
        reply.may_rehearse = awaits_founders
        return reply

    def _share(self, device: Device, cluster: str, left: int) -> Share:
        allowance, company = self._view.allowance(cluster), self._view.company(cluster) or Company()
        return device_share(device, cluster, left, allowance, is_in_last_part=company.is_in_last_part)

    def _check_allowance(self, device: Device, cluster: str | None, left: int) -> None:
        if cluster and self._view.allowance(cluster) and not self._share(device, cluster, left).most_examples:
            why = f"it has taught {cluster} all that one device may in a night, and keeps {left:,} examples"
            raise Refused(Reason.ALLOWANCE_SPENT, why)

    def _waiting(self, name: str, device: Device, cluster: str | None, request: pb.CheckInRequest) -> WaitingDevice:
        census, backlog, recipe = self._view.census, request.backlog, self._planner.recipe
        left = backlog.total - backlog.position
        own, load = max(left, device.backlog), self._view.load(cluster, recipe)
        load = load._replace(examples=max(load.examples, own))
        company = self._view.company(cluster or "") or Company()
        examples = pass_examples(own, left, load, recipe.batch)
        if (is_late := company.is_late(device)) and cluster:
            together = company.latecomers_in_a_step(self._view.slots)
            pull = self._share(device, cluster, left).weight * rehearsal_ratio(company.latecomers, company.reserve)
            most = late_pass_examples(together, company.finished, pull, load, recipe.batch)
            examples = min(pass_examples(own, own, load, recipe.batch), most, left)
        elif load.devices > MIXED_DEVICES and 2 * left <= own:
            examples = max(examples, closing_pass_examples(left, company.stored, load, recipe.batch))
        if device.is_slow:
            examples = slow_pass_examples(examples, left, load, recipe.batch)
        plan = self._planner.plan(request.memory_bytes, backlog, math.ceil(examples), device.is_slow, request.kind)
        largest = self._planner.largest_pass(request.memory_bytes, backlog, request.fitting_answers)
        usual = pass_examples(mean := max(1, int(load.mean)), mean, load._replace(trained=0), recipe.batch)
        believed = 0 if has_had_its_turns(device.legs, census.legs.get(cluster, 0)) else left
        is_first = bool(believed) and not device.pulls.get(cluster or "")
        needs = urgency(believed, min(examples, largest) / usual, device.is_slow)
        return WaitingDevice(
            name,
            cluster,
            plan,
            urgency=needs,
            request=request,
            is_first=is_first,
            is_late=is_late,
            pass_examples=min(examples, plan.batch),
            largest_pass=largest,
            haste=haste(needs, usual_left=(load.examples - load.trained - company.stored) / max(load.devices, 1)),
        )

    async def _hold(self, waiting: WaitingDevice, hold_s: float = CHECK_IN_HOLD_S) -> pb.CheckInReply:
        self._queue.enter(waiting)
        try:
            await asyncio.wait([waiting.reply], timeout=hold_s)
        finally:
            still_queued = self._queue.leave(waiting)
        why = self._view.trouble or "it has yet to be given a slot on a split server"
        if still_queued:
            return call_again(0.0, why)
        return await waiting.reply or call_again(self._scheduler.retry_after_s(waiting), why)
