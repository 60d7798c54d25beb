"""Each task's share of thumbs-down, for `status` and the reports."""

from collections.abc import Callable, Iterable, Iterator, Mapping

from msgspec import Struct

from fleettune.ledger import feedback
from fleettune.ledger.records import Feedback
from fleettune.ledger.state import State

NO_TASK = "work of no known task"
NIGHTS_SAID = 7


class Ratings(Struct):
    """One task's, in one round."""

    up: int
    corrected: int
    down: int
    """With no correction."""
    share_down: float
    """Of all three. A correction counts as a thumbs-down."""


def by_task(parts: Iterable[Feedback], title: Callable[[str], str]) -> dict[str, Ratings]:
    found = {}
    for each in feedback.summed(parts):
        if rated := each.up + each.corrected + each.down:
            share = round((each.corrected + each.down) / rated, 4)
            name = title(each.task) if each.task else NO_TASK
            found[name] = Ratings(up=each.up, corrected=each.corrected, down=each.down, share_down=share)
    return found


def by_task_and_round(state: State) -> dict[str, dict[int, Ratings]]:
    def title(cluster: str) -> str:
        return state.title(cluster) if cluster in state.clusters else cluster  # a rebase may have dropped it

    found: dict[str, dict[int, Ratings]] = {}
    for number, parts in feedback.by_round(state).items():
        for task, ratings in by_task(parts, title).items():
            found.setdefault(task, {})[number] = ratings
    return found


def feedback_in_words(tasks: Mapping[str, Mapping[int, Ratings]]) -> Iterator[str]:
    for task, rounds in tasks.items():
        nights = (
            f"{each.share_down:.0%} of {each.up + each.corrected + each.down:,} in round {number}"
            for number, each in list(rounds.items())[-NIGHTS_SAID:]
        )
        yield f"Thumbs-down for {task}, corrections included: {', '.join(nights)}."
