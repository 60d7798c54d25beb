"""Keeps the centres that a census makes out of the ledger, since one may be a single device's fingerprint.

The ledger has a stand-in for each: the hash of one that is proposed, and a noisier copy of a cluster's. The centres
are in the coordinators' memory. If all have lost them, a census begins again, and a cluster makes do with the copy.
"""

import asyncio
import hashlib
from collections.abc import Callable, Sequence
from typing import NoReturn

import msgspec
import numpy as np
from msgspec.structs import replace

from fleettune.coordinator.clusters.proposing import MOST_CENTRES, MOST_PROPOSED
from fleettune.ledger.records import Regroup
from fleettune.ledger.state import State
from fleettune.store.bus import Bus
from fleettune.wire import fingerprint as wire

SUBJECT = "centres"
SHARE_EVERY_S = 1.0
REMEMBERED = 4 * (MOST_CENTRES + MOST_PROPOSED)

_decode = msgspec.msgpack.Decoder(dict[bytes, bytes]).decode


def noisier(centre: bytes) -> bytes:
    """With as much noise again. The centre seeds it, so only one who has that can take it off, or draw it twice.

    The one value that tells labels from free text is kept as its founders have weighed it. More noise there could
    turn the copy into another kind of task's, which would refuse its own.
    """
    mean_D, blur = wire.decode_centres([centre])[0], float(wire.blurs([centre])[0])
    noise_D = np.sqrt(blur / wire.FORM.stop) * wire.noise(1) / wire.noise(1)[0]
    rest = slice(wire.LABELS.stop, None)  # which has less noise from many examples. The pairing is mostly noise.
    noise_D[rest] = noise_D[rest].clip(max=mean_D[wire.PAIRING].std())
    noise_D[wire.REPEATS] = 0
    dice = np.random.default_rng(int.from_bytes(hashlib.sha256(b"noise" + centre).digest()))
    return wire.encode_centre(dice.normal(mean_D, noise_D), 2 * blur) if mean_D.any() else centre


def _hash(centre: bytes) -> bytes:
    return hashlib.sha256(centre).digest()[:16]


class CentreCache:
    def __init__(self) -> None:
        self._centres: dict[bytes, bytes] = {}
        """By their stand-ins, the last used last."""
        self._has_news = asyncio.Event()

    def to_store(self, record: Regroup, state: State) -> Regroup:
        """The record with a stand-in for each centre that is not in the ledger's `state` as it is."""
        stored = {centre for cluster in state.clusters.values() for centre in cluster.centres}

        def hidden(centres: Sequence[bytes], hide: Callable[[bytes], bytes] = noisier) -> list[bytes]:
            stand_ins = [centre if centre in stored else hide(centre) for centre in centres]
            self._keep(dict(zip(stand_ins, centres, strict=True)))
            return stand_ins

        self._has_news.set()
        return replace(
            record,
            kept={name: hidden(centres) for name, centres in record.kept.items()},
            founded=[
                replace(x, centre=hidden([x.centre])[0], more_centres=hidden(x.more_centres), groups=hidden(x.groups))
                for x in record.founded
            ],
            proposed=hidden(record.proposed, _hash),
        )

    def has_proposed(self, state: State) -> bool:
        return self._centres.keys() >= set(state.proposed)

    def restored(self, state: State) -> State:
        """A copy of the state, with each centre that this coordinator has in place of its stand-in."""

        def real(stand_ins: Sequence[bytes]) -> list[bytes]:
            return [self._centres.get(each, each) for each in stand_ins]

        clusters = {
            name: replace(each, centres=real(each.centres), groups=real(each.groups))
            for name, each in state.clusters.items()
        }
        return replace(state, clusters=clusters, proposed=real(state.proposed))

    async def share(self, bus: Bus, state: State) -> NoReturn:
        """Tells the other coordinators of new centres at once, and of those in use throughout a round."""
        await bus.subscribe(SUBJECT, lambda data: self._keep(_decode(data)))
        while True:
            try:
                async with asyncio.timeout(SHARE_EVERY_S):
                    await self._has_news.wait()
                self._has_news.clear()
                told = self._centres
            except TimeoutError:
                in_use = [centre for _, centre in state.all_centres]
                in_use += [centre for cluster in state.clusters.values() for centre in cluster.groups]
                told = {each: self._centres[each] for each in in_use if each in self._centres}
                self._keep(told)
            if told and state.round.open:
                await bus.publish(SUBJECT, msgspec.msgpack.encode(told))

    def _keep(self, news: dict[bytes, bytes]) -> None:
        earlier = (each for each in self._centres.items() if each[0] not in news)
        self._centres = dict([*earlier, *news.items()][-REMEMBERED:])
