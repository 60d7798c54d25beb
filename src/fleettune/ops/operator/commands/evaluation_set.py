"""`fleettune evaluation-set`."""

import hashlib
import json
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.device.field_option import field_option
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from fleettune.ops.operator.options import PATH, deployment_option

if TYPE_CHECKING:
    from fleettune.ledger.state import Cluster
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger

MOST_EXAMPLES = 5000


@click.command("evaluation-set")
@click.argument("task")
@click.argument("file", type=PATH, required=False)
@click.option("--remove", is_flag=True, help="Leave the decision to the devices' own measurements again.")
@field_option
@deployment_option
def evaluation_set(task: str, file: Path | None, remove: bool, fields: Fields, deployment_file: Path) -> None:
    """Let your own examples in FILE decide whether each night's version of TASK is released.

    A version that is clearly worse on them, or on one of their labels, is held. The examples are kept in the store.
    When the right answers change, give a new file. Without FILE, this prints the latest figures, with every label's.
    """
    from fleettune.coordinator.releases.metrics import Examination
    from fleettune.coordinator.releases.own_metrics import own_metrics
    from fleettune.ledger.release_records import EvaluationSet
    from fleettune.model.tokens import Encoder
    from fleettune.ops.operator import heldout, session, versions
    from fleettune.store.labels import EVALUATION, Label

    if remove and file:
        raise UserError("Give either a file of examples or --remove.")

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> str:
        cluster = ledger.state.clusters[name := versions.resolve(ledger.state, task)]
        if remove:
            await session.enact(ledger, EvaluationSet(name, ""), "see `fleettune status`")
            if ledger.state.is_private:
                return "Under privacy.epsilon devices do not vote, so each night now waits for `fleettune release`."
            if deployment.coordinator.held_back == 0:
                return f"Every night of {task} is now released unmeasured, since coordinator.held_back is 0."
            return f"The devices' measurements decide the releases of {task}."
        if file is None:
            return _latest_figures(cluster, task)
        own_metrics(deployment.coordinator.metrics, name, cluster.label)
        encoder = Encoder(deployment.model_folder, deployment.token_limit, ledger.state.bare_pairs)
        usable = heldout.usable_examples(file, fields.ignoring(deployment.ignore_fields), encoder)
        if len(usable) > MOST_EXAMPLES:
            raise UserError(f"{file} has {len(usable):,} usable examples: give at most {MOST_EXAMPLES:,}.")
        data, present = json.dumps(usable).encode(), cluster.evaluation_set
        is_unchanged = present.endswith(hashlib.sha256(data).hexdigest())  # so its earlier scores still count
        label = present.rpartition(".")[0] if is_unchanged else str(Label(EVALUATION, ledger.state.round.number))
        await session.enact(ledger, EvaluationSet(name, await store.blobs.put(label, data)), "see `fleettune status`")
        thin, enough = Examination(usable, encoder).thin_labels()
        note = f" A collapse may go unseen in the labels that have under {enough} examples: there are {thin:,}."
        return f"These {len(usable):,} examples decide the releases of {task} from now on.{note * bool(thin)}"

    click.echo(session.on_ledger(deployment_file, work))


def _latest_figures(cluster: "Cluster", task: str) -> str:
    from fleettune.ops.operator.heldout import label_table

    if not cluster.evaluation_set:
        raise UserError(f"{task} has no evaluation set: give a file of examples.")
    for review in reversed(cluster.reviews):
        if (scores := review.scores) and scores.evaluation_set == cluster.evaluation_set:
            heading = f"Version {review.version} of {task} ({review.name}): {scores.in_words(review.unit)}."
            return "\n".join([heading, *label_table(scores.labels)])
    return f"No night of {task} has been judged by its evaluation set yet. `fleettune evaluate` measures one now."
