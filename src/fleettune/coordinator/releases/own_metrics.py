"""The operator's own metrics. A server runs them in a process of their own, since they may hang or crash it."""

import asyncio
import json
import math
import os
import pkgutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from tempfile import TemporaryFile

from fleettune.errors import UserError
from fleettune.orphans import die_with

Metric = Callable[[str, str], float]
"""Given the model's answer and the right one, a number that is higher for a better answer."""


def named_for(settings: Iterable[str], *task_names: str) -> list[str]:
    """Those of the `MODULE:FUNCTION` and `TASK=MODULE:FUNCTION` that count for a task with these names."""
    return [name for task, _, name in (each.rpartition("=") for each in settings) if task in ("", *task_names)]


def own_metrics(settings: Iterable[str], *task_names: str) -> dict[str, Metric]:
    """Loads them into this process."""
    metrics = {}
    for name in named_for(settings, *task_names):
        try:
            metrics[name] = pkgutil.resolve_name(name)
        except (Exception, SystemExit) as error:  # importing runs the user's code
            raise UserError(f"Cannot load the metric {name} ({error}): check its name and PYTHONPATH.") from None
    return metrics


def call(name: str, metric: Metric, answer: str, right: str) -> float:
    try:
        value = float(metric(answer, right))
    except (Exception, SystemExit) as error:  # the user's code
        raise UserError(f"The metric {name} raised {error!r}: have it take two texts, and return a number.") from None
    if not math.isfinite(value):
        raise UserError(f"The metric {name} returned {value}: have it return a finite number.")
    return value


async def computed_apart(names: Sequence[str], answers: Sequence[tuple[str, str]]) -> dict[str, Metric]:
    """Each metric, as a table of its values for those answers. Cancelling this kills the process, and its own."""
    command = [sys.executable, "-m", __name__, str(os.getpid()), *names]
    with TemporaryFile() as result:  # a metric's own processes would keep a pipe open
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=result, start_new_session=True) as child:
            try:
                await asyncio.to_thread(child.communicate, json.dumps(answers).encode())
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGKILL)
        result.seek(0)
        output = result.read()
    if child.returncode or not output:
        raise UserError(output.decode() or f"The operator's metrics ended with code {child.returncode}.")
    return {name: _table(answers, values) for name, values in json.loads(output).items()}


def _table(answers: Sequence[tuple[str, str]], values: Sequence[float]) -> Metric:
    known = dict(zip(answers, values, strict=True))
    return lambda answer, right: known[answer, right]


def _compute(parent: str, *names: str) -> None:
    die_with(int(parent))
    answers, code = json.load(sys.stdin), 0
    with os.fdopen(os.dup(1), "w", encoding="utf-8") as result:
        os.dup2(2, 1)  # what a metric prints goes to the server's log
        try:
            metrics = own_metrics(names).items()
            result.write(json.dumps({name: [call(name, each, *x) for x in answers] for name, each in metrics}))
        except UserError as error:
            result.write(str(error))
            code = 1
    sys.stdout.flush()
    os._exit(code)  # a metric may have left a thread running


if __name__ == "__main__":
    _compute(*sys.argv[1:])
