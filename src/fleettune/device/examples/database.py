"""`examples.db`: each example that a device knows of, as a numbered row of a *queue*, and what has become of it."""

import errno
import fcntl
import hashlib
import os
import secrets
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from enum import IntEnum
from pathlib import Path
from typing import Any, Literal

from fleettune.device.examples.forks import delaying_forks
from fleettune.errors import UserError
from fleettune.wire.files import sync_folder_of

FILE = "examples.db"
FORMAT = 4
CHAIN_BYTES = 6
CHAIN_MASK = 2 ** (8 * CHAIN_BYTES) - 1
UNKNOWN_PATH = ""
"""That of a file which release 0.1.0 had read, until the folder is read again."""
FORGOTTEN = -2
"""The position of a dropped row that was surely untrained when `forget` erased it, and still is."""
NO_ROW = -1
"""The heir of a row whose line is no longer an example."""
BUSY_S = 300.0
"""How long a writer waits for another, such as one that adds a million examples."""


Files = Literal["append", "replace", "unique"]
"""What the application does with its followed files."""


class Kind(IntEnum):
    FILE = 0
    """A followed file. Its rows have no text, so deleting the file erases them."""
    ADDED = 1
    RETRAINED = 2
    """Rows that stand for saved ones, which the operator has asked to have trained again."""


class Row(IntEnum):
    WAITING = 0
    AWAY = 1
    """Its file is not there now."""
    TWIN = 2
    """It is the same example as an earlier row that waits."""
    SKIPPED = 3
    """It cannot be used tonight, as at this token limit."""
    REWRITTEN = 4
    """Unsure: its file was rewritten, and it equals a line that was saved from there."""
    PARKED = 5
    """Unsure: the state folder was lost or is old, and the bookmark cannot tell whether it was trained."""
    DROPPED = 6
    """The user has said that it is not to be trained. One that was unsure keeps its position, for a restore to undo."""
    COPY = 7
    """It is the same example as a row that is saved or held back."""
    HELD_BACK = 8
    SAVED = 9


UNSURE = f"({Row.REWRITTEN}, {Row.PARKED})"
AMONG = "rows.id IN (SELECT value FROM json_each(?))"
OF_FILES = f"queue IN (SELECT id FROM queues WHERE kind = {Kind.FILE})"
OF_PRESENT_FILES = f"queue IN (SELECT id FROM queues WHERE kind = {Kind.FILE} AND is_open)"
OF_GONE_FILES = f"queue IN (SELECT id FROM queues WHERE kind = {Kind.FILE} AND NOT is_open)"

_SCHEMA = """
CREATE TABLE device (
    mark INTEGER NOT NULL,               -- a few random bits, which only copies of this database share
    position INTEGER NOT NULL DEFAULT 0, -- how many examples have ever been acknowledged
    bookmark BLOB DEFAULT x'',           -- the ledger's at that position. NULL if it must be asked for
    sought BLOB NOT NULL DEFAULT x'',    -- the part of a bookmark whose rows have not turned up
    leg TEXT,                            -- the rows of the leg that is under way
    is_private INTEGER DEFAULT 0,        -- whether it last trained under `privacy.epsilon`
    unseen TEXT NOT NULL DEFAULT '[]',   -- the paths that were out of reach when all was parked: see `spent.py`
    most_lines INTEGER NOT NULL DEFAULT 0,
    is_converted INTEGER NOT NULL DEFAULT 0
);
CREATE TABLE queues (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    kind INTEGER NOT NULL,
    name TEXT,                           -- a file's path, or a batch's name
    task TEXT NOT NULL DEFAULT '',
    length INTEGER NOT NULL DEFAULT 0,
    chain INTEGER NOT NULL DEFAULT 0,    -- the hash of all that has been read or added
    salt INTEGER NOT NULL DEFAULT 0,     -- added to the chains of a file's rows; a batch's content
    family INTEGER,                      -- the first of the files that it has continued
    is_open INTEGER NOT NULL DEFAULT 0,  -- whether the file is there, or the writer may add more
    open_in INTEGER NOT NULL DEFAULT 0,  -- the last round in which it was
    broken INTEGER NOT NULL DEFAULT 0,   -- a file's broken lines
    reported INTEGER NOT NULL DEFAULT 0, -- how many of them the servers have been told of
    holes BLOB NOT NULL DEFAULT x'',     -- where they are: the number of the row after each run of them, in 32 bits
    checksum BLOB,                       -- of its bytes, when it was last parsed or taken from the inbox
    fields TEXT,                         -- the `--field`s by which it was read. NULL if release 0.1.0 read it
    heir INTEGER                         -- the queue of the same file, once it was mended or read by other fields
);
CREATE INDEX queues_by_name ON queues (name, kind);
CREATE TABLE rows (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    queue INTEGER NOT NULL,
    seq INTEGER NOT NULL,
    digest INTEGER NOT NULL,
    chain INTEGER NOT NULL,              -- the hash of the queue up to this row
    state INTEGER NOT NULL DEFAULT 0,
    cluster TEXT NOT NULL DEFAULT '',
    round INTEGER,                       -- in which this disk trained it
    leg INTEGER,                         -- likewise. -1 if a bookmark leaves open whether it was held back
    position INTEGER,                    -- the ledger's, from which its state holds
    since INTEGER,                       -- the device's, just before it came to that state
    origin INTEGER,                      -- the row that has its text, if it is retrained
    heir INTEGER,                        -- its `seq` in its queue's heir
    UNIQUE (queue, seq)
);
CREATE INDEX rows_by_state ON rows (state, cluster);
CREATE TABLE legs (number INTEGER PRIMARY KEY, stop INTEGER /* a position */, rows TEXT /* in order */, held_back TEXT);
CREATE TABLE texts (row INTEGER PRIMARY KEY, json TEXT NOT NULL);
CREATE TABLE refused (checksum INTEGER PRIMARY KEY /* of a line that release 0.1.0 left out */);
CREATE TABLE held_back (night INTEGER, cluster TEXT, position INTEGER, tokens TEXT)
"""
"""Format 3, which release 0.2.0 wrote."""
_TO_FORMAT_4 = (
    # The queue that took its path, once its file has gone.
    "ALTER TABLE queues ADD COLUMN rewrite INTEGER",
    # Of a batch whose rows are forgotten: the position from which all of them were trained, held back or dropped.
    "ALTER TABLE queues ADD COLUMN settled_at INTEGER",
    f"""UPDATE queues SET settled_at = (SELECT position FROM device)
    WHERE kind = {Kind.ADDED} AND NOT EXISTS (SELECT 1 FROM rows WHERE queue = queues.id)""",
    # How many lines a file had when the user last settled its unsure ones. Before that, see `moved_rewrites.py`.
    "ALTER TABLE queues ADD COLUMN settled_length INTEGER",
    # Whether it was unsure, and the user has said that it is to be trained.
    "ALTER TABLE rows ADD COLUMN is_called_new INTEGER NOT NULL DEFAULT 0",
    # Format 3 did not note which trained lines the dropped ones were taken for, so they are found by their content.
    f"""CREATE TEMP TABLE equals AS SELECT digest, queue, max(position) AS position FROM rows
    WHERE state > {Row.DROPPED} AND {OF_GONE_FILES}
    AND digest IN (SELECT digest FROM rows WHERE state = {Row.DROPPED} AND {OF_FILES}) GROUP BY 1, 2""",
    f"""UPDATE rows SET position = latest FROM (SELECT digest AS its, max(position) AS latest FROM equals GROUP BY 1)
    WHERE state = {Row.DROPPED} AND digest = its AND {OF_FILES}""",
    f"""UPDATE queues SET rewrite = later FROM (
        SELECT equals.queue AS former, min(rows.queue) AS later FROM equals JOIN rows USING (digest)
        WHERE state = {Row.DROPPED} AND rows.{OF_FILES} AND rows.queue > equals.queue GROUP BY 1
    ) WHERE id = former AND name IS NULL""",
    f"""UPDATE queues
    SET settled_length = (SELECT max(seq) + 1 FROM rows WHERE queue = queues.id AND +state = {Row.DROPPED})""",
    # Nothing says when the other dropped rows were trained, so only a return to the very beginning undoes them.
    f"""UPDATE rows SET position = 1
    WHERE state = {Row.DROPPED} AND position = 0 AND ({OF_FILES} OR id IN (SELECT row FROM texts))""",
    # Of a row that is trained again: the saved row for which it was ordered. Of its queue: whether the order lapsed.
    "ALTER TABLE rows ADD COLUMN copy_of INTEGER",
    "ALTER TABLE queues ADD COLUMN has_lapsed INTEGER NOT NULL DEFAULT 0",
    f"""UPDATE rows SET copy_of = source FROM (
        SELECT id AS copy, lag(id, 1, origin) OVER (PARTITION BY origin ORDER BY id) AS source FROM rows WHERE origin
    ) WHERE id = copy AND (SELECT state FROM rows AS its WHERE its.id = source) = {Row.SAVED}""",
    "CREATE TABLE vanished (row INTEGER PRIMARY KEY /* see `vanishing.py` */)",
    # How many rows of a queue were forgotten with each position. Once a restore has undone them, that is the
    # position of the update before which the servers were told so.
    "CREATE TABLE forgotten (queue INTEGER, count INTEGER, position INTEGER, is_undone INTEGER NOT NULL DEFAULT 0)",
    # See `old_batches.py`. `count` rows were forgotten at `settled_at`. `forgotten` has any others, by -name - content.
    """CREATE TABLE old_batches (
        name INTEGER, content INTEGER, task INTEGER, settled_at INTEGER, count INTEGER, is_of_0_2 INTEGER,
        PRIMARY KEY (name, content)
    ) WITHOUT ROWID""",
    # How many saved rows of each recent leg were forgotten, in case the operator wants them trained again.
    """CREATE TABLE forgotten_legs (
        leg INTEGER, cluster TEXT, round INTEGER, position INTEGER, count INTEGER, PRIMARY KEY (leg, position)
    ) WITHOUT ROWID""",
    # A batch's content as release 0.2.0 would have read it. NULL if that release added it.
    "ALTER TABLE queues ADD COLUMN salt_in_0_2 INTEGER",
    # When a followed file was last written, as of its last reading.
    "ALTER TABLE queues ADD COLUMN written_at INTEGER",
    # A checksum in 32 bits of each broken line and its place, with the `reported` ones first.
    "ALTER TABLE queues ADD COLUMN broken_marks BLOB",
    # See `partial_copies.py`.
    "ALTER TABLE queues ADD COLUMN is_partial INTEGER NOT NULL DEFAULT 0",
    # The round in which it heard of a leg that another disk left unfinished: see `spent.park_batches`.
    "ALTER TABLE device ADD COLUMN doubts_batches_from INTEGER",
    "ALTER TABLE device ADD COLUMN doubted_batches BLOB",
    # See `set_aside.py`.
    """CREATE TABLE stints (
        cluster TEXT, first_leg INTEGER, last_leg INTEGER, is_back INTEGER, era INTEGER, UNIQUE (cluster, first_leg)
    )""",
    "CREATE TABLE unsaved_passes (row INTEGER, leg INTEGER, cluster TEXT, UNIQUE (row, leg))",
    # See `undone.py`.
    """CREATE TABLE undone (
        row INTEGER, era INTEGER, state INTEGER, cluster TEXT, round INTEGER, leg INTEGER, position INTEGER,
        since INTEGER, PRIMARY KEY (row, era)
    ) WITHOUT ROWID""",
    "CREATE TRIGGER forget_undone AFTER DELETE ON rows BEGIN DELETE FROM undone WHERE row = old.id; END",
    # See `feedback.py`.
    "CREATE TABLE IF NOT EXISTS feedback (row INTEGER PRIMARY KEY, round INTEGER NOT NULL, kind TEXT NOT NULL)",
    """CREATE TRIGGER IF NOT EXISTS forget_feedback AFTER DELETE ON rows
    BEGIN DELETE FROM feedback WHERE row = old.id; END""",
)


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
                    for statement in (*_SCHEMA.split(";\n"), *_TO_FORMAT_4, f"PRAGMA user_version = {FORMAT}"):
                        db.execute(statement)
                    mark = sum(1 << bit for bit in secrets.SystemRandom().sample(range(63), 5))
                    db.execute("INSERT INTO device (mark) VALUES (?)", [mark])
            sync_folder_of(draft.replace(self.path))
        finally:
            os.close(folder)

    def _convert(self, db: sqlite3.Connection) -> None:
        with transaction(db):
            if (found := one(db, "PRAGMA user_version")) == 3:
                for statement in (*_TO_FORMAT_4, f"PRAGMA user_version = {FORMAT}"):
                    db.execute(statement)
            elif found != FORMAT:
                is_empty = not (found or one(db, "SELECT count(*) FROM sqlite_schema"))
                raise damaged(self.path) if is_empty else unknown_format(self.path)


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
