"""Gathers the facts about each line that no reading settles, has it judged, and gives the new ones their rows.

Only rows that are trained, dropped or parked are facts. Every other line is judged again at each reading.
"""

import json
import logging
import sqlite3
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from fleettune.device.examples.database import OF_FILES, OF_PRESENT_FILES, Row, one
from fleettune.device.examples.judging import Answer, Equal, Line, Place, Verdict, judge
from fleettune.device.examples.readings import HAS_A_COPY
from fleettune.wire.repeats import Files

log = logging.getLogger(__name__)

_TABLES = (
    # For each digest of an open line: the furthest row that has it, in each reading.
    """CREATE TEMP TABLE known (
        view INTEGER, digest INTEGER, queue INTEGER, row INTEGER, state INTEGER, PRIMARY KEY (view, digest, queue)
    ) WITHOUT ROWID""",
    f"""INSERT INTO known SELECT views.id, digest, queue, rows.id, max(state)
    FROM rows CROSS JOIN queues ON queues.id = queue CROSS JOIN views ON views.fields IS queues.fields
    WHERE +{OF_FILES} AND +state > {Row.SKIPPED} AND digest IN (SELECT digest FROM open_digests) AND NOT {HAS_A_COPY}
    GROUP BY 1, 2, 3""",
    # The rows that are to be trained, and those that wait for an equal one, their `heir`.
    "CREATE TEMP TABLE chosen (row INTEGER PRIMARY KEY, file INTEGER, number INTEGER, heir INTEGER)",
    # The lines that did not wait before, and so may be ones that have left another reading. See `vanishing.py`.
    "CREATE TEMP TABLE arrivals (file INTEGER, number INTEGER, row INTEGER)",
)
_PARTIAL_COPIES = """SELECT file, max(last) AS copied_through FROM (
        SELECT queue, seq, chain FROM rows UNION ALL SELECT queue, seq, chain FROM open_lines
    ) AS line CROSS JOIN queues AS part ON part.chain = line.chain AND part.id != line.queue
    CROSS JOIN queues AS whole ON whole.id = line.queue AND line.seq + 1 < whole.length
    CROSS JOIN own ON own.queue = part.id CROSS JOIN tonight ON tonight.id = file
    WHERE whole.name IS NOT path AND whole.id NOT IN (SELECT queue FROM own AS its WHERE its.file = tonight.id)
    GROUP BY file"""
"""The files that begin with a reading which had only the first lines of another file, and that reading's last line."""


class _Open(NamedTuple):
    number: int
    queue: int
    seq: int
    digest: int
    chain: int


def judge_all(db: sqlite3.Connection, files: Files | None, check: Callable[[], None]) -> None:
    """Call once all files are scanned. A partial copy comes after the file that it may be a copy of."""
    for statement in _TABLES:
        db.execute(statement)
    for file, copied_through in db.execute(
        f"""SELECT id, coalesce(copied_through, 0) FROM tonight LEFT JOIN ({_PARTIAL_COPIES}) ON file = id
        WHERE id IN (SELECT file FROM open_lines) ORDER BY iif(copied_through, 1, 0), -copied_through, id"""
    ).fetchall():
        _File(db, file, files, copied_through).judge_lines(check)
    is_current = "queue IN (SELECT queue FROM file_queues WHERE is_current)"
    is_left = "id NOT IN (SELECT row FROM chosen WHERE heir IS NULL)"
    for statement in (
        f"UPDATE rows SET heir = NULL WHERE state = {Row.TWIN} AND heir AND {is_current}",
        "UPDATE rows SET heir = chosen.heir FROM chosen WHERE id = row AND chosen.heir",
        # One statement for each state: with `OR`, SQLite would hold every waiting row's number in memory.
        *(
            f"""UPDATE rows SET state = iif({is_current}, {Row.TWIN}, {Row.AWAY}), position = NULL
            WHERE state = {state} AND {OF_FILES} AND {is_left}"""
            for state in (Row.WAITING, Row.SKIPPED)
        ),
        f"UPDATE rows SET state = {Row.TWIN} WHERE state = {Row.AWAY} AND {OF_PRESENT_FILES} AND {is_current}",
    ):
        db.execute(statement)


class _File:
    def __init__(self, db: sqlite3.Connection, file: int, files: Files | None, copied_through: int) -> None:
        self._db, self._id, self._files, self._copied_through = db, file, files, copied_through
        self._path, self._view, self._family = db.execute(
            "SELECT path, view, family FROM tonight JOIN queues ON queues.id = reading WHERE tonight.id = ?", [file]
        ).fetchone()
        own = "FROM own JOIN queues ON queues.id = queue WHERE file = ?"
        self._own = {queue for (queue,) in db.execute(f"SELECT queue {own}", [file])}
        self._answers = db.execute(f"SELECT last, answer, queue {own} AND answer ORDER BY last", [file]).fetchall()
        self._counts = Counter[str]()
        self._before_rating, self._maybe_before_rating = set[int](), set[int]()
        """The readings with which it begins but for their feedback: its own, and those of files that have gone."""
        self._find_readings_before_rating()

    def _find_readings_before_rating(self) -> None:
        db = self._db
        rated = db.execute(
            """SELECT id, family, is_open, view, name FROM rated CROSS JOIN queues ON id = queue
            WHERE file = ? ORDER BY is_open""",
            [self._id],
        )
        families = set[int]()
        for queue, family, is_open, view, name in rated.fetchall():
            if not is_open and (family == self._family or name == self._path):
                families.add(family)
            if family in families and view == self._view:
                self._before_rating.add(queue)
            elif not is_open:
                self._maybe_before_rating.add(queue)
        db.executemany("UPDATE queues SET is_needed = 1 WHERE id = ?", zip(self._before_rating))
        give_way = f"""UPDATE rows SET state = {Row.TWIN}, position = NULL
            WHERE queue = (SELECT id FROM queues WHERE id = ? AND NOT is_open) AND +state <= {Row.SKIPPED}"""
        db.executemany(give_way, zip(self._before_rating))

    def judge_lines(self, check: Callable[[], None]) -> None:
        db = self._db
        lines = db.execute("SELECT number, queue, seq, digest, chain FROM open_lines WHERE file = ?", [self._id])
        for line in map(_Open._make, lines):
            check()
            self._judge(line)
        db.execute(
            "UPDATE files SET unsure = ?, dropped = ?, same = ? WHERE id = ?",
            [*(self._counts[each.name] for each in (Verdict.UNSURE, Verdict.DROPPED, Verdict.SAME)), self._id],
        )
        if repeats := self._counts["repeats"]:
            advice = "If such lines are copies, give --files unique."
            log.info(
                "%d lines of %s equal lines of other files, and are trained as new. %s", repeats, self._path, advice
            )

    def _judge(self, line: _Open) -> None:
        db = self._db
        found = "SELECT state, is_called_new, id IN (SELECT row FROM chosen) FROM rows WHERE queue = ? AND seq = ?"
        state, is_called_new, is_chosen = db.execute(found, line[1:3]).fetchone() or (None, False, False)
        if state is not None and state > Row.SKIPPED:  # a copy of this file has settled it tonight
            return
        if is_chosen and state in (Row.WAITING, Row.SKIPPED):
            return
        has_waited = state in (Row.WAITING, Row.SKIPPED)
        answer, answered_in = self._answer_for(line.number)
        if is_called_new:
            answer = Answer.TRAIN
        elif has_waited and answer == Answer.DROP:  # it was not among the unsure lines then
            answer = None
        equals = self._equals(line.number, answered_in)
        before = self._row_before_rating(line)
        settled = before if before and before.state > Row.SKIPPED else None
        is_copied = line.number <= self._copied_through
        facts = Line(equals, answer, is_in_a_partial_copy=is_copied, before_rating=settled)
        verdict, equal = judge(facts, self._files)
        self._counts[verdict.name] += 1
        row = None
        if verdict == Verdict.NEW:
            row = self._wait(line)
            if before:  # so that its verdict is not counted again
                db.execute("UPDATE OR IGNORE feedback SET row = ? WHERE row = ?", [row, before.row])
            is_a_repeat = any(each.place != Place.SAME_FILE for each in equals)
            if is_a_repeat and self._files == "append" and not (has_waited or answer):
                self._counts["repeats"] += 1
        elif equal:
            self._keep(equal, *(each for each in equals if each.place == Place.EARLIER_STATE))
        if equal and verdict == Verdict.SAME:
            self._tie(line, equal)
        if not has_waited and verdict != Verdict.DROPPED:
            db.execute("INSERT INTO arrivals VALUES (?, ?, ?)", [self._id, line.number, row])

    def _row_before_rating(self, line: _Open) -> Equal | None:
        if not self._before_rating:
            return None
        found = self._db.execute(
            """SELECT id, state FROM rows WHERE queue IN (SELECT value FROM json_each(?)) AND seq = ? AND digest = ?
            ORDER BY state DESC, id DESC""",
            [json.dumps([*self._before_rating]), line.seq, line.digest],
        )
        return next((Equal(row, Row(state), Place.SAME_FILE) for row, state in found.fetchall()), None)

    def _answer_for(self, number: int) -> tuple[Answer | None, int]:
        """The user's answer about this line. If it came after an answer, the reading that the answer was about."""
        for last, answer, _ in self._answers:
            if number <= last:
                return Answer(answer), 0
        return None, max((queue for _, _, queue in self._answers), default=0)

    def _equals(self, number: int, answered_in: int) -> list[Equal]:
        """What a file was before the user's answer about it is no earlier state of the lines that it has gained."""

        def place_of(queue: int, family: int, is_open: bool) -> Place:
            if queue in self._own or queue in self._before_rating:
                return Place.SAME_FILE
            is_former = family == self._family or queue in self._maybe_before_rating
            is_earlier_state = is_former and not is_open and queue > answered_in
            return Place.EARLIER_STATE if is_earlier_state else Place.ELSEWHERE

        found = self._db.execute(
            """SELECT row, state, queue, family, is_open FROM open_digests CROSS JOIN known USING (view, digest)
            CROSS JOIN queues ON id = queue WHERE file = ? AND number = ? ORDER BY state DESC, queue DESC""",
            [self._id, number],
        )
        return [Equal(row, Row(state), place_of(*reading)) for row, state, *reading in found]

    def _row_of(self, line: _Open) -> int:
        new = f"INSERT OR IGNORE INTO rows (queue, seq, digest, chain, state) VALUES (?, ?, ?, ?, {Row.TWIN})"
        self._db.execute(new, line[1:])
        return int(one(self._db, "SELECT id FROM rows WHERE queue = ? AND seq = ?", line.queue, line.seq))

    def _wait(self, line: _Open) -> int:
        db, row = self._db, self._row_of(line)
        waits = f"UPDATE rows SET state = {Row.WAITING}, position = NULL, heir = NULL"
        db.execute(f"{waits} WHERE id = ? AND state IN ({Row.AWAY}, {Row.TWIN})", [row])
        db.execute("INSERT OR REPLACE INTO chosen VALUES (?, ?, ?, NULL)", [row, self._id, line.number])
        self._make_known(line, row, Row.WAITING)
        return row

    def _tie(self, line: _Open, equal: Equal) -> None:
        """A line that is one example with a trained row needs none of its own, unless other fields read that row.

        It then takes that row's place, since lines that these fields tell apart must not all pass for it.
        """
        db = self._db
        if equal.state < Row.COPY:
            db.execute("INSERT OR REPLACE INTO chosen VALUES (?, NULL, NULL, ?)", [self._row_of(line), equal.row])
            return
        digest, position = db.execute("SELECT digest, position FROM rows WHERE id = ?", [equal.row]).fetchone()
        if digest != line.digest:
            row = self._row_of(line)
            db.execute(f"UPDATE rows SET state = {Row.COPY}, position = ? WHERE id = ?", [position, row])
            db.execute("UPDATE rows SET heir = ? WHERE id = ?", [row, equal.row])
            db.execute("DELETE FROM known WHERE view IN (SELECT id FROM views) AND digest = ?", [digest])
            self._make_known(line, row, Row.COPY)

    def _make_known(self, line: _Open, row: int, state: Row) -> None:
        self._db.execute(
            f"""INSERT INTO known VALUES (?, ?, ?, ?, ?) ON CONFLICT (view, digest, queue)
            DO UPDATE SET row = excluded.row, state = excluded.state WHERE state = {Row.PARKED}""",
            [self._view, line.digest, line.queue, row, state],
        )

    def _keep(self, *equals: Equal) -> None:
        """Keeps the readings on which a verdict rests, and on which it would if the user said `append`."""
        needed = "UPDATE queues SET is_needed = 1 WHERE id = (SELECT queue FROM rows WHERE id = ?) AND NOT is_needed"
        self._db.executemany(needed, ([each.row] for each in equals[:2]))
