"""Tells devices what has been released, and hands out the adapters a piece at a time."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from random import Random, uniform

from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.coordinator.releases.measurements import of_fresh_nights, of_passed_nights
from fleettune.coordinator.rounds.timing import crowding
from fleettune.ledger.adapter_links import is_confirmed, linked_cluster, why_not_link
from fleettune.ledger.records import AdapterLink
from fleettune.ledger.release_records import Reissue
from fleettune.ledger.releases import is_undone, is_withdrawn, latest_command
from fleettune.ledger.review import UNIT
from fleettune.ledger.state import Device
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.config import ModelConfig
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES, short_hash
from fleettune.wire.refusals import TryAgain

REISSUE_GATHER_S = 0.5
"""Each reissue has every cluster's head renumbered before its next leg, so the devices that need one share it."""
VERDICT_S = 60.0


class AdapterDownloads:
    """Holds the adapters that are on offer, each once a device has asked for it."""

    def __init__(self, store: Store, ledger: Ledger, enrolled: Callable[[str], Awaitable[Device]]) -> None:
        self._store = store
        self._ledger, self._state = ledger, ledger.state
        self._enrolled = enrolled
        self._blobs: dict[str, asyncio.Task[bytes]] = {}
        self._reissues: dict[tuple[str, int], asyncio.Task[None]] = {}
        self._limiter = RateLimiter(burst=8, every_s=10.0)
        self._links = RateLimiter(burst=8, every_s=10.0)

    def announce(self, hello: pb.HelloReply, device: str, config: ModelConfig, mb_s: float) -> pb.HelloReply:
        """Each device has its own turn, so that the whole fleet's downloads stay under `mb_s`.

        Turns are drawn anew for each release, which may be replaced before the last of them has come.
        """
        state, own, now = self._state, self._state.devices[device], self._ledger.now()
        hello.cluster, hello.reviewed = own.cluster or "", state.reviewed
        hello.serving.extend(own.adapters.keys() | own.pulls.keys())
        hello.old_release_clusters.extend(own.old_release_clusters)
        hello.commanded_in = latest_command(state)
        hello.link.CopyFrom(self._link_of(device))
        for name, cluster in state.clusters.items():
            if (version := state.clusters[state.serving(name)].offered_to(device)).number:
                hello.weights[name] = short_hash(version.sha256)
                if hello.reviewed or state.round.open:
                    hello.released[name], hello.labels[name] = version.number, cluster.label
        if not hello.reviewed:  # split servers, which a device needs to choose its adapter, may go with the window
            until_close_s = max(0.0, state.round.closes_at - now) * state.round.open
            hello.call_again_s = min(
                hello.call_again_s, until_close_s + uniform(1, 2) * VERDICT_S * crowding(len(state.devices))
            )
        if hello.weights and state.terms:
            size = packed_size(config, range(config.layers), state.terms.version_rank, VERSION_CODEC)
            turn_s = Random(f"{device} {state.released_at}").random() * len(state.devices) * size / (mb_s * 2**20)
            hello.fetch_in_s = max(0.0, state.released_at + turn_s - now)
            hello.call_again_s = min(hello.call_again_s, hello.fetch_in_s or hello.call_again_s)
        return hello

    async def fetch(self, device: str, request: pb.AdapterRequest) -> pb.AdapterReply:
        asker, state = await self._enrolled(device), self._state
        wanted = request.cluster or asker.cluster or asker.linked_cluster
        asked = next((name for name, each in state.clusters.items() if wanted in (name, each.label or name)), "")
        name = asked and state.serving(asked)
        if name and request.HasField("floor"):
            await self._reissue_above(max(request.floor, asker.highest_version), name, device)
        if request.HasField("replaces_link"):
            await self._record_link(AdapterLink(device, asked, request.replaces_link))
        reply = self._offer(device, request, name) if name in state.clusters else pb.AdapterReply()
        if name != asked:
            reply.cluster, reply.label, reply.heir = asked, state.clusters[asked].label, name
        reply.model, reply.era = state.terms.model if state.terms else "", state.era
        reply.commanded_in = latest_command(state)
        reply.is_confirmed = bool(asked) and is_confirmed(state, asked)
        reply.link.CopyFrom(self._link_of(device))
        if kept := request.kept_sha256.hex():
            reply.is_rolled_back = is_withdrawn(state, kept)
            is_known = reply.is_rolled_back or any(each.has_offered(kept) for each in state.clusters.values())
            reply.is_kept_withdrawn = not is_known
            if asked and not reply.is_rolled_back:
                reply.kept_version = max(state.clusters[each].offered_numbers.get(kept, 0) for each in {asked, name})
        if reply.version and reply.sha256 and request.sha256 == reply.sha256:
            blob = await self._read(state.clusters[name].offered_to(device).weights)
            reply.size, reply.data = len(blob), blob[request.offset : request.offset + PIECE_BYTES]
        return reply

    def _link_of(self, device: str) -> pb.AdapterLink:
        if cluster := linked_cluster(self._state, device):
            return pb.AdapterLink(cluster=cluster, number=self._state.devices[device].linked_in)
        return pb.AdapterLink()

    async def _record_link(self, record: AdapterLink) -> None:
        """A device whose link is not recorded sees so in the reply, and asks again."""
        if not why_not_link(self._state, record) and self._links.take(record.device, self._ledger.now()):
            with suppress(StoreUnavailable):
                await self._ledger.propose(record)

    def _offer(self, device: str, request: pb.AdapterRequest, name: str) -> pb.AdapterReply:
        state, cluster, asker = self._state, self._state.clusters[name], self._state.devices[device]
        version = cluster.offered_to(device)
        review = cluster.review_of(version)
        counted = of_passed_nights(state, request.held)
        if all(each.cluster != name for each in counted):
            counted += of_fresh_nights(state, request.held, name)
        has_trained_since = bool(asker.pulls) and cluster.ordered_in < state.round.opened_in
        is_held_on_trial = bool(review and review.outcome == "held")
        reply = pb.AdapterReply(
            cluster=name,
            label=cluster.label,
            is_released=bool(version.number),
            version=version.number if version.number >= asker.highest_version else 0,  # promise 2
            rank=version.rank,
            sha256=bytes.fromhex(version.sha256),
            is_base=not version.weights and bool(version.number or (cluster.parent and cluster.reviews)),
            is_fallback=bool(request.kept_sha256) and cluster.falls_back(request.kept_sha256.hex(), version),
            counted=counted,
            is_ordered=is_held_on_trial or version.weights == cluster.imposed,
            moves_link=is_held_on_trial or (version.weights == cluster.ordered_weights and not has_trained_since),
        )
        if request.worse_sha256 and is_undone(cluster, request.worse_sha256.hex(), request.kept_sha256.hex()):
            reply.undone_sha256 = request.worse_sha256
        if review and review.unit == UNIT and "all" in review.losses:
            reply.usual_loss = review.losses["all"].loss if review.usual_loss is None else review.usual_loss
        return reply

    async def _reissue_above(self, floor: int, name: str, device: str) -> None:
        number = self._state.clusters[name].offered_to(device).number
        if not (0 < number < floor and self._limiter.take(device, self._ledger.now())):
            return
        if (name, number) not in self._reissues:
            self._reissues[name, number] = asyncio.create_task(self._reissue(name, number))
        await asyncio.shield(self._reissues[name, number])

    async def _reissue(self, name: str, number: int) -> None:
        try:
            await asyncio.sleep(REISSUE_GATHER_S)
            await self._ledger.propose(Reissue(name, number))
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None
        finally:
            del self._reissues[name, number]

    async def _read(self, key: str) -> bytes:
        if key not in self._blobs:
            offered = {each.weights for cluster in self._state.clusters.values() for each in cluster.offers}
            self._blobs = {other: blob for other, blob in self._blobs.items() if other in offered}
            self._blobs[key] = asyncio.create_task(self._store.blobs.get(key))
        try:
            return await asyncio.shield(self._blobs[key])
        except StoreUnavailable as error:
            self._blobs.pop(key, None)
            raise TryAgain(f"the adapter cannot be read: {error}") from None
