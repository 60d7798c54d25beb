"""Frozen matrices in the form that the int8 kernels read, made once for a machine and kept in its cache folder.

A file is named by the hash of the weights that it was made from, and ends in its own checksum. So it is never stale,
a damaged one is made again, and the whole folder may be deleted at any time.
"""

import hashlib
import logging
import mmap
import os
import struct
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.weights import Weight

log = logging.getLogger(__name__)

Pack = Callable[[], Iterator[Floats]]
"""Gives the rows, a few at a time."""

_FORMATS = {"avx2": 2}
"""By the build, whose name begins each form. The others' is 1."""
_TRAILER = struct.Struct("<II")  # the length of a row, and the checksum of all before this


class Packed(NamedTuple):
    words: Floats
    file: mmap.mmap | None = None

    def release(self) -> None:
        """Leaves it to the page cache, from which the next use maps it again."""
        if self.file:
            self.file.madvise(mmap.MADV_DONTNEED)


def folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fleettune" / "packed"


def in_memory(pack: Pack) -> Packed:
    pieces = list(pack())
    pages = mmap.mmap(-1, sum(piece.nbytes for piece in pieces), mmap.MAP_PRIVATE)  # unlike numpy's, these are aligned
    return Packed(np.concatenate(pieces, out=np.frombuffer(pages, np.float32).reshape(-1, pieces[0].shape[1])))


def in_file(weight: Weight, form: str, pack: Pack) -> Packed:
    digest = hashlib.sha256(f"{_FORMATS.get(form.partition('_')[0], 1)} {weight.dtype} {weight.shape}".encode())
    for piece in np.array_split(weight.map(), max(1, weight.size >> 24)):
        digest.update(piece.data)
    try:
        path = folder() / f"{digest.hexdigest()[:32]}.{form}"
        return _read(path) or _write(path, pack)
    except (OSError, RuntimeError) as error:  # the second, if there is no home folder
        log.warning("Keeping a packed matrix in this process's own memory (%s). Set XDG_CACHE_HOME to share it.", error)
        return in_memory(pack)


def _read(path: Path) -> Packed | None:
    try:
        with path.open("rb") as file:
            pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        columns, checksum = _TRAILER.unpack(pages[-_TRAILER.size :])
        words = np.frombuffer(memoryview(pages)[: -_TRAILER.size], np.float32).reshape(-1, columns)
    except (FileNotFoundError, ValueError, struct.error):
        return None
    return Packed(words, pages) if zlib.crc32(words.data, columns) == checksum else None


def _write(path: Path, pack: Pack) -> Packed:
    """Waits for no other process, since that one may be paused. If two pack at once, both end on the first's file."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, suffix=".draft") as draft:
        checksum = None
        for words in pack():
            checksum = zlib.crc32(words.data, words.shape[1] if checksum is None else checksum)
            draft.write(words.data)
        draft.write(_TRAILER.pack(words.shape[1], checksum))
        draft.flush()
        if not _read(path):
            path.unlink(missing_ok=True)
            with suppress(FileExistsError):
                os.link(draft.name, path)
        if not (made := _read(path) or _read(Path(draft.name))):
            raise OSError(f"{draft.name} does not read back")
        return made
