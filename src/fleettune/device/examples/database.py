"""`examples.db`: each example that a device knows of, as a numbered row of a *queue*, and what has become of it."""

import errno
import fcntl
import hashlib
import os
import secrets
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from enum import IntEnum
from itertools import count
from pathlib import Path
from typing import Any

from fleettune.device.examples import schema
from fleettune.device.examples.forks import delaying_forks
from fleettune.errors import UserError
from fleettune.wire.files import sync_folder_of

FILE = "examples.db"
FORMAT = 5
CHAIN_BYTES = 6
UNKNOWN_PATH = ""
"""That of a file which release 0.1.0 had read, until the folder is read again."""
FORGOTTEN = -2
"""The position of a dropped row that was surely untrained when `forget` erased it, and still is."""
BUSY_S = 300.0
"""How long a writer waits for another, such as one that adds a million examples."""


class Kind(IntEnum):
    FILE = 0
    """A reading of a followed file: see `readings.py`. Its rows have no text, so deleting the file erases them."""
    ADDED = 1
    RETRAINED = 2
    """Rows that stand for saved ones, which the operator has asked to have trained again."""


class Row(IntEnum):
    WAITING = 0
    AWAY = 1
    """Its file is not there now, or only another disk has its text."""
    TWIN = 2
    """Its line is unsure, or another row is trained in its place."""
    SKIPPED = 3
    """It cannot be used tonight, as at this token limit."""
    PARKED = 5
    """It may have been trained, or was set aside by the operator, so it waits for the user."""
    DROPPED = 6
    """The user has said that it is not to be trained. One that was unsure keeps its position, for a restore to undo."""
    COPY = 7
    """It is the same example as a row that is saved or held back."""
    HELD_BACK = 8
    SAVED = 9


AMONG = "rows.id IN (SELECT value FROM json_each(?))"
HAS_TEXT = "coalesce(rows.origin, rows.id) IN (SELECT row FROM texts)"
"""A row that is trained again shares the text of its origin."""
OF_ORDERS = f"queue IN (SELECT id FROM queues WHERE kind = {Kind.RETRAINED})"
OF_FILES = f"queue IN (SELECT id FROM queues WHERE kind = {Kind.FILE})"
OF_PRESENT_FILES = f"queue IN (SELECT id FROM queues WHERE kind = {Kind.FILE} AND is_open)"


class Database:
    """Raises `OSError` where the disk fails, and `UserError` if the file is damaged or of an unknown format."""

    def __init__(self, folder: Path) -> None:
        self.path, self._draft = folder / FILE, folder / f"{FILE}.draft"

    @contextmanager
    def reading(self) -> Iterator[sqlite3.Connection]:
        """A connection on which each statement is a transaction. No writer can commit while a cursor is open."""
        if sqlite3.sqlite_version_info < (3, 33):  # for `UPDATE ... FROM`
            raise UserError(
                f"A device needs SQLite 3.33 or later, and this Python has {sqlite3.sqlite_version}: use another."
            )
        try:
            with delaying_forks():
                if not self.path.exists():
                    self._create()
                with closing(sqlite3.connect(self.path, timeout=BUSY_S, isolation_level=None)) as db:
                    db.executescript("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON; PRAGMA cache_size = -512")
                    self._give_a_temporary_folder(db)
                    if one(db, "PRAGMA user_version") != FORMAT:
                        self._convert(db)
                    yield db
        except sqlite3.DatabaseError as error:
            if (code := getattr(error, "sqlite_errorcode", 0) & 0xFF) in _DAMAGE:
                raise damaged(self.path) from None
            if code not in _DISK_TROUBLE:
                raise
            raise OSError(_DISK_TROUBLE[code], str(error), str(self.path)) from None

    @contextmanager
    def writing(self) -> Iterator[sqlite3.Connection]:
        with self.reading() as db, transaction(db):
            if self._draft.exists():  # `rewrite` was killed, and this has the text that waited then
                self._draft.unlink()
            yield db

    def verify(self) -> None:
        with self.reading() as db:
            if one(db, "PRAGMA quick_check(1)") != "ok":
                raise damaged(self.path)

    def rewrite(self) -> None:
        """Drops the stale copies that pages in use may have of what was moved off them.

        A plain `VACUUM` would copy all text to the temporary folder, which may be small, or on an unencrypted disk.
        """
        with self.reading() as db:
            db.executescript("BEGIN EXCLUSIVE; PRAGMA locking_mode = EXCLUSIVE; COMMIT")  # held until it is closed
            self._draft.unlink(missing_ok=True)
            self._draft.touch(0o600, exist_ok=False)
            try:
                db.execute("VACUUM INTO CAST(? AS TEXT)", [os.fsencode(self._draft)])
                with closing(sqlite3.connect(self._draft)) as compact:
                    compact.backup(db)
            finally:
                self._draft.unlink()

    def _give_a_temporary_folder(self, db: sqlite3.Connection) -> None:
        """Only if SQLite has none, as on a read-only root: the setting is the whole process's."""
        usual = os.environ.get("SQLITE_TMPDIR"), os.environ.get("TMPDIR"), "/var/tmp", "/usr/tmp", "/tmp", "."
        if not any(each and os.access(each, os.W_OK) for each in (one(db, "PRAGMA temp_store_directory"), *usual)):
            db.execute(f"PRAGMA temp_store_directory = {one(db, 'SELECT quote(?)', str(self.path.parent))}")

    def _create(self) -> None:
        """It gets its name only once it is whole, so an empty file is a damaged one."""
        folder, draft = os.open(self.path.parent, os.O_RDONLY), self._draft
        try:
            fcntl.flock(folder, fcntl.LOCK_EX)
            if self.path.exists():
                return
            os.close(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o600))
            with closing(sqlite3.connect(draft, isolation_level=None)) as db:
                db.execute("PRAGMA journal_mode = MEMORY")
                with transaction(db):
                    _run(db, schema.NEW)
                    mark = sum(1 << bit for bit in secrets.SystemRandom().sample(range(63), 5))
                    db.execute("INSERT INTO device (mark) VALUES (?)", [mark])
            sync_folder_of(draft.replace(self.path))
        finally:
            os.close(folder)

    def _convert(self, db: sqlite3.Connection) -> None:
        with transaction(db):
            if (found := one(db, "PRAGMA user_version")) in schema.FROM_FORMAT:
                _run(db, schema.FROM_FORMAT[found])
            elif found != FORMAT:
                is_empty = not (found or one(db, "SELECT count(*) FROM sqlite_schema"))
                raise damaged(self.path) if is_empty else unknown_format(self.path)


def _run(db: sqlite3.Connection, statements: Iterable[str]) -> None:
    db.create_function("hashed", -1, hashed)
    for statement in (*statements, f"PRAGMA user_version = {FORMAT}"):
        db.execute(statement)


_DAMAGE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB
_DISK_TROUBLE = {
    sqlite3.SQLITE_FULL: errno.ENOSPC,
    sqlite3.SQLITE_IOERR: errno.EIO,
    sqlite3.SQLITE_BUSY: errno.EBUSY,
    sqlite3.SQLITE_READONLY: errno.EACCES,
    sqlite3.SQLITE_CANTOPEN: errno.EACCES,
}


def damaged(path: Path) -> UserError:
    return UserError(f"{path} is damaged, and nothing was changed: put back a copy, or remove it to go on without it.")


def unknown_format(path: Path) -> UserError:
    return UserError(
        f"{path} has a format that this release does not know, and nothing was changed: upgrade Fleettune."
    )


@contextmanager
def transaction(db: sqlite3.Connection, kind: str = "IMMEDIATE") -> Iterator[None]:
    db.execute(f"BEGIN {kind}")
    with db:
        yield


def one(db: sqlite3.Connection, query: str, *values: object) -> Any:
    """The first value of the first row, or None."""
    found = db.execute(query, values).fetchmany(1)
    return found[0][0] if found else None


def inserted(db: sqlite3.Connection, statement: str, *values: object) -> int:
    """The id of the new row. `RETURNING` would need SQLite 3.35."""
    return db.execute(statement, values).lastrowid or 0


def hashed(*parts: object) -> int:
    return int.from_bytes(hashlib.blake2b(ascii(parts).encode(), digest_size=CHAIN_BYTES).digest())


def new_key(db: sqlite3.Connection, *identity: object) -> int:
    """The key of a new queue, by which every disk knows it. Disks that have the same history give it the same."""
    keys = (hashed(*identity, nth) for nth in count(1))
    return next(key for key in keys if not one(db, "SELECT 1 FROM queues WHERE key = ?", key))


def chained(chain: int, digest: int) -> int:
    """The hash of a queue that has gained a row."""
    both = chain.to_bytes(CHAIN_BYTES) + digest.to_bytes(8, signed=True)
    return int.from_bytes(hashlib.blake2b(both, digest_size=CHAIN_BYTES).digest())


def signed(digest: int) -> int:
    """A 64-bit digest as SQLite can hold it."""
    return digest - (digest >> 63 << 64)


def printable(name: str) -> str:
    """A path may be any bytes."""
    return name.encode(errors="backslashreplace").decode()
