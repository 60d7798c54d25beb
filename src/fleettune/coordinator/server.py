"""The coordinator. It keeps nothing of its own that matters, so any replica can answer any device."""

from fleettune.coordinator.desk import Desk
from fleettune.coordinator.lead import Lead
from fleettune.coordinator.lobby import Lobby
from fleettune.coordinator.planning import Planner
from fleettune.coordinator.settings import Settings
from fleettune.coordinator.usher import Usher
from fleettune.coordinator.view import View
from fleettune.model.codec import Codec
from fleettune.store.context import Context, running
from fleettune.store.ledger.replica import Ledger
from fleettune.store.presence import Member, Roster, announce, beat
from fleettune.wire import calls
from fleettune.wire.serving import Handlers, serving

MAX_REQUEST_BYTES = 4096


async def run(context: Context, settings: Settings) -> None:
    store = context.store
    coordinators, split_servers, aggregators = [
        await Roster.of(store, role) for role in ("coordinator", "split", "aggregator")
    ]
    async with Ledger.following(store) as ledger:
        view, lobby = View(ledger, coordinators, split_servers, aggregators), Lobby()
        planner = Planner(context.base.config, context.recipe, context.token_limit, Codec[settings.codec.upper()])
        desk = Desk(view, planner, settings, lobby)
        usher, lead = Usher(context, view, settings, lobby, desk), Lead(context.name, view, settings)

        def describe() -> Member:
            return context.member(
                ledger_time=ledger.now(), waiting=len(lobby.callers), expecting_until=desk.expecting_until
            )

        handlers: Handlers = {calls.HELLO: desk.hello, calls.CHECK_IN: desk.check_in}
        async with (
            serving(context.listen, context.credentials, handlers, MAX_REQUEST_BYTES),
            running(announce(store, describe), view.refresh(), usher.run(), lead.keep_time(), lead.keep_clusters()),
        ):
            await context.stopping.wait()
            await beat(store, describe())
            for caller in lobby.empty():
                caller.answer(None)
