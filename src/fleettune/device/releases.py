"""Keeps the adapters of the clusters that a device has trained in lately as they should be, without being asked."""

import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fleettune.device.adapter import Adapters
from fleettune.device.adapter_files import Facts
from fleettune.device.adapter_folder import CLUSTER_NAME, AdapterFolder
from fleettune.device.comparing import Unmeasured
from fleettune.device.disk import Disk
from fleettune.device.holdings import holdings_in
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.device.vouching import drop_undone
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import FOLLOWED_NIGHTS, short_hash
from fleettune.wire.refusals import Reason, Refused

log = logging.getLogger(__name__)


@dataclass
class _Goal:
    """How far a device has got with one cluster's adapter, or with the link, since anything behind it last changed."""

    premises: object
    is_reached: bool = False
    trouble: str = ""
    wasted_downloads: int = 0
    calls_to_skip: int = 0


class Subscription:
    def __init__(self, servers: Servers, disk: Disk, folder: Path, limits: Limits) -> None:
        self._servers, self._disk, self._limits = servers, disk, limits
        self.folder = AdapterFolder(folder)
        self.commanded_in = 0
        """The operator's latest command that it has heard of."""
        self._period: tuple[int, int, bool] | None = None
        self._goals: dict[str, _Goal] = {}
        self._reported: pb.HoldingsRequest | None = None

    def follow(self, cluster: str, night: int) -> None:
        notes = self._disk.notes
        if notes.clusters.get(cluster) != night:
            recent = {name: last for name, last in notes.clusters.items() if last > night - FOLLOWED_NIGHTS}
            notes.clusters = recent | {cluster: night}
            self._disk.save_notes()

    def hear(self, hello: pb.HelloReply) -> None:
        """Takes each reply to a hello. The ledger remembers a device's clusters even if its notes are lost."""
        drop_undone(self.folder, self._servers, hello.era)
        for cluster in [] if self._disk.notes.clusters else filter(CLUSTER_NAME.fullmatch, hello.serving):
            self.follow(cluster, hello.round)

    def followed(self, hello: pb.HelloReply) -> set[str]:
        """An application may load any named task's adapter."""
        kept = (each for each in self.folder.clusters() if each in hello.weights or self.folder.version_of(each))
        named = filter(self.folder.is_named, kept)
        own = hello.cluster, self.folder.preferred()
        return set(filter(CLUSTER_NAME.fullmatch, [*self._disk.notes.clusters, *own, *named]))

    def fetch(self, hello: pb.HelloReply, adapters: Adapters) -> bool:
        """Does what can be done now, and returns whether that was all. Call it with every reply to a hello.

        Before its turn to download it only measures, since the split servers may be gone by then.
        """
        folder, has = self.folder, self.folder.version_of
        adapters.commanded_in = self.commanded_in = max(self.commanded_in, hello.commanded_in)
        adapters.installer.may_spend_all = not hello.open
        with suppress(OSError, UserError):  # what stops this is reported when it stops the download
            adapters.linker.follow(hello.link)
        followed = self.followed(hello)
        offered = followed.intersection(hello.released)
        if self._period != (period := (hello.era, hello.round, hello.reviewed)):
            self._period, self._goals, self._reported = period, {}, None
            with suppress(OSError):  # which must not stop its training
                folder.drop_damaged()
                for cluster in filter(folder.is_empty, folder.clusters().difference(hello.weights)):
                    folder.discard(cluster)  # no release is coming
                if offered:
                    folder.keep_only(followed)
        folder.save_memo()
        clusters = sorted(sorted(offered | folder.clusters()), key=has)  # under a cap, the longest wait goes first
        if self._limits.bytes_a_night is None:  # in rising order no release needs a new number
            clusters.sort(key=lambda each: hello.released.get(each, 0))
        reached = [self._update(hello, cluster, adapters, cluster in offered) for cluster in clusters]
        if hello.cluster in offered and hello.cluster != folder.preferred():
            reached.append(self._link(hello, adapters))
        holdings = holdings_in(folder, hello.era)
        if clusters and holdings != self._reported and self._servers.say_holdings(holdings):
            self._reported = holdings
        return all(reached)

    def _update(self, hello: pb.HelloReply, cluster: str, adapters: Adapters, is_offered: bool) -> bool:
        notes, link = self._disk.notes, self.folder.link_of(cluster)
        number, weights = hello.released.get(cluster, 0), hello.weights.get(cluster)
        if is_offered:
            with suppress(OSError):  # a full disk: the next call tries again
                self.folder.rename(cluster, hello.labels[cluster] or cluster)
        have = Facts.read(link)
        if have and have.version >= max(number, 1) and short_hash(have.sha256) == weights:
            return True
        # A new number in mid-round has every head renumbered, so a device that trains in it asks only if it must.
        trains = hello.open and hello.round in notes.clusters.values()
        keeps_numbers = bool(trains and have and have.version)

        def note(offer: pb.AdapterReply) -> None:
            self._disk.record_fetch(hello.round, offer)
            notes.highest_version = max(notes.highest_version, offer.version)

        def update() -> bool:
            return adapters.update(
                cluster,
                note,
                notes.highest_version,
                announced=weights,
                may_download=not hello.fetch_in_s,
                only_commands=not is_offered,
                may_renumber=not keeps_numbers,
            )

        def premises() -> object:
            return number, weights, is_offered, keeps_numbers, Facts.read(link)

        return self._pursue(hello, cluster, premises, update, adapters)

    def _link(self, hello: pb.HelloReply, adapters: Adapters) -> bool:
        def premises() -> object:
            return hello.cluster, bool(hello.fetch_in_s), self.folder.links(), self.folder.memo().tasks

        def link() -> bool:
            if hello.fetch_in_s:
                adapters.measure_link(hello.cluster)
            return bool(hello.fetch_in_s) or adapters.link(hello.cluster)

        return self._pursue(hello, "", premises, link, adapters) and not hello.fetch_in_s

    def _pursue(
        self,
        hello: pb.HelloReply,
        cluster: str,
        premises: Callable[[], object],
        attempt: Callable[[], bool],
        adapters: Adapters,
    ) -> bool:
        """Makes the attempt, unless it has succeeded on the same premises. `cluster` is empty for the link."""
        if (goal := self._goals.get(cluster)) is None or goal.premises != (self.commanded_in, premises()):
            goal = self._goals[cluster] = _Goal(None)
        if goal.is_reached or goal.calls_to_skip:
            goal.calls_to_skip = max(0, goal.calls_to_skip - 1)
            return goal.is_reached
        title, trouble = cluster or hello.cluster, ""
        adapters.installer.has_downloaded = adapters.installer.has_discarded = False
        try:
            goal.is_reached = attempt()
        except Unmeasured as unmeasured:
            trouble = f"It keeps what it has until {unmeasured.until} the release of {title}."
        except (Refused, UserError, OSError) as error:
            if isinstance(error, Refused) and error.reason != Reason.BYTE_CAP:
                raise
            trouble = f"The release of {title} is not fetched yet: {error}"
            if (
                adapters.installer.has_downloaded and adapters.installer.has_discarded
            ):  # a quota shows only once the bytes are spent
                goal.calls_to_skip, goal.wasted_downloads = 2**goal.wasted_downloads - 1, goal.wasted_downloads + 1
        before, goal.premises = goal.premises, (self.commanded_in, premises())
        if trouble and trouble != goal.trouble:
            log.warning("%s", trouble)
        if goal.is_reached or adapters.installer.has_downloaded or (before, goal.trouble) != (goal.premises, trouble):
            self._settle(hello.round)
        goal.trouble = trouble
        return goal.is_reached

    def _settle(self, night: int) -> None:
        self._limits.settle()
        self._disk.notes.spending = self._limits.booked
        with suppress(OSError):  # the other clusters' adapters, and the application, must not wait for room
            self._disk.save_notes()
            self._disk.record(night, "rested", **self._limits.traffic.report())
