"""`fleettune device`, `add`, `queue`, `fetch` and `forget`."""

import atexit
import json
import logging
import os
import pkgutil
import signal
import time
from collections import Counter
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from fleettune.command_line import blanked
from fleettune.device.field_option import field_option
from fleettune.device.terminal import Formatter, escaped
from fleettune.errors import UserError
from fleettune.hooks import run_hook
from fleettune.model.fields import Fields

if TYPE_CHECKING:
    from fleettune.device.adapter import Released

_COUNT = click.IntRange(min=1)
_UNFINISHED = {"waiting", "skipped", "unsure", "parked"}


def _functions(_context: click.Context, _option: click.Parameter, names: tuple[str, ...]) -> list[Any]:
    try:
        functions = list(map(pkgutil.resolve_name, names))
    except (ImportError, AttributeError, ValueError) as error:
        raise UserError(f"Cannot load a --finder ({error}): write MODULE:FUNCTION, and check PYTHONPATH.") from None
    if not all(map(callable, functions)):
        raise UserError("A --finder is not a function: write MODULE:FUNCTION.")
    return functions


# These two add one device's rules to `privacy.replace`. A finder's gain was not measured.
# Give them for secrets that only this application knows (journal/planted-secrets.md).
files_option = click.option(
    "--files",
    type=click.Choice(["append", "replace", "unique"]),
    help="What the application does in the data folder. append: lines are only added. replace: a changed file is "
    "wholly new. unique: equal lines are one example, in any file.  [default: the deployment's, or else repeats wait]",
)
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


# Lets llama.cpp load the adapter. Off, since it doubles each adapter on the disk. Give it if the application runs on
# llama.cpp (journal/answers-on-the-device.md).
_gguf_option = click.option(
    "--gguf", is_flag=True, help="From now on, also keep each adapter as adapter.gguf, for llama.cpp's --lora."
)
_queue_mb_option = click.option(
    "--queue-mb", type=_COUNT, default=1024, show_default=True, metavar="MB", help="The most disk for the queue."
)


@click.command()
@click.option(
    "--join",
    "token",
    metavar="TOKEN",
    envvar="FLEETTUNE_TOKEN",
    show_envvar=True,
    callback=blanked,
    help="From `fleettune enroll`. Needed only the first time.",
)
@click.option(
    "--name",
    default="",
    metavar="SERIAL",
    help="This machine's own, such as its serial number. With a depot's token, a wiped machine gets its former name "
    "back by it, and a clone gets a new one.",
)
@click.option(
    "--state",
    metavar="FOLDER",
    type=click.Path(file_okay=False, path_type=Path),
    help="For the device's queue, key and layers.  [default: .fleettune in the data folder or the inbox]",
)
@click.option(
    "--inbox",
    metavar="FOLDER",
    type=click.Path(file_okay=False, path_type=Path),
    help="Move each file that appears here into the queue, and delete it. Write it hidden, then rename it.",
)
@click.option(
    "--data",
    metavar="FOLDER",
    type=click.Path(file_okay=False, path_type=Path),
    help="Follow the .jsonl and .json files here, at any depth, without changing them. Try `fleettune check` on it.",
)
@files_option
@field_option
@_queue_mb_option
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
@_gguf_option
@click.option(
    "--on-release",
    metavar="COMMAND",
    help="A shell command to run once a new adapter is in place. It is given FLEETTUNE_ADAPTER, which is the folder, "
    "FLEETTUNE_TASK and FLEETTUNE_VERSION.",
)
@click.option("--kind", default="device", show_default=True, help="A label for reports, such as scanner.")
@click.option("--nights", type=_COUNT, metavar="N", help="End after this many rounds.  [default: never]")
# Trains examples that would wait for ever. Its gain was not measured. Off, since it may train some twice. Give it once,
# if `status` names unsure examples that you know to be new (journal/example-identity.md).
@click.option("--retrain-unsure", is_flag=True, help="Begin with `fleettune queue train`.")
def device(
    token: str | None,
    name: str,
    state: Path | None,
    inbox: Path | None,
    data: Path | None,
    files: Any,
    fields: Fields,
    queue_mb: int,
    memory_mb: int | None,
    mb_a_night: float | None,
    not_now: Path | None,
    replace: tuple[str, ...],
    finders: list[Any],
    tasks: tuple[str, ...],
    gguf: bool,
    on_release: str | None,
    kind: str,
    nights: int | None,
    retrain_unsure: bool,
) -> None:
    """Be a device: train each night on its queue and on what is new in a folder, and fetch each release.

    On SIGTERM it hands in the steps that it has done, and ends. Another, a second or more later, ends it at once.
    """
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from fleettune.device.trainer import FIRST_RETRY_S, DiskFull, Trainer
    from fleettune.wire.identity import CERTIFICATE_FILE

    if not (state := state or next((each / ".fleettune" for each in (data, inbox) if each), None)):
        raise UserError("Say where the examples are: --state for a queue, --inbox or --data.")
    for option, folder in ("--inbox", inbox), ("--data", data):
        # Once it has joined, the folder's card may only be out, and the device has other work.
        if folder and not (os.path.exists(folder) or os.path.exists(state / "keys" / CERTIFICATE_FILE)):  # noqa: PTH110
            raise click.BadParameter(f"Directory {str(folder)!r} does not exist.", param_hint=[option])
    (handler := logging.StreamHandler()).setFormatter(Formatter("%(asctime)s %(message)s", "%F %T"))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    is_stopping = False

    def tell(released: "Released") -> None:
        facts = {"adapter": released.folder, "task": released.cluster, "version": released.version}
        run_hook(str(on_release), lambda: is_stopping, **facts)

    start = partial(
        Trainer,
        state,
        token,
        memory_mb,
        kind,
        mb_a_night,
        lambda: _reason_in(not_now) if not_now else None,
        replace=[*replace, *finders],
        data=data or inbox,
        files=files,
        fields=fields,
        queue_mb=queue_mb,
        gguf=gguf,
        on_release=tell if on_release else None,
        name=name,
    )
    trainer, said = None, ""
    while trainer is None:
        try:
            trainer = start()
        except DiskFull as error:
            if str(error) != said:
                logging.getLogger(__name__).error("%s", said := str(error))
            time.sleep(FIRST_RETRY_S)
    with trainer:

        def stop(*_: object) -> None:
            nonlocal is_stopping
            signal.signal(signal.SIGTERM, signal.SIG_IGN)  # `timeout` sends its one signal twice
            signal.signal(signal.SIGALRM, lambda *_: signal.signal(signal.SIGTERM, signal.SIG_DFL))
            signal.alarm(1)
            atexit.register(signal.alarm, 0)
            is_stopping = True
            trainer.stop()

        signal.signal(signal.SIGTERM, stop)
        if retrain_unsure:
            trainer.retrain_unsure()
        named = (each.partition("=") for each in tasks)
        trainer.train_nightly(data, nights, {pattern or "*": task for task, _, pattern in named}, inbox)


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
@_gguf_option
@finder_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def fetch(state: Path, task: str, base: str | None, gguf: bool, finders: list[Any], as_json: bool) -> None:
    """Download the released adapter now, as a PEFT folder. `fleettune device` does so by itself, in its own time."""
    from fleettune.device.adapter import fetch_adapter

    folder, cluster, version = fetch_adapter(state, base, task, gguf=gguf, replace=finders)
    facts = {"cluster": cluster, "version": version, "folder": str(folder)}
    what = (
        f"Version {version} of {cluster}" if version else f"{cluster} has no release, so an adapter that does nothing"
    )
    click.echo(json.dumps(facts) if as_json else f"{what} is in {folder}.")


@click.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option(
    "--state",
    required=True,
    metavar="FOLDER",
    type=click.Path(file_okay=False, path_type=Path),
    help="The state folder of `fleettune device`, which may be running, or may not have joined yet.",
)
@click.option(
    "--task", default="", help="A task that the operator has named.  [default: by what the examples are like]"
)
@click.option(
    "--batch", metavar="NAME", help="If a batch of this name was added before, add nothing, so a retry is safe."
)
@click.option("--skip-broken", is_flag=True, help="Add the sound lines of a file that has broken ones.")
@field_option
@_queue_mb_option
def add(
    file: Path, state: Path, task: str, batch: str | None, skip_broken: bool, fields: Fields, queue_mb: int
) -> None:
    """Add a file's examples to a device's queue: JSON lines, a JSON array or CSV. The file may then be deleted.

    It adds all of them or none. Examples that equal earlier ones count as new.
    """
    from fleettune.device.queue import Queue

    added = Queue(state, queue_mb).add_file(file, task, batch, fields, skip_broken)
    for words in added.broken.in_words("left out as broken, because"):
        click.echo(escaped(words), err=True)
    if added.examples or not added.was_there:
        click.echo(f"Added {added.examples:,} examples.")
    else:
        click.echo(f"The batch {escaped(batch or '')} was added before, so nothing was added now.")


@click.command()
@click.argument("action", type=click.Choice(["show", "train", "drop"]), default="show")
@click.argument("names", nargs=-1)
@_state_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def queue(action: str, names: tuple[str, ...], state: Path, as_json: bool) -> None:
    """Show what has become of a device's examples, as of its last reading.

    `train` or `drop` settles those that are unsure or parked: all, or those of the files and batches that NAMES match.
    """
    from fleettune.device.queue import Queue

    _require_a_state_folder(state)
    if not (state / "examples.db").exists() and (state / "inventory").exists():
        raise UserError(f"{state} is of release 0.1.0: start `fleettune device` on it once, which converts it.")
    if action != "show":
        count = Queue(state).settle(action == "train", names)
        fate = "will be trained in its next round" if action == "train" else "are dropped"
        return click.echo(json.dumps({"settled": count}) if as_json else f"{count:,} unsure or parked examples {fate}.")
    by_name = Queue(state).counts()
    if as_json:
        return click.echo(json.dumps({"total": sum(by_name.values(), Counter[str]()), "sources": by_name}))
    unfinished = {name or "(no batch)": each for name, each in by_name.items() if each.keys() & _UNFINISHED}
    for name, counts in (unfinished | {"In all": sum(by_name.values(), Counter[str]())}).items():
        words = ", ".join(f"{count:,} {kind.replace('_', ' ')}" for kind, count in counts.items())
        click.echo(f"{escaped(name)}: {words or 'no examples'}.")
    return None


@click.command()
@_state_option
@click.option(
    "--all", "waiting_too", is_flag=True, help="Also erase the examples that wait, which are then never trained."
)
def forget(state: Path, waiting_too: bool) -> None:
    """Erase this device's copies of the examples that are saved or held back. Its data folder is not touched."""
    from fleettune.device.disk import forget_examples

    _require_a_state_folder(state)
    try:
        count = forget_examples(state, waiting_too)
    except OSError as error:
        raise UserError(f"Cannot erase {error.filename} ({error.strerror}): make room, or be its owner.") from None
    click.echo(f"Erased {count:,} examples. Adapters may still remember examples that were trained.")


def _require_a_state_folder(state: Path) -> None:
    if not ((state / "keys").is_dir() or (state / "examples.db").exists()):
        raise UserError(f"{state} is not a device's state folder: by default that is .fleettune in its data folder.")
