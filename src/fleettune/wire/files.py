"""Atomic file writes: after a crash or a power cut, a file has its old content or its new. And files in memory."""

import ctypes
import fcntl
import os
import ssl
from contextlib import suppress
from pathlib import Path

_MFD_CLOEXEC = 1


def replace_file(path: Path, data: bytes, mode: int = 0o666) -> None:
    draft = path.with_suffix(".draft")
    try:
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
    except OSError:
        with suppress(OSError):
            os.truncate(draft, 0)  # or it would keep the last of a full disk's room
        raise
    draft.replace(path)
    sync_folder_of(path)


def append_line(path: Path, line: str) -> None:
    """It also begins with a line break, so that a line which a crash cut short spoils no later one.

    A part that a full disk has taken is cut off again, since the beginning of a name may be another name.
    """
    with path.open("ab", buffering=0) as file:
        with suppress(OSError):  # not every file system has locks
            fcntl.flock(file, fcntl.LOCK_EX)
        size, rest = file.seek(0, os.SEEK_END), f"\n{line}\n".encode()
        try:
            while rest:
                rest = rest[file.write(rest) :]
        except OSError:
            file.truncate(size)
            raise
        os.fsync(file.fileno())
    sync_folder_of(path)


def erase_file(path: Path) -> None:
    """Removes it, and any draft that a crash has left."""
    for each in (path, path.with_suffix(".draft")):
        each.unlink(missing_ok=True)
    sync_folder_of(path)


def sync_folder_of(path: Path) -> None:
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def memory_file(name: str) -> int:
    """Opens a new file that no disk holds. It asks the C library, since some builds of Python lack this call."""
    if (descriptor := int(ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC))) < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return descriptor


def load_key(tls: ssl.SSLContext, key_and_certificate_pem: bytes) -> None:
    """`ssl` reads a key only from a path, so this gives it one that is on no disk."""
    with os.fdopen(memory_file("key"), "wb", buffering=0) as file:
        file.write(key_and_certificate_pem)
        tls.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
