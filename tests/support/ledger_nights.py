"""Whole nights, written straight into a ledger's state."""

from collections.abc import Iterator

from fleettune.aggregator.sweep import garbage
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.review import Review
from fleettune.ledger.state import Leg
from fleettune.ops.operator.versions import kept_versions
from tests.support.states import ARITHMETIC, PLAN, Script

IMPORTED = "version-c3.0.imported"
TASK, CHILD = "c3", "c4"
DEVICES = "ann", "bob", "eve"


class Nights(Script):
    """The task began from an imported adapter. A cluster is founded from it on the first night, and Eve does both."""

    def __init__(self) -> None:
        self.blobs, self.parents, self.condemned = {IMPORTED}, {IMPORTED: ""}, set[tuple[str, str]]()
        self.heads: dict[str, str] = {}
        self.outcome, self.has_lost_blobs = "released", False
        super().__init__(*DEVICES)
        self.write(r.Declare(self.state.grouping, "task", b"3", None, r.Start(IMPORTED, 32, [])))
        self.task = self.state.clusters[TASK]

    def write(self, record: r.AnyRecord, at: float = 0.0) -> rules.Verdict:
        state = self.state
        verdict = rules.apply(state, state.sequence + 1, 0.0, r.Envelope(record, 0, at))
        self.blobs -= set(garbage(state, self.blobs))
        is_held = isinstance(record, r.Reviewed) and record.review.outcome == "held"
        if is_held and verdict is None and record.review.weights != state.clusters[record.review.cluster].head.weights:
            self.condemned.add((record.review.cluster, record.review.weights))
        if isinstance(record, r.Release) and verdict is None:
            self.condemned.discard((TASK, self.task.head.weights))
        self._check(may_go_back=is_held or isinstance(record, r.Rollback) or bool(getattr(record, "missing", ())))
        return verdict

    def line_of(self, weights: str) -> set[str]:
        return {weights} | self.line_of(self.parents[weights]) if weights else {""}

    def _check(self, may_go_back: bool) -> None:
        for name, cluster in self.state.clusters.items():
            compared = [cluster.baseline] if cluster.measuring else []
            assert {each.weights for each in cluster.versions + compared} <= self.blobs | {""}, "a needed blob is gone"
            line = self.line_of(cluster.head.weights)
            assert may_go_back or self.heads.get(name, "") in line, "merged work was dropped without a word"
            self.heads[name] = cluster.head.weights
            used = line | self.line_of(cluster.released.weights)
            assert not {(name, weights) for weights in used} & self.condemned, "a held or withdrawn version is in use"
            awaited = cluster.measuring.awaited if cluster.measuring else []
            assert not any(self.state.devices[each].revoked for each in awaited), "a revoked device is awaited"
        if TASK in self.state.clusters and not self.has_lost_blobs:
            assert IMPORTED in {kept.version.weights for kept in kept_versions(self.state, TASK)}, "no way back to it"

    def version(self, name: str, leg: Leg | None = None) -> None:
        cluster, state = self.state.clusters[name], self.state
        parent, weights = cluster.head, f"version-{name}.{cluster.head.generation + 1}.{state.number}"
        steps = leg and r.ReplicaUpdate(
            state.number, [r.LegSteps(leg.number, leg.assignment.device, 8, (1,), 8)], 9, b""
        )
        updates = {saved.number: 1.0 for saved in state.mergeable(cluster)}
        self.blobs.add(weights)
        self.parents[weights] = parent.weights
        self.write(r.Publish(name, cluster.term, parent.generation, weights, 32, updates, ARITHMETIC, steps))

    def begin_leg(self, device: str, name: str) -> Leg | None:
        state, own = self.state, self.state.devices[device]
        if name not in state.centres:
            return None
        self.write(r.BacklogReport(device, state.round.number, "scanner", own.position + 8, name, measures=True))
        self.write(r.Republish(name, state.clusters[name].head.number))
        terms = device, state.round.number, name, own.position, 0, PLAN, "s", 1, "k", state.sequence
        if isinstance(leg := self.write(r.Assignment(*terms)), Leg):
            self.version(name, leg)
            return leg
        return None

    def end_leg(self, leg: Leg | None) -> None:
        if leg:
            self.write(self.update(leg))

    def review(self, name: str) -> None:
        if cluster := self.state.clusters.get(name):
            self.version(name)
        if cluster and cluster.measuring:
            outcome, self.outcome = (self.outcome, "released") if name == TASK else ("released", self.outcome)
            about = name, self.state.round.number, cluster.head.number, cluster.head.weights
            assert self.write(r.Reviewed(Review(*about, outcome, "", 3, {}))) is None
            if outcome != "unmeasured" and not self.has_lost_blobs:
                assert cluster.released.number >= max(each.highest_version for each in self.state.devices.values())

    def moments(self) -> Iterator[None]:
        """Bob's last update of each night comes late, and is carried."""
        state = self.state
        for night in 1, 2, 3:
            self.write(r.OpenRound(night, 1000))
            yield
            self.end_leg(self.begin_leg("ann", TASK))
            leg = self.begin_leg("eve", TASK)
            yield
            self.end_leg(leg)
            if night == 1:
                self.write(r.Regroup(state.grouping, {}, [r.NewCluster(b"4", TASK)], ""))
            late = self.begin_leg("bob", TASK)
            self.end_leg(self.begin_leg("eve", CHILD))
            yield
            self.write(r.CloseRound(night, ""))
            self.end_leg(late)
            yield
            self.review(TASK)
            yield
            self.review(CHILD)
            assert state.reviewed
