"""Reads what release 0.1.0 kept of a device's examples: its inventory and its held-back file."""

import hashlib
import itertools
import json
import re
import sqlite3
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from fleettune.device.examples import saving
from fleettune.device.examples.database import (
    UNKNOWN_PATH,
    Database,
    Kind,
    Row,
    chained,
    damaged,
    inserted,
    new_key,
    one,
    signed,
    unknown_format,
)
from fleettune.device.examples.digest import digest_of
from fleettune.device.examples.files import spelt
from fleettune.device.examples.held_back import hold
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken
from fleettune.wire.files import erase_file

INVENTORY, HELD_BACK, SKETCHES = "inventory", "held-back.json", "sketches"
_LINE = np.dtype([("digest", "<i8"), ("position", "<u4"), ("status", "u1")])
_QUEUED, _SAVED, _HELD_BACK = 2, 3, 6
_STATES = [Row.AWAY] * 3 + [Row.SAVED, Row.SAVED, Row.PARKED, Row.HELD_BACK, Row.HELD_BACK]
_FIELDS = Fields.as_stored("{}")
_LONGEST_LEG = 4096


def convert(database: Database, unsent: tuple[int, str] | None, histories: Iterable[Path]) -> None:
    """Moves them into the database in one transaction, and only then removes them. `unsent` is the outbox's night and
    cluster. Raises `UserError`, with nothing changed, if one is damaged."""
    folder = database.path.parent
    if (folder / INVENTORY).exists():
        inventory, nights = _read_inventory(folder / INVENTORY), _read_held_back(folder / HELD_BACK)
        with database.writing() as db:
            if not one(db, "SELECT is_converted OR position FROM device"):
                queued, to_hold = _import(db, *inventory, nights, unsent)
                _note_legs(db, histories)
                if latest := _latest_leg(histories):
                    leg, start = latest
                    stop = min(start + _LONGEST_LEG, max(queued, default=-1) + 1)
                    rows = [queued.get(position, 0) for position in range(start, stop)]
                    saving.note_rows(db, leg, start=start, rows=rows, held_back=to_hold)
    for name in (INVENTORY, HELD_BACK, SKETCHES, "strays"):
        if (folder / name).exists():
            erase_file(folder / name)


def _read_inventory(path: Path) -> tuple[int, list[np.ndarray], list[np.ndarray], bool, list[int]]:
    """Its position, the files that were there and those that had gone, whether saved lines were still sought, and the
    checksums of the lines that it left out."""
    stored = path.read_bytes()
    end = 40 + int.from_bytes(stored[:8])
    if hashlib.sha256(stored[40:end]).digest() != stored[8:40]:
        raise damaged(path)
    try:
        heading, _, body = stored[40:end].partition(b"\n")
        position, _, present, sizes, _, left_out, _, _, _, search = json.loads(heading)
        lines = np.frombuffer(body, _LINE, sum(sizes)).copy()
        refused = np.frombuffer(body, "<u4", left_out, lines.nbytes).tolist()
        files = [lines[start:stop] for start, stop in itertools.pairwise(np.cumsum([0, *sizes]))]
        if lines["status"].max(initial=0) >= len(_STATES):
            raise unknown_format(path)
    except (ValueError, TypeError):
        raise unknown_format(path) from None
    position = max([position, *map(int, re.findall(rb"\n(\d+)\.", stored[end:]))])
    lines["status"][(lines["status"] == _QUEUED) & (lines["position"] < position)] = _SAVED
    return position, files[:present], files[present:], bool(search), refused


def _read_held_back(path: Path) -> list[tuple[int, str, int, list[Any]]]:
    try:
        nights = json.loads(path.read_bytes()) if path.exists() else []
        return [(each["number"], each["cluster"], each["position"], each["examples"]) for each in nights]
    except (ValueError, TypeError, KeyError):
        raise damaged(path) from None


def _latest_leg(histories: Iterable[Path]) -> tuple[int, int] | None:
    """Its number and the position at which it began. None if a later reading may have put the queue in a new order."""
    latest = position = if_acknowledged = None
    for event in _events(histories):
        match event:
            case {"event": "read", "position": start}:
                latest, position = None, start
            case {"event": "handed", "leg": leg} if position is not None:
                latest = leg, position
            case {"event": "sent", "position": start, "examples": examples}:
                if_acknowledged = start + examples
            case {"event": "acked"}:
                position = if_acknowledged
    return latest


def _note_legs(db: sqlite3.Connection, histories: Iterable[Path]) -> None:
    """Gives each row the leg that last sent its position, by which a hold or a rollback knows it."""
    sent: list[tuple[int, int, int, str, int]] = []
    for event in _events(histories):
        match event:
            case {"event": "sent", "position": start, "examples": count, "update": update, "cluster": cluster}:
                while sent and sent[-1][1] > start:  # refused, or undone by a restore or a rebase
                    sent.pop()
                sent.append((start, start + count, int(update[1:]), cluster, event["night"]))
    db.execute("CREATE INDEX by_position ON rows (position)")
    db.executemany(  # a held-back row gets no round, or it could be held again though `forget` had erased it
        f"""UPDATE rows INDEXED BY by_position SET leg = ?3, cluster = ?4, round = iif(state = {Row.SAVED}, ?5, NULL)
        WHERE state >= {Row.HELD_BACK} AND since IS NULL AND position > ?1 AND position <= ?2""",
        sent,
    )
    db.execute("DROP INDEX by_position")
    if (unsent := saving.committed_leg(db)) and sent and sent[-1][0] == one(db, "SELECT position FROM device"):
        db.execute("UPDATE device SET leg = ?", [json.dumps(unsent._replace(replayed=sent[-1][2])._asdict())])


def _events(histories: Iterable[Path]) -> Iterator[Any]:
    for path in filter(Path.exists, histories):
        with path.open("rb") as history:
            for line in history:
                with suppress(ValueError):  # a power cut tore it
                    yield json.loads(line)


def _import(
    db: sqlite3.Connection,
    position: int,
    present: list[np.ndarray],
    gone: list[np.ndarray],
    is_searching: bool,
    refused: list[int],
    nights: list[tuple[int, str, int, list[Any]]],
    unsent: tuple[int, str] | None,
) -> tuple[dict[int, int], list[int]]:
    """Returns the queued rows by their positions, and those that were to be held back.

    The inventory had no paths, so its files are known by their content alone until they are next read.
    """
    db.executemany("INSERT OR IGNORE INTO refused VALUES (?)", zip(refused))
    queued, to_hold = dict[int, int](), list[int]()
    for lines, path in [*((each, None) for each in gone[::-1]), *((each, UNKNOWN_PATH) for each in present)]:
        if not len(lines):
            continue
        queue, chain = inserted(db, f"INSERT INTO queues (kind, name) VALUES ({Kind.FILE}, ?)", path), 0
        for seq, (digest, its_position, status) in enumerate(map(np.void.item, lines)):
            is_unconfirmed = status == _HELD_BACK and its_position >= position
            state, chain = Row.AWAY if is_unconfirmed else _STATES[status], chained(chain, digest)
            settled_at = None if state == Row.AWAY else its_position + 1
            since = None if status in (_SAVED, _HELD_BACK) or state == Row.AWAY else 0
            new = "INSERT INTO rows (queue, seq, digest, chain, state, position, since) VALUES (?, ?, ?, ?, ?, ?, ?)"
            row = db.execute(new, [queue, seq, digest, chain, state, settled_at, since]).lastrowid or 0
            if status == _QUEUED:
                queued[its_position] = row
            elif is_unconfirmed:
                to_hold.append(row)
        db.execute(
            "UPDATE queues SET length = ?, chain = ?, key = ?3, family = ?3, is_open = ? WHERE id = ?",
            [len(lines), chain, new_key(db, None, chain), path is not None, queue],
        )
    most_lines = sum(map(len, present + gone))
    db.execute("UPDATE device SET position = ?, most_lines = ?, is_converted = 1", [position, most_lines])
    if unsent:
        saving.commit_leg(db, saving.LegRows(0, *unsent, [queued[each] for each in sorted(queued)], to_hold))
    for night, cluster, its_position, examples in nights:
        if cluster or (unsent and its_position == position):
            hold(db, night, cluster or (unsent or (0, ""))[1], its_position, examples)
    if is_searching and not unsent:  # it was still seeking saved lines, so it counts as a lost disk
        db.execute("UPDATE device SET position = 0")
    return queued, to_hold


def digest_then(db: sqlite3.Connection, record: object, *, seq: int, chain: int) -> int | None:
    """A line's digest as that release had it, or None if it left the line out. It read no `system`.

    A line that only that release could read is taken for the one which it had after the lines of that `chain`.
    """
    if isinstance(record, Broken) or one(db, "SELECT 1 FROM refused WHERE checksum = ?", zlib.crc32(spelt(record))):
        return None
    if example := _FIELDS.example_in(record):
        return signed(digest_of({name: value for name, value in example.items() if name != "system"}))
    rows = db.execute(
        f"""SELECT digest, rows.chain FROM queues CROSS JOIN rows ON queue = queues.id AND seq = ?
        WHERE kind = {Kind.FILE} AND fields IS NULL""",
        [seq],
    )
    return next((digest for digest, its_chain in rows if its_chain == chained(chain, digest)), 0)
