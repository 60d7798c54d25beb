"""A device's copies of released adapters: fetched in pieces, checked by hash, and never older than one it has had.

In the state folder, `adapters/<cluster>` links to each cluster's latest, and `adapter` to that of the cluster which the
device is in. A link changes in one step, so a reader never sees half of an adapter.
"""

import fcntl
import hashlib
import json
import os
import shutil
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from fleettune.device.disk import Disk
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, packed_size, unpack
from fleettune.model.arrays import Adapter, Factors
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Refused

FACTS_FILE = "release.json"


class Released(NamedTuple):
    folder: Path
    """The adapter's folder, as PEFT loads it."""
    cluster: str
    """Its name, if the operator has given it one."""
    version: int


def fetch_adapter(state: Path | str, base: str | None = None, task: str = "") -> Released:
    """Fetches the released adapter for the device whose state folder this is, even while it trains.

    It waits for a coordinator as long as it takes.

    `base` is where the application has the whole base model, for `AutoPeftModelForCausalLM` to find. `task` names a
    cluster other than the one that the device is in. This is the application's own request, so no cap applies.
    """
    state = Path(state)
    if not (state / "model" / "config.json").exists():
        raise UserError(f"No device has trained with {state} as its state folder: run `fleettune device` first.")
    credentials = Credentials.load(state / "keys")
    link = GrpcLink(credentials)
    try:
        disk = Disk(state)
        servers = Servers(link, (state / "coordinators").read_text().split(), credentials.name)
        adapters = Adapters(servers, ModelConfig.load(state / "model"), state, Limits())
        with disk.erasing_if_revoked():
            released = adapters.update(task, lambda offer: disk.record_fetch(disk.notes.spending[0], offer))
        if base:
            settings = released.folder / "adapter_config.json"
            changed = json.loads(settings.read_bytes()) | {"base_model_name_or_path": base}
            replace_file(settings, json.dumps(changed, indent=2).encode())
        return released
    except OSError as error:
        raise UserError(
            f"Cannot use {error.filename or state} ({error.strerror}): make room or allow access."
        ) from None
    except Refused as refusal:
        raise UserError(f"The cluster refused {credentials.name}: {refusal.why}.") from None
    finally:
        link.hang_up()


class Adapters:
    """The adapters in one state folder. Another process may be using it too."""

    def __init__(self, servers: Servers, config: ModelConfig, state: Path, limits: Limits) -> None:
        self._servers, self._config, self._limits = servers, config, limits
        self._link, self._copies = state / "adapter", state / "adapters"
        self._copies.mkdir(exist_ok=True)

    def version_of(self, cluster: str) -> int:
        return have.version if (have := _read(self._copies / cluster)) else 0

    def update(self, task: str, on_offer: Callable[[pb.AdapterReply], None]) -> Released:
        """Fetches the release of `task`, or of the device's cluster. Raises `Refused` if the cap does not allow it."""
        while True:
            offer = self._servers.adapter(pb.AdapterRequest(cluster=task))
            if not offer.cluster:
                raise UserError(
                    f"There is no task {task!r}: see `fleettune status`."
                    if task
                    else "This device is in no cluster yet: let it train for a night first."
                )
            have = _read(self._copies / offer.cluster)
            if not offer.version or (have and offer.version < have.version):
                break
            if (have and have[1:] == (offer.label or offer.cluster, offer.version)) or self._install(offer, on_offer):
                break
        if have := _read(self._copies / offer.cluster):
            if task:
                return have
            self.prefer(offer.cluster)
        if not task and (have := _read(self._link)):
            return have
        raise UserError(f"No version of {offer.cluster} has been released for this device: try after the next round.")

    def prefer(self, cluster: str) -> None:
        """Points `adapter` at this cluster's, if there is one."""
        target = Path(self._copies.name, cluster)
        if self.version_of(cluster) and not (self._link.is_symlink() and self._link.readlink() == target):
            with self._alone():
                _point(self._link, target)

    def keep_only(self, clusters: Collection[str]) -> None:
        """Deletes other clusters' adapters, except the one that `adapter` points at."""
        kept = {*clusters, "lock", self._link.readlink().name if self._link.is_symlink() else ""}
        with self._alone():
            for path in self._copies.iterdir():
                if path.name.partition(".")[0] not in kept:
                    _remove(path)

    def _install(self, offer: pb.AdapterReply, on_offer: Callable[[pb.AdapterReply], None]) -> bool:
        """False if another version is released meanwhile. Weights that it has under another number are not fetched."""
        link, folder = self._copies / offer.cluster, self._copies / f"{offer.cluster}.{offer.sha256.hex()[:16]}"
        draft, layers = folder.with_name(f"{folder.name}.draft"), range(self._config.layers)
        if not _read(folder):
            so_far = draft.stat().st_size if draft.exists() else 0
            self._limits.require(packed_size(self._config, layers, offer.rank, VERSION_CODEC) - so_far)
        on_offer(offer)
        while not _read(folder) and (reply := self._fetch_piece(offer, draft)):
            if reply.sha256 != offer.sha256:
                return False
        with self._alone():
            if not _read(folder):
                self._convert(offer, draft, folder)
            if offer.version >= self.version_of(offer.cluster):
                facts = {"cluster": offer.label or offer.cluster, "version": offer.version}
                replace_file(folder / FACTS_FILE, json.dumps(facts).encode())
                if (before := link.resolve()) != folder.resolve():
                    _point(link, Path(folder.name))
                    for path in self._copies.glob(f"{offer.cluster}.*"):
                        if path.name not in (folder.name, before.name):  # an application may be reading the one before
                            _remove(path)
        return True

    def _fetch_piece(self, offer: pb.AdapterReply, draft: Path) -> pb.AdapterReply | None:
        """Goes on from where any earlier try stopped. None once the draft is whole."""
        size = packed_size(self._config, range(self._config.layers), offer.rank, VERSION_CODEC)
        if (offset := draft.stat().st_size if draft.exists() else 0) >= size:
            return None
        reply = self._servers.adapter(pb.AdapterRequest(cluster=offer.cluster, sha256=offer.sha256, offset=offset))
        if reply.sha256 == offer.sha256 and not reply.data:
            raise UserError(f"Version {offer.version} is not for the model that this device has.")
        with self._alone(), draft.open("ab") as file:
            if file.tell() == offset:
                file.write(reply.data)
        return reply

    def _convert(self, offer: pb.AdapterReply, draft: Path, folder: Path) -> None:
        """A layer at a time, so that memory never holds the whole adapter in 32 bits."""
        with draft.open("rb") as file:
            if hashlib.file_digest(file, "sha256").digest() != offer.sha256:
                draft.unlink()
                raise UserError(f"Version {offer.version} did not arrive as it was released: try again.")
            file.seek(0)
            size, adapter = packed_size(self._config, range(1), offer.rank, VERSION_CODEC), Adapter()
            for layer in range(self._config.layers):
                part = unpack(file.read(size), self._config, range(layer, layer + 1), offer.rank, VERSION_CODEC)
                adapter |= {key: Factors(a.astype("float16"), b.astype("float16")) for key, (a, b) in part.items()}
        export_peft(adapter, self._config, folder, dtype="float16")
        for path in folder.iterdir():
            with path.open("rb") as file:
                os.fsync(file.fileno())
        draft.unlink()

    @contextmanager
    def _alone(self) -> Iterator[None]:
        """A lock on the folder. It is never held over a call, which may wait while the device is told "not now"."""
        with (self._copies / "lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield


def _read(folder: Path) -> Released | None:
    try:
        return Released(folder, **json.loads((folder / FACTS_FILE).read_bytes()))
    except (FileNotFoundError, ValueError, TypeError):
        return None


def _point(link: Path, target: Path) -> None:
    (draft := link.with_name(f"{link.name}.link")).unlink(missing_ok=True)
    draft.symlink_to(target)
    if link.is_dir() and not link.is_symlink():  # the state folder was copied by a tool that follows links
        shutil.rmtree(link)
    draft.replace(link)


def _remove(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink()
