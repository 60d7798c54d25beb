"""The coordinator. It keeps nothing of its own that matters, so any coordinator can answer any device."""

import asyncio
from contextlib import nullcontext

from fleettune.coordinator.admission.check_in import CheckInService
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.admission.scheduler import Scheduler
from fleettune.coordinator.admission.validation import MAX_ROWS_BYTES
from fleettune.coordinator.admission.wait_queue import WaitQueue
from fleettune.coordinator.catch_up import LedgerCatchUp
from fleettune.coordinator.clusters.candidates import CandidateService
from fleettune.coordinator.clusters.regrouping import keep_clusters
from fleettune.coordinator.enrollment import EnrollmentService
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.folder_terms import FolderTerms
from fleettune.coordinator.listeners import Listeners
from fleettune.coordinator.model_downloads import ModelDownloads, read_gguf
from fleettune.coordinator.privacy import WantedPrivacy
from fleettune.coordinator.releases.adapter_downloads import AdapterDownloads
from fleettune.coordinator.releases.asking import AskingService
from fleettune.coordinator.releases.evaluation_set import EvaluationSets
from fleettune.coordinator.releases.holdings import HoldingsService
from fleettune.coordinator.releases.markers import Markers
from fleettune.coordinator.releases.measurements import MeasurementService
from fleettune.coordinator.releases.reviews import review_nights
from fleettune.coordinator.rounds.claim import Claim
from fleettune.coordinator.rounds.ending import NightsEnd
from fleettune.coordinator.rounds.leader import Leader
from fleettune.coordinator.settings import Settings
from fleettune.ledger.releases import latest_command
from fleettune.model.codec import Codec
from fleettune.store.context import Context, running
from fleettune.store.presence import Member, Roster, announce, beat
from fleettune.store.reach import StoreReach
from fleettune.store.settling import Settling
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.serving import Handler, Handlers, Limits, serving, serving_strangers

LIMITS = Limits(request_bytes=4096 + 2 * MAX_ROWS_BYTES, read_s=10, connections=1536, idle_s=30, handshakes=16)
"""A flood waits before its handshakes, and does not slow the calls that are in: see `journal/cheap-devices.md`."""
MOST_NAMED = 16
"""Of the split servers, in a heartbeat. Every one of them hears it, so it must not grow with their number."""


async def run(context: Context, settings: Settings) -> None:
    store = context.store
    terms = await asyncio.to_thread(lambda: context.terms)
    coordinators, split_servers, aggregators = [
        await Roster.of(store, role, terms) for role in ("coordinator", "split", "aggregator")
    ]
    async with context.following_ledger() as ledger:
        view, queue = FleetView(ledger, coordinators, split_servers, aggregators, context.sizes), WaitQueue()
        planner = Planner(
            context.base.config,
            context.recipe,
            context.token_limit,
            Codec[settings.codec.upper()],
            settings.light_above_kb,
            settings.wide_links,
        )
        scheduler, catch_up = Scheduler(context, view, queue), LedgerCatchUp(ledger)
        settling = await Settling.on(store.bus)
        privacy = WantedPrivacy(context, ledger)
        check_ins = CheckInService(view, planner, settings, queue, scheduler, catch_up, privacy.rules, settling)
        leader = Leader(context.name, view, settings, privacy.allows_a_round, context.term)
        claim = Claim(context.name, context.term, view)
        markers = Markers(context, split_servers)
        evaluation_sets = EvaluationSets(context, ledger.state, markers, settings.metrics)

        def describe() -> Member:
            privacy.refresh()
            return context.member(
                ledger_time=ledger.now(),
                terms=ledger.state.terms,
                revocations=view.enforced_revocations(),
                waiting=len(queue.devices),
                evaluating=dict(evaluation_sets.progress),
                unreached=sorted(scheduler.vacancies.unreached)[:MOST_NAMED],
                why_not_open=privacy.why_not_open,
            )

        gguf = await asyncio.to_thread(read_gguf, context.model_gguf, context.base)
        downloads, joining = ModelDownloads(context.base, ledger, catch_up.enrolled, gguf), context.joining
        adapters = AdapterDownloads(store, ledger, catch_up.enrolled)
        measurements, nights_end = MeasurementService(context, view, catch_up.enrolled), NightsEnd(ledger, view.holds)
        asking = AskingService(context, view, catch_up.enrolled, settings.questions_a_minute, replace=privacy.rules)
        holdings = HoldingsService(context, view, catch_up.enrolled)

        async def hello(name: str, request: pb.HelloRequest) -> pb.HelloReply:
            claim.is_called = True
            has_waited = not (ledger.state.round.open or request.pause) and await nights_end.hold(name)
            reply = await check_ins.hello(name, request)
            reply.ignore_fields[:] = context.ignore_fields
            downloads.offer_gguf(reply)
            if has_waited and not (reply.open or ledger.state.reviewed):
                reply.call_again_s = 0
            return adapters.announce(reply, name, context.base.config, settings.download_mb_s)

        async def measure(name: str, request: pb.MeasureRequest) -> pb.MeasureReply:
            reply = await measurements.measure(name, request)
            if reply.HasField("call_again_s") and await nights_end.hold(name):
                reply.call_again_s = 0
            reply.commanded_in = latest_command(ledger.state)
            reply.replace[:] = privacy.rules()
            return reply

        async def check_in(name: str, request: pb.CheckInRequest) -> pb.CheckInReply:
            claim.is_called = True
            reply = await check_ins.check_in(name, request)
            reply.commanded_in = latest_command(ledger.state)
            reply.replace[:] = privacy.rules()
            return reply

        async def locate(name: str, request: pb.LocateRequest) -> pb.LocateReply:
            """One that does not hear its own beats knows nothing of others'."""
            await catch_up.enrolled(name)
            is_lost = any(each.is_lost(request.address) for each in (coordinators, split_servers, aggregators))
            return pb.LocateReply(is_lost=is_lost and not coordinators.is_lost(context.address))

        def with_the_round(answer: Handler) -> Handler:
            async def stamped(name: str, request: object) -> object:
                reply = await answer(name, request)
                reply.round = ledger.state.round.number
                return reply

            return stamped

        folders = FolderTerms(ledger, catch_up.enrolled)
        handlers: Handlers = {
            calls.LOCATE: locate,
            calls.LISTEN: Listeners(ledger.state, catch_up.enrolled, context.stopping).listen,
            calls.HELLO: folders.taking(hello),
            calls.CHECK_IN: catch_up.in_this_era(folders.fencing(check_in)),
            calls.CANDIDATES: with_the_round(CandidateService(context, view, catch_up.enrolled).tickets),
            calls.CATALOGUE: downloads.catalogue,
            calls.FETCH: with_the_round(downloads.fetch),
            calls.MEASURE: catch_up.in_this_era(folders.fencing(measure)),
            calls.ADAPTER: with_the_round(adapters.fetch),
            calls.COMPARE: with_the_round(holdings.compare),
            calls.HOLDINGS: holdings.report,
            calls.ASKING: asking.ticket,
        }
        enrollment: Handlers = {calls.JOIN: EnrollmentService(ledger, joining.signer).join} if joining else {}
        reach, is_proxied = StoreReach(store), context.is_proxied
        async with (
            serving_strangers(joining.listen, context.credentials, enrollment, is_proxied)
            if joining
            else nullcontext(),
            serving(context.listen, context.credentials, handlers, LIMITS, reach.admit, may_be_proxied=is_proxied),
            running(reach.watch(), view.keep_census(), nights_end.watch(), claim.keep(), privacy.keep_recorded()),
            running(announce(store, describe), view.refresh(), scheduler.run(), leader.keep_time()),
            running(view.fingerprints.share(store.bus), view.centres.share(store.bus, ledger.state)),
            running(keep_clusters(view, settings, leader.leads)),
            running(markers.run()),
            running(review_nights(context, ledger, settings, evaluation_sets, leader.leads)),
        ):
            await context.stopping.wait()
            await beat(store, describe())
            for waiting in queue.empty():
                waiting.answer(None)
