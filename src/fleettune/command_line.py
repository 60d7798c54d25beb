"""Keeps a secret option out of the list of processes, which every user of the machine can read."""

import os
from contextlib import suppress
from pathlib import Path


def blanked(_context: object, _option: object, secret: str | None) -> str | None:
    """A callback for click that overwrites the value in this process's command line. It does nothing but on Linux."""
    with suppress(OSError, IndexError):
        if secret and (plain := os.fsencode(secret)) in (shown := Path("/proc/self/cmdline").read_bytes()):
            address = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[45])  # arg_start in proc(5)
            with Path("/proc/self/mem").open("r+b", buffering=0) as memory:
                if os.pread(memory.fileno(), len(shown), address) == shown:
                    os.pwrite(memory.fileno(), shown.replace(plain + b"\0", b"*" * len(plain) + b"\0"), address)
    return secret
