"""Which lines the devices could not use in this round, and on which devices."""

import json
from collections import Counter
from collections.abc import Iterator, Sequence
from heapq import nlargest
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import asdict

from fleettune.ledger.records import LineCounts
from fleettune.ledger.state import Device, State
from fleettune.ops.status.words import plural
from fleettune.wire.calls import KEPT_ROUNDS
from fleettune.wire.repeats import QUESTION

PROBLEMS = {
    "broken": "broken",
    "skipped": "skipped",
    "trimmed": "cut to the token limit",
    "replaced": "had secrets replaced (if answers depend on those, see `fleettune check` and privacy.replace)",
    "unsure": "left out as perhaps trained before",
    "unknown_task": "waiting, since they name a task that does not exist",
    "unknown_field": "waiting, since they have a field that is not accounted for",
    "erased": "wanted again, but erased",
    "vanished": "gone from their files before they were trained",
    "missing": "saved earlier and not found since a lost, old or cloned state folder",
    "unread": "that cannot be read",
    "nothing_usable": "found no usable example",
    "fenced": "also called from another state folder, which was refused",
}
"""Words for each field of `LineCounts`, and for two more. Those count devices, and `unread` counts files."""
FENCED_ADVICE = (
    "That is a clone, whose examples wait on its machine: start it with a token from `fleettune enroll NEW-NAME`, or "
    "with its depot's token and its own `--name SERIAL`."
)
NAMED = 5


class Problem(Struct):
    examples: int
    devices: int
    worst: dict[str, int]
    """The devices with the most."""
    rewritten: int = 0
    """Of unsure examples, the followed lines that equal earlier ones. The rest are parked."""
    tasks: Sequence[str] = ()
    """The unknown names that the most devices give."""
    retired: Sequence[str] = ()
    """The names of the tasks that have ended."""
    fields: Sequence[str] = ()
    """The unknown fields that the most devices give."""


_counts_of = attrgetter(*PROBLEMS.keys() & set(LineCounts.__struct_fields__))


def problems(state: State) -> dict[str, Problem]:
    said = {
        name: asdict(each.backlog_report.lines) | {"nothing_usable": int(each.found_nothing_usable)}
        for name, each in state.devices.items()
        if each.backlog_report
        and not each.revoked
        and (each.found_nothing_usable or any(_counts_of(each.backlog_report.lines)))
    }
    found = {}
    for kind in PROBLEMS:
        if counts := {name: number for name, lines in said.items() if (number := lines.get(kind))}:
            worst = dict(nlargest(NAMED, counts.items(), key=lambda item: item[1]))
            rewritten = sum(said[name]["rewritten"] for name in counts) if kind == "unsure" else 0
            found[kind] = Problem(sum(counts.values()), len(counts), worst, rewritten)
    if unknown := found.get("unknown_task"):
        given = Counter(
            task for name in said if (seen := state.devices[name].backlog_report) for task in seen.unknown_tasks
        )
        unknown.tasks = [task for task, _ in given.most_common(NAMED)]
        unknown.retired = retired_names(state)
    if waiting := found.get("unknown_field"):
        reports = filter(None, (state.devices[name].backlog_report for name in said))
        given = Counter(field for report in reports for field in report.unknown_fields)
        waiting.fields = [field for field, _ in given.most_common(NAMED)]
    if names := [name for name, each in state.devices.items() if has_a_fenced_folder(state, each)]:
        found["fenced"] = Problem(len(names), len(names), dict.fromkeys(names[:NAMED], 1))
    return found


def has_a_fenced_folder(state: State, device: Device) -> bool:
    """Whether one was refused in the rounds that the ledger keeps. One that was scrapped never says so."""
    return device.fenced_in is not None and device.fenced_in > state.round.number - KEPT_ROUNDS and not device.revoked


def retired_names(state: State) -> list[str]:
    return [each.label for each in state.clusters.values() if each.ended and each.label]


def after_retiring(task: str) -> str:
    return (
        f"Examples that name {task} wait until you declare it again, which brings its adapter back. For a new adapter, "
        f"first give the retired cluster another name: `fleettune name {task} NAME`."
    )


def fleet_in_words(kind: str, problem: Problem) -> str:
    worst = ", ".join(f"{name} ({number:,})" for name, number in problem.worst.items())
    more = f" and {problem.devices - NAMED:,} more" if problem.devices > NAMED else ""
    if kind in ("nothing_usable", "fenced"):
        advice = FENCED_ADVICE if kind == "fenced" else "`fleettune check` says why."
        names = f"{', '.join(problem.worst)}{more}"
        return f"{plural(problem.devices, 'device')} {PROBLEMS[kind]}: {names}. {advice}"
    said = f"{plural(problem.examples, 'file' if kind == 'unread' else 'example')} {PROBLEMS[kind]}, on {worst}{more}."
    causes = _causes(problem.examples, problem.rewritten) if kind == "unsure" else ()
    return " ".join([said, *causes, *_unknown(problem.tasks, problem.retired), *fields_in_words(problem.fields)])


def fields_in_words(names: Sequence[str]) -> Iterator[str]:
    """What to do about the fields for which lines wait."""
    if names:
        yield (
            f"If no answer depends on {' or '.join(names)}, add {json.dumps(list(names), ensure_ascii=False)} to "
            "ignore_fields in cluster.toml, and run `fleettune restart coordinator`. Feedback or a part of the prompt "
            "needs `--field` on the devices: see `fleettune check`."
        )


def _unknown(names: Sequence[str], retired: Sequence[str]) -> Iterator[str]:
    yield from (f"The task {name} is retired. {after_retiring(name)}" for name in names if name in retired)
    if tasks := [name for name in names if name not in retired]:
        yield (
            f"No task is called {' or '.join(tasks)}: declare it with `fleettune task`, or name a cluster so with "
            "`fleettune name`. If the name is misspelt, declare it and run `fleettune retire NAME --into TASK`."
        )


def _causes(unsure: int, rewritten: int) -> Iterator[str]:
    if rewritten:
        yield f"{rewritten:,} wait, since {QUESTION}"
    if unsure > rewritten:
        yield (
            f"{unsure - rewritten:,} are parked, as after a lost disk that no list tells of, or a restore or "
            "rebase that undid nights which were set aside, out of date or under privacy.epsilon: on the device, "
            "`fleettune queue` lists them, and `fleettune queue train` or `drop` settles them."
        )


def device_in_words(lines: LineCounts, unknown_tasks: Sequence[str] = (), retired: Sequence[str] = ()) -> list[str]:
    causes = [*_causes(lines.unsure, lines.rewritten), *_unknown(unknown_tasks, retired)]
    said = [
        f"{n:,} {PROBLEMS[kind]}" for kind, n in asdict(lines).items() if n and kind in PROBLEMS.keys() - {"unread"}
    ]
    files = [f"It has {plural(lines.unread, 'data file')} {PROBLEMS['unread']}."] if lines.unread else []
    return [f"Of its examples in this round: {'; '.join(said)}.", *causes, *files] if said else files
