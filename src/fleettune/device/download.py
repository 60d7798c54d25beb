"""The device's own part of the base model: fetched from the coordinators as it is needed, and checked by hash."""

import fcntl
import hashlib
import json
import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count, takewhile
from pathlib import Path

from fleettune.device.servers import Servers
from fleettune.device.state_folder import require_room
from fleettune.model.base import BaseModel
from fleettune.model.parts import COMMON_PARTS, identity, part_name
from fleettune.model.tokenizer_settings import SETTINGS_FILE
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file
from fleettune.wire.refusals import TryAgain

log = logging.getLogger(__name__)

_HASHES_FILE = "fleettune-hashes.json"


class Download:
    def __init__(self, servers: Servers, folder: Path) -> None:
        self._servers = servers
        self._folder = folder
        self.layers = 0
        """How many it holds, from the first up."""

    def complete(self, layers: int, model: str = "") -> BaseModel:
        """Checks every part that is here, and fetches whatever is missing or damaged, up to that many layers.

        It also fetches those up to the model's least cut, which a device needs to measure its losses.
        """
        catalogue = self._servers.catalogue()
        if model and identity(catalogue.hashes) != model:
            raise TryAgain("two coordinators have different base models")
        self._folder.mkdir(parents=True, exist_ok=True)
        settings = json.dumps(dict(catalogue.chat), sort_keys=True).encode()
        hashes = {SETTINGS_FILE: hashlib.sha256(settings).hexdigest()}
        hashes |= {part_name(index): each.hex() for index, each in enumerate(catalogue.hashes)}
        with alone_in(self._folder):
            replace_file(self._folder / SETTINGS_FILE, settings)
            replace_file(self._folder / _HASHES_FILE, json.dumps(hashes).encode())
        sound = []
        for index, expected in enumerate(catalogue.hashes):
            with alone_in(self._folder):
                if (path := self._folder / part_name(index)).exists() and sha256_of(path) != expected:
                    log.warning("%s is damaged, and will be downloaded again.", path)
                    path.unlink()
            if not path.exists() and index < len(COMMON_PARTS) + layers:
                self._fetch(index, catalogue.sizes[index], expected)
            sound.append(path.exists())
        self.layers = [*sound, False].index(False) - len(COMMON_PARTS)
        base = BaseModel(self._folder)
        return base if layers >= base.config.least_cut else self.complete(base.config.least_cut, model)

    def _fetch(self, index: int, size: int, expected: bytes) -> None:
        """Goes on from where any earlier try, or another process, has got to."""
        path, draft = self._folder / part_name(index), self._folder / f"{part_name(index)}.draft"
        log.info("Downloading %s (%.1f MB).", path.name, size / 1e6)
        offset, piece = 0, b""
        while True:
            with alone_in(self._folder):
                if path.exists():
                    return
                if (offset := append_piece(draft, offset, piece, size)) >= size:
                    if sha256_of(draft) != expected:
                        draft.unlink()
                        raise TryAgain(f"{path.name} did not arrive as the catalogue describes it")
                    draft.replace(path)
                    return
            if not (piece := self._servers.fetch(pb.FetchRequest(part=index, offset=offset)).data):
                raise TryAgain(f"a coordinator's copy of {path.name} is cut short")


@contextmanager
def alone_in(folder: Path) -> Iterator[None]:
    """Keeps other processes out. It is never held over a call, which may wait while the device is told "not now"."""
    with (folder / "fleettune.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def append_piece(draft: Path, offset: int, piece: bytes, size: int) -> int:
    """Adds the piece if it is the next, and returns the draft's length."""
    try:
        with draft.open("ab") as file:
            if file.tell() == offset:
                file.write(piece)
                file.flush()
            if file.tell() < size:
                require_room(draft.parent, size - file.tell())
            else:
                os.fsync(file.fileno())
            return file.tell()
    except OSError:
        draft.unlink(missing_ok=True)  # or it would keep the last of a quota from the application
        raise


def has_damage(folder: Path, only: str = "") -> bool:
    """Whether any file that is here or is always needed, or that one, is unsound. Release 0.2.0 kept no hashes."""
    if not (folder / _HASHES_FILE).exists():
        return False
    try:
        hashes = {**json.loads((folder / _HASHES_FILE).read_bytes())}
        here = (name for name in hashes if (folder / name).exists())
        names = {only} if only else {SETTINGS_FILE, *COMMON_PARTS, part_name(len(COMMON_PARTS)), *here}
        return any(sha256_of(folder / name).hex() != hashes.get(name) for name in names)
    except (FileNotFoundError, ValueError, TypeError):
        return True


def is_whole(folder: Path, model: str) -> bool:
    """Whether all of that model is here, and sound. It parses none of the model's files."""
    parts = takewhile(Path.exists, (folder / part_name(index) for index in count()))
    return identity(map(sha256_of, parts)) == model and not has_damage(folder, only=SETTINGS_FILE)


def remove_parts(folder: Path) -> None:
    """Leaves whatever else has been put in the folder."""
    for pattern in (*COMMON_PARTS, _HASHES_FILE, SETTINGS_FILE, "layer-[0-9]*.safetensors", "base.gguf", "base.*.gguf"):
        for path in [*folder.glob(pattern), *folder.glob(f"{pattern}.draft")]:
            path.unlink()


def sha256_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()
