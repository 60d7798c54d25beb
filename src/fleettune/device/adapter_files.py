"""The files of one adapter on a device, and whether they are still as they were written."""

import errno
import json
import shutil
import zlib
from pathlib import Path
from typing import Any, NamedTuple

from fleettune.device.download import sha256_of
from fleettune.device.state_folder import require_room
from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from fleettune.model.export import base_settings, settings_for
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file, sync_folder_of

FACTS_FILE, SETTINGS_FILE, WEIGHTS_FILE = "release.json", "adapter_config.json", "adapter_model.safetensors"
GGUF_FILE, _GGUF_HASH_FILE = "adapter.gguf", "adapter.gguf.sha256"


class Facts(NamedTuple):
    cluster: str
    """Its name, if the operator has given it one."""
    version: int
    model: str
    sha256: str
    era: int
    """The latest in which these weights are known to have been released."""
    file_sha256: str = ""
    """Of the weights as the device wrote them. `sha256` is of the download, which is not kept."""

    @classmethod
    def of(cls, offer: pb.AdapterReply, file_sha256: str) -> "Facts":
        name = offer.label or offer.cluster
        return cls(name, offer.version, offer.model, offer.sha256.hex(), offer.era, file_sha256)

    @classmethod
    def read(cls, folder: Path) -> "Facts | None":
        """Damaged facts are none, so the adapter is fetched again. Before release 0.3.0 they had no checksum."""
        try:
            fields = {**json.loads((folder / FACTS_FILE).read_bytes())}
            checksum = fields.pop("checksum", None)
            bytes.fromhex((facts := cls(**fields)).sha256)
        except (FileNotFoundError, NotADirectoryError, ValueError, TypeError):
            return None
        return facts if checksum in (None, facts.checksum) else None

    @property
    def checksum(self) -> int:
        return zlib.crc32(json.dumps(self).encode())

    def write(self, folder: Path) -> None:
        replace_file(folder / FACTS_FILE, json.dumps(self._asdict() | {"checksum": self.checksum}).encode())


def is_damaged(folder: Path) -> bool:
    return bool(damaged_file(folder))


def damaged_file(folder: Path) -> str:
    """The weights' name, or else the settings', or "". A folder that may not be read, or has no facts yet, has none."""
    name = WEIGHTS_FILE
    try:
        if not (facts := Facts.read(folder)):
            return ""
        if facts.file_sha256 not in ("", sha256_of(folder / name).hex()):
            return name
        right, name = settings_for(folder), SETTINGS_FILE
        return "" if _meaning(json.loads((folder / name).read_bytes())) == _meaning(right) else name
    except OSError as error:
        return name if error.errno in (errno.ENOENT, errno.EIO) else ""
    except (ValueError, TypeError, LookupError, UserError):
        return name


def _meaning(settings: dict[str, Any]) -> dict[str, Any]:
    """Without the base model's place, which is the application's to say. Release 0.1.0 wrote no patterns."""
    modules = {"target_modules": sorted(settings["target_modules"])}
    return {"rank_pattern": {}, "alpha_pattern": {}} | settings | base_settings(None) | modules


def write_settings(folder: Path, base: str | None) -> None:
    replace_file(folder / SETTINGS_FILE, json.dumps(settings_for(folder, base), indent=2).encode() + b"\n")


def has_sound_gguf(folder: Path) -> bool:
    """Whether the adapter is there as GGUF, and matches the hash beside it."""
    try:
        return (folder / _GGUF_HASH_FILE).read_bytes() == sha256_of(folder / GGUF_FILE).hex().encode()
    except OSError:
        return False


def write_gguf(folder: Path, model_folder: Path) -> None:
    from fleettune.model.gguf_export import export_gguf  # its library takes memory that other devices can use

    require_room(folder, (folder / WEIGHTS_FILE).stat().st_size, spare=0)
    export_gguf(folder, ModelConfig.load(model_folder), folder / GGUF_FILE)
    replace_file(folder / _GGUF_HASH_FILE, sha256_of(folder / GGUF_FILE).hex().encode())


def remove(path: Path) -> None:
    """For good. A folder's facts go first, since they say that its weights are whole."""
    if path.is_dir() and not path.is_symlink():
        remove(path / FACTS_FILE)
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)
    sync_folder_of(path)
