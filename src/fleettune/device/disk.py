"""What a device keeps across restarts. The ledger holds the truth, so any of it may be lost or go back in time.

A file that is damaged, or of an unknown format, is refused with a `UserError`, and is never taken for a missing one.
"""

import json
import os
import secrets
import sqlite3
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from google.protobuf.message import DecodeError

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.download import remove_parts
from fleettune.device.examples import earlier_rounds, from_0_1, saving, set_aside, spent, undone
from fleettune.device.examples.database import HAS_TEXT, OF_PRESENT_FILES, Database, Row, damaged, one, unknown_format
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.held_back import HeldBack
from fleettune.device.examples.replacing import Replacer, Rule, label_of
from fleettune.device.queue import Queue
from fleettune.device.state_folder import require_room
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import erase_file, replace_file
from fleettune.wire.refusals import REVOKED, Refused

HISTORY_BYTES = 4 << 20
FORMAT = 1
"""Of the notes and the outbox. Release 0.1.0 wrote the same, and no number."""


def forget_examples(folder: Path, waiting_too: bool = False) -> int:
    """Erases the examples that are held back, and the text of those that are saved, or of all. Returns how many."""
    for name in (from_0_1.SKETCHES, from_0_1.HELD_BACK):
        erase_file(folder / name)
    return Queue(folder).erase(waiting_too)


def go_back(hello: pb.HelloReply, db: sqlite3.Connection, position: int) -> None:
    """Undoes what was saved after that position, but for what the operator has left out."""
    if not position:
        earlier_rounds.leave_out(db, hello.from_round)
    set_aside.park_undone(db, position, hello.era, hello.left_out)
    spent.rewind(db, position)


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
    latest_round: tuple[int, int] = (0, 0)
    """The latest epoch and round that it has heard of."""
    began: tuple[int, int] = (0, 0)
    """A round, and the position from which the device has saved examples in it."""
    replacing: list[str] = field(default_factory=list)
    """The rules for secrets under which releases before 0.4.0 held examples back."""
    own_rules: list[str] = field(default_factory=list)
    """The application's own kinds and patterns of secrets, which a `fetch` must use too."""
    own_finders: list[str] = field(default_factory=list)
    """The names of its functions and compiled patterns, which a `fetch` must be given."""
    unheld: list[int] = field(default_factory=list)
    """The nights whose held-back examples could not be made again, since their files were away."""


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


def _checked(path: Path, stored: bytes) -> dict[str, Any]:
    try:
        fields = dict(json.loads(stored))
    except (ValueError, TypeError):
        raise damaged(path) from None
    if fields.pop("format", FORMAT) != FORMAT:
        raise unknown_format(path)
    return fields


def _finders_among(rules: Sequence[Rule]) -> list[str]:
    return sorted(label_of(rule) for rule in rules if not isinstance(rule, str))


class Disk:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._notes, self._outbox, self._history = folder / "notes.json", folder / "outbox", folder / "history.jsonl"
        stored = _checked(self._notes, self._notes.read_bytes()) if self._notes.exists() else {}
        self.notes = Notes(**{name: stored[name] for name in asdict(Notes()) if name in stored})
        self.fingerprint, self.model = folder / "fingerprint", folder / "model"
        self.database = Database(folder)
        self.held_back = HeldBack(self.database)
        self.held_back.replaced_before, self.held_back.encoder = self.notes.replacing, partial(encoder, self.model)

    def prepare(self) -> None:
        """Checks each file, and converts those of release 0.1.0. Only the process that has claimed the folder may."""
        pending = self.pending()
        if self.database.path.exists():
            self.database.verify()
        histories = self._history.with_suffix(".old"), self._history
        from_0_1.convert(self.database, (pending.night, pending.cluster) if pending else None, histories)
        with self.database.reading():  # which makes it, so that any later image of this disk has its mark
            pass

    @property
    def position(self) -> int:
        """How many examples it has ever had acknowledged, as far as this disk knows."""
        with self.database.reading() as db:
            return int(one(db, "SELECT position FROM device"))

    @property
    def is_private(self) -> bool:
        """Whether it last trained under `privacy.epsilon`."""
        with self.database.reading() as db:
            return bool(one(db, "SELECT is_private FROM device"))

    def acknowledge(self, pending: PendingUpdate) -> None:
        """Marks that update's examples as saved. If the database is not of that time, the list does so later."""
        with self.database.writing() as db:
            leg, position, receipt = saving.committed_leg(db), one(db, "SELECT position FROM device"), pending.receipt
            if (
                leg
                and leg.number in (0, receipt.leg)
                and position == pending.position
                and receipt.examples <= len(leg.rows)
            ):
                saving.save(db, leg, receipt.examples)

    def missing_since(self, position: int) -> int:
        """How many of the examples that were saved after that position are neither in its files nor in its queue."""
        with self.database.reading() as db:
            is_here = f"({OF_PRESENT_FILES} OR {HAS_TEXT})"
            here = one(
                db, f"SELECT count(*) FROM rows WHERE state = {Row.SAVED} AND position > ? AND {is_here}", position
            )
            return int(max(0, one(db, "SELECT position FROM device") - position - here))

    def leave_name(self) -> None:
        """Makes this the disk of a name that has saved nothing. What it saved under its former name stays saved."""
        self.clear_pending()
        with self.database.writing() as db:
            saving.commit_leg(db, None)
            db.execute("DELETE FROM legs")
            db.execute("DELETE FROM unsaved_passes")
            saving.leave_name(db)
        self.notes.era_positions, self.notes.began = [], (0, 0)
        self.save_notes()

    def use_model(self, identity: str) -> None:
        """Drops all that was made with another base model: its layers, its fingerprint, and tokens held back."""
        if self.notes.model not in ("", identity):
            remove_parts(self.model)
            self.notes.clusters = {}
            self.fingerprint.unlink(missing_ok=True)
            self.held_back.erase()
        if self.notes.model != identity:
            self.notes.model = identity
            self.save_notes()

    def note_own_rules(self, rules: Sequence[Rule]) -> None:
        """Call as the device starts, with the application's rules for secrets."""
        written = [rule for rule in rules if isinstance(rule, str)]
        if (written, _finders_among(rules)) != (self.notes.own_rules, self.notes.own_finders):
            self.notes.own_rules, self.notes.own_finders = written, _finders_among(rules)
            self.save_notes()
        self.hear_of_rules(rules)

    def hear_of_rules(self, rules: Sequence[Rule]) -> None:
        """Has the held-back examples searched by these rules for secrets, and by the application's own."""
        rules = [*rules, *(rule for rule in self.notes.own_rules if rule not in rules)]
        if rules != self.held_back.replacer.rules:
            self.held_back.replacer = Replacer(rules, secrets.token_bytes())
        self.held_back.lacks_rules = not set(self.notes.own_finders) <= set(_finders_among(rules))

    def train_in(self, hello: pb.HelloReply) -> None:
        """Goes back to where this disk's history and the ledger's part. Only the list can tell what came after."""
        if self.is_private and not hello.is_private:
            with self.database.writing() as db:
                db.execute("UPDATE device SET is_private = 0")
        if self.notes.era != hello.era:
            own = [*self.notes.era_positions, (self.notes.era, position := self.position)]
            in_common = min(position, max(min(its_end, hello.era_positions.get(each, 0)) for each, its_end in own))
            with self.database.writing() as db:
                undone.keep(db, in_common, own)
                go_back(hello, db, in_common)
                undone.bring_back(db, hello.era_positions)
            self.notes.era, self.notes.era_positions = hello.era, sorted(hello.era_positions.items())
            self.save_notes()
        if hello.is_private and not self.is_private:
            with self.database.writing() as db:
                db.execute("UPDATE device SET is_private = 1")
                saving.list_all_again(db)

    def note_round(self, epoch: int, round: int) -> None:
        if (epoch, round) > tuple(self.notes.latest_round):
            self.notes.latest_round = epoch, round
            self.save_notes()

    def distrust_servers(self) -> None:
        """Drops what servers have said, once their keys are replaced: a thief may have spoken with them."""
        AdapterFolder(self.model.parent).distrust()
        self.notes.highest_version = self.notes.epoch = 0
        self.notes.latest_round = 0, 0
        self.save_notes()

    @contextmanager
    def erasing_if_revoked(self) -> Iterator[None]:
        """Erases its trained examples if a server says that this device is revoked. Those that wait are kept."""
        try:
            yield
        except Refused as refusal:
            if refusal.why == REVOKED:
                forget_examples(self.model.parent)
            raise

    def save_notes(self) -> None:
        """They are private, since a rule for replacing may spell out its secret."""
        replace_file(self._notes, json.dumps(asdict(self.notes) | {"format": FORMAT}).encode(), 0o600)

    def require_room(self, update_bytes: int) -> None:
        """An update that cannot be written cannot be handed in, and its leg would be trained again and again."""
        require_room(self._outbox.parent, update_bytes, spare=0)
        if self._outbox.with_suffix(".draft").exists():  # a write has failed, and a quota does not show in the room
            replace_file(self._outbox, bytes(update_bytes))
            self.clear_pending()

    def put_pending(self, pending: PendingUpdate) -> None:
        heading = {name: value for name, value in vars(pending).items() if name != "request"} | {"format": FORMAT}
        replace_file(self._outbox, json.dumps(heading).encode() + b"\n" + pending.request.SerializeToString())

    def pending(self) -> PendingUpdate | None:
        stored = self._outbox.read_bytes() if self._outbox.exists() else b""
        if not any(stored):  # `require_room` writes zeros
            return None
        heading, _, request = stored.partition(b"\n")
        try:
            return PendingUpdate(**_checked(self._outbox, heading), request=pb.HandInRequest.FromString(request))
        except (TypeError, DecodeError):
            raise damaged(self._outbox) from None

    def give_up_leg(self) -> None:
        with self.database.writing() as db:
            saving.commit_leg(db, None)

    def clear_pending(self) -> None:
        self._outbox.unlink(missing_ok=True)

    def trim_history(self) -> None:
        """Call between nights. A full history replaces the one before it."""
        if self._history.exists() and self._history.stat().st_size > HISTORY_BYTES:
            self._history.replace(self._history.with_suffix(".old"))

    def record_fetch(self, night: int, offer: pb.AdapterReply) -> None:
        self.record(night, "handed", cluster=offer.heir or offer.cluster, version=offer.version, to_use=True)

    def record(self, night: int, event: str, **fields: Any) -> None:
        """Adds a line to the history, from which an audit can check what the servers promised."""
        with self._history.open("a") as history:
            history.write(json.dumps({"t": time.time(), "night": night, "event": event, **fields}) + "\n")
            history.flush()
            os.fsync(history.fileno())
