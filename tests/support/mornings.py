"""A scripted fleet of depots that has had several nights, with verdicts, releases on its devices and their bytes."""

import hashlib
import random

from msgspec.structs import replace

from fleettune.ledger import records as r
from fleettune.ledger.release_records import Holding
from fleettune.ledger.review import Loss, Review
from fleettune.ledger.scores import Recall, Score, Scores
from fleettune.ledger.spending import Spending
from tests.support.scripted import Script

MB = 2**20
KINDS = {"scanner": 400 * MB, "tablet": 1100 * MB, "box": 1200 * MB}
"""What each uses in a night."""
ACCURACIES = 0.1, 0.62, 0.81, 0.88, 0.55
"""Of the task `damage`: the base model's, and then each night's. The fourth is held."""


class Depots(Script):
    """Devices take the tasks `damage`, `chat` and `route` in turn. The first depot is off after its first night."""

    def __init__(self, depots: int, devices_each: int) -> None:
        dice = random.Random(0)
        names = (f"depot{depot}-{row:016x}" for depot in range(depots) for row in range(devices_each))
        super().__init__({name: dice.choices(list(KINDS), [75, 20, 5])[0] for name in names})
        self.clusters = {}
        for task in "damage", "chat", "route":
            self.clusters[task] = self.found()
            self.propose(r.NameCluster(self.clusters[task], task))
        for task in "damage", "chat":
            self.propose(r.EvaluationSet(self.clusters[task], task))
        self.homes = {name: list(self.clusters.values())[row % 3] for row, name in enumerate(self.kinds)}

    def propose(self, record: r.AnyRecord) -> list:
        """Weights are named by a hash, as devices report them."""
        if isinstance(record, r.Publish):
            name = f"{record.weights}.{hashlib.sha256(record.weights.encode()).hexdigest()}"
            record = replace(record, weights=name)
        return super().propose(record)

    def night(self) -> None:
        self.open()
        number = self.state.round.number
        present = [name for name in self.kinds if number == 1 or not name.startswith("depot0-")]
        for name in present:
            spending = Spending(number, KINDS[self.kinds[name]])
            self.report_backlog(name, 8 if name in present[:3] else 0, self.homes[name], spending=spending)
        for name in present[:3]:
            self.leg(name, self.homes[name], 8)
            self.publish(self.homes[name])
        self.close()
        for task, cluster in self.clusters.items():
            self.propose(r.Reviewed(self._review(task, cluster, number)))
        for name in present:
            holding = Holding(self.state.clusters[self.homes[name]].released.sha256)
            self.propose(r.Holdings(name, {self.homes[name]: holding}))

    def _review(self, task: str, cluster: str, night: int) -> Review:
        def score(after: int) -> Score:
            if task == "damage":
                return Score(1 - ACCURACIES[after], ACCURACIES[after])
            return Score(3 / (1 + after), 0.0, {"ROUGE-L": 0.1 + after / 10, "checks:names_the_town": after / 5})

        labels = {"crushed": Recall(50, 40, 45), "wet": Recall(50, 15, 43)} if task == "damage" else {}
        scores = Scores(task, new=score(night), released=score(night - 1), base=score(0), labels=labels)
        is_held, head = (task, night) == ("damage", 4), self.state.clusters[cluster].head
        return Review(
            cluster=cluster,
            round=night,
            version=head.number,
            weights=head.weights,
            outcome="held" if is_held else "released",
            why="its accuracy has fallen" if is_held else "it is no worse",
            losses={"all": Loss(24, loss=2 / (1 + night), released_loss=2 / night)},
            scores=None if task == "route" else scores,
        )


def after_nights(nights: int, depots: int = 3, devices_each: int = 6) -> Depots:
    script = Depots(depots, devices_each)
    for _ in range(nights):
        script.night()
    return script
