"""The device's program: each night, check in, train a leg, hand it in, and again until nothing is left."""

import logging
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import cast

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.adopting import Adopting
from fleettune.device.announcing import OnRelease
from fleettune.device.asking_again import check_in_until_heard
from fleettune.device.disk import Disk, go_back
from fleettune.device.download import Download
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.erasing import Erased, void_permits
from fleettune.device.examples.following import MOST_READINGS, follow
from fleettune.device.examples.holding_again import hold_again
from fleettune.device.examples.inbox import Inbox
from fleettune.device.examples.line_list import LineList, list_key
from fleettune.device.examples.progress import Progress
from fleettune.device.examples.replacing import Replacer, Rule
from fleettune.device.examples.set_aside import legs_with_waiting_rows, note_stints
from fleettune.device.examples.sources import Source
from fleettune.device.examples.spent import park_taught
from fleettune.device.folder_term import Term
from fleettune.device.legs import Legs
from fleettune.device.limits import Limits, Stopped
from fleettune.device.parting import inherit_list
from fleettune.device.placing import Placing
from fleettune.device.placing_by_name import PlacingByName
from fleettune.device.servers import Listen, Servers
from fleettune.errors import UserError
from fleettune.model.base import BaseModel
from fleettune.model.fields import Fields
from fleettune.model.heap import map_large_blocks, return_freed_memory
from fleettune.model.parts import identity_of
from fleettune.model.tokens import Encoder
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Credentials, derive_key
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.repeats import QUESTION, Files
from fleettune.wire.task_names import some_names

log = logging.getLogger(__name__)


class Device:
    _base: BaseModel
    _placing: Placing | PlacingByName

    def __init__(
        self,
        credentials: Credentials,
        coordinators: Sequence[str],
        folder: Path,
        base: BaseModel | None,
        sources: Callable[[int], Sequence[Source]],
        memory_bytes: int,
        kind: str,
        link: Link,
        limits: Limits | None = None,
        measures: bool = True,
        replace: Sequence[Rule] = (),
        on_progress: Callable[[dict[str, Progress]], None] = lambda _: None,
        fetches: bool = True,
        waits_at_cap: bool = False,
        files: Files | None = "append",
        inbox: Inbox | None = None,
        on_release: OnRelease | None = None,
        fields: Fields | None = None,
        listen: Listen | None = None,
        term: Term | None = None,
    ) -> None:
        """It trains its queue, and what is new in the `sources` of a round. `memory_bytes` is what training may use.

        Without a `base`, the device downloads the layers that it needs. If it `measures`, it holds a few examples
        back, and its night may last until the round has closed. It replaces the secrets that the deployment names, and
        those of `replace`. If it `fetches` releases, it does so between nights. If it `waits_at_cap`, it sits out a
        round in which this cap has stopped it before. Without a `term`, it counts as a new start of its folder.
        """
        self._limits = limits or Limits()
        self._servers = Servers(link, coordinators, credentials.name, self._limits)
        self._disk = Disk(folder)
        self._list = LineList(self._disk.database, list_key(credentials), self._servers)
        self._inherit_list = partial(inherit_list, folder, credentials, self._servers)
        self._disk.prepare()
        self._notes = self._disk.notes
        self._given_base, self._download = base, Download(self._servers, self._disk.model)
        self._sources, self._files, self._inbox, self._fields = sources, files, inbox, fields
        self._most_memory = self._memory_bytes = memory_bytes
        self._limits.resume(*self._notes.spending)
        self._limits.save_count, self._limits.spent_by_fetch = self._save_notes, AdapterFolder(folder).spent_by_fetch
        self._servers.on_round, self._servers.listen = self._hear_of_round, listen
        self._servers.erasing_if_revoked = self._disk.erasing_if_revoked
        self._kind, self._waits_at_cap = kind, waits_at_cap
        self._link, self._servers.term = link, term or Term(folder, credentials.name)
        self._on_progress = on_progress
        self._adopting = Adopting(
            self._servers,
            link,
            self._disk,
            folder,
            self._limits,
            measures=measures,
            fetches=fetches,
            on_release=on_release,
        )
        self._legs = Legs(self._servers, link, self._disk, self._limits, self._adopting.subscription)
        self._servers.keep_up = lambda number: self._adopting.keep_up(number, getattr(self, "_base", None))
        self._own_rules, self._replacing_key = replace, derive_key(credentials.key_pem, "replacing secrets")
        self._disk.note_own_rules(replace)
        if base:
            self._disk.held_back.encoder = partial(encoder, base.folder)
        self._servers.on_rules = self._hear_of_rules
        self._replacer: Replacer | None = None
        """Under which the examples in memory were read."""
        self._night = self._token_limit = self._missing = 0
        self.progress: dict[str, Progress] | None = None
        """How far each source that it read has got, once it has been in an open round."""
        self._reported = dict[str, Progress]()
        """To `on_progress`, which must not hear it again after a reading that it has itself brought about."""

    def night(self, after: int = 0) -> int:
        """Waits for a round later than `after`, does all that it can in it, and returns its number."""
        self._reported, is_again = {}, False
        while True:
            try:
                with self._disk.erasing_if_revoked():
                    return self._take_part(after, is_again)
            except Erased:
                is_again = True
                log.info("Round %d: reading its examples again, since some may no longer be used.", self._night)
            except Stopped:
                self._settle()
                raise
            except OSError:
                self._obey_without_room()
                raise
            except Refused as refusal:
                if refusal.reason != Reason.NEW_ERA:
                    raise
                log.warning("Round %d: beginning again, since %s.", self._night, refusal.why)
                self.progress = None
            finally:
                self._link.hang_up()

    def _obey_without_room(self) -> None:
        self._servers.rest(0)  # the night is tried again and again, and each try's calls count against the cap
        with suppress(OSError, UserError), self._disk.erasing_if_revoked():
            self._adopting.obey_without_room(self._given_base or BaseModel(self._disk.model))

    def _take_part(self, after: int, is_again: bool = False) -> int:
        self._settle()  # a disk that is still full fails here, before it has cost the link a leg
        self._disk.trim_history()
        with suppress(Refused):  # by the cap
            if self._limits.bytes_a_night is not None and self._disk.pending():
                self._servers.hello()  # which says the round that the update counts against
            self._legs.deliver()
        self._night, epoch = after + 1, self._notes.epoch
        self._legs.begin_night()
        self._replacer = None
        try:
            hello = self._wait_for_round(after)
            self._night, self._token_limit, self._servers.era = hello.round, hello.token_limit, hello.era
            epoch = max(epoch, hello.epoch)
            self._disk.note_round(hello.epoch, hello.round)
            self._legs.deliver()  # before any reading, which would put other examples in the update's places
            if is_again:  # the application may forget at any rate
                self._limits.require(0)
            self._adopting.begin(hello)
            self._replacer = Replacer([*hello.replace, *self._own_rules], self._replacing_key)
            self._check_model(hello)
            self._fetch_if_due(hello)
            why = self._train(hello) if hello.open else "the round has closed"
        except Refused as refusal:
            self._disk.record(self._night, "refused", reason=refusal.reason, why=refusal.why)
            if refusal.reason in (Reason.NOT_ENROLLED, Reason.WRONG_MODEL, Reason.NEW_ERA):
                raise
            if refusal.reason == Reason.BYTE_CAP:
                self._servers.say_stopped(pb.CheckInRequest(round=self._night, kind=self._kind, at_byte_cap=True))
                self._notes.capped = min(self._night, self._limits.spending[0]), self._limits.bytes_a_night
            log.warning("Round %d: stopped with %d examples saved: %s.", self._night, self._saved, refusal.why)
            why = refusal.reason
        self._link.hang_up("aggregator")  # the coordinator's line stays, for standing by and for voting
        self._settle()
        self._disk.record(self._night, "finished", why=why, **self._limits.traffic.report())
        if why not in set(Reason):
            self._stand_by()
        if self._adopting.is_awaited and why != Reason.BYTE_CAP:
            try:
                self._adopting.measure(self._night, self._base, self._token_limit)
            finally:
                self._settle()
            self._disk.record(self._night, "rested", **self._limits.traffic.report())
        if epoch > self._notes.epoch:  # only now, so that a night which fails is tried again in the restored round
            self._notes.epoch = epoch
            self._disk.save_notes()
        return self._night

    def _stand_by(self) -> None:
        stays, memory = self._adopting.is_awaited, self._memory_bytes
        request = pb.CheckInRequest(round=self._night, kind=self._kind, memory_bytes=memory, stays=stays)
        try:
            self._legs.stand_by(request, self._base)
        finally:
            self._settle()

    def morning(self, in_turn: bool = True) -> bool:
        """Stays for the last round's releases, on a device that will wait for no other. False if a restore undid it."""
        if not hasattr(self, "_base"):
            return True
        try:
            with self._disk.erasing_if_revoked():
                return self._adopting.stay_for(self._night, self._hello, self._base, in_turn)
        finally:
            self._link.hang_up()

    def _fetch_if_due(self, hello: pb.HelloReply) -> None:
        self._adopting.fetch_if_due(hello, getattr(self, "_base", None))

    def _hear_of_rules(self, deployments: Sequence[str]) -> bool:
        """Returns whether the examples in memory were read under fewer rules for secrets. None may then be used."""
        self._disk.hear_of_rules([*deployments, *self._own_rules])
        is_stale = self._replacer is not None and any(rule not in self._replacer.rules for rule in deployments)
        if is_stale:
            with suppress(OSError):  # a leg is refused anyway, and the night begins again
                void_permits(self._disk.database)
        return is_stale

    def _wait_for_round(self, after: int) -> pb.HelloReply:
        """Waits for a later round. After a restore any counts, since what was finished may have been lost."""
        hello = self._hello()
        if self._waits_at_cap and tuple(self._notes.capped) == (hello.round, self._limits.bytes_a_night):
            after = max(after, hello.round)
        if hello.round <= after and hello.epoch <= self._notes.epoch:
            self._prepare(hello)
        while hello.round <= after and hello.epoch <= self._notes.epoch:
            if hello.model != self._notes.model:
                self._prepare(hello)
            self._fetch_if_due(hello)
            goes_on = self._adopting.fetch_base_gguf(hello)
            if self._limits.spending[1] > self._notes.spending[1] + (self._limits.bytes_a_night or inf) / 100:
                self._save_notes()
            if not goes_on:
                self._servers.rest(hello.call_again_s, until_after=hello.round)
            hello = self._hello()
        return hello

    def _hello(self) -> pb.HelloReply:
        if self._inbox:
            self._inbox.take(partial(self._limits.sleep, 0))
        self._adopting.hear(hello := self._servers.hello())
        if hello.stints:
            with suppress(OSError):  # a full disk must not keep a rollback out
                note_stints(self._disk.database, hello)
        return hello

    def _hear_of_round(self, round: int, spent: int) -> None:
        is_stale = (self._servers.epoch, round + 1) == tuple(self._notes.latest_round)  # from a coordinator that lags
        if round != self._limits.spending[0] and not is_stale:
            self._limits.count_from(round, spent)
            self._notes.capped = 0, None  # after a restore that round's number comes again

    def _prepare(self, hello: pb.HelloReply) -> None:
        """Downloads the model while there is time, as far as the cap allows."""
        try:
            self._check_model(hello)
        except Refused as refusal:
            if refusal.reason != Reason.BYTE_CAP:
                raise
        self._settle()

    def _save_notes(self) -> None:
        self._notes.spending = self._limits.booked
        self._disk.save_notes()

    def _settle(self) -> None:
        self._limits.settle()
        self._save_notes()

    @property
    def _saved(self) -> int:
        """In this round, over all of its tries."""
        night, position = self._notes.began
        return max(0, self._disk.position - position) if night == self._night else 0

    def _check_model(self, hello: pb.HelloReply) -> None:
        if self._given_base and (own := identity_of(self._given_base)) != hello.model:
            raise Refused(Reason.WRONG_MODEL, f"this device has the model {own} and the cluster {hello.model}")
        if hello.model != self._notes.model and hasattr(self, "_base"):
            del self._base
        self._disk.use_model(hello.model)
        self._base = self._given_base or self._download.complete(layers=1, model=hello.model)
        if not self._base.config.is_small:
            map_large_blocks()

    def _read(self, hello: pb.HelloReply) -> Backlog:
        """Brings the database up to date with the inbox, the files and the operator's orders."""
        note_stints(self._disk.database, hello)
        sources, check = partial(self._sources, self._night), partial(self._limits.sleep, 0)
        left_in_inbox = self._inbox.take(check) if self._inbox else 0
        followed = follow(self._disk.database, sources, self._files or cast(Files, hello.files) or None, check)
        fields = (self._fields or Fields()).ignoring(hello.ignore_fields)
        backlog = Backlog(
            followed, self._night, self._encoder, self._token_limit, self._replacer, hello.retrains, fields
        )
        backlog.counts["unread"] += left_in_inbox
        return backlog

    def _encoder(self) -> Encoder:
        self._limits.sleep(0)  # a long backlog is read a part at a time, and a stop must not wait for all
        return encoder(self._base.folder, self._token_limit)

    def _catch_up(self, hello: pb.HelloReply) -> Backlog:
        """Learns from the list what another disk has done under this name, and reads the examples."""
        since, saved = self._disk.position, self._saved
        self._list.catch_up(hello, partial(go_back, hello))
        undone = max(0, since - self._disk.position)
        self._notes.began = self._night, self._disk.position - max(0, saved - undone)
        backlog = self._read(hello)
        self._missing += self._disk.missing_since(since)
        return backlog

    def _select(self, backlog: Backlog, spent: set[str]) -> None:
        """Loads the next examples to train."""
        self._placing.release()
        backlog.select(self._adopting.most_held_back, spent)
        if self._disk.is_private and (backlog.taught.is_set_aside or not backlog.is_replay):
            with self._disk.database.writing() as db:
                parked = park_taught(db, backlog.taught, backlog.followed.unseen)
            if parked:
                backlog.select(self._adopting.most_held_back, spent)
        self._placing.read(backlog)
        return_freed_memory()
        self._memory_bytes = self._limits.memory_for_training(self._most_memory)
        self._disk.record(self._night, "read", position=self._disk.position, **backlog.counts)

    def _train(self, hello: pb.HelloReply) -> str:
        """Returns why there is no more to do."""
        self._disk.train_in(hello)
        self._inherit_list()
        self.progress, self._missing = {}, 0
        if hello.is_private:
            self._placing = PlacingByName(self._servers)
        else:
            self._placing = Placing(self._servers, self._link, self._base, self._disk, self._limits, hello)
        self._notes.began = self._night, self._disk.position - self._saved
        backlog = self._catch_up(hello) if self._list.differs_from(hello) else self._read(hello)
        readings, spent = 1, set[str]()
        self._adopting.note_new_examples(self._night)
        if self._adopting.most_held_back:
            sought = self._notes.unheld
            self._notes.unheld = hold_again(self._disk.database, hello.era, self._night, backlog.to_hold, sought)
        self._legs.recall(backlog)
        backlog.place(None)
        placed_by, is_due = None, True
        while True:
            if placed_by != self._placing.key:
                placed_by, is_due = self._placing.key, True
                backlog.place(None if placed_by is None else self._placing.clusters_of)
            if self._placing.centres.grouping or not hello.has_centres:
                is_due |= backlog.known_tasks != (known := {*self._placing.centres.labels})
                backlog.known_tasks = known
            if is_due or backlog.is_spent(self._disk.position):
                self._select(backlog, spent)
            if backlog.has_moved and readings < MOST_READINGS:
                backlog, readings, placed_by, is_due = self._read(hello), readings + 1, None, True
                continue
            position = self._disk.position
            self.progress = backlog.progress()
            if self._reported != self.progress:
                self._reported = self.progress
                self._on_progress(self.progress)
            if backlog.total > position:
                self._limits.require(self._legs.least_bytes)
            request = self._describe(backlog, spent)
            if not self._list.store(hello.era, self._night):
                backlog, placed_by, is_due = self._catch_up(hello), None, True
                continue
            started = time.monotonic()
            reply = self._check_in(request, backlog)
            is_due = reply.WhichOneof("answer") in ("position", "token_limit", "put_off", "taught")
            if reply.HasField("finished"):
                self._report(backlog, reply.finished)
                self._placing.release()
                return reply.finished
            if hello.retrains and reply.commanded_in > hello.commanded_in:  # which may have made an order lapse
                raise Erased
            if reply.HasField("position"):
                backlog, placed_by = self._catch_up(hello), None
            elif reply.HasField("token_limit"):
                log.warning("Cutting examples to %d tokens, which is the most that it may train.", reply.token_limit)
                self._token_limit = reply.token_limit
                backlog = self._read(hello)
            elif reply.HasField("taught"):
                if self._list.ranges.is_unknown(reply.taught):
                    self._catch_up(hello)
                    self._list.ranges.recall(reply.taught)
                    backlog, placed_by = self._read(hello), None
                backlog.taught = reply.taught
            elif reply.HasField("centres"):
                self._placing.centres = reply.centres
            elif reply.HasField("stray_wait_s"):
                self._placing.wait(reply, backlog, position - backlog.first)
                if reply.may_rehearse:
                    self._legs.rehearse_meanwhile(request, self._base)
            elif reply.HasField("put_off"):
                spent.add(backlog.cluster)
                self._disk.record(self._night, "put_off", cluster=request.cluster)
            elif reply.HasField("fetch_layers"):
                self._base = self._download.complete(reply.fetch_layers)
            else:
                waited_s, ticket = time.monotonic() - started, pb.Ticket.FromString(reply.ticket.body)
                rows = backlog.commit_leg(position, ticket)
                self._disk.record(self._night, "chosen", leg=ticket.leg, position=position, rows=rows)
                self._legs.run(self._night, self._base, reply, backlog, partial(self._leg_stop, backlog), waited_s)

    def _leg_stop(self, backlog: Backlog, first: int, cluster: str) -> int:
        """A leg has only the rows that its ranges name."""
        covered = self._list.ranges.covered(backlog.rows_from(backlog.first + first))
        return min(self._placing.leg_stop(first, cluster), first + covered)

    def _report(self, backlog: Backlog, why: str) -> None:
        counts = backlog.counts
        if counts["rewritten"]:
            log.warning("%d lines are neither trained nor saved, since %s", counts["rewritten"], QUESTION)
        if parked := counts["unsure"] - counts["rewritten"]:
            log.warning(
                "%d examples are parked, since this state folder cannot tell whether they were trained. "
                "`fleettune queue` lists them, and `fleettune queue train` or `drop` settles them.",
                parked,
            )
        for task, waiting in backlog.unknown_tasks.items():
            log.warning("%d examples wait, since no task is called %r: see `fleettune task`.", waiting, task)
        if not (counts["usable"] or parked) and any(counts[kind] for kind in ("broken", "skipped", "unread")):
            why = "none of its new data could be used, and `fleettune check` says why"
        if counts["thumbs_down"]:
            log.info("%d thumbs-down with no correction are counted, and not trained.", counts["thumbs_down"])
        left = backlog.total - self._disk.position + counts["unsure"] + counts["unknown_task"] + counts["unknown_field"]
        held = f", {count} held back to measure with," if (count := counts["held_back"]) else ""
        log.info("Round %d: %d examples saved%s and %d left; %s.", self._night, self._saved, held, left, why)

    def _describe(self, backlog: Backlog, spent: set[str]) -> pb.CheckInRequest:
        position, others = self._disk.position, backlog.waiting.keys() - {backlog.cluster}
        is_private = self._disk.is_private
        request = pb.CheckInRequest(
            round=self._night,
            kind=self._kind,
            memory_bytes=self._memory_bytes,
            highest_version=self._notes.highest_version,
            avoid=self._legs.failed_server,
            fitting_answers=self._legs.fitter.fitting_answers(),
            layers=self._download.layers,
            backlog=backlog.summary(position),
            lines=pb.LineCounts(missing=self._missing, **backlog.counts),
            unknown_fields=some_names(name for name, _ in backlog.unknown_fields.most_common(3)),
            feedback=[pb.Feedback(task=task, **ratings) for task, ratings in sorted(backlog.feedback.items())],
            rule_counts=backlog.rule_counts,
            for_other_clusters=sum(backlog.waiting[name] for name in others if name),
            can_put_off=bool(others - spent),
            taught=backlog.taught if is_private or backlog.taught.leg or backlog.has_an_unfinished_leg() else None,
            rows=self._list.ranges.of(backlog.rows_from(position), backlog.held_back_from(position)),
            set_aside_legs=legs_with_waiting_rows(self._disk.database),
            replays=backlog.is_replay and backlog.total > position,
        )
        if backlog.unknown_tasks:  # which may have been declared since
            request.unknown_tasks[:] = some_names(backlog.unknown_tasks)
            request.grouping = self._placing.centres.grouping
        self._adopting.describe(request)
        if len(backlog.examples) and not backlog.is_replay:
            self._placing.describe(request, backlog, position - backlog.first)
        return request

    def _check_in(self, request: pb.CheckInRequest, backlog: Backlog) -> pb.CheckInReply:
        def say_why(pause: str) -> None:
            if backlog.total > (position := self._disk.position):
                self._servers.say_stopped(
                    pb.CheckInRequest(
                        round=self._night, kind=self._kind, pause=pause, backlog=backlog.summary(position)
                    )
                )

        def say_waiting(why: str) -> None:
            if why not in said:
                said.add(why)
                log.info("Round %d: waiting, since %s.", self._night, why)
                self._disk.record(self._night, "waiting", why=why)

        self._servers.on_pause, said = say_why, set[str]()
        check_in = partial(check_in_until_heard, self._servers, self._limits, request, say_waiting)
        try:
            while (reply := check_in()).HasField("call_again_s"):
                say_waiting(reply.why)
                if reply.may_rehearse:
                    self._legs.rehearse_meanwhile(request, self._base)
                self._servers.rest(reply.call_again_s)
                self._limits.require(request.ByteSize())
        finally:
            self._servers.on_pause = None
        return reply
