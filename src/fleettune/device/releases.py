"""Fetches each release of the clusters that a device has trained in lately, without being asked."""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fleettune.device.adapter import Adapters
from fleettune.device.adapter_folder import CLUSTER_NAME, AdapterFolder
from fleettune.device.disk import Disk
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused

log = logging.getLogger(__name__)

LONGEST_REST_S = 60.0
FOLLOWED_NIGHTS = 7
"""A device follows a cluster that has no name until it has trained for so many nights without it."""


class Subscription:
    def __init__(self, servers: Servers, disk: Disk, folder: Path, limits: Limits) -> None:
        self._servers, self._disk, self._folder, self._limits = servers, disk, folder, limits
        self._adapters = AdapterFolder(folder)
        self._given_up: set[tuple[int, str, int]] = set()
        self._lacked_room: set[tuple[int, str, int]] = set()
        self._no_rollbacks: set[tuple[int, str, int]] = set()
        self._warned: dict[str, int] = {}
        self._checked_in: int | None = None

    def follow(self, cluster: str, night: int) -> None:
        notes = self._disk.notes
        if notes.clusters.get(cluster) != night:
            recent = {name: last for name, last in notes.clusters.items() if last > night - FOLLOWED_NIGHTS}
            notes.clusters = recent | {cluster: night}
            self._disk.save_notes()

    def stay_for(self, night: int, say_hello: Callable[[], pb.HelloReply], config: ModelConfig, in_turn: bool) -> bool:
        """Fetches once that round has been reviewed. Where nobody measures, no device is kept until the close.

        False if a backup is restored meanwhile, since the round may then be waiting for this device.
        """
        while (hello := say_hello()).epoch <= self._disk.notes.epoch and self._followed(hello):
            if (hello.reviewed or hello.round != night) and not (in_turn and hello.fetch_in_s):
                self.fetch(hello, config)
                break
            if not hello.held_back:
                break
            self._servers.rest(hello.fetch_in_s or min(hello.call_again_s, LONGEST_REST_S))
        return hello.epoch <= self._disk.notes.epoch

    def fetch(self, hello: pb.HelloReply, config: ModelConfig) -> None:
        """Oldest first, so that versions only move forward. What the cap or the disk has no room for waits a round."""
        notes = self._disk.notes
        self._warn_of_failing(hello)
        if self._checked_in != hello.round:
            self._checked_in = hello.round
            with suppress(OSError):  # which must not stop its training
                self._adapters.drop_damaged()
        for cluster in self._followed(hello).intersection(hello.serving) - notes.clusters.keys():
            self.follow(cluster, hello.round)
        if not ((followed := self._followed(hello)) and hello.released):
            return
        adapters = Adapters(self._servers, config, self._folder, self._limits, notes.model)

        def note(offer: pb.AdapterReply) -> None:
            self._disk.record_fetch(hello.round, offer)
            notes.highest_version = max(notes.highest_version, offer.version)

        self._prefer(hello.cluster, followed)  # first, so that `adapter` does not follow a link that it is to leave
        for version, cluster in (due := self._due(hello, followed, adapters)):
            if version < notes.highest_version:  # the last one was later than `hello` said
                continue
            if self._lacks_room(hello.round, due) and not self._may_pass((hello.round, cluster, version), adapters):
                continue
            try:
                released = adapters.update(cluster, note)
                log.info("Version %d of %s is in %s.", released.version, released.cluster, released.folder)
                self._adapters.keep_only({*followed, *filter(self._adapters.is_named, hello.withheld)})
            except (Refused, UserError, OSError) as error:
                if isinstance(error, Refused) and error.reason != Reason.BYTE_CAP:
                    raise
                log.warning("Version %d of %s is not fetched yet: %s", version, cluster, error)
                put_off = self._lacked_room if isinstance(error, Refused | OSError) else self._given_up
                put_off.add((hello.round, cluster, version))
            finally:
                self._limits.settle()
                notes.spending = self._limits.booked
                self._disk.save_notes()
                self._disk.record(hello.round, "rested", **self._limits.traffic.report())
        self._prefer(hello.cluster, followed)
        for cluster in followed.intersection(hello.labels):
            with suppress(OSError):  # a full disk: the next call tries again
                self._adapters.rename(cluster, hello.labels[cluster] or cluster)

    def drop_undone(self, hello: pb.HelloReply) -> None:
        self._adapters.drop_undone(self._servers, hello.era)

    def lacking(self) -> list[str]:
        followed = filter(CLUSTER_NAME.fullmatch, self._disk.notes.clusters)
        return [cluster for cluster in followed if not self._adapters.version_of(cluster)]

    def is_left_without(self, hello: pb.HelloReply) -> bool:
        """Whether a restore has left it without a release, which will be too old for it once it has trained again."""
        released = self._followed(hello).intersection(hello.released)
        has_all = self._adapters.in_use.exists() and all(map(self._adapters.version_of, released))
        return hello.open and hello.era != self._disk.notes.era and bool(released) and not has_all

    def _due(self, hello: pb.HelloReply, followed: set[str], adapters: Adapters) -> list[tuple[int, str]]:
        """The releases to fetch now, in order. Each shuts out lower numbers until a close renumbers them."""
        has, highest = self._adapters.version_of, self._disk.notes.highest_version
        due = [
            (version, cluster)
            for version, cluster in sorted((hello.released.get(name, 0), name) for name in followed)
            if version > has(cluster) and version >= highest and (hello.round, cluster, version) not in self._given_up
        ]
        if len(due) < 2 or self._limits.bytes_a_night is None or self._lacks_room(hello.round, due):
            return due
        sizes = {each: size for each in due if (size := adapters.download_size(each[1]))}
        if len(sizes) < 2 or self._limits.affords(sum(sizes.values())):
            return due
        longest_waiting = min(sizes, key=lambda each: has(each[1]))  # or the lowest would take each round's allowance
        return [each for each in due if each >= longest_waiting or each not in sizes]

    def _lacks_room(self, night: int, due: list[tuple[int, str]]) -> bool:
        return any((night, cluster, version) in self._lacked_room for version, cluster in due)

    def _may_pass(self, attempt: tuple[int, str, int], adapters: Adapters) -> bool:
        """Only a rollback is worth shutting out a release that waits for room. It asks once."""
        if attempt in self._lacked_room or attempt in self._no_rollbacks:
            return False
        if not (is_rollback := adapters.is_rolled_back(attempt[1])):
            self._no_rollbacks.add(attempt)
        return is_rollback

    def _prefer(self, cluster: str, followed: set[str]) -> None:
        if cluster in followed:
            with suppress(UserError):  # the application has put something of its own in the link's place
                self._adapters.prefer(cluster)

    def _warn_of_failing(self, hello: pb.HelloReply) -> None:
        for cluster in hello.failing:
            if hello.reviewed and self._warned.get(cluster) != hello.round:
                self._warned[cluster] = hello.round
                log.warning(
                    "The release of %s gets this device's own examples wrong%s. They may be of another task: "
                    "ask the operator to declare it, and name it with --task.",
                    cluster,
                    "" if cluster in hello.released else ", so it keeps what it has",
                )

    def _followed(self, hello: pb.HelloReply) -> set[str]:
        """The ledger remembers its clusters even if its notes are lost. An application may load any named task's."""
        named = filter(self._adapters.is_named, hello.released)
        return set(filter(CLUSTER_NAME.fullmatch, [*self._disk.notes.clusters, *hello.serving, hello.cluster, *named]))
