"""Keeps erased examples from being used, though a device that is running still has them in memory.

Whatever reads examples takes a `Permit` first, and makes its passes only over that permit's link. Any process that
erases examples voids all permits, and their holders then read again what is left.
"""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from fleettune.device.examples.database import Database, transaction
from fleettune.device.state_folder import LOCK_FILE
from fleettune.wire import calls
from fleettune.wire.calls import Call, Reply, Request
from fleettune.wire.link import Link

_PASSES = calls.FORWARD, calls.BACKWARD, calls.PREDICT
"""The calls that carry what is computed from single examples."""


class Erased(Exception):
    """Examples have been erased or withdrawn since those in memory were read, so none of those may be used."""


@contextmanager
def erasing(database: Database) -> Iterator[sqlite3.Connection]:
    """A transaction that voids all permits. Nobody can read during it, so a later permit's holder sees its result.

    The lock file's length counts these. That takes no room to change, and no writer keeps a pass waiting to read it.
    """
    with database.reading() as db, transaction(db, "EXCLUSIVE"):
        void_permits(database)
        yield db


def void_permits(database: Database) -> None:
    with database.path.with_name(LOCK_FILE).open("ab") as count:
        os.ftruncate(count.fileno(), count.tell() + 1)


class Permit:
    """Leave to use the examples that are read after it was taken, until any is erased."""

    def __init__(self, database: Database) -> None:
        self._path = database.path.with_name(LOCK_FILE)
        self._taken_at = self._erasures()

    def check(self) -> None:
        """Raises `Erased` if it is void."""
        if self._erasures() != self._taken_at:
            raise Erased

    def over(self, link: Link) -> Link:
        """That link, on which each pass is checked as it is sent."""
        return _CheckedLink(link, self)

    def _erasures(self) -> int:
        try:
            return self._path.stat().st_size
        except FileNotFoundError:
            return 0


class _CheckedLink:
    def __init__(self, link: Link, permit: Permit) -> None:
        self._link, self._permit = link, permit

    def call(self, address: str, call: Call[Request, Reply], request: Request, timeout_s: float) -> Reply:
        if call in _PASSES:
            self._permit.check()
        return self._link.call(address, call, request, timeout_s)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._link, name)
