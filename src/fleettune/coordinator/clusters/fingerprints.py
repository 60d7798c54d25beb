"""Each device's latest fingerprint, in the coordinators' memory and nowhere else.

A device sends it with every check-in, so what a restart or a lost message forgets comes back by itself.
"""

import asyncio
from typing import NoReturn

import msgspec

from fleettune.ledger.state import State
from fleettune.store.bus import Bus

SUBJECT = "fingerprints"
SHARE_EVERY_S = 0.05

_decode = msgspec.msgpack.Decoder(dict[str, bytes]).decode


class FingerprintCache:
    def __init__(self) -> None:
        self.changes = 0
        self._latest: dict[str, bytes] = {}
        self._unshared: dict[str, bytes] = {}

    def note(self, device: str, fingerprint: bytes) -> None:
        self._keep({device: fingerprint})
        self._unshared[device] = fingerprint

    def of_enrolled(self, state: State) -> dict[str, bytes]:
        """The fingerprints of enrolled devices. Any others are dropped."""
        self._latest = {
            name: fingerprint
            for name, fingerprint in self._latest.items()
            if (device := state.devices.get(name)) and not device.revoked
        }
        return dict(self._latest)

    async def share(self, bus: Bus) -> NoReturn:
        """Exchanges fingerprints with the other coordinators, since any of them may become the leader."""
        await bus.subscribe(SUBJECT, lambda data: self._keep(_decode(data)))
        while True:
            await asyncio.sleep(SHARE_EVERY_S)
            if self._unshared:
                news, self._unshared = self._unshared, {}
                await bus.publish(SUBJECT, msgspec.msgpack.encode(news))

    def _keep(self, news: dict[str, bytes]) -> None:
        self.changes += any(self._latest.get(device) != fingerprint for device, fingerprint in news.items())
        self._latest |= news
