"""A connection to one store node, which comes back by itself and never makes a caller wait for it."""

import asyncio
import itertools
import logging
import math
import secrets
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress

from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.errors import Error as NatsError
from nats.protocol.parser import AWAITING_MSG_PAYLOAD, Parser

from fleettune.store.layout import Address
from fleettune.store.loyalty import History, Loyalty
from fleettune.store.tls import STORE_NAME

logger = logging.getLogger(__name__)
# The NATS client upgrades its socket to TLS in a way that makes asyncio warn, needlessly, whenever a node hangs up.
logging.getLogger("asyncio").addFilter(lambda record: "eof_received() has no effect" not in str(record.msg))

Listener = Callable[[Msg], None]

_PING_S = 2
_MISSED_PINGS = 2  # a paused node leaves its socket open; only silence gives it away
_CONNECT_S = 5
_SILENT_S = 1.0
_REDIAL_S = (0.05, 0.1, 0.1, 0.2, 0.2, 0.3, 0.3, 0.5, 0.5, 1.0)
_WATCH_S = 0.25
_NO_RESPONDER = "503"
_LONGEST_LAG_S = 8.0
_LAG_HALF_LIFE_S = 5.0
_LARGE_BYTES = 64 << 10


class NoAnswer(Exception):
    """The node is down or silent, or knows nobody who serves the subject."""


def status_of(message: Msg) -> str | None:
    """A reply that carries no data has a status instead, numbered as in HTTP."""
    return message.headers.get("Status") if message.headers else None


class Link:
    def __init__(self, address: Address, tls: ssl.SSLContext, loyalty: Loyalty | None = None) -> None:
        self.address = address
        self.trouble = "not dialled yet"
        self.reaches_another_store = False
        self._loyalty = loyalty
        self._tls = tls
        self._client: _PromptClient | None = None
        self._listeners: list[tuple[str, Listener]] = []
        self._inbox = f"_INBOX.{secrets.token_hex(8)}"
        self._tokens = itertools.count()
        self._slowest_s = self._slowest_at = 0.0
        self._waiting: dict[str, asyncio.Queue[Msg | None]] = {}
        self._listeners.append((f"{self._inbox}.*.*", self._on_reply))
        self._keeper = asyncio.create_task(self._stay_connected())

    @property
    def is_up(self) -> bool:
        return self._client is not None and self._client.is_connected

    def is_heard_since(self, moment: float) -> bool:
        """Whether its node, which beats four times a second to a reader of the log, has not fallen silent since."""
        client = self._client
        return bool(client and client.heard_since <= moment and time.monotonic() < client.heard_at + _SILENT_S)

    async def close(self) -> None:
        while not self._keeper.done():  # the NATS client swallows a cancellation here and there
            self._keeper.cancel()
            await asyncio.wait([self._keeper], timeout=1)

    async def listen(self, subject: str, listener: Listener) -> None:
        self._listeners.append((subject, listener))
        if self._client is not None:
            with suppress(NatsError, OSError):  # then the next connection subscribes
                await self._client.subscribe(subject, cb=_as_callback(listener))

    async def send(self, subject: str, data: bytes, reply: str = "", headers: dict[str, str] | None = None) -> None:
        if self._client is None or not self._client.is_connected:
            raise NoAnswer(f"{self.address} is down ({self.trouble})")
        try:
            await self._client.publish(subject, data, reply, headers)
        except (NatsError, OSError) as error:
            raise NoAnswer(str(error)) from error

    async def request(self, subject: str, data: bytes, timeout: float, headers: dict[str, str] | None = None) -> Msg:
        with self._replies() as (reply_subject, replies):
            await self.send(subject, data, reply_subject, headers)
            return await self._next_reply(replies, timeout)

    async def request_batch(self, subject: str, data: bytes, timeout: float) -> list[Msg]:
        """The replies up to the status that ends them, or as many as came, if any."""
        batch = []
        with self._replies() as (reply_subject, replies), suppress(NoAnswer):
            await self.send(subject, data, reply_subject)
            while status_of(reply := await self._next_reply(replies, timeout)) is None:
                batch.append(reply)
        return batch

    def give_up_waiting(self) -> None:
        """Every request in flight ends with NoAnswer."""
        for replies in self._waiting.values():
            replies.put_nowait(None)

    @property
    def _lag_s(self) -> float:
        """How long replies have lately taken, those that came too late included."""
        return self._slowest_s * math.pow(0.5, (time.monotonic() - self._slowest_at) / _LAG_HALF_LIFE_S)

    @contextmanager
    def _replies(self) -> Iterator[tuple[str, asyncio.Queue[Msg | None]]]:
        subject = f"{self._inbox}.{next(self._tokens)}.{time.monotonic_ns()}"
        self._waiting[subject] = asyncio.Queue()
        try:
            yield subject, self._waiting[subject]
        finally:
            del self._waiting[subject]

    async def _next_reply(self, replies: asyncio.Queue[Msg | None], timeout: float) -> Msg:
        """A node that is slow gets more time, or every answer would come too late. One that is silent gets none."""
        loop, wait_s = asyncio.get_running_loop(), max(timeout, 2 * self._lag_s)
        timer: asyncio.TimerHandle

        def give_up() -> None:
            nonlocal timer
            if self._client and time.monotonic() < self._client.large_message_moved_at + wait_s:
                timer = loop.call_later(wait_s, give_up)
            else:
                replies.put_nowait(None)

        timer = loop.call_later(wait_s, give_up)
        try:
            reply = await replies.get()
        finally:
            timer.cancel()
        if reply is None:
            raise NoAnswer(f"{self.address} did not answer")
        if status_of(reply) == _NO_RESPONDER:
            raise NoAnswer(f"{self.address} is not serving the stream")
        return reply

    def _on_reply(self, message: Msg) -> None:
        took_s = (time.monotonic_ns() - int(message.subject.rpartition(".")[2])) / 1e9
        if took_s > self._lag_s:
            self._slowest_s, self._slowest_at = min(took_s, _LONGEST_LAG_S), time.monotonic()
        if (replies := self._waiting.get(message.subject)) is not None:
            replies.put_nowait(message)

    async def _stay_connected(self) -> None:
        failures = 0
        while True:
            client = _PromptClient()
            try:
                await self._dial(client)
                failures = 0
                while client.is_connected:
                    await asyncio.sleep(_WATCH_S)
            except (NatsError, OSError) as error:
                await self._on_error(error)
            except Exception:  # nothing awaits this task, so the link would stay down unseen
                logger.exception("the link to %s failed, and is dialled again", self.address)
            finally:
                self._client = None
                self.give_up_waiting()
                with suppress(Exception):
                    async with asyncio.timeout(2 * _WATCH_S):
                        await client.close()
            await asyncio.sleep(_REDIAL_S[min(failures, len(_REDIAL_S) - 1)])
            failures += 1

    async def _dial(self, client: "_PromptClient") -> None:
        await client.connect(
            f"tls://{self.address}",
            tls=self._tls,
            tls_hostname=STORE_NAME,
            tls_handshake_first=True,
            allow_reconnect=False,
            connect_timeout=_CONNECT_S,
            ping_interval=_PING_S,
            max_outstanding_pings=_MISSED_PINGS,
            pending_size=0,  # never wait for the socket inside a publish; callers bound what they have in flight
            error_cb=self._on_error,
        )
        if self._loyalty is not None:
            history = await self._loyalty.judge(client)
            self.reaches_another_store = history is History.OTHER
            if history is not History.SAME:
                raise ConnectionRefusedError(history.value)
        for subject, listener in self._listeners:
            await client.subscribe(subject, cb=_as_callback(listener))
        self._client = client

    async def _on_error(self, error: Exception) -> None:
        self.trouble = str(error) or type(error).__name__
        logger.debug("store node %s: %s", self.address, self.trouble)


class _WatchfulParser(Parser):
    async def parse(self, data: bytes = b"") -> None:
        await super().parse(data)
        if (now := time.monotonic()) > self.nc.heard_at + _SILENT_S:
            self.nc.heard_since = now
        self.nc.heard_at = now
        if self.state == AWAITING_MSG_PAYLOAD and self.needed >= _LARGE_BYTES:
            self.nc.large_message_moved_at, self.nc._pings_outstanding = time.monotonic(), 0


class _PromptClient(Client):
    """The stock client waits for its socket to drain before it closes, which hangs or fails if the node is gone."""

    def __init__(self) -> None:
        super().__init__()
        self.heard_since = self.heard_at = -math.inf
        self.large_message_moved_at = -math.inf
        """Replies and pongs wait behind such a message, so while it arrives the node is not silent."""
        self._ps = _WatchfulParser(self)

    async def _close(self, status: int, do_cbs: bool = True) -> None:
        writer = getattr(self._transport, "_io_writer", None)
        if writer is not None and not writer.is_closing():
            writer.writelines(self._pending)
            asyncio.get_running_loop().call_later(_WATCH_S, _abort, writer.transport)
        self._pending, self._pending_data_size = [], 0
        await super()._close(status, do_cbs)


def _abort(transport: asyncio.WriteTransport) -> None:
    with suppress(AttributeError):  # asyncio's way of saying that it has closed already
        transport.abort()


def _as_callback(listener: Listener) -> Callable[[Msg], Awaitable[None]]:
    async def callback(message: Msg) -> None:
        try:
            listener(message)
        except Exception:
            logger.exception("a listener on %s failed", message.subject)

    return callback
