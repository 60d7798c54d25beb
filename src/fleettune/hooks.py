"""Runs a command that the user has named for an event."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress

LONGEST_S, _LOOK_S = 300, 2


def run_hook(command: str, is_stopping: Callable[[], bool] = lambda: False, **facts: object) -> None:
    """Runs it in a shell, with each fact in a variable FLEETTUNE_NAME. Raises `SubprocessError` unless it succeeds.

    One that takes over `LONGEST_S`, or holds up a stop, is killed, with all that it has started.
    """
    variables = {f"FLEETTUNE_{name.upper()}": str(value) for name, value in facts.items()}
    shell = subprocess.Popen(command, shell=True, env=os.environ | variables, stdin=subprocess.DEVNULL, process_group=0)
    began = time.monotonic()
    try:
        while shell.poll() is None:
            with suppress(subprocess.TimeoutExpired):
                shell.wait(_LOOK_S)
            if shell.returncode is None and ((taken_s := time.monotonic() - began) > LONGEST_S or is_stopping()):
                raise subprocess.TimeoutExpired(command, round(taken_s))
        if code := shell.returncode:
            raise subprocess.CalledProcessError(code, command)
    finally:
        if shell.poll() is None:
            os.killpg(shell.pid, signal.SIGKILL)
            shell.wait()
