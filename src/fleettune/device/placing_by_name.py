"""Placing under `privacy.epsilon`. It reads no example, or one could decide which adapter all the others train."""

from collections.abc import Sequence

from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.encoding import Examples
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import BLANK


class PlacingByName:
    """As `Placing`. Examples that name no task are trained only while the fleet has one cluster."""

    def __init__(self, servers: Servers) -> None:
        self._servers, self._count = servers, 0
        self.centres = pb.Centres()

    @property
    def key(self) -> int | None:
        return self.centres.grouping if any(self.centres.clusters) else None

    def clusters_of(self, examples: Examples, tasks: Sequence[str]) -> list[str]:
        only, *others = {*self.centres.clusters} - {""}
        return [self.centres.labels.get(task, "" if task or others else only) for task in tasks]

    def read(self, backlog: Backlog) -> None:
        self._count = len(backlog.examples)

    def release(self) -> None:
        """It keeps no examples."""

    def describe(self, request: pb.CheckInRequest, backlog: Backlog, first: int) -> None:
        request.grouping, request.fingerprint = self.centres.grouping, BLANK
        request.cluster, request.is_stray = backlog.cluster, self.key is None

    def wait(self, reply: pb.CheckInReply, backlog: Backlog, first: int) -> None:
        self._servers.rest(reply.stray_wait_s)

    def leg_stop(self, first: int, cluster: str) -> int:
        return self._count
