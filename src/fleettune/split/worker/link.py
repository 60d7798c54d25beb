"""A split server's way to its machine's worker. Whichever server finds no worker there starts one."""

import asyncio
import hmac
import itertools
import os
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Concatenate, NoReturn, ParamSpec, TypeVar

import msgspec
import psutil

from fleettune.split.worker.engine import Setup
from fleettune.split.worker.engines import EngineLost
from fleettune.split.worker.frames import BUFFER_BYTES, Outbox, peer_of, receive
from fleettune.split.worker.head import Head, Status
from fleettune.split.worker.trays import Trays
from fleettune.store.context import Context, running
from fleettune.threads import STUCK_S

P = ParamSpec("P")
T = TypeVar("T")

LOOK_EVERY_S = 0.25


class WorkerLink:
    def __init__(self, context: Context, setup: Setup) -> None:
        self.status, self.is_leaving, self.trays = Status(), False, Trays()
        self._context, self._setup = context, msgspec.json.encode(setup).decode()
        facts = self._setup, context.machine, context.store.identity, Path(__file__).stat().st_mtime_ns
        self._address = "\0fleettune-" + hmac.digest(context.seal.key, repr(facts).encode(), "sha256").hex()
        """Of the code too, so that servers which restart on a new release get a new worker."""
        self._outbox: Outbox | None = None
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self._started: psutil.Popen | None = None
        self._numbers = itertools.count()

    async def call(self, method: Callable[Concatenate[Head, P], Awaitable[T]], *given: P.args, **_: P.kwargs) -> T:
        """Raises `EngineLost` also if the whole worker is, or is still starting: no step may wait for that."""
        if not self._outbox or self._outbox.writer.is_closing() or not (self.status.boot or method is Head.status):
            raise EngineLost
        reply = self._calls[number := next(self._numbers)] = asyncio.Future[T]()
        self._outbox.send(number, method, given)
        return await reply

    async def look(self) -> None:
        self.trays.shrink()
        with suppress(EngineLost):
            self.status = await self.call(Head.status, self._context.name, self._context.cores, self.is_leaving)

    async def keep_up(self) -> NoReturn:
        while True:
            self._start_if_there_is_none()
            with suppress(ConnectionError), socket.socket(socket.AF_UNIX) as own:
                own.connect(self._address)  # uvloop cannot dial an abstract name
                reader, writer = await asyncio.open_unix_connection(sock=own.dup(), limit=BUFFER_BYTES)
                with closing(writer):
                    pid, self._outbox = peer_of(own), Outbox(writer)  # a reset may have closed the writer
                    async with running(self._watch(pid)):
                        await self._hear_replies(reader)
            self.status = self.status._replace(boot=0, engines=0)
            while self._calls:
                if not (reply := self._calls.popitem()[1]).done():
                    reply.set_exception(EngineLost())
            await asyncio.sleep(LOOK_EVERY_S)

    async def _hear_replies(self, reader: asyncio.StreamReader) -> None:
        with suppress(EOFError, OSError):
            while True:
                for number, error, result in await receive(reader):
                    if not (reply := self._calls.pop(number)).done():
                        reply.set_exception(error) if error else reply.set_result(result)

    async def _watch(self, pid: int) -> None:
        """Ends a worker that is paused, or has gone silent. It counts looks, so a pause of its own blames nobody."""
        with suppress(psutil.NoSuchProcess):
            worker, looking, silent_s = psutil.Process(pid), asyncio.create_task(self.look()), 0.0
            while silent_s < STUCK_S:
                await asyncio.sleep(LOOK_EVERY_S)
                if looking.done():
                    looking, silent_s = asyncio.create_task(self.look()), 0.0
                elif worker.status() == psutil.STATUS_STOPPED:
                    break
                elif self.status.boot:  # until then it is packing the model's matrices
                    silent_s += LOOK_EVERY_S
            worker.kill()

    def _start_if_there_is_none(self) -> None:
        """Only one server can bind the socket. The worker inherits it, so the name is free as soon as that ends.

        The worker itself listens, since callers are given the id of the process that did.
        """
        if self._started and self._started.poll() is None and self._started.status() == psutil.STATUS_STOPPED:
            self._started.kill()
        with socket.socket(socket.AF_UNIX) as listener:
            try:
                listener.bind(self._address)
            except OSError:
                return
            self._started = psutil.Popen(
                [sys.executable, "-m", __package__, self._setup, str(listener.fileno())],
                env=os.environ | {"FLEETTUNE_MACHINE": self._context.machine, "OPENBLAS_NUM_THREADS": "1"},
                stdin=subprocess.DEVNULL,
                pass_fds=[listener.fileno()],
                process_group=0,
            )
