"""Why a server ended unasked. Its supervisor keeps that in a file of its own, since a busy log is soon replaced."""

import json
import os
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fleettune.ops.launch.logs import LOG_FILE, trim_log

ENDINGS_FILE = "endings.jsonl"
_TAIL_BYTES = 32 << 10
_OF_A_STACK = " ", "Thread 0x", "Current thread 0x", "Extension modules:"


class Ending(NamedTuple):
    t: float
    code: int
    """Its exit status, or the negative of the signal that ended it."""
    why: str
    last_lines: list[str]
    """Those of its log, with any traceback."""


def note_ending(folder: Path, code: int, logged_before: int) -> Ending:
    """Adds to the server's endings, if its disk allows. Its log had `logged_before` bytes when it began."""
    lines = _last_lines(folder / LOG_FILE, logged_before)
    ending = Ending(t=time.time(), code=code, why=_why(code, lines), last_lines=lines)
    with suppress(OSError):
        with (folder / ENDINGS_FILE).open("a") as file:
            file.write(json.dumps(ending._asdict()) + "\n")
        trim_log(folder / ENDINGS_FILE)
    return ending


def _last_lines(log: Path, logged_before: int) -> list[str]:
    try:
        with log.open("rb") as file:
            size = file.seek(0, os.SEEK_END)
            first = logged_before if logged_before <= size else 0  # it has been trimmed since
            file.seek(max(first, size - _TAIL_BYTES))
            return file.read().decode(errors="replace").splitlines()
    except OSError:
        return []


def _why(code: int, lines: list[str]) -> str:
    if code == -signal.SIGKILL:
        return "it was killed, by another program or for want of memory"
    if code < 0:
        return f"it had signal {-code} ({signal.strsignal(-code)})"
    statements = [line for line in lines if line and not line.startswith(_OF_A_STACK)]
    if not statements:
        return "it logged nothing"
    with suppress(ValueError, LookupError, TypeError):
        return str(json.loads(statements[-1])["message"])
    return statements[-1]
