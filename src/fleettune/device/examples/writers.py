"""Asks Linux whether a file may still be written to."""

import fcntl
import signal
from contextlib import suppress
from pathlib import Path


def boot_id() -> str:
    """No file stays open once this has changed."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def has_writer(path: Path) -> bool | None:
    """None if nothing tells: only a file's owner, or a process with CAP_LEASE, may take a lease on it.

    Counting inotify's events would not do, since Linux merges equal ones.
    """
    with suppress(OSError), path.open("rb") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # a writer that came now would end this process with SIGIO
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            return True
        return False
    return None
