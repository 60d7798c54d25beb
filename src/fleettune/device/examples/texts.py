"""Fetches the text of rows: an added example's from the database, and a followed line's from its file."""

import json
import logging
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from fleettune.device.examples.database import AMONG, Database, Kind, Row, one, signed
from fleettune.device.examples.digest import digest_by, digest_of, line_digest
from fleettune.device.examples.files import why_unreadable
from fleettune.device.examples.sources import Source
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken, identity_of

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


class _Place(NamedTuple):
    """Where a row's text is to be found. A retrained row has its origin's."""

    row: int
    origin: int
    kind: int
    name: str | None
    task: str
    digest: int
    chain: int
    seq: int
    file: int | None
    """The source that begins with its reading, and is read by the same fields."""
    is_sought: bool
    """Whether it has been trained from a followed file, so that an equal line of any file will do."""
    fields: str | None


class Texts:
    """A file is read once for any number of its rows, as long as they are asked for in order."""

    def __init__(self, database: Database, sources: Sequence[Source]) -> None:
        self._database, self._sources = database, sources
        self._file: int | None = None
        self._next_seq = 0
        self._lines: Iterator[_Line] = iter(())

    def of(self, rows: Sequence[int]) -> Iterator[Text]:
        """In the order of their sources."""
        with self._database.reading() as db:
            found = db.execute(
                f"""SELECT rows.id, origin.id, queues.kind, queues.name, queues.task, rows.digest, rows.chain,
                    coalesce(origin.seq, 0), (SELECT file FROM file_queues WHERE queue = its.id AND is_current),
                    its.kind = {Kind.FILE} AND (rows.origin OR rows.state > {Row.SKIPPED}), its.fields
                FROM rows JOIN queues ON queues.id = rows.queue
                LEFT JOIN rows AS origin ON origin.id = coalesce(rows.origin, rows.id)
                LEFT JOIN queues AS its ON its.id = origin.queue
                WHERE {AMONG} ORDER BY rows.origin IS NULL, coalesce(rows.origin, rows.id)""",
                [json.dumps(list(rows))],
            )
            places = [_Place(*each) for each in found]
            equals = self._equal_lines([each for each in places if each.is_sought and each.file is None])
            for place in places:
                if stored := one(db, "SELECT json FROM texts WHERE row = ?", place.origin):
                    line = _stored(place.seq + 1, stored)
                elif place.file is not None:
                    line = self._line(place.file, place.seq)
                else:
                    line = equals.get(place.digest, _Line(place.seq + 1))
                yield Text(
                    row=place.row,
                    record=line.record if line.digest in (place.digest, None) else None,
                    is_of_a_file=place.kind == Kind.FILE,
                    task=place.task,
                    digest=place.digest % 2**64,
                    chain=place.chain,
                    source=place.name or "the queue",
                    line=line.number,
                )

    def _line(self, file: int, seq: int) -> _Line:
        if file != self._file or seq < self._next_seq:
            self._file, self._next_seq, self._lines = file, 0, _lines_in(self._sources[file])
        for line in self._lines:
            self._next_seq += 1
            if self._next_seq > seq:
                return line
        return _Line(seq + 1)

    def _equal_lines(self, places: Collection[_Place]) -> dict[int, _Line]:
        """For each of those digests, a line of any file that has it by the fields which read that row."""
        wanted, found = {each.digest for each in places}, dict[int, _Line]()
        views = [Fields.as_stored(fields or "{}") for fields in {each.fields for each in places}]
        for source in self._sources:
            if len(found) == len(wanted):
                break
            with suppress(OSError):
                for number, record in source.records():
                    for digest in wanted.intersection(digest_by(fields, record) for fields in views):
                        found[digest] = _Line(number, source.fields.apply(record))
        return found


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
        for number, record in source.records():
            ours = source.fields.apply(record)
            with suppress(Broken):
                yield _Line(number, ours, line_digest(ours))
    except OSError as error:
        log.warning("%s: mend that, and it is trained in a later round.", why_unreadable(source.name, error))
