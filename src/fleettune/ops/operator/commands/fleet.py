"""`fleettune enroll`, `revoke`, `open` and `close`."""

import json
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.ops.operator.options import deployment_option, duration, json_option

if TYPE_CHECKING:
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger
    from fleettune.store.presence import Roster

_wait_option = click.option(
    "--wait", is_flag=True, help="Return only once the round has closed, and its versions are released or held."
)


@click.command()
@click.argument("name")
@click.option("--depot", type=click.IntRange(1, 10**9), metavar="N", help="NAME is a depot, for up to N devices.")
@click.option("--expires", type=duration, default="24h", metavar="TIME", show_default=True, help="The time to join in.")
@deployment_option
@json_option
def enroll(name: str, depot: int | None, expires: float, deployment_file: Path, as_json: bool) -> None:
    """Print a token with which the device NAME can join.

    A depot's devices share one token, and are called NAME and sixteen digits. A device that has lost its disk keeps its
    place if it is enrolled again under its whole name.
    """
    from fleettune.ops.operator import fleet, session

    token = session.on_ledger(
        deployment_file, lambda deployment, store, ledger: fleet.invite(deployment, store, ledger, name, depot, expires)
    )
    click.echo(
        json.dumps({"name": name, "uses": depot or 1, "expires_in_s": expires, "token": token}) if as_json else token
    )


@click.command()
@click.argument("name")
@deployment_option
def revoke(name: str, deployment_file: Path) -> None:
    """Shut the device NAME out for good, or withdraw a depot's tokens."""
    from fleettune.ops.operator import fleet, session

    click.echo(session.on_ledger(deployment_file, lambda deployment, _, ledger: fleet.revoke(deployment, ledger, name)))


@click.command()
@click.option("--window", type=duration, metavar="TIME", help="The longest that it lasts.  [default: window_s]")
@_wait_option
@deployment_option
@json_option
def open(window: float | None, wait: bool, deployment_file: Path, as_json: bool) -> None:
    """Open a round now. It closes when every device is done, or as its window ends.

    For a round every night, set opens_at in the deployment file instead.
    """
    from fleettune.ops.operator import fleet, session
    from fleettune.store.presence import Roster

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> None:
        coordinators = await Roster.of(store, "coordinator")
        number = await fleet.open_round(deployment, ledger, window, partial(click.echo, err=True), coordinators)
        await _follow(coordinators, ledger, number, wait, as_json)

    session.on_ledger(deployment_file, work)


@click.command()
@_wait_option
@deployment_option
@json_option
def close(wait: bool, deployment_file: Path, as_json: bool) -> None:
    """Close the round now. Later updates are carried into the next, or refused with a reason."""
    from fleettune.ops.operator import fleet, session
    from fleettune.store.presence import Roster

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> None:
        await _follow(await Roster.of(store, "coordinator"), ledger, await fleet.close_round(ledger), wait, as_json)

    session.on_ledger(deployment_file, work)


async def _follow(coordinators: "Roster", ledger: "Ledger", number: int, wait: bool, as_json: bool) -> None:
    from fleettune.ops.operator import fleet
    from fleettune.ops.operator.versions import in_words

    state, this = ledger.state, ledger.state.round
    if this.open and not as_json:
        click.echo(f"Round {number} is open. `fleettune status` shows how it is going.")
    if wait:
        await fleet.wait_for_last_versions(ledger, number, (lambda _: None) if as_json else click.echo, coordinators)
    examples = sum(cluster.trained for cluster in state.clusters.values())
    reviews = [review for cluster in state.clusters.values() for review in cluster.reviews if review.round == number]
    if as_json:
        facts = {"round": number, "open": this.open, "why": this.why_closed, "examples": examples}
        click.echo(json.dumps(facts | {"outcomes": {state.title(each.cluster): each.outcome for each in reviews}}))
    elif not this.open:
        click.echo(f"Round {number} has closed with {examples:,} examples saved: {this.why_closed}.")
        for review in reviews:
            click.echo(in_words(review, state.title(review.cluster), state.is_private))
