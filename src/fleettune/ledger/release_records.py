"""The records by which versions are measured, judged and released."""

import msgspec

from fleettune.ledger.record import Record
from fleettune.ledger.review import Review
from fleettune.ledger.spending import Spending


class VoterTicket(Record, frozen=True):
    """A device is given the means to measure a night's last version. From then on its silence is an objection."""

    cluster: str
    round: int
    weights: str
    device: str


class Measurement(Record, frozen=True):
    """One device's vote: the loss of each held-back answer, whole, under a night's last version and its predecessor."""

    cluster: str
    round: int
    weights: str
    device: str
    kind: str
    is_slow: bool
    nights: list[int]
    """The round in which each example was held back."""
    tokens: list[int]
    losses: list[float]
    released_losses: list[float]
    base_losses: list[float]
    """The base model's, on the first examples: those of nights that have not passed yet."""


class Reviewed(Record, frozen=True):
    review: Review


class Release(Record, frozen=True):
    """The operator releases a kept version to a share of the devices, whatever its verdict was."""

    cluster: str
    version: int
    share: float = 1.0


class Rollback(Record, frozen=True):
    """Publishes the weights of a kept version under a new number, and releases them."""

    cluster: str
    version: int
    is_order: bool = True
    """Whether devices take them whatever they measure."""


class Reissue(Record, frozen=True):
    """Gives a release a new number, for a device that needs it and has had a higher one."""

    cluster: str
    version: int


class EvaluationSet(Record, frozen=True):
    """The operator's own examples of a task, which decide its releases from now on."""

    cluster: str
    examples: str
    """A blob; empty to leave the decision to the devices again."""


class Holding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a device has of one cluster, and what it made of that cluster's release. `fleet.proto` has the fields."""

    sha256: str = ""
    offered_sha256: str = ""
    examples: int = 0
    loss: float = 0.0
    former_loss: float = 0.0
    is_worse: bool = False
    is_answered_badly: bool = False


class Holdings(Record, frozen=True):
    """A device's adapters, by their clusters. No verdict depends on them."""

    device: str
    adapters: dict[str, Holding]
    spending: Spending = Spending()


ByTheOperator = Rollback | Release | EvaluationSet
AboutReleases = ByTheOperator | VoterTicket | Measurement | Reviewed | Reissue | Holdings
