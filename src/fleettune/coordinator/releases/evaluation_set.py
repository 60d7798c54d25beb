"""Marks versions on the operator's evaluation set, on the coordinator's own core."""

import asyncio
import json
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.releases.verdict import OUTCOMES, UNCLEAR, Verdict
from fleettune.ledger.review import UNIT, Review
from fleettune.ledger.scores import Score, Scores
from fleettune.ledger.state import Cluster, Version
from fleettune.model.adapter import Adapter
from fleettune.model.inference import Inference
from fleettune.model.tokens import Encoder
from fleettune.model.votes import Rise, badness, rise
from fleettune.store.context import Context
from fleettune.store.versions import read_version

KEPT_MARKS = 256
MATCH_TOLERANCE = 0.02


class Marks(NamedTuple):
    losses_E: np.ndarray
    """Of whole answers."""
    matches_E: np.ndarray
    """One where the likeliest answer is exactly the right one, else zero."""
    tokens_E: np.ndarray

    @property
    def score(self) -> Score:
        return Score(float(np.mean(self.losses_E / self.tokens_E)), float(self.matches_E.mean()))


class EvaluationSets:
    """Remembers its marks, so that a night costs one pass over each set."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._marks: dict[tuple[str, str], Marks] = {}
        self._one_at_a_time = asyncio.Lock()

    async def judge(self, cluster: Cluster) -> Verdict | None:
        """The verdict on the cluster's head, or None if it has no evaluation set with a usable example."""
        if not (blob := cluster.evaluation_set):
            return None
        versions, trusted = (cluster.head, cluster.baseline, Version(0, 0)), cluster.trusted_reviews
        new, released, base = [await self._mark(blob, version) for version in versions]
        return by_marks(blob, new, released, base, trusted) if len(new.losses_E) else None

    async def _mark(self, blob: str, version: Version) -> Marks:
        context = self._context
        async with self._one_at_a_time:
            if (marks := self._marks.pop((blob, version.weights), None)) is None:
                adapter = await read_version(context.store, context.base.config, context.recipe, version)
                marks = await asyncio.to_thread(self._compute, await context.store.blobs.get(blob), adapter)
            self._marks = dict(list(self._marks.items())[-KEPT_MARKS:]) | {(blob, version.weights): marks}
        return marks

    def _compute(self, stored: bytes, adapter: Adapter) -> Marks:
        base = self._context.base
        encoder, model = Encoder(base.folder, self._context.token_limit), Inference(base, adapter)
        usable = [*filter(None, map(encoder.encode_example, json.loads(stored)))]
        marks = [model.mark((np.array(each.ids), each.answer, each.ignored)) for each in usable]
        losses_E, matches_E = np.nan_to_num(np.array(marks, float).reshape(-1, 2), nan=1e3, posinf=1e3).T
        tokens_E = np.array([each.answer - len(each.ignored) for each in usable])
        return Marks(losses_E * tokens_E, matches_E, tokens_E)


def by_marks(blob: str, new: Marks, released: Marks, base: Marks, trusted: Sequence[Review]) -> Verdict:
    """The tolerance counts from the best release, so that small losses do not add up."""
    scores = Scores(blob, new.score, released.score, base.score)

    def beside(other: Marks, who: str) -> str:
        return (
            f"on the {len(new.losses_E)} examples of the evaluation set its loss is {new.score.loss:.3f} {UNIT} with "
            f"{new.score.exact_match:.1%} exact, and that of {who} {other.score.loss:.3f} with "
            f"{other.score.exact_match:.1%}"
        )

    if new.score.loss > base.score.loss or rise([base.matches_E - new.matches_E], MATCH_TOLERANCE) == Rise.CLEAR:
        return Verdict("held", beside(base, "the base model"), scores)
    earlier = [each.scores for each in trusted if each.scores and each.unit == UNIT]
    best = [released.score, *(each.new for each in earlier if each.evaluation_set == blob)]
    tokens = float(new.tokens_E.mean())
    lost = float(badness(tokens * released.score.loss) - badness(tokens * min(each.loss for each in best)))
    missed = max(each.exact_match for each in best) - released.score.exact_match
    worst = max(
        rise([badness(new.losses_E) - badness(released.losses_E)], used=lost),
        rise([released.matches_E - new.matches_E], MATCH_TOLERANCE, missed),
    )
    why = beside(released, "the base model" if released is base else "its predecessor")
    return Verdict(OUTCOMES[worst], why + UNCLEAR * (worst == Rise.UNCLEAR), scores)
