"""`fleettune epochs`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.model.recipe import MOST_EPOCHS
from fleettune.ops.operator.options import deployment_option

if TYPE_CHECKING:
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger


@click.command()
@click.argument("task")
@click.argument("count", type=click.IntRange(1, MOST_EPOCHS))
@deployment_option
def epochs(task: str, count: int, deployment_file: Path) -> None:
    """Have TASK's devices pass over each example COUNT times, in place of recipe.epochs.

    Three suit a small labelling task, and two a small task of free text. The night takes COUNT times the work, and an
    example is still acknowledged once.
    """
    from fleettune.ledger.records import SetEpochs
    from fleettune.ops.operator import session, versions

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> None:
        await session.enact(ledger, SetEpochs(versions.resolve(ledger.state, task), count), "see `fleettune status`")

    session.on_ledger(deployment_file, work)
    click.echo(f"{task} now has {count} epoch{'s' * (count > 1)}, from each device's next leg on.")
