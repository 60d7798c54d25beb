"""The coordinator. It keeps nothing of its own that matters, so any replica can answer any device."""

from contextlib import nullcontext

from fleettune.coordinator.adapters import AdapterDownloads
from fleettune.coordinator.desk import Desk
from fleettune.coordinator.door import Door
from fleettune.coordinator.lead import Lead
from fleettune.coordinator.library import Library
from fleettune.coordinator.lobby import Lobby
from fleettune.coordinator.measurements import Measurements
from fleettune.coordinator.planning import Planner
from fleettune.coordinator.regrouping import keep_clusters
from fleettune.coordinator.reviews import review_nights
from fleettune.coordinator.settings import Settings
from fleettune.coordinator.trials import Trials
from fleettune.coordinator.usher import Usher
from fleettune.coordinator.view import View
from fleettune.model.codec import Codec
from fleettune.store.context import Context, running
from fleettune.store.presence import Member, Roster, announce, beat
from fleettune.wire import calls
from fleettune.wire.serving import Handlers, Limits, serving, serving_strangers

LIMITS = Limits(request_bytes=4096, read_s=10, connections=1536, idle_s=30)
"""Few enough connections that all their handshakes end before the callers give up: see `journal/large-fleets.md`."""


async def run(context: Context, settings: Settings) -> None:
    store = context.store
    coordinators, split_servers, aggregators = [
        await Roster.of(store, role) for role in ("coordinator", "split", "aggregator")
    ]
    async with context.following_ledger() as ledger:
        view, lobby = View(ledger, coordinators, split_servers, aggregators), Lobby()
        planner = Planner(
            context.base.config,
            context.recipe,
            context.token_limit,
            Codec[settings.codec.upper()],
            settings.light_above_kb,
        )
        trials = Trials(context, view)
        desk = Desk(view, planner, settings, lobby, trials)
        usher, lead = Usher(context, view, settings, lobby, desk), Lead(context.name, view, settings)

        def describe() -> Member:
            return context.member(
                ledger_time=ledger.now(),
                terms=ledger.state.terms,
                waiting=len(lobby.callers),
                expecting_until=desk.expecting_until,
            )

        library, joining = Library(context.base, desk.enrolled), context.joining
        handlers: Handlers = {
            calls.HELLO: desk.hello,
            calls.CHECK_IN: desk.check_in,
            calls.CATALOGUE: library.catalogue,
            calls.FETCH: library.fetch,
            calls.MEASURE: Measurements(context, view, desk.enrolled).measure,
            calls.ADAPTER: AdapterDownloads(store, ledger, desk.enrolled).fetch,
        }
        async with (
            serving_strangers(joining.listen, context.credentials, {calls.JOIN: Door(ledger, joining.signer).join})
            if joining
            else nullcontext(),
            serving(context.listen, context.credentials, handlers, LIMITS),
            running(announce(store, describe), view.refresh(), usher.run(), lead.keep_time()),
            running(view.fingerprints.share(store.bus), keep_clusters(view, lead.leads), trials.run(lead.leads)),
            running(review_nights(ledger, settings, lead.leads)),
        ):
            await context.stopping.wait()
            await beat(store, describe())
            for caller in lobby.empty():
                caller.answer(None)
