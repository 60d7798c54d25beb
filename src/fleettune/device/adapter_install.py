"""Downloads a release a piece at a time, checks it by hash, and puts it in its cluster's place."""

import logging
import os
from pathlib import Path

from fleettune.device.adapter_files import Facts, remove
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.download import sha256_of
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.device.state_folder import require_room
from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, PackedFile, initial_adapter, packed_size
from fleettune.model.arrays import Adapter
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES

log = logging.getLogger(__name__)


class Installer:
    """Another process may be installing into the same folder. Each goes on from where the other has got to."""

    def __init__(self, servers: Servers, config: ModelConfig, folder: AdapterFolder, limits: Limits) -> None:
        self._servers, self._config, self._folder, self._limits = servers, config, folder, limits
        self.has_downloaded = False
        """Set whenever a piece of an adapter has come."""
        self.has_discarded = False
        """Set whenever a failure has cost it a draft."""
        self.may_spend_all = False
        """Whether it begins a download that the cap has no room to finish, which would leave none for training."""

    def is_here(self, offer: pb.AdapterReply) -> bool:
        """Whether the offer needs no download."""
        return offer.is_base or bool(Facts.read(self._folder.place_for(offer)))

    def make_room(self, offer: pb.AdapterReply) -> None:
        """Deletes the cluster's spare downloads. Raises `OSError` or `Refused` if the disk or the cap has no room."""
        if self.is_here(offer):
            self._folder.drop_damaged()
        if self.is_here(offer):
            return
        with self._folder.alone():
            self._folder.make_way_for(offer)
        left = self._bytes_to_come(offer, _draft_of(self._folder.place_for(offer)))
        self._limits.require(min(left, PIECE_BYTES) if self.may_spend_all else left)

    def install(self, offer: pb.AdapterReply) -> bool:
        """Makes the offer its cluster's adapter. False if the offer changes meanwhile, or its draft is lost."""
        if offer.is_base:
            self.install_base(offer, offer.version)
            return True
        place = self._folder.place_for(offer)
        draft = _draft_of(place)
        try:
            return self._download(offer, draft, place)
        except OSError:
            self.has_discarded = True
            with self._folder.alone():
                remove(draft)
                if not Facts.read(place):
                    remove(place)
            raise

    def install_base(self, like: pb.AdapterReply, version: int, in_place_of: Facts | None = None) -> None:
        """Installs an adapter that changes nothing, for the application to load. It is version 0 unless released."""
        offer = pb.AdapterReply(cluster=like.cluster, label=like.label, version=version, model=like.model, era=like.era)
        place = self._folder.place_for(offer)
        with self._folder.alone():
            if not Facts.read(place):
                self._write(initial_adapter(self._config, 1), place)
            have = Facts.read(self._folder.link_of(offer.cluster))
            if not have or have == in_place_of or offer.version >= have.version:
                self._folder.put_in_use(offer)

    def stand_in(self, offer: pb.AdapterReply, withdrawn: Facts | None) -> bool:
        """Replaces withdrawn weights by the base model. With no room for that, it only deletes them, and is False."""
        try:
            self.install_base(offer, version=0, in_place_of=withdrawn)
        except OSError:
            if not withdrawn:
                raise
            with self._folder.alone():
                if Facts.read(self._folder.link_of(offer.cluster)) == withdrawn:
                    self._folder.empty(offer.cluster)
                    self._folder.note_withdrawal(offer.cluster, withdrawn.cluster)
            return False
        log.warning("Its adapter of %s is withdrawn, so the base model stands in until it has another.", offer.cluster)
        return True

    def _download(self, offer: pb.AdapterReply, draft: Path, place: Path) -> bool:
        is_resumed = draft.exists()
        while not Facts.read(place) and (reply := self._fetch_piece(offer, draft)):
            if not reply.data:
                return False
        with self._folder.alone():
            if not (Facts.read(place) or self._unpack(offer, draft, place, is_resumed)):
                return False
            remove(draft)
            if offer.version >= self._folder.version_of(offer.cluster):
                self._folder.put_in_use(offer)
        log.info("Version %d of %s is in %s.", offer.version, offer.cluster, self._folder.link_of(offer.cluster))
        return True

    def _fetch_piece(self, offer: pb.AdapterReply, draft: Path) -> pb.AdapterReply | None:
        """Adds the next piece to the draft, and returns the reply that had it. None once the draft is whole."""
        left = self._bytes_to_come(offer, draft)
        if not left:
            return None
        self._limits.require(min(left, PIECE_BYTES))
        offset = self._size(offer) - left  # a second look might find that another process has finished it
        reply = self._servers.adapter(pb.AdapterRequest(cluster=offer.cluster, sha256=offer.sha256, offset=offset))
        if reply.version and reply.sha256 == offer.sha256 and not reply.data:
            raise UserError(f"Version {offer.version} is not for the model that this device has.")
        self.has_downloaded |= bool(reply.data)
        with self._folder.alone(), draft.open("ab") as file:
            if file.tell() == offset:
                file.write(reply.data)
        return reply

    def _unpack(self, offer: pb.AdapterReply, draft: Path, place: Path, is_resumed: bool) -> bool:
        """Call `alone`. Converts the draft to PEFT's files. False if it must be downloaded again."""
        if self._bytes_to_come(offer, draft):  # another process has made way for another release
            return False
        if sha256_of(draft) != offer.sha256:
            remove(draft)
            self.has_discarded = True
            if is_resumed:  # a power cut leaves zeros in place of what had not reached the disk
                return False
            raise UserError(f"Version {offer.version} did not arrive as it was released: try again.")
        with draft.open("rb") as file:
            self._write(PackedFile(file, self._config, offer.rank, VERSION_CODEC), place)
        return True

    def _size(self, offer: pb.AdapterReply) -> int:
        return packed_size(self._config, range(self._config.layers), offer.rank, VERSION_CODEC)

    def _bytes_to_come(self, offer: pb.AdapterReply, draft: Path) -> int:
        """Raises `OSError` unless the disk has room for them, and for the converted copy beside the draft."""
        left = max(0, self._size(offer) - _size_of(draft))
        require_room(draft.parent, left + self._size(offer))
        return left

    def _write(self, adapter: Adapter | PackedFile, place: Path) -> None:
        export_peft(adapter, self._config, place, dtype="float16")
        for path in place.iterdir():
            with path.open("rb") as file:
                os.fsync(file.fileno())


def _draft_of(place: Path) -> Path:
    return place.with_name(f"{place.name}.draft")


def _size_of(draft: Path) -> int:
    try:
        return draft.stat().st_size
    except FileNotFoundError:
        return 0
