"""Stores added examples: as new rows, or, for a batch that comes again, as the text that its rows have lost."""

import json
import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import IO, Any, NamedTuple

from fleettune.device.examples.database import FORGOTTEN, HAS_TEXT, OF_ORDERS, Kind, Row, chained, hashed, one, signed
from fleettune.device.examples.digest import digest_of, objection_in
from fleettune.device.examples.files import MAX_LINE_BYTES
from fleettune.device.examples.findings import Findings
from fleettune.model.broken import Broken, ThumbsDown, UnknownField, Withheld
from fleettune.model.earlier_releases import example_in_0_2
from fleettune.model.fields import Reread
from fleettune.model.shapes import identifying, identity_of, parse_example

_PAGE_BYTES = 4096
_ROW_BYTES = 80
"""What a row takes beside its text."""


class Spooled(NamedTuple):
    digest: int
    mark: int
    """The digest by which its batch is known. It differs only if release 0.2.0 added that: see `Reread`."""
    text: str
    """Empty for a line that is left out."""


class Spool:
    """Examples that are written aside before they are added, so that a slow input keeps no other writer waiting."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self.count = self.size = 0
        self._content = self.content_in_0_2 = hashed()
        self.is_of_0_2 = False
        """Whether they are a batch that release 0.2.0 added."""
        self.waiting = Findings()
        """The lines that are stored, but are not trained until a field of theirs is accounted for."""

    @property
    def content(self) -> int:
        """The hash of all of them."""
        return self.content_in_0_2 if self.is_of_0_2 else self._content

    def write(self, record: object, source: str, line: int) -> None:
        """Raises `Broken` unless what will be read back is an example, a thumbs-down, or a line that may become one."""
        digest, text = _stored(record)
        try:
            _check_is_text(parse_example(record))
        except UnknownField as why:
            self.waiting.add(str(why), source, line)
        except ThumbsDown:
            pass
        self._write(record, digest, text)
        self.count += 1

    def keep_place_of(self, record: object, why: Withheld) -> None:
        """Release 0.2.0 took this line, so its batch is known by it."""
        self._write(record, signed(digest_of(why.example)), "")

    def _write(self, record: object, digest: int, text: str) -> None:
        before = isinstance(record, Reread) and example_in_0_2(json.loads(_as_json(record.before)))
        mark = signed(digest_of(before)) if before else digest
        self._content, self.content_in_0_2 = chained(self._content, digest), chained(self.content_in_0_2, mark)
        self.size += max(self._file.write(b"%d %d %b\n" % (digest, mark, text.encode())), _paged(text)) + _ROW_BYTES

    def __iter__(self) -> Iterator[Spooled]:
        self._file.seek(0)
        for line in self._file:
            digest, mark, text = line[:-1].decode().split(" ", 2)
            yield Spooled(int(digest), int(mark if self.is_of_0_2 else digest), text)


def _paged(text: str) -> int:
    """About what a text takes in SQLite's pages, of which it shares one with as many of its like as fit whole."""
    pages, rest = divmod(len(text) + 16, _PAGE_BYTES - 4)
    return pages * _PAGE_BYTES + _PAGE_BYTES // ((_PAGE_BYTES - 4) // max(rest, 500 if pages else 1))


def _stored(record: object) -> tuple[int, str]:
    """A record's text, and the digest of the example that is read back from that."""
    _check_is_text(identity_of(record))
    with _as_json_or_broken():
        text = _as_json(record)
    if len(text) > 6 * MAX_LINE_BYTES:
        raise Broken(f"it is longer than {MAX_LINE_BYTES >> 20} MB")
    return signed(digest_of(identity_of(json.loads(text)))), text


def _check_is_text(example: Mapping[str, Any]) -> None:
    with _as_json_or_broken():
        _as_trained(identifying(example)).encode()


@contextmanager
def _as_json_or_broken() -> Iterator[None]:
    try:
        yield
    except UnicodeError:
        raise Broken("its text is not valid Unicode") from None
    except (TypeError, ValueError, RecursionError):
        raise Broken("it cannot be written as JSON") from None


def _plain(value: Any) -> object:
    """What JSON has for any other mapping, sequence or array. A date, an id and the like become text."""
    match value:
        case Mapping():
            return dict(value)
        case [*items]:
            return items
    return value.tolist() if hasattr(value, "tolist") else str(value)


def _trainable(value: Any) -> object:
    """As `_plain`, but refuses a value whose only text is its `repr`."""
    plain = _plain(value)
    if isinstance(plain, str) and plain == repr(value):
        raise Broken(f"it has a value of the type {type(value).__name__}, which has no text to train")
    return plain


_as_json = json.JSONEncoder(default=_plain, separators=(",", ":")).encode
_as_trained = json.JSONEncoder(default=_trainable, ensure_ascii=False).encode


def first_chain(name: str, content: int, checksum: bytes | None) -> int:
    """That of a batch before its first row. An inbox file's has its bytes."""
    return hashed(name, content, checksum) if checksum else hashed(name, content)


def insert(db: sqlite3.Connection, queue: int, length: int, chain: int, examples: Iterable[Spooled]) -> int:
    """Adds rows to a queue of that length and chain. Returns its new chain."""
    for digest, mark, text in examples:
        row = db.execute(
            "INSERT INTO rows (queue, seq, digest, chain, state) VALUES (?, ?, ?, ?, ?)",
            [queue, length, digest, chain := chained(chain, mark), Row.WAITING if text else Row.DROPPED],
        )
        if text:
            db.execute("INSERT INTO texts VALUES (?, ?)", [row.lastrowid, text])
        length += 1
    db.execute("UPDATE queues SET length = ?, chain = ? WHERE id = ?", [length, chain, queue])
    return chain


def was_added_by_0_2(db: sqlite3.Connection, name: str, spool: Spool) -> bool:
    either = f"""SELECT 1 FROM queues WHERE name = ?1 AND kind = {Kind.ADDED} AND salt = ?3 AND salt_in_0_2 IS NULL
        UNION ALL SELECT 1 FROM old_batches WHERE name = ?2 AND content = ?3 AND is_of_0_2"""
    return bool(one(db, either, name, hashed(name), spool.content_in_0_2))


def beginning_of(db: sqlite3.Connection, name: str, spool: Spool, after: int) -> tuple[int, int, int] | None:
    """The queue, length and chain of the longest batch of that name with which these examples begin, of those
    that came `after` that queue."""
    namesakes = f"SELECT salt, id, length, chain FROM queues WHERE name = ? AND kind = {Kind.ADDED} AND id > ?"
    batches = db.execute(namesakes, [name, after])
    by_content, content, found = {each[0]: each[1:] for each in batches}, hashed(), None
    for each in spool:
        found = by_content.get(content := chained(content, each.mark), found)
    return found


def has_texts(db: sqlite3.Connection, queue: int, spool: Spool) -> bool:
    """Whether each of a batch's rows has the text that is given now."""
    stored = db.execute("SELECT json FROM rows LEFT JOIN texts ON row = id WHERE queue = ? ORDER BY seq", [queue])
    return sum(text == given.text for (text,), given in zip(stored, spool, strict=False)) == spool.count


def has_other_feedback(db: sqlite3.Connection, queue: int, spool: Spool) -> bool:
    """Whether a text that a batch still has differs in its feedback from that which is given now."""
    stored = db.execute("SELECT json FROM rows LEFT JOIN texts ON row = id WHERE queue = ? ORDER BY seq", [queue])
    pairs = ((text, given.text) for (text,), given in zip(stored, spool, strict=False) if text and given.text)
    return any(objection_in(json.loads(old)) != objection_in(json.loads(new)) for old, new in pairs)


def give_texts_back(db: sqlite3.Connection, queue: int, name: str, spool: Spool) -> int:
    """To all of a batch's rows, since a restore that the device has yet to hear of may want the saved ones.

    Returns how many of them had none, and are not known to be trained.
    """
    if one(db, "SELECT count(*) FROM rows WHERE queue = ?", queue) < spool.count:
        _remake_rows(db, queue, name, spool)
    db.execute("DELETE FROM forgotten WHERE queue = ?", [queue])
    unlisted = f"UPDATE rows SET digest = ? WHERE queue = {queue} AND seq = ? AND digest = 0"
    db.executemany(unlisted, ((each.mark, seq) for seq, each in enumerate(spool)))
    _take_origins_digests(db, queue)
    is_ordered_again = f"{OF_ORDERS} AND digest IN (SELECT digest FROM rows WHERE queue = {queue})"
    is_erased = f"(queue = {queue} OR {is_ordered_again}) AND NOT {HAS_TEXT}"
    # Under `privacy.epsilon`, a leg may have begun on a row before `forget` erased it.
    is_untrained = f"+state <= {Row.SKIPPED} OR position = {FORGOTTEN} AND NOT (SELECT is_private FROM device)"
    is_unsure = f"+state = {Row.PARKED} OR +state = {Row.DROPPED} AND position IN (0, {FORGOTTEN})"
    wanted = db.execute(
        f"""UPDATE rows SET state = {Row.WAITING}, position = NULL, round = NULL, cluster = iif(origin, cluster, '')
        WHERE {is_erased} AND ({is_untrained})"""
    ).rowcount
    wanted += db.execute(
        f"""UPDATE rows SET state = {Row.PARKED}, position = iif(position > 0, position, NULL), round = NULL
        WHERE {is_erased} AND ({is_unsure})"""
    ).rowcount
    db.executemany(
        f"INSERT OR REPLACE INTO texts SELECT id, ? FROM rows WHERE queue = {queue} AND seq = ?",
        ((each.text, seq) for seq, each in enumerate(spool) if each.text),
    )
    wanted += db.execute(  # those that were left out as broken, and are not now
        f"""UPDATE rows SET state = {Row.WAITING}
        WHERE queue = {queue} AND +state = {Row.DROPPED} AND position IS NULL AND {HAS_TEXT}"""
    ).rowcount
    db.execute(  # their origins may have been forgotten, and made again
        f"""UPDATE rows SET origin = own FROM (
            SELECT digest AS its, min(id) AS own FROM rows WHERE queue = {queue} AND {HAS_TEXT} GROUP BY 1
        ) WHERE digest = its AND {OF_ORDERS} AND NOT {HAS_TEXT}"""
    )
    db.executemany(
        f"UPDATE rows SET digest = ?1 WHERE queue = {queue} AND seq = ?2 AND digest != ?1",
        ((each.digest, seq) for seq, each in enumerate(spool) if each.text),
    )
    _take_origins_digests(db, queue)
    return wanted


def _take_origins_digests(db: sqlite3.Connection, queue: int) -> None:
    """For the rows by which that batch is trained again."""
    origins = "SELECT digest FROM rows AS its WHERE its.id = rows.origin"
    its = f"{OF_ORDERS} AND origin IN (SELECT id FROM rows WHERE queue = ?)"
    db.execute(f"UPDATE rows SET digest = ({origins}) WHERE {its}", [queue])


def _remake_rows(db: sqlite3.Connection, queue: int, name: str, spool: Spool) -> None:
    """Of a batch whose rows were forgotten, only `settled_at` tells. Without that they may or may not be trained."""
    position, checksum = db.execute("SELECT settled_at, checksum FROM queues WHERE id = ?", [queue]).fetchone()
    chain = first_chain(name, spool.content, checksum)
    db.executemany(
        f"""INSERT OR IGNORE INTO rows (queue, seq, digest, chain, state, leg, position, since)
        VALUES ({queue}, ?, ?, ?, {f"{Row.SAVED}, -1" if position else f"{Row.PARKED}, NULL"}, ?, 0)""",
        ((seq, digest, chain := chained(chain, mark), position) for seq, (digest, mark, _) in enumerate(spool)),
    )
