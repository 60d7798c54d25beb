"""The commands that judge a run: its promises, and what it learned."""

import gc
import json
import os
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

import click

from fleettune.errors import UserError
from fleettune.ops.operator.options import PATH, deployment_option, model_path


@click.command()
@click.argument("folder", type=PATH, required=False)
@click.option("--devices", type=PATH, help="Holds a copy of each device's folder, under the device's name.")
@click.option("--servers", type=PATH, help="Holds each split server's folder, with its log.")
@deployment_option
@click.option("--json", "as_json", is_flag=True, help="Print every finding, for a script.")
def audit(
    folder: Path | None, devices: Path | None, servers: Path | None, deployment_file: Path, as_json: bool
) -> None:
    """Check the running deployment against the five promises; or its archive, or an emulated run, in FOLDER.

    It compares the ledger with the servers' logs and the devices' histories, and says what it could not check.
    The exit status is 0 if no promise was broken, and otherwise 1.
    """
    from tempfile import TemporaryDirectory

    import msgspec

    from fleettune.lab.audit.verdict import audit_run, describe, without_records

    gc.disable()  # a large night is millions of records, none in a cycle
    click.get_current_context().call_on_close(gc.enable)
    if folder:
        verdicts = audit_run(folder, servers, devices)
    else:
        from fleettune.ops.console.archive import archive
        from fleettune.ops.launch.deployment import Deployment
        from fleettune.ops.operator.session import on_store

        here = Deployment.load(deployment_file).data
        with TemporaryDirectory() as copy:
            if on_store(deployment_file, lambda _, store: archive(store, Path(copy))).file:
                verdicts = audit_run(Path(copy), servers or (here if here.is_dir() else None), devices)
            else:
                verdicts = without_records()
    if as_json:
        click.echo(msgspec.json.encode([msgspec.structs.asdict(each) | {"outcome": each.outcome} for each in verdicts]))
    else:
        click.echo("\n".join(describe(verdicts)))
    raise SystemExit(int(any(verdict.breaches for verdict in verdicts)))


_cache = click.option(
    "--cache", type=click.Path(path_type=Path), help="Where references are kept.  [default: in ~/.cache/fleettune]"
)
_optimizer = click.option(
    "--optimizer",
    "optimizers",
    type=click.Choice(["adamw", "fleet"]),
    multiple=True,
    default=["adamw", "fleet"],
    help="Of the references: AdamW, or the fleet's own.  [default: both]",
)
_rate = click.option(
    "--rate",
    "rates",
    type=float,
    multiple=True,
    help="Train references only at this rate, of 0.001 x 2^n.  [default: tune it]",
)


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.option("--workload", type=click.Path(path_type=Path), help="Where the run's workload is, if it has moved.")
@click.option("--night", type=click.IntRange(min=1), help="Score only this night.")
# Saves the references' six or so passes over the data. That time was not measured by itself. Off, since efficiency
# needs them. Give it when losses are all that you compare (journal/scoring.md).
@click.option("--losses-only", is_flag=True, help="Train no reference, and give no efficiency.")
@_rate
@_optimizer
@_cache
@click.option("--json", "as_json", is_flag=True, help="Print what is written to RUN/score.json.")
def score(
    run: Path,
    workload: Path | None,
    night: int | None,
    losses_only: bool,
    rates: tuple[float, ...],
    optimizers: tuple[str, ...],
    cache: Path | None,
    as_json: bool,
) -> None:
    """Give the held-out loss and the data efficiency of each task in RUN, after each night.

    Data efficiency is the examples that pooled LoRA of the same rank needs to reach that loss, over the examples that
    the fleet has merged. The pooled references are trained as they are needed, on all usable cores, and cached.
    """
    references_for = _references_for(optimizers, rates, cache)
    from fleettune.lab.scoring.score import score_run, table

    result = score_run(run, workload, night, references_for, losses_only)
    click.echo(json.dumps(result) if as_json else table(result))


@click.command()
@click.argument("workload", type=click.Path(path_type=Path))
@click.option("--model", type=model_path, help="A name or a folder.  [default: the small model]")
@click.option("--token-limit", type=click.IntRange(min=2), default=192, show_default=True)
@click.option("--rank", type=click.IntRange(min=1), default=32, show_default=True)
@click.option("--task", "tasks", multiple=True, help="[default: each in turn]")
@click.option(
    "--halvings",
    type=click.IntRange(min=0),
    multiple=True,
    help="2 is a quarter of the data.  [default: 4 down to 0; with --rate, 1 and 0]",
)
@_rate
@_optimizer
@_cache
def references(
    workload: Path,
    model: Path | None,
    token_limit: int,
    rank: int,
    tasks: tuple[str, ...],
    halvings: tuple[int, ...],
    rates: tuple[float, ...],
    optimizers: tuple[str, ...],
    cache: Path | None,
) -> None:
    """Train the pooled references of WORKLOAD ahead of `fleettune score`, and print their held-out losses.

    To share the work out, give each machine its own --task, --halvings or --rate, and copy their caches into one.
    """
    references_for = _references_for(optimizers, rates, cache)
    from fleettune.lab.scoring.efficiency import FIRST_HALVINGS, QUICK_HALVINGS
    from fleettune.model.base import SMALL_MODEL, BaseModel
    from fleettune.model.hub import folder_of

    for kept in references_for(workload, BaseModel(folder_of(model or SMALL_MODEL)), token_limit, rank):
        if not set(tasks) <= kept.heldout.keys():
            raise UserError(f"Choose each --task from {', '.join(kept.heldout)}.")
        sizes = halvings or (QUICK_HALVINGS if rates else range(FIRST_HALVINGS, -1, -1))
        kept.train(tasks or kept.heldout, sizes, rates)
        for task, halving in product(tasks or kept.heldout, sizes):
            examples, loss, rate = kept.point(task, halving)
            click.echo(f"{kept.method.optimizer:<7}{task:<14}{examples:>12,} examples  loss {loss:.4f}  rate {rate}")


def _references_for(optimizers: tuple[str, ...], rates: tuple[float, ...], cache: Path | None) -> Any:
    """Call it before numpy is imported: each core has a process of its own, so none needs threads."""
    os.environ |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "TOKENIZERS_PARALLELISM": "false"}
    from fleettune.lab.scoring.pooled import method_for
    from fleettune.lab.scoring.references import RATES, References, default_cache

    if not set(rates) <= set(RATES):
        raise UserError(f"Choose each --rate from {', '.join(map(str, RATES))}.")

    def references_for(workload: Path, base: Any, token_limit: int, rank: int) -> list[References]:
        say, folder = partial(click.echo, err=True), cache or default_cache()
        methods = [method_for(optimizer, rank) for optimizer in sorted(set(optimizers))]
        return [References(workload, base, token_limit, method, folder, say, rates) for method in methods]

    return references_for
