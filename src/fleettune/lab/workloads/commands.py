"""`fleettune workload`."""

import math
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Any

import click

from fleettune.errors import UserError
from fleettune.lab.workloads import code, kestrel, long_tail, text
from fleettune.lab.workloads.fleet import BEHAVIOURS, Scenario
from fleettune.lab.workloads.task import Instructed, Task
from fleettune.lab.workloads.writer import write_workload

_COUNT, _SHARE = click.IntRange(min=1), click.FloatRange(0, 1)
_SOURCES = {None: long_tail, "easy": kestrel, "code": code, "text": text}


@click.command(context_settings={"show_default": True})
@click.argument("out", type=click.Path(path_type=Path))
@click.option("--devices", type=_COUNT, default=Scenario.devices, help="75% scanners, 20% tablets, 5% boxes.")
@click.option("--examples", type=_COUNT, default=Scenario.examples, help="A device's examples a night, on average.")
@click.option("--nights", type=_COUNT, default=Scenario.nights)
@click.option("--seed", default=Scenario.seed)
@click.option("--window", "window_s", type=_COUNT, default=Scenario.window_s, help="A round's length in seconds.")
@click.option("--easy", "kind", flag_value="easy", help="Made-up tasks that 40,000 examples solve.")
@click.option("--code", "kind", flag_value="code", help="Real text: millions of lines of installed source files.")
@click.option("--text", "kind", flag_value="text", help="Real text: small tasks from dictionaries.")
@click.option(
    "--code-folder",
    "code_folders",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    multiple=True,
    help="Where --code finds its files.  [default: Python's packages and /usr/include]",
)
@click.option(
    "--instruction",
    type=click.Choice(["none", "short", "long"]),
    help="The fixed text that begins each prompt: long is half of an example.  [default: short; with --code, none]",
)
# Parts tasks that look alike: Python and C share a cluster without it, and with it 0.02% of their examples were
# misplaced. Off, so that a run also tries the finding of tasks. Give it with --code or --text (journal/founding.md).
@click.option("--declare", is_flag=True, help="Declare each task from a few examples, so that it need not be found.")
@click.option("--tasks", metavar="NAME=SHARE,...", help="The tasks, and their shares of the devices.")
@click.option(
    "--depots",
    type=_COUNT,
    default=Scenario.depots,
    help="Each has its own habits and topics. With 1, devices do not differ.",
)
@click.option("--links/--no-links", default=Scenario.links, help="Delays and caps on the devices' links.")
@click.option(
    "--join", "join_s", type=click.FloatRange(min=0), default=0, help="Devices first call over these seconds."
)
@click.option("--slow", type=_SHARE, default=Scenario.slow, help="Share of scanners that are ten times slower.")
@click.option("--slow-task", metavar="NAME", help="A task whose devices are all slow.")
@click.option("--silent", type=_SHARE, default=Scenario.silent, help="Share of scanners that go silent mid-step.")
@click.option("--behaviours", metavar="NAME=SHARE,...", help=f"Devices that misbehave: {', '.join(BEHAVIOURS)}.")
@click.option("--drift", type=_SHARE, default=Scenario.drift, help="Share of devices that change task mid-night.")
@click.option("--drift-to", metavar="NAME", help="The task that they take up, which may be new.  [default: any other]")
@click.option("--drift-night", type=_COUNT, default=Scenario.drift_night, help="The night on which they do.")
@click.option("--broken", type=_SHARE, default=Scenario.broken, help="Share of devices with broken lines.")
@click.option(
    "--heldout",
    type=_COUNT,
    help="Examples of each task kept for scoring.  [default: 8000; 1000 with --easy or --text]",
)
@click.option("--shard", metavar="I/N", default="0/1", help="Write the data only of rows I, I + N, I + 2N, ...")
def workload(
    out: Path,
    kind: str | None,
    code_folders: tuple[Path, ...],
    instruction: str | None,
    heldout: int | None,
    tasks: str | None,
    behaviours: str | None,
    shard: str,
    **settings: Any,
) -> None:
    """Write a seeded workload for the emulator into the folder OUT.

    The tasks are Kestrel's damage, chat and route. They are long-tailed: each doubling of the data lowers the loss.

    With --easy there are also repair, booking, and damage-twin, which has damage's prompts and other answers.

    With --code they are the next line of python, of c and of prose (comments and documentation). No example is
    repeated until the files run out.

    With --text they are genus, category and define (from the Debian package wordnet-base) and subject (dict-foldoc).
    There is also ending (fortunes).

    A device's data depends only on the options, the seed and its id.
    """
    source = _SOURCES[kind]
    scenario = Scenario(
        tasks=_shares("--tasks", tasks) if tasks else source.SHARES,
        behaviours=_shares("--behaviours", behaviours) if behaviours else {},
        heldout=heldout or source.HELDOUT,
        **settings,
    )
    _require_known("task", scenario.task_names, source.TASKS)
    _require_known("task for --slow-task", filter(None, [scenario.slow_task]), scenario.tasks)
    _require_known("behaviour", scenario.behaviours, BEHAVIOURS)
    if sum(scenario.behaviours.values()) > 1:
        raise UserError("the shares in --behaviours add up to more than 1: give each as a fraction, like nan=0.05")
    part = _shard(shard)
    if code_folders and source is not code:
        raise UserError("--code-folder goes with --code: add that")
    if instruction and source in (kestrel, text):
        raise UserError(f"the tasks of --{kind} have no instruction: leave out --instruction")
    where = [code_folders] if source is code else []
    loaded = {name: source.load(name, scenario.seed, scenario.depots, *where) for name in scenario.task_names}
    _warn_of_repeats(scenario, loaded)
    instruction = instruction or ("short" if source is long_tail else "none")
    if instruction != "none":
        start = f"{source.PREAMBLE} " if instruction == "long" else ""
        loaded = {name: Instructed(task, start + source.INSTRUCTIONS[name]) for name, task in loaded.items()}
    try:
        write_workload(out, scenario, loaded, part)
    except OSError as error:
        raise UserError(f"cannot write {out} ({error.strerror}): name a folder that you may write to") from error
    click.echo(f"{out}: {scenario.devices:,} devices, about {scenario.examples:,} examples each a night")


def _warn_of_repeats(scenario: Scenario, tasks: Mapping[str, Task]) -> None:
    examples = scenario.devices * scenario.examples * scenario.nights
    for name, share in scenario.tasks.items():
        task, wanted = tasks[name], examples * share / sum(scenario.tasks.values())
        if isinstance(task, code.DealtTask) and task.size < wanted:
            click.echo(f"{name} has {task.size:,} distinct examples for about {wanted:,.0f}, so some repeat", err=True)


def _shares(option: str, value: str) -> dict[str, float]:
    """A name with no share has the share 1."""
    problem = UserError(f"cannot read {option} {value}: write NAME=SHARE,NAME=SHARE with shares above 0")
    try:
        pairs = (item.partition("=") for item in value.split(","))
        shares = {name.strip(): float(share or 1) for name, _, share in pairs}
    except ValueError:
        raise problem from None
    if not all(0 < share < math.inf for share in shares.values()):
        raise problem
    return shares


def _shard(value: str) -> tuple[int, int]:
    index, _, count = value.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise UserError(f"cannot read --shard {value}: write I/N with I from 0 to N - 1, like 0/4")
    return int(index), int(count)


def _require_known(what: str, names: Iterable[str], known: Collection[str]) -> None:
    for name in names:
        if name not in known:
            raise UserError(f"there is no {what} named {name!r}: choose from {', '.join(known)}")
