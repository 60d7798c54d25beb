"""What a device keeps across restarts. The ledger holds the truth, so any of it may be lost or go back in time."""

import hashlib
import json
import os
import re
import time
from array import array
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from google.protobuf.message import DecodeError

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.download import remove_parts
from fleettune.device.examples.held_back import HeldBack
from fleettune.device.examples.inventory import Inventory
from fleettune.device.forerunners import Bookmarks
from fleettune.device.state_folder import require_room
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import erase_file, replace_file
from fleettune.wire.refusals import Reason, Refused

HISTORY_BYTES = 4 << 20
HELD_BACK_FILE, SKETCHES_FILE = "held-back.json", "sketches"


def forget_examples(folder: Path) -> int:
    """Erases all that a state folder keeps of examples but their hashes. Returns how many were held back."""
    erase_file(folder / SKETCHES_FILE)
    return HeldBack(folder / HELD_BACK_FILE).erase()


@dataclass
class Notes:
    highest_version: int = 0
    epoch: int = 0
    era: int = 0
    """The one in which it last trained."""
    era_positions: list[tuple[int, int]] = field(default_factory=list)
    """Its position at the end of each era that led to that one."""
    model: str = ""
    clusters: dict[str, int] = field(default_factory=dict)
    """Those whose releases it fetches, each with the last round in which it trained there."""
    spending: tuple[int, int] = (0, 0)
    """A round, and the bytes on the link since it opened."""
    capped: tuple[int, int | None] = (0, None)
    """The last round in which the cap stopped its training, and that cap."""
    began: tuple[int, int] = (0, 0)
    """A round, and the position from which the device has saved examples in it."""
    replacing: list[str] = field(default_factory=list)
    """The kinds of secret that are replaced in all of the held-back examples."""


@dataclass(frozen=True)
class PendingUpdate:
    """An update that has not been answered yet."""

    night: int
    cluster: str
    position: int
    aggregators: list[str]
    request: pb.HandInRequest

    @property
    def receipt(self) -> pb.Receipt:
        return pb.Receipt.FromString(self.request.receipt.body)


class Disk:
    bookmarks: Bookmarks

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._notes, self._outbox, self._history = folder / "notes.json", folder / "outbox", folder / "history.jsonl"
        try:
            stored = json.loads(self._notes.read_bytes())
            self.notes = Notes(**{name: stored[name] for name in asdict(Notes()) if name in stored})
        except (FileNotFoundError, ValueError, TypeError):
            self.notes = Notes()
        self._inventory, self.fingerprint = folder / "inventory", folder / "fingerprint"
        self.model, self._strays = folder / "model", folder / "strays"
        self.inventory = self._load_inventory()
        self.held_back = HeldBack(folder / HELD_BACK_FILE)
        erase_file(folder / SKETCHES_FILE)  # 0.1.0 kept sketches without noise there

    @property
    def position(self) -> int:
        """How many examples it has ever had acknowledged, as far as this disk knows."""
        return self.inventory.position

    def bookmark_for(self, pending: PendingUpdate) -> bytes:
        """What the ledger is to keep once that update, of the next examples in the backlog, is acknowledged."""
        return self.bookmarks.write(self.inventory, pending.position + pending.receipt.examples)

    def acknowledge(self, pending: PendingUpdate) -> None:
        """Marks that update's examples as saved."""
        if self.inventory.is_next(pending.position, pending.receipt.examples):
            end = pending.position + pending.receipt.examples
            trained = set(self.inventory.queued_before(end).tolist())
            self.held_back.note_leg(pending.night, pending.position, trained, pending.cluster)
            self.advance(end)

    def save_inventory(self) -> None:
        data = self.inventory.to_bytes()
        replace_file(self._inventory, len(data).to_bytes(8) + hashlib.sha256(data).digest() + data)

    def advance(self, position: int) -> None:
        """Appends the position, which is far cheaper than writing a year's inventory after every leg."""
        with self._inventory.open("ab") as file:
            file.write(b"\n%d." % position)
            file.flush()
            os.fsync(file.fileno())
        self.inventory.advance(position)

    def _load_inventory(self) -> Inventory:
        """An inventory that is damaged, or of another format, is rebuilt from the bookmark, as a lost one is."""
        stored = self._inventory.read_bytes() if self._inventory.exists() else b""
        end = 40 + int.from_bytes(stored[:8])
        if hashlib.sha256(stored[40:end]).digest() != stored[8:40]:
            return Inventory()
        try:
            inventory = Inventory.from_bytes(stored[40:end])
        except (ValueError, TypeError):
            return Inventory()
        inventory.advance(max([inventory.position, *map(int, re.findall(rb"\n(\d+)\.", stored[end:]))]))
        return inventory

    @property
    def strays(self) -> list[int]:
        """The digests of the lines that wait for a cluster, and so are queued last."""
        stored = self._strays.read_bytes() if self._strays.exists() else b""
        return [] if len(stored) % 8 else array("Q", stored).tolist()

    def keep_strays(self, digests: Sequence[int]) -> None:
        if list(digests) != self.strays:
            replace_file(self._strays, array("Q", digests).tobytes())

    def use_model(self, identity: str) -> None:
        """Drops all that was made with another base model: its layers, its fingerprint, and tokens held back."""
        if self.notes.model not in ("", identity):
            remove_parts(self.model)
            self.notes.clusters = {}
            self.fingerprint.unlink(missing_ok=True)
            self.held_back.drop_unconfirmed(position=0)
        if self.notes.model != identity:
            self.notes.model = identity
            self.save_notes()

    def train_in(self, era: int, era_positions: Mapping[int, int]) -> None:
        """Goes back to where this disk's history and the ledger's part. Only the bookmark can tell what came after."""
        if self.notes.era != era:
            own = [*self.notes.era_positions, (self.notes.era, self.inventory.position)]
            in_common = max(min(position, era_positions.get(each, 0)) for each, position in own)
            self.inventory.catch_up(min(in_common, self.inventory.position), None)
            self.save_inventory()
            self.notes.era, self.notes.era_positions = era, sorted(era_positions.items())
            self.save_notes()

    def distrust_servers(self) -> None:
        """Drops what servers have said, once their keys are replaced: a thief may have spoken with them."""
        AdapterFolder(self.model.parent).clear()
        self.notes.highest_version = self.notes.epoch = 0
        self.save_notes()

    @contextmanager
    def erasing_if_revoked(self) -> Iterator[None]:
        """Erases what it keeps of examples if a server says that this device is not, or no longer, one of the fleet."""
        try:
            yield
        except Refused as refusal:
            if refusal.reason == Reason.NOT_ENROLLED:
                self.held_back.erase()
            raise

    def save_notes(self) -> None:
        replace_file(self._notes, json.dumps(asdict(self.notes)).encode())

    def require_room(self, update_bytes: int) -> None:
        """An update that cannot be written cannot be handed in, and its leg would be trained again and again."""
        require_room(self._outbox.parent, update_bytes, spare=0)
        if self._outbox.with_suffix(".draft").exists():  # a write has failed, and a quota does not show in the room
            replace_file(self._outbox, bytes(update_bytes))
            self.clear_pending()

    def put_pending(self, pending: PendingUpdate) -> None:
        heading = {name: value for name, value in vars(pending).items() if name != "request"}
        replace_file(self._outbox, json.dumps(heading).encode() + b"\n" + pending.request.SerializeToString())

    def pending(self) -> PendingUpdate | None:
        try:
            heading, _, request = self._outbox.read_bytes().partition(b"\n")
            return PendingUpdate(**json.loads(heading), request=pb.HandInRequest.FromString(request))
        except (FileNotFoundError, ValueError, TypeError, DecodeError):
            return None

    def clear_pending(self) -> None:
        self._outbox.unlink(missing_ok=True)

    def trim_history(self) -> None:
        """Call between nights. A full history replaces the one before it."""
        if self._history.exists() and self._history.stat().st_size > HISTORY_BYTES:
            self._history.replace(self._history.with_suffix(".old"))

    def record_fetch(self, night: int, offer: pb.AdapterReply) -> None:
        self.record(night, "handed", cluster=offer.cluster, version=offer.version, to_use=True)

    def record(self, night: int, event: str, **fields: Any) -> None:
        """Adds a line to the history, from which an audit can check what the servers promised."""
        with self._history.open("a") as history:
            history.write(json.dumps({"t": time.time(), "night": night, "event": event, **fields}) + "\n")
            history.flush()
            os.fsync(history.fileno())
