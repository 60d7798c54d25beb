"""Finds a known file whose lines now give other rows: its broken ones were mended, or it is read in another way.

The file is read again as it was then. It is the same if it begins with all of those sound lines, in their order, with
other lines only where broken ones were.
"""

import sqlite3
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import cache, partial
from itertools import islice, pairwise

import numpy as np

from fleettune.device.examples.database import NO_ROW, Files, Kind, Row, one, printable, signed
from fleettune.device.examples.digest import digest_of
from fleettune.device.examples.files import spelt
from fleettune.device.examples.saving import move_spans
from fleettune.device.examples.sources import Source
from fleettune.device.examples.stand_ins import move_across_fields, move_to_heirs
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken, known_as

_LINE = np.dtype([("digest", "i8"), ("seq", "i8")])
_UNKNOWN = 0


def realign(db: sqlite3.Connection, present: Mapping[int, Source], files: Files, check: Callable[[], None]) -> None:
    """Gives the rows of each file that was not there at the last reading what had become of the same lines before."""
    may_have_grown = files != "replace"
    vanished = f"(SELECT id FROM queues WHERE is_open AND id NOT IN ({(numbers := ','.join(map(str, present)))}))"
    for queue, own in db.execute(f"SELECT id, fields FROM queues WHERE id IN ({numbers}) AND NOT is_open").fetchall():
        check()
        db.execute("UPDATE queues SET heir = NULL WHERE id = ?", [queue])
        lines_by = cache(partial(_lines_by, db, queue, present[queue]))
        for former, fields, holes in db.execute(
            f"""SELECT id, fields, iif(has_vanished, holes, x'')
            FROM (SELECT *, coalesce(heir, id) IN {vanished} AS has_vanished FROM queues)
            WHERE kind = {Kind.FILE} AND id NOT IN ({numbers}) AND NOT is_partial
            AND iif(fields IS ?, has_vanished AND holes != x'', has_vanished OR ?)""",
            [own, may_have_grown],
        ).fetchall():
            lines, places = lines_by(fields), np.frombuffer(holes, np.uint32).tolist()
            if (seqs := _align(_rows(db, former)["digest"], places, lines, may_have_grown)) is not None:
                if files != "unique" and _may_fit_by_chance(db, former, queue, present[queue], lines, seqs):
                    continue
                db.execute(
                    "UPDATE queues SET heir = ?, name = iif(fields IS NULL, NULL, name) WHERE id = ?", [queue, former]
                )
                db.executemany(
                    f"UPDATE rows SET heir = ?2 WHERE queue = {former} AND seq = ?1", enumerate(map(int, seqs))
                )
                settled = f"SELECT settled_length FROM queues WHERE id = {former}"
                db.execute(f"UPDATE queues SET settled_length = ({settled}) WHERE id = ?", [queue])
                pass_on(db, f"id = {former}")
    if files == "unique":
        _match_across_fields(db, present, check)


def _match_across_fields(db: sqlite3.Connection, present: Mapping[int, Source], check: Callable[[], None]) -> None:
    """For each file that is new, or has lines that wait: those may have been appended to a half-written export."""
    numbers, waiting = ",".join(map(str, present)), f"SELECT queue FROM rows WHERE state = {Row.WAITING}"
    gone = f"FROM queues WHERE kind = {Kind.FILE} AND id NOT IN ({numbers}) AND fields != ? AND heir IS NULL"
    chosen = f"SELECT id, fields FROM queues WHERE id IN ({numbers}) AND (NOT is_open OR id IN ({waiting}))"
    for queue, own in db.execute(chosen).fetchall():
        check()
        for fields, formers in db.execute(f"SELECT fields, group_concat(id) {gone} GROUP BY 1", [own]).fetchall():
            sound = (each.item() for each in _lines_by(db, queue, present[queue], fields) if each["seq"] != NO_ROW)
            move_across_fields(db, queue, formers, sound)


def doubt_across_fields(db: sqlite3.Connection, present: Mapping[int, Source], check: Callable[[], None]) -> None:
    """For `append`. A rewritten file's lines are compared with its earlier states by the fields that read those.

    Only the path's first state under the new fields is. Its unsure lines then cast the doubt on later ones.
    """
    numbers = ",".join(map(str, present))
    gone = f"gone.kind = {Kind.FILE} AND gone.id NOT IN ({numbers}) AND gone.heir IS NULL AND gone.fields != own.fields"
    states = f"""SELECT gone.id AS former, gone.fields, own.id, own.length AS stop
        FROM queues AS own CROSS JOIN queues AS gone ON gone.name = own.name WHERE own.id IN ({numbers}) AND {gone}
        AND NOT EXISTS (
            SELECT 1 FROM queues WHERE fields = own.fields AND id > gone.id AND id < own.id AND id IN (
                SELECT id FROM queues WHERE name = own.name UNION ALL SELECT rewrite FROM queues WHERE name = own.name
            )
        )
        UNION SELECT gone.id, gone.fields, own.id, own.settled_length
        FROM queues AS gone CROSS JOIN queues AS own ON own.id = gone.rewrite WHERE own.id IN ({numbers}) AND {gone}"""
    is_open = f"+state <= {Row.SKIPPED} AND NOT is_called_new"
    db.execute("CREATE TEMP TABLE IF NOT EXISTS as_read_before (digest INTEGER, seq INTEGER PRIMARY KEY)")
    for queue, fields, stop, formers in db.execute(
        f"""SELECT id, fields, stop, group_concat(former) FROM ({states}) AS states GROUP BY 1, 2, 3
        HAVING EXISTS (SELECT 1 FROM rows WHERE queue = states.id AND seq < stop AND {is_open})"""
    ).fetchall():
        check()
        lines = (each.item() for each in _lines_by(db, queue, present[queue], fields) if 0 <= each["seq"] < stop)
        db.execute("DELETE FROM as_read_before")
        db.executemany("INSERT INTO as_read_before VALUES (?, ?)", lines)
        db.execute(
            f"""UPDATE rows SET state = {Row.REWRITTEN}, position = earlier.position FROM (
                SELECT seq, position FROM as_read_before JOIN (
                    SELECT digest, max(position) AS position FROM rows
                    WHERE queue IN ({formers}) AND +state >= {Row.REWRITTEN} GROUP BY 1
                ) USING (digest)
            ) AS earlier WHERE queue = {queue} AND rows.seq = earlier.seq AND {is_open}"""
        )


def _may_fit_by_chance(
    db: sqlite3.Connection, former: int, queue: int, source: Source, lines: np.ndarray, seqs: np.ndarray
) -> bool:
    """Where lines repeat, any long file has those of a short one in their order.

    So repeats between them put it in doubt, unless it has kept its path and lost a broken line for each new one.
    The lines that fit trained ones are then parked, unless it has also gained broken lines there, and so is no mend.
    """
    last = seqs.max(initial=NO_ROW)
    within = lines[(lines["seq"] != NO_ROW) & (lines["seq"] <= last)]
    is_new = ~np.isin(within["seq"], seqs)
    if np.isin(within["digest"], within["digest"][is_new]).sum() == (come := is_new.sum()):
        return False
    broken, holes, path = db.execute("SELECT broken, holes, name FROM queues WHERE id = ?", [former]).fetchone()
    gone = broken - _broken_before(source, last)
    if come <= gone and path == printable(source.name):
        return False
    is_no_mend = gone < 0 and come > len(np.frombuffer(holes, np.uint32))
    db.executemany(
        f"""UPDATE rows SET state = {Row.PARKED}, position = its.position FROM rows AS its
        WHERE its.queue = {former} AND its.seq = ? AND +its.state > {Row.SKIPPED}
        AND rows.queue = {queue} AND rows.seq = ? AND +rows.state <= {Row.SKIPPED}""",
        () if is_no_mend else enumerate(map(int, seqs)),
    )
    return True


def _broken_before(source: Source, row: int) -> int:
    """0 if the file has changed meanwhile, and no longer has that row."""
    with suppress(OSError):
        sound = (at for at, (_, record) in enumerate(source.numbered()) if known_as(record))
        return next(islice(sound, row, None), row) - row
    return 0


def _rows(db: sqlite3.Connection, queue: int) -> np.ndarray:
    return np.fromiter(db.execute("SELECT digest, seq FROM rows WHERE queue = ? ORDER BY seq", [queue]), _LINE)


def _lines_by(db: sqlite3.Connection, queue: int, source: Source, fields: str | None) -> np.ndarray:
    """The lines that are sound by those fields, or for release 0.1.0, each with its digest then and its row now."""

    def read() -> Iterator[tuple[int, int]]:
        seq, former = 0, Fields.as_stored(fields or "{}")
        for _, record in source.numbered(Fields()):
            then, now = former.example_in(record), source.fields.example_in(record)
            if fields is None:  # that release read no `system`, and noted each line that it refused
                is_refused = one(db, "SELECT 1 FROM refused WHERE checksum = ?", zlib.crc32(spelt(record)))
                then = then and {name: value for name, value in then.items() if name != "system"}
            if then if fields else not (is_refused or isinstance(record, Broken)):
                yield signed(digest_of(then)) if then else _UNKNOWN, seq if now else NO_ROW
            seq += bool(now)

    return _rows(db, queue) if fields == source.fields.as_json else np.fromiter(read(), _LINE)


def _align(former: np.ndarray, holes: list[int], lines: np.ndarray, may_have_grown: bool) -> np.ndarray | None:
    """The new row of each of the former digests. After a hole, the earliest place that fits is never the wrong one."""
    digests, seqs, at = lines["digest"].copy(), np.empty_like(former), 0
    unknown = np.flatnonzero(digests[: len(former)] == _UNKNOWN)
    digests[unknown] = former[unknown]
    text = digests.tobytes()
    for start, stop in pairwise([0, *holes, len(former)]):
        found, offset = divmod(text.find(former[start:stop].tobytes(), 8 * at), 8)
        if offset or (found and not start and holes[:1] != [0]):
            return None
        seqs[start:stop] = lines["seq"][found : (at := found + stop - start)]
    return seqs if may_have_grown or at == len(lines) or holes[-1:] == [len(former)] else None


def pass_on(db: sqlite3.Connection, which: str = "heir") -> None:
    """Gives the heirs of those queues what has become of their rows. A bookmark may tell of either."""
    for former, queue in db.execute(f"SELECT id, heir FROM queues WHERE {which} ORDER BY id").fetchall():
        db.execute(
            f"""UPDATE rows SET state = its.state, position = its.position, since = its.since, cluster = its.cluster,
            round = coalesce(its.round, rows.round), leg = coalesce(its.leg, rows.leg)
            FROM (SELECT own.id AS target, its.* FROM rows AS its CROSS JOIN rows AS own
                ON own.queue = {queue} AND own.seq = its.heir
                WHERE its.queue = {former} AND +its.state >= max(own.state, {Row.REWRITTEN})
                AND (its.state > own.state OR its.round)
            ) AS its WHERE rows.id = target"""
        )
        db.execute(f"UPDATE rows SET round = NULL, leg = NULL WHERE queue = {former} AND heir != {NO_ROW}")
        move_to_heirs(db, former, queue)
        move_spans(db, former, queue)
