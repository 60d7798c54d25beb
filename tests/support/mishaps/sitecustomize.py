"""Runs first in each process that has this folder on its path. Each file in the folder MISHAPS names one mishap."""

import hashlib
import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path


def spin(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        hashlib.sha256(bytes(1 << 20))  # without the interpreter's lock, as a kernel would


MISHAPS = {
    "killed": lambda _: signal.raise_signal(signal.SIGKILL),
    "paused": lambda _: signal.raise_signal(signal.SIGSTOP),
    "waits": time.sleep,
    "spins": spin,
}


def befall(point, kind, method):
    """The mishap comes once that method has written all that it writes, and before its job is answered."""
    sound = getattr(kind, method)

    def unlucky(*arguments, **named):
        result = sound(*arguments, **named)
        for planned in Path(os.environ["MISHAPS"]).glob(f"{point}-*"):
            with suppress(FileNotFoundError):  # another engine has taken it
                planned.unlink()
                _, mishap, seconds, _ = planned.name.split("-")
                MISHAPS[mishap](float(seconds))
                break
        return result

    setattr(kind, method, unlucky)


if "fleettune.split.worker" in sys.orig_argv:
    from fleettune import threads
    from fleettune.model.base import BaseModel
    from fleettune.model.replica import Move
    from fleettune.model.server_half import ServerHalf

    threads.STUCK_S = float(os.environ["MISHAPS_STUCK_S"] or threads.STUCK_S)
    befall("starting", BaseModel, "__init__")
    befall("forward", ServerHalf, "forward")
    befall("backward", ServerHalf, "backward")
    befall("collecting", ServerHalf, "plain")
    befall("applying", Move, "apply")
    befall("preparing", ServerHalf, "prepare")
