"""Ledger states for testing decisions, built by the real rules from a few records."""

from fleettune.store.ledger import records as r
from fleettune.store.ledger import rules
from fleettune.store.ledger.state import Leg, State

PLAN = r.Plan(1, 4, 8, 768, 2, "")
ARITHMETIC = r.Arithmetic([], [], [], [], 0, 0)


class Script:
    """An open round of 1,000 s that began at time 0, with clusters c1 and c2."""

    def __init__(self, *devices: str) -> None:
        self.state = State()
        self.write(r.Enroll(list(devices)))
        self.write(r.OpenRound(1, 1000))
        self.write(r.Regroup(0, {}, [r.Founding(b"1", None), r.Founding(b"2", None)], [], ""))

    def write(self, record: r.AnyRecord, at: float = 0.0) -> rules.Verdict:
        verdict = rules.apply(self.state, self.state.sequence + 1, 0.0, r.Envelope(record, 0, at))
        assert not isinstance(verdict, rules.Rejected), verdict
        return verdict

    def sight(self, device: str, total: int, cluster: str = "c1", at: float = 0.0) -> None:
        self.write(r.Sighting(device, 1, "scanner", total, cluster), at)

    def seat(
        self, device: str, cluster: str = "c1", at: float = 0.0, at_least_s: float = 1.0, duty: float = 0.5, **more
    ) -> Leg:
        """In a cycle of 10 s, on server s0."""
        position = self.state.devices[device].position
        seating = r.Seating(
            device,
            1,
            cluster,
            position,
            0,
            PLAN,
            "s0",
            1,
            duty,
            10,
            at_least_s,
            15,
            "k",
            self.state.sequence,
            **more,
        )
        leg = self.write(seating, at)
        assert isinstance(leg, Leg)
        return leg

    def hand_in(self, leg: Leg, at: float, examples: int = 8) -> None:
        keys = f"half.{leg.number}.device", f"half.{leg.number}.server"
        self.write(r.Update(leg.number, *keys, r.Work(10, examples, 100, 10, 1.0), 1.0, b""), at)

    def publish(self, name: str, through: float, at: float) -> None:
        cluster = self.state.clusters[name]
        parent, updates = cluster.head.generation, dict.fromkeys(cluster.pending, 1.0)
        weights = f"version-{name}.{parent + 1}.weights"
        self.write(r.Publish(name, cluster.term, parent, weights, 32, updates, through, ARITHMETIC, 0.0), at)
