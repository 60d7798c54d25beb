"""Tells each split server which of a replica's legs it has, and how far each has got.

A step's order names only what has changed, if the server has answered the order before. Otherwise it names them all.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping

from fleettune.aggregator.legs import SteppingLeg
from fleettune.aggregator.pace import Pace
from fleettune.aggregator.workers import Workers
from fleettune.wire.steps import Callee, LegProgress

Server = tuple[str, int]
"""A split server's name and boot."""
ByServer = dict[Server, dict[int, SteppingLeg]]


def _server_of(each: SteppingLeg) -> Server:
    return each.assignment.server, each.assignment.server_boot


class Naming:
    def __init__(self, workers: Workers, pace: Pace) -> None:
        self._workers, self._pace = workers, pace
        self._named: ByServer = defaultdict(dict)
        self._changed: ByServer = defaultdict(dict)
        """The legs that have come, gone or got on since the last step's order."""
        self._last_number = 0
        self._informed: Collection[Server] = ()
        """Those that have answered that order."""

    def for_roll_call(self, legs: Iterable[SteppingLeg]) -> list[Callee]:
        named: ByServer = defaultdict(dict)
        for each in legs:
            named[_server_of(each)][each.leg.number] = each
        return self._callees(named, informed=())

    def for_step(self, legs: Mapping[int, SteppingLeg], changed: Iterable[SteppingLeg]) -> list[Callee]:
        """The order is to name `legs`. Of those and the last order's, only the `changed` differ."""
        for each in changed:
            server, number = _server_of(each), each.leg.number
            self._changed[server][number] = each
            if number in legs:
                self._named[server][number] = each
            else:
                self._named[server].pop(number, None)
        return self._callees(self._named, self._informed)

    def note_answers(self, number: int, informed: Collection[Server]) -> None:
        """Call it after each step's order, with the servers that have taken it in."""
        self._last_number, self._informed = number, {*informed}
        self._changed.clear()

    def _callees(self, named: ByServer, informed: Collection[Server]) -> list[Callee]:
        """There are none on a worker that is left out."""
        alive = self._workers.roster.alive() if any(named.values()) else []
        at_worker, callees = Counter[int](), []
        for member in alive:
            at_worker[member.worker] += len(named[member.name, member.boot])
        for place, member in enumerate(alive):
            server = member.name, member.boot
            if (own := named[server]) and member.worker not in self._workers.left_out:
                callee = Callee(member.name, member.peer_address, [], place, at_worker[member.worker], named=len(own))
                news = self._changed[server] if server in informed else own
                callee.since = self._last_number if server in informed else 0
                callee.legs = [self._progress_of(each) for number, each in news.items() if number in own]
                callee.gone = [number for number in news if number not in own]
                callees.append(callee)
        return callees

    def _progress_of(self, each: SteppingLeg) -> LegProgress:
        turnaround_s = self._pace.turnaround_s(each.assignment.device)
        return LegProgress(each.leg.number, each.counted, each.leg.stored_steps, turnaround_s)
