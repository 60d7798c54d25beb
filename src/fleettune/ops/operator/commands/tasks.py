"""The commands that say which tasks there are."""

import json
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.device.field_option import field_option
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from fleettune.ops.operator.options import PATH, deployment_option, json_option
from fleettune.wire.task_names import TASK_NAME

if TYPE_CHECKING:
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator.tasks import Declared
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger


def check_label(label: str) -> None:
    if not TASK_NAME.fullmatch(label):
        raise UserError(f"{label!r} cannot be a name: use up to 40 letters, digits, dots and dashes, and not c7.")


@click.command()
@click.argument("label", metavar="NAME")
@click.argument("examples", type=PATH)
@click.option("--from", "adapter", type=PATH, help="A PEFT adapter of the same base model, to start from.")
@click.option("--apart", is_flag=True, help="No unnamed cluster does this work, however like it one looks.")
@click.option("--labels/--free-text", default=None, help="The file has every label of the task, or the task has none.")
@field_option
@deployment_option
@json_option
def task(
    label: str,
    examples: Path,
    adapter: Path | None,
    apart: bool,
    labels: bool | None,
    fields: Fields,
    deployment_file: Path,
    as_json: bool,
) -> None:
    """Declare the task NAME, from a file of twenty or so EXAMPLES. If it has labels, give each, and --labels.

    Its name and its adapter then stay, and devices whose examples are like these join it. Declaring it again replaces
    the examples, keeps the adapter, and brings it back if it was retired.
    """
    from fleettune.ops.operator import retirements, session, tasks

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> "Declared":
        declared = await tasks.declare(deployment, store, ledger, label, examples, adapter, fields, apart, labels)
        retirements.note_retirements(deployment, ledger.state)
        return declared

    check_label(label)
    declared = session.on_ledger(deployment_file, work)
    if as_json:
        return click.echo(json.dumps({"name": label} | declared._asdict()))
    how = "a new cluster" if declared.is_new else "which keeps its adapter"
    click.echo(f"{label} is {declared.cluster}, {how}. Its centre is the mean of {declared.examples} examples.")
    if declared.answers:
        click.echo(_about_labels(declared))
    if adapter:
        click.echo(f"It starts from {adapter}, which is released as its first version.")
    if declared.dropped > 0.01:
        click.echo(f"Warning: recipe.version_rank has no room for {declared.dropped:.0%} of that adapter.", err=True)


def _about_labels(declared: "Declared") -> str:
    if declared.kind == "all_labels":
        return f"It has {declared.answers} labels, and work with mostly other labels will wait."
    return (
        f"Labelling work that shares fewer than two of its {declared.answers} answers will wait. Does it have labels? "
        "Then declare it from a file that has them all, with --labels. If it has none and its own work waits, add "
        "--free-text."
    )


@click.command()
@click.argument("task")
@click.option("--into", metavar="TASK", help="The cluster that its devices join, however unlike their work is.")
@deployment_option
@json_option
def retire(task: str, into: str | None, deployment_file: Path, as_json: bool) -> None:
    """End the cluster TASK. It is joined to another only with --into. Otherwise its devices are placed afresh.

    Without --into, examples that name it wait.
    Its versions can still be exported. To bring it back, give it a name and declare that with `fleettune task`.
    """
    from fleettune.ops.operator import retirements, session, tasks, versions
    from fleettune.ops.status.data_health import after_retiring

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> tuple[str | None, str, str]:
        cluster = ledger.state.clusters[versions.resolve(ledger.state, task)]
        if cluster.ended:  # perhaps by a run that left no note
            retirements.note_retirements(deployment, ledger.state)
        joined = await tasks.retire(ledger, task, into, note=retirements.note(deployment))
        fate = tasks.fate_of_unnamed_work(ledger.state, deployment.coordinator.discover_tasks)
        return joined and ledger.state.title(joined), fate, cluster.label

    joined, fate, label = session.on_ledger(deployment_file, work)
    outcome = f"Its devices join {joined}." if joined else fate
    if label and not joined:
        outcome = f"{outcome} That is for examples that name no task. {after_retiring(label)}"
    click.echo(json.dumps({"cluster": task, "devices_join": joined}) if as_json else f"{task} is retired. {outcome}")
