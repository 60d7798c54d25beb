"""Fetches each release of the clusters that a device has trained in lately, without being asked."""

import logging
from contextlib import suppress
from pathlib import Path

from fleettune.device.adapter import Adapters
from fleettune.device.adapter_folder import CLUSTER_NAME, AdapterFolder
from fleettune.device.comparing import Unmeasured
from fleettune.device.disk import Disk
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused

log = logging.getLogger(__name__)

FOLLOWED_NIGHTS = 7
"""A device follows a cluster that has no name until it has trained for so many nights without it."""


class Subscription:
    def __init__(self, servers: Servers, disk: Disk, folder: Path, limits: Limits) -> None:
        self._servers, self._disk, self._limits = servers, disk, limits
        self._folder = AdapterFolder(folder)
        self._period: tuple[int, int, bool] | None = None
        self._settled: set[tuple[str, int]] = set()
        """The releases that it need not look at again until a round opens or has its verdicts."""
        self._measured: set[tuple[str, int]] = set()
        self._unmeasured: set[tuple[str, int]] = set()
        self._has_reported = False

    def follow(self, cluster: str, night: int) -> None:
        notes = self._disk.notes
        if notes.clusters.get(cluster) != night:
            recent = {name: last for name, last in notes.clusters.items() if last > night - FOLLOWED_NIGHTS}
            notes.clusters = recent | {cluster: night}
            self._disk.save_notes()

    def hear(self, hello: pb.HelloReply) -> None:
        """Takes each reply to a hello. The ledger remembers a device's clusters even if its notes are lost."""
        self._folder.drop_undone(self._servers, hello.era)
        for cluster in [] if self._disk.notes.clusters else filter(CLUSTER_NAME.fullmatch, hello.serving):
            self.follow(cluster, hello.round)

    def followed(self, hello: pb.HelloReply) -> set[str]:
        """An application may load any named task's adapter."""
        named = filter(self._folder.is_named, hello.released)
        own = hello.cluster, self._folder.preferred()
        return set(filter(CLUSTER_NAME.fullmatch, [*self._disk.notes.clusters, *own, *named]))

    def fetch(self, hello: pb.HelloReply, adapters: Adapters) -> None:
        """What the cap or the disk has no room for waits a round, and what it cannot measure waits for a later call.

        Before its turn to download it only measures, since the split servers may be gone by then.
        """
        if self._period != (period := (hello.era, hello.round, hello.reviewed)):
            self._period, self._has_reported = period, False
            self._settled, self._measured, self._unmeasured = set(), set(), set()
            with suppress(OSError):  # which must not stop its training
                self._folder.drop_damaged()
        followed, has = self.followed(hello), self._folder.version_of
        offered = followed.intersection(hello.released)
        # In rising order no release needs a new number. Under a cap, the one that has waited longest goes first.
        order = hello.released.__getitem__ if self._limits.bytes_a_night is None else has
        for cluster in sorted(sorted(offered), key=order):
            number, is_own = hello.released[cluster], cluster == hello.cluster
            is_due = number > has(cluster) or (is_own and cluster != self._folder.preferred())
            # A new number in mid-round has every head renumbered, so only a device with nothing asks for one.
            can_wait = hello.open and 0 < has(cluster) < number < self._disk.notes.highest_version
            if (
                is_due
                and not can_wait
                and (cluster, number) not in (self._measured if hello.fetch_in_s else self._settled)
            ):
                self._update(hello, cluster, adapters)
            with suppress(OSError):  # a full disk: the next call tries again
                self._folder.rename(cluster, hello.labels[cluster] or cluster)
        if offered and not self._has_reported:
            with suppress(OSError):
                self._folder.keep_only(followed)
            self._has_reported = self._servers.say_holdings(self._folder.holdings(hello.era))

    def _update(self, hello: pb.HelloReply, cluster: str, adapters: Adapters) -> None:
        notes, release = self._disk.notes, (cluster, hello.released[cluster])
        done = self._measured if hello.fetch_in_s else self._settled

        def note(offer: pb.AdapterReply) -> None:
            self._disk.record_fetch(hello.round, offer)
            notes.highest_version = max(notes.highest_version, offer.version)

        try:
            if hello.fetch_in_s:
                adapters.measure(cluster, is_own=cluster == hello.cluster)
            else:
                adapters.update(cluster, note, floor=notes.highest_version, is_own=cluster == hello.cluster)
            done.add(release)
        except Unmeasured:
            if release in self._unmeasured:
                return  # as at each call, all day, while no split server is rented
            self._unmeasured.add(release)
            log.warning("It keeps what it has until a split server lets it measure the release of %s.", cluster)
        except (Refused, UserError, OSError) as error:
            if isinstance(error, Refused) and error.reason != Reason.BYTE_CAP:
                raise
            log.warning("Version %d of %s is not fetched yet: %s", release[1], cluster, error)
            done.add(release)
        self._has_reported = False
        self._limits.settle()
        notes.spending = self._limits.booked
        self._disk.save_notes()
        self._disk.record(hello.round, "rested", **self._limits.traffic.report())
