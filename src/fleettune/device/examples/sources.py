"""Where a device's examples come from: files of JSON lines, or any iterable."""

import gzip
import json
import logging
import re
import zlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

log = logging.getLogger(__name__)

MAX_LINE_BYTES = 1 << 20
_FILE_NAME = re.compile(r".*\.jsonl([.-][\d_.-]+)?(\.gz)?")
"""Also as logrotate leaves it: day.jsonl.1, day.jsonl-20270105, day.jsonl.2.gz."""


@dataclass(frozen=True)
class Source:
    name: str
    """For messages. Examples are known by their content, never by this."""
    read: Callable[[], Iterable[object]]
    """Yields the records, oldest first. It is called more than once."""


def jsonl_source(path: Path) -> Source:
    return Source(path.name, lambda: _read_jsonl(path))


def folder_sources(folder: Path) -> list[Source]:
    """The file that was written longest ago comes first."""
    found = []
    for path in folder.iterdir():
        try:
            if _FILE_NAME.fullmatch(path.name):
                found.append((path.stat().st_mtime_ns, path))
        except OSError as error:
            warn_unreadable(path.name, error)
    if not found:
        log.warning("%s has no .jsonl file to train on.", folder)
    return [jsonl_source(path) for _, path in sorted(found)]


def warn_unreadable(name: str, error: OSError) -> None:
    log.warning("Cannot read %s (%s): mend that, and it is trained in a later round.", name, error.strerror or error)


def _read_jsonl(path: Path) -> Iterator[object]:
    """None for a line that is not a JSON object."""
    with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
        try:
            while line := file.readline(MAX_LINE_BYTES):
                oversized = False
                while len(line) == MAX_LINE_BYTES and not line.endswith(b"\n"):
                    line, oversized = file.readline(MAX_LINE_BYTES), True
                yield None if oversized else _parse(line)
        except (EOFError, zlib.error) as error:
            raise OSError(error) from None


def _parse(line: bytes) -> object:
    try:
        record = json.loads(line)
    except (ValueError, RecursionError):
        return None
    return record if isinstance(record, dict) else None
