"""`fleettune versions`, `export`, `rollback` and `evaluate`. A TASK is a cluster of devices, such as c1."""

import json
from collections import Counter
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from fleettune.operator.options import PATH, cluster_option, json_option

if TYPE_CHECKING:
    from fleettune.launch.cluster import Cluster
    from fleettune.operator.heldout import Evaluation
    from fleettune.store.client import Store
    from fleettune.store.ledger.replica import Ledger

WORSE_EXIT_CODE = 3


@click.command()
@cluster_option
@json_option
def versions(cluster_file: Path, as_json: bool) -> None:
    """List the versions that can be exported or rolled back to."""
    from fleettune.operator import session
    from fleettune.operator.versions import kept_versions

    async def work(cluster: "Cluster", store: "Store", ledger: "Ledger") -> list[dict[str, Any]]:
        state = ledger.state
        members = Counter(device.cluster for device in state.devices.values() if not device.revoked)
        return [
            {"cluster": name, "devices": members[name], "ended": state.clusters[name].ended}
            | {"version": kept.version.number, "round": kept.round, "newest": kept.is_newest}
            for name in state.clusters
            for kept in kept_versions(state, name)
        ]

    rows = session.on_cluster(cluster_file, work)
    if as_json:
        return click.echo(json.dumps(rows))
    click.echo("cluster  devices  round  version" if rows else "There is no version before the first round.")
    for row in rows:
        mark = (" (ended)" if row["ended"] else " (newest)") if row["newest"] else ""
        click.echo(f"{row['cluster']:8} {row['devices']:7} {row['round'] or '-':>6}  {row['version']}{mark}")


@click.command()
@click.argument("task")
@click.argument("folder", type=PATH)
@click.option("--version", "number", type=int, help="One that `fleettune versions` lists.  [default: the newest]")
@cluster_option
@json_option
def export(task: str, folder: Path, number: int | None, cluster_file: Path, as_json: bool) -> None:
    """Write a version as a PEFT adapter with a model card.

    TASK is a cluster of devices, such as c1. FOLDER must be new.
    """
    from fleettune.operator import session, versions

    async def work(cluster: "Cluster", store: "Store", ledger: "Ledger") -> int:
        await versions.export(cluster, store, ledger.state, kept := versions.find(ledger.state, task, number), folder)
        return kept.version.number

    result = {"cluster": task, "version": session.on_cluster(cluster_file, work), "folder": str(folder)}
    click.echo(json.dumps(result) if as_json else f"Version {result['version']} of {task} is in {folder}.")


@click.command()
@click.argument("task")
@click.argument("version", type=int)
@cluster_option
@json_option
def rollback(task: str, version: int, cluster_file: Path, as_json: bool) -> None:
    """Publish an older version's weights again, under a new number.

    TASK is a cluster of devices, such as c1. What was learnt since VERSION is dropped, and is not trained again.
    So is what is on its way, and the clusters that were founded from TASK since VERSION go back to it too.
    """
    from fleettune.operator import session, versions
    from fleettune.store.ledger.records import Rollback

    async def work(cluster: "Cluster", store: "Store", ledger: "Ledger") -> dict[str, Any]:
        versions.find(ledger.state, task, version)
        await session.enact(ledger, Rollback(task, version), "choose an older one from `fleettune versions`")
        clusters = ledger.state.clusters
        number = clusters[task].head.lineage
        also = [name for name, other in clusters.items() if other.head.lineage == number and name != task]
        return {"cluster": task, "version": number, "weights_of": version, "also": also}

    result = session.on_cluster(cluster_file, work)
    if as_json:
        return click.echo(json.dumps(result))
    click.echo(f"Version {result['version']} of {task} has the weights of {version}.")
    for name in result["also"]:
        click.echo(f"So has {name}, which began from a later version.")


@click.command()
@click.argument("files", nargs=-1, required=True, type=PATH)
@click.option("--task", help="The cluster to measure, such as c1.  [default: the one that each file is most like]")
@cluster_option
@json_option
def evaluate(files: tuple[Path, ...], task: str | None, cluster_file: Path, as_json: bool) -> None:
    """Measure the kept versions on held-out examples of your own.

    Each of the FILES is JSONL, of one task. If the newest version is worse than an older one, this warns and ends
    with code 3.
    """
    from fleettune.operator import heldout, session

    async def work(cluster: "Cluster", store: "Store", ledger: "Ledger") -> list["Evaluation"]:
        return [await heldout.evaluate(cluster, store, ledger.state, path, task) for path in files]

    results = session.on_cluster(cluster_file, work)
    if as_json:
        click.echo(json.dumps([asdict(result) for result in results]))
    for result in [] if as_json else results:
        click.echo(f"{result.file}: loss on {result.examples} examples, for cluster {result.cluster}")
        click.echo(f"  {result.base_loss:7.3f}  the base model")
        for number, loss in result.losses.items():
            click.echo(f"  {loss:7.3f}  version {number}")
    if warnings := [result.warning for result in results if result.warning]:
        click.echo("\n".join(f"Warning: {warning}" for warning in warnings), err=True)
        raise SystemExit(WORSE_EXIT_CODE)
