"""`fleettune retrain`."""

import json
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.ops.operator.options import deployment_option, json_option

if TYPE_CHECKING:
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger


@click.command()
@click.argument("task")
@click.option(
    "--round", "night", type=click.IntRange(min=1), required=True, metavar="N", help="The round that trained them."
)
@click.option(
    "--except",
    "spared",
    multiple=True,
    metavar="DEVICE",
    help="Leave out this device's, if they were wrong. Repeat it.",
)
@deployment_option
@json_option
def retrain(task: str, night: int, spared: tuple[str, ...], deployment_file: Path, as_json: bool) -> None:
    """Have devices train again the examples that they saved for TASK in a round that was held or rolled back.

    Each device does so once, however often this is run, and only for examples whose text it still has.
    """
    from fleettune.ledger.records import Retrain
    from fleettune.ops.operator import session, versions

    async def work(_deployment: "Deployment", _store: "Store", ledger: "Ledger") -> str:
        cluster = versions.resolve(ledger.state, task)
        await session.enact(
            ledger, Retrain(cluster, night, sorted(set(spared))), "see `fleettune versions` and `status`"
        )
        return cluster

    cluster = session.on_ledger(deployment_file, work)
    if as_json:
        return click.echo(json.dumps({"cluster": cluster, "round": night, "except": sorted(set(spared))}))
    but = f", except {', '.join(sorted(set(spared)))}" if spared else ""
    return click.echo(f"Devices train round {night} of {task} again in the next round that they join{but}.")
