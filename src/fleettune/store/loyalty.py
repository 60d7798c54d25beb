"""Keeps a client to the history that it has read: one store, whose log has not gone back.

Each new connection is checked before anything is sent on it, so no write or deletion ever reaches another history.
"""

from collections.abc import Sequence
from contextlib import suppress
from enum import Enum

from nats.aio.client import Client
from nats.errors import Error as NatsError

from fleettune.store.entries import Stored, decode_batch
from fleettune.store.identity import identity_in
from fleettune.store.layout import READ

_ANSWER_S = 2.0


class History(Enum):
    SAME = "it has the history that this process has read"
    OTHER = "it belongs to another store, or its log has gone back"
    UNKNOWN = "no node shows the last entry that this process has read: if the disks were put back, restart it"


class Loyalty:
    """Shared by a client's links."""

    def __init__(self) -> None:
        self.identity: str | None = None
        self._newest: Stored | None = None
        self._admitted: list[Client] = []

    def has_read(self, entry: Stored) -> None:
        if self._newest is None or entry.sequence > self._newest.sequence:
            self._newest = entry

    async def judge(self, client: Client) -> History:
        identity = identity_in(client._server_info["cluster"])
        if self.identity is None:
            self.identity = identity
        if identity != self.identity:
            return History.OTHER
        self._admitted = [each for each in self._admitted if each.is_connected]
        history = await _ask([client, *self._admitted], self._newest) if self._newest else History.SAME
        if history is History.SAME:
            self._admitted.append(client)
        return history


async def _ask(clients: Sequence[Client], entry: Stored) -> History:
    """Any node can answer for the others, which may be catching up."""
    for client in clients:
        with suppress(NatsError):
            batch = decode_batch((await client.request(READ, b"%d" % (entry.sequence - 1), _ANSWER_S)).data)
            if batch.status.trimmed >= entry.sequence:
                return History.SAME
            if batch.entries:
                return History.SAME if batch.entries[0] == entry else History.OTHER
    return History.UNKNOWN
