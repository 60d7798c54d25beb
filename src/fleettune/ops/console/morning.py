"""What the report and the dashboard lead with: whether each task got better, what to decide, and who has what."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from fleettune.ledger.state import State
from fleettune.ops.console.decisions import Decision, decisions_of
from fleettune.ops.console.fleet import Fleet, fleet_of
from fleettune.ops.console.results import TaskResult, task_result
from fleettune.ops.status.feedback import by_task_and_round
from fleettune.ops.status.progress import ClusterView, cluster_views
from fleettune.ops.status.trends import Trend


class Morning(NamedTuple):
    tasks: list[TaskResult]
    decisions: list[Decision]
    fleet: Fleet


def morning_of(state: State, clusters: Sequence[ClusterView] = ()) -> Morning:
    """It walks every device. A caller that has the clusters' views gives them, which saves another walk."""
    feedback = by_task_and_round(state)
    tasks = []
    for name, cluster in state.clusters.items():
        if not cluster.ended:
            thumbs_down = {night: each.share_down for night, each in feedback.get(state.title(name), {}).items()}
            tasks.append(task_result(name, state.title(name), cluster.reviews, thumbs_down))
    return Morning(tasks, decisions_of(state, clusters or cluster_views(state, Trend())), fleet_of(state))


def headline(tasks: Iterable[TaskResult], night: int) -> str:
    """Returns the answer for that night in one sentence, such as "chat got better; routes got worse"."""
    changes = {"better": "got better", "unclear": "had no clear change", "worse": "got worse", None: "went unmeasured"}
    tonight = [each for each in tasks if each.night == night]
    groups = ((words, [each.task for each in tonight if each.change == change]) for change, words in changes.items())
    parts = [f"{_listed(names)} {words}" for words, names in groups if names]
    return "; ".join(parts) or "no task has a verdict"


def _listed(names: list[str]) -> str:
    if len(names) > 3:
        return f"{len(names)} tasks"
    return " and ".join(filter(None, [", ".join(names[:-1]), names[-1]]))
