"""Keeps a client to the history that it has read: one store, whose log has not gone back.

Each new connection is checked before anything is sent on it, so no write or deletion ever reaches another history.
"""

import json
from collections.abc import Sequence
from contextlib import suppress
from enum import Enum

from nats.aio.client import Client
from nats.errors import Error as NatsError

from fleettune.store.identity import identity_in
from fleettune.store.layout import LOG_STREAM, LOG_SUBJECT, READ_PREFIX

_ANSWER_S = 2.0


class History(Enum):
    SAME = "it has the history that this process has read"
    OTHER = "it belongs to another store, or its log has gone back"
    UNKNOWN = "no node shows the last entry that this process has read: if the disks were put back, restart it"


class Loyalty:
    """Shared by a client's links to one group."""

    def __init__(self) -> None:
        self.identity: str | None = None
        self._sequence, self._data = 0, b""
        self._admitted: list[Client] = []

    def has_read(self, sequence: int, data: bytes) -> None:
        if sequence > self._sequence:
            self._sequence, self._data = sequence, data

    async def judge(self, client: Client) -> History:
        identity = identity_in(client._server_info["cluster"])
        if self.identity is None:
            self.identity = identity
        if identity != self.identity:
            return History.OTHER
        self._admitted = [each for each in self._admitted if each.is_connected]
        history = await self._ask([client, *self._admitted]) if self._sequence else History.SAME
        if history is History.SAME:
            self._admitted.append(client)
        return history

    async def _ask(self, clients: Sequence[Client]) -> History:
        """Any node of the group can answer for the others, which may be catching up."""
        sequence, data = self._sequence, self._data
        request = json.dumps({"seq": sequence, "next_by_subj": LOG_SUBJECT}).encode()
        for client in clients:
            with suppress(NatsError, KeyError):  # it is silent, or has no entry from there on
                reply = await client.request(f"{READ_PREFIX}.{LOG_STREAM}", request, _ANSWER_S)
                is_trimmed = int((reply.headers or {})["Nats-Sequence"]) > sequence
                return History.SAME if is_trimmed or reply.data == data else History.OTHER
        with suppress(NatsError, KeyError, ValueError):
            info = await clients[0].request(f"$JS.API.STREAM.INFO.{LOG_STREAM}", b"", _ANSWER_S)
            if json.loads(info.data)["state"]["first_seq"] > sequence:
                return History.SAME
        return History.UNKNOWN
