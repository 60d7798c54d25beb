"""A device's part in releases: it measures each night's versions, and fetches those that it is to use."""

from collections.abc import Callable
from pathlib import Path

from fleettune.device.disk import Disk
from fleettune.device.limits import Limits
from fleettune.device.releases import LONGEST_REST_S, Subscription
from fleettune.device.servers import Servers
from fleettune.device.training.measuring import measure
from fleettune.model.base import BaseModel
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import Link


class Adopting:
    def __init__(
        self, servers: Servers, link: Link, disk: Disk, folder: Path, limits: Limits, *, measures: bool, fetches: bool
    ) -> None:
        self._servers, self._link, self._disk, self._limits = servers, link, disk, limits
        self._measures, self._fetches = measures, fetches
        self.subscription = Subscription(servers, disk, folder, limits)
        self.most_held_back = 0
        """How many examples the device may hold back in this round."""
        self._has_missed_it = False

    def hear(self, hello: pb.HelloReply) -> None:
        """Takes each reply to a hello."""
        self.subscription.drop_undone(hello)

    def begin(self, hello: pb.HelloReply) -> None:
        """Takes the reply with which the device joins a round."""
        self.most_held_back = hello.held_back if self._measures else 0
        self._has_missed_it = not hello.open  # so it may be awaited for examples that it has lost, and must say so

    def fetch_if_due(self, hello: pb.HelloReply, base: BaseModel | None) -> None:
        if self._fetches and not hello.fetch_in_s and base:
            self.subscription.fetch(hello, base.config)

    def wait_if_left_without(self, hello: pb.HelloReply, say_hello: Callable[[], pb.HelloReply]) -> pb.HelloReply:
        """After a restore, waits for its turn to fetch before it trains."""
        while self._fetches and hello.fetch_in_s and self.subscription.is_left_without(hello):
            self._servers.rest(min(hello.fetch_in_s, LONGEST_REST_S))
            hello = say_hello()
        return hello

    def describe(self, request: pb.CheckInRequest) -> None:
        request.measures = self._will_measure
        request.lacks.extend(self.subscription.lacking() if self._fetches else [])

    @property
    def is_awaited(self) -> bool:
        """Whether it must call to measure once its training is over."""
        return self._will_measure or bool(self._has_missed_it and self.most_held_back)

    def measure(self, night: int, base: BaseModel, token_limit: int) -> None:
        measure(self._servers, self._link, base, self._disk, night, token_limit, self._limits)

    def stay_for(self, night: int, say_hello: Callable[[], pb.HelloReply], base: BaseModel, in_turn: bool) -> bool:
        """Stays for that round's releases. False if a restore undid it."""
        return self.subscription.stay_for(night, say_hello, base.config, in_turn)

    @property
    def _will_measure(self) -> bool:
        return bool(self.most_held_back and self._disk.held_back.nights)
