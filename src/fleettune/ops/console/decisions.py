"""What the operator must now decide. Each sentence names the command that settles it."""

from collections.abc import Iterator, Sequence
from typing import Literal

from msgspec import Struct

from fleettune.ledger.state import State
from fleettune.ops.operator.versions import caveat_in_words, in_words
from fleettune.ops.status import adoption
from fleettune.ops.status.data_health import fleet_in_words, problems
from fleettune.ops.status.progress import ClusterView
from fleettune.ops.status.unnamed_work import questions

WAITING_EXAMPLES = "unknown_task", "unknown_field", "unsure", "fenced"
"""The problems with data whose examples wait for the operator."""


class Decision(Struct):
    about: Literal["release", "check", "task", "examples"]
    words: str


def decisions_of(state: State, clusters: Sequence[ClusterView]) -> list[Decision]:
    """Returns them with the most pressing first."""
    data_problems = problems(state)
    waiting = (fleet_in_words(kind, data_problems[kind]) for kind in WAITING_EXAMPLES if kind in data_problems)
    return [
        *(Decision("release", words) for words in release_notices(clusters, state.is_private)),
        *(Decision("check", words) for cluster in clusters for words in _to_check(cluster)),
        *(Decision("task", words) for words in questions(state)),
        *(Decision("examples", words) for words in waiting),
    ]


def release_notices(clusters: Sequence[ClusterView], is_private: bool) -> list[str]:
    """Returns a sentence for each version that waits for the operator, or that devices have not taken."""
    notices = [in_words(each.review, each.title, is_private) for each in clusters if each.review and each.has_notice]
    for each in clusters:
        for taken in filter(None, (each.adoption, each.trial)):
            notices += adoption.warnings(taken, each.title)
        if each.passed:
            notices.append(in_words(each.passed, each.title, is_private))
    return notices


def _to_check(cluster: ClusterView) -> Iterator[str]:
    if trial := cluster.trial:
        yield (
            f"Of {cluster.title}: {adoption.in_words(trial, is_trial=True)} To give it to all, run "
            f"`fleettune release {cluster.title} --version {trial.version}`."
        )
    if (review := cluster.released_review) and review.caveat:
        yield f"Of {cluster.title}: {caveat_in_words(review)}"
