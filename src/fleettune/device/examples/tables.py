"""Reads a table's rows as records. What can be read in two ways is refused."""

import csv
import json
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice, tee
from typing import Any, NamedTuple, TextIO

from fleettune.model.fields import Fields, Reread
from fleettune.model.shapes import SHAPES, known_as
from fleettune.model.unused import REPLY_FIELDS

_DELIMITERS = ",;\t|"
_ROWS_ABOVE_HEADER = 20
_JSON_COLUMNS = ("messages", "conversations", "tools", "chat_template_kwargs")
_OWN_COLUMNS = {"prompt", "completion", "instruction", "text", "label", *REPLY_FIELDS}
_INDENTED = re.compile(r'(?! *")(\t|\s\s)\s*\S')


class Indented(dict[str, Any]):
    """A row with a cell that can be read in two ways, as release 0.2.0 took it."""


class _Header(NamedTuple):
    names: list[str]
    delimiter: str
    line: int
    text: str
    above: list[str]

    @property
    def width(self) -> int:
        return max(at for at, name in enumerate(self.names, 1) if name)

    @property
    def is_padded(self) -> bool:
        return any(cell != cell.strip() for cell in self.text.rstrip("\n").split(self.delimiter))


def read_table(file: TextIO, fields: Fields, longest: int) -> Iterator[tuple[int, str, dict[str, Any] | str]]:
    """Each row's first line, its text, and its record or why it has none. Raises `OSError`, perhaps at the end.

    Some writers quote cells, and some write quotes as text. One row that only the first kind writes settles which.
    """
    csv.field_size_limit(longest)
    header, (lines, same_lines) = _header(file, fields, longest), tee(file)
    for number, text in enumerate(header.above, 1):
        cells = [cell.strip() for cell in next(csv.reader([text], delimiter=header.delimiter), [])]
        if len(cells) >= header.width and fields.example_in(_named(header, cells, fields)):
            yield number, text, "it is above the header (move the header to the top, and remove any title)"
    own_columns = _OWN_COLUMNS.union(header.names) - {""}
    rows = csv.reader(lines, delimiter=header.delimiter, skipinitialspace=True, strict=True)
    lines_read, first_in_doubt, quotes_cells = 0, 0, '"' in header.text
    try:
        for row in rows:
            number, text = header.line + lines_read + 1, "".join(islice(same_lines, rows.line_num - lines_read))
            written, lines_read = _as_written(text, header.delimiter), rows.line_num
            quoted = {at: cell for at, cell in enumerate(row) if written[at].lstrip(" ").startswith('"')}
            if header.delimiter == "\t" and any("\t" in cell and "\n" in cell for cell in row):
                first_in_doubt = first_in_doubt or number
            elif quoted and _may_be_unquoted(text, header) and not any('"' in cell for cell in quoted.values()):
                is_in_doubt = header.delimiter == "\t" or any("\n" in cell for cell in row)
                first_in_doubt = first_in_doubt or number * is_in_doubt
            elif quoted and len(row) >= header.width:
                quotes_cells = True
            cells = [quoted.get(at, cell.strip()) for at, cell in enumerate(row)]
            if any(map(str.strip, cells)) and (names := _columns(cells, fields)) != header.names:
                for each in names, *_run_into(names, header, own_columns):
                    if each != header.names and len(own_columns.intersection(each)) > 1 and _has_a_shape(each, fields):
                        raise OSError(
                            f"line {number} heads another table, with other columns: give it a file of its own"
                        )
                yield number, text, _record(header, cells, written, fields)
    except csv.Error:
        number = header.line + lines_read + 1
        raise OSError(f'the row at line {number} has a stray quote: quote its cell, and write each " as ""') from None
    if first_in_doubt and not quotes_cells:
        raise OSError(
            f"the row at line {first_in_doubt} can be read in two ways. If its quotes are text, quote their cells and "
            'write each " as "". If they enclose a cell, put the names of the columns in quotes too'
        )


def _run_into(names: list[str], header: _Header, own_columns: set[str]) -> list[list[str]]:
    """The header that a row with too many cells may end in, if its table had no last line break as it was joined."""
    last, *rest = names[len(header.names) - 1 :] or [""]
    firsts = [name for name in own_columns if rest and last.casefold().endswith(name.casefold())]
    return [[max(firsts, key=len), *rest]] if firsts else []


def _as_written(row: str, delimiter: str) -> list[str]:
    """The cells of a row that `csv` has accepted, which does not say which of them were quoted."""
    return re.findall(rf'( *"(?:[^"]|"")*+"|[^{delimiter}]*)[{delimiter}]', row.removesuffix("\n") + delimiter)


def _may_be_unquoted(row: str, header: _Header) -> bool:
    """Whether it begins and ends with a whole row, if its quotes are text."""
    lines = row.removesuffix("\n").split("\n")
    ends = (line.split(header.delimiter) for line in (lines[0], lines[-1]))
    return all(len(cells) >= header.width and not any(cells[header.width :]) for cells in ends)


def _header(file: TextIO, fields: Fields, longest: int) -> _Header:
    """The first row that names an example's fields. Titles may precede it."""
    above = list[str]()
    for number in range(1, _ROWS_ABOVE_HEADER + 1):
        line, headers = file.readline(longest), []
        for delimiter in _DELIMITERS:
            headers.append((_columns(next(csv.reader([line], delimiter=delimiter), []), fields), delimiter))
        if known := [(header, delimiter) for header, delimiter in headers if _has_a_shape(header, fields)]:
            header, delimiter = max(known, key=lambda each: len(each[0]))
            if twice := [name for name in header if name and header.count(name) > 1]:
                raise OSError(f'two columns are named "{twice[0]}": rename one')
            return _Header(header, delimiter, number, line, above)
        above.append(line)
    if fields.sources:
        raise OSError(f"no row names the columns of an example, with {', '.join(sorted(fields.sources))}")
    raise OSError(
        f"no row names the columns of an example: head them {SHAPES}; or name yours with --field, as in prompt=note"
    )


def _columns(cells: list[str], fields: Fields) -> list[str]:
    """A column's name is matched whatever its capitals."""
    spellings = {name.casefold(): name for name in fields.sources}
    names = (cell.strip().strip('"\ufeff').strip().casefold() for cell in cells)
    return [spellings.get(name, name) for name in names]


def _has_a_shape(header: list[str], fields: Fields) -> bool:
    record = fields.apply(dict.fromkeys(header, "x"))
    if not isinstance(record, dict):
        return False
    couples = ({one: "x", other: "x"} for one in record for other in record)
    return bool(record.keys() & {*_JSON_COLUMNS[:2], "chosen"}) or (len(record) < 100 and any(map(known_as, couples)))


def _record(header: _Header, cells: list[str], written: list[str], fields: Fields) -> dict[str, Any] | str:
    if len(cells) < header.width or any(cells[header.width :]):
        return "it does not have one cell for each column (quote a cell that has the delimiter in it)"
    if any(map(_INDENTED.match, written)) and not header.is_padded:
        return Indented(_named(header, [cell.strip() for cell in cells], fields))
    record, stripped = _named(header, cells, fields), [cell.strip() for cell in cells]
    return record if stripped == cells else Reread(record, before=_named(header, stripped, fields))


def _named(header: _Header, cells: list[str], fields: Fields) -> dict[str, Any]:
    record: dict[str, Any] = {name: cell for name, cell in zip(header.names, cells, strict=False) if name}
    for number, (name, cell) in enumerate(zip(header.names, cells, strict=False), 1):
        if cell and not name and number > 1:  # a first column with no name is pandas' index
            record[f"column_{number}"] = cell
    for name in record.keys() & {*_JSON_COLUMNS, *map(fields.source_of, _JSON_COLUMNS)}:
        with suppress(ValueError, RecursionError):
            record[name] = json.loads(record[name] or "null")
    return record
