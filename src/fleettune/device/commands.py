"""`fleettune device`, `fetch` and `forget`."""

import atexit
import json
import logging
import os
import pkgutil
import signal
from pathlib import Path
from typing import Any

import click

from fleettune.errors import UserError

_COUNT = click.IntRange(min=1)


def _functions(_context: click.Context, _option: click.Parameter, names: tuple[str, ...]) -> list[Any]:
    try:
        functions = list(map(pkgutil.resolve_name, names))
    except (ImportError, AttributeError, ValueError) as error:
        raise UserError(f"Cannot load a --finder ({error}): write MODULE:FUNCTION, and check PYTHONPATH.") from None
    if not all(map(callable, functions)):
        raise UserError("A --finder is not a function: write MODULE:FUNCTION.")
    return functions


# These two add one device's rules to `privacy.replace`, which tells what replacing gains and why it is off. A finder's
# gain was not measured. Give them for secrets that only this application knows (journal/planted-secrets.md).
replace_option = click.option(
    "--replace",
    multiple=True,
    metavar="KIND",
    help="Swap these for made-up ones: phone, email, card, or a regular expression. May be repeated.",
)
finder_option = click.option(
    "--finder",
    "finders",
    multiple=True,
    metavar="MODULE:FUNCTION",
    callback=_functions,
    help="Also swap the secrets that this function lists, given a text.",
)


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
# A cap bounds what a night costs on the link, and has no other gain to measure. Off, since examples beyond it wait for
# another night. Set it on a metered link (journal/bugs/73, journal/bugs/149).
@click.option(
    "--mb-a-night",
    type=click.FloatRange(min=0, min_open=True),
    metavar="MB",
    help="A cap on its link, both ways together.",
)
# Gives the application its processor back. That was not measured, and has no journal entry. Off, since only the
# application knows when it is busy. Give it if the device may be in use at night.
@click.option(
    "--not-now",
    metavar="FILE",
    type=click.Path(path_type=Path),
    help="While this file exists, the device hands in what it has and waits. The file may give the reason.",
)
@replace_option
@finder_option
@click.option(
    "--task",
    "tasks",
    multiple=True,
    metavar="NAME[=FILES]",
    help="Train the files that match, such as chat='chat-*.jsonl', in the task that the operator has given this name. "
    "Repeat it for more.  [default: by what their examples are like]",
)
@click.option("--kind", default="device", show_default=True, help="A label for reports, such as scanner.")
@click.option("--nights", type=_COUNT, metavar="N", help="End after this many rounds.  [default: never]")
# Trains examples that would wait for ever. Its gain was not measured. Off, since it may train some twice. Give it once,
# if `status` names unsure examples that you know to be new (journal/examples-by-content.md).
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
    replace: tuple[str, ...],
    finders: list[Any],
    tasks: tuple[str, ...],
    kind: str,
    nights: int | None,
    retrain_unsure: bool,
) -> None:
    """Be a device: train each night on what is new in a folder, and fetch each release.

    On SIGTERM it hands in the steps that it has done, and ends. Another, a second or more later, ends it at once.
    """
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
        replace=[*replace, *finders],
        data=data,
    ) as trainer:

        def stop(*_: object) -> None:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)  # `timeout` sends its one signal twice
            signal.signal(signal.SIGALRM, lambda *_: signal.signal(signal.SIGTERM, signal.SIG_DFL))
            signal.alarm(1)
            atexit.register(signal.alarm, 0)
            trainer.stop()

        signal.signal(signal.SIGTERM, stop)
        if retrain_unsure:
            trainer.retrain_unsure()
        named = (each.partition("=") for each in tasks)
        trainer.train_nightly(data, nights, {files or "*": name for name, _, files in named})


def _reason_in(path: Path) -> str | bool:
    try:
        return path.read_text(errors="replace").strip() or True
    except OSError as error:
        return not isinstance(error, FileNotFoundError)


_state_option = click.option(
    "--state",
    required=True,
    metavar="FOLDER",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The state folder of `fleettune device`, which may be running.",
)


@click.command()
@_state_option
@click.option("--task", default="", help="For a device of several tasks.  [default: the one that it did last]")
@click.option(
    "--base",
    type=click.Path(),
    metavar="TEXT",
    help="Where this device has the whole base model, for AutoPeftModelForCausalLM to find.",
)
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def fetch(state: Path, task: str, base: str | None, as_json: bool) -> None:
    """Download the released adapter now, as a PEFT folder. `fleettune device` does so by itself, in its own time."""
    from fleettune.device.adapter import fetch_adapter

    folder, cluster, version = fetch_adapter(state, base, task)
    facts = {"cluster": cluster, "version": version, "folder": str(folder)}
    what = (
        f"Version {version} of {cluster}" if version else f"{cluster} has no release, so an adapter that does nothing"
    )
    click.echo(json.dumps(facts) if as_json else f"{what} is in {folder}.")


@click.command()
@_state_option
def forget(state: Path) -> None:
    """Erase the examples that this device holds back. Its data folder is not touched."""
    from fleettune.device.disk import forget_examples

    if not (state / "keys").is_dir():
        raise UserError(f"{state} is not a device's state folder: by default that is .fleettune in its data folder.")
    try:
        count = forget_examples(state)
    except OSError as error:
        raise UserError(f"Cannot erase {error.filename} ({error.strerror}): run this as the device's user.") from None
    click.echo(f"Erased {count} held-back examples. Adapters may still remember examples that were trained.")
