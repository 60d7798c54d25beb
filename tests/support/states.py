"""Ledger states for testing decisions, built by the real rules from a few records."""

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.state import Leg, State

PLAN = r.Plan(1, 4, 8, 768, 2, "")
ARITHMETIC = r.Arithmetic([], [], [], 0, 0)


class Script:
    """An open round of 1,000 s that began at time 0, with clusters c1 and c2."""

    def __init__(self, *devices: str) -> None:
        self.state = State()
        self.write(r.Enroll(list(devices)))
        self.write(r.OpenRound(1, 1000))
        self.write(r.Regroup(0, {}, [r.NewCluster(b"1", None), r.NewCluster(b"2", None)], ""))

    def write(self, record: r.AnyRecord, at: float = 0.0) -> rules.Verdict:
        verdict = rules.apply(self.state, self.state.sequence + 1, 0.0, r.Envelope(record, 0, at))
        assert not isinstance(verdict, rules.Rejected), verdict
        return verdict

    def report_backlog(self, device: str, total: int, cluster: str = "c1", at: float = 0.0) -> None:
        self.write(r.BacklogReport(device, 1, "scanner", total, cluster), at)

    def call_roll(self, cluster: str = "c1") -> float:
        """Returns the cluster's allowance, which the first call in a round fixes."""
        if not self.state.clusters[cluster].allowance:
            self.write(r.RollCall(cluster, self.state.round.number))
        return self.state.clusters[cluster].allowance

    def assign(self, device: str, cluster: str = "c1", at: float = 0.0, server: str = "s0", plan=PLAN, **more) -> Leg:
        state = self.state
        position, night = state.devices[device].position, state.round.number
        assignment = r.Assignment(device, night, cluster, position, 0, plan, server, 1, "k", state.sequence, **more)
        leg = self.write(assignment, at)
        assert isinstance(leg, Leg)
        return leg

    def replica_update(self, *legs: Leg, examples: int = 8) -> r.Publish:
        """A version that holds one more step of each leg, and no device's update."""
        name, index = legs[0].assignment.cluster, self.state.sequence
        cluster, steps = self.state.clusters[name], []
        for leg in legs:
            steps.append(r.LegSteps(leg.number, leg.assignment.device, examples, (index,), examples))
        replica, parent = (
            r.ReplicaUpdate(self.state.number, steps, cluster.head.tokens + 10, b""),
            cluster.head.generation,
        )
        return r.Publish(
            name, cluster.term, parent, f"version-{name}.{parent + 1}.weights", 32, {}, ARITHMETIC, replica
        )

    def update(self, leg: Leg, examples: int = 8) -> r.Update:
        return r.Update(leg.number, f"half.{leg.number}.x", r.Work(1, examples, 100, 10, 1.0), 1.0, b"")

    def hand_in(self, leg: Leg, at: float, examples: int = 8) -> None:
        """Stores its steps first, if it is still live."""
        if leg.number in self.state.legs:
            self.write(self.replica_update(leg, examples=examples), at)
        self.write(self.update(leg, examples), at)

    def publish(self, name: str, at: float) -> None:
        cluster = self.state.clusters[name]
        parent, updates = cluster.head.generation, dict.fromkeys(cluster.pending, 1.0)
        weights = f"version-{name}.{parent + 1}.weights"
        self.write(r.Publish(name, cluster.term, parent, weights, 32, updates, ARITHMETIC), at)
