"""Decides which cluster trains each of a device's examples, and tells the coordinator about them."""

import logging
from collections.abc import Sequence
from functools import cache
from statistics import fmean
from typing import NamedTuple

from fleettune.device.disk import Disk
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.encoding import Examples, encoder
from fleettune.device.examples.erasing import Permit
from fleettune.device.examples.tasks import home_after_retraining
from fleettune.device.limits import Limits, measuring_bytes
from fleettune.device.servers import Servers
from fleettune.device.training.answer_record import AnswerRecord
from fleettune.device.training.choosing import Chooser
from fleettune.device.training.evaluation import Known, losses_under
from fleettune.device.training.fingerprint import Fingerprints
from fleettune.device.training.gradient import Sketcher
from fleettune.device.training.voting import FEWEST_VOTERS, NO_TASK
from fleettune.model.base import BaseModel
from fleettune.model.batch import Tokens
from fleettune.model.tokens import Encoder
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_CANDIDATES
from fleettune.wire.fingerprint import BLANK, TELLING
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain

log = logging.getLogger(__name__)

TRIES = 8
"""To measure losses, over about half a minute. Sketches then decide alone."""


class _Latest(NamedTuple):
    """An example of the device's latest work, as the night's first placing found it. The device ends in its cluster."""

    key: int | None
    digest: int
    cluster: str


class Placing:
    """One device's choices in one round. `first` is always the index of the next example in `backlog.examples`."""

    chooser: Chooser

    def __init__(
        self, servers: Servers, link: Link, base: BaseModel, disk: Disk, limits: Limits, hello: pb.HelloReply
    ) -> None:
        """Make it before the examples are read."""
        self._servers, self._base, self._disk, self._limits = servers, base, disk, limits
        self._link = Permit(disk.database).over(link)
        self._night, self._token_limit = hello.round, hello.token_limit
        self._sketcher = Sketcher(base, hello.old_sketches)
        self._fingerprints = Fingerprints(
            self._sketcher, disk.fingerprint, lambda: self.centres.founded_at, lambda: self.centres.labels
        )
        self._ballots = self._fingerprints.ballots
        self._record = AnswerRecord(disk.fingerprint.with_suffix(".answers"), hello.old_release_clusters)
        self._known: Known = {}
        self._standing = 0, False
        """The digest of the next run's first example, and whether that run is surely no cluster's."""
        self._waiting: dict[tuple[int, bool], str] = {}
        """For what each run last waited. One that turns out to be surely no cluster's asks for another census."""
        self._cluster = ""
        """That in which the examples in memory were placed, if any."""
        self._has_strays = False
        self._latest: _Latest | None = None
        self.centres = pb.Centres()

    @property
    def key(self) -> int | None:
        """Changes whenever `clusters_of` may. None while there is no cluster."""
        owned = tuple(each for each in zip(self.centres.clusters, self.centres.centres, strict=True) if each[0])
        answers = tuple(each.SerializeToString() for each in self.centres.answer_sets)
        return hash((owned, frozenset(self.centres.labels.items()), answers)) if owned else None

    def clusters_of(self, examples: Examples, tasks: Sequence[str]) -> list[str]:
        """The cluster of each of some consecutive examples, which is blank if its work is surely no cluster's."""
        reader = cache(self._encoder)
        chooser = Chooser(self._sketcher, examples, tasks, self._losses, self._ballots, reader, self._record)
        clusters, latest = chooser.clusters(self.centres), self._latest
        for cluster, labels_E in chooser.tied_answers(self.centres):
            self._record.tie(cluster, labels_E)
        unnamed = [index for index, task in enumerate(tasks) if not task]
        self._has_strays = chooser.has_strays(self.centres)
        if chooser.are_few:
            for at, name in zip(unnamed, self._ballots.placed([examples.digests[at] for at in unnamed]), strict=True):
                heir = clusters[at] if name in (None, NO_TASK) else self.centres.heirs.get(name, name)
                clusters[at] = heir if heir in self.centres.clusters else ""
        else:
            self._ballots.note_placed({examples.digests[index]: clusters[index] for index in unnamed})
        if (index := chooser.latest_work) is not None and (not latest or latest.key == self.key):
            self._latest = _Latest(self.key, examples.digests[index], clusters[index])
        elif latest and latest.digest in examples.digests:
            self._latest = latest._replace(cluster=clusters[examples.digests.index(latest.digest)])
        return clusters

    def read(self, backlog: Backlog) -> None:
        """Sketches the examples that are in memory."""
        self._cluster = backlog.cluster
        losses, reader = (None, None) if self._cluster else (self._losses, self._encoder)
        examples, tasks = backlog.examples, backlog.tasks
        self.chooser = Chooser(self._sketcher, examples, tasks, losses, encoder=reader, record=self._record)

    def release(self) -> None:
        """Lets go of the examples, since two readings may not fit in memory."""
        vars(self).pop("chooser", None)

    def describe(self, request: pb.CheckInRequest, backlog: Backlog, first: int) -> None:
        """Fills in the cluster and the fingerprint."""
        examples, fingerprints, run = backlog.examples, self._fingerprints, self.chooser.run_at(first)
        self.chooser.describe(request, self.centres, first)
        if request.HasField("sighting") and run.start <= len(examples) // 2 < run.stop:  # they are from the middle
            request.sighting.examples += len(backlog.held_back)
        if self._cluster:
            request.cluster, request.is_surely_stray = self._cluster, False
        elif self._has_strays and first < len(examples) and self.chooser.are_few:
            request.is_stray = request.is_surely_stray = True  # they have voted so, or were enough to tell
        else:
            request.has_no_votes = self.chooser.are_few and len(examples) + len(backlog.held_back) >= FEWEST_VOTERS
        if self._latest:
            request.home = self._latest.cluster
        elif (home := home_after_retraining(self._disk.database)) in self.centres.clusters:
            request.home = home
        if request.backlog.total == request.backlog.position:
            request.cluster = request.home or request.cluster
        self._standing = examples.digests[run.start], request.is_surely_stray
        request.has_waited = self._standing in self._waiting or (self._standing[0], True) in self._waiting
        waits, is_needless = request.is_surely_stray, run.task or run.stop - run.start < TELLING
        request.fingerprint = BLANK if is_needless else fingerprints.latest(examples, first, run.stop, waits)

    def wait(self, reply: pb.CheckInReply, backlog: Backlog, first: int) -> None:
        """Rests while a cluster may be founded for its next examples. The history says why, once for each reason."""
        run = self.chooser.run_at(first)
        if self._waiting.get(self._standing) != reply.why:
            self._waiting[self._standing] = reply.why
            self._disk.record(self._night, "waiting", why=reply.why, examples=run.stop - first)
            log.info("Round %d: %d examples wait for %s.", self._night, run.stop - first, reply.why)
        self._servers.rest(reply.stray_wait_s)

    def leg_stop(self, first: int, cluster: str) -> int:
        """Returns where a leg in that cluster must end, and notes the answers that it will train there."""
        if cluster == self._cluster:
            stop = self.chooser.next_stray(self.centres, first)
        else:
            stop = self.chooser.leg_stop(self.centres, first, cluster)
        self._record.note_trained(cluster, self.chooser.labels_E[first:stop], self.centres)
        return stop

    def _encoder(self) -> Encoder:
        """It is too large to keep while the device trains."""
        return encoder(self._base.folder, self._token_limit)

    def _losses(self, clusters: Sequence[str], examples: Sequence[Tokens]) -> dict[str, list[float]] | None:
        """Each example's loss under each cluster's release, through a split server. They stay on the device."""
        known = len(self._known)
        for failures in range(TRIES):
            tickets = dict[str, pb.Sealed]()
            for first in range(0, len(clusters), MOST_CANDIDATES):
                tickets.update(self._servers.candidates(clusters[first : first + MOST_CANDIDATES]).tickets)
            bodies = (pb.EvaluationTicket.FromString(each.body) for each in tickets.values())
            cost = sum(measuring_bytes(self._base.config, each, examples) for each in bodies)
            if tickets.keys() != {*clusters} or not self._limits.affords(cost):
                return None
            try:
                losses = {name: self._under(tickets[name], examples) for name in clusters}
            except (Refused, TryAgain) as failure:
                log.debug("could not compare %s: %s", " and ".join(clusters), failure)
                self._servers.back_off(failures)
                continue
            if len(self._known) > known:
                means = {name: round(fmean(each), 3) for name, each in losses.items()}
                self._disk.record(self._night, "compared", examples=len(examples), losses=means)
            return losses
        return None

    def _under(self, ticket: pb.Sealed, examples: Sequence[Tokens]) -> list[float]:
        try:
            return losses_under(self._link, self._base, ticket, examples, self._token_limit - 1, known=self._known)[0]
        finally:
            self._link.hang_up("split")
