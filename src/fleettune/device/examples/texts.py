"""Fetches the text of rows: an added example's from the database, and a followed line's from its file."""

import json
import logging
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from fleettune.device.examples.database import AMONG, Database, Kind, one, signed
from fleettune.device.examples.digest import digest_of
from fleettune.device.examples.files import why_unreadable
from fleettune.device.examples.sources import Source
from fleettune.model.shapes import Broken, identity_of, known_as

log = logging.getLogger(__name__)


class Text(NamedTuple):
    row: int
    record: object
    """In our names. None if it has been erased, or its file has changed."""
    is_of_a_file: bool
    task: str
    digest: int
    chain: int
    source: str
    line: int


class _Line(NamedTuple):
    number: int
    record: object = None
    digest: int | None = None


class Texts:
    """A file is read once for any number of its rows, as long as they are asked for in order."""

    def __init__(self, database: Database, sources: Mapping[int, Source]) -> None:
        self._database, self._sources = database, sources
        self._queue = self._next_seq = 0
        self._lines: Iterator[_Line] = iter(())

    def of(self, rows: Sequence[int]) -> Iterator[Text]:
        """In the order of their sources, which a retrained row takes from its origin."""
        with self._database.reading() as db:
            for row, kind, name, task, digest, chain, queue, seq in db.execute(
                f"""SELECT rows.id, kind, name, task, rows.digest, rows.chain, origin.queue, coalesce(origin.seq, 0)
                FROM rows JOIN queues ON queues.id = rows.queue
                LEFT JOIN rows AS origin ON origin.id = coalesce(rows.origin, rows.id)
                WHERE {AMONG} ORDER BY rows.origin IS NULL, coalesce(rows.origin, rows.id)""",
                [json.dumps(list(rows))],
            ).fetchall():
                stored = kind != Kind.FILE and one(db, "SELECT json FROM texts WHERE row = ?", row)
                line = _stored(seq + 1, stored) if stored else self._line(queue, seq)
                record = line.record if line.digest in (digest, None) else None
                source = name or "the queue"
                yield Text(row, record, kind == Kind.FILE, task, digest % 2**64, chain, source, line.number)

    def _line(self, queue: int, seq: int) -> _Line:
        if queue not in self._sources:
            return _Line(seq + 1)
        if queue != self._queue or seq < self._next_seq:
            self._queue, self._next_seq, self._lines = queue, 0, _lines_in(self._sources[queue])
        for line in self._lines:
            self._next_seq += 1
            if self._next_seq > seq:
                return line
        return _Line(seq + 1)


def _stored(number: int, text: str) -> _Line:
    """An earlier release may have stored what this one would refuse."""
    try:
        record = json.loads(text)
        return _Line(number, record, signed(digest_of(identity_of(record))))
    except Broken as why:
        return _Line(number, why)
    except ValueError:
        return _Line(number)


def _lines_in(source: Source) -> Iterator[_Line]:
    try:
        for number, record in source.numbered():
            if example := known_as(record):
                yield _Line(number, record, signed(digest_of(example)))
    except OSError as error:
        log.warning("%s: mend that, and it is trained in a later round.", why_unreadable(source.name, error))
