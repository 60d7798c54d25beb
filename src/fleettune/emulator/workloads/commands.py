"""`fleettune workload`."""

import math
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

import click

from fleettune.emulator.workloads import kestrel, text
from fleettune.emulator.workloads.fleet import BEHAVIOURS, Scenario
from fleettune.emulator.workloads.writer import write_workload
from fleettune.errors import UserError

_COUNT, _SHARE = click.IntRange(min=1), click.FloatRange(0, 1)


@click.command(context_settings={"show_default": True})
@click.argument("out", type=click.Path(path_type=Path))
@click.option("--devices", type=_COUNT, default=Scenario.devices, help="75% scanners, 20% tablets, 5% boxes.")
@click.option("--examples", type=_COUNT, default=Scenario.examples, help="A device's examples a night, on average.")
@click.option("--nights", type=_COUNT, default=Scenario.nights)
@click.option("--seed", default=Scenario.seed)
@click.option("--window", "window_s", type=_COUNT, default=Scenario.window_s, help="A round's length in seconds.")
@click.option("--text", "real_text", is_flag=True, help="Tasks of real text in place of Kestrel's.")
@click.option("--tasks", metavar="NAME=SHARE,...", help="The tasks, and their shares of the devices.")
@click.option("--depots", type=_COUNT, default=Scenario.depots, help="Each has its own habits and topics.")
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
@click.option("--heldout", type=_COUNT, default=Scenario.heldout, help="Examples of each task kept for scoring.")
@click.option("--shard", metavar="I/N", default="0/1", help="Write the data only of rows I, I + N, I + 2N, ...")
def workload(
    out: Path, real_text: bool, tasks: str | None, behaviours: str | None, shard: str, **settings: Any
) -> None:
    """Write a seeded workload for the emulator into the folder OUT.

    The tasks are damage, chat and route unless --tasks names others. There are also repair, booking, and damage-twin,
    which has damage's prompts and other answers.

    With --text they are genus, category and define (from the Debian package wordnet-base) and subject (dict-foldoc).
    There is also ending (fortunes).

    A device's data depends only on the options, the seed and its id.
    """
    source = text if real_text else kestrel
    scenario = Scenario(
        tasks=_shares("--tasks", tasks) if tasks else source.SHARES,
        behaviours=_shares("--behaviours", behaviours) if behaviours else {},
        **settings,
    )
    _require_known("task", scenario.task_names, source.TASKS)
    _require_known("task for --slow-task", filter(None, [scenario.slow_task]), scenario.tasks)
    _require_known("behaviour", scenario.behaviours, BEHAVIOURS)
    if sum(scenario.behaviours.values()) > 1:
        raise UserError("the shares in --behaviours add up to more than 1: give each as a fraction, like nan=0.05")
    part = _shard(shard)
    loaded = {name: source.load(name, scenario.seed, scenario.depots) for name in scenario.task_names}
    try:
        write_workload(out, scenario, loaded, part)
    except OSError as error:
        raise UserError(f"cannot write {out} ({error.strerror}): name a folder that you may write to") from error
    click.echo(f"{out}: {scenario.devices:,} devices, about {scenario.examples:,} examples each a night")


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
