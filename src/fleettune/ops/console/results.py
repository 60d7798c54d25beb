"""Did each task get better? Its latest night's figures beside its predecessor's, and the same over nights."""

from collections.abc import Mapping, Sequence
from typing import Literal

from msgspec import Struct

from fleettune.ledger.review import UNIT, Review
from fleettune.ledger.scores import Score, Scores

LOSS = "loss"
Change = Literal["better", "worse", "unclear"]


class Figure(Struct):
    """One measure of a night's last version."""

    name: str
    value: float
    before: float
    """Its predecessor's, on the same examples."""
    is_share: bool = False

    def shown(self, value: float) -> str:
        return f"{value:.1%}" if self.is_share else f"{value:.3f}"

    @property
    def change(self) -> Change:
        if self.shown(self.value) == self.shown(self.before):
            return "unclear"
        has_risen, should_rise = self.value > self.before, self.name != LOSS
        return "better" if has_risen == should_rise else "worse"


class Point(Struct):
    night: int
    value: float
    before: float
    outcome: str


class TaskResult(Struct):
    cluster: str
    task: str
    night: int | None = None
    """That of its latest verdict, if it has had one."""
    version: int = 0
    outcome: str = ""
    why: str = ""
    change: Change | None = None
    """None if nothing measured that night."""
    figures: list[Figure] = []
    """The operator's own metrics first, then accuracy or ROUGE-L, and the loss last."""
    is_on_evaluation_set: bool = False
    """Otherwise it was measured on the examples that devices held back, which differ from night to night."""
    weakest_label: str = ""
    trend: list[Point] = []
    """The first figure, for each night that was measured as the latest was."""
    thumbs_down: dict[int, float] = {}
    """The share of its rated answers that users rejected or corrected, by night."""


def task_result(cluster: str, task: str, reviews: Sequence[Review], thumbs_down: Mapping[int, float]) -> TaskResult:
    """Returns what the cluster's reviews say, given oldest first."""
    if not reviews:
        return TaskResult(cluster, task, thumbs_down=dict(thumbs_down))
    latest = reviews[-1]
    figures = figures_of(latest)
    return TaskResult(
        cluster=cluster,
        task=task,
        night=latest.round,
        version=latest.version,
        outcome=latest.name,
        why=latest.why,
        change=_change(latest, figures) if figures else None,
        figures=figures,
        is_on_evaluation_set=latest.scores is not None,
        weakest_label=_weakest_label(latest.scores) if latest.scores else "",
        trend=_trend(reviews, figures[0].name) if figures else [],
        thumbs_down=dict(thumbs_down),
    )


def figures_of(review: Review) -> list[Figure]:
    """Returns the review's figures, the one that says most to the operator first."""
    has_todays_unit = review.unit == UNIT
    if scores := review.scores:
        loss = Figure(LOSS, scores.new.loss, scores.released.loss)
        return _figures_of_answers(scores) + ([loss] if has_todays_unit else [])
    if (votes := review.losses.get("all")) and has_todays_unit:
        return [Figure(LOSS, votes.loss, votes.released_loss)]
    return []


def _change(review: Review, figures: list[Figure]) -> Change:
    """The first figure decides, unless the verdict or the loss says otherwise. The verdict has allowed for chance."""
    first = figures[0].change
    if first == "worse":
        return "unclear" if review.outcome in ("released", "passed") else first
    is_gainsaid = review.outcome == "held" or figures[-1].change == "worse"
    return "unclear" if is_gainsaid else first


def _figures_of_answers(scores: Scores) -> list[Figure]:
    exact = "accuracy" if scores.labels else "exact match"

    def values(score: Score) -> dict[str, float]:
        return score.metrics | ({} if score.exact_match is None else {exact: score.exact_match})

    new, before = values(scores.new), values(scores.released)
    own_first = sorted((name for name in new if name in before), key=lambda name: not _is_the_operators(name))
    return [Figure(name, new[name], before[name], is_share=name == exact) for name in own_first]


def _is_the_operators(metric: str) -> bool:
    """The settings name each as MODULE:FUNCTION."""
    return ":" in metric


def _weakest_label(scores: Scores) -> str:
    if not scores.labels:
        return ""
    label, recall = min(scores.labels.items(), key=lambda each: each[1].right / each[1].examples)
    return recall.in_words(label)


def _trend(reviews: Sequence[Review], name: str) -> list[Point]:
    """Figures on another evaluation set cannot be compared with the latest, so those nights are left out."""
    alike = (review for review in reviews if _evaluation_set(review) == _evaluation_set(reviews[-1]))
    return [
        Point(night=review.round, value=figure.value, before=figure.before, outcome=review.name)
        for review in alike
        for figure in figures_of(review)
        if figure.name == name
    ]


def _evaluation_set(review: Review) -> str | None:
    return review.scores.evaluation_set if review.scores else None
