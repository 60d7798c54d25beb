"""Decides which cluster trains each of a device's examples, and tells the coordinator about them."""

from pathlib import Path

import numpy as np

from fleettune.device.examples.backlog import Backlog
from fleettune.device.servers import Servers
from fleettune.device.training.choosing import Chooser
from fleettune.device.training.fingerprint import BLANK, Fingerprints
from fleettune.device.training.gradient import Sketcher
from fleettune.device.training.recent import KEPT, RecentSketches
from fleettune.model.base import BaseModel
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import TELLING


class Placing:
    """One device's choices in one round. `first` is always the index of the next example in `backlog.examples`."""

    chooser: Chooser

    def __init__(self, servers: Servers, base: BaseModel, sketches: RecentSketches, fingerprint: Path) -> None:
        self._servers, self._sketches, self._sketcher = servers, sketches, Sketcher(base)
        self._fingerprints = Fingerprints(self._sketcher, fingerprint)
        self.centres = pb.Centres()

    def read(self, backlog: Backlog) -> None:
        """Sketches the examples that are in memory."""
        earlier_ED = self._sketches.before(backlog.examples)
        if len(backlog.examples) < TELLING:  # holding one back must not be what leaves too few
            held = backlog.held_back.some(0, len(backlog.held_back))
            earlier_ED = np.vstack([earlier_ED, *(self._sketcher.mean([each]) for each in held)])
        self.chooser = Chooser(self._sketcher, backlog.examples, backlog.tasks, earlier_ED, backlog.in_turn)

    def remember(self, backlog: Backlog) -> None:
        """Keeps the latest sketches, for a later night that has too few examples to tell."""
        self._sketches.add(backlog.examples, self.chooser.latest_sketches(KEPT))

    def release(self) -> None:
        """Lets go of the examples, since two readings may not fit in memory."""
        del self.chooser

    def describe(self, request: pb.CheckInRequest, backlog: Backlog, first: int, is_behind: bool) -> None:
        """Fills in the cluster and the fingerprint. `is_behind`: another disk has described some of these examples."""
        examples, fingerprints = backlog.examples, self._fingerprints
        self.chooser.describe(request, self.centres, first)
        if is_behind:
            request.fingerprint = fingerprints.last() or BLANK
        elif backlog.in_turn < len(examples) and not self.centres.grouping:
            request.fingerprint = fingerprints.last()  # its next examples may be due to join those that wait
        stop, waits = self.chooser.run_at(first).stop, request.is_surely_stray
        request.fingerprint = request.fingerprint or fingerprints.latest(examples, first, stop, waits)

    def wait(self, request: pb.CheckInRequest, reply: pb.CheckInReply, first: int) -> None:
        """Rests while a cluster may be founded for its next examples."""
        waits = 0 if reply.others_are_coming else self.chooser.has_waited(first)
        # One whose night ends with its waits gives a busy coordinator longer.
        self._servers.rest(reply.stray_wait_s * (max(1, waits / 2) if request.is_surely_stray else 1))

    def leg_stop(self, first: int, cluster: str) -> int:
        """Where a leg in that cluster must end."""
        return self.chooser.leg_stop(self.centres, first, cluster)
