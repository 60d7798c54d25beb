"""The device's own part of the base model: fetched from the coordinators as it is needed, and checked by hash."""

import hashlib
import json
import logging
import os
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


class Download:
    def __init__(self, servers: Servers, folder: Path) -> None:
        self._servers = servers
        self._folder = folder
        self.layers = 0
        """How many it holds, from the first up."""

    def complete(self, layers: int, model: str = "") -> BaseModel:
        """Checks every part that is here, and fetches whatever is missing or damaged, up to that many layers."""
        catalogue = self._servers.catalogue()
        if model and identity(catalogue.hashes) != model:
            raise TryAgain("two coordinators have different base models")
        self._folder.mkdir(parents=True, exist_ok=True)
        replace_file(self._folder / SETTINGS_FILE, json.dumps(dict(catalogue.chat)).encode())
        sound = []
        for index, expected in enumerate(catalogue.hashes):
            if (path := self._folder / part_name(index)).exists() and sha256_of(path) != expected:
                log.warning("%s is damaged, and will be downloaded again.", path)
                path.unlink()
            if not path.exists() and index < len(COMMON_PARTS) + layers:
                self._fetch(index, catalogue.sizes[index], expected)
            sound.append(path.exists())
        self.layers = [*sound, False].index(False) - len(COMMON_PARTS)
        return BaseModel(self._folder)

    def _fetch(self, index: int, size: int, expected: bytes) -> None:
        """Goes on from where any earlier try stopped."""
        draft = self._folder / f"{part_name(index)}.draft"
        log.info("Downloading %s (%.1f MB).", part_name(index), size / 1e6)
        try:
            with draft.open("ab") as file:
                while (offset := file.tell()) < size:
                    require_room(self._folder, size - offset)
                    if not file.write(self._servers.fetch(pb.FetchRequest(part=index, offset=offset)).data):
                        raise TryAgain(f"a coordinator's copy of {part_name(index)} is cut short")
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            draft.unlink(missing_ok=True)  # or it would keep the last of a quota from the application
            raise
        if sha256_of(draft) != expected:
            draft.unlink()
            raise TryAgain(f"{part_name(index)} did not arrive as the catalogue describes it")
        draft.replace(self._folder / part_name(index))


def remove_parts(folder: Path) -> None:
    """Leaves whatever else has been put in the folder."""
    for pattern in (*COMMON_PARTS, SETTINGS_FILE, "layer-[0-9]*.safetensors"):
        for path in [*folder.glob(pattern), *folder.glob(f"{pattern}.draft")]:
            path.unlink()


def sha256_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()
