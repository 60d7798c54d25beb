"""The ledger's state, with what the records of its latest rounds add up to over time."""

from array import array
from collections.abc import Callable
from contextlib import aclosing, suppress
from copy import copy
from typing import NoReturn

from fleettune.ledger import records, rules
from fleettune.ledger.state import State
from fleettune.ops.status.trends import Trend, Trends
from fleettune.ops.transcript import lines
from fleettune.ops.transcript.export import judge
from fleettune.store.client import Store
from fleettune.store.errors import Trimmed
from fleettune.store.snapshots import starting_state

NIGHTS_REMEMBERED = 2


class Digest:
    def __init__(self, state: State) -> None:
        self.listeners: list[Callable[[lines.AnyLine], None]] = []
        self._merges: dict[int, list[tuple[str, int, array[int]]]] = {}
        """Each version's cluster, its number and its updates' numbers, by night."""
        self._begin_at(state)

    def _begin_at(self, state: State) -> None:
        """Begins at a snapshot. In the middle of a round, its trend covers only what follows."""
        self.state, self.trends = state, Trends(lambda cluster: self.state.title(cluster))
        if state.round.open:
            since_s = state.time - state.round.opened_at
            self.trends.nights[state.round.number] = Trend(state.store_time - since_s, merged=[(since_s, 0.0)])

    def apply(self, state: State, sequence: int, store_time: float, envelope: records.Envelope) -> rules.Verdict:
        """`rules.apply`, for the state that this digests."""
        verdict, written = judge(state, sequence, store_time, envelope)
        for line in written:
            self.hear(line)
        return verdict

    def hear(self, line: lines.AnyLine) -> None:
        self.trends.hear(line)
        for listener in self.listeners:
            listener(line)
        if isinstance(line, lines.Version) and line.merged:
            numbers = array("q", (int(update.removeprefix("u")) for update in line.merged))
            self._merges.setdefault(line.night, []).append((line.cluster, line.version, numbers))
        elif isinstance(line, lines.Opened):
            self._merges.pop(line.night - NIGHTS_REMEMBERED, None)
            self.trends.nights.pop(line.night - NIGHTS_REMEMBERED, None)

    def steady_copy(self) -> "Digest":
        """A copy for another thread, while this one goes on."""
        steady = copy(self)
        steady.state, steady.trends = self.state.steady_copy(), self.trends.steady_copy(self.state.round.number)
        return steady

    def version_with(self, update: int) -> tuple[str, int] | None:
        """The cluster and the version that an update was merged in, if that was seen."""
        merges = (merge for night in self._merges.values() for merge in night)
        return next(((cluster, version) for cluster, version, updates in merges if update in updates), None)

    async def follow(self, store: Store) -> NoReturn:
        """Follows the log, for a reader with no `Ledger` of its own. It writes nothing."""
        while True:
            with suppress(Trimmed):
                async with aclosing(store.log.follow(self.state.sequence)) as entries:
                    async for entry in entries:
                        self.apply(self.state, entry.sequence, entry.time, records.decode(entry.data))
            self._begin_at(await starting_state(store))
