"""Keeps a split server's connections few. Each costs over 100 KB, and a flood takes every one that is allowed."""

IDLE_S = 10
SPARE_CONNECTIONS = 64
"""Beyond one for each slot."""
_MOST_IDLE = SPARE_CONNECTIONS // 2


class IdleConnections:
    """The devices that stay connected between two legs, to spare a handshake. The rest are asked to hang up."""

    def __init__(self) -> None:
        self._since: dict[str, float] = {}

    def keep(self, device: str, now: float) -> bool:
        self._since = {other: since for other, since in self._since.items() if now < since + IDLE_S}
        if len(self._since) < _MOST_IDLE:
            self._since[device] = now
        return device in self._since

    def resume(self, device: str) -> None:
        self._since.pop(device, None)
