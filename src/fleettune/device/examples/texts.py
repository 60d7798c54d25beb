"""Fetches the text of rows: an added example's from the database, and a followed line's from its file."""

import json
import logging
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from fleettune.device.examples.database import AMONG, Database, Kind, one, signed
from fleettune.device.examples.digest import digest_of
from fleettune.device.examples.files import why_unreadable
from fleettune.device.examples.sources import Source
from fleettune.model.shapes import Broken, Example, UnusedField, example_of, parse_example

log = logging.getLogger(__name__)


class Text(NamedTuple):
    row: int
    example: Example | Broken | None
    """None if it has been erased, or its file has changed."""
    is_of_a_file: bool
    task: str
    digest: int
    chain: int
    source: str
    line: int


class Texts:
    """A file is read once for any number of its rows, as long as they are asked for in order."""

    def __init__(self, database: Database, sources: Mapping[int, Source]) -> None:
        self._database, self._sources = database, sources
        self._queue = self._next_seq = 0
        self._lines: Iterator[tuple[int, Example]] = iter(())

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
                line, example = (seq + 1, _example_in(stored)) if stored else self._line(queue, seq)
                if isinstance(example, dict) and signed(digest_of(example)) != digest:
                    example = None
                yield Text(row, example, kind == Kind.FILE, task, digest % 2**64, chain, name or "the queue", line)

    def _line(self, queue: int, seq: int) -> tuple[int, Example | None]:
        if queue not in self._sources:
            return seq + 1, None
        if queue != self._queue or seq < self._next_seq:
            self._queue, self._next_seq, self._lines = queue, 0, _examples_in(self._sources[queue])
        for line in self._lines:
            self._next_seq += 1
            if self._next_seq > seq:
                return line
        return seq + 1, None


def _example_in(stored: str) -> Example | Broken | None:
    """An earlier release may have stored what this one would refuse."""
    try:
        return parse_example(json.loads(stored))
    except UnusedField as why:  # it was confirmed as it is, and `--field` cannot reach it any more
        return why.example
    except Broken as why:
        return why
    except ValueError:
        return None


def _examples_in(source: Source) -> Iterator[tuple[int, Example]]:
    try:
        yield from ((number, example) for number, record in source.numbered() if (example := example_of(record)))
    except OSError as error:
        log.warning("%s: mend that, and it is trained in a later round.", why_unreadable(source.name, error))
