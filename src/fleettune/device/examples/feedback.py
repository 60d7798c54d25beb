"""Counts each line's verdict once, in the round in which the device first reads it."""

import sqlite3
from collections import Counter, defaultdict
from collections.abc import Iterable
from enum import StrEnum

from fleettune.device.examples.database import Kind, Row
from fleettune.model.feedback import Verdict


class Rating(StrEnum):
    UP = "up"
    CORRECTED = "corrected"
    DOWN = "down"
    """With no correction, so it is not trained."""

    @classmethod
    def of(cls, verdict: Verdict | None) -> "Rating | None":
        """That of a line which is trained."""
        return {"up": cls.UP, "down": cls.CORRECTED, None: None}[verdict]


IS_THUMBS_DOWN = f"rows.id IN (SELECT row FROM feedback WHERE kind = '{Rating.DOWN}')"


def note(db: sqlite3.Connection, night: int, ratings: Iterable[tuple[int, Rating]]) -> None:
    """Writes down these rows' ratings, and takes each thumbs-down out of what is trained.

    One in the queue is dropped. One in a followed file is looked at in each round, since it may yet be corrected there.
    """
    is_of_a_file = f"(SELECT kind FROM queues WHERE id = queue) = {Kind.FILE}"
    for row, rating in ratings:
        db.execute(
            "INSERT INTO feedback VALUES (?, ?, ?) ON CONFLICT (row) DO UPDATE SET kind = ?3 WHERE kind != ?3",
            [row, night, rating],
        )
        if rating == Rating.DOWN:
            db.execute(
                f"""UPDATE rows SET state = iif({is_of_a_file}, {Row.SKIPPED}, {Row.DROPPED}),
                position = iif({is_of_a_file}, position, NULL) WHERE id = ? AND +state <= {Row.SKIPPED}""",
                [row],
            )


def by_task(db: sqlite3.Connection, night: int) -> dict[str, Counter[str]]:
    """That round's ratings. A file or batch that names no task goes by the cluster of most of its rows, or by "".

    A thumbs-down has no fingerprint, so its own cluster is not known.
    """
    counts = defaultdict[str, Counter[str]](Counter)
    commonest = "SELECT cluster FROM rows WHERE queue = queues.id AND cluster != '' GROUP BY 1 ORDER BY count(*) DESC"
    for task, rating, count in db.execute(
        f"""SELECT iif(task = '', coalesce(({commonest}), ''), task), rating, count FROM (
            SELECT queue, feedback.kind AS rating, count(*) AS count FROM feedback CROSS JOIN rows ON rows.id = row
            WHERE feedback.round = ? AND origin IS NULL GROUP BY 1, 2
        ) JOIN queues ON queues.id = queue""",
        [night],
    ):
        counts[task][rating] += count
    return counts
