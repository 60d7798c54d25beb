"""The verdict on a night's last version, with the losses and scores behind it."""

from typing import Literal

import msgspec


class Loss(msgspec.Struct, frozen=True):
    examples: int
    loss: float
    """Of a whole answer."""
    released_loss: float
    """The loss on the same examples of the version that was released then."""


class Score(msgspec.Struct, frozen=True):
    loss: float
    exact_match: float


class Scores(msgspec.Struct, frozen=True):
    """The scores of a night's last version, the one released before it and the base model, on one evaluation set."""

    evaluation_set: str
    new: Score
    released: Score
    base: Score


Outcome = Literal["released", "changed", "held", "unmeasured", "overruled", "withdrawn"]
"""`changed` is released, for a task that has changed. The last two are an operator's later `release` and `rollback`."""


class Review(msgspec.Struct, frozen=True):
    cluster: str
    round: int
    version: int
    weights: str
    outcome: Outcome
    why: str
    devices: int
    losses: dict[str, Loss]
    """The loss of `all` examples that count, of `tonight`, `earlier` nights, `slow` devices, and each `kind:`."""
    scores: Scores | None = None
    dissent: str = ""
    """How the devices' measurements disagree with the evaluation set, or some with the rest."""
    is_noise: bool = False
    """Whether it is held because the night's answers had no link with their prompts."""
    set_aside: int = 0
    """Acknowledged examples that a hold keeps out of later versions. The rules count them."""
    drift: float = 0.0
    """How far releases have slipped from the best of them, which counts against the next one's tolerance."""
    failed: list[str] = []
    """The devices whose own examples the release gets wrong."""
    strays: list[str] = []
    """Those that came from another cluster, and keep its release. The rules move these to `Cluster.waiting`."""
    withheld: list[str] = []
    """The devices of `Cluster.withheld`, as this verdict left it."""
    is_base_better: bool = False
    """Whether the base model does tonight's work better than the version in use, which is then no stand-in."""
    may_be_spoilt: bool = False
    """Whether its devices came from another cluster, and have not plainly taken up another task."""

    is_unheard: bool = False
    """Whether too few measured the examples of the nights in question to judge a tail."""
    better_off: list[str] = []
    """Those of `withheld` that have measured that what they keep is better at their work."""
    cut_back_to: int = 0
    """If a tail was cut off, the round in which that began. The rules note it."""
    latest_rises: dict[str, list[float]] = {}
    """How much worse this cluster's releases were than each retired one's, on its users' last few examples."""

    @property
    def last_taught_in(self) -> int:
        """The night whose held-back examples stand for these weights."""
        return self.cut_back_to or self.round

    @property
    def is_release(self) -> bool:
        return self.outcome in ("released", "changed", "overruled")
