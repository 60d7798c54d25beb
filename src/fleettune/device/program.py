"""The device's program: each night, check in, train a leg, hand it in, and again until nothing is left."""

import logging
import sys
import time
from array import array
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.adopting import Adopting
from fleettune.device.disk import Disk
from fleettune.device.download import Download
from fleettune.device.examples.backlog import Backlog, Progress
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.held_back import Night, neighbours_in, places_in_runs
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.replacing import Replacer, Rule
from fleettune.device.examples.sources import Source
from fleettune.device.forerunners import Bookmarks
from fleettune.device.legs import Legs
from fleettune.device.limits import Limits, Stopped
from fleettune.device.placing import Placing
from fleettune.device.servers import Servers
from fleettune.model.base import BaseModel
from fleettune.model.heap import map_large_blocks, return_freed_memory
from fleettune.model.parts import identity_of
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import depot_of
from fleettune.wire.identity import Credentials, derive_key
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused

log = logging.getLogger(__name__)

MOST_READINGS = 3
"""Of files that keep moving as they are read. The last is trained as it is."""


class Device:
    _base: BaseModel
    _placing: Placing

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
    ) -> None:
        """`sources` gives what there is to train in a round; `memory_bytes` is what training may use.

        Without a `base`, the device downloads the layers that it needs. If it `measures`, it holds a few examples
        back, and its night may last until the round has closed. It replaces the secrets that the deployment names, and
        those of `replace`. If it `fetches` releases, it does so between nights. If it `waits_at_cap`, it sits out a
        round in which this cap has stopped it before.
        """
        self._limits = limits or Limits()
        self._servers = Servers(link, coordinators, credentials.name, self._limits)
        self._disk = Disk(folder)
        self._notes = self._disk.notes
        bookmark_key = credentials.bookmark_key or derive_key(credentials.key_pem, credentials.name)
        self._bookmarks = self._disk.bookmarks = Bookmarks(bookmark_key, folder)
        self._is_of_a_depot = depot_of(credentials.name) != credentials.name
        self._given_base, self._download = base, Download(self._servers, self._disk.model)
        self._sources = sources
        self._most_memory = self._memory_bytes = memory_bytes
        self._limits.resume(*self._notes.spending)
        self._limits.save_count, self._limits.spent_by_fetch = self._save_notes, AdapterFolder(folder).spent_by_fetch
        self._kind, self._waits_at_cap = kind, waits_at_cap
        self._link = link
        self._on_progress = on_progress
        self._adopting = Adopting(
            self._servers, link, self._disk, folder, self._limits, measures=measures, fetches=fetches
        )
        self._legs = Legs(self._servers, link, self._disk, self._limits, self._adopting.subscription)
        self._own_rules, self._replacing_key = replace, derive_key(credentials.key_pem, "replacing secrets")
        self._replacer: Replacer | None = None
        self._night = self._token_limit = self._missing = 0
        self._most_in_memory = sys.maxsize
        self.progress: dict[str, Progress] | None = None
        """How far each source that it read has got, once it has been in an open round."""

    def night(self, after: int = 0) -> int:
        """Waits for a round later than `after`, does all that it can in it, and returns its number."""
        while True:
            try:
                with self._disk.erasing_if_revoked():
                    return self._take_part(after)
            except Stopped:
                self._settle()
                raise
            except Refused as refusal:
                if refusal.reason != Reason.NEW_ERA:
                    raise
                log.warning("Round %d: beginning again, since %s.", self._night, refusal.why)
                self.progress = None

    def _take_part(self, after: int) -> int:
        self._settle()  # a disk that is still full fails here, at no cost to the link
        self._disk.trim_history()
        with suppress(Refused):  # by the cap
            self._legs.deliver()
        self._night, epoch = after + 1, self._notes.epoch
        self._legs.begin_night()
        try:
            hello = self._wait_for_round(after)
            self._night, self._token_limit, self._servers.era = hello.round, hello.token_limit, hello.era
            epoch = max(epoch, hello.epoch)
            self._legs.deliver()  # before any reading, which would put other examples in the update's places
            self._adopting.begin(hello)
            self._start_replacing([*hello.replace, *self._own_rules])
            self._check_model(hello)
            self._fetch_if_due(hello)
            why = self._train(hello) if hello.open else "the round has closed"
        except Refused as refusal:
            self._disk.record(self._night, "refused", reason=refusal.reason, why=refusal.why)
            if refusal.reason in (Reason.NOT_ENROLLED, Reason.WRONG_MODEL, Reason.NEW_ERA):
                raise
            if refusal.reason == Reason.BYTE_CAP:
                self._notes.capped = self._limits.spending[0], self._limits.bytes_a_night
                self._servers.say_stopped(pb.CheckInRequest(round=self._night, kind=self._kind, at_byte_cap=True))
            log.warning("Round %d: stopped with %d examples saved: %s.", self._night, self._saved, refusal.why)
            why = refusal.reason
        finally:
            self._link.hang_up()
        self._settle()
        self._disk.record(self._night, "finished", why=why, **self._limits.traffic.report())
        if why not in set(Reason):
            self._stand_by()
        if self._adopting.is_awaited and why != Reason.BYTE_CAP:
            try:
                self._adopting.measure(self._night, self._base, self._token_limit)
            finally:
                self._link.hang_up()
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
        except Refused as refusal:
            if refusal.reason != Reason.TOO_SMALL:
                raise
        finally:
            self._link.hang_up()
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

    @property
    def _inventory(self) -> Inventory:
        return self._disk.inventory

    def _start_replacing(self, rules: Sequence[Rule]) -> None:
        """What was held back under fewer rules may have secrets, which a server could learn from it."""
        self._replacer = Replacer(rules, self._replacing_key) if rules else None
        if (names := self._replacer.names if self._replacer else []) != self._notes.replacing:
            if Counter(names) - Counter(self._notes.replacing):
                self._disk.held_back.erase()
            self._notes.replacing = names
            self._disk.save_notes()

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
            self._servers.rest(hello.call_again_s)
            hello = self._hello()
        return hello

    def _hello(self) -> pb.HelloReply:
        hello = self._servers.hello()
        if hello.round != self._limits.spending[0]:
            self._limits.count_from(hello.round)
            self._notes.capped = 0, None  # after a restore that round's number comes again
        self._adopting.hear(hello)
        return hello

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
        return max(0, self._inventory.position - position) if night == self._night else 0

    def _check_model(self, hello: pb.HelloReply) -> None:
        if self._given_base and (own := identity_of(self._given_base)) != hello.model:
            raise Refused(Reason.WRONG_MODEL, f"this device has the model {own} and the cluster {hello.model}")
        if hello.model != self._notes.model and hasattr(self, "_base"):
            del self._base
        self._disk.use_model(hello.model)
        self._base = self._given_base or self._download.complete(layers=1, model=hello.model)
        if not self._base.config.is_small:
            map_large_blocks()

    def _read_as_heir(self) -> Backlog:
        """A depot's device that has saved nothing may have lost a former name."""
        backlog, inventory = self._read(), self._inventory
        if inventory.position or inventory.has_inherited or not self._is_of_a_depot:
            return backlog
        if not (forerunners := self._bookmarks.of_forerunners(inventory, self._servers)):
            return backlog
        log.warning("This device was %s: what it saved then is not trained again.", " and ".join(forerunners))
        inventory.inherit(forerunners.values())
        del backlog
        self._placing.release()
        return self._read()

    def _read(self, tries: int = MOST_READINGS) -> Backlog:
        held, sources = self._disk.held_back, self._sources(self._night)
        held.drop_unconfirmed(self._inventory.position)
        most = 0 if held.has(self._night) else self._adopting.most_held_back
        backlog = self._queue(sources, most)
        newest, chosen = backlog.held_back.some(0, most), held.chosen_in(self._night)
        already = sum(len(each.examples) for each in chosen)
        if chosen and backlog.total > max(each.queue_end for each in chosen):  # lines have turned up since
            most = max(0, self._adopting.most_held_back - already)
        places = self._places_to_hold(backlog, most, chosen) if most else None
        if places is not None:  # only a reading shows that the newest may be of another task
            del backlog
            self._placing.release()
            backlog = self._queue(sources, 0, {index for place in places.values() for index in place})
            backlog.counts["held_back"] += already
        if tries > 1 and any(source.has_moved() for source in sources):
            log.info("Reading again, since files were moved meanwhile.")
            del backlog
            self._placing.release()
            return self._read(tries - 1)
        if places is not None:
            self._disk.record(self._night, "held_back_from_runs", runs=len(places))
            examples = backlog.held_back.some(0, most)
            held.add_runs(self._night, backlog.first, examples, places, backlog.examples.digests, backlog.total)
        else:
            in_turn = range(backlog.in_turn)
            neighbours = neighbours_in(backlog.examples.digests, in_turn, in_turn)
            held.add(self._night, backlog.first, newest, neighbours, backlog.total)
        held.drop_forsaken(self._inventory.queued_before(backlog.total))
        self._disk.keep_strays(backlog.still_put_off(self._disk.strays))
        self._disk.save_inventory()
        return_freed_memory()
        self._memory_bytes = self._limits.memory_for_training(self._most_memory)
        order = {"order": backlog.order} if backlog.order else {}
        self._disk.record(self._night, "read", position=backlog.first, **backlog.counts, **order)
        return backlog

    def _places_to_hold(self, backlog: Backlog, most: int, chosen: Sequence[Night]) -> dict[range, range] | None:
        """None if the reading's own choice will do. After those `chosen` tonight, only runs that lack any have some."""
        newest, digests = backlog.held_back.some(0, most), backlog.examples.digests
        has_runs = newest or (chosen and backlog.in_turn)
        tasks = self._placing.chooser.sure_runs(newest, backlog.held_back_tasks) if has_runs else {}
        runs = [*tasks]
        for run in self._placing.chooser.put_off_runs():  # they alone can measure a cluster founded for them
            if not self._disk.held_back.waits_for(digests[run.start : run.stop]):
                runs.append(range(run.start + len(newest), run.stop + len(newest)))
        if chosen:
            runs = [run for run in runs if not any(each.is_among(digests[run.start : run.stop]) for each in chosen)]
            return places_in_runs(runs, most, {run: tasks[run] for run in runs if run in tasks}) or None
        is_one_run = runs in ([], [range(backlog.in_turn + len(newest))])
        return None if is_one_run else places_in_runs(runs, most, tasks)

    def _queue(self, sources: Sequence[Source], newest: int, others: Collection[int] = ()) -> Backlog:
        encoding = encoder(self._base.folder, self._token_limit)
        put_off = [*self._put_off, *self._disk.strays]
        backlog = Backlog(
            self._inventory, sources, encoding, newest, self._replacer, others, put_off, self._most_in_memory
        )
        self._placing.read(backlog)
        return backlog

    def _train(self, hello: pb.HelloReply) -> str:
        """Returns why there is no more to do."""
        self._disk.train_in(hello.era, hello.era_positions)
        self.progress, self._missing = {}, 0
        self._placing = Placing(self._servers, self._link, self._base, self._disk, self._limits, hello)
        self._put_off, self._ledger_position = array("Q"), hello.position
        self._notes.began = self._night, self._inventory.position - self._saved
        self._most_in_memory = self._limits.examples_in_memory()
        backlog = self._read_as_heir()
        while True:
            if self.progress != (progress := backlog.progress()):
                self.progress = progress
                self._on_progress(progress)
            if backlog.total > self._inventory.position:
                self._limits.require(self._legs.least_bytes)
            started, is_reordered = time.monotonic(), False
            reply = self._check_in(request := self._describe(backlog), backlog)
            if reply.HasField("finished"):
                self._report(backlog, reply.finished)
                self._placing.release()
                return reply.finished
            if reply.HasField("position"):
                self._disk.held_back.drop_unconfirmed(self._inventory.position)
                self._ledger_position, bookmark = reply.position, self._bookmarks.read(reply.bookmark)
                undone = max(0, self._inventory.position - reply.position)
                self._notes.began = self._night, reply.position - max(0, self._saved - undone)
                self._missing += self._inventory.catch_up(reply.position, bookmark)
            elif reply.HasField("token_limit"):
                log.warning("Cutting examples to %d tokens, which is the most that it may train.", reply.token_limit)
                self._token_limit = reply.token_limit
            elif reply.HasField("centres"):
                self._placing.centres = reply.centres
                is_reordered = self._put_off_strays(backlog)
            elif reply.HasField("stray_wait_s"):
                self._placing.wait(reply, backlog, self._inventory.position - backlog.first)
            elif reply.HasField("put_off"):
                self._put_off_examples_for(request.cluster, backlog)
            elif reply.HasField("fetch_layers"):
                self._base = self._download.complete(reply.fetch_layers)
            else:
                waited_s = time.monotonic() - started
                self._legs.run(self._night, self._base, reply, backlog, self._placing.leg_stop, waited_s)
            is_reordered |= reply.WhichOneof("answer") in ("position", "token_limit", "put_off")
            while is_reordered or backlog.is_spent:
                was_a_part = backlog.has_more_in_turn
                del backlog  # two at once may not fit
                self._placing.release()
                backlog = self._read_as_heir()
                is_reordered = was_a_part and not self._limits.stopping.is_set() and self._put_off_strays(backlog)

    def _put_off_examples_for(self, cluster: str, backlog: Backlog) -> None:
        """Examples are acknowledged in one order, so those of a spent cluster would keep all others waiting."""
        indices = self._placing.chooser.for_cluster(
            self._placing.centres, self._inventory.position - backlog.first, cluster
        )
        self._put_off.extend(backlog.examples.digests[index] for index in indices)
        self._disk.record(self._night, "put_off", cluster=cluster, examples=len(indices))

    def _put_off_strays(self, backlog: Backlog) -> bool:
        """They may wait for many nights, so the disk remembers them."""
        first = self._inventory.position - backlog.first
        if indices := self._placing.chooser.in_the_way(self._placing.centres, first, backlog.has_more_in_turn):
            self._disk.keep_strays(backlog.put_off_on_disk(self._disk.strays) + backlog.digests_of(indices))
        return bool(indices)

    def _report(self, backlog: Backlog, why: str) -> None:
        if unsure := backlog.counts["unsure"]:
            log.warning(
                "%d examples may or may not have been trained already, so they are left out, and are not saved. "
                "To train them, start once with --retrain-unsure.",
                unsure,
            )
        if not backlog.counts["usable"] and any(backlog.counts[kind] for kind in ("broken", "skipped", "unread")):
            why = "none of its new data could be used, and `fleettune check` says why"
        left = backlog.total - self._inventory.position + unsure
        held = f", {count} held back to measure with," if (count := backlog.counts["held_back"]) else ""
        log.info("Round %d: %d examples saved%s and %d left; %s.", self._night, self._saved, held, left, why)

    def _describe(self, backlog: Backlog) -> pb.CheckInRequest:
        first = self._inventory.position - backlog.first
        request = pb.CheckInRequest(
            round=self._night,
            kind=self._kind,
            memory_bytes=self._memory_bytes,
            highest_version=self._notes.highest_version,
            avoid=self._legs.failed_server,
            lost_leg=self._legs.lost_leg,
            layers=self._download.layers,
            backlog=backlog.summary(),
            lines=pb.LineCounts(missing=self._missing, **backlog.counts),
        )
        self._adopting.describe(request)
        if len(backlog.examples):
            self._placing.describe(request, backlog, first, self._inventory.position < self._ledger_position)
            request.for_other_clusters = self._placing.chooser.for_other_clusters(
                self._placing.centres, first, request.cluster
            )
            request.can_put_off = backlog.may_have_other_work(request.for_other_clusters)
        return request

    def _check_in(self, request: pb.CheckInRequest, backlog: Backlog) -> pb.CheckInReply:
        def say_why(pause: str) -> None:
            if backlog.total > self._inventory.position:
                self._servers.say_stopped(
                    pb.CheckInRequest(round=self._night, kind=self._kind, pause=pause, backlog=backlog.summary())
                )

        self._servers.on_pause, said = say_why, ""
        try:
            while (reply := self._servers.check_in(request)).HasField("call_again_s"):
                if reply.why and reply.why != said:
                    log.info("Round %d: waiting, since %s.", self._night, said := reply.why)
                    self._disk.record(self._night, "waiting", why=said)
                self._servers.rest(reply.call_again_s)
                self._limits.require(request.ByteSize())
        finally:
            self._servers.on_pause = None
        return reply
