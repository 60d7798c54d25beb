"""Fetches released adapters: no worse than the device's own, checked by hash, and never under a lower number."""

import errno
import json
import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from fleettune.device.adapter_folder import SETTINGS_FILE, AdapterFolder, Facts, is_withdrawn, remove
from fleettune.device.comparing import Comparer, Unmeasured
from fleettune.device.disk import Disk
from fleettune.device.download import sha256_of
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.device.state_folder import give_to_the_device, require_room
from fleettune.device.training.measuring import Measurer
from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, packed_size, unpack
from fleettune.model.arrays import Adapter, Factors
from fleettune.model.base import BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.export import base_settings, export_peft
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Refused, TryAgain

log = logging.getLogger(__name__)


class Released(NamedTuple):
    folder: Path
    """The adapter's folder, as PEFT loads it."""
    cluster: str
    """Its name, if the operator has given it one."""
    version: int


def fetch_adapter(state: Path | str, base: str | None = None, task: str = "", gguf: bool = False) -> Released:
    """Fetches the released adapter for the device whose state folder this is, even while it trains.

    It waits for a coordinator as long as it takes. The device keeps the adapter that it has if the release is worse on
    its own held-back examples, or if no split server is up to measure that.

    `base` is where the application has the whole base model, for `AutoPeftModelForCausalLM` to find. Later downloads
    name it too. With `gguf`, this adapter and later ones also have an adapter.gguf, for llama.cpp. `task` names a
    cluster other than the one that the device is in. This is the application's own request, so the cap never refuses
    it, but it leaves the device that much less.
    """
    with calling(state := Path(state)) as (servers, link, disk, limits):
        model, folder = BaseModel(state / "model"), AdapterFolder(state)
        if gguf:
            folder.want_gguf()
        hello = servers.hello()
        comparer = Comparer(servers, Measurer(link, model, disk, folder, limits, hello.token_limit), folder)
        adapters = Adapters(servers, model.config, folder, limits, comparer, disk.notes.model)
        released = adapters.fetch(task, partial(disk.record_fetch, disk.notes.spending[0]), disk.notes.highest_version)
        servers.say_holdings(folder.holdings(hello.era))
        if gguf:
            folder.mend_gguf(released.folder)
        if base:
            with folder.alone():
                folder.note_base(released.folder, base)
                _name_base(released.folder, base)
        return released


@contextmanager
def calling(state: Path) -> Iterator[tuple[Servers, GrpcLink, Disk, Limits]]:
    """For the application's own calls, beside a device that may be running. They count against its cap."""
    if not (state / "model" / "config.json").exists():
        raise UserError(f"No device has trained with {state} as its state folder: run `fleettune device` first.")
    credentials, limits = Credentials.load(state / "keys"), Limits()
    link = GrpcLink(credentials, limits.traffic)
    try:
        disk = Disk(state)
        servers = Servers(link, (state / "coordinators").read_text().split(), credentials.name)
        try:
            with disk.erasing_if_revoked():
                yield servers, link, disk, limits
        finally:
            with suppress(OSError):  # an application that may only read the folder is still told what is there
                AdapterFolder(state).count_fetch(disk.notes.spending[0], limits.spending[1])
    except OSError as error:
        raise UserError(
            f"Cannot use {error.filename or state} ({error.strerror}): make room or allow access."
        ) from None
    except Refused as refusal:
        raise UserError(f"The cluster refused {credentials.name}: {refusal.why}.") from None
    except TryAgain as error:
        raise UserError(f"The model's download failed ({error}): try again.") from None
    finally:
        link.hang_up()
        give_to_the_device(state, "adapters", "history.jsonl", "model")


OnOffer = Callable[[pb.AdapterReply], None]
"""Is told of each version before the device takes it."""


class Adapters:
    def __init__(
        self,
        servers: Servers,
        config: ModelConfig,
        folder: AdapterFolder,
        limits: Limits,
        comparer: Comparer,
        model: str = "",
    ) -> None:
        """`model` is the identity of the model that `config` describes."""
        self._servers, self._config, self._limits, self._model = servers, config, limits, model
        self._folder, self._comparer = folder, comparer

    def fetch(self, task: str, on_offer: OnOffer, floor: int = 0) -> Released:
        """For an application, which needs something to load: a release that is not measured, rather than none."""
        self._folder.drop_damaged()
        with suppress(Unmeasured):
            self.update(task, on_offer, floor, is_own=not task, is_needed=True)
        offer = self._offer(task)
        if not task and (linked := self._folder.preferred()) not in ("", offer.cluster):
            with suppress(Unmeasured):
                self.update(linked, on_offer, max(floor, self._folder.version_of(offer.cluster)))
        link = self._folder.link_of(offer.cluster) if task else self._folder.in_use
        if not Facts.read(link) and (offer.is_released or offer.is_base):
            self._install_base(offer, version=0)
            if not task:
                self._folder.prefer(offer.cluster, least_version=0)
        if have := Facts.read(link):
            return Released(link, have.cluster, have.version)
        title = offer.label or offer.cluster
        raise UserError(f"No version of {title} has been released: wait for a round, or for the operator's approval.")

    def update(
        self, task: str, on_offer: OnOffer, floor: int = 0, is_own: bool = False, is_needed: bool = False
    ) -> None:
        """Takes the release of `task`, or of the device's cluster, unless it is worse than what the device has.

        `floor` is the highest number that the device has had. Only to its own cluster does `adapter` move. Raises
        `Unmeasured`, or `Refused` if the cap does not allow it.
        """
        while (offer := self._offer(task)).is_released:
            have = Facts.read(self._folder.link_of(offer.cluster))
            floor = max(floor, have.version if have else 0, 1)
            if have and have.version and have.sha256 == offer.sha256.hex():
                if offer.version >= floor and have != Facts.of(offer, have.file_sha256):
                    self._install(offer, on_offer)
                break
            if not self._wants(offer, have, is_needed) or self._replace(offer, have, floor, on_offer):
                break
        if is_own and self._should_link(offer):
            self._folder.prefer(offer.cluster)

    def measure(self, task: str, is_own: bool) -> None:
        """Makes the passes that `update` will need, and changes no adapter."""
        offer = self._offer(task)
        have, own = Facts.read(self._folder.link_of(offer.cluster)), Facts.read(self._folder.in_use)
        if (have.sha256 if have else "") != offer.sha256.hex():
            self._comparer.may_replace(offer, have.sha256 if have else "")
        if is_own and own and self._folder.preferred() != offer.cluster:
            self._comparer.may_move(offer, offer.sha256.hex(), own.sha256)

    def _wants(self, offer: pb.AdapterReply, have: Facts | None, is_needed: bool) -> bool:
        if have and 0 < have.version < offer.ordered_in:
            return True
        try:
            if self._comparer.may_replace(offer, have.sha256 if have else "") or offer.is_ordered:
                return True
        except Unmeasured:
            if offer.is_ordered or (is_needed and not (have and have.version)):
                return True
            raise
        log.warning("It keeps what it has, since the release of %s is worse on its own examples.", offer.cluster)
        return False

    def _should_link(self, offer: pb.AdapterReply) -> bool:
        """A night of spoilt answers takes a device to another cluster too, so being there is not enough."""
        new, own = Facts.read(self._folder.link_of(offer.cluster)), Facts.read(self._folder.in_use)
        if not (new and new.version) or self._folder.preferred() == offer.cluster:
            return False
        if not (own and own.version) or offer.is_ordered or offer.label in self._folder.memo().tasks:
            return True
        return self._comparer.may_move(offer, new.sha256, own.sha256)

    def _replace(self, offer: pb.AdapterReply, have: Facts | None, floor: int, on_offer: OnOffer) -> bool:
        """False if it must look at the offer again."""
        wanted, is_ordered_out = offer.sha256, have and 0 < have.version < offer.ordered_in
        self._folder.drop_damaged()  # it may have a spare copy of these weights
        try:
            if not (offer.is_base or Facts.read(folder := self._folder.place_for(offer))):
                with self._folder.alone():
                    self._folder.make_way_for(offer)
                self._limits.require(self._bytes_to_come(offer, _draft_of(folder)))
            if offer.version < floor:  # promise 2
                offer = self._servers.adapter(pb.AdapterRequest(cluster=offer.cluster, floor=floor))
            return offer.sha256 == wanted and (offer.version < floor or self._install(offer, on_offer))
        except OSError as error:
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            if not (is_full and is_ordered_out and have and is_withdrawn(self._servers, offer.cluster, have)):
                raise
        log.warning("Its adapter of %s is withdrawn, so the base model stands in until there is room.", offer.cluster)
        is_in_use = self._folder.preferred() == offer.cluster
        self._folder.discard(offer.cluster)
        self._install_base(offer, version=0)
        if is_in_use:
            self._folder.prefer(offer.cluster, least_version=0)
        return False

    def _offer(self, task: str) -> pb.AdapterReply:
        offer = self._servers.adapter(pb.AdapterRequest(cluster=task, held=self._comparer.held()))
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

    def _install(self, offer: pb.AdapterReply, on_offer: OnOffer) -> bool:
        """False if the offer is replaced or withheld meanwhile, or its draft is lost. Weights that it has are kept."""
        on_offer(offer)
        if offer.is_base:
            self._install_base(offer, offer.version)
            return True
        draft = _draft_of(folder := self._folder.place_for(offer))
        is_resumed = draft.exists()
        try:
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
            log.info("Version %d of %s is in %s.", offer.version, offer.cluster, self._folder.link_of(offer.cluster))
        except OSError:
            with self._folder.alone():
                remove(draft)
                if not Facts.read(folder):
                    remove(folder)
            raise
        return True

    def _install_base(self, like: pb.AdapterReply, version: int) -> None:
        """An adapter that changes nothing, so that the application has one to load. It is version 0 unless released."""
        offer = pb.AdapterReply(cluster=like.cluster, label=like.label, version=version, model=like.model, era=like.era)
        folder = self._folder.place_for(offer)
        with self._folder.alone():
            if not Facts.read(folder):
                self._write(initial_adapter(self._config, 1), folder)
            if offer.version >= self._folder.version_of(offer.cluster):
                self._put_in_use(offer)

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
    replace_file(path, json.dumps(settings | base_settings(base), indent=2).encode())


def _draft_of(folder: Path) -> Path:
    return folder.with_name(f"{folder.name}.draft")


def _size_of(draft: Path) -> int:
    try:
        return draft.stat().st_size
    except FileNotFoundError:
        return 0
