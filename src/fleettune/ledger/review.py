"""The verdict on a night's last version, with the losses and scores behind it."""

from typing import Literal

import msgspec

from fleettune.ledger.scores import Scores

UNIT = "nats per token"
"""Of every loss that is shown: each answer's mean over its tokens, averaged over the examples."""

Outcome = Literal["released", "passed", "held", "unmeasured", "overruled", "withdrawn"]
"""`passed` awaits the operator's approval. The last two are the operator's later `release` and `rollback`."""

Doubt = Literal["", "inconclusive", "disputed", "incomplete", "masked"]
"""Why a night that was measured waits: it is worse but not clearly, devices object to it, voters were not heard, or a
rule for secrets changed much of its task. Its outcome is `unmeasured`, like that of one which nothing could measure."""


class Loss(msgspec.Struct, frozen=True):
    examples: int
    loss: float
    released_loss: float
    """Its predecessor's, on the same examples."""


class Review(msgspec.Struct, frozen=True):
    cluster: str
    round: int
    version: int
    weights: str
    outcome: Outcome
    why: str
    devices: int = 0
    losses: dict[str, Loss] = {}
    """The loss of `all` examples that count, of `tonight`, `earlier` nights, `slow` devices, and each `kind:`."""
    scores: Scores | None = None
    dissent: str = ""
    """How the devices' measurements disagree with the evaluation set."""
    set_aside: int = 0
    """Acknowledged examples that a hold keeps out of later versions. The rules count them."""
    drift: float = 0.0
    """How far releases have slipped from the best of them, which counts against the next one's tolerance."""
    is_change: bool = False
    """Whether the operator's word, a release or a new evaluation set, has put earlier nights' examples out of date."""
    unit: str = UNIT
    """Of its losses. Release 0.1.0 recorded them for a whole answer."""
    usual_loss: float | None = None
    """Of `all`, with the outlying devices' clipped. Releases before 0.3.0 recorded that in `losses`, for the mean."""
    token_limit: int = 0
    """The setting at that time. Releases before 0.3.0 did not record it."""
    caveat: str = ""
    """What the votes that passed it could not rule out."""
    objectors: tuple[str, ...] = ()
    """The devices on whose word alone it was left for the operator: they say that it ruins their work."""
    ruined_nights: tuple[tuple[int, ...], ...] = ()
    """For each of those, the nights whose examples show it together."""
    is_back: bool = False
    """Of a change that was withdrawn: whether a rollback to a later night has put it behind the head again."""
    doubt: Doubt = ""
    unheard: tuple[str, ...] = ()
    """The voters whose silence counts as an objection, with those whose silence the operator has overruled."""

    @property
    def name(self) -> str:
        """The outcome as it is shown to a person."""
        return self.doubt if self.doubt and self.outcome == "unmeasured" else self.outcome

    @property
    def has_passed(self) -> bool:
        return self.outcome in ("released", "passed", "overruled")

    @property
    def outdates_earlier(self) -> bool:
        """Whether it is a change of the answers that stands."""
        return self.is_change and (self.has_passed or self.is_back)
