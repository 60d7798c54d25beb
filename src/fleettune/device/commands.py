"""`fleettune device` and `fetch`."""

import json
import logging
import os
from pathlib import Path

import click

_COUNT = click.IntRange(min=1)


@click.command()
@click.option(
    "--join",
    "token",
    metavar="TOKEN",
    envvar="FLEETTUNE_TOKEN",
    show_envvar=True,
    help="From `fleettune enroll`. Needed only the first time.",
)
@click.option(
    "--data",
    required=True,
    metavar="FOLDER",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help='Holds, at any depth, .jsonl or .json files of {"messages": ...}, '
    '{"prompt": ..., "completion": ...} or {"text": ...}. Try `fleettune check` on it.',
)
@click.option(
    "--state",
    metavar="FOLDER",
    type=click.Path(file_okay=False, path_type=Path),
    help="For the device's key, layers and notes.  [default: .fleettune in the data folder]",
)
@click.option(
    "--memory-mb",
    type=_COUNT,
    metavar="MB",
    help="For the whole process.  [default: its own needs, and half of what is free]",
)
@click.option(
    "--mb-a-night",
    type=click.FloatRange(min=0, min_open=True),
    metavar="MB",
    help="A cap on its link, both ways together.",
)
@click.option(
    "--not-now",
    metavar="FILE",
    type=click.Path(path_type=Path),
    help="While this file exists, the device hands in what it has and waits. The file may give the reason.",
)
@click.option("--kind", default="device", show_default=True, help="A label for reports, such as scanner.")
@click.option("--nights", type=_COUNT, metavar="N", help="End after this many rounds.  [default: never]")
@click.option(
    "--retrain-unsure", is_flag=True, help="Train the examples that it has reported as perhaps trained already."
)
def device(
    token: str | None,
    data: Path,
    state: Path | None,
    memory_mb: int | None,
    mb_a_night: float | None,
    not_now: Path | None,
    kind: str,
    nights: int | None,
    retrain_unsure: bool,
) -> None:
    """Be a device: train each night on what is new in a folder, and fetch each release."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from fleettune.device.trainer import Trainer

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%F %T")
    with Trainer(
        state or data / ".fleettune",
        token,
        memory_mb,
        kind,
        mb_a_night,
        lambda: _reason_in(not_now) if not_now else None,
    ) as trainer:
        if retrain_unsure:
            trainer.retrain_unsure()
        trainer.train_nightly(data, nights)


def _reason_in(path: Path) -> str | bool:
    try:
        return path.read_text(errors="replace").strip() or True
    except OSError as error:
        return not isinstance(error, FileNotFoundError)


@click.command()
@click.option(
    "--state",
    required=True,
    metavar="FOLDER",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The state folder of `fleettune device`, which may be running.",
)
@click.option("--task", default="", help="For a device of several tasks.  [default: the one that it did last]")
@click.option("--base", help="Where this device has the whole base model, for AutoPeftModelForCausalLM to find.")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def fetch(state: Path, task: str, base: str | None, as_json: bool) -> None:
    """Download the released adapter now, as a PEFT folder. `fleettune device` does so by itself, in its own time."""
    from fleettune.device.adapter import fetch_adapter

    folder, cluster, version = fetch_adapter(state, base, task)
    facts = {"cluster": cluster, "version": version, "folder": str(folder)}
    click.echo(json.dumps(facts) if as_json else f"Version {version} of {cluster} is in {folder}.")
