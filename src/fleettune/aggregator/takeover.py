"""When an aggregator takes a cluster over.

An outage of the store silences every aggregator, or makes each say that it is cut off, and no two learn of its start
or its end at once. So an owner's absence counts only from a write that the store has committed during it.
If the store was heard throughout, that write only waited for an election, which silences nobody. Its time then counts.
"""

import logging
import math
import time

from fleettune.aggregator.owner import choose_owners
from fleettune.ledger.records import Takeover
from fleettune.store.context import Context
from fleettune.store.follower import Ledger
from fleettune.store.presence import LATE_AFTER_S, LOST_AFTER_S, Roster
from fleettune.store.succession import Replaced

log = logging.getLogger(__name__)


class Standby:
    def __init__(self, context: Context, ledger: Ledger, peers: Roster) -> None:
        self._context, self._ledger, self._peers = context, ledger, peers
        self._lost_at: dict[str | None, float] = {}
        """When each absent owner may be replaced."""

    async def take_what_is_due(self) -> None:
        if not self._context.store.is_in_reach:  # it could take no step, and may not hear those that can
            self._lost_at = {}
            return
        me, clusters, serving = self._context.name, self._ledger.state.clusters, self._peers.serving()
        able = [peer.name for peer in serving if not peer.is_cut_off] or [peer.name for peer in serving]
        heirs = choose_owners(self._ledger.state, able)
        present = {name for name in able if not self._peers.is_late(name)}
        given_up = {None, *(peer.name for peer in self._peers.alive() if peer.draining)}
        absent = {clusters[name].owner for name in heirs} - present - given_up - {me}
        self._lost_at = {owner: at for owner, at in self._lost_at.items() if owner in absent}
        if unproven := absent - self._lost_at.keys():
            store, began = self._context.store, time.monotonic()
            await store.log.last_sequence()  # which commits an empty write first
            are_silent = unproven.isdisjoint(peer.name for peer in self._peers.alive())
            since = began if are_silent and store.is_heard_since(began - LATE_AFTER_S) else time.monotonic()
            self._lost_at |= dict.fromkeys(unproven, since + LOST_AFTER_S - LATE_AFTER_S)
            return
        for name, heir in heirs.items():
            owner = clusters[name].owner
            if heir == me != owner and (owner in given_up or time.monotonic() > self._lost_at.get(owner, math.inf)):
                await self._take(name, owner or "nobody")
            elif heir == me == owner and clusters[name].owner_term != self._context.term:
                if self._context.term.is_replaced_by(clusters[name].owner_term):
                    raise Replaced.of(me)
                await self._take(name, "an earlier process of this name")

    async def _take(self, name: str, former: str) -> None:
        log.info("taking cluster %s over from %s", name, former)
        context, term = self._context, self._ledger.state.clusters[name].term + 1
        await self._ledger.propose(Takeover(name, context.name, term, aggregator_term=context.term))
