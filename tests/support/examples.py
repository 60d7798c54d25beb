"""A device's store of examples, with a stand-in for the ledger and no model. Each example is a number."""

import copy
import json
import os
import shutil
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path

from fleettune.device.disk import Disk, PendingUpdate, go_back
from fleettune.device.examples import saving
from fleettune.device.examples.backlog import Backlog, Place
from fleettune.device.examples.database import Database
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.following import follow
from fleettune.device.examples.held_back import HeldBack, Night, hold
from fleettune.device.examples.line_list import LineList
from fleettune.device.examples.replacing import Replacer
from fleettune.device.examples.sources import Source, folder_sources
from fleettune.device.queue import Queue
from fleettune.model.base import SMALL_MODEL
from fleettune.model.fields import Fields
from fleettune.model.tokens import Encoded, Unusable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_UNLISTED_LEGS
from fleettune.wire.repeats import Files

KEY = bytes(32)
_clock, _legs = count(1), count(1)


def numbered(numbers: Iterable[int]) -> list[dict[str, str]]:
    return [{"prompt": str(number), "completion": "yes"} for number in numbers]


def backlog_of(
    state: Path, sources: Sequence[Source], replacer: Replacer | None = None, files: Files = "append"
) -> Backlog:
    """As the small model reads them."""
    state.mkdir(exist_ok=True)
    followed = follow(Database(state), lambda: sources, files)
    (backlog := Backlog(followed, 1, partial(encoder, SMALL_MODEL, 192), 192, replacer)).select(most_held_back=0)
    return backlog


def acknowledge(backlog: Backlog, examples: int) -> None:
    """Its first so many."""
    backlog.commit_leg(backlog.first, pb.Ticket(cluster="c1", max_examples=examples))
    with backlog.followed.database.writing() as db:
        saving.save(db, saving.committed_leg(db), examples)


def hold_back(disk: Disk, night: int, cluster: str, examples: Iterable) -> None:
    with disk.database.writing() as db:
        hold(db, night, cluster, -1, examples)


def held_back_in(state: Path) -> list[Night]:
    return HeldBack(Database(state)).nights


class Numbers:
    """An encoder whose first token is the example's number. It skips those in `too_long`."""

    def __init__(self, too_long: Iterable[int] = ()) -> None:
        self.too_long = set(too_long)

    def encode_or_explain(self, example: dict) -> Encoded:
        if (number := int(example["prompt"])) in self.too_long:
            raise Unusable("it is too long")
        return Encoded([number, 0], 1, False)


@dataclass
class Lines:
    """What the servers keep of a device's list."""

    number: int = 0
    pages: list[bytes] = field(default_factory=list)
    draft: list[bytes] = field(default_factory=list)
    legs: list[pb.SavedLeg] = field(default_factory=list)
    sent_bytes: int = 0


@dataclass
class Ledger:
    position: int = 0
    lines: Lines = field(default_factory=Lines)
    trained: list[int] = field(default_factory=list)
    held_back: list[int] = field(default_factory=list)
    answered: set[int] = field(default_factory=set)
    last: tuple[int, int, int] | None = None
    """The latest update's leg, and how many were trained and held back before it."""
    night: int = 0
    era: int = 0
    era_positions: dict[int, int] = field(default_factory=dict)
    retrains: list[pb.Retrain] = field(default_factory=list)
    is_private: bool = False
    from_round: int = 0
    left_out: list[pb.Legs] = field(default_factory=list)

    def hello(self) -> pb.HelloReply:
        return pb.HelloReply(
            era=self.era,
            era_positions=self.era_positions,
            position=self.position,
            list_number=self.lines.number,
            is_private=self.is_private,
            left_out=self.left_out,
            from_round=self.from_round,
        )

    def store_list(self, request: pb.StoreListRequest) -> pb.StoreListReply:
        lines = self.lines
        if (request.era, request.position, request.after) != (self.era, self.position, lines.number):
            return pb.StoreListReply()
        if request.is_first:
            lines.draft = [] if request.is_whole else list(lines.pages)
        lines.draft.append(request.page)
        lines.number, lines.sent_bytes = next(_legs), lines.sent_bytes + len(request.page)
        if request.is_last:
            lines.pages, lines.draft, lines.legs = lines.draft, [], []
        return pb.StoreListReply(number=lines.number)

    def fetch_list(self, request: pb.FetchListRequest) -> pb.FetchListReply:
        """Each page is a blob."""
        lines = self.lines
        pages = [] if request.known == lines.number else lines.pages[request.blob :][:1]
        return pb.FetchListReply(
            era=self.era,
            position=self.position,
            number=lines.number,
            blobs=len(lines.pages),
            pages=pb.ListPages(pages=pages),
            legs=lines.legs,
        )

    def backup(self) -> "Ledger":
        return copy.deepcopy(self)

    def rebase(self, from_round: int = 1) -> None:
        if from_round:
            afresh = Ledger(lines=self.lines, night=self.night, is_private=self.is_private, from_round=from_round)
            vars(self).update(vars(afresh))
        else:
            self.era_positions[self.era], self.retrains = self.position, []
        self.era = next(_legs)

    def restore(self, backup: "Ledger", lacks_the_last_update: bool = False) -> None:
        vars(self).update(vars(backup.backup()), era=next(_legs))
        if lacks_the_last_update and self.last:  # the list and its legs stay
            leg, self.position, held_back = self.last
            del self.trained[self.position :], self.held_back[held_back:]
            self.answered.discard(leg)
        self.era_positions[backup.era], self.last = self.position, None


@dataclass
class Machine:
    """`folder` has the state folder and the data folder."""

    folder: Path
    ledger: Ledger = field(default_factory=Ledger)
    files: Files | None = "append"
    held_back: int = 0
    leg_size: int = 50
    encoder: Numbers = field(default_factory=Numbers)
    place: Place | None = None
    counts: Counter[str] = field(default_factory=Counter)
    fields: Fields = field(default_factory=Fields)
    ignore_fields: Sequence[str] = ()
    """As the deployment's setting."""

    def __post_init__(self) -> None:
        self.state, self.data = self.folder / "state", self.folder / "data"
        self.data.mkdir(parents=True, exist_ok=True)
        self.queue = Queue(self.state)

    def write(self, name: str, numbers: Iterable[int], mode: str = "w") -> None:
        with (self.data / name).open(mode) as file:
            file.writelines(json.dumps(each) + "\n" for each in numbered(numbers))
        os.utime(self.data / name, (now := next(_clock), now))

    def append(self, name: str, numbers: Iterable[int]) -> None:
        self.write(name, numbers, "a")

    def wipe(self) -> None:
        shutil.rmtree(self.state, ignore_errors=True)

    def clone(self, folder: Path) -> "Machine":
        shutil.copytree(self.folder, folder)
        return Machine(folder, self.ledger, self.files, self.held_back, self.leg_size, self.encoder, self.place)

    def night(self, most_legs: int = 10**6, killed: str = "") -> list[int]:
        """Trains as the device's program does, and returns what the ledger saved.

        It may be `killed` "before its list", or in its last leg "in mid-leg", "before sending" or "before the answer".
        """
        ledger, before = self.ledger, len(self.ledger.trained)
        ledger.night += 1
        self.queue.add([])
        (disk := Disk(self.state)).prepare()
        self._deliver(disk)
        disk.train_in(hello := ledger.hello())
        self.list, since = LineList(disk.database, KEY, ledger), disk.position
        if self.list.differs_from(hello):
            self.list.catch_up(hello, partial(go_back, hello))
        followed = follow(disk.database, lambda: folder_sources(self.data, self.fields), self.files)
        fields = self.fields.ignoring(self.ignore_fields)
        backlog = Backlog(followed, ledger.night, lambda: self.encoder, 192, retrains=ledger.retrains, fields=fields)
        self.backlog = backlog
        backlog.place(self.place)
        backlog.select(self.held_back)
        self.counts = backlog.counts + Counter(missing=disk.missing_since(since))
        if killed == "before its list":
            return []
        assert self.list.store(ledger.era, ledger.night)
        for left in range(most_legs, 0, -1):
            if backlog.is_spent(disk.position):
                backlog.select(self.held_back)
            assert self.list.store(ledger.era, ledger.night)
            if backlog.total == disk.position or not self._leg(disk, backlog, killed if left == 1 else ""):
                break
        return ledger.trained[before:]

    def _leg(self, disk: Disk, backlog: Backlog, killed: str) -> bool:
        position, ticket = disk.position, pb.Ticket(leg=next(_legs), cluster=backlog.cluster or "c1")
        ticket.max_examples = 2 * self.leg_size
        ranges = self.list.ranges.of(rows := backlog.rows_from(position), backlog.held_back_from(position))
        size = min(self.leg_size, self.list.ranges.covered(rows))
        backlog.commit_leg(position, ticket)
        if killed == "in mid-leg":
            return False
        first, held = position - backlog.first, backlog.held_back if position == backlog.first else None
        trained = [int(each[0][0]) for each in backlog.examples.some(first, first + size)]
        held_back = [int(each[0][0]) for each in held.some(0, len(held))] if held else []
        request = pb.HandInRequest(factors=json.dumps([trained, held_back, self.ledger.era, ranges.hex()]).encode())
        request.receipt.body = pb.Receipt(leg=ticket.leg, examples=len(trained)).SerializeToString()
        pending = PendingUpdate(self.ledger.night, ticket.cluster, position, [], request)
        disk.put_pending(pending)
        if killed != "before sending":
            self._deliver(disk, hears=not killed)
        return not killed

    def _deliver(self, disk: Disk, hears: bool = True) -> None:
        if not (pending := disk.pending()):
            return
        ledger, (trained, held_back, era, ranges) = self.ledger, json.loads(pending.request.factors)
        if (pending.position, era) == (ledger.position, ledger.era):
            ledger.last = pending.receipt.leg, ledger.position, len(ledger.held_back)
            saved = pb.SavedLeg(leg=pending.receipt.leg, cluster=pending.cluster, round=pending.night)
            saved.position, saved.examples, saved.rows = ledger.position, len(trained), bytes.fromhex(ranges)
            ledger.lines.legs = [*ledger.lines.legs, saved][-MOST_UNLISTED_LEGS:]
            ledger.position += len(trained)
            ledger.trained += trained
            ledger.held_back += held_back
            ledger.answered.add(pending.receipt.leg)
        if hears:
            if pending.receipt.leg in ledger.answered:
                disk.acknowledge(pending)
            disk.clear_pending()
