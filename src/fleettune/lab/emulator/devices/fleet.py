"""A machine's devices, as the machine sees them."""

import json
import signal
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager

import numpy as np

from fleettune.errors import UserError
from fleettune.lab.emulator.devices import tap
from fleettune.lab.emulator.devices.status_table import OVER_CAP_CODE, StatusTable
from fleettune.lab.emulator.share import Share
from fleettune.model.heap import HUGE_PAGES
from fleettune.ops.launch.children import Child

_ENVIRONMENT = {"TOKENIZERS_PARALLELISM": "false", **HUGE_PAGES}
_TAP_STOP_S = 120.0


class Fleet:
    def __init__(self, share: Share, status_table: StatusTable, fork_server: Child | None, tap: Child | None) -> None:
        self.status_table = status_table
        self._share = share
        self._fork_server = fork_server
        self._tap = tap

    @classmethod
    @contextmanager
    def running(cls, share: Share, capture: bool) -> Iterator["Fleet"]:
        share.log.parent.mkdir(parents=True, exist_ok=True)
        with ExitStack() as stack:
            status_table = stack.enter_context(closing(StatusTable.create(len(share.devices), share.workload.nights)))
            log = stack.enter_context(share.log.open("ab"))

            def start(module: str, arguments: list[object], descriptors: list[int]) -> Child:
                command = [f"{__package__}.{module}", *share.arguments, *map(json.dumps, arguments)]
                child = Child(command, _ENVIRONMENT, stdout=log, stderr=log, pass_fds=descriptors)
                stack.callback(child.kill)
                return child

            searcher = fork_server = listener = None
            if capture:
                listener = stack.enter_context(tap.listen()).fileno()
                searcher = start("tap", [listener], [listener])
            if share.devices:
                descriptors = [*status_table.descriptors, *filter(None, [listener])]
                fork_server = start("fork_server", [status_table.descriptors, listener], descriptors)
            yield cls(share, status_table, fork_server, searcher)

    def processes(self) -> Iterator[tuple[str, int]]:
        yield from (("device", pid) for pid in self.status_table.rows["pid"].tolist() if pid)
        if self._fork_server:
            yield "device", self._fork_server.pid
        if self._tap:
            yield "emulator", self._tap.pid

    def all_are(self, column: str, night: int) -> bool:
        """Whether every living device is "ready" for that night, or has "stopped" or "finished" it."""
        return bool(((self.status_table.rows[column] >= night) | (self.status_table.rows["exit_code"] != 0)).all())

    def ended(self) -> dict[str, str]:
        codes = self.status_table.rows["exit_code"]
        return {self._share.devices[index].id: _why(int(codes[index])) for index in np.flatnonzero(codes)}

    def check(self) -> None:
        for name, child in (("the devices' parent", self._fork_server), ("the tap", self._tap)):
            if child and child.exit_code:
                last_words = self._share.log.read_text().strip().rpartition("\n")[2]
                raise UserError(f"On {self._share.host}, {name} has ended ({last_words}): see {self._share.log}.")

    async def stop(self) -> None:
        """Leaves the histories and the tap's record complete."""
        fork_server, searcher, self._fork_server, self._tap = self._fork_server, self._tap, None, None
        if fork_server:
            fork_server.kill()
        if searcher:
            await searcher.stop(_TAP_STOP_S)


def _why(exit_code: int) -> str:
    if exit_code == OVER_CAP_CODE:
        return "over its memory cap"
    return f"ended by {signal.Signals(-exit_code).name}" if exit_code < 0 else "crashed"
