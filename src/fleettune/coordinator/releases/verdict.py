"""What the devices' votes, or an evaluation set, make of a night's last version."""

from typing import NamedTuple

from fleettune.ledger.review import Outcome
from fleettune.ledger.scores import Scores

UNCLEAR = ", and it measures worse than the best release, though not clearly enough to hold it"


class Verdict(NamedTuple):
    outcome: Outcome
    why: str
    scores: Scores | None = None
    drift: float = 0.0
    caveat: str = ""
    objectors: tuple[str, ...] = ()
    ruined_nights: tuple[tuple[int, ...], ...] = ()


UNUSABLE_SET = Verdict(
    "unmeasured",
    "no example of its evaluation set is usable with this model and token_limit: run `fleettune evaluation-set`, "
    "with a file or --remove",
)
