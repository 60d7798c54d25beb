"""The device's program: each night, check in, train a leg, hand it in, and again until nothing is left."""

import logging
import time
from collections.abc import Callable, Sequence
from itertools import groupby
from pathlib import Path

from fleettune.device.disk import Disk, Parcel
from fleettune.device.download import Download
from fleettune.device.examples import Examples, Source, encoder, source_id
from fleettune.device.leg import Leg
from fleettune.device.servers import Servers
from fleettune.model.base import BaseModel
from fleettune.model.heap import map_large_blocks, return_freed_memory
from fleettune.model.parts import identity_of
from fleettune.model.projection import folds
from fleettune.model.tokens import Encoder
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Credentials
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)

STEPS_TO_KNOW_PACE = 4


class Device:
    _base: BaseModel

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
    ) -> None:
        """`sources` gives what there is to train in a round; `memory_bytes` is what training may use.

        Without a `base`, the device downloads the layers that it needs.
        """
        self._servers = Servers(link, coordinators, credentials.name)
        self._disk = Disk(folder)
        self._notes = self._disk.notes
        self._given_base, self._download = base, Download(self._servers, folder / "model")
        self._sources = sources
        self._memory_bytes = memory_bytes
        self._kind = kind
        self._link = link
        self._night = 0
        self._failed_legs = self._saved = 0
        self._failed_server = ""
        self.progress: dict[str, tuple[int, int]] | None = None
        """Once it has been in an open round: the acknowledged and the usable examples of each source that it read."""

    def night(self, after: int = 0) -> int:
        """Waits for a round later than `after`, does all that it can in it, and returns its number."""
        self._disk.trim_history()
        self._deliver()
        self._night = after + 1
        try:
            hello = self._wait_for_round(after)
            self._night = hello.round
            why = self._train(self._read(hello.token_limit)) if hello.open else "the round has closed"
        except Refused as refusal:
            self._disk.record(self._night, "refused", reason=refusal.reason, why=refusal.why)
            if refusal.reason in (Reason.NOT_ENROLLED, Reason.WRONG_MODEL):
                raise
            log.warning("Round %d: refused: %s.", self._night, refusal.why)
            why = refusal.reason
        finally:
            self._link.hang_up()
        self._disk.record(self._night, "finished", why=why)
        return self._night

    def _wait_for_round(self, after: int) -> pb.HelloReply:
        """After a restore any round counts as later, and what the device had finished may have been lost."""
        hello = self._servers.hello()
        self._check_model(hello)
        if hello.round <= after and hello.epoch <= self._notes.epoch:
            while hello.round <= after and hello.epoch <= self._notes.epoch:
                self._servers.rest(hello.call_again_s)
                hello = self._servers.hello()
            self._check_model(hello)
        if hello.epoch > self._notes.epoch:
            self._notes.keep_only(())
            self._notes.epoch = hello.epoch
            self._disk.save_notes()
        return hello

    def _check_model(self, hello: pb.HelloReply) -> None:
        if self._given_base and (own := identity_of(self._given_base)) != hello.model:
            raise Refused(Reason.WRONG_MODEL, f"this device has the model {own} and the cluster {hello.model}")
        self._base = self._given_base or self._download.complete(layers=1)
        if not folds(self._base.config):
            map_large_blocks()

    def _read(self, token_limit: int) -> list[Examples]:
        sources, notes = self._sources(self._night), self._notes
        notes.keep_only({source.name for source in sources})
        unread = [source for source in sources if not source.size or notes.finished.get(source.name) != source.size]
        shelves = self._shelve_all(unread, encoder(self._base.folder, token_limit)) if unread else []
        return_freed_memory()
        return shelves

    def _shelve_all(self, sources: list[Source], encoder: Encoder) -> list[Examples]:
        return [examples for source in sources if (examples := self._shelve(source, encoder)) is not None]

    def _shelve(self, source: Source, encoder: Encoder) -> Examples | None:
        try:
            examples = Examples(source, encoder)
        except OSError as error:
            log.warning(
                "Cannot read %s (%s): mend that, and it is trained in a later round.", source.name, error.strerror
            )
            return None
        if len(examples) and self._notes.openings.setdefault(source.name, examples.opening) != examples.opening:
            log.warning("%s has been rewritten, and is left out: give new examples a new name.", source.name)
            return None
        if unusable := examples.counts["broken"] + examples.counts["skipped"]:
            log.warning("%s: left out %d, for lack of a prompt or a completion, or as too long.", source.name, unusable)
        self._disk.record(
            self._night, "read", source=source.id, name=source.name, usable=len(examples), **examples.counts
        )
        return examples

    def _train(self, shelves: list[Examples]) -> str:
        """Returns why there is no more to do."""
        self.progress, self._saved = {}, 0
        while True:
            unfinished = [examples for examples in shelves if self._position(examples) < len(examples)]
            started = time.monotonic()
            reply = self._check_in(self._describe(unfinished, shelves))
            if reply.HasField("finished"):
                self._report(shelves, reply.finished)
                done = (examples.source for examples in shelves if examples not in unfinished)
                self._notes.finished |= {source.name: source.size for source in done}
                self._disk.save_notes()
                return reply.finished
            if reply.HasField("position"):
                self._notes.positions[unfinished[0].source.name] = reply.position
            elif reply.HasField("fetch_layers"):
                self._base = self._download.complete(reply.fetch_layers)
            else:
                self._run_leg(reply, unfinished[0], time.monotonic() - started)

    def _report(self, shelves: list[Examples], why: str) -> None:
        self.progress = {each.source.name: (min(self._position(each), len(each)), len(each)) for each in shelves}
        left = sum(usable - acknowledged for acknowledged, usable in self.progress.values())
        log.info("Round %d: %d examples saved and %d left; %s.", self._night, self._saved, left, why)

    def _describe(self, unfinished: list[Examples], shelves: list[Examples]) -> pb.CheckInRequest:
        request = pb.CheckInRequest(
            round=self._night,
            kind=self._kind,
            memory_bytes=self._memory_bytes,
            pace=pb.Pace(**self._notes.pace),
            highest_version=self._notes.highest_version,
            avoid=self._failed_server,
            layers=self._download.layers,
        )
        if unfinished:
            examples, *later = unfinished
            position = self._position(examples)
            request.fingerprint = examples.fingerprint(position)
            request.backlog.CopyFrom(
                pb.Backlog(
                    source=examples.source.id,
                    position=position,
                    total=len(examples),
                    later=sum(len(other) - self._position(other) for other in later),
                    mean_positions=examples.mean_positions,
                    mean_answer=examples.mean_answer,
                )
            )
        elif last := next(filter(len, reversed(shelves)), None):
            request.fingerprint = last.fingerprint(len(last))  # its task may have changed during its last leg
        return request

    def _check_in(self, request: pb.CheckInRequest) -> pb.CheckInReply:
        while (reply := self._servers.check_in(request)).HasField("call_again_s"):
            self._servers.rest(reply.call_again_s)
        return reply

    def _run_leg(self, reply: pb.CheckInReply, examples: Examples, waited_s: float) -> None:
        leg, position = Leg(self._link, self._base, reply.ticket), self._position(examples)
        ticket = leg.ticket
        self._servers.leave_for(ticket.seconds)
        try:
            self._accept(ticket, reply.why, waited_s)
            batches = examples.batches(position, position + ticket.max_examples, ticket.batch, ticket.max_positions)
            request = leg.run(batches, least_steps=1 if self._notes.pace else STEPS_TO_KNOW_PACE)
        except (Refused, TryAgain) as failure:
            if isinstance(failure, Refused):
                self._disk.record(self._night, "refused", reason=failure.reason, why=failure.why, leg=ticket.leg)
            self._record_steps(leg)
            self._disk.record(self._night, "abandoned", leg=ticket.leg, why=str(failure))
            self._servers.back_off(self._failed_legs)
            self._failed_legs, self._failed_server = self._failed_legs + 1, ticket.server
            return
        self._record_steps(leg)
        self._failed_legs, self._failed_server, self._notes.pace = 0, "", leg.pace()
        self._disk.put_parcel(
            Parcel(self._night, ticket.cluster, examples.source.name, position, list(reply.aggregators), request)
        )
        self._deliver()
        self._servers.leave_for(ticket.seconds)

    def _accept(self, ticket: pb.Ticket, why: str, waited_s: float) -> None:
        plan = {"cut": ticket.cut, "rank": ticket.rank, "batch": ticket.batch, "why": why}
        handed = {"cluster": ticket.cluster, "version": ticket.version, "leg": ticket.leg}
        self._disk.record(self._night, "handed", **handed, **plan, check_in_ms=round(1000 * waited_s, 1))
        if ticket.version < self._notes.highest_version:
            raise Refused(Reason.OLDER_VERSION, f"this device has trained on version {self._notes.highest_version}")
        self._notes.highest_version = ticket.version
        self._disk.save_notes()

    def _record_steps(self, leg: Leg) -> None:
        runs = []
        for (number, version, _), group in groupby(
            enumerate(leg.applied), lambda at: (at[1].leg, at[1].version, at[1].step - at[0])
        ):
            steps = [stamp.step for _, stamp in group]
            runs.append([number, version, steps[0], len(steps)])
        self._disk.record(
            self._night,
            "trained",
            leg=leg.ticket.leg,
            version=leg.ticket.version,
            steps=len(leg.step_s),
            seconds=round(sum(leg.step_s), 3),
            applied=runs,
            step_ms=[round(1000 * seconds) for seconds in leg.step_s],
        )

    def _deliver(self) -> None:
        """Sends the outbox until it is answered. Only an acknowledgement moves the device past those examples."""
        if (parcel := self._disk.parcel()) is None:
            return
        request, receipt, started = parcel.request, parcel.receipt, time.monotonic()
        update = f"u{receipt.leg}"
        work = {"examples": receipt.examples, "tokens": receipt.tokens, "steps": receipt.steps, "loss": request.loss}
        span = {"source": source_id(parcel.source), "position": parcel.position}
        self._disk.record(parcel.night, "sent", update=update, cluster=parcel.cluster, **span, **work)
        sending_s = len(request.factors) / self._notes.pace.get("bytes_per_s", 1e5)
        try:
            reply = self._servers.hand_in(request, parcel.aggregators, sending_s)
        except Refused as refusal:
            self._disk.record(parcel.night, "refused", update=update, reason=refusal.reason, why=refusal.why)
        else:
            waited_ms = round(1000 * (time.monotonic() - started), 1)
            self._disk.record(parcel.night, "acked", update=update, carried=reply.carried, ms=waited_ms)
            self._notes.positions[parcel.source] = parcel.position + receipt.examples
            self._saved += receipt.examples
        self._disk.clear_parcel()

    def _position(self, examples: Examples) -> int:
        return self._notes.positions.get(examples.source.name, 0)
