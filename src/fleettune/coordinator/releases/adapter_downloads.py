"""Tells devices what has been released, and hands out the adapters a piece at a time."""

import asyncio
from collections.abc import Awaitable, Callable
from random import Random

from fleettune.ledger.serving import is_offered, served_by
from fleettune.ledger.state import Device
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.config import ModelConfig
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES
from fleettune.wire.refusals import TryAgain


class AdapterDownloads:
    """Holds at most one adapter for each cluster, once a device has asked for it."""

    def __init__(self, store: Store, ledger: Ledger, enrolled: Callable[[str], Awaitable[Device]]) -> None:
        self._store = store
        self._ledger, self._state = ledger, ledger.state
        self._enrolled = enrolled
        self._blobs: dict[str, asyncio.Task[bytes]] = {}

    def announce(self, hello: pb.HelloReply, device: str, config: ModelConfig, mb_s: float) -> pb.HelloReply:
        """Each device has its own turn, so that the whole fleet's downloads stay under `mb_s`.

        Turns are drawn anew for each release, which may be replaced before the last of them has come.
        """
        state = self._state
        hello.cluster, hello.reviewed = served_by(state, device) or "", state.reviewed
        if hello.reviewed or state.round.open:
            for name, cluster in state.clusters.items():
                is_wanted = not cluster.ended or cluster.is_chosen_by_hand or name == hello.cluster
                if cluster.released.number and is_wanted:
                    if is_offered(state, device, cluster):
                        hello.released[name], hello.labels[name] = cluster.released.number, cluster.label
                        if device in cluster.served or device in cluster.left or name in state.devices[device].pulls:
                            hello.serving.append(name)
                    elif device in cluster.withheld:
                        hello.withheld.append(name)
                    hello.failing.extend(name for review in cluster.reviews[-1:] if device in review.failed)
        if hello.released and state.terms:
            size = packed_size(config, range(config.layers), state.terms.version_rank, VERSION_CODEC)
            turn_s = Random(f"{device} {state.released_at}").random() * len(state.devices) * size / (mb_s * 2**20)
            hello.fetch_in_s = max(0.0, state.released_at + turn_s - self._ledger.now())
        return hello

    async def fetch(self, device: str, request: pb.AdapterRequest) -> pb.AdapterReply:
        reply, state = await self._offer(device, request), self._state
        reply.model, reply.era = state.terms.model if state.terms else "", state.era
        if kept := request.kept_sha256.hex():
            reviews = (each for cluster in state.clusters.values() for each in cluster.reviews)
            reply.is_kept_withdrawn = any(
                each.outcome == "withdrawn" and each.weights[-64:] == kept for each in reviews
            )
        return reply

    async def _offer(self, device: str, request: pb.AdapterRequest) -> pb.AdapterReply:
        asker, clusters = await self._enrolled(device), self._state.clusters
        wanted = request.cluster or served_by(self._state, device) or asker.cluster
        if not (name := next((name for name, each in clusters.items() if wanted in (name, each.label or name)), "")):
            return pb.AdapterReply()
        cluster = clusters[name]
        version = cluster.released
        is_for_it = version.number and is_offered(self._state, device, cluster)
        if not is_for_it or version.number < asker.highest_version:  # promise 2
            is_base = bool(cluster.parent and cluster.reviews) and not (is_for_it or cluster.has_own_release)
            sound = (each.weights[-64:] for each in cluster.reviews if each.is_release)
            may_keep = device in cluster.withheld and request.kept_sha256.hex() in sound
            sha256 = request.kept_sha256 if may_keep else bytes.fromhex(version.weights[-64:])
            return pb.AdapterReply(cluster=name, label=cluster.label, sha256=sha256, is_base=is_base)
        reply = pb.AdapterReply(
            cluster=name,
            label=cluster.label,
            version=version.number,
            rank=version.rank,
            sha256=bytes.fromhex(version.weights[-64:]),
            is_base=not version.weights,
        )
        if version.weights and request.sha256 == reply.sha256:
            blob = await self._read(version.weights)
            reply.size, reply.data = len(blob), blob[request.offset : request.offset + PIECE_BYTES]
        return reply

    async def _read(self, key: str) -> bytes:
        if key not in self._blobs:
            released = {cluster.released.weights for cluster in self._state.clusters.values()}
            self._blobs = {other: blob for other, blob in self._blobs.items() if other in released}
            self._blobs[key] = asyncio.create_task(self._store.blobs.get(key))
        try:
            return await asyncio.shield(self._blobs[key])
        except StoreUnavailable as error:
            self._blobs.pop(key, None)
            raise TryAgain(f"the adapter cannot be read: {error}") from None
