"""The promise check: `make promises SEED=N`, or `python -m tests.promises --help`. See docs/promises.md."""

import json
import os
import sys
from collections import Counter
from pathlib import Path

import click

from tests.promises import falsehoods
from tests.promises.calls import adapters, examples, stalls
from tests.promises.calls.run import Files, Run
from tests.promises.checker import Verdict, judge
from tests.promises.record import Record
from tests.promises.rig import network, nights, stores
from tests.promises.rig.options import Options

FOLDER = click.Path(exists=True, file_okay=False, path_type=Path, resolve_path=True)
FEEDS = "files,queue,files,inbox,unique,files,files"
SHOWN = 8
"""Of a row's breaches. `verdict.json` has them all."""


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command(epilog="\b\n" + "\n".join(f"{name:9} {kind.__doc__}" for name, kind in nights.KINDS.items()))
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--seed", default=1, show_default=True, help="It fixes the data and the faults, but not their timing.")
@click.option("--nights", "kinds", default="storm,closed,early,operator,single,damage", show_default=True)
@click.option("--devices", default=30, show_default=True)
@click.option("--examples", default=200, show_default=True, help="Of a usual device, in a night.")
@click.option("--model", help="A Hugging Face folder, or its name on the hub.  [default: the small model]")
@click.option(
    "--old-python", type=click.Path(exists=True), help="An earlier release's, for the nights before `upgrade`."
)
@click.option("--set", "settings", multiple=True, metavar="SECTION.KEY=VALUE", help="For `fleettune init`.")
@click.option("--feeds", default=FEEDS, show_default=True, help="How devices get examples. 0.1.0 has only files.")
@click.option(
    "--blobs", type=click.Choice(list(stores.KINDS)), default="nodes", help="A bucket needs SeaweedFS's `weed`."
)
@click.option("--cores", default=2, show_default=True, help="Of each machine. All but one have a split server.")
@click.option("--computing", default=4, type=click.IntRange(1, 4), show_default=True, help="Machines that have any.")
@click.option("--witness/--no-witness", default=True, help="Record each engine's sums and weights, for U22 and G1.")
@click.option("--links/--no-links", "has_links", default=True, help="Delay devices' calls, and make 15% of them slow.")
@click.option("--declare", "declares", is_flag=True, help="Declare the tasks, and leave discover_tasks unset.")
@click.option("--judge/--no-judge", "is_judged", default=True)
def run(folder, kinds, model, old_python, feeds, witness, is_judged, **others) -> None:
    """Take a real deployment through nights of seeded faults in a new FOLDER, and judge what its devices saw."""
    kinds = tuple(kinds.split(","))
    if unknown := set(kinds) - nights.KINDS.keys():
        raise click.BadParameter(f"there is no night {unknown.pop()!r}: see --help.")
    if bool(old_python) != ("upgrade" in kinds):
        raise click.BadParameter("--old-python and the night `upgrade` go together.")
    if others["declares"] and "retire" in kinds:
        raise click.BadParameter("the night `retire` needs tasks to be discovered: leave out --declare.")
    if folder.exists():
        raise click.BadParameter(f"{folder} exists: give a new folder.")
    options = Options(
        nights=kinds,
        model=model and _model_folder(model),
        old_python=old_python and Path(old_python).absolute(),
        feeds=("files",) if old_python else tuple(feeds.split(",")),
        has_a_witness=witness and not old_python,
        **others,
    )
    network.isolate()
    folder.mkdir(parents=True)
    os.chdir(folder)
    nights.live_through(options)
    if is_judged:
        _judge_rig(folder)


@main.command()
@click.argument("folder", type=FOLDER)
@click.option("--workload", type=FOLDER, help="That of an emulated run. Write it with no --shard.")
@click.option("--short-window", is_flag=True, help="An emulated window was too short on purpose, which excuses F4.")
def check(folder: Path, workload: Path | None, short_window: bool) -> None:
    """Judge the run in FOLDER, of the rig or of the emulator."""
    if workload:
        _conclude(judge(Record(workload, folder), left_out=["F4"] * short_window), folder)
    _judge_rig(folder)


@main.command()
@click.argument("folder", type=FOLDER)
def plant(folder: Path) -> None:
    """Plant one falsehood at a time in the rig's record in FOLDER, to show that the checks can fail."""
    missed = [each for each in falsehoods.ROWS if not falsehoods.is_caught(each, folder)]
    print(f"Caught {len(falsehoods.ROWS) - len(missed)} of {len(falsehoods.ROWS)}.")
    for each in missed:
        print("MISSED", falsehoods.ROWS[each], each.__name__)
    sys.exit(bool(missed))


def _model_folder(model: str) -> Path:
    """A name is looked up in the cache, once the rig has no network."""
    from huggingface_hub import snapshot_download

    if Path(model).is_dir():
        return Path(model).resolve()
    files = ["*.json", "*.safetensors", "*.jinja"]
    return Path(snapshot_download(model, allow_patterns=files, local_files_only=network.is_isolated()))


def _judge_rig(folder: Path) -> None:
    run = Run(folder, Files.read(folder))
    carried = sum("carried" in call["got"] for call in run.acknowledged.values())
    print(f"{len(run.strikes)} faults: {dict(Counter(each['fault'] for each in run.strikes))}")
    print(f"{len(run.nights)} nights, {len(run.tickets)} tickets, {len(run.trained)} examples")
    print(f"{len(run.acknowledged)} updates acknowledged, {carried} of them carried")
    print(f"Verdicts: {dict(Counter(line['outcome'] for line in run.lines('review')))}")
    print("Losses:", ", ".join(f"{each.name} {each.loss}" for each in adapters.releases(run)))
    waits = sorted(stalls.stalls(run), key=lambda each: each.seconds)
    print("Longest waits, by faults near:", {min(each.faults, 2): round(each.seconds, 1) for each in waits})
    print("Longest waits under one fault:", {each.cause: round(each.seconds, 1) for each in waits if each.cause})
    print(
        "P2: beyond the three first promised, these left devices:", ", ".join(examples.fields_beyond_the_promise(run))
    )
    _conclude(judge(run), folder)


def _conclude(verdict: Verdict, folder: Path) -> None:
    """Ends with code 1 if a promise was broken."""
    rows = sorted(verdict.cases, key=lambda row: (row[0], int(row[1:])))
    print("Held:", ", ".join(f"{r} ({verdict.cases[r]})" for r in rows if verdict.cases[r] and r not in verdict.broken))
    print("No case:", ", ".join(row for row in rows if not verdict.cases[row]))
    for row, its in verdict.broken.items():
        print(f"BROKEN {row}, {len(its)} of {verdict.cases[row]}:", *list(dict.fromkeys(its))[:SHOWN], sep="\n    ")
    (folder / "verdict.json").write_text(json.dumps({"cases": verdict.cases, "broken": verdict.broken}, indent=1))
    sys.exit(bool(verdict.broken))


if __name__ == "__main__":
    main(prog_name="python -m tests.promises")
