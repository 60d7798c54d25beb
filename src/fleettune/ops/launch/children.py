"""Child processes that cannot outlive their parent, however it ends."""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any

from fleettune.orphans import tied

_WATCH_S = 0.05
ONE_THREAD = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")


class Child:
    """A Python module that runs on one core, in a process group of its own, which Ctrl-C does not reach."""

    def __init__(self, module_and_arguments: Sequence[object], environment: Mapping[str, str] = {}, **how: Any) -> None:
        self._process = subprocess.Popen(
            tied(sys.executable, "-m", *map(str, module_and_arguments)),
            env={"GRPC_VERBOSITY": "NONE", **os.environ, **ONE_THREAD, **environment},
            stdin=subprocess.DEVNULL,
            process_group=0,  # not a session: the scheduler would give a thousand devices the share of one server
            **how,
        )
        self.pid = self._process.pid

    @property
    def exit_code(self) -> int | None:
        return self._process.poll()

    async def wait(self) -> int:
        while (code := self.exit_code) is None:
            await asyncio.sleep(_WATCH_S)
        return code

    def signal_group(self, number: int) -> None:
        if self.exit_code is None:
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def kill(self) -> None:
        self.signal_group(signal.SIGKILL)
        self._process.wait()

    def terminate(self) -> None:
        self._process.terminate()

    async def stop(self, patience_s: float) -> None:
        """Asks it to end, and kills it if it has not in that time."""
        self.terminate()
        try:
            with suppress(TimeoutError):
                await asyncio.wait_for(self.wait(), patience_s)
        finally:
            self.kill()
