"""`fleettune evaluation-set`."""

import hashlib
import json
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.errors import UserError
from fleettune.ops.operator.options import PATH, deployment_option

if TYPE_CHECKING:
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger

MOST_EXAMPLES = 2000


@click.command("evaluation-set")
@click.argument("task")
@click.argument("file", type=PATH, required=False)
@click.option("--remove", is_flag=True, help="Leave the decision to the devices' own measurements again.")
@deployment_option
def evaluation_set(task: str, file: Path | None, remove: bool, deployment_file: Path) -> None:
    """Let your own examples in FILE decide whether each night's version of TASK is released.

    None is released whose loss or exact match on them is worse than the best release's or the base model's.
    The examples are kept in the store. When the right answers change, give a new file.
    """
    from fleettune.device.examples.sources import jsonl_source
    from fleettune.ledger.release_records import EvaluationSet
    from fleettune.model.shapes import example_of
    from fleettune.model.tokens import Encoder
    from fleettune.ops.operator import session, versions
    from fleettune.store.labels import EVALUATION, Label

    if remove == bool(file):
        raise UserError("Give either a file of examples or --remove.")

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> str:
        name = versions.resolve(ledger.state, task)
        if file is None:
            await session.enact(ledger, EvaluationSet(name, ""), "see `fleettune status`")
            return f"The devices' measurements decide the releases of {task}."
        try:
            lines = list(jsonl_source(file).read())
        except OSError as error:
            raise UserError(f"Cannot read {file} ({error.strerror}): check the path.") from None
        encoder = Encoder(deployment.model, deployment.token_limit)
        usable = [example for example in map(example_of, lines) if example and encoder.encode_example(example)]
        if not 1 <= len(usable) <= MOST_EXAMPLES:
            raise UserError(f"{file} has {len(usable):,} usable examples: give from 1 to {MOST_EXAMPLES:,}.")
        data, present = json.dumps(usable).encode(), ledger.state.clusters[name].evaluation_set
        is_unchanged = present.endswith(hashlib.sha256(data).hexdigest())  # so its earlier scores still count
        label = present.rpartition(".")[0] if is_unchanged else str(Label(EVALUATION, ledger.state.round.number))
        blob = await store.blobs.put(label, data)
        await session.enact(ledger, EvaluationSet(name, blob), "see `fleettune status`")
        left_out = f" {len(lines) - len(usable):,} lines were left out." if len(lines) > len(usable) else ""
        return f"These {len(usable):,} examples decide the releases of {task} from now on.{left_out}"

    click.echo(session.on_ledger(deployment_file, work))
