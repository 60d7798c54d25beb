"""Reads a user's file, of JSON lines, one JSON array or a table, into records. `docs/formats.md` has the rules."""

import gzip
import io
import json
import re
import stat
import zlib
from collections.abc import Iterator
from itertools import count
from pathlib import Path
from typing import TextIO

from fleettune.device.examples.documents import PIECE, read_document
from fleettune.device.examples.tables import Indented, read_table
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken, Withheld

MAX_LINE_BYTES = 1 << 20
MAX_DOCUMENT_BYTES = 8 << 20
"""Of a file that is one JSON array, in which one fault makes all unreadable."""
ROTATED = r"([.-][\d_.-]+)?"
"""The endings that logrotate gives a name: day.jsonl.1, day.jsonl-20270105, day.jsonl.2.gz."""
NO_FIELDS = Fields()

_TABLE = re.compile(rf".*\.(csv|tsv){ROTATED}(\.gz)?", re.IGNORECASE)
_OTHER_FORMAT = re.compile(rf".*\.(parquet|arrow|xlsx?|zip|tar|bz2|xz|zst){ROTATED}(\.gz)?", re.IGNORECASE)
_UNDECODED = re.compile("[\udc80-\udcff]")
_NOT_UTF_8 = "it is not UTF-8 (save the file in that encoding)"
_INDENTED = "a cell begins with what may be indentation or padding (quote the cell to keep that, or remove it)"

Numbered = Iterator[tuple[int, object]]


def read_file(path: Path, fields: Fields = NO_FIELDS, may_grow: bool = False) -> Numbered:
    """Each record with the number of its line, or of its item in an array: a dict in our names, or a `Broken`.

    Blank lines are passed over. Raises `OSError`, perhaps midway, if the file as a whole cannot be read. If it
    `may_grow`, a table's row is whole only with its line break.
    """
    if is_other_format(path):
        raise OSError("only JSON and CSV are read, so write it as one of those")
    if not stat.S_ISREG(path.stat().st_mode) and not path.is_dir():
        raise OSError("it is a pipe or a device, and not a file")
    with gzip.open(path) if path.suffix.lower() == ".gz" else path.open("rb") as data:
        try:
            encoding = json.detect_encoding(data.read(4).removeprefix(bytes(4)))  # see `_after_the_hole`
            data.seek(0)
            file = io.TextIOWrapper(data, encoding, "surrogateescape")
            for number, record in _table(file, fields, may_grow) if is_table(path) else _json(file):
                is_record = isinstance(record, dict | Broken)
                yield number, fields.apply(record) if is_record else Broken("it is not a JSON object", spelt(record))
        except (EOFError, zlib.error, UnicodeError) as error:
            raise OSError(error) from None


def is_table(path: Path) -> bool:
    return bool(_TABLE.fullmatch(path.name))


def is_other_format(path: Path) -> bool:
    """Whether its name says that it has data, in a format that is not read."""
    return bool(_OTHER_FORMAT.fullmatch(path.name))


def why_unreadable(name: str, error: OSError) -> str:
    return f"Cannot read {name} ({error.strerror or error})"


def spelt(record: object) -> bytes:
    """Tells one record that is no example from another."""
    try:
        return b"%d" % record.checksum if isinstance(record, Broken) else ascii(record).encode()
    except (RecursionError, ValueError):
        return b""


def _json(file: TextIO) -> Numbered:
    start = file.read(4096)
    is_document = re.match(r"\s*((```|//|#).*\s+)?(\[\s*(\{|\]\s*$|\n)|\{\s*\n)", start) and not _is_lines(file)
    file.seek(0)
    return _document(file) if is_document else _lines(file)


def _is_lines(file: TextIO) -> bool:
    """JSON lines whose first line is an array, or was cut short, go on with a whole object at the margin."""
    file.seek(0)
    while (first := file.readline(MAX_LINE_BYTES)).isspace():
        pass
    second = file.readline(MAX_LINE_BYTES) if first.endswith("\n") else ""
    goes_on = second.startswith("{") and isinstance(_parsed(second), dict)
    return goes_on and (first.strip() == "{" or isinstance(_parsed(first), list))


def _document(file: TextIO) -> Numbered:
    """The items of an array, or objects that each take several lines."""
    size = 0
    while piece := file.read(PIECE):
        if (size := size + len(piece)) >= MAX_DOCUMENT_BYTES:
            raise OSError(f"it is a JSON document of over {size >> 20} MB, so write one example on each line")
        if _UNDECODED.search(piece):
            raise OSError(_NOT_UTF_8)
    file.seek(0)
    return enumerate(read_document(file, MAX_LINE_BYTES), 1)


def _lines(file: TextIO) -> Numbered:
    for number in count(1):
        if not (line := file.readline(MAX_LINE_BYTES) if number > 1 else _after_the_hole(file)):
            return
        if len(line) == MAX_LINE_BYTES and not line.endswith("\n"):
            while len(line) == MAX_LINE_BYTES and not line.endswith("\n"):
                line = file.readline(MAX_LINE_BYTES)
            yield number, Broken(f"it is longer than {MAX_LINE_BYTES >> 20} MB", _bytes(line))
        elif line := line.lstrip("\ufeff").strip():  # files that were joined have a byte order mark each
            yield number, _parsed(line)


def _after_the_hole(file: TextIO) -> str:
    """The first line. If a file is truncated and its writer goes on at its old offset, zero bytes come before that."""
    while line := file.readline(MAX_LINE_BYTES):
        if line := line.lstrip("\0"):
            return line if line.endswith("\n") else line + file.readline(MAX_LINE_BYTES - len(line))
    return ""


def _parsed(line: str) -> object:
    if not line.isascii() and _UNDECODED.search(line):
        return Broken(_NOT_UTF_8, _bytes(line))
    try:
        return json.loads(line)
    except (ValueError, RecursionError):
        return Broken("it is not valid JSON", _bytes(line))


def _bytes(line: str) -> bytes:
    return line.encode(errors="surrogateescape")


def _table(file: TextIO, fields: Fields, may_grow: bool) -> Numbered:
    for number, text, record in read_table(file, fields, MAX_LINE_BYTES):
        if may_grow and not text.endswith("\n"):
            raise OSError("it may still be open, and its last row has no line break: end it with one")
        why = _NOT_UTF_8 if _UNDECODED.search(text) else record
        if isinstance(why, Indented):
            example = (fields.in_0_2 or fields).example_in(why)
            yield number, Withheld(_INDENTED, example) if example else Broken(_INDENTED, _bytes(text))
        else:
            yield number, Broken(why, _bytes(text)) if isinstance(why, str) else record
