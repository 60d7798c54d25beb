"""Counts what has become of a device's examples, for its application and for `fleettune queue`."""

import json
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Sequence

from fleettune.device.examples.database import AMONG, HAS_TEXT, Kind, Row
from fleettune.device.examples.feedback import IS_THUMBS_DOWN
from fleettune.device.examples.following import Followed
from fleettune.device.examples.progress import Progress, none_of
from fleettune.device.examples.vanishing import HAS_VANISHED

QUEUE = "the queue"
"""Stands for all added examples among the names of the sources."""
_WORDS = {
    Row.WAITING: "waiting",
    Row.SAVED: "saved",
    Row.HELD_BACK: "held_back",
    Row.SKIPPED: "skipped",
    Row.PARKED: "parked",
    Row.DROPPED: "dropped",
}
_STANDING = f"""CASE WHEN state IN ({Row.SAVED}, {Row.COPY}) THEN 'saved'
    WHEN state IN ({Row.HELD_BACK}, {Row.DROPPED}) OR {AMONG} OR {IS_THUMBS_DOWN} THEN 'out'
    WHEN state = {Row.SKIPPED} THEN iif(origin, 'out', 'skipped') ELSE 'owed' END"""
_HAS_A_LOST_COPY = f"""(rows.heir AND EXISTS (
    SELECT 1 FROM rows AS its CROSS JOIN queues AS home ON home.id = its.queue
    WHERE its.id = rows.heir AND its.state = {Row.COPY} AND NOT home.is_open
)) IS 1"""
"""Whether other fields have read a row's line since, in a file that was then rewritten: that line is judged anew."""


def progress(db: sqlite3.Connection, followed: Followed, to_hold_back: Sequence[int]) -> dict[str, Progress]:
    """For each followed file, and for the added examples that are remembered.

    A file's saved lines may have no rows, so they are all of its lines but the others.
    """
    planned, of_files = json.dumps([*to_hold_back]), defaultdict[int, Counter[str]](Counter)
    for file, standing, count in db.execute(
        f"""SELECT file, {_STANDING}, count(*) FROM (
            SELECT file, iif(state = {Row.TWIN}, heir, id) AS row FROM file_queues CROSS JOIN rows USING (queue)
            WHERE +state NOT IN ({Row.SAVED}, {Row.COPY}) AND (is_current OR +state > {Row.SKIPPED})
        ) CROSS JOIN rows ON rows.id = row GROUP BY 1, 2""",
        [planned],
    ):
        of_files[file][standing] = count
    found = {name: none_of(count) for name, count in followed.left_out.items()}
    for file, lines, unsure, dropped in db.execute("SELECT id, lines, unsure + called_new, dropped FROM files"):
        name, own = followed.sources[file].name, of_files[file]
        owed, skipped = own["owed"] + unsure, own["skipped"] + followed.left_out[name]
        saved = max(0, lines - own["out"] - own["skipped"] - dropped - owed)
        found[name] = Progress(saved, saved + owed + skipped, skipped)
    added = f"FROM queues CROSS JOIN rows ON queue = queues.id WHERE kind != {Kind.FILE} AND +state != {Row.AWAY}"
    if own := Counter(dict(db.execute(f"SELECT {_STANDING}, count(*) {added} GROUP BY 1", [planned]))):
        found[QUEUE] = Progress(own["saved"], own["saved"] + own["owed"] + own["skipped"], own["skipped"])
    return found


def counts(db: sqlite3.Connection) -> dict[str, Counter[str]]:
    """How many examples are in each state, by the name of their file or batch."""
    found, with_rows = defaultdict[str, Counter[str]](Counter), Counter[str]()
    is_retrained = (
        f"rows.id IN (SELECT origin FROM rows WHERE origin AND state < {Row.DROPPED} AND state != {Row.AWAY})"
    )
    for name, state, word, count, retrained in db.execute(
        f"""SELECT coalesce(name, ''), state, CASE WHEN leg = -1 THEN 'saved_or_held_back'
            WHEN {HAS_VANISHED} THEN 'vanished' WHEN {IS_THUMBS_DOWN} THEN 'thumbs_down'
            WHEN state = {Row.SKIPPED} AND kind != {Kind.FILE} AND NOT {HAS_TEXT} THEN 'erased'
            END, count(*), count(*) FILTER (WHERE state = {Row.SAVED} AND {is_retrained})
        FROM queues CROSS JOIN rows ON queue = queues.id
        WHERE ((kind != {Kind.FILE} OR is_open) AND state NOT IN ({Row.AWAY}, {Row.TWIN}, {Row.COPY}) OR {HAS_VANISHED})
        AND (kind != {Kind.RETRAINED} OR state < {Row.DROPPED}) AND NOT ({_HAS_A_LOST_COPY})
        GROUP BY 1, 2, 3 ORDER BY min(queue)"""
    ):
        found[name] += Counter({word or _WORDS[state]: count - retrained})
        with_rows[name] += 0 if word == "vanished" else count
    for path, lines, *others in db.execute("SELECT path, lines, unsure, called_new, dropped FROM files"):
        without_rows = Counter(dict(zip(("unsure", "waiting", "dropped"), others, strict=True)))
        found[path] = without_rows + found[path] + Counter(copies=lines - with_rows[path] - without_rows.total())
    for name, count in db.execute(
        "SELECT coalesce(name, ''), count FROM forgotten LEFT JOIN queues ON id = queue "
        "WHERE is_undone AND has_lapsed IS NOT 1"
    ):
        found[name]["erased"] += count
    return dict(found)
