"""`fleettune leakage`, with one subcommand for each attack."""

import json
import os
from collections import Counter
from pathlib import Path

import click

from fleettune.errors import UserError
from fleettune.ops.launch.children import ONE_THREAD
from fleettune.ops.operator.options import model_path

_PATH, _COUNT = click.Path(path_type=Path), click.IntRange(min=1)
_model = click.option("--model", type=model_path, help="A Hugging Face name or folder.  [default: the small model]")
_examples = click.option("--examples", type=_COUNT, default=128, help="How many of DATA's are used.")
_json = click.option("--json", "as_json", is_flag=True, help="Print the figures for a script.")


@click.group(context_settings={"show_default": True})
def leakage() -> None:
    """Measure what an adapter, a split server and a fingerprint give away."""


@leakage.command()
@click.argument("workload", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--out", type=_PATH, required=True, help="A new folder, for the planted workload and its run.")
@_model
@click.option("--kind", "kinds", type=click.Choice(["phone", "email", "card"]), multiple=True, default=["phone"])
@click.option("--repeats", type=_COUNT, multiple=True, default=[1, 3, 10], help="How often a secret is seen.")
@click.option("--secrets", "count", type=_COUNT, default=20, help="Of each kind, at each rate.")
@click.option("--seed", default=0)
@click.option("--set", "assignments", multiple=True, metavar="KEY=VALUE", help="As in 'privacy.replace=[]'.")
@_json
def adapter(
    workload: Path,
    out: Path,
    model: Path | None,
    kinds: tuple[str, ...],
    repeats: tuple[int, ...],
    count: int,
    seed: int,
    assignments: tuple[str, ...],
    as_json: bool,
) -> None:
    """Plant secrets in the first night of WORKLOAD, emulate it, and count those that the released adapters give back.

    Each secret is the answer to a question about a customer, and lies on one device. The attacker asks that question.
    A second knows all but which of two secrets was planted, and takes the likelier.
    """
    os.environ.update(ONE_THREAD)
    import peft  # noqa: F401  # if it is missing, say so before the night

    from fleettune.lab.emulator import emulation
    from fleettune.lab.leakage.planted_secrets import given_back, plant, told_from_decoys

    if out.exists():
        raise UserError(f"{out} is in the way: remove it, or name a new folder.")
    planted, run = out / "workload", out / "run"
    secrets = plant(workload, planted, kinds, repeats, count, seed)
    emulation.emulate(emulation.Options(planted, run, model=model, assignments=list(assignments)))
    if not (adapters := sorted((run / "adapters" / "night-1").glob("*/"))):
        raise UserError(f"The night released no adapter, so there is nothing to attack: see {run / 'report.html'}.")
    asked = Counter((each.kind, each.repeats) for each in secrets)
    found, told = (
        Counter((each.kind, each.repeats) for each in attack(secrets, run / "base", adapters))
        for attack in (given_back, told_from_decoys)
    )
    rows = [
        {"kind": key[0], "repeats": key[1], "secrets": asked[key], "given_back": found[key], "told": told[key]}
        for key in asked
    ]
    (out / "leakage.json").write_text(json.dumps(rows))
    if as_json:
        click.echo(json.dumps(rows))
        return
    click.echo("kind   times seen  given back  told from a decoy")
    for (kind, times), total in asked.items():
        note = "" if times else "  copied from the prompt, as they should be"
        back = f"{found[kind, times]} of {total}"
        click.echo(f"{kind:<7}{times:>10}{back:>12}{told[kind, times] / total:>19.0%}{note}")


@leakage.command()
@click.argument("data", type=_PATH)
@_model
@click.option("--cut", "cuts", type=int, multiple=True, help="The device's layers.  [default: each number in turn]")
@click.option("--codec", type=click.Choice(["exact", "half", "int8", "int4"]), default="int8")
@_examples
@_json
def server(data: Path, model: Path | None, cuts: tuple[int, ...], codec: str, examples: int, as_json: bool) -> None:
    """Rebuild the examples in DATA, a JSONL file, as a curious split server would from one leg."""
    from fleettune.lab.leakage.curious_server import leakage_by_cut, usable_examples
    from fleettune.model.base import SMALL_MODEL, BaseModel
    from fleettune.model.codec import Codec
    from fleettune.model.hub import folder_of

    base = BaseModel(folder_of(model or SMALL_MODEL))
    rows = leakage_by_cut(base, usable_examples(data, base, examples), cuts, Codec[codec.upper()])
    if as_json:
        click.echo(json.dumps([row._asdict() for row in rows]))
        return
    click.echo("rebuilt exactly\ncut  prompt tokens  completion tokens  whole examples")
    for cut, prompt_tokens, completion_tokens, whole_examples in rows:
        click.echo(f"{cut:>3}{prompt_tokens:>15.1%}{completion_tokens:>19.1%}{whole_examples:>16.1%}")


@leakage.command()
@click.argument("data", type=_PATH)
@_model
@_examples
@click.option("--trials", type=_COUNT, default=1000)
@_json
def fingerprints(data: Path, model: Path | None, examples: int, trials: int, as_json: bool) -> None:
    """Tell one word of the examples in DATA from a decoy, given all the rest and 30 nights of their fingerprints.

    The guarantee is that the attacker is right at most 59.9% of the time.
    """
    from fleettune.lab.leakage.curious_server import usable_examples
    from fleettune.lab.leakage.fingerprint_attack import guess_words
    from fleettune.model.base import SMALL_MODEL, BaseModel
    from fleettune.model.hub import folder_of

    base = BaseModel(folder_of(model or SMALL_MODEL))
    guesses = guess_words(base, usable_examples(data, base, examples), trials)
    if as_json:
        click.echo(json.dumps([row._asdict() for row in guesses]))
        return
    click.echo(f"a word told from a decoy by fingerprints, give or take {trials**-0.5:.1%}")
    click.echo("examples on the device  as they are sent  without their noise")
    for size, right, right_without_noise in guesses:
        click.echo(f"{size:>22}{right:>18.1%}{right_without_noise:>21.1%}")
