"""When a store node may start its server: the start gate's decisions, as pure functions.

Raft assumes that a node never forgets. A node that is back with an old or empty disk has forgotten, cannot tell that it
has, and could vote a lagging peer into the lead. So no node trusts its disk, on any start.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import Enum
from itertools import combinations

from fleettune.store.positions import NOTHING, Position


@dataclass(frozen=True)
class Report:
    """What a node's gate tells its peers."""

    index: int
    spell: str  # new each time that the node begins to wait
    is_running: bool = False
    positions: dict[str, Position] = field(default_factory=dict)  # while it waits
    invited: tuple[str, ...] = ()  # while it runs: the spells that were chosen to start with it


class Step(Enum):
    WAIT = "wait"
    START = "start"
    START_AFTER_BARRIER = "start once the other two have committed a write without this node"


@dataclass(frozen=True)
class Decision:
    step: Step
    reason: str
    invited: tuple[str, ...] = ()


def decide(me: Report, peers: Sequence[Report | None], stream_count: int) -> Decision:
    """For a waiting node. A peer that did not answer is None."""
    heard = [peer for peer in peers if peer is not None]
    for peer in heard:
        if me.spell in peer.invited:
            return Decision(Step.START, f"node {peer.index} saw every disk and chose this one", peer.invited)
    if len(heard) < len(peers):
        return Decision(Step.WAIT, "both peers must answer, because this disk may be out of date")
    if all(peer.is_running for peer in heard):
        return Decision(Step.START_AFTER_BARRIER, "both peers are running")
    if any(peer.is_running for peer in heard):
        return Decision(Step.WAIT, "one peer is running and the other is not yet")
    holders = [report for report in (me, *heard) if report.positions]
    if len(holders) == 1 and len(holders[0].positions) == stream_count:
        return Decision(
            Step.WAIT,
            f"two disks are empty, so acknowledged writes may be lost; to go on with what node {holders[0].index} "
            "holds, stop all three and copy its data folder to another node",
        )
    chosen = tuple(report.spell for report in first_to_start([me, *heard], stream_count))
    if me.spell in chosen:
        return Decision(Step.START, "all three are stopped, and this disk is among the newest", chosen)
    return Decision(Step.WAIT, "all three are stopped, and the peers' disks are the newest")


def first_to_start(reports: Sequence[Report], stream_count: int) -> Sequence[Report]:
    """A pair that holds the newest log of every stream: it needs both votes to elect, so the newest must win."""
    groups = sorted({group for report in reports for group in report.positions})
    if len(groups) < stream_count:
        return reports  # the first boot is not over, and nothing has been acknowledged

    def rank(pair: Sequence[Report]) -> tuple[object, ...]:
        positions = [[report.positions.get(group, NOTHING) for report in pair] for group in groups]
        newest, oldest = [max(both) for both in positions], [min(both) for both in positions]
        return newest, -oldest.count(NOTHING), oldest

    return max(combinations(sorted(reports, key=lambda report: report.index), 2), key=rank)


def must_stop(me: Report, peers: Sequence[Report | None]) -> bool:
    """A running node has no quorum if both peers wait, and they can go on only once it waits with them."""
    return all(peer is not None and not peer.is_running and peer.spell not in me.invited for peer in peers)
