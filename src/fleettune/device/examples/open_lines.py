"""Gathers the facts about each line that no reading settles, has it judged, and gives the new ones their rows.

Only rows that are trained, dropped or parked are facts. Every other line is judged again at each reading.
"""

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
_PARTIAL_COPIES = """SELECT tonight.id FROM (
        SELECT queue, seq, chain FROM rows UNION ALL SELECT queue, seq, chain FROM open_lines
    ) AS its CROSS JOIN tonight USING (chain) CROSS JOIN queues ON queues.id = queue
    WHERE seq + 1 < length AND name IS NOT path AND queue NOT IN (SELECT queue FROM own WHERE file = tonight.id)"""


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
    for file, is_partial in db.execute(
        f"""SELECT id, is_partial FROM (SELECT id, lines, id IN ({_PARTIAL_COPIES}) AS is_partial FROM tonight)
        WHERE id IN (SELECT file FROM open_lines) ORDER BY is_partial, iif(is_partial, -lines, id)"""
    ).fetchall():
        _File(db, file, files, is_partial).judge_lines(check)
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
    def __init__(self, db: sqlite3.Connection, file: int, files: Files | None, is_partial: bool) -> None:
        self._db, self._id, self._files, self._is_partial = db, file, files, is_partial
        self._path, self._view, self._family = db.execute(
            "SELECT path, view, family FROM tonight JOIN queues ON queues.id = reading WHERE tonight.id = ?", [file]
        ).fetchone()
        own = "FROM own JOIN queues ON queues.id = queue WHERE file = ?"
        self._own = {queue for (queue,) in db.execute(f"SELECT queue {own}", [file])}
        self._answers = db.execute(f"SELECT last, answer, queue {own} AND answer ORDER BY last", [file]).fetchall()
        self._counts = Counter[str]()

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
        verdict, equal = judge(Line(equals, answer, self._is_partial), self._files)
        self._counts[verdict.name] += 1
        row = None
        if verdict == Verdict.NEW:
            row = self._wait(line)
            is_a_repeat = any(each.place != Place.SAME_FILE for each in equals)
            if is_a_repeat and self._files == "append" and not (has_waited or answer):
                self._counts["repeats"] += 1
        elif equal:
            self._keep(equal, *(each for each in equals if each.place == Place.EARLIER_STATE))
        if equal and verdict == Verdict.SAME:
            self._tie(line, equal)
        if not has_waited and verdict != Verdict.DROPPED:
            db.execute("INSERT INTO arrivals VALUES (?, ?, ?)", [self._id, line.number, row])

    def _answer_for(self, number: int) -> tuple[Answer | None, int]:
        """The user's answer about this line. If it came after an answer, the reading that the answer was about."""
        for last, answer, _ in self._answers:
            if number <= last:
                return Answer(answer), 0
        return None, max((queue for _, _, queue in self._answers), default=0)

    def _equals(self, number: int, answered_in: int) -> list[Equal]:
        """What a file was before the user's answer about it is no earlier state of the lines that it has gained."""

        def place_of(queue: int, family: int, is_open: bool) -> Place:
            if queue in self._own:
                return Place.SAME_FILE
            is_earlier_state = family == self._family and not is_open and queue > answered_in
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
