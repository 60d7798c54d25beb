"""A ledger whose nights can be held or rolled back."""

from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.ledger.state import Leg
from fleettune.ops.console.figures import Nights, Profile, night_figures
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_update
from fleettune.ops.transcript import lines
from tests.support.scripted import Script


class Fleet(Script):
    def __init__(self) -> None:
        super().__init__(dict.fromkeys(("ann", "bob"), "scanner"))
        self.night(100)
        self.judge("released")
        self.good = self.cluster.released

    @property
    def cluster(self):
        return self.state.clusters["c1"]

    def night(self, examples: int, late: int = 0) -> tuple[Leg, r.Update | None]:
        """Ann trains in time. Bob's passes are in time too, but he has yet to hand in."""
        self.open()
        if not self.state.clusters:
            self.found()
        name = next(iter(self.state.clusters))
        self.report_backlog("ann", examples, name), self.report_backlog("bob", late, name)
        leg, update = self.leg("ann", name, examples), None
        if late:
            update = self.train(leg := self.assign("bob", name), late)
        self.publish(name), self.close()
        return leg, update

    def judge(self, outcome: str) -> Review:
        head = self.cluster.head
        self.propose(r.Reviewed(Review("c1", self.state.round.number, head.number, head.weights, outcome, "", 2, {})))
        return self.cluster.reviews[-1]

    def fate(self, leg: Leg) -> str:
        return explain_update(Digest(self.state), self.now, leg.update_id).facts["outcome"]

    def reported(self) -> int:
        nights = Nights(lines.Transcript(self.lines), {"ann": Profile("scanner", True, False)})
        return night_figures(nights, self.state.round.number)["examples_set_aside"]
