"""Runs a command that the user has named for an event."""

import os
import signal
import subprocess

LONGEST_S = 300


def run_hook(command: str, **facts: object) -> None:
    """Runs it in a shell, with each fact in a variable FLEETTUNE_NAME. Raises `SubprocessError` unless it succeeds.

    One that takes over `LONGEST_S` is killed, with all that it has started.
    """
    variables = {f"FLEETTUNE_{name.upper()}": str(value) for name, value in facts.items()}
    shell = subprocess.Popen(command, shell=True, env=os.environ | variables, stdin=subprocess.DEVNULL, process_group=0)
    try:
        if code := shell.wait(LONGEST_S):
            raise subprocess.CalledProcessError(code, command)
    finally:
        if shell.poll() is None:
            os.killpg(shell.pid, signal.SIGKILL)
            shell.wait()
