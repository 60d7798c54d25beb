"""Where a device's examples come from: files of JSON, or any iterable."""

import hashlib
import logging
import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from fnmatch import fnmatch
from pathlib import Path

from fleettune.device.examples.files import NO_FIELDS, ROTATED, Numbered, is_other_format, is_table, read_file
from fleettune.model.fields import Fields
from fleettune.wire.identity import DEVICES_CA_FILE

log = logging.getLogger(__name__)

MAX_FOLDER_NAMES = 8
"""A folder is listed under each of its names, since a task's pattern may match any. Links can give it very many."""
_JSON_FILE = re.compile(rf"(.*\.(?:jsonl?|ndjson)){ROTATED}(\.gz)?", re.IGNORECASE)


@dataclass(frozen=True, slots=True)
class File:
    """A file as it was listed. It is small, since a folder may have very many."""

    folder: Path
    name: str
    inode: int | None = None
    """None if it could not be looked at. Reading it will say what is wrong."""
    size: int = 0
    written_at: int = 0

    @classmethod
    def listed(cls, folder: Path, name: str) -> "File":
        try:
            status = (folder / name).stat()
        except OSError:
            return cls(folder, name)
        return cls(folder, name, inode=status.st_ino, size=status.st_size, written_at=status.st_mtime_ns)

    @property
    def path(self) -> Path:
        return self.folder / self.name

    def __call__(self) -> Iterable[object]:
        return (record for _, record in self.records())

    def records(self) -> Numbered:
        if is_table(self.path):
            raise OSError("a table in a data folder is not followed, so give it to `fleettune add`")
        return read_file(self.path)

    def has_moved(self) -> bool:
        """Whether its lines may have gone to another name. A rotation leaves no file, or another, or a shorter one."""
        if self.inode is None:
            return not os.path.lexists(self.path)
        now = File.listed(self.folder, self.name)
        return now.inode != self.inode or now.size < self.size


@dataclass(frozen=True, slots=True)
class Source:
    name: str
    """Its path in the data folder."""
    read: Callable[[], Iterable[object]]
    """Yields the records, oldest first, or raises `OSError`. It is called more than once."""
    task: str = ""
    """The operator's name for the task of its examples, if the application knows it."""
    links: tuple[str, ...] = ()
    """Other names of the same file."""
    fields: Fields = NO_FIELDS

    @property
    def file(self) -> File | None:
        return self.read if isinstance(self.read, File) else None

    def records(self) -> Numbered:
        """As they are written, each with its line's number."""
        return self.file.records() if self.file else enumerate(self.read(), 1)

    def has_moved(self) -> bool:
        return bool(self.file and self.file.has_moved())

    def checksum(self) -> bytes | None:
        """Of its bytes, if it has any. While that stays the same, it need not be parsed again."""
        return checksum_of(self.file.path) if self.file else None


def jsonl_source(path: Path) -> Source:
    return Source(path.name, File.listed(path.parent, path.name))


def folder_sources(folder: Path, fields: Fields = NO_FIELDS) -> list[Source]:
    """A folder's data files at any depth, the oldest first, each once. Reading those of other formats fails."""
    files = [File.listed(folder, str(path.relative_to(folder))) for path in files_in(folder) if is_data_file(path)]
    files.sort(key=lambda file: (file.written_at, os.path.islink(file.path), file.name))  # noqa: PTH114
    if not files:
        log.warning("%s has no .jsonl or .json file to train on.", folder)
    sources = dict[object, Source]()
    for file in files:
        identity = _identity(file.path)
        if first := sources.get(identity):
            sources[identity] = replace(first, links=(*first.links, file.name))
        else:
            sources[identity] = Source(file.name, file, fields=fields)
    return list(sources.values())


def with_tasks(sources: Iterable[Source], tasks: Mapping[str, str]) -> list[Source]:
    return [replace(source, task=task_of(tasks, source.name, *source.links)) for source in sources]


def task_of(tasks: Mapping[str, str], *paths: str) -> str:
    """`tasks` maps patterns such as chat-*.jsonl to names. The first that matches a file's path or its name counts.

    A file also goes by the name that it had before it was rotated. The pattern * has the files that no other matches.
    """
    rules = sorted(tasks.items(), key=lambda rule: rule[0] == "*")
    paths += tuple(map(unrotated, paths))
    names = [*paths, *(Path(path).name for path in paths)]
    return next((task for pattern, task in rules if any(fnmatch(name, pattern) for name in names)), "")


def unrotated(path: str) -> str:
    """The path that a file had before logrotate renamed or compressed it, or else its own."""
    return match[1] if (match := _JSON_FILE.fullmatch(path)) else path


def files_in(folder: Path) -> Iterator[Path]:
    """All but hidden files and a device's own state. A folder that cannot be listed stands for its files."""
    unlisted, names_of = list[Path](), defaultdict[Path, list[Path]](list)
    walk = os.walk(folder, onerror=lambda error: unlisted.append(Path(error.filename)), followlinks=True)
    for root, folders, files in walk:
        here = Path(root)
        names = names_of[here.resolve()]
        is_loop = len(names) == MAX_FOLDER_NAMES or any(map(here.is_relative_to, names))
        if is_loop or os.access(here / "keys" / DEVICES_CA_FILE, os.F_OK):
            folders.clear()
            continue
        names.append(here)
        folders[:] = sorted(name for name in folders if not name.startswith(".") and name != "lost+found")
        yield from (here / name for name in sorted(files) if not name.startswith("."))
    yield from unlisted


def has_data_files(folder: Path | None) -> bool:
    return bool(folder and any(map(is_data_file, files_in(folder))))


def is_data_file(path: Path) -> bool:
    return bool(_JSON_FILE.fullmatch(path.name) or is_table(path) or is_other_format(path) or os.path.isdir(path))  # noqa: PTH112


def _identity(path: Path) -> object:
    """The same for all of a file's names. Some file systems give files no numbers."""
    with suppress(OSError):
        status = path.stat()
        return (status.st_dev, status.st_ino) if status.st_ino and status.st_nlink > 1 else str(path.resolve())
    return path


def checksum_of(path: Path) -> bytes | None:
    if not path.is_file():
        return None
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()
