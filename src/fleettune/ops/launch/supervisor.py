"""Keeps one machine's servers running, each in its own folder with its log."""

import asyncio
import json
import logging
import os
import socket
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, nullcontext
from pathlib import Path
from typing import BinaryIO, NoReturn

from fleettune.errors import UserError
from fleettune.model.heap import HUGE_PAGES, MANY_ARENAS, ONE_ARENA
from fleettune.ops.launch.children import Child
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.launch.endings import ENDINGS_FILE, note_ending
from fleettune.ops.launch.logs import LOG_FILE
from fleettune.store.succession import Replaced

log = logging.getLogger(__name__)

STOPPING_ORDER = ("split", "coordinator", "aggregator", "store")
"""Each role needs the later ones to be running while it drains."""
_ENVIRONMENTS = {"split": HUGE_PAGES, "aggregator": ONE_ARENA}
_LONGEST_PAUSE_S = 10.0
_STEADY_AFTER_S = 30.0


class Supervised:
    """One server, restarted whenever it ends while `wanted` is set."""

    def __init__(
        self, deployment: Deployment, deployment_file: Path, server: Server, environment: Mapping[str, str] = {}
    ) -> None:
        self.server = server
        self.folder = deployment.folder(server)
        self.command: Sequence[object] = ["fleettune.ops.launch.serve", deployment_file, server.name]
        is_on_a_gpu = server.role == "split" and deployment.split.gpu
        self._environment = {**(MANY_ARENAS if is_on_a_gpu else _ENVIRONMENTS.get(server.role, {})), **environment}
        self.child: Child | None = None
        self.crashes = Counter[str]()
        """How often it has ended unasked, for each reason."""
        self.wanted = asyncio.Event()
        self.wanted.set()

    async def keep_running(self) -> NoReturn:
        pause_s, environment = 0.1, self._environment
        while True:
            await self.wanted.wait()
            output, logged = await asyncio.to_thread(self._open_log)  # a disk that hangs must hold up no other server
            with output or nullcontext():
                if not self.wanted.is_set():
                    continue
                self.child = child = Child(self.command, environment, stdout=output, stderr=output)
            started = time.monotonic()
            code = await child.wait()
            if self.child is not child:
                continue
            if error := {os.EX_CONFIG: UserError, os.EX_NOPERM: Replaced}.get(code):
                raise error(f"{self.server.name}: {await asyncio.to_thread(self._last_message, logged)}")
            if code == os.EX_OK:  # somebody asked it to drain
                continue
            self.child = None
            why = (await asyncio.to_thread(note_ending, self.folder, code, logged)).why
            self.crashes[why] += 1
            where = self.folder / ENDINGS_FILE
            log.warning("%s ended with code %d and restarts: %s; see %s", self.server.name, code, why, where)
            pause_s = 0.1 if time.monotonic() - started > _STEADY_AFTER_S else min(2 * pause_s, _LONGEST_PAUSE_S)
            await asyncio.sleep(pause_s)

    def kill(self) -> None:
        """Kills the process, which stays down until `wanted` is set again."""
        if child := self._let_go():
            child.kill()

    async def stop(self, patience_s: float) -> None:
        """The same, but it may first drain for that long."""
        if child := self._let_go():
            await child.stop(patience_s)

    def _let_go(self) -> Child | None:
        self.wanted.clear()
        child, self.child = self.child, None
        return child

    def _open_log(self) -> tuple[BinaryIO | None, int]:
        """The log and its length. Without one, the server writes where this process does."""
        try:
            self.folder.mkdir(parents=True, exist_ok=True)
            return (output := (self.folder / LOG_FILE).open("ab")), output.tell()
        except OSError as error:
            log.error("%s logs here, since %s takes no writes (%s).", self.server.name, self.folder, error.strerror)
            return None, sys.maxsize

    def _last_message(self, after: int) -> str:
        try:
            return json.loads((self.folder / LOG_FILE).read_bytes()[after:].splitlines()[-1])["message"]
        except (OSError, ValueError, LookupError):
            return f"it cannot start, and could not write the reason in {self.folder / LOG_FILE}: mend that disk."


@asynccontextmanager
async def supervising(servers: Sequence[Supervised], drain_s: float) -> AsyncIterator[None]:
    """Runs the servers for as long as the block does. If the block fails or is cancelled, they are killed."""
    try:
        async with asyncio.TaskGroup() as tasks:
            keepers = [tasks.create_task(each.keep_running()) for each in servers]
            yield
            for role in STOPPING_ORDER:
                await asyncio.gather(*(each.stop(drain_s) for each in servers if each.server.role == role))
            for keeper in keepers:
                keeper.cancel()
    finally:
        for each in servers:
            each.kill()


def check_ports(servers: Iterable[Server]) -> None:
    for server in servers:
        second_ports = {"coordinator": [server.join_port], "split": [server.peer_port]}.get(server.role, [])
        for port in (*range(server.port, server.port + server.ports), *second_ports, server.monitor_port):
            try:
                socket.create_server((server.listen_host, port)).close()
            except OSError as error:
                raise UserError(
                    f"{server.name} cannot listen on port {port} ({os.strerror(error.errno or 0)}): "
                    "stop what is using it, or change `port` in the deployment file."
                ) from None
