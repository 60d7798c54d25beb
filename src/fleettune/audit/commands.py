"""The commands that judge a run: its promises, what it learned, and what leaks."""

import json
from pathlib import Path

import click


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.option("--json", "as_json", is_flag=True, help="Print every finding, for a script.")
def audit(run: Path, as_json: bool) -> None:
    """Check the run in the folder RUN against each of the five promises.

    It compares what the devices recorded with the ledger and the servers' logs, and says what it could not check.
    The exit status is 0 if no promise was broken, and otherwise 1.
    """
    import msgspec

    from fleettune.audit.verdict import audit_run, describe

    verdicts = audit_run(run)
    if as_json:
        click.echo(msgspec.json.encode([msgspec.structs.asdict(each) | {"outcome": each.outcome} for each in verdicts]))
    else:
        click.echo("\n".join(describe(verdicts)))
    raise SystemExit(int(any(verdict.breaches for verdict in verdicts)))


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.option("--workload", type=click.Path(path_type=Path), help="Where the run's workload is, if it has moved.")
@click.option("--night", type=click.IntRange(min=1), help="Score only this night.")
@click.option("--sample", type=click.IntRange(min=1), help="Train the references on at most this many examples a task.")
@click.option("--json", "as_json", is_flag=True, help="Print what is written to RUN/score.json.")
def score(run: Path, workload: Path | None, night: int | None, sample: int | None, as_json: bool) -> None:
    """Compare each task's adapter in RUN with training in one place.

    Central is PEFT on the task's pooled examples of all nights so far, and blind is the same with the prompts shuffled.
    The gain is (blind - ours) / (blind - central), and a loss within 0.02 of central's counts as full.

    The references take six passes over the examples, on all usable cores. They are kept in ~/.cache/fleettune.
    """
    from fleettune.audit.score import score_run, table

    result = score_run(run, workload, night, sample)
    click.echo(json.dumps(result) if as_json else table(result))


@click.command(context_settings={"show_default": True})
@click.argument("data", type=click.Path(path_type=Path))
@click.option("--model", type=click.Path(path_type=Path), help="A model's folder.  [default: the small model]")
@click.option("--cut", "cuts", type=int, multiple=True, help="The device's layers.  [default: each number in turn]")
@click.option("--codec", type=click.Choice(["exact", "half", "int8", "int4"]), default="int8")
@click.option("--examples", type=click.IntRange(min=1), default=128, help="The length of the leg.")
@click.option("--json", "as_json", is_flag=True, help="Print the figures for a script.")
def leakage(data: Path, model: Path | None, cuts: tuple[int, ...], codec: str, examples: int, as_json: bool) -> None:
    """Measure how much of the examples in DATA, a JSONL file, a curious split server could rebuild.

    A leg is trained on them. The attacker sees what a split server sees, and has no text of its own.
    """
    from fleettune.audit.leakage import leakage_by_cut
    from fleettune.model.base import SMALL_MODEL
    from fleettune.model.codec import Codec

    rows = leakage_by_cut(data, model or SMALL_MODEL, cuts, Codec[codec.upper()], examples)
    if as_json:
        click.echo(json.dumps([row._asdict() for row in rows]))
        return
    click.echo("rebuilt exactly\ncut  prompt tokens  completion tokens  whole examples")
    for cut, prompt_tokens, completion_tokens, whole_examples in rows:
        click.echo(f"{cut:>3}{prompt_tokens:>15.1%}{completion_tokens:>19.1%}{whole_examples:>16.1%}")
