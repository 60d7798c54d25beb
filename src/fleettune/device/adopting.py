"""A device's part in releases: it votes on each night's versions, and fetches those that it is to use."""

import logging
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from math import inf
from pathlib import Path

from fleettune.device.adapter import Adapters
from fleettune.device.adapter_files import WEIGHTS_FILE
from fleettune.device.announcing import Announcer, OnRelease
from fleettune.device.base_gguf import BaseGguf
from fleettune.device.comparing import Comparer
from fleettune.device.disk import Disk
from fleettune.device.examples.tasks import home_after_retraining, new_tasks, renamed_tasks
from fleettune.device.limits import Limits
from fleettune.device.releases import Subscription
from fleettune.device.servers import KEEP_LINE_S, Servers
from fleettune.device.training.measuring import Measurer, vote
from fleettune.device.vouching import drop_undone
from fleettune.model.base import BaseModel
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)

LONGEST_REST_S = 60.0


class Adopting:
    def __init__(
        self,
        servers: Servers,
        link: Link,
        disk: Disk,
        folder: Path,
        limits: Limits,
        *,
        measures: bool,
        fetches: bool,
        on_release: OnRelease | None = None,
    ) -> None:
        self._servers, self._link, self._disk, self._limits = servers, link, disk, limits
        self.subscription = Subscription(servers, disk, folder, limits)
        self._folder = self.subscription.folder
        self._measures, self._fetches = measures, fetches
        self._announcer = Announcer(self._folder, on_release) if on_release else None
        self.most_held_back = 0
        """How many examples the device may hold back in this round."""
        self._may_be_awaited = False
        self._round = 0
        self._retry_at = inf
        """When a device in a round tries again what it could not do for its adapters."""
        self._gguf_given_up: tuple[int, bytes] | None = None
        """The round in which the download of a GGUF file has failed, and that file's hash."""

    def hear(self, hello: pb.HelloReply) -> None:
        """Takes each reply to a hello."""
        self.subscription.hear(hello)

    def begin(self, hello: pb.HelloReply) -> None:
        """Takes the reply with which the device joins a round."""
        self.most_held_back = hello.held_back if self._measures else 0
        has_offered, self._round = self._may_be_awaited and self._round == hello.round, hello.round
        may_have_lost_some = hello.position > 0 or not hello.open  # it must say so, or its silence would object
        self._may_be_awaited = has_offered or may_have_lost_some

    def note_new_examples(self, night: int) -> None:
        memo = self._folder.memo()
        names, last_row = new_tasks(self._disk.database, memo.seen_row, has_named=bool(memo.tasks))
        renamed, seen = renamed_tasks(self._disk.database, memo.seen_tasks, has_named=bool(memo.tasks))
        self.note_tasks(names | renamed, night, last_row)
        if seen != memo.seen_tasks:
            with self._folder.changing_memo() as memo:
                memo.seen_tasks = seen

    def note_tasks(self, names: Collection[str], night: int, last_row: int = 0) -> None:
        """Takes the tasks of the new examples that wait, with "" for those of none. `adapter` moves to one at once.

        They stand until a later round has new examples, since the release may come after any number without.
        """
        if names:
            with self._folder.changing_memo() as memo:
                earlier = memo.tasks if memo.tasks_round == night else []
                memo.tasks, memo.tasks_round, memo.seen_row = sorted({*earlier, *names} - {""}), night, last_row

    def fetch_if_due(self, hello: pb.HelloReply, base: BaseModel | None) -> None:
        if self._fetches and base:
            self._fetch(hello, base)

    def fetch_base_gguf(self, hello: pb.HelloReply) -> bool:
        """Downloads some of the base model's GGUF file, with what the night and its releases have left of the cap.

        Returns whether it should go on at once, after another hello. That is how a rollback still reaches the device.
        """
        gguf, attempt = BaseGguf(self._servers, self._disk.model, hello), (hello.round, hello.gguf_sha256)
        is_day = not (hello.open or hello.fetch_in_s) and (hello.reviewed or not hello.round)
        is_wanted = self._fetches and self._folder.wants_gguf and gguf.is_wanting
        if not (is_day and is_wanted) or attempt == self._gguf_given_up:
            return False
        until, own = time.monotonic() + LONGEST_REST_S, self._folder.in_use / WEIGHTS_FILE
        spare = own.stat().st_size if own.exists() else 0  # for a release or a rollback later in the day

        def may_go_on(round: int) -> bool:
            self._limits.require(PIECE_BYTES + spare)
            return round == hello.round and time.monotonic() < until

        try:
            gguf.fetch(may_go_on)
        except (Refused, TryAgain, OSError) as error:
            if isinstance(error, Refused) and error.reason != Reason.BYTE_CAP:
                raise
            log.warning("The base model's GGUF file waits for the next round: %s", error)
            self._gguf_given_up = attempt
            return False
        finally:
            self._limits.settle()
        return True

    def keep_up(self, commanded_in: int, base: BaseModel | None) -> int:
        """Takes each reply in a round. Returns the device's highest number if this may have raised it, or else 0."""
        is_due = commanded_in > self.subscription.commanded_in or time.monotonic() >= self._retry_at
        if not (is_due and self._fetches and base):
            return 0
        if (hello := self._servers.hello()).era == self._servers.era:  # or its night is about to begin again
            if 0 < hello.fetch_in_s < KEEP_LINE_S:  # its next call may be a whole leg away
                self._servers.rest(hello.fetch_in_s)
                hello.fetch_in_s = 0
            self._fetch(hello, base)
        return self._disk.notes.highest_version

    def obey_without_room(self, base: BaseModel) -> None:
        """For a device whose disk lets it do nothing else: withdrawn weights must still leave use."""
        if self._fetches and self._folder.clusters():
            hello = self._servers.hello()
            drop_undone(self._folder, self._servers, hello.era)
            hello.ClearField("released")
            hello.fetch_in_s = inf
            self._fetch(hello, base)

    def describe(self, request: pb.CheckInRequest) -> None:
        """Call once the request has its backlog."""
        may_hold_some = self._disk.held_back.nights or request.backlog.total > request.backlog.position
        request.measures = bool(self.most_held_back and may_hold_some)
        self._may_be_awaited |= request.measures

    @property
    def is_awaited(self) -> bool:
        """Whether it must call to measure once its training is over."""
        return bool(self.most_held_back and (self._may_be_awaited or self._disk.held_back.nights))

    def measure(self, night: int, base: BaseModel, token_limit: int) -> None:
        vote(self._servers, self._measurer(base, token_limit), self._disk, night, self._limits)

    def stay_for(self, night: int, say_hello: Callable[[], pb.HelloReply], base: BaseModel, in_turn: bool) -> bool:
        """Fetches once that round has been reviewed. Where nobody measures, no device is kept until the close.

        False if a backup is restored meanwhile, since the round may then be waiting for this device.
        """
        while (hello := say_hello()).epoch <= self._disk.notes.epoch and self.subscription.followed(hello):
            if not in_turn:
                hello.fetch_in_s = 0
            if is_over := hello.reviewed or hello.round != night:
                self._fetch(hello, base)
            if (is_over and not hello.fetch_in_s) or not hello.held_back:
                break
            self._servers.rest(hello.fetch_in_s or min(hello.call_again_s, LONGEST_REST_S))
        return hello.epoch <= self._disk.notes.epoch

    def _fetch(self, hello: pb.HelloReply, base: BaseModel) -> None:
        with suppress(OSError):  # a full disk must not keep a rollback out
            hello.cluster = hello.cluster and (home_after_retraining(self._disk.database) or hello.cluster)
        comparer = Comparer(self._servers, self._measurer(base, hello.token_limit), self._folder)
        adapters = Adapters(self._servers, base.config, self._folder, self._limits, comparer, self._disk.notes.model)
        is_done = self.subscription.fetch(hello, adapters)
        self._retry_at = inf if is_done else time.monotonic() + min(hello.call_again_s, LONGEST_REST_S)
        if self._announcer:
            self._announcer.tell()

    def _measurer(self, base: BaseModel, token_limit: int) -> Measurer:
        return Measurer(self._link, base, self._disk, self._folder, self._limits, token_limit)
