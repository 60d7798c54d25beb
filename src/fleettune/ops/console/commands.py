"""The commands that look at a running deployment. None changes anything."""

import json
import os
import secrets
from pathlib import Path

import click

from fleettune.errors import UserError
from fleettune.ops.launch.children import ONE_THREAD
from fleettune.ops.operator.options import PATH, deployment_option, json_option


@click.command(context_settings={"show_default": True})
@deployment_option
@click.option("--device", metavar="NAME", help="Explain this device.")
@click.option("--update", metavar="ID", help="Explain what became of this update, like u1234.")
@json_option
def status(deployment_file: Path, device: str | None, update: str | None, as_json: bool) -> None:
    """Say what the round is waiting for, and when it will end."""
    from fleettune.ops.console import explain
    from fleettune.ops.console.watch import watching
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator.session import run

    async def look() -> explain.Explanation:
        async with watching(Deployment.load(deployment_file), is_quick=not update) as watch:
            if device:
                return explain.explain_device(watch, device)
            return explain.explain_update(watch, update) if update else explain.explain_round(watch)

    if device and update:
        raise UserError("Give --device or --update, not both.")
    sentences, facts = run(look())
    click.echo(json.dumps(facts) if as_json else "\n".join(sentences))


@click.command(context_settings={"show_default": True})
@deployment_option
@click.option("--host", default="127.0.0.1", help="The address to listen on. Any but loopback needs a token.")
@click.option("--port", type=click.IntRange(0, 65535), default=7399)
@click.option("--token", envvar="FLEETTUNE_DASHBOARD_TOKEN", show_envvar=True, help="Made up if needed and not given.")
@click.option("--reports", type=PATH, default="reports", help="The folder in which it writes each night's report.")
def dashboard(deployment_file: Path, host: str, port: int, token: str | None, reports: Path) -> None:
    """Serve a live, read-only page of the night, until interrupted, and write each night's report.

    It speaks plain HTTP. To reach it across a network that you do not trust, use an SSH tunnel or a TLS proxy.
    """
    os.environ.update(ONE_THREAD)  # before numpy loads: on a busy machine its threads make the map far slower
    import asyncio
    from contextlib import suppress
    from urllib.parse import quote

    from fleettune.ops.console.dashboard import Dashboard, is_loopback
    from fleettune.ops.console.tonight import Tonight
    from fleettune.ops.console.watch import watching
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator.session import run

    token = token or (None if is_loopback(host) else secrets.token_urlsafe(24))

    async def serve() -> None:
        async with (
            watching(Deployment.load(deployment_file), Tonight()) as watch,
            (page := Dashboard(watch, token)).serving(host, port) as bound,
        ):
            click.echo(f"The dashboard is at http://{host}:{bound}/" + (f"?token={quote(token)}" if token else ""))
            while True:
                try:
                    if folder := await page.write_report(reports):
                        click.echo(f"The night's report is in {folder}.")
                except OSError as error:
                    click.echo(f"Cannot write to {reports} ({error.strerror}): give another --reports.", err=True)
                await asyncio.sleep(0.2)

    with suppress(KeyboardInterrupt):
        run(serve())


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
