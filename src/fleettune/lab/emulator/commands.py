"""`fleettune emulate` and `fleettune demo`."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import click

from fleettune.errors import UserError
from fleettune.ops.launch.children import ONE_THREAD
from fleettune.ops.operator.options import model_path
from fleettune.ops.status.words import count, percent

_PATH, _COUNT = click.Path(path_type=Path), click.IntRange(min=1)


@click.command()
@click.argument("workload", type=_PATH)
@click.option("--out", type=_PATH, required=True, metavar="RUN", help="A new folder for all that the run leaves.")
@click.option("--model", type=model_path, help="A Hub name, a folder or a GGUF file.  [default: the small model]")
@click.option("--split-servers", "split", type=click.IntRange(1, 128), help="Cores or GPUs.  [default: nearly all]")
@click.option("--aggregators", "aggregator", type=click.IntRange(1, 20), help="[default: 2]")
@click.option("--coordinators", "coordinator", type=click.IntRange(1, 10), help="[default: 2]")
@click.option("--slots", "--seats", "slots", type=_COUNT, help="Legs at once on each split server.")
@click.option("--codec", type=click.Choice(["exact", "half", "int8", "int4"]), help="How a step's tensors travel.")
@click.option("--set", "assignments", multiple=True, metavar="KEY=VALUE", help="Any setting, as in token_limit=2048.")
@click.option("--random-faults", type=click.IntRange(min=0), default=0, help="Add this many, over all the nights.")
@click.option("--seed", default=0, help="Of the random faults.")
@click.option("--capture/--no-capture", default=True, help="Search all that devices send for the workload's canaries.")
@click.option("--cluster", "deployment_file", type=_PATH, help="Run this machine's share of the machines in this file.")
@click.option("--machine", help="This machine's host in that file.  [default: its host name]")
def emulate(slots: int | None, codec: str | None, assignments: tuple[str, ...], **given: Any) -> None:
    """Take the fleet in the folder WORKLOAD through its nights, with every node a real process."""
    _leave_the_cores_to_the_fleet()
    from fleettune.lab.emulator import emulation

    counts = {role: given.pop(role) for role in ("split", "aggregator", "coordinator")}
    if given["deployment_file"] and any(counts.values()):
        raise UserError("With --cluster, the file says how many servers there are: set the numbers there.")
    named = [f"{key}={value}" for key, value in (("split.slots", slots), ("coordinator.codec", codec)) if value]
    options = emulation.Options(counts=counts, assignments=[*named, *assignments], **given)
    if report := emulation.emulate(options):
        _summarise(report)
        _point_to(options.out)


@click.command()
@click.option("--out", type=_PATH, help="A new folder for the workload and the run.  [default: runs/demo-<time>]")
def demo(out: Path | None) -> None:
    """Train a small made-up fleet for a night, and show what its adapters have learnt."""
    _leave_the_cores_to_the_fleet()
    from fleettune.lab.emulator import demo, emulation

    workload, run = demo.prepare(out)
    report = emulation.emulate(emulation.Options(workload, run))
    assert report is not None
    _summarise(report)
    for line in demo.lessons(workload, run, report["nights"][0]["devices"]):
        click.echo(line)
    _point_to(run)


def _leave_the_cores_to_the_fleet() -> None:
    """Before numpy is imported. On crowded cores its spinning threads turn a second of work into a minute."""
    os.environ.update(ONE_THREAD)


def _summarise(report: Mapping[str, Any]) -> None:
    click.echo()
    for night in report["nights"]:
        had_work = [device for device in night["devices"].values() if device["examples_usable"]]
        in_full = sum(device["outcome"] == "merged" for device in had_work)
        click.echo(
            f"Night {night['night']}: {night['examples_merged']:,} examples and {night['tokens_merged']:,} tokens "
            f"merged in {night['seconds']:.1f} s; {in_full:,} of {len(had_work):,} devices with examples in full."
            + (f" {aside:,} examples were set aside." if (aside := night["examples_set_aside"]) > 0 else "")
        )
        click.echo(
            f"  {count(night['tokens_per_s_per_server_core'])} tokens a second for each server core; "
            f"split servers {percent(night['split_busy_share'])} busy; tail {percent(night['tail_share'])}; "
            f"coordinators {percent(night['coordinator_cpu_share'])} of the servers' processor time."
        )


def _point_to(run: Path) -> None:
    click.echo(f"\nReport:    {run / 'report.html'}\nAdapters:  {run / 'adapters'}\nPromises:  fleettune audit {run}")
