"""When a store node may start its server: the start gate's decisions, as pure functions.

Raft assumes that a node never forgets. A node that is back with an old or empty disk has forgotten, cannot tell that it
has, and could vote a lagging peer into the lead. So no node trusts its disk, on any start.

A disk from before a restore holds another store's Raft log, which may look the newest. So logs are compared only within
one identity.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from enum import Enum
from itertools import combinations, permutations

from fleettune.store.positions import NOTHING, Holding, Position, raft_path, stream_path

STALL_S = 18.0  # an election takes up to 9 s, and may have to be held twice
SLOW_SYNC_S = 0.05
SLOW_SYNC_RATIO = 10


@dataclass(frozen=True)
class Report:
    """What a node's gate tells its peers."""

    index: int
    spell: str  # new each time that the node begins to wait
    is_running: bool = False
    positions: dict[str, Position] = field(default_factory=dict)  # while it waits
    holdings: dict[str, Holding] = field(default_factory=dict)  # likewise
    invited: tuple[str, ...] = ()  # while it runs: the spells that were chosen to start with it
    identity: str = ""  # of the store that its disk belongs to; none if it is empty or damaged
    replaces: tuple[str, ...] = ()  # the stores that a restore put that one in place of
    route_certificate: str = ""
    damage: str = ""  # what is wrong with its files
    shortened: tuple[str, ...] = ()  # while it waits: the groups of which it seems to lack only deleted messages
    once_whole: tuple[str, ...] = ()  # those of which it has had all that the snapshot has, synced
    doubts: tuple[str, ...] = ()  # while it waits: those of which it lacks messages, and has yet to learn why

    @property
    def is_unfit(self) -> bool:
        """A damaged disk runs only on the operator's word."""
        return bool(self.damage) and not self.is_running

    def position(self, group: str) -> Position:
        return self.positions.get(group, NOTHING)


class Step(Enum):
    WAIT = "wait"
    START = "start"
    START_AFTER_BARRIER = "start once the other two have committed a write without this node"
    COPY = "copy a stream from a peer"
    MARK_END = "note where a stream ends"
    ACCOUNT = "account for absent messages"


@dataclass(frozen=True)
class Copy:
    target: Report
    source: Report
    paths: tuple[str, ...]  # in this order
    reason: str
    replay: str = ""  # a group whose last messages are only in the source's log, which is copied to be replayed


@dataclass(frozen=True)
class Doubt:
    group: str
    witnesses: tuple[Report, ...]  # the peers that may have the messages


@dataclass(frozen=True)
class Decision:
    step: Step
    reason: str
    invited: tuple[str, ...] = ()
    copy: Copy | None = None
    identity: str = ""  # of the store in which the node starts
    end: Holding | None = None  # the one to mark
    doubt: Doubt | None = None


_TWO_STORES = (
    "the disks belong to different stores ({}), as before and after a restore; "
    "move aside the folder of each node that has the wrong one, and see docs/store.md"
)
_TWO_DAMAGED = "more than one disk is damaged ({}), so acknowledged writes may be lost; see docs/store.md"


def decide(me: Report, peers: Sequence[Report | None], stream_count: int) -> Decision:
    """What a waiting node should do next. A peer that did not answer is None."""
    heard = [peer for peer in peers if peer is not None]
    for peer in heard:
        if me.spell in peer.invited:
            reason = f"node {peer.index} saw every disk and chose this one"
            return Decision(Step.START, reason, peer.invited, identity=peer.identity)
    if len(heard) < len(peers):
        return Decision(Step.WAIT, "both peers must answer, because this disk may be out of date")
    if len({peer.is_running for peer in heard}) > 1:
        return Decision(Step.WAIT, "one peer is running and the other is not yet")
    reports = sorted([me, *heard], key=lambda report: report.index)
    if len(damaged := [f"node {each.index}: {each.damage}" for each in reports if each.is_unfit]) > 1:
        return Decision(Step.WAIT, _TWO_DAMAGED.format("; ".join(damaged)))
    if (identity := _agreed_identity(reports)) is None:
        whose = "; ".join(f"node {each.index} to {each.identity or 'none, being empty or damaged'}" for each in reports)
        return Decision(Step.WAIT, _TWO_STORES.format(whose))
    if all(peer.is_running for peer in heard):
        return Decision(Step.START_AFTER_BARRIER, "both peers are running", identity=identity)
    reports = [each if each.identity == identity else _as_empty(each) for each in reports]
    return replace(_compare_disks(me, reports, stream_count), identity=identity)


def _as_empty(report: Report) -> Report:
    return replace(report, positions={}, holdings={}, shortened=(), doubts=())


def _agreed_identity(reports: Sequence[Report]) -> str | None:
    """The store to go on with, or None if only the operator can tell.

    One disk counts as empty if it is damaged, or if the other two have replaced its store. Otherwise they may be the
    old ones, unless they run already and it knows nothing against them.
    """
    holders = [each for each in reports if each.positions or each.is_running]
    if not holders:
        return max(each.identity for each in reports) or reports[0].spell
    [(identity, count)] = Counter(each.identity for each in holders).most_common(1)
    if count == len(holders):
        return identity
    if count == 1 or not identity:
        return None
    odd, *pair = sorted(holders, key=lambda each: each.identity == identity)
    is_replaced = any(odd.identity in ("", *each.replaces) for each in pair)
    is_outrun = all(each.is_running for each in pair) and identity not in odd.replaces
    return identity if is_replaced or is_outrun else None


def _compare_disks(me: Report, reports: Sequence[Report], stream_count: int) -> Decision:
    holders = [report for report in reports if report.positions]
    if len(holders) == 1 and len(holders[0].positions) == stream_count:
        return Decision(
            Step.WAIT,
            f"two disks are empty, so acknowledged writes may be lost; to go on with what node {holders[0].index} "
            "holds, stop all three and copy its data folder to another node",
        )
    if len(_groups(reports)) < stream_count:
        everyone = tuple(report.spell for report in reports)
        return Decision(Step.START, "the first boot is not over, so nothing has been acknowledged", everyone)
    if decision := _unaccounted_absence(me, reports):
        return decision
    pair = _first_to_start(reports)
    if copy := _missing_messages(reports) or _missing_log(pair):
        return _part_in(copy, me)
    if decision := _missing_end(me, reports):
        return decision
    warning = ""
    if not all(_able_to_lead(reports, group) for group in _groups(reports)):
        warning = "; the newest log lacks older messages, and no peer has them all: if this repeats, see docs/store.md"
    chosen = tuple(report.spell for report in pair)
    if me.spell in chosen:
        return Decision(Step.START, f"all three are stopped, and this disk is among the newest{warning}", chosen)
    return Decision(Step.WAIT, f"all three are stopped, and the peers' disks are the newest{warning}")


def _unaccounted_absence(me: Report, reports: Sequence[Report]) -> Decision | None:
    """A node that may come to lead must not have lost a file, since a peer that caught up from it would lose it too."""
    for group in _groups(reports):
        if doubters := [each for each in _newest(reports, group) if group in each.doubts]:
            reason = f"node {doubters[0].index} checks whether what it lacks was deleted"
            doubt = Doubt(group, tuple(each for each in reports if each != me and group in each.holdings))
            return Decision(Step.ACCOUNT, reason, doubt=doubt) if me in doubters else Decision(Step.WAIT, reason)
    return None


def _part_in(copy: Copy, me: Report) -> Decision:
    return Decision(Step.COPY, copy.reason, copy=copy) if copy.target == me else Decision(Step.WAIT, copy.reason)


def _first_to_start(reports: Sequence[Report]) -> Sequence[Report]:
    """A pair that holds the newest log of every stream: it needs both votes to elect, so the newest must win."""
    groups = _groups(reports)

    def rank(pair: Sequence[Report]) -> tuple[object, ...]:
        positions = [[report.position(group) for report in pair] for group in groups]
        newest, oldest = [max(both) for both in positions], [min(both) for both in positions]
        members = sum(bool(report.positions) for report in pair)  # an empty disk lacks the servers' own Raft log too
        led = sum(bool(_able_to_lead(pair, group)) for group in groups)
        fetching = sum(not holding.is_whole for report in pair for holding in report.holdings.values())
        return newest, members, led, -oldest.count(NOTHING), -fetching, oldest

    return max(combinations(reports, 2), key=rank)


def has_every_log(me: Report, stream_count: int) -> bool:
    """Without that a node is of no use in a pair: see `_missing_log`."""
    return len(_groups([me])) >= stream_count


def must_stop(me: Report, peers: Sequence[Report | None]) -> bool:
    """A running node has no quorum if both peers wait, and they can go on only once it waits with them."""
    if all(peer is not None and peer.is_running and peer.identity != me.identity for peer in peers):
        return True  # it has slept through a restore
    return all(peer is not None and not peer.is_running and peer.spell not in me.invited for peer in peers)


def holds_a_peer_back(peers: Sequence[Report | None]) -> bool:
    """A waiting peer needs this node to commit. If it cannot, comparing disks may help, provided that all answer."""
    heard = [peer for peer in peers if peer is not None]
    return len(heard) == len(peers) and not all(peer.is_running for peer in heard)


def ought_to_serve(stream: str, holdings: Iterable[Holding], peers: Sequence[Report | None]) -> bool:
    """Whether a node has every message of the stream, and if it restarts, its peers can carry on and let it back in."""
    is_whole = any(holding.stream == stream and holding.is_whole for holding in holdings)
    return is_whole and all(peer is not None and peer.is_running for peer in peers)


def is_slow_alone(sync_s: float, peers_sync_s: Sequence[float | None]) -> bool:
    """Whether both peers run, on far quicker disks. If one does not, every write needs this disk whoever leads."""
    return sync_s > SLOW_SYNC_S and all(each is not None and sync_s > SLOW_SYNC_RATIO * each for each in peers_sync_s)


def has_stalled(stuck_s: float, stalls_in_a_row: int) -> bool:
    """Stopping is always safe. The patience doubles, so that a server that is merely slow to start gets there."""
    return stuck_s > STALL_S * (1 << stalls_in_a_row)


def _groups(reports: Sequence[Report]) -> list[str]:
    return sorted({group for report in reports for group, position in report.positions.items() if position > NOTHING})


def _newest(reports: Sequence[Report], group: str) -> list[Report]:
    newest = max(report.position(group) for report in reports)
    return [report for report in reports if report.position(group) == newest]


def _able_to_lead(reports: Sequence[Report], group: str) -> list[Report]:
    """A node that is still fetching messages never stands for election, yet refuses its vote to any older log."""
    return [each for each in _newest(reports, group) if group not in each.holdings or each.holdings[group].is_whole]


def _missing_messages(reports: Sequence[Report]) -> Copy | None:
    """Message files hold only what was committed. If they reach the target's snapshot, its own log has all the rest.

    The target is then as after an ordinary crash, and no Raft log, term or vote has been touched. A snapshot is of
    committed entries, so a log that reaches it has them all, even if its node has not applied them.
    """
    for group in _groups(reports):
        if _able_to_lead(reports, group):
            continue
        target = min(_newest(reports, group), key=lambda report: report.holdings[group].needed)
        stream, _, needed, snapshot = target.holdings[group]
        for source in reports:
            holding = source.holdings.get(group)
            if holding is not None and holding.is_whole and holding.last >= needed:
                reason = f"node {target.index} has the newest log of {stream}, node {source.index} its older messages"
                return Copy(target, source, (stream_path(stream),), reason)
        for source in reports:
            holding = source.holdings.get(group)
            if holding is not None and holding.is_whole and source.position(group) >= snapshot > NOTHING:
                reason = f"node {target.index} has the newest log of {stream}, node {source.index} its older entries"
                return Copy(target, source, (stream_path(stream), raft_path(group)), reason, group)
    return None


def _missing_end(me: Report, reports: Sequence[Report]) -> Decision | None:
    """What two shortened disks both lack, up to the earlier snapshot, was deleted, if the third's log reaches theirs.
    If it does not, it may be in the place of a leader's from which both were fetching, unless both were once whole.

    The node with that snapshot notes so, once it has all that the others have. It is then whole, and its Raft log has
    whatever came later.
    """
    for group in _groups(reports):
        shortened = [each for each in reports if group in each.shortened]
        if len(shortened) < 2 or _able_to_lead(reports, group):
            continue
        if min(each.position(group) for each in reports) < max(each.holdings[group].snapshot for each in shortened):
            shortened = [each for each in shortened if group in each.once_whole]
            if len(shortened) < 2:
                continue
        source = max(shortened, key=lambda each: each.holdings[group].last)
        target = min(shortened, key=lambda each: (each.holdings[group].needed, -each.holdings[group].last))
        stream, last, needed, _ = holding = target.holdings[group]
        if last < source.holdings[group].last:
            reason = f"node {target.index} has the earliest snapshot of {stream}, node {source.index} more of its files"
            return _part_in(Copy(target, source, (stream_path(stream),), reason), me)
        reason = f"messages {last + 1} to {needed} of {stream} were deleted, and node {target.index} lost the note"
        return Decision(Step.MARK_END, reason, end=holding) if target == me else Decision(Step.WAIT, reason)
    return None


def _missing_log(pair: Sequence[Report]) -> Copy | None:
    """NATS counts the vote of an empty log only if all three vote, so a pair with one would never elect.

    An empty log holds nothing to lose, and the partner's is the newest: the copy is what its leader would have sent.
    The log comes last, so that it is never there without its messages.
    """
    for target, source in permutations(pair):
        for group, holding in sorted(source.holdings.items()):
            if target.position(group) == NOTHING < source.position(group) and holding.is_whole:
                reason = (
                    f"node {target.index} has no log of {holding.stream} yet, and node {source.index} has the newest"
                )
                return Copy(target, source, (stream_path(holding.stream), raft_path(group)), reason)
    return None
