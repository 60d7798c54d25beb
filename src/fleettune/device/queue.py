"""A device's queue of examples, for its application. Any process may add to it, whether or not the device is running.

Queue("/var/lib/fleettune").add([("Box crushed at one corner.", "crushed"), ...], batch="2027-01-04")
"""

import logging
import os
import secrets
import sqlite3
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from fnmatch import fnmatch
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

from fleettune.device.examples import old_batches, tally
from fleettune.device.examples.adding import (
    Spool,
    beginning_of,
    first_chain,
    give_texts_back,
    has_other_feedback,
    has_texts,
    was_added_by_0_2,
)
from fleettune.device.examples.adding import insert as _insert
from fleettune.device.examples.database import (
    FORGOTTEN,
    HAS_TEXT,
    OF_FILES,
    OF_PRESENT_FILES,
    Database,
    Kind,
    Row,
    inserted,
    new_key,
    one,
    printable,
)
from fleettune.device.examples.erasing import erasing
from fleettune.device.examples.files import NO_FIELDS, Numbered, read_file, why_unreadable
from fleettune.device.examples.findings import Findings
from fleettune.device.examples.held_back import IS_CONFIRMED
from fleettune.device.examples.judging import Answer
from fleettune.device.examples.retention import erase_oldest_texts, erase_texts, forget_oldest_batch
from fleettune.device.examples.vanishing import HAS_VANISHED
from fleettune.device.state_folder import adopt, give_to_the_device, require_room
from fleettune.device.terminal import escaped
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken, Withheld
from fleettune.wire.task_names import TASK_NAME

log = logging.getLogger(__name__)

MOST_MB = 1024

_writing = dict[tuple[int, Path, str], tuple[int, int, float]]()
"""For each process, database and task: the queue that it adds to, that queue's chain, and `_booted_at` then."""


class QueueFull(UserError):
    """Nothing was added. There is room again once a round has saved some examples."""


class NotExamples(UserError):
    """Nothing was added, since some of the input cannot be read as examples."""


class Added(NamedTuple):
    examples: int
    broken: Findings
    """The lines that were left out."""
    was_there: bool = False
    """Whether the batch had been added before."""
    given: int = 0
    """If so, how many examples it has."""
    may_differ: bool = False
    """Whether it is a file, and that batch's bytes are not known."""


class Queue:
    def __init__(self, folder: Path | str, most_mb: float = MOST_MB) -> None:
        """`folder` is the device's state folder. The queue may take `most_mb` of its disk."""
        self._folder, self._most_bytes = Path(folder).absolute(), int(most_mb * 2**20)
        self._database = Database(self._folder)

    def add(
        self,
        examples: Iterable[tuple[str, str] | Mapping[str, Any]],
        task: str = "",
        batch: str | None = None,
        fields: Mapping[str, str] | None = None,
    ) -> int:
        """Adds all of these or none, and returns how many once they are on the disk. Equal examples each count.

        `task` is one that the operator has named; without it, the examples decide. A call that repeats an earlier one's
        `batch` adds only what has been erased and is not trained, so it is safe to retry. `fields` says where each has
        its prompt, label and so on. One with a field that is not accounted for is stored, and waits until it is.

        Raises `NotExamples` if one is broken, and `QueueFull` if there is no room. Both are kinds of `UserError`.
        """
        if isinstance(examples, str | Mapping):
            raise NotExamples("Nothing was added: give a list of examples, even if there is only one.")
        return self._add(enumerate(map(Fields(fields).apply, examples), 1), "example", task, batch).examples

    def add_file(
        self,
        path: Path,
        task: str = "",
        batch: str | None = None,
        fields: Fields = NO_FIELDS,
        skip_broken: bool = False,
    ) -> Added:
        """As `add`, for a file of JSON lines, a JSON array or a table."""
        return self._add(records_in(path, fields), path.name, task, batch, skip_broken=skip_broken)

    def add_dropped(self, records: Numbered, name: str, task: str, checksum: bytes | None = None) -> Added:
        """Adds a file's records, unless one of that name and content has been added.

        Raises `NotExamples` also if that one's bytes are not known, so that the file is kept. It may be a new one.
        """
        added = self._add(records, name, task, name, is_name_unique=False, checksum=checksum)
        if added.may_differ:
            raise NotExamples(
                f"{name} counts as an earlier batch of that name, but may differ from it in what is not trained: "
                "if its examples are new, give it another name, and otherwise delete it."
            )
        return added

    def last_batch(self) -> int:
        """A number that is below that of every batch to come."""
        with self._using(), self._database.reading() as db:
            return int(one(db, "SELECT coalesce(max(id), 0) FROM queues"))

    def add_rest(
        self, records: Numbered, name: str, task: str, checksum: bytes | None = None, *, after: int | None = None
    ) -> int:
        """Adds what a file has gained since `add_dropped` took it. Returns how many examples.

        If that call may have been cut off, give the `last_batch` before it as `after`. The file must then have gained.
        """
        with self._spooled(records, name) as (spool, _), self._database.writing() as db:
            self._make_room(db, spool.size)
            old_batches.revive(db, printable(name), task, spool)
            if not (known := beginning_of(db, printable(name), spool, after or 0)):
                raise NotExamples(f"Nothing was added, since {name} no longer begins with what was taken from it.")
            queue, length, chain = known
            if after is not None and length == spool.count:
                raise NotExamples(f"Nothing was added, since {name} has gained no example.")
            _insert(db, queue, length, chain, islice(spool, length, None))
            db.execute("UPDATE queues SET salt = ?, checksum = ? WHERE id = ?", [spool.content, checksum, queue])
            self._make_room(db, 0)
        return spool.count - length

    def counts(self) -> dict[str, Counter[str]]:
        """How many examples are in each state, for each followed file and batch. "" has those with no batch.

        One that `fleettune retrain` wants is under its order's name until it is saved again.
        """
        with self._using(), self._database.reading() as db:
            return tally.counts(db)

    def settle(self, train: bool, names: Sequence[str] = ()) -> int:
        """Has the unsure and parked examples trained, or dropped: those of the files and batches that match `names`,
        or all. Returns how many. Some that are trained may have been trained before."""
        # They are dropped as trained before, which holds only while the ledger has that position.
        dropped = f"{Row.DROPPED}, position = coalesce(position, (SELECT max(1, position) FROM device))"
        state, count = f"{Row.WAITING}, position = NULL, since = NULL, is_called_new = 1" if train else dropped, 0

        def is_chosen(name: str | None) -> bool:
            return not names or any(name == each or fnmatch(name or "", each) for each in names)

        with self._using(), self._database.writing() as db:
            for queue, name, is_there in db.execute(
                f"SELECT id, name, kind != {Kind.FILE} OR is_open FROM queues "
                f"WHERE id IN (SELECT queue FROM rows WHERE state = {Row.PARKED})"
            ).fetchall():
                if is_chosen(name):
                    change = f"UPDATE rows SET state = {state} WHERE queue = ? AND +state = {Row.PARKED}"
                    settled = db.execute(change, [queue]).rowcount
                    count += settled if is_there else 0
            for file, path, unsure in db.execute("SELECT id, path, unsure FROM files WHERE unsure").fetchall():
                if is_chosen(path):
                    _answer(db, file, Answer.TRAIN if train else Answer.DROP)
                    count += unsure
        return count

    def erase(self, waiting_too: bool = False) -> int:
        """Erases the examples that are held back, and the text of the added ones that are trained, or of all.
        In that case the followed lines that wait are dropped too.

        Returns how many. A device that is running makes no further pass over any of them.
        """
        count = 0
        chosen = f"{HAS_TEXT} AND ({waiting_too} OR origin)"
        with self._using():
            for _ in range(2):  # the device may read again, or hold back, what the first pass has yet to reach
                with erasing(self._database) as db:
                    forgotten = f"state = {Row.DROPPED}, position = iif(state = {Row.PARKED}, 0, {FORGOTTEN})"
                    db.execute(f"UPDATE rows SET {forgotten} WHERE state < {Row.DROPPED} AND {chosen}")
                    if waiting_too:
                        lines = f"state < {Row.DROPPED} AND ({OF_PRESENT_FILES} OR {HAS_VANISHED} OR origin)"
                        lines += f" AND state != {Row.TWIN}"
                        count += db.execute(f"UPDATE rows SET {forgotten} WHERE {lines}").rowcount
                        for file, unsure in db.execute("SELECT id, unsure + called_new FROM files").fetchall():
                            count += unsure
                            if unsure:
                                _answer(db, file, Answer.DROP)
                    db.execute("UPDATE device SET erased_through = position")
                    both = f"SELECT count(*) FROM rows WHERE state = {Row.HELD_BACK} AND cluster != '' AND {HAS_TEXT}"
                    count += max(0, one(db, f"SELECT count(*) FROM held_back WHERE {IS_CONFIRMED}") - one(db, both))
                    db.execute("DELETE FROM held_back")
                    for table in "rows", "undone":  # so that they are not held again
                        db.execute(f"UPDATE {table} SET leg = 0 WHERE state = {Row.HELD_BACK} AND leg > 0")
                count += erase_texts(self._database)
            with self._database.writing() as db:  # the operator's order still stands, and must hear that they are gone
                ordered = f"state = {Row.DROPPED} AND origin AND position = {FORGOTTEN} AND NOT {HAS_TEXT}"
                ordered += f" AND NOT EXISTS (SELECT 1 FROM rows AS its WHERE its.id = rows.origin AND its.{OF_FILES})"
                db.execute(f"UPDATE rows SET state = {Row.WAITING}, position = NULL WHERE {ordered}")
            try:
                self._database.rewrite()
            except OSError as error:
                raise UserError(
                    f"The examples are erased, but {self._database.path} may still have traces of them "
                    f"({error.strerror}): make room, and run `fleettune forget` again."
                ) from None
        return count

    def _add(
        self,
        records: Numbered,
        source: str,
        task: str,
        batch: str | None,
        *,
        skip_broken: bool = False,
        is_name_unique: bool = True,
        checksum: bytes | None = None,
    ) -> Added:
        if task and not TASK_NAME.fullmatch(task):
            raise UserError(f"Nothing was added, since no task can be named {task!r}: see `fleettune task`.")
        with self._spooled(records, source, skip_broken) as (spool, broken):
            if not spool.count:
                return Added(0, broken)
            name = printable(batch) if batch else None
            with self._database.writing() as db:
                spool.is_of_0_2 = bool(name and was_added_by_0_2(db, name, spool))
                queue = _earlier(db, name, task, spool.content, is_name_unique) if name else 0
                if differs := one(db, "SELECT checksum != ? FROM queues WHERE id = ?", checksum, queue):
                    raise NotExamples(
                        f"Nothing was added, since {source} differs from an earlier file of that name only in what "
                        "is not trained: if its examples are new, give it another name."
                    )
                may_differ = bool(checksum) and differs is None
                again = Added(0, broken, was_there=True, given=spool.count, may_differ=may_differ)
                if queue and has_texts(db, queue, spool):
                    return again
                if queue and has_other_feedback(db, queue, spool):
                    raise NotExamples(
                        f"Nothing was added: the batch {name!r} had other feedback, so name this one anew."
                    )
                self._make_room(db, spool.size)
                if name:  # making room may have shrunk this very batch
                    old_batches.revive(db, name, task, spool)
                    queue = _earlier(db, name, task, spool.content, is_name_unique)
                if name is None:
                    queue, length, chain = self._own_queue(db, task)
                elif queue:
                    return again._replace(examples=give_texts_back(db, queue, name, spool))
                else:  # a batch's rows are the same on every disk that it is added to
                    new = "INSERT INTO queues (kind, key, name, task, salt, salt_in_0_2, checksum)"
                    facts = new_key(db, name, spool.content, checksum), name, task, spool.content, spool.content_in_0_2
                    queue = inserted(db, f"{new} VALUES ({Kind.ADDED}, ?, ?, ?, ?, ?, ?)", *facts, checksum)
                    length, chain = 0, first_chain(name, spool.content, checksum)
                chain = _insert(db, queue, length, chain, spool)
                self._make_room(db, 0)  # that size was an estimate
            if name is None:
                _writing[os.getpid(), self._database.path, task] = queue, chain, _booted_at()
        return Added(spool.count, broken)

    @contextmanager
    def _spooled(self, records: Numbered, source: str, skip_broken: bool = False) -> Iterator[tuple[Spool, Findings]]:
        """The sound records, and the broken ones that are left out."""
        broken, own_errors = Findings(), list[OSError]()
        with self._using(own_errors), tempfile.TemporaryFile(dir=self._folder) as file:
            spool = Spool(file)
            for number, record in _noting(records, own_errors):
                try:
                    spool.write(record, source, number)
                except Broken as why:
                    broken.add(str(why), source, number)
                    if isinstance(why, Withheld):
                        spool.keep_place_of(record, why)
                if file.tell() > self._most_bytes:
                    raise self._full()
            if broken.total() and not (skip_broken and spool.count):
                raise NotExamples(f"Nothing was added: {'; '.join(broken.in_words('broken because'))}.")
            yield spool, broken
            for cause in spool.waiting.counts:
                _warn_once(cause)

    def _own_queue(self, db: sqlite3.Connection, task: str) -> tuple[int, int, int]:
        """Each process adds to a queue of its own. Were there one for the database, an old or cloned disk would give
        new examples the numbers of ones that are saved (journal/example-identity.md).

        It begins another once its clock has been set, as that is when a memory snapshot is restored.
        """
        queue, chain, booted_at = _writing.get((os.getpid(), self._database.path, task), (0, 0, 0.0))
        length = one(db, "SELECT length FROM queues WHERE id = ? AND chain = ? AND is_open", queue, chain)
        if length and abs(_booted_at() - booted_at) < 1:
            return queue, length, chain
        key = new_key(db, secrets.token_bytes())
        new = f"INSERT INTO queues (kind, key, task, is_open) VALUES ({Kind.ADDED}, ?, ?, 1)"
        return inserted(db, new, key, task), 0, key

    def _make_room(self, db: sqlite3.Connection, size: int) -> None:
        def measure(what: str) -> int:
            return int(one(db, f"PRAGMA {what}") * one(db, "PRAGMA page_size"))

        while measure("page_count") - measure("freelist_count") + size > self._most_bytes:
            ways = erase_oldest_texts, forget_oldest_batch, old_batches.shrink_oldest
            if not any(frees_room(db) for frees_room in ways):
                raise self._full()
        require_room(self._folder, max(0, size - measure("freelist_count")))

    def _full(self) -> QueueFull:
        return QueueFull(
            f"Nothing was added, since the queue in {self._folder} would pass {self._most_bytes / 2**20:g} MB of "
            "unsaved examples, those kept for `fleettune retrain`, and names of batches: wait for a round, or raise "
            "that limit."
        )

    @contextmanager
    def _using(self, own_errors: Sequence[OSError] = ()) -> Iterator[None]:
        try:
            adopt(self._folder)
            yield
        except OSError as error:
            if error in own_errors:
                raise
            raise QueueFull(
                f"Cannot use the queue in {self._folder} ({error.strerror}): make room or allow access."
            ) from error
        finally:
            if self._database.path.exists():
                give_to_the_device(self._folder, self._database.path.name, "fleettune.lock")


@lru_cache(maxsize=64)
def _warn_once(why: str) -> None:
    """Only a running device knows the deployment's `ignore_fields`, and an application may add a line at a time."""
    log.warning(
        "A line is added, but waits unless ignore_fields covers it, because %s. Do not add it again: give the device "
        "that option, or set ignore_fields.",
        escaped(why),
    )


def _answer(db: sqlite3.Connection, file: int, answer: Answer) -> None:
    """Notes what is to become of a followed file's unsure lines, which the next reading then does."""
    db.execute("UPDATE queues SET answer = ? WHERE id = (SELECT reading FROM files WHERE id = ?)", [answer, file])
    shown = "called_new = called_new + unsure"
    if answer == Answer.DROP:
        shown = "dropped = dropped + unsure + called_new, called_new = 0"
    db.execute(f"UPDATE files SET {shown}, unsure = 0 WHERE id = ?", [file])


def _booted_at() -> float:
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)


def _noting(records: Numbered, errors: list[OSError]) -> Numbered:
    """An error of the application's own iterable must not pass for one of the queue's disk."""
    try:
        yield from records
    except OSError as error:
        errors.append(error)
        raise


def records_in(path: Path, fields: Fields, may_grow: bool = False) -> Numbered:
    try:
        yield from read_file(path, fields, may_grow)
    except OSError as error:
        raise NotExamples(f"{why_unreadable(path.name, error)}, so nothing was added.") from None


def _earlier(db: sqlite3.Connection, name: str, task: str, content: int, is_name_unique: bool) -> int:
    """The queue of the batch that was added with this name and content, or 0."""
    batches = f"FROM queues WHERE name = ? AND kind = {Kind.ADDED}"
    matches = [each == (content, task) for each in db.execute(f"SELECT salt, task {batches}", [name])]
    matches += old_batches.matches(db, name, task, content)
    if is_name_unique and matches and not any(matches):
        raise UserError(
            f"Nothing was added: the batch {name!r} had other examples or another task, so name this one anew."
        )
    return one(db, f"SELECT id {batches} AND salt = ?", name, content) or 0
