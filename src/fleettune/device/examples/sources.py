"""Where a device's examples come from: files of JSON, or any iterable."""

import hashlib
import logging
import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from fnmatch import fnmatch
from functools import partial
from pathlib import Path

from fleettune.device.examples.files import NO_FIELDS, ROTATED, Numbered, is_other_format, is_table, read_file
from fleettune.model.fields import Fields
from fleettune.wire.identity import DEVICES_CA_FILE

log = logging.getLogger(__name__)

MAX_FOLDER_NAMES = 8
"""A folder is listed under each of its names, since a task's pattern may match any. Links can give it very many."""
_JSON_FILE = re.compile(rf"(.*\.(?:jsonl?|ndjson)){ROTATED}(\.gz)?", re.IGNORECASE)


@dataclass(frozen=True)
class Source:
    name: str
    """Its path in the data folder."""
    read: Callable[[], Iterable[object]]
    """Yields the records, oldest first, or raises `OSError`. It is called more than once."""
    task: str = ""
    """The operator's name for the task of its examples, if the application knows it."""
    links: tuple[str, ...] = ()
    """Other names of the same file."""
    has_moved: Callable[[], bool] = lambda: False
    """Whether its lines may have gone to another name since it was listed, as in a rotation."""
    read_numbered: Callable[[], Numbered] | None = None
    """As `read`, with each record's line, if those are not simply 1, 2, 3 and so on."""
    fields: Fields = NO_FIELDS
    checksum: Callable[[], bytes | None] = lambda: None
    """Of its bytes, if it has any. While that stays the same, it need not be parsed again."""
    written_at: int = 0

    def records(self) -> Numbered:
        """As they are written, each with its line's number."""
        return self.read_numbered() if self.read_numbered else enumerate(self.read(), 1)

    def numbered(self) -> Numbered:
        """The same in our names."""
        return ((number, self.fields.apply(record)) for number, record in self.records())


def jsonl_source(path: Path, name: str = "", fields: Fields = NO_FIELDS) -> Source:
    numbered = partial(_read, path)
    return Source(
        name or path.name,
        lambda: (record for _, record in numbered()),
        has_moved=_watch(path),
        read_numbered=numbered,
        fields=fields,
        checksum=partial(_checksum, path),
        written_at=written_at(path),
    )


def folder_sources(folder: Path, fields: Fields = NO_FIELDS) -> list[Source]:
    """A folder's data files at any depth, the oldest first, each once. Reading those of other formats fails."""
    paths = filter(is_data_file, files_in(folder))
    paths_of = defaultdict[object, list[Path]](list)
    for path in sorted(paths, key=lambda path: (written_at(path), os.path.islink(path), path)):  # noqa: PTH114
        paths_of[_identity(path)].append(path)
    if not paths_of:
        log.warning("%s has no .jsonl or .json file to train on.", folder)
    names = ([str(path.relative_to(folder)) for path in paths] for paths in paths_of.values())
    return [replace(jsonl_source(folder / name, name, fields), links=tuple(links)) for name, *links in names]


def with_tasks(sources: Iterable[Source], tasks: Mapping[str, str]) -> list[Source]:
    """`tasks` maps patterns such as chat-*.jsonl to names. The first that matches a file's path or its name counts.

    A file also goes by the names of links to it, and by the name that it had before it was rotated.
    The pattern * has the files that no other matches, wherever it stands.
    """
    rules = sorted(tasks.items(), key=lambda rule: rule[0] == "*")

    def task_of(*paths: str) -> str:
        paths += tuple(map(unrotated, paths))
        names = [*paths, *(Path(path).name for path in paths)]
        return next((task for pattern, task in rules if any(fnmatch(name, pattern) for name in names)), "")

    return [replace(source, task=task_of(source.name, *source.links)) for source in sources]


def unrotated(path: str) -> str:
    """The path that a file had before logrotate renamed or compressed it, or else its own."""
    return match[1] if (match := _JSON_FILE.fullmatch(path)) else path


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
    return bool(_JSON_FILE.fullmatch(path.name) or is_table(path) or is_other_format(path) or os.path.isdir(path))  # noqa: PTH112


def written_at(path: Path) -> int:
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


def _checksum(path: Path) -> bytes | None:
    if not path.is_file():
        return None
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def _read(path: Path) -> Numbered:
    if is_table(path):
        raise OSError("a table in a data folder is not followed, so give it to `fleettune add`")
    return read_file(path)
