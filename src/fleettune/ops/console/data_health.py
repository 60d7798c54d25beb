"""Which lines the devices could not use in this round, and on which devices."""

from heapq import nlargest

from msgspec import Struct

from fleettune.ledger.records import LineCounts
from fleettune.ledger.state import State
from fleettune.ops.console.words import plural

PROBLEMS = {
    "broken": "broken",
    "skipped": "skipped",
    "trimmed": "cut to the token limit",
    "unsure": "left out as perhaps trained before",
    "repeated": "trained though equal to a deleted one",
    "missing": "saved earlier and not found since a lost, old or cloned state folder",
}
"""By the field of `LineCounts`."""
NAMED = 5


class Problem(Struct):
    examples: int
    devices: int
    worst: dict[str, int]
    """The devices with the most."""


def problems(state: State) -> dict[str, Problem]:
    said = {
        name: each.backlog_report.lines
        for name, each in state.devices.items()
        if each.backlog_report and not each.revoked
    }
    found = {}
    for kind in PROBLEMS:
        if counts := {name: number for name, lines in said.items() if (number := getattr(lines, kind))}:
            worst = dict(nlargest(NAMED, counts.items(), key=lambda item: item[1]))
            found[kind] = Problem(sum(counts.values()), len(counts), worst)
    return found


def fleet_in_words(kind: str, problem: Problem) -> str:
    worst = ", ".join(f"{name} ({number:,})" for name, number in problem.worst.items())
    more = f" and {problem.devices - NAMED:,} more" if problem.devices > NAMED else ""
    return f"{plural(problem.examples, 'example')} {PROBLEMS[kind]}, on {worst}{more}."


def device_in_words(lines: LineCounts) -> list[str]:
    said = [f"{number:,} {words}" for kind, words in PROBLEMS.items() if (number := getattr(lines, kind))]
    return [f"Of its examples in this round: {'; '.join(said)}."] if said else []
