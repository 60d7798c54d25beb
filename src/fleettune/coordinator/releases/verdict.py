"""What the devices' votes, or an evaluation set, make of a night's last version."""

from typing import NamedTuple

from fleettune.ledger.review import Doubt, Outcome
from fleettune.ledger.scores import Scores


class Verdict(NamedTuple):
    outcome: Outcome
    why: str
    """Its first sentence says what decided the outcome."""
    scores: Scores | None = None
    drift: float = 0.0
    caveat: str = ""
    doubt: Doubt = ""


UNUSABLE_SET = Verdict(
    "unmeasured",
    "no example of its evaluation set is usable with this model and token_limit: run `fleettune evaluation-set`, "
    "with a file or --remove",
)
