"""Makes the disk slow for one process and its children, without root and whatever language they are written in.

A seccomp filter hands each sync to a thread here, which lets them through one at a time. For any command:

    python -m fleettune.lab.emulator.faults.slow_disk FILE COMMAND...

Each sync then takes as many seconds as FILE says at that moment, and no longer than usual while there is no FILE.
"""

import ctypes
import fcntl
import os
import platform
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import NoReturn

from fleettune.errors import UserError
from fleettune.orphans import die_with

_SYSTEM_CALLS = {"x86_64": (317, 74, 75), "aarch64": (277, 82, 83)}  # seccomp, fsync, fdatasync
_NO_NEW_PRIVILEGES, _SET_FILTER, _NEW_LISTENER = 38, 1, 8
_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_ALLOW, _NOTIFY = 0x7FFF0000, 0x7FC00000
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_NOTICE_BYTES = 80


def delay_syncs(seconds: Callable[[], float]) -> None:
    """It holds for this thread, and for the threads and processes that it starts from now on."""
    listener: SimpleQueue[int] = SimpleQueue()
    threading.Thread(target=lambda: _release_in_turn(listener.get(), seconds), daemon=True).start()
    listener.put(_intercept_syncs())


def seconds_in(file: Path) -> float:
    with suppress(OSError, ValueError):
        return float(file.read_text())
    return 0.0


def _intercept_syncs() -> int:
    if platform.machine() not in _SYSTEM_CALLS:
        raise UserError(f"A disk cannot be slowed on {platform.machine()}: leave the fault `slow_disk` out.")
    seccomp, fsync, fdatasync = _SYSTEM_CALLS[platform.machine()]
    steps = [
        (_LOAD, 0, 0, 0),  # the call's number
        (_JUMP_IF_EQUAL, 2, 0, fsync),
        (_JUMP_IF_EQUAL, 1, 0, fdatasync),
        (_RETURN, 0, 0, _ALLOW),
        (_RETURN, 0, 0, _NOTIFY),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(*map(ctypes.c_ulong, (_NO_NEW_PRIVILEGES, 1, 0, 0, 0)))
    listener = libc.syscall(seccomp, _SET_FILTER, _NEW_LISTENER, struct.pack("HP", len(steps), ctypes.addressof(code)))
    if listener < 0:
        raise UserError(
            f"A disk cannot be slowed here, since seccomp says {os.strerror(ctypes.get_errno())!r}: "
            "use Linux 5.5 or later, or leave the fault `slow_disk` out."
        )
    return int(listener)


def _release_in_turn(listener: int, seconds: Callable[[], float]) -> NoReturn:
    while True:
        with suppress(FileNotFoundError, InterruptedError):  # the caller has died, or will call again
            fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE_BYTES))
            began = time.monotonic()
            while (left_s := began + seconds() - time.monotonic()) > 0:
                time.sleep(min(left_s, 0.1))
            fcntl.ioctl(listener, _SEND, notice[:8] + struct.pack("qiI", 0, 0, _CONTINUE))


if __name__ == "__main__":
    delay_syncs(lambda: seconds_in(Path(sys.argv[1])))
    command = subprocess.Popen(sys.argv[2:], preexec_fn=partial(die_with, os.getpid()))
    signal.signal(signal.SIGTERM, lambda *_: command.terminate())
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the terminal sends it to the command too
    sys.exit(command.wait())
