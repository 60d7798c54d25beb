"""The records by which versions are measured, judged and released."""

from fleettune.ledger.record import Record
from fleettune.ledger.review import Review


class Rollback(Record, frozen=True):
    """Publishes the weights of a kept version under a new number, and releases them."""

    cluster: str
    version: int


class Measurement(Record, frozen=True):
    """One device's loss on each of its held-back examples, under a night's last version and under the released one."""

    cluster: str
    round: int
    weights: str
    device: str
    kind: str
    is_slow: bool
    nights: list[int]
    """The round in which each example was held back."""
    losses: list[float]
    released_losses: list[float]
    base_losses: list[float]
    """The base model's losses on this round's examples."""
    swapped_losses: list[float]
    """The last version's losses on this round's answers after one another's prompts. Empty if it has none."""
    candidate_losses: list[float] = []
    """Those of the last night's unreleased version on this round's examples, if there is one."""
    candidate_swapped_losses: list[float] = []
    is_new_work: bool = False
    """Whether it has examples of other clusters, and is now asked other things than in any of them."""
    has_new_answers: bool = False
    before_tail_losses: list[float] = []
    """As `losses`, under the version from before the night's tail, if it has one."""
    before_tail_swapped_losses: list[float] = []


class CutTail(Record, frozen=True):
    """Makes the version from before the tail the night's last, in place of the one with these weights."""

    cluster: str
    round: int
    weights: str
    why: str


class Reviewed(Record, frozen=True):
    review: Review


class Release(Record, frozen=True):
    """The operator releases the latest night's version, which was held or not measured, or whose tail was cut off."""

    cluster: str
    version: int


class EvaluationSet(Record, frozen=True):
    """The operator's own examples of a task, which decide its releases from now on."""

    cluster: str
    examples: str
    """A blob; empty to leave the decision to the devices again."""


ByTheOperator = Rollback | Release | EvaluationSet
AboutReleases = ByTheOperator | Measurement | CutTail | Reviewed
