"""Gives each line of a followed file its row, by exact rules. The files are never changed.

- A file that begins with all that was read of a known file continues it, though its broken lines are mended or
  it is read by other fields. Any other file is new.
- Where a new file has the path of one that has gone, its lines that equal the saved ones of that path are unsure.
  So are those of one that was renamed as well, as `moved_rewrites.py` says.
- A file that has only the first lines of another is parked, as `partial_copies.py` says.
- With `replace`, a changed file is wholly new, however it begins. With `unique`, equal lines are one example.
"""

import logging
import sqlite3
import zlib
from array import array
from collections.abc import Callable, Collection, Iterator, Sequence

import numpy as np

from fleettune.device.examples import partial_copies
from fleettune.device.examples.database import (
    CHAIN_MASK,
    OF_FILES,
    OF_PRESENT_FILES,
    UNKNOWN_PATH,
    Database,
    Files,
    Kind,
    Row,
    chained,
    inserted,
    one,
    printable,
    signed,
    transaction,
)
from fleettune.device.examples.digest import WITHOUT_SYSTEM, digest_of
from fleettune.device.examples.files import spelt, why_unreadable
from fleettune.device.examples.findings import Findings
from fleettune.device.examples.moved_rewrites import link_moved_rewrites
from fleettune.device.examples.realigning import doubt_across_fields, realign
from fleettune.device.examples.saving import settle_twins
from fleettune.device.examples.sources import Source
from fleettune.device.examples.stand_ins import move_unfinished_legs
from fleettune.device.examples.vanishing import list_vanished, note_rewrites
from fleettune.model.shapes import Broken, identity_of

log = logging.getLogger(__name__)

MOST_READINGS = 3
"""Of files that keep moving as they are read. The last is trained as it is."""
_NOT_NEW = "which count once. If they are new examples, give them to `fleettune add`."


class Followed:
    """One reading of the followed files."""

    def __init__(
        self,
        database: Database,
        sources: Sequence[Source],
        files: Files,
        check: Callable[[], None],
        were_there: Collection[int],
    ) -> None:
        self.sources = dict[int, Source]()
        """By their queues."""
        self.broken = self.unread = 0
        """The broken lines that the servers have not been told of, and the files that cannot be read."""
        self.database, self.files, self._unread_paths = database, files, set[str]()
        self.left_out = dict[str, int]()
        """For each source by name, how many of its lines are broken. One that cannot be read counts as one line."""
        with database.reading() as db:
            db.execute("CREATE TEMP TABLE scan (seq INTEGER PRIMARY KEY, digest INTEGER, chain INTEGER)")
            partial_copies.keep_settled(db)
            # What had been read of each file before this reading, and what has since.
            db.execute(
                "CREATE TEMP TABLE ends AS SELECT id AS queue, length, chain FROM queues "
                f"WHERE kind = {Kind.FILE} AND NOT is_partial"
            )
            for source in sources:
                check()
                self._follow(db, source, check)
            with transaction(db):
                realign(db, self.sources, files, check)
                if files == "append":
                    link_moved_rewrites(db, self.sources, were_there, check)
                    doubt_across_fields(db, self.sources, check)
                self._note_presence(db)

    @property
    def is_whole(self) -> bool:
        """False if files may be missing from it, as when their disk is not mounted."""
        return not self.unseen

    @property
    def unseen(self) -> set[str]:
        """The files and folders that could not be read, each with a closing slash. "" stands for the whole folder."""
        return self._unread_paths if self.sources or self.unread else {""}

    def _follow(self, db: sqlite3.Connection, source: Source, check: Callable[[], None]) -> None:
        broken, holes, marks = Findings(), array("I"), array("I")
        try:
            same = "name = ? AND checksum = ? AND fields = ? AND task = ? AND is_open AND broken <= reported"
            facts = printable(source.name), (checksum := source.checksum()), source.fields.as_json, source.task
            if (queue := one(db, f"SELECT id FROM queues WHERE {same}", *facts)) and queue not in self.sources:
                self.sources[queue] = source
                self.left_out[source.name] = one(db, "SELECT broken FROM queues WHERE id = ?", queue)
                self._note_writing(db, queue, source)
                return
            with db:
                db.execute("BEGIN")
                db.execute("DELETE FROM scan")
                lines = _lines(source, broken, holes, marks, check)
                length = db.executemany("INSERT INTO scan VALUES (?, ?, ?)", lines).rowcount
            checksum = checksum if checksum == source.checksum() else None
        except OSError as error:
            log.warning("%s: mend that, and it is trained in a later round.", why_unreadable(source.name, error))
            self.unread += 1
            self.left_out[source.name] = 1
            self._unread_paths.add(f"{printable(source.name)}/".removeprefix("./"))
            return
        self.left_out[source.name] = broken.total()
        reported = 0
        if length > 0:
            with transaction(db):
                self.sources[queue := self._queue_for(db, source, length)] = source
                note = "UPDATE queues SET checksum = ?, fields = ?, task = ?, broken = ?, holes = ? WHERE id = ?"
                db.execute(note, [checksum, *facts[2:], broken.total(), holes, queue])
                self._note_writing(db, queue, source)
                reported = _note_broken(db, queue, np.frombuffer(marks, np.uint32))
        if broken.total() > reported:
            self.broken += broken.total() - reported
            for words in broken.in_words("left out as broken, because"):
                log.warning("%s", words)

    def _note_writing(self, db: sqlite3.Connection, queue: int, source: Source) -> None:
        before, length = db.execute("SELECT written_at, length FROM queues WHERE id = ?", [queue]).fetchone()
        if before != (now := source.written_at % 2**63):
            db.execute("UPDATE queues SET written_at = ? WHERE id = ?", [now, queue])
            if before and self.files == "replace":
                log.warning("%s was written again with the same %d lines, %s", source.name, length, _NOT_NEW)

    def _queue_for(self, db: sqlite3.Connection, source: Source, length: int) -> int:
        """The queue of the file that was scanned, with rows for its new lines."""
        path = printable(source.name)
        chain = one(db, "SELECT chain FROM scan WHERE seq = ?", length - 1)
        was_replaced = f"""EXISTS (SELECT 1 FROM queues AS later WHERE kind = {Kind.FILE} AND NOT is_partial
            AND later.name = queues.name AND later.name != '{UNKNOWN_PATH}' AND later.id > queues.id)"""
        is_unchanged = f"ends.length = :length AND NOT (name IS :path AND {was_replaced})"
        known = db.execute(
            f"""SELECT id, family, salt, ends.length, name FROM ends
            CROSS JOIN scan ON seq = ends.length - 1 AND scan.chain = ends.chain CROSS JOIN queues ON id = queue
            WHERE {is_unchanged if self.files == "replace" else "TRUE"}
            ORDER BY ends.length DESC, name IS :path DESC, {self.files == "replace"} AND {was_replaced}, id""",
            {"length": length, "path": path},
        ).fetchall()
        longest = [each for each in known if each[3] == known[0][3]]
        _, family, salt, *_ = min(longest, key=lambda each: each[0] in self.sources, default=(0, None, 0))
        free = [each for each in known if each[1] == family and each[0] not in self.sources]
        if known and self.files != "unique" and not {path, UNKNOWN_PATH} & {each[4] for each in free}:
            *_, lines, other = known[0]
            log.info("%s begins with all %d lines of %s, %s", source.name, lines, other or "a former file", _NOT_NEW)
        if free:
            queue, _, _, start, former_path = min(free, key=lambda each: each[4] != path)
            if former_path not in (path, UNKNOWN_PATH):  # so it was moved, and whatever has taken its place is new
                db.execute(
                    f"UPDATE rows SET state = {Row.WAITING} WHERE state = {Row.REWRITTEN} AND queue IN "
                    "(SELECT id FROM queues WHERE name = ? AND id > ?)",
                    [former_path, queue],
                )
        else:
            salt, start = chain if self.files == "replace" and not known else salt, 0
            queue = inserted(db, f"INSERT INTO queues (kind, salt) VALUES ({Kind.FILE}, ?)", salt)
        db.execute(
            """UPDATE queues SET name = ?1, written_at = iif(name = ?1, written_at, NULL),
            length = ?2, chain = ?3, family = coalesce(?4, id) WHERE id = ?5""",
            [path, length, chain, family, queue],
        )
        db.execute(
            "INSERT INTO rows (queue, seq, digest, chain) "
            f"SELECT ?, seq, digest, (chain + ?) & {CHAIN_MASK} FROM scan WHERE seq >= ?",
            [queue, salt, start],
        )
        db.execute("INSERT INTO ends VALUES (?, ?, ?)", [queue, length, chain])
        return int(queue)

    def _note_presence(self, db: sqlite3.Connection) -> None:
        present = ", ".join(map(str, self.sources))
        db.execute(f"UPDATE queues SET is_open = id IN ({present}) WHERE kind = {Kind.FILE}")
        db.execute(
            f"""UPDATE device SET most_lines = max(most_lines,
            (SELECT coalesce(sum(length), 0) FROM queues WHERE kind = {Kind.FILE} AND is_open))"""
        )


def follow(
    database: Database, sources: Callable[[], Sequence[Source]], files: Files, check: Callable[[], None] = lambda: None
) -> Followed:
    """Reads the files, and again if they were rotated meanwhile. `check` is called often, and raises to stop it."""
    with database.reading() as db:
        last_known = one(db, "SELECT coalesce(max(id), 0) FROM queues")
        were_there = {queue for (queue,) in db.execute(f"SELECT id FROM queues WHERE kind = {Kind.FILE} AND is_open")}
    for _ in range(MOST_READINGS):
        followed = Followed(database, listed := sources(), files, check, were_there)
        if not any(source.has_moved() for source in listed):
            break
        log.info("Files were moved as they were read.")
        were_there |= followed.sources.keys()
    with database.writing() as db:
        _compare(db, files, check)
        if files == "append":
            _say_repeats(db, last_known)
    return followed


def _say_repeats(db: sqlite3.Connection, last_known: int) -> None:
    """A sorted or filtered copy looks just like a new day's honest repeats, so it is trained, and the user is told."""
    new = f"""FROM queues CROSS JOIN rows ON queue = queues.id
        WHERE queues.id > {last_known} AND kind = {Kind.FILE} AND +state = {Row.WAITING}"""
    earlier = f"""SELECT digest, min(queue) AS first FROM rows
        WHERE {OF_FILES} AND +state != {Row.AWAY} AND digest IN (SELECT digest {new}) GROUP BY 1
        HAVING min(queue) < max(queue)"""
    repeats = f"SELECT name, count(*) FROM (SELECT name, queue, digest {new}) JOIN ({earlier}) USING (digest)"
    if one(db, f"SELECT 1 {new}"):
        for name, count in db.execute(f"{repeats} WHERE first < queue GROUP BY queue"):
            log.info(
                "%d lines of %s equal lines of other files, and are trained as new. "
                "If such lines are copies, give --files unique.",
                count,
                name,
            )


def _compare(db: sqlite3.Connection, files: Files, check: Callable[[], None]) -> None:
    """Decides which of the followed files' untrained lines wait, and which are the same example as another line."""
    if files != "append":
        db.execute(f"UPDATE rows SET state = {Row.WAITING}, position = NULL WHERE state = {Row.REWRITTEN}")
    # One statement for each state: with `OR`, SQLite would hold every waiting row's number in memory.
    db.execute(f"UPDATE rows SET state = {Row.WAITING} WHERE state = {Row.TWIN}")
    db.execute(
        f"UPDATE rows SET state = {Row.WAITING}, position = NULL WHERE state = {Row.AWAY} AND {OF_PRESENT_FILES}"
    )
    db.execute(
        f"UPDATE rows SET state = {Row.AWAY} WHERE state = {Row.WAITING} AND {OF_FILES} AND NOT {OF_PRESENT_FILES}"
    )
    partial_copies.forget_outgrown(db)
    note_rewrites(db)
    if files != "unique":
        partial_copies.park(db, check)
    settle_alike(db, files)
    move_unfinished_legs(db)
    list_vanished(db, files)


def settle_alike(db: sqlite3.Connection, files: Files) -> None:
    """Takes out the waiting lines that are, or may be, the same as others. Call whenever more are saved, or wait."""
    settle_twins(db, files)
    doubts = {"append": (Row.REWRITTEN, Row.PARKED), "unique": (Row.PARKED,), "replace": ()}
    for doubt in doubts[files]:
        path, bits = ("present.name", -1) if doubt == Row.REWRITTEN else (f"'{UNKNOWN_PATH}'", WITHOUT_SYSTEM)
        db.execute(
            f"""UPDATE rows SET state = {doubt}, position = earlier.position FROM (
                SELECT present.id AS queue, digest & {bits} AS digest, max(position) AS position FROM queues AS present
                CROSS JOIN queues AS gone ON gone.name = {path} AND gone.heir IS NOT present.id
                CROSS JOIN rows ON queue = gone.id
                WHERE present.kind = {Kind.FILE} AND present.id IN (SELECT queue FROM rows WHERE state = {Row.WAITING})
                AND gone.kind = {Kind.FILE} AND NOT gone.is_open AND +state >= {Row.REWRITTEN} GROUP BY 1, 2
            ) AS earlier
            WHERE rows.state = {Row.WAITING} AND rows.queue = earlier.queue AND rows.digest & {bits} = earlier.digest"""
        )
    if files == "append":
        _doubt_again(db)


def _doubt_again(db: sqlite3.Connection) -> None:
    """Once a file is settled, its earlier states lose their path, and cast no doubt on what is appended to it.

    They still do on its other lines: a restore may undo a drop, and not all of the training that it was made for.
    So do the earlier states of a file that has been renamed, which no longer shares their path.
    A line that has gone is doubted too, or it would be reported as vanished though its equal is trained.
    """
    db.execute(
        f"""WITH RECURSIVE states (present, gone) AS (
            SELECT id, id FROM queues WHERE id IN (SELECT queue FROM rows WHERE state <= {Row.AWAY})
            UNION SELECT present, id FROM states JOIN queues ON rewrite = gone
        )
        UPDATE rows SET state = {Row.REWRITTEN}, position = earlier.position FROM (
            SELECT present, digest, max(position) AS position FROM states
            CROSS JOIN queues AS own ON own.id = present AND present != gone
            CROSS JOIN queues AS its ON its.id = gone AND its.heir IS NULL
                AND (its.name IS NULL OR NOT own.is_open OR its.name != own.name AND own.settled_length)
            CROSS JOIN rows ON queue = gone
            WHERE +state >= iif(own.is_open, {Row.REWRITTEN}, {Row.DROPPED}) GROUP BY 1, 2
        ) AS earlier
        WHERE state <= {Row.AWAY} AND queue = present AND rows.digest = earlier.digest AND NOT is_called_new
        AND seq < (SELECT coalesce(settled_length, length) FROM queues WHERE id = present)"""
    )


def _note_broken(db: sqlite3.Connection, queue: int, marks: np.ndarray) -> int:
    """Keeps the marks of a file's broken lines. Returns how many of those the servers have been told of."""
    before, stored = db.execute("SELECT reported, broken_marks FROM queues WHERE id = ?", [queue]).fetchone()
    is_told = np.isin(marks, (marks if stored is None else np.frombuffer(stored, np.uint32))[:before])
    reported, told_first = min(int(is_told.sum()), int(before)), marks[is_told].tobytes() + marks[~is_told].tobytes()
    db.execute("UPDATE queues SET reported = ?, broken_marks = ? WHERE id = ?", [reported, told_first, queue])
    return reported


def _lines(
    source: Source, broken: Findings, holes: array, marks: array, check: Callable[[], None]
) -> Iterator[tuple[int, int, int]]:
    seq = chain = 0
    for number, record in source.numbered():
        check()
        try:
            digest = signed(digest_of(identity_of(record)))
        except Broken as why:
            broken.add(str(why), source.name, number)
            marks.append(zlib.crc32(spelt(record), seq))
            if seq not in holes[-1:]:
                holes.append(seq)
            continue
        yield seq, digest, (chain := chained(chain, digest))
        seq += 1
