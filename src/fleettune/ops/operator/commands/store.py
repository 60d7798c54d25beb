"""`fleettune backup`, `restore`, `rebase`, `scrub`, `trim` and `vouch`."""

import json
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.errors import UserError
from fleettune.ops.operator.options import PATH, deployment_option, json_option

if TYPE_CHECKING:
    from fleettune.ops.operator.recovery import Contents


@click.command()
@click.argument("folder", type=PATH)
@deployment_option
@json_option
def backup(folder: Path, deployment_file: Path, as_json: bool) -> None:
    """Copy the ledger and the blobs into a new FOLDER, at any time."""
    from fleettune.ops.operator import recovery, session

    contents = session.on_store(deployment_file, lambda _, store: recovery.back_up(store, folder))
    if as_json:
        return click.echo(json.dumps(asdict(contents)))
    click.echo(f"{folder} has everything up to {contents.until}, in round {contents.round}.")
    _say_what_is_missing(contents)


@click.command()
@click.argument("folder", type=PATH)
@deployment_option
@click.option("--give-up", "gives_up", is_flag=True, help="Go on without the backup's damaged files.")
@json_option
def restore(folder: Path, deployment_file: Path, gives_up: bool, as_json: bool) -> None:
    """Put the backup in FOLDER into an empty store.

    Stop every server, move the store nodes' folders away, and run `fleettune up --only store` first.
    """
    from fleettune.ops.operator import recovery, session

    contents, epoch = session.on_store(
        deployment_file, lambda deployment, store: recovery.restore(deployment, store, folder, gives_up)
    )
    if as_json:
        return click.echo(json.dumps(asdict(contents) | {"epoch": epoch}))
    click.echo(f"Restored round {contents.round}, with {contents.devices} devices. Versions go on in epoch {epoch}.")
    click.echo(f"Lost: whatever happened after {contents.until}. Devices train again what they still have.")
    click.echo("Your revocations, rollbacks and retirements since then still hold.")
    click.echo("Every token is withdrawn, and a device that joined after that time needs a new one.")
    if contents.enroll_again:
        click.echo(f"So do these, whose keys may have been replaced since: {', '.join(contents.enroll_again)}.")
    _say_what_is_missing(contents)
    click.echo("Next, stop `fleettune up --only store` and run `fleettune up`.")


@click.command()
@click.argument("folder", type=PATH)
@deployment_option
@click.option("--end-privacy", is_flag=True, help="Unset privacy.epsilon. Examples that devices keep lose its cover.")
@click.option(
    "--from-round",
    type=click.IntRange(min=1),
    metavar="N",
    help="Train again the examples that were saved in round N or later. Without it, only new ones are trained.",
)
@click.option("--allow-unfit", is_flag=True, help="Go on though some devices have too little memory to train.")
def rebase(folder: Path, deployment_file: Path, end_privacy: bool, from_round: int | None, allow_unfit: bool) -> None:
    """Move to the base model, rank, cut or privacy.epsilon that the deployment file now names. Devices stay enrolled.

    It first takes a backup into a new FOLDER. A higher recipe.version_rank or another recipe.cut keeps the adapters.
    After any other change they start from nothing. Stop every server, and run `fleettune up --only store` first.
    """
    from fleettune.ops.operator import rebasing, session

    change = partial(
        rebasing.change_model,
        backup_folder=folder,
        ends_privacy=end_privacy,
        from_round=from_round or 0,
        allows_unfit=allow_unfit,
    )
    click.echo(session.on_ledger(deployment_file, change))
    click.echo(
        "Next, give every machine the file and any new model, stop `fleettune up --only store` and run `fleettune up`."
    )


@click.command()
@deployment_option
@click.option("--from", "backups", type=PATH, multiple=True, help="A backup from which to put lost blobs back.")
@click.option(
    "--give-up", "gives_up", is_flag=True, help="Go on without the blobs that are lost. Stop the servers first."
)
def scrub(deployment_file: Path, backups: tuple[Path, ...], gives_up: bool) -> None:
    """Read every copy in full, and name those that are damaged."""
    from fleettune.ops.operator import scrubbing, session

    if backups or gives_up:
        for line in session.on_store(deployment_file, partial(scrubbing.mend, backups=backups, gives_up=gives_up)):
            click.echo(line)
    if findings := session.on_store(deployment_file, scrubbing.scrub):
        click.echo("\n".join(findings))
        raise UserError(
            "Start any node that is down, and scrub again. If a blob has no sound copy, put it back with "
            "--from BACKUP, or go on without it with --give-up. See docs/blobs.md."
        )
    click.echo("Every copy is sound.")


@click.command()
@deployment_option
@click.confirmation_option(prompt="Records that are in no archive or backup will be gone. Go on?")
def trim(deployment_file: Path) -> None:
    """Free the store of the ledger's past records and of dead blobs.

    No device, version or saved update is lost. Run `fleettune archive` first, to keep the records for an audit.
    """
    from fleettune.ops.operator import session, trimming

    click.echo(f"The log is trimmed through record {session.on_store(deployment_file, trimming.free_store):,}.")


@click.command()
@click.argument("node")
@deployment_option
@click.confirmation_option(prompt="If this node's disk has ever gone back in time, updates may be lost. Go on?")
def vouch(node: str, deployment_file: Path) -> None:
    """Let a store node start although a peer will never return.

    Run it on NODE's machine. It is your word that the node's disk has forgotten nothing, and holds for one start.
    """
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.store.startup.gate import vouch_for_disk

    deployment = Deployment.load(deployment_file)
    here = {server.name: server for server in deployment.of_role("store") if deployment.folder(server).is_dir()}
    if node not in here:
        raise UserError(f"This machine has no disk of {node}: name one of its store nodes ({', '.join(here)}).")
    vouch_for_disk(deployment.folder(here[node]))
    click.echo(f"{node} may start once without comparing its disk with its peers'.")


def _say_what_is_missing(contents: "Contents") -> None:
    for line in contents.what_is_missing():
        click.echo(line)
