"""The verdict of the operator's evaluation set on a night's last version, against its predecessor."""

import asyncio
import json
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import numpy as np

from fleettune.coordinator.releases.markers import Markers
from fleettune.coordinator.releases.metrics import Examination, Results, collapsed, recalls
from fleettune.coordinator.releases.own_metrics import Metric, computed_apart, named_for
from fleettune.coordinator.releases.verdict import UNUSABLE_SET, Verdict
from fleettune.errors import UserError
from fleettune.ledger.review import UNIT, Review
from fleettune.ledger.scores import Scores
from fleettune.ledger.state import State
from fleettune.ledger.version import Version
from fleettune.model.marking import Mark, grouped
from fleettune.model.tokens import Encoder
from fleettune.model.votes import Rise, badness, rise, rises_of_the_mean, vote_in_words
from fleettune.store.context import Context

KEPT_RESULTS = 128
TOLERANCE = 0.02
"""Of exact match, and of any metric from 0 to 1."""
MOST_LABELS, MOST_NAMED = 500, 3
METRICS_S = 600.0
"""The longest that the operator's own metrics may take."""


class EvaluationSets:
    """Remembers its results, so that a night costs one pass over each set."""

    def __init__(self, context: Context, state: State, markers: Markers, metrics: Sequence[str]) -> None:
        self._context, self._state, self._markers, self._metrics = context, state, markers, metrics
        self._results: dict[tuple[str, str], Results] = {}
        """By the set and the weights."""
        self._reading = asyncio.Lock()
        """Each reading loads a tokenizer."""
        self.progress: dict[str, tuple[int, int]] = {}
        """For each cluster that is being judged, the answers that are marked and those in all."""

    async def judge(self, name: str) -> Verdict | None:
        """The verdict on the cluster's head, or None if it has no evaluation set."""
        if not (cluster := self._state.clusters.get(name)) or not (blob := cluster.evaluation_set):
            return None
        versions, trusted = [cluster.head, cluster.baseline, Version(0, 0)], cluster.trusted_reviews
        try:
            self.progress[name] = 0, 0
            new, released, base = await self._results_of(name, blob, versions)
            if not len(new.losses_E):
                return UNUSABLE_SET
            decide = partial(by_results, blob, new, released, base, trusted)
            return await self._with_own_metrics(decide, (new, released), *self._state.names_of(name))
        finally:
            del self.progress[name]

    async def _with_own_metrics(
        self, decide: Callable[[Mapping[str, Metric]], Verdict], results: Sequence[Results], *task_names: str
    ) -> Verdict:
        """If the operator's metrics fail, the other figures may still hold the night, and cannot release it."""
        verdict = await asyncio.to_thread(decide, {})
        if not (names := named_for(self._metrics, *task_names)):
            return verdict
        try:
            async with asyncio.timeout(METRICS_S):
                own = await computed_apart(names, [*{couple for each in results for couple in each.answers}])
            return await asyncio.to_thread(decide, own)
        except (UserError, TimeoutError) as error:
            cause = str(error).rstrip(".") or f"The operator's metrics took over {METRICS_S:.0f} s"
            return Verdict(
                "held" if verdict.outcome == "held" else "unmeasured", f"{verdict.why}. {cause}", verdict.scores
            )

    async def _results_of(self, name: str, blob: str, versions: Sequence[Version]) -> list[Results]:
        keys = [(blob, version.weights) for version in versions]
        found = {key: self._results.pop(key) for key in set(keys) if key in self._results}
        self._results |= found
        if missing := {key: version for key, version in zip(keys, versions, strict=True) if key not in found}:
            async with self._reading:
                examination = await asyncio.to_thread(self._read, await self._context.store.blobs.get(blob))
            self.progress[name] = 0, len(missing) * len(examination.questions)
            marks = await self._mark(name, examination, [*missing.values()])
            found |= zip(missing, await asyncio.to_thread(list, map(examination.results, marks)), strict=True)
        self._results = dict(list((self._results | found).items())[-KEPT_RESULTS:])
        return [found[key] for key in keys]

    def _read(self, stored: bytes) -> Examination:
        encoder = Encoder(self._context.base.folder, self._context.token_limit, self._state.bare_pairs)
        return Examination(json.loads(stored), encoder)

    async def _mark(self, name: str, examination: Examination, versions: Sequence[Version]) -> list[list[Mark]]:
        async def mark(version: Version, group: list[int]) -> dict[int, Mark]:
            questions = [examination.questions[index] for index in group]
            marks = await self._markers.mark(version, questions, examination.end_ids)
            self.progress[name] = self.progress[name][0] + len(group), self.progress[name][1]
            return dict(zip(group, marks, strict=True))

        groups = list(grouped(examination.questions, self._context.base.config))
        try:
            async with asyncio.TaskGroup() as tasks:
                jobs = [[tasks.create_task(mark(version, group)) for group in groups] for version in versions]
        except ExceptionGroup as failures:
            raise failures.exceptions[0] from None
        marked = ({index: mark for job in own for index, mark in job.result().items()} for own in jobs)
        return [[marks[index] for index in sorted(marks)] for marks in marked]


def by_results(
    blob: str,
    new: Results,
    released: Results,
    base: Results,
    trusted: Sequence[Review] = (),
    own: Mapping[str, Metric] | None = None,
) -> Verdict:
    """Loss, exact match and labels count from the best of the `trusted` nights, so that small losses do not add up."""
    now, then, labels = new.measured(own or {}), released.measured(own or {}), recalls(new, released)
    kept = dict(list(labels.items())[:MOST_LABELS]) if new.is_labelling else {}
    scores = Scores(blob, new.score(now), released.score(then), base.score({}), kept)
    earlier = [x.scores for x in trusted if x.scores and x.unit == UNIT and x.scores.evaluation_set == blob]
    best_recalls = Counter({label: recall.before for label, recall in labels.items()})
    for each in earlier:
        best_recalls |= Counter({label: recall.right for label, recall in each.labels.items()})

    def why(is_beside_base: bool) -> str:
        who, before = ("the base model", scores.base) if is_beside_base else ("its predecessor", scores.released)
        before = scores.released if released is base else before
        figures = scores.new.in_words(UNIT, new.is_labelling, before)
        return f"on the {len(new.losses_E):,} examples of the evaluation set, beside {who}, it has {figures}"

    def fall(before_E: np.ndarray, after_E: np.ndarray, used: float = 0.0) -> Rise:
        scale = max(1.0, float(np.abs(before_E).mean())) if len(before_E) else 0.0
        return rise([(before_E - after_E) / scale], TOLERANCE, used) if scale else Rise.NONE

    if lost := collapsed(new, released, best_recalls):
        named = "; ".join(
            f"{label!r} has collapsed from {best_recalls[label]} to {labels[label].right} of {labels[label].examples}"
            for label in lost[:MOST_NAMED]
        )
        more = f", as have {len(lost) - MOST_NAMED} more" * (len(lost) > MOST_NAMED)
        return Verdict("held", f"the label {named} right{more}, and {why(released is base)}", scores)
    if scores.new.loss > scores.base.loss or fall(base.matches, new.matches) == Rise.CLEAR:
        return Verdict("held", why(is_beside_base=True), scores)
    if fallen := [name for name in now if fall(then[name], now[name]) == Rise.CLEAR]:
        return Verdict("held", f"its {fallen[0]} has clearly fallen, and {why(released is base)}", scores)
    best, tokens = [scores.released, *(each.new for each in earlier)], float(new.tokens_E.mean())
    least, exact = min(each.loss for each in best), [each.exact_match or 0.0 for each in best]
    slipped = float(badness(tokens * scores.released.loss) - badness(tokens * least))
    # The mean's tolerance is that of an answer of the set's mean length. A few wrong labels can raise it by themselves.
    new_E, before_E = (tokens * each.losses_E / each.tokens_E for each in (new, released))
    in_mean = rise([rises_of_the_mean(new_E, before_E)], used=slipped)
    in_loss = min(in_mean, rise([votes_E := badness(new.losses_E) - badness(released.losses_E)], used=slipped))
    figures = why(released is base)
    if in_mean != Rise.NONE:
        figures += f"; its examples vote it {vote_in_words(float(votes_E.mean()))}"
    in_matches = fall(released.matches, new.matches, max(exact) - exact[0])
    worst, figure, at_best = in_loss, "loss", f"{least:.3f}"
    if in_matches > in_loss:
        worst, figure, at_best = in_matches, "accuracy" if new.is_labelling else "exact match", f"{max(exact):.1%}"
    if worst == Rise.CLEAR:
        return Verdict("held", f"its {figure} is clearly worse, and {figures}", scores)
    if worst == Rise.UNCLEAR:
        why_not = f"its {figure} is worse than the best release's, {at_best}, though not clearly enough to hold it"
        return Verdict("unmeasured", f"{why_not}: {figures}", scores, doubt="inconclusive")
    return Verdict("released", figures, scores)
