"""Asks Linux whether a file may still be written to."""

import ctypes
import fcntl
import os
import signal
import struct
import weakref
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_EVENT = struct.Struct("iIII")
_MODIFY, _CLOSE, _OPEN, _MOVED_FROM, _MOVED_TO, _CREATE, _DELETE = 0x2, 0x18, 0x20, 0x40, 0x80, 0x100, 0x200


def boot_id() -> str:
    """No file stays open once this has changed."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


class Writers:
    """A lease tells whether a file is open for writing, but only its owner or a process with CAP_LEASE may take one.

    Of another user's file, inotify tells how often it is open, if it was made in a folder that was being watched.
    """

    def __init__(self) -> None:
        self._libc = ctypes.CDLL(None)
        self._events = self._libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._events >= 0:
            weakref.finalize(self, os.close, self._events)
        self._folders, self._opens = dict[int, Path](), dict[Path, int]()

    def watch(self, folder: Path) -> None:
        kinds = _MODIFY | _CLOSE | _OPEN | _MOVED_FROM | _MOVED_TO | _CREATE | _DELETE
        if (number := self._libc.inotify_add_watch(self._events, os.fsencode(folder), kinds)) >= 0:
            self._folders[number] = folder

    def has_any(self, path: Path) -> bool | None:
        """None if nothing tells."""
        with suppress(OSError), path.open("rb") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # a writer that came now would end this process with SIGIO
            try:
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            except BlockingIOError:
                return True
            return False
        self.catch_up()
        return self._opens[path] > 0 if path in self._opens and path.stat().st_nlink == 1 else None

    def catch_up(self) -> None:
        """Call now and then, since the kernel keeps only so many events."""
        moving, made = dict[int, int](), set[Path]()
        for number, kind, cookie, name in self._read():
            if number not in self._folders:  # some were lost
                self._opens.clear()
                continue
            opens = self._opens.pop(path := self._folders[number] / name, None)
            if kind & _CREATE:
                made.add(path)
            elif kind & _MOVED_TO and cookie in moving:
                self._opens[path] = moving.pop(cookie)
            elif kind & _OPEN and (path in made or opens is not None):
                made.discard(path)
                self._opens[path] = (opens or 0) + 1
            elif kind & _MOVED_FROM and opens is not None:
                moving[cookie] = opens
            elif kind & (_CLOSE | _MODIFY) and opens:
                self._opens[path] = opens - bool(kind & _CLOSE)

    def _read(self) -> Iterator[tuple[int, int, int, str]]:
        with suppress(OSError):
            while data := os.read(self._events, 4096):
                while data:
                    number, kind, cookie, size = _EVENT.unpack_from(data)
                    name, data = data[_EVENT.size :][:size], data[_EVENT.size + size :]
                    yield number, kind, cookie, os.fsdecode(name.rstrip(b"\0"))
