"""When a store node may start its server: the start gate's decisions, as pure functions.

A node that is back with an old or empty disk has forgotten, and cannot tell that it has. So no node trusts its disk, on
any start. It joins two peers that hold everything without it, or all three compare their disks and begin a generation.
"""

import zlib
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import Enum

from fleettune.store.generation import Generation
from fleettune.store.layout import NODES_PER_GROUP
from fleettune.store.segments import Lineage, Marks, Span, gaps

STALL_S = 18.0  # an election takes up to 9 s, and may have to be held twice
STALL_OF_TWO_S = 10.0  # NATS can take minutes to bring a deposed leader level, and with one peer it has no other


@dataclass(frozen=True)
class Report:
    """What a node's gate tells its peers."""

    index: int
    spell: str
    """New each time that the node begins to wait."""
    since_ns: int = 0
    """When that was, by its clock."""
    identity: str = ""
    """Of the store that its disk belongs to."""
    marks: Marks = field(default_factory=Marks)
    holes: tuple[Span, ...] = ()
    is_vouched: bool = False
    has_run: bool = False
    """Its process has caught up on this disk and not ended since, so it knows that the disk is not an old one."""
    generation: Generation | None = None
    """The one in which it runs. None while it waits."""
    invited: tuple[str, ...] = ()
    """The spells of that generation's founders, if it is one of them."""
    route_certificate: str = ""
    reached: dict[int, str] = field(default_factory=dict)
    """The route certificate of the gate that it last reached at each peer's address."""

    @property
    def may_pair(self) -> bool:
        return not self.generation and (self.is_vouched or self.has_run)

    @property
    def is_level(self) -> bool:
        return self.generation is not None and self.marks.level == self.generation.number

    @property
    def spans(self) -> tuple[Span, ...]:
        """The entries that it holds, or knows to be trimmed."""
        return gaps(self.holes, (1, self.marks.last))


class Step(Enum):
    WAIT = "wait"
    FOUND = "begin a generation"
    JOIN = "start once the other two have confirmed everything without this node"


@dataclass(frozen=True)
class Decision:
    step: Step
    reason: str
    identity: str = ""
    generation: Generation | None = None
    invited: tuple[str, ...] = ()
    replaces: frozenset[str] = frozenset()
    """Every store that any of the disks knows this one to replace."""


_TWO_STORES = (
    "the disks belong to different stores ({}), as before and after a restore; "
    "move aside the folder of each node that has the wrong one, and see docs/store.md"
)
_TWO_EMPTY = "two disks are empty, so confirmed entries may be lost; to go on with what node {} holds, vouch for it"
_REPLACED = "its peers have not reached it; if that lasts, there is another node at its address: stop one for good"
_TWO_BAD = "more than one disk is bad, and entries {} to {} are on none; see docs/store.md"


def decide(me: Report, peers: Sequence[Report | None]) -> Decision:
    """What a waiting node should do next. A peer that did not answer is None."""
    heard = [peer for peer in peers if peer is not None]
    if _is_replaced(me, heard):
        return Decision(Step.WAIT, _REPLACED)
    for peer in heard:
        if me.spell in peer.invited:
            reason = f"node {peer.index} has compared the disks"
            return Decision(Step.FOUND, reason, peer.identity, peer.generation, peer.invited, peer.marks.replaces)
    reports = sorted([me, *heard], key=lambda report: report.index)
    if len(heard) < len(peers) and not (heard and all(each.may_pair for each in reports)):
        return Decision(Step.WAIT, "both peers must answer, because this disk may be out of date")
    generation, *others = {peer.generation for peer in heard}
    if others or (generation and generation.is_pair):
        return Decision(Step.WAIT, "its peers are about to stop, or to start")
    if (identity := _agreed_identity(reports)) is None:
        whose = "; ".join(f"node {each.index} to {each.identity or 'none, being empty'}" for each in reports)
        return Decision(Step.WAIT, _TWO_STORES.format(whose))
    reports = [each if each.identity == identity else Report(each.index, each.spell) for each in reports]
    decision = Decision(Step.JOIN, "both peers are running", "", generation) if generation else _compare_disks(reports)
    if decision.invited and me.spell not in decision.invited:
        return Decision(Step.WAIT, "its log ends in another history, and is kept until both peers have caught up")
    return replace(decision, identity=identity, replaces=frozenset().union(*(each.marks.replaces for each in reports)))


def entering(me: Report, decision: Decision) -> tuple[bool, Marks]:
    """Whether the node may keep its entries, and the marks that it must sync before its server starts."""
    generation = decision.generation
    assert generation is not None
    is_earlier = me.identity == decision.identity and me.marks.lineage[-1] <= generation.lineage[-1]
    keeps = is_earlier and _begins(me.marks, generation.lineage)
    counts = (
        decision.step is Step.JOIN
        or not generation.base
        or (is_earlier and me.marks.joined and (keeps or not me.holes))
    )
    return keeps, Marks(
        joined=generation.number if counts else 0, replaces=decision.replaces, lineage=generation.lineage
    )


def started(me: Report, decision: Decision) -> Report:
    """Its report once it has entered."""
    has_run, generation = me.has_run and entering(me, decision)[0], decision.generation
    me = replace(me, is_vouched=False, has_run=has_run)
    return replace(me, identity=decision.identity, generation=generation, invited=decision.invited)


def must_stop(me: Report, peers: Sequence[Report | None]) -> str:
    """Why a running node should stop its server and compare disks, if it should."""
    assert me.generation is not None
    heard = [peer for peer in peers if peer is not None]
    running = [(peer.identity, peer.generation.number) for peer in heard if peer.generation]
    waiting = [peer for peer in heard if not peer.generation and peer.spell not in me.invited]
    if _is_replaced(me, heard):
        return _REPLACED
    if sum(identity != me.identity for identity, _ in running) == len(peers):
        return "its peers run another store"
    if any(identity == me.identity and number > me.generation.number for identity, number in running):
        return "a peer runs a later generation"
    if len(waiting) == len(peers):
        return "both peers wait to compare disks"
    if me.generation.is_pair and any(peer.index in me.generation.members for peer in waiting):
        return "it runs as one of two, and the other waits"
    if me.generation.is_pair and waiting and all(each.is_level for each in (me, *heard) if each.generation):
        return "it runs as one of two, and the third waits"
    if None in peers and any(peer.may_pair for peer in waiting):
        return "one peer is gone, and the other's disk is known to be sound"
    return ""


def has_stalled(stuck_s: float, stalls_in_a_row: int, is_a_peer_silent: bool = False) -> bool:
    """Stopping is always safe. The patience doubles, so that a server that is merely slow to start gets there."""
    return stuck_s > (STALL_OF_TWO_S if is_a_peer_silent else STALL_S) * (1 << stalls_in_a_row)


def _is_replaced(me: Report, heard: Sequence[Report]) -> bool:
    """A machine that was given up may wake beside its successor."""
    return any(peer.reached.get(me.index, me.route_certificate) != me.route_certificate for peer in heard)


def _agreed_identity(reports: Sequence[Report]) -> str | None:
    """The store to go on with, or None if only the operator can tell.

    One disk counts as empty if the other two have replaced its store. Otherwise they may be the old ones, unless they
    run already and it knows nothing against them.
    """
    holders = [each for each in reports if each.marks.level or each.marks.last or each.generation]
    if not holders:
        return max(each.identity for each in reports) or reports[0].spell
    [(identity, count)] = Counter(each.identity for each in holders).most_common(1)
    if count == len(holders):
        return identity
    if count == 1:
        return None
    odd, *pair = sorted(holders, key=lambda each: each.identity == identity)
    is_replaced = any(odd.identity in each.marks.replaces for each in pair)
    is_outrun = all(each.generation for each in pair) and identity not in odd.marks.replaces
    return identity if is_replaced or is_outrun else None


def _compare_disks(reports: Sequence[Report]) -> Decision:
    """A confirmed entry is on two disks, so the newest log has it, whichever one disk is bad.

    The entries that only a damaged disk ever had were not confirmed, if the other two are sound.
    """
    *others, newest = sorted(reports, key=_newness)
    has_begun = newest.marks.last or (newest.marks.level and not any(each.identity for each in others))
    if has_begun and not newest.is_vouched:
        alike = [each for each in reports if _begins(each.marks, newest.marks.lineage)]
        if sum(bool(each.marks.joined) for each in reports) < 2:
            return Decision(Step.WAIT, _TWO_EMPTY.format(newest.index))
        if lost := gaps((span for each in alike for span in each.spans), (1, newest.marks.last)):
            if sum(bool(each.marks.joined and not each.holes) for each in others) < 2:
                return Decision(Step.WAIT, _TWO_BAD.format(*lost[0]))
            newest = others[-1]
        elif len(alike) == 2 and any(each.marks.level < _newness(newest)[0] for each in alike):
            reports = alike  # the third may have the only second copy of an entry, so it is not set aside yet
    spells = tuple(each.spell for each in reports)
    # Clocks and the checksum only keep it apart from the generations of disks that are not here.
    number = 1 + max(max(each.marks.lineage[-1][0], each.marks.joined, each.since_ns) for each in reports)
    oldest = min(each.marks.level for each in reports) if len(reports) == NODES_PER_GROUP else 0
    generation = Generation(
        number=number + zlib.crc32(repr((spells, newest.index)).encode()),
        base=newest.marks.last,
        ancestors=tuple(each for each in newest.marks.lineage if each[0] >= oldest),
        members=tuple(each.index for each in reports),
    )
    reason = f"node {newest.index} has the newest log, which ends at entry {generation.base}"
    return Decision(Step.FOUND, reason, generation=generation, invited=spells)


def _newness(report: Report) -> tuple[int, int, int]:
    """A disk that has an entry of some generation has reached that one's base, if only while it ran in a later one."""
    marks = report.marks
    level = max([marks.level, *(number for number, base in marks.lineage if base < marks.last)])
    return level, marks.last, -len(report.holes)


def _begins(marks: Marks, lineage: Lineage) -> bool:
    """Whether a disk's entries begin that lineage's log: each generation since the two parted has kept them all."""
    if not (common := set(marks.lineage) & set(lineage)):
        return not marks.last
    return all(base >= marks.last for number, base in (*marks.lineage, *lineage) if (number, base) > max(common))
