"""Fetches released adapters: in pieces, checked by hash, and never older than one that the device has had."""

import json
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fleettune.device.adapter_folder import SETTINGS_FILE, AdapterFolder, Facts, remove
from fleettune.device.disk import Disk
from fleettune.device.download import sha256_of
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.device.state_folder import give_to_the_device, require_room
from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, packed_size, unpack
from fleettune.model.arrays import Adapter, Factors
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Refused


class Released(NamedTuple):
    folder: Path
    """The adapter's folder, as PEFT loads it."""
    cluster: str
    """Its name, if the operator has given it one."""
    version: int


def fetch_adapter(state: Path | str, base: str | None = None, task: str = "") -> Released:
    """Fetches the released adapter for the device whose state folder this is, even while it trains.

    It waits for a coordinator as long as it takes.

    `base` is where the application has the whole base model, for `AutoPeftModelForCausalLM` to find. Later downloads
    name it too. `task` names a cluster other than the one that the device is in. This is the application's own
    request, so the cap never refuses it, but it leaves the device that much less.
    """
    state = Path(state)
    if not (state / "model" / "config.json").exists():
        raise UserError(f"No device has trained with {state} as its state folder: run `fleettune device` first.")
    credentials = Credentials.load(state / "keys")
    limits, folder = Limits(), AdapterFolder(state)
    link = GrpcLink(credentials, limits.traffic)
    try:
        disk = Disk(state)
        servers = Servers(link, (state / "coordinators").read_text().split(), credentials.name)
        adapters = Adapters(servers, ModelConfig.load(state / "model"), state, limits, disk.notes.model)
        night = disk.notes.spending[0]
        try:
            with disk.erasing_if_revoked():
                released = adapters.update(task, lambda offer: disk.record_fetch(night, offer))
        finally:
            with suppress(OSError):  # an application that may only read the folder is still told what is there
                folder.count_fetch(night, limits.spending[1])
        if base:
            with folder.alone():
                folder.note_base(released.folder, base)
                _name_base(released.folder, base)
        return released
    except OSError as error:
        raise UserError(
            f"Cannot use {error.filename or state} ({error.strerror}): make room or allow access."
        ) from None
    except Refused as refusal:
        raise UserError(f"The cluster refused {credentials.name}: {refusal.why}.") from None
    finally:
        link.hang_up()
        give_to_the_device(state, "adapters", "history.jsonl")


class Adapters:
    def __init__(self, servers: Servers, config: ModelConfig, state: Path, limits: Limits, model: str = "") -> None:
        """`model` is the identity of the model that `config` describes."""
        self._servers, self._config, self._limits, self._model = servers, config, limits, model
        self._folder = AdapterFolder(state)

    def update(self, task: str, on_offer: Callable[[pb.AdapterReply], None]) -> Released:
        """Fetches the release of `task`, or of the device's cluster. Raises `Refused` if the cap does not allow it."""
        self._folder.drop_damaged()
        while True:
            offer = self._offer(task)
            have = Facts.read(link := self._folder.link_of(offer.cluster))
            if offer.is_base or not offer.version or (have and offer.version < have.version):
                break
            if (have and have == Facts.of(offer, have.file_sha256)) or self._install(offer, on_offer):
                break
        if offer.is_base and (not have or offer.version > have.version):
            if offer.version:
                on_offer(offer)
            self._install_base(offer, is_own=not task)
        if not task:
            self._folder.prefer(offer.cluster)
            link = self._folder.in_use
        if have := Facts.read(link):
            return Released(link, have.cluster, have.version)
        raise UserError(f"No version of {offer.cluster} has been released for this device: try after the next round.")

    def download_size(self, cluster: str) -> int:
        """Nothing if its release has no weights, or ones that the device has."""
        offer = self._servers.adapter(pb.AdapterRequest(cluster=cluster))
        has_weights = offer.cluster == cluster and offer.version and not offer.is_base
        return self._size(offer) if has_weights and not Facts.read(self._folder.place_for(offer)) else 0

    def is_rolled_back(self, cluster: str) -> bool:
        """Whether its release has other weights than those in use, and those are withdrawn or it needs no download."""
        if not (have := Facts.read(self._folder.link_of(cluster))):
            return False
        offer = self._servers.adapter(pb.AdapterRequest(cluster=cluster, kept_sha256=bytes.fromhex(have.sha256)))
        if offer.cluster != cluster or not offer.version or have.sha256 == offer.sha256.hex():
            return False
        return offer.is_kept_withdrawn or offer.is_base or bool(Facts.read(self._folder.place_for(offer)))

    def _offer(self, task: str) -> pb.AdapterReply:
        offer = self._servers.adapter(pb.AdapterRequest(cluster=task))
        self._folder.drop_undone(self._servers, offer.era)
        if self._model not in ("", offer.model):
            raise UserError("The deployment has another base model now: let the device run until it has that one.")
        if not offer.cluster:
            raise UserError(
                f"There is no task {task!r}: see `fleettune status`."
                if task
                else "This device is in no cluster yet: let it train for a night first."
            )
        return offer

    def _install(self, offer: pb.AdapterReply, on_offer: Callable[[pb.AdapterReply], None]) -> bool:
        """False if the offer is replaced or withheld meanwhile, or its draft is lost. Weights that it has are kept."""
        folder = self._folder.place_for(offer)
        draft = folder.with_name(f"{folder.name}.draft")
        is_resumed = draft.exists()
        try:
            if not Facts.read(folder):
                with self._folder.alone():
                    self._folder.make_way_for(offer)
                self._limits.require(self._bytes_to_come(offer, draft))
            on_offer(offer)
            while not Facts.read(folder) and (reply := self._fetch_piece(offer, draft)):
                if not reply.data:
                    return False
            with self._folder.alone():
                if not Facts.read(folder):
                    if self._bytes_to_come(offer, draft):  # another process has made way for another release
                        return False
                    if sha256_of(draft) != offer.sha256:
                        remove(draft)
                        if is_resumed:  # a power cut leaves zeros in place of what had not reached the disk
                            return False
                        raise UserError(f"Version {offer.version} did not arrive as it was released: try again.")
                    self._convert(offer, draft, folder)
                remove(draft)
                if offer.version >= self._folder.version_of(offer.cluster):
                    self._put_in_use(offer)
        except OSError:
            with self._folder.alone():
                remove(draft)
                if not Facts.read(folder):
                    remove(folder)
            raise
        return True

    def _install_base(self, offer: pb.AdapterReply, is_own: bool) -> None:
        """An adapter that changes nothing, so that the application has one to load. It is version 0 unless released."""
        offer.ClearField("sha256")
        folder = self._folder.place_for(offer)
        with self._folder.alone():
            if not Facts.read(folder):
                self._write(initial_adapter(self._config, 1), folder)
            if offer.version >= self._folder.version_of(offer.cluster):
                self._put_in_use(offer)
        if is_own and not self._folder.in_use.exists():
            self._folder.prefer(offer.cluster, least_version=0)

    def _put_in_use(self, offer: pb.AdapterReply) -> None:
        if base := self._folder.base_of(offer.model):
            _name_base(self._folder.place_for(offer), base)
        self._folder.put_in_use(offer)

    def _size(self, offer: pb.AdapterReply) -> int:
        return packed_size(self._config, range(self._config.layers), offer.rank, VERSION_CODEC)

    def _bytes_to_come(self, offer: pb.AdapterReply, draft: Path) -> int:
        """The disk must have room for them, and for the converted copy beside the draft."""
        left = max(0, self._size(offer) - _size_of(draft))
        require_room(draft.parent, left + self._size(offer))
        return left

    def _fetch_piece(self, offer: pb.AdapterReply, draft: Path) -> pb.AdapterReply | None:
        """Goes on from where any earlier try stopped. None once the draft is whole."""
        if not (left := self._bytes_to_come(offer, draft)):
            return None
        offset = self._size(offer) - left  # a second look might find that another process has finished it
        reply = self._servers.adapter(pb.AdapterRequest(cluster=offer.cluster, sha256=offer.sha256, offset=offset))
        if reply.version and reply.sha256 == offer.sha256 and not reply.data:
            raise UserError(f"Version {offer.version} is not for the model that this device has.")
        with self._folder.alone(), draft.open("ab") as file:
            if file.tell() == offset:
                file.write(reply.data)
        return reply

    def _convert(self, offer: pb.AdapterReply, draft: Path, folder: Path) -> None:
        """A layer at a time, so that memory never holds the whole adapter in 32 bits."""
        with draft.open("rb") as file:
            size, adapter = packed_size(self._config, range(1), offer.rank, VERSION_CODEC), Adapter()
            for layer in range(self._config.layers):
                part = unpack(file.read(size), self._config, range(layer, layer + 1), offer.rank, VERSION_CODEC)
                adapter |= {key: Factors(a.astype("float16"), b.astype("float16")) for key, (a, b) in part.items()}
        self._write(adapter, folder)

    def _write(self, adapter: Adapter, folder: Path) -> None:
        export_peft(adapter, self._config, folder, dtype="float16")
        for path in folder.iterdir():
            with path.open("rb") as file:
                os.fsync(file.fileno())


def _name_base(folder: Path, base: str) -> None:
    settings = json.loads((path := folder / SETTINGS_FILE).read_bytes())
    replace_file(path, json.dumps(settings | {"base_model_name_or_path": base}, indent=2).encode())


def _size_of(draft: Path) -> int:
    try:
        return draft.stat().st_size
    except FileNotFoundError:
        return 0
