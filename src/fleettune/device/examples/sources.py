"""Where a device's examples come from: files of JSON, or any iterable."""

import gzip
import json
import logging
import os
import re
import stat
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from fnmatch import fnmatch
from io import BufferedIOBase
from pathlib import Path

from fleettune.model.shapes import Broken
from fleettune.wire.identity import DEVICES_CA_FILE

log = logging.getLogger(__name__)

MAX_LINE_BYTES = 1 << 20
MAX_DOCUMENT_BYTES = 8 << 20
"""A file that is one JSON array has to be parsed whole, which takes several times its size."""
MAX_FOLDER_NAMES = 8
"""A folder is listed under each of its names, since a task's pattern may match any. Links can give it very many."""
_ROTATED = r"([.-][\d_.-]+)?"
"""The endings that logrotate gives a name: day.jsonl.1, day.jsonl-20270105, day.jsonl.2.gz."""
_JSON_FILE = re.compile(rf"(.*\.(?:jsonl?|ndjson)){_ROTATED}(\.gz)?", re.IGNORECASE)
_OTHER_DATA_FILE = re.compile(rf".*\.(csv|tsv|parquet|arrow|xlsx|zip|tar|bz2|xz|zst){_ROTATED}(\.gz)?", re.IGNORECASE)


@dataclass(frozen=True)
class Source:
    name: str
    """A name for messages. Examples are known by their content, never by this."""
    read: Callable[[], Iterable[object]]
    """Yields the records, oldest first, or raises `OSError`. It is called more than once."""
    task: str = ""
    """The operator's name for the task of its examples, if the application knows it."""
    links: tuple[str, ...] = ()
    """Other names of the same file."""
    has_moved: Callable[[], bool] = lambda: False
    """Whether its lines may have gone to another name since it was listed, as in a rotation."""


def jsonl_source(path: Path, name: str = "") -> Source:
    return Source(name or path.name, lambda: _read(path), has_moved=_watch(path))


def folder_sources(folder: Path) -> list[Source]:
    """A folder's data files at any depth, the oldest first, each once. Reading those of other formats fails."""
    paths = filter(is_data_file, files_in(folder))
    paths_of = defaultdict[object, list[Path]](list)
    for path in sorted(paths, key=lambda path: (_written_at(path), os.path.islink(path), path)):  # noqa: PTH114
        paths_of[_identity(path)].append(path)
    if not paths_of:
        log.warning("%s has no .jsonl or .json file to train on.", folder)
    names = ([str(path.relative_to(folder)) for path in paths] for paths in paths_of.values())
    return [replace(jsonl_source(folder / name, name), links=tuple(links)) for name, *links in names]


def with_tasks(sources: Iterable[Source], tasks: Mapping[str, str]) -> list[Source]:
    """`tasks` maps patterns such as chat-*.jsonl to names. The first that matches a file's path or its name counts.

    A file also goes by the names of links to it, and by the name that it had before it was rotated.
    The pattern * has the files that no other matches, wherever it stands.
    """
    rules = sorted(tasks.items(), key=lambda rule: rule[0] == "*")

    def task_of(*paths: str) -> str:
        paths += tuple(match[1] for match in map(_JSON_FILE.fullmatch, paths) if match)
        names = [*paths, *(Path(path).name for path in paths)]
        return next((task for pattern, task in rules if any(fnmatch(name, pattern) for name in names)), "")

    return [replace(source, task=task_of(source.name, *source.links)) for source in sources]


def files_in(folder: Path) -> list[Path]:
    """All but hidden files and a device's own state. A folder that cannot be listed stands for its files."""
    found, names_of = list[Path](), defaultdict[Path, list[Path]](list)
    walk = os.walk(folder, onerror=lambda error: found.append(Path(error.filename)), followlinks=True)
    for root, folders, files in walk:
        here = Path(root)
        names = names_of[here.resolve()]
        is_loop = len(names) == MAX_FOLDER_NAMES or any(map(here.is_relative_to, names))
        if is_loop or os.access(here / "keys" / DEVICES_CA_FILE, os.F_OK):
            folders.clear()
            continue
        names.append(here)
        folders[:] = sorted(name for name in folders if not name.startswith(".") and name != "lost+found")
        found += [here / name for name in sorted(files) if not name.startswith(".")]
    return found


def is_data_file(path: Path) -> bool:
    return bool(_JSON_FILE.fullmatch(path.name) or _OTHER_DATA_FILE.fullmatch(path.name) or os.path.isdir(path))  # noqa: PTH112


def why_unreadable(name: str, error: OSError) -> str:
    return f"Cannot read {name} ({error.strerror or error})"


def _written_at(path: Path) -> int:
    with suppress(OSError):  # reading it will say what is wrong
        return path.stat().st_mtime_ns
    return 0


def _identity(path: Path) -> object:
    """The same for all of a file's names. Some file systems give files no numbers."""
    with suppress(OSError):
        status = path.stat()
        return (status.st_dev, status.st_ino) if status.st_ino and status.st_nlink > 1 else path.resolve()
    return path


def _watch(path: Path) -> Callable[[], bool]:
    """A rotation leaves no file under the name, or another, or a shorter one."""
    try:
        listed = path.stat()
    except OSError as error:
        has_gone = isinstance(error, FileNotFoundError) and not path.is_symlink()
        return lambda: has_gone

    def has_moved() -> bool:
        with suppress(OSError):
            now = path.stat()
            return now.st_ino != listed.st_ino or now.st_size < listed.st_size
        return True

    return has_moved


def _read(path: Path) -> Iterator[object]:
    """One record for each line, or for each item of a JSON array."""
    if _OTHER_DATA_FILE.fullmatch(path.name):
        raise OSError("devices read only JSON, so write it with one example on each line")
    if not stat.S_ISREG(path.stat().st_mode) and not path.is_dir():
        raise OSError("it is a pipe or a device, and not a file")
    with gzip.open(path) if path.suffix.lower() == ".gz" else path.open("rb") as file:
        try:
            records = _document(file)
            file.seek(0)
            yield from map(_object, _lines(file) if records is None else records)
        except (EOFError, zlib.error) as error:
            raise OSError(error) from None


def _document(file: BufferedIOBase) -> list[object] | None:
    """The records of a file that is one array of objects, or one object on several lines. None if it is JSON lines."""
    start = file.read(256).decode("utf-8-sig", errors="ignore")
    if not (opening := re.match(r"\s*(?:(\[)\s*[{\]]|\{\s*\n)", start)):
        return None
    file.seek(0)
    data = file.read(MAX_DOCUMENT_BYTES)
    with suppress(ValueError, RecursionError):
        return whole if isinstance(whole := json.loads(data), list) else [whole]
    if opening[1] and len(data) == MAX_DOCUMENT_BYTES:
        raise OSError(f"it is a JSON array of over {MAX_DOCUMENT_BYTES >> 20} MB, so write one example on each line")
    return None


def _lines(file: BufferedIOBase) -> Iterator[object]:
    while line := file.readline(MAX_LINE_BYTES):
        oversized = False
        while len(line) == MAX_LINE_BYTES and not line.endswith(b"\n"):
            line, oversized = file.readline(MAX_LINE_BYTES), True
        yield Broken(f"it is longer than {MAX_LINE_BYTES >> 20} MB", line) if oversized else _parse(line)


def _parse(line: bytes) -> object:
    if not line.strip():
        return Broken("it is blank")
    try:
        return json.loads(line.decode("utf-8-sig"))
    except UnicodeDecodeError:
        return Broken("it is not UTF-8", line)
    except (ValueError, RecursionError):
        return Broken("it is not valid JSON", line)


def _object(record: object) -> object:
    return record if isinstance(record, dict | Broken) else Broken("it is not a JSON object", spelt(record))


def spelt(record: object) -> bytes:
    """Tells one record that is no example from another."""
    try:
        return b"%d" % record.checksum if isinstance(record, Broken) else ascii(record).encode()
    except (RecursionError, ValueError):
        return b""
