"""What a device has to train tonight. It is chosen on disk, and one cluster's next examples are held in memory."""

import json
import logging
import math
import sqlite3
from array import array
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import groupby
from typing import NamedTuple

import numpy as np

from fleettune.device.examples import feedback, saving, tally
from fleettune.device.examples.database import AMONG, Kind, Row, one
from fleettune.device.examples.encoding import Examples
from fleettune.device.examples.erasing import Permit
from fleettune.device.examples.feedback import Rating
from fleettune.device.examples.findings import Findings
from fleettune.device.examples.following import Followed
from fleettune.device.examples.held_back import IS_CONFIRMED, Held, hold, how_many
from fleettune.device.examples.merging import park_namesakes
from fleettune.device.examples.progress import Progress
from fleettune.device.examples.replacing import Changes, Replacer
from fleettune.device.examples.retention import retrain, tidy
from fleettune.device.examples.rule_counts import count_rules
from fleettune.device.examples.set_aside import note_unsaved_passes
from fleettune.device.examples.spent import park_copies, park_unseen
from fleettune.device.examples.texts import Text, Texts
from fleettune.device.examples.vanishing import HAS_VANISHED
from fleettune.model.batch import Tokens
from fleettune.model.broken import Broken, ThumbsDown, UnknownField
from fleettune.model.fields import Fields
from fleettune.model.shapes import Example
from fleettune.model.tokens import Encoded, Encoder, Unusable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MAX_EXAMPLES
from fleettune.wire.fingerprint import TELLING

log = logging.getLogger(__name__)

WINDOW_ROWS, WINDOW_TOKENS = 4096, 4 << 20
"""The most that is in memory at once."""
_OVERLAP = 4 * TELLING
"""Rows that two windows share as they are placed, so that an edge cuts no run too short to tell."""
_ERASED = "it is wanted again, but its text has been erased or its file has gone"
_IS_THERE = f"(kind != {Kind.FILE} OR is_open)"
_IS_NEW = "origin IS NULL"
"""A row that is trained again could not measure a version fairly, and does not say what the device does now."""
_LATEST_WORK = f"""SELECT id FROM rows WHERE state = {Row.WAITING} AND cluster = own.cluster AND {_IS_NEW}
    ORDER BY id DESC LIMIT 1 OFFSET {TELLING - 1}"""

Place = Callable[[Examples, Sequence[str]], Sequence[str]]
"""Given some consecutive examples and their tasks' names, gives each one's cluster, or "" if it fits none."""


class _Reading(NamedTuple):
    """What became of one row."""

    encoded: Encoded | None = None
    why_not: str = ""
    """Empty for a thumbs-down, which is no fault."""
    rating: Rating | None = None
    unknown_fields: Sequence[str] = ()
    example: Example | None = None
    """With its secrets replaced."""
    changes: Changes | None = None


@dataclass
class Window:
    rows: array = field(default_factory=lambda: array("q"))
    examples: Examples = field(default_factory=Examples)
    tasks: list[str] = field(default_factory=list)

    def add(self, row: int, encoded: Encoded, digest: int, task: str, source: int) -> None:
        self.rows.append(row)
        self.examples.add(encoded, digest, source)
        self.tasks.append(task)

    def only(self, rows: Collection[int], after: "Window | None" = None) -> "Window":
        part = after or Window()
        for index, row in enumerate(self.rows):
            if row in rows:
                encoded = self.examples.encoded(index)
                part.add(row, encoded, self.examples.digests[index], self.tasks[index], self.examples.sources[index])
        return part


class Backlog:
    """The rows that waited when it was made. Rows that are added later are left for the next."""

    def __init__(
        self,
        followed: Followed,
        night: int,
        encoder: Callable[[], Encoder],
        token_limit: int,
        replacer: Replacer | None = None,
        retrains: Sequence[pb.Retrain] = (),
        fields: Fields | None = None,
    ) -> None:
        self._fields = fields or Fields()
        self._database = database = followed.database
        self.permit = Permit(database)
        """For all of its examples."""
        self.followed, self._night, self._encoder, self._replacer = followed, night, encoder, replacer or Replacer()
        self.rule_counts = pb.RuleCounts()
        """What the rules for secrets have done to `examples`."""
        self._changes = dict[int, Changes]()
        """The same, for each row that was last loaded."""
        self._held_texts: tuple[list[int], list[Held]] = [], []
        """The rows that the next leg holds back, and what is kept of them."""
        self._texts, self._most_rows = Texts(database, followed.sources), min(WINDOW_ROWS, WINDOW_TOKENS // token_limit)
        self._window, self._held, self._cached = Window(), Window(), Window()
        self.first = self.total = 0
        """The position of the first of `examples`, and that which the device will have when nothing is left."""
        self.cluster = ""
        self.taught = pb.Taught()
        """What a coordinator has said that a replica has of an unfinished leg. Those rows come first."""
        self.is_replay = False
        """Whether `examples` are those."""
        self.waiting = dict[str, int]()
        """For each cluster, how many rows are to be trained there. "" has those that fit none, or are not placed."""
        self.known_tasks: Collection[str] | None = None
        """Rows that name any other task are left waiting. None until the servers have said."""
        self.unknown_tasks = dict[str, int]()
        """How many rows wait for each of those. They are no part of `total`."""
        self.unknown_fields = Counter[str]()
        """How many rows wait until each field is accounted for. They are no part of `total` either."""
        self.feedback = dict[str, Counter[str]]()
        """Tonight's ratings, by task."""
        self.counts = Counter(broken=followed.broken, unread=followed.unread, skipped=0, trimmed=0, erased=0)
        self._undone = 0
        """How many of the erased ones have no row, and were last found unreported."""
        self._homes = json.dumps([order.cluster for order in retrains if not order.has_ended])
        self.has_moved = False
        """Whether a file has changed since it was read, so that some of its rows are left out."""
        with database.writing() as db:
            if again := retrain(db, retrains, night):
                log.info("The operator has asked for %d examples to be trained again.", again)
            self._last = one(db, "SELECT coalesce(max(id), 0) FROM rows")
            db.execute(f"UPDATE queues SET is_open = 0 WHERE kind = {Kind.ADDED} AND is_open")
            park_unseen(db, followed.unseen)
            park_namesakes(db)
            park_copies(db, of_saved_too=False)
        self._is_counted, self._skipped = np.zeros(self._last + 1, bool), Findings()
        self.examine(Row.SKIPPED)
        tidy(database, night, followed.is_whole)

    @property
    def examples(self) -> Examples:
        """The next ones of `cluster`, in the order in which they are trained."""
        return self._window.examples

    @property
    def tasks(self) -> list[str]:
        """The name that the application gave each one's task, or ""."""
        return self._window.tasks

    @property
    def held_back(self) -> Examples:
        """Those that the first leg of these `examples` holds back."""
        return self._held.examples

    def place(self, place: Place | None) -> None:
        """Stores each waiting row's cluster. Without `place`, all rows are taken in their order.

        A row that is trained again stays in its cluster, unless that has ended. A file or batch that was saved in
        part tonight is read with that part, since its last few rows alone would pass for their neighbours' task.
        """
        movable = f"state = {Row.WAITING} AND ({_IS_NEW} OR cluster NOT IN (SELECT value FROM json_each(?)))"
        if place is None:
            with self._database.writing() as db:
                db.execute(f"UPDATE rows SET cluster = '' WHERE {movable} AND cluster != ''", [self._homes])
            return
        overlap, saved = Window(), f"state = {Row.SAVED} AND round = {self._night}"
        with self._database.reading() as db:
            queues = f"SELECT queue FROM rows WHERE {saved} INTERSECT SELECT queue FROM rows WHERE {movable}"
            saved += f" AND queue IN ({','.join(str(queue) for (queue,) in db.execute(queues, [self._homes]))})"
            for (row,) in db.execute(f"SELECT id FROM rows WHERE {saved} AND id <= {self._last}"):
                self._is_counted[row] = True
        for part in map(self._load, self._parts(f"({movable} OR {saved})", self._homes)):
            settled, window = len(overlap.rows) // 2, part.only(set(part.rows), overlap) if overlap.rows else part
            clusters = place(window.examples, window.tasks) if window.rows else []
            overlap = window.only(window.rows[-_OVERLAP:])
            with self._database.writing() as db:
                db.executemany(
                    f"UPDATE rows SET cluster = ?1 WHERE id = ?2 AND state = {Row.WAITING} AND cluster != ?1",
                    zip(clusters[settled:], window.rows[settled:], strict=True),
                )

    def select(self, most_held_back: int, spent: Collection[str] = ()) -> bool:
        """Loads the next rows of one cluster. False if no row waits: the examples in memory then stay.

        The cluster of the device's latest work is trained last, since a device is said to be in its last one. Only
        "", and then those whose allowance is `spent`, come after it.
        """
        counts, window = self._next_window(spent)
        self.counts["unknown_task"] = sum(self.unknown_tasks.values())
        for words in self._skipped.in_words("skipped because"):
            log.warning("%s", words)
        self._skipped = Findings()
        with self._database.reading() as db:
            position = one(db, "SELECT position FROM device")
            to_hold = {name: _to_hold(db, self._night, name, counts, most_held_back) for name in counts}
            if counts and self.is_replay:  # rows that a replica has learnt cannot be held back
                untaught = counts[self.cluster] - len(set(window.rows) - set(self._was_to_hold))
                to_hold[self.cluster] = min(to_hold[self.cluster], max(untaught, 0))
            held = one(db, f"SELECT count(*) FROM held_back WHERE night = ? AND {IS_CONFIRMED}", self._night)
            parked = f"SELECT count(*) FROM rows JOIN queues ON queues.id = queue WHERE state = {Row.PARKED}"
            self.counts["rewritten"] = one(db, "SELECT coalesce(sum(unsure), 0) FROM files")
            self.counts["unsure"] = self.counts["rewritten"] + one(db, f"{parked} AND {_IS_THERE}")
            self._count_vanished(db)
            self.feedback = feedback.by_task(db, self._night)
            self.counts["thumbs_down"] = sum(each[Rating.DOWN] for each in self.feedback.values())
            unreported = "LEFT JOIN queues ON id = queue WHERE position IS NULL AND has_lapsed IS NOT 1"
            undone = one(db, f"SELECT coalesce(sum(count), 0) FROM forgotten {unreported}")
            self.counts["erased"] += max(0, undone - self._undone)
            self._undone = undone
            never_trained = f"SELECT id FROM rows WHERE {AMONG} AND {_IS_NEW} ORDER BY id"
            new = [row for (row,) in db.execute(never_trained, [json.dumps(window.rows.tolist())])]
        self.waiting = {name: count - to_hold[name] for name, count in counts.items()}
        self.total = position + sum(self.waiting.values())
        self.counts["usable"], self.counts["held_back"] = self.total - position, held + sum(to_hold.values())
        if not counts:
            self.first, self._held = position - len(self.examples), Window()
            return False
        self.first = position
        # From the middle, since the rows at either end may lie beside another task's, and be of that.
        count = to_hold[self.cluster]
        middle = set(new[max(0, len(new) - count + 1) // 2 :][: min(count, len(window.rows) - 1)])
        if self.is_replay:
            middle = set(self._was_to_hold)
        self._window, self._held = window.only(set(window.rows) - middle) if middle else window, window.only(middle)
        self.rule_counts = count_rules([self._changes[row] for row in self._window.rows])
        if (rows := self._held.rows.tolist()) != self._held_texts[0]:
            self._held_texts = rows, self.to_hold(rows)
        return True

    def _count_vanished(self, db: sqlite3.Connection) -> None:
        """Those that the servers have not heard of."""
        count, names = db.execute(
            "SELECT count(*), group_concat(DISTINCT name) FROM rows CROSS JOIN queues ON queues.id = queue "
            f"WHERE {HAS_VANISHED} AND position IS NULL"
        ).fetchone()
        if count > self.counts["vanished"]:
            log.warning("%d lines have gone untrained from %.200s: put them back.", count, names or "its data")
        self.counts["vanished"] = count

    def _next_window(self, spent: Collection[str]) -> tuple[dict[str, int], Window]:
        """How many rows wait in each cluster, and the usable ones among those that come next."""
        while True:
            with self._database.reading() as db:
                may_train = f"state = {Row.WAITING} AND NOT ({self._find_unknown_tasks(db)})"
                waiting = f"SELECT cluster, count(*) FROM rows AS own WHERE {may_train} AND id <= {self._last}"
                counts = dict(db.execute(f"{waiting} GROUP BY cluster ORDER BY ({_LATEST_WORK}), min(id)").fetchall())
                replayable = 0 if self.taught.is_set_aside else self.taught.examples
                taught, self._was_to_hold = saving.taught_rows(db, self.taught.leg, replayable)
            if not counts:
                return counts, Window()
            self.cluster, self.is_replay = min(counts, key=lambda name: (name in spent, not name)), bool(taught)
            self._window = self._held = Window()  # two at once may not fit
            rows = taught + self._was_to_hold or next(self._parts(f"{may_train} AND cluster = ?", self.cluster), [])
            if rows and (window := self._load(rows)).rows:
                counts[self.cluster] -= len(rows) - len(window.rows)
                return counts, window

    def _find_unknown_tasks(self, db: sqlite3.Connection) -> str:
        """Counts the rows that wait for one, and returns their condition. One that is trained again may have a home."""
        known, named = self.known_tasks, db.execute("SELECT id, task FROM queues WHERE task != ''")
        queues = ",".join(str(queue) for queue, task in named if known is not None and task not in known)
        is_unknown = f"cluster = '' AND queue IN ({queues})"
        theirs = f"rows JOIN queues ON queues.id = queue WHERE state = {Row.WAITING} AND {is_unknown}"
        self.unknown_tasks = dict(db.execute(f"SELECT task, count(*) FROM {theirs} GROUP BY task").fetchall())
        return is_unknown

    def rows_from(self, position: int) -> Sequence[int]:
        return self._window.rows[position - self.first :]

    def held_back_from(self, position: int) -> Sequence[int]:
        """The rows that a leg from this position holds back."""
        return self._held.rows if position == self.first else ()

    def is_spent(self, position: int) -> bool:
        """Whether `select` is due: the examples in memory are trained, or another process has withdrawn some."""
        rest = self.rows_from(position)
        if not rest:
            return position < self.total or self.is_replay
        with self._database.reading() as db:
            waits = one(db, f"SELECT count(*) FROM rows WHERE {AMONG} AND +state = {Row.WAITING}", json.dumps([*rest]))
        return bool(waits < len(rest))

    def commit_leg(self, position: int, ticket: pb.Ticket) -> list[tuple[str, int, int]]:
        """Writes down the rows that this ticket may train. Returns them as ranges of each source's sound lines."""
        night, held = self._night, self._held if position == self.first else Window()
        rows = self._window.rows[position - self.first :][: ticket.max_examples].tolist()
        leg = saving.LegRows(
            ticket.leg,
            night,
            ticket.cluster,
            rows,
            held.rows.tolist(),
            replayed=self.taught.leg if ticket.is_replay else 0,
        )
        with self._database.writing() as db:
            self.permit.check()
            if self.taught.leg and not ticket.is_replay:
                note_unsaved_passes(db, self.taught)
            saving.commit_leg(db, leg)
            if not ticket.is_replay:
                saving.note_rows(db, leg.number, start=position, rows=rows, held_back=leg.held_back)
            hold(db, night, ticket.cluster, position, self._held_texts[1] if held.rows else [])
            lines = db.execute(
                "SELECT coalesce(name, ''), seq, queue FROM rows JOIN queues ON queues.id = queue "
                "WHERE rows.id IN (SELECT value FROM json_each(?)) ORDER BY rows.id",
                [json.dumps(rows)],
            ).fetchall()
        ranges = ([*own] for _, own in groupby(enumerate(lines), key=lambda each: (each[1][1] - each[0], each[1][2])))
        return [(own[0][1][0], own[0][1][1], own[-1][1][1] + 1) for own in ranges]

    def has_an_unfinished_leg(self) -> bool:
        with self._database.reading() as db:
            return self.is_replay or bool(one(db, f"SELECT 1 FROM legs WHERE {saving.IS_UNFINISHED}"))

    def saved_tonight(self, most: int) -> Iterator[tuple[str, list[Tokens]]]:
        """For each cluster, a random sample of the examples saved there in this round, since any `forget`."""
        saved = f"FROM rows WHERE state = {Row.SAVED} AND round = {self._night} AND cluster != ''"
        saved += " AND position > (SELECT erased_through FROM device)"
        with self._database.reading() as db:
            sample = f"SELECT id {saved} AND cluster = ? ORDER BY random() LIMIT {most}"
            clusters = db.execute(f"SELECT DISTINCT cluster {saved}").fetchall()
            samples = {name: sorted(row for (row,) in db.execute(sample, [name])) for (name,) in clusters}
        for cluster, rows in samples.items():
            yield cluster, self.tokens_of(rows)

    def tokens_of(self, rows: Sequence[int]) -> list[Tokens]:
        """Of those whose text it still has, whatever their state."""
        encoder = self._encoder()
        encoded = (self._encode(text, encoder).encoded for text in self._texts.of(rows))
        return [each.as_tokens() for each in encoded if isinstance(each, Encoded)]

    def to_hold(self, rows: Sequence[int]) -> list[Held]:
        """What is kept of these rows if they are held back. Any whose text has gone is left out."""
        if not rows:
            return []
        held, encoder = [], self._encoder()
        for text in self._texts.of(rows):
            if example := self._encode(text, encoder).example:
                with suppress(Unusable):
                    held.append(Held.of(example, self._replacer, encoder))
        return held

    def summary(self, position: int) -> pb.Backlog:
        return pb.Backlog(
            position=position,
            total=min(self.total, position + MAX_EXAMPLES),
            mean_positions=self.examples.mean_positions,
            mean_answer=self.examples.mean_answer,
            longest=max(self.examples.longest, self.held_back.longest),
        )

    def progress(self) -> dict[str, Progress]:
        """For each followed file, and for the added examples that are remembered."""
        with self._database.reading() as db:
            planned = self.held_back_from(one(db, "SELECT position FROM device"))
            return tally.progress(db, self.followed, planned)

    def examine(self, first: Row = Row.WAITING) -> None:
        """Finds all the rows that must be skipped tonight. Otherwise each is found when it is first loaded."""
        is_there = f"queue IN (SELECT id FROM queues WHERE {_IS_THERE})"
        for rows in self._parts(f"state BETWEEN {first} AND {Row.SKIPPED} AND {is_there}"):
            self._load([row for row in rows if not self._is_counted[row]])

    def _load(self, rows: Sequence[int]) -> Window:
        """The usable ones. Others are skipped, or if their file has changed, left out until the next reading."""
        if (wanted := set(rows)) <= set(self._cached.rows):
            return self._cached if len(wanted) == len(self._cached.rows) else self._cached.only(wanted)
        self._cached, encoder, unusable = Window(), self._encoder(), list[tuple[Text, str]]()
        self._changes = {}
        ratings, waiting = list[tuple[int, Rating]](), list[int]()
        for text in self._texts.of(rows):
            reading, is_new = self._encode(text, encoder), not self._is_counted[text.row]
            if reading.rating:
                ratings.append((text.row, reading.rating))
            if encoded := reading.encoded:
                self._cached.add(text.row, encoded, text.digest, text.task, hash(text.source))
                self.counts["trimmed"] += encoded.trimmed and is_new
                self.counts["replaced"] += bool(reading.changes) and is_new
                self._changes[text.row] = reading.changes or {}
            elif reading.unknown_fields:
                waiting.append(text.row)
                if is_new:
                    self.counts["unknown_field"] += 1
                    self.unknown_fields.update({name.partition(".")[0] for name in reading.unknown_fields})
                    self._skipped.add(reading.why_not, text.source, text.line)
            elif reading.why_not:
                unusable.append((text._replace(record=None), reading.why_not))
        self._is_counted[rows] = True
        with self._database.writing() as db:
            usable = f"UPDATE rows SET state = {Row.WAITING}, position = NULL WHERE {AMONG} AND +state = {Row.SKIPPED}"
            db.execute(usable, [json.dumps(self._cached.rows.tolist())])
            skipping = f"UPDATE rows SET state = {Row.SKIPPED} WHERE {AMONG} AND +state <= {Row.SKIPPED}"
            db.execute(skipping, [json.dumps(waiting)])
            feedback.note(db, self._night, ratings)
            for text, why in unusable:
                self.has_moved |= (has_moved := text.is_of_a_file and why == _ERASED)
                its = f"id = {text.row} AND +state <= {Row.SKIPPED}"
                db.execute(f"UPDATE rows SET state = {Row.AWAY if has_moved else Row.SKIPPED} WHERE {its}")
                # One with a position was counted before an update, so the servers have heard of it.
                if one(db, f"SELECT position IS NULL FROM rows WHERE {its}") and not has_moved:
                    self.counts["erased" if why == _ERASED else "skipped"] += 1
                    self._skipped.add(why, text.source, text.line)
        return self._cached

    def _encode(self, text: Text, encoder: Encoder) -> _Reading:
        if text.record is None:
            return _Reading(why_not=_ERASED)
        try:
            line = self._fields.read(text.record, is_queued=not text.is_of_a_file)
            example, changes = self._replacer.replace_and_tell(line.example, text.chain)
            encoded = encoder.encode_or_explain(example)
        except ThumbsDown:
            return _Reading(rating=Rating.DOWN)
        except UnknownField as why:
            return _Reading(why_not=str(why), unknown_fields=why.names)
        except (Broken, Unusable) as why:
            return _Reading(why_not=str(why))
        return _Reading(encoded, rating=Rating.of(line.verdict), example=example, changes=changes)

    def _parts(self, which: str, *values: object) -> Iterator[list[int]]:
        """These rows in windows of equal size, since a short last one would say little of its task."""
        # The index of states would have all the rest sorted again for each window.
        which, after = f"FROM rows NOT INDEXED WHERE {which} AND id > ? AND id <= {self._last}", 0
        with self._database.reading() as db:
            count = one(db, f"SELECT count(*) {which}", *values, after)
        size = count and math.ceil(count / math.ceil(count / self._most_rows))
        while size:
            with self._database.reading() as db:
                rows = [row for (row,) in db.execute(f"SELECT id {which} ORDER BY id LIMIT {size}", [*values, after])]
            if not rows:
                return
            after = rows[-1]
            yield rows


def _to_hold(db: sqlite3.Connection, night: int, cluster: str, waiting: dict[str, int], most: int) -> int:
    """How many more of that cluster's rows to hold back. Unplaced ones count as any cluster's, if they are all."""
    if not most or (not cluster and len(waiting) > 1):
        return 0
    its = "cluster = ?2" if cluster else "?2 = ''"
    held = one(db, f"SELECT count(*) FROM held_back WHERE night = ?1 AND {its} AND {IS_CONFIRMED}", night, cluster)
    count = f"SELECT count(*) FROM rows WHERE {_IS_NEW} AND state ="
    saved = one(db, f"{count} {Row.SAVED} AND round = ?1 AND {its}", night, cluster)
    if held < one(db, f"{count} {Row.HELD_BACK} AND round = ?1 AND {its}", night, cluster):
        saved = 0  # their share was held back and erased, and new examples do not make up for it
    new = min(waiting[cluster], one(db, f"{count} {Row.WAITING} AND cluster = ?", cluster))
    earlier = one(db, "SELECT position FROM device") - saved
    return int(max(0, min(how_many(new + saved + held, most, earlier) - held, new, waiting[cluster] - 1)))
