"""A replica as its owner reaches it: its layers are parted among some workers, which keep them and step them.

A worker is called through any of its split servers. If a holder cannot be reached at all, the replica is lost, and
the cluster begins again from its last version.
"""

import asyncio
import math
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from fleettune.aggregator.workers import Workers
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec
from fleettune.model.replica import Move
from fleettune.model.stored_layer import LayerCodec, Probes, StoredLayer
from fleettune.store.presence import Member
from fleettune.wire.steps import AnyOrder, Apply, Callee, Collect, Found, Outcome, PassKey, Read, Share, Tally

LEAST_SHARD_BYTES = 4 << 20
"""A smaller shard saves less time than its calls take."""
LOOK_EVERY_S = 0.25

Passes = Mapping[int, list[PassKey]]
"""By the boot of the worker that has them."""
NONE: Passes = {}


class ReplicaLost(Exception):
    pass


class Start(NamedTuple):
    """The layers above the cut of the version from which a replica begins."""

    codec: LayerCodec
    layers: list[StoredLayer]


class Collected(NamedTuple):
    number: int
    passes: list[PassKey]
    """Each is in every holder's sum once, and no sum has any other."""
    has_gradient: bool


class Holders:
    def __init__(self, start: Start, workers: Workers, *, cluster: str, number: int, lineage: int) -> None:
        self.weights = 0
        """How many changes the replica has had."""
        self.is_exact: bool | None = None
        self.probes: Probes | None = None
        """Of the layers as they were founded, or last read. None until there are holders."""
        self._start, self._workers = start, workers
        self._cluster, self._number, self._lineage = cluster, number, lineage
        self._next_order = 1
        self._layers: dict[int, range] = {}
        self._last_heard: dict[int, list[Member]] = {}
        """The server that last answered, and then all that its worker had. Both are by each holder's boot."""
        self._supplied: set[int] = set()
        """The workers that are known to have the weights."""
        self._tallies = np.zeros((len(start.layers), len(Tally._fields)), np.int64)

    @property
    def are_leaving(self) -> bool:
        """Whether some holder's split servers are all stopping or it is left out, while another worker stays."""
        alive = self._workers.roster.alive()
        staying = {each.worker for each in alive if not each.draining} - {0} - self._workers.left_out
        return bool(staying and self._layers.keys() & {each.worker for each in alive} - staying)

    def heading(self, turns: int = 1) -> dict[str, Any]:
        """Returns the fields that every order has. The order gets a number for each of its turns."""
        number, self._next_order = self._next_order, self._next_order + turns
        return {"cluster": self._cluster, "replica": self._number, "number": number, "weights": self.weights}

    async def supply(self, workers: Collection[int]) -> None:
        """Gives the weights to those of these workers that lack them. The first call chooses the holders."""
        if workers and not self._layers:
            await self._found()
        if self._layers and (lacking := set(workers) - self._supplied - {0}):
            heading = self.heading()
            others: Passes = {worker: [] for worker in lacking}
            outcomes = await self._tell_all(
                lambda _, own: Share(**heading, first=own.start, exact=bool(self.is_exact)), others
            )
            self._supplied |= lacking.intersection(*(each.done for each in outcomes))

    def doubt(self, workers: Collection[int]) -> None:
        """These took no part in a step, so they may lack its weights."""
        self._supplied.difference_update(workers)

    async def collect(self, sum_id: int, passes: Passes) -> Collected:
        """Passes that are not in every holder's sum once are left out with their legs' later ones, and the holders
        collect again.

        Each try names fewer passes than the last. With none left, the step is to be taken anew.
        """
        while named := {key for own in passes.values() for key in own}:
            heading = self.heading() | {"sum": sum_id}

            def order(holder: int, own: range, heading: dict[str, Any] = heading) -> Collect:
                return Collect(**heading, holder=holder, first=own.start, stop=own.stop)

            outcomes = await self._tell_all(order, passes)
            sound = _before_any_gap(named, named.intersection(*(_once_in(each.summed) for each in outcomes)))
            if all(len(each.summed) == len(sound) for each in outcomes):
                return Collected(heading["number"], sorted(sound), outcomes[0].has_gradient)
            if sound == named:  # a sum has a pass that was not asked for
                break
            passes = {worker: kept for worker, own in passes.items() if (kept := [x for x in own if x in sound])}
        return Collected(0, [], has_gradient=False)

    async def apply(self, collected: Collected, move: Move) -> np.ndarray:
        """Returns the flat probe of the change."""
        order = Apply(**self.heading(), collected=collected.number, passes=collected.passes, move=move)
        outcomes = await self._tell_all(lambda *_: order)
        self.weights += 1
        self._tallies += [layer for each in outcomes for layer in each.tallies]
        self._note_changed()
        return np.sum([each.probe for each in outcomes], axis=0)

    def take_tallies(self) -> list[Tally]:
        """Of the steps since this was last called. Layers that agree share one."""
        tallies, self._tallies = self._tallies.tolist(), np.zeros_like(self._tallies)
        return sorted({*map(Tally._make, tallies)})

    async def read(self) -> list[StoredLayer]:
        parts = [(holder, range(layer, layer + 1)) for holder, own in self._layers.items() for layer in own]
        outcomes = await self._tell_all(lambda _, own: Read(**self.heading(), layer=own.start), parts=parts)
        self.probes = Probes.total([layer for each in outcomes for layer in each.probes])
        return [each.stored for each in outcomes]

    async def _found(self) -> None:
        """The largest workers are preferred, and each cluster prefers others among equals."""
        (codec, layers), cores = self._start, Counter[int]()
        for server in self._workers.fit_to_hold():
            cores[server.worker] += server.cores
        size = packed_size(codec.config, range(len(layers)), codec.rank, Codec.EXACT)
        count = min(len(cores), len(layers), math.ceil(size / LEAST_SHARD_BYTES))
        chosen = sorted(cores, key=lambda each: (-cores[each], zlib.crc32(f"{each} {self._cluster}".encode())))
        self._layers = {
            holder: range(place * len(layers) // count, (place + 1) * len(layers) // count)
            for place, holder in enumerate(chosen[:count])
        }
        terms: dict[str, Any] = {"exact": bool(self.is_exact), "lineage": self._lineage}

        def order(_: int, own: range) -> Found:
            return Found(**self.heading(), **terms, first=own.start, layers=layers[own.start : own.stop])

        try:
            if outcomes := await self._tell_all(order):
                self.probes = Probes.total([layer for each in outcomes for layer in each.probes])
                self._start = Start(codec, [])
        except ReplicaLost:  # nothing is, yet
            self._layers = {}
        self._note_changed()

    def _note_changed(self) -> None:
        self._supplied = set(self._layers) if len(self._layers) == 1 else set()

    async def _tell_all(
        self, order: Callable[[int, range], AnyOrder], others: Passes = NONE, parts: Sequence[tuple[int, range]] = ()
    ) -> list[Outcome]:
        """Each holder passes its order on to the `others`. With `parts`, it gets an order for each of its own."""
        servers, failed_at = defaultdict[int, list[tuple[int, Member]]](list), self._workers.failed_at
        for place, server in sorted(enumerate(self._workers.roster.alive()), key=lambda x: failed_at(x[1])):
            servers[server.worker].append((place, server))

        def callee(place: int, server: Member) -> Callee:
            passes = others.get(server.worker, [])
            return Callee(server.name, server.peer_address, [], place=place, passes=passes, worker=server.worker)

        async def tell(holder: int, order: AnyOrder) -> Outcome:
            """The roster may only be late, so the server that last answered is tried, unless its worker has failed."""
            below = sorted(
                (callee(*servers[x][0]) for x in others if x != holder and servers[x]), key=lambda x: x.place
            )
            last = [] if self._is_gone(holder) else self._last_heard.get(holder, [])[:1]
            for place, server in servers[holder] or enumerate(last):
                began = time.monotonic()
                outcome = await self._workers.tree.call(order, [callee(place, server), *below])
                if outcome and holder in outcome.done:
                    self._last_heard[holder] = [server, *(x for _, x in servers[holder] if not failed_at(x))]
                    unreached = [each.worker for each in below if each.name in outcome.unreached]
                    self._workers.note_calls(holder, reached=outcome.done, unreached=unreached, began=began)
                    self._workers.note_slow(outcome.slow_links)
                    return outcome
                if holder not in {each.worker for each in self._workers.roster.alive()}:
                    break
            self._workers.note_lost(holder)
            raise ReplicaLost(f"a holder did not carry out {type(order).__name__}")

        telling = asyncio.gather(*(tell(holder, order(holder, own)) for holder, own in parts or self._layers.items()))
        telling.add_done_callback(lambda _: telling.cancelled() or telling.exception())
        try:
            while not (await asyncio.wait([telling], timeout=LOOK_EVERY_S))[0]:
                if any(map(self._is_gone, self._layers)):  # an earlier call has waited out its silence
                    raise ReplicaLost("a holder has fallen silent")
            return telling.result()
        finally:
            telling.cancel()

    def _is_gone(self, holder: int) -> bool:
        """One of its split servers has failed a call, and none has heartbeats."""
        has_failed = any(map(self._workers.failed_at, self._last_heard.get(holder, [])))
        return has_failed and holder not in {each.worker for each in self._workers.roster.alive()}


def _once_in(summed: list[PassKey]) -> list[PassKey]:
    return [key for key, count in Counter(summed).items() if count == 1]


def _before_any_gap(named: set[PassKey], found: set[PassKey]) -> set[PassKey]:
    """A leg's stored passes must be its first, so none counts that follows a lost one."""
    first_lost = dict(sorted(named - found, reverse=True))
    return {(leg, turn) for leg, turn in found if turn < first_lost.get(leg, math.inf)}
