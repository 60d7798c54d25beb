"""The commands that look at a running deployment. None changes anything."""

import json
import os
import secrets
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.command_line import blanked
from fleettune.errors import UserError
from fleettune.ops.launch.children import ONE_THREAD
from fleettune.ops.operator.options import PATH, deployment_option, json_option

if TYPE_CHECKING:
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.status.explain import Explanation
    from fleettune.store.client import Store


@click.command(context_settings={"show_default": True})
@deployment_option
@click.option("--device", metavar="NAME", help="Explain this device.")
@click.option("--update", metavar="ID", help="Explain what became of this update, like u1234.")
@json_option
def status(deployment_file: Path, device: str | None, update: str | None, as_json: bool) -> None:
    """Say what the round is waiting for, and when it will end."""
    os.environ.update(ONE_THREAD)  # before numpy loads, since starting its threads takes time
    from fleettune.ops.console.overview import explain_round, overview
    from fleettune.ops.console.watch import Watch, look_up
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator.session import run, store_of
    from fleettune.ops.status.questions import Question

    async def look(deployment: Deployment) -> "Explanation":
        async with store_of(deployment, said := set[str]()) as store, Watch.of(deployment, store) as watch:
            watch.earlier_warnings = sorted(said)
            answer = await look_up(store, watch, Question(device, update))
        if answer.records_behind:
            click.echo(f"The coordinator that answered is {answer.records_behind:,} records behind.", err=True)
        if answer.progress:
            return explain_round(overview(answer.progress, watch))
        if answer.explanation:
            return answer.explanation
        raise UserError(answer.error)

    if device and update:
        raise UserError("Give --device or --update, not both.")
    sentences, facts = run(look(Deployment.load(deployment_file)))
    click.echo(json.dumps(facts) if as_json else "\n".join(sentences))


@click.command(context_settings={"show_default": True})
@deployment_option
@click.option("--host", default="127.0.0.1", help="The address to listen on. Any but loopback needs a token.")
@click.option("--port", type=click.IntRange(0, 65535), default=7399)
@click.option(
    "--token",
    envvar="FLEETTUNE_DASHBOARD_TOKEN",
    show_envvar=True,
    callback=blanked,
    help="Made up if needed and not given.",
)
@click.option("--reports", type=PATH, default="reports", help="The folder in which it writes each night's report.")
def dashboard(deployment_file: Path, host: str, port: int, token: str | None, reports: Path) -> None:
    """Serve a live, read-only page of the night, until interrupted, and write each night's report.

    It speaks plain HTTP. To reach it across a network that you do not trust, use an SSH tunnel or a TLS proxy.
    """
    import asyncio
    from contextlib import suppress
    from urllib.parse import quote

    from fleettune.ops.console.dashboard import Dashboard, is_loopback
    from fleettune.ops.console.tonight import Tonight
    from fleettune.ops.console.watch import Watch, before_the_latest_round, following
    from fleettune.ops.operator.session import on_store

    token = token or (None if is_loopback(host) else secrets.token_urlsafe(24))

    async def serve(deployment: "Deployment", store: "Store") -> None:
        tonight = Tonight()
        async with (
            Watch.of(deployment, store) as watch,
            following(store, before_the_latest_round, tonight.hear) as digest,
            (page := Dashboard(watch, digest, tonight, reports, token)).serving(host, port) as bound,
        ):
            await watch.first_look()
            click.echo(f"The dashboard is at http://{host}:{bound}/" + (f"?token={quote(token)}" if token else ""))
            while True:
                try:
                    if folder := await page.write_report():
                        click.echo(f"The night's report is in {folder}.")
                except OSError as error:
                    click.echo(f"Cannot write to {reports} ({error.strerror}): give another --reports.", err=True)
                await asyncio.sleep(0.2)

    with suppress(KeyboardInterrupt):
        on_store(deployment_file, serve)


@click.command()
@click.argument("folder", type=PATH)
@deployment_option
@json_option
def archive(folder: Path, deployment_file: Path, as_json: bool) -> None:
    """Add to FOLDER the ledger's records that it lacks.

    The store keeps only the latest rounds' records, so run this every morning to keep them all for an audit.
    """
    from dataclasses import asdict

    from fleettune.ops.console.archive import archive
    from fleettune.ops.operator.session import on_store

    try:
        added = on_store(deployment_file, lambda _, store: archive(store, folder))
    except OSError as error:
        raise UserError(f"Cannot write {folder} ({error.strerror}): make room, or name another folder.") from None
    if as_json:
        return click.echo(json.dumps(asdict(added)))
    click.echo(f"{added.file} has {added.records:,} new records." if added.file else f"{folder} is up to date.")
    if added.gap:
        click.echo("Some earlier records are in neither it nor the store. An older backup may have them.")
