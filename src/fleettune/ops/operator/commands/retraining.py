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
    "--round",
    "nights",
    type=click.IntRange(1, 2**32 - 1),
    multiple=True,
    metavar="N",
    help="The round that trained them. May be repeated.  [default: those that were last set aside]",
)
@click.option(
    "--except",
    "spared",
    multiple=True,
    metavar="DEVICE",
    help="Leave out this device's, if they were wrong. Repeat it.",
)
@click.option("--include", multiple=True, metavar="DEVICE", help="Undo an earlier --except. Repeat it.")
@deployment_option
@json_option
def retrain(
    task: str,
    nights: tuple[int, ...],
    spared: tuple[str, ...],
    include: tuple[str, ...],
    deployment_file: Path,
    as_json: bool,
) -> None:
    """Have devices train again the examples that they saved for TASK, and that a hold or a rollback set aside.

    Each device does so once, however often this is run, and only for examples whose text it still has.
    """
    from fleettune.errors import UserError
    from fleettune.ledger.records import Retrain
    from fleettune.ledger.retraining import last_set_aside, oldest_round
    from fleettune.ledger.rules import KEPT_ROUNDS
    from fleettune.ops.operator import session, versions

    async def work(_deployment: "Deployment", _store: "Store", ledger: "Ledger") -> None:
        state = ledger.state
        latest = last_set_aside(state.clusters[cluster := versions.resolve(state, task)])
        if not (nights or latest):
            raise UserError(f"No example of {task} has been set aside, so there is nothing to train again.")
        too_old = [each for each in latest[:-1] if each < oldest_round(state, KEPT_ROUNDS)]
        if too_old and not nights:
            click.echo(versions.too_old_to_retrain(too_old[-1]), err=True)
            latest = latest[len(too_old) :]
        for night in sorted(set(nights or latest), reverse=True):  # only the oldest can be too old
            earlier = [each for each in state.retrains.values() if (each.cluster, each.round) == (cluster, night)]
            left_out = sorted(set(spared).union(*(each.except_devices for each in earlier)) - set(include))
            await session.enact(ledger, Retrain(cluster, night, left_out), "see `fleettune versions` and `status`")
            but = f", except {', '.join(left_out)}" if left_out else ""
            words = f"Devices train round {night} of {task} again in the next round that they join{but}."
            if earlier:
                words += " Those that have done so do nothing: if that was set aside too, name the round that did it."
            click.echo(json.dumps({"cluster": cluster, "round": night, "except": left_out}) if as_json else words)

    session.on_ledger(deployment_file, work)
