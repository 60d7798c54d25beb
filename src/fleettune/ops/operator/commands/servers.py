"""`fleettune init`, `keys`, `rekey`, `up`, `reload`, `restart` and `lend`."""

import logging
import os
from ipaddress import IPv4Address
from pathlib import Path
from typing import BinaryIO

import click

from fleettune.errors import UserError
from fleettune.ops.operator.options import DEPLOYMENT_FILE, PATH, deployment_option, machine_option, model_path

_ROLES = ("store", "coordinator", "aggregator", "split")


@click.command()
@click.argument("folder", type=PATH, default=".")
@click.option(
    "--host",
    "hosts",
    multiple=True,
    help="A server machine, as the others will reach it. Give it once for each.  [default: this one, on loopback]",
)
@click.option("--cores", type=click.IntRange(min=1), help="Of each server machine.  [default: known only for this one]")
@click.option("--gpus", type=click.IntRange(1, 32), help="Of each server machine, to compute in place of its cores.")
@click.option("--port", default=7400, show_default=True, help="The first of the 600 that a machine may use.")
@click.option("--model", type=model_path, help="A Hub name, a folder or a GGUF file.  [default: the small model]")
@click.option("--proxy", metavar="NAME:PORT", help="The one address that devices dial, as in fleet.example.com:443.")
@click.option("--set", "assignments", multiple=True, metavar="SECTION.KEY=VALUE", help="Any deployment file setting.")
def init(
    folder: Path,
    hosts: tuple[str, ...],
    cores: int | None,
    gpus: int | None,
    port: int,
    model: Path | None,
    proxy: str | None,
    assignments: tuple[str, ...],
) -> None:
    """Write a new deployment's file, authority and keys into FOLDER."""
    from fleettune.model.gpu.claim import count_gpus
    from fleettune.ops.launch.proxy import PROXY_FILE
    from fleettune.ops.operator.new_deployment import found, is_here

    if cores and gpus:
        raise UserError("Give either --cores or --gpus.")
    assignments += (f'proxy="{proxy}"',) if proxy else ()
    deployment = found(folder, hosts, port, model, assignments, cores, gpus)
    click.echo(
        f"Wrote {folder / DEPLOYMENT_FILE}, for {len(deployment.servers)} servers. Every setting is explained there."
    )
    click.echo(f"Keep {deployment.authority} to yourself, with a copy somewhere safe: it cannot be made again.")
    if not deployment.split.gpu and any(map(is_here, deployment.hosts)) and (spare := count_gpus()):
        click.echo(
            f"This machine has {'a GPU' if spare == 1 else f'{spare} GPUs'}, but its cores will compute. To change "
            f"that, set `gpu = true` under [split] and `split = {spare}` under [[machines]], and run `fleettune keys`."
        )
    if not (cores or gpus) and not all(map(is_here, deployment.hosts)):
        click.echo(
            "Other machines compute on one core each: raise `split` to their spare cores and run `fleettune keys`."
        )
    if len(deployment.hosts) > 1:
        and_model = ", the model," * deployment.model.is_absolute()
        click.echo(f"Give each machine {DEPLOYMENT_FILE}{and_model} and of keys/ only its own folder.")
    if deployment.proxy:
        click.echo(f"Run HAProxy with {folder / PROXY_FILE} on each machine that {deployment.proxy} leads to.")
    click.echo(f"Next, in that folder{' on each machine' if len(deployment.hosts) > 1 else ''}: fleettune up")


@click.command()
@deployment_option
def keys(deployment_file: Path) -> None:
    """Issue keys for servers that are new in the deployment file, and write the proxies' configuration again."""
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.launch.keys import issue_keys, lacking_keys
    from fleettune.ops.launch.proxy import PROXY_FILE, write_proxy_file
    from fleettune.wire.identity import Authority

    deployment = Deployment.load(deployment_file)
    issue_keys(
        deployment, Authority.load(deployment.authority), new := lacking_keys(deployment, deployment.servers.values())
    )
    for host in dict.fromkeys(server.host for server in new):
        click.echo(f"Copy {deployment.keys / host} to {host}.")
    if not new:
        click.echo("Every server has its keys.")
    if write_proxy_file(deployment, deployment_file.parent):
        click.echo(f"Copy {deployment_file.parent / PROXY_FILE} to each proxy, and reload it first.")


@click.command()
@deployment_option
@click.confirmation_option(prompt="Every device will need a new token. Is there a backup, and is every server stopped?")
def rekey(deployment_file: Path) -> None:
    """Replace the authority and every server's keys, after a theft.

    It is one step of several: see "A server's keys are stolen" in docs/runbook.md.
    """
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.launch.pool import SECRET_FILE
    from fleettune.ops.operator import new_deployment

    new_deployment.rekey(deployment := Deployment.load(deployment_file))
    for host in deployment.hosts:
        click.echo(f"Copy {deployment.keys / host} to {host}.")
    click.echo(f"Give the pool's machines the new {deployment.keys / SECRET_FILE}.")
    click.echo(f"Renew your copy of {deployment.authority}. Then restore the backup, and enroll every device again.")


@click.command()
@deployment_option
@machine_option
@click.option("--only", type=click.Choice(_ROLES), multiple=True, help="Only this role, as the store for a restore.")
def up(deployment_file: Path, machine: str | None, only: tuple[str, ...]) -> None:
    """Run this machine's servers, and restart any that ends.

    Ctrl-C or SIGTERM lets the legs under way end first.
    """
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator import session
    from fleettune.ops.operator.machine import Machine

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%F %T")
    host = Deployment.load(deployment_file).this_host(machine)
    session.run(Machine(deployment_file.resolve(), host, only or _ROLES).run())


@click.command()
@deployment_option
@machine_option
def reload(deployment_file: Path, machine: str | None) -> None:
    """Start this machine's new servers, and drain those removed.

    It has the running `fleettune up` read the deployment file again. Split servers whose share of the cores has changed
    are restarted in turn. Any other changed setting needs `fleettune restart`.
    """
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator import machine as servers
    from fleettune.ops.operator import session

    deployment = Deployment.load(deployment_file)
    session.run(servers.reload(deployment, host := deployment.this_host(machine)))
    click.echo(f"All {len(deployment.on(host))} servers on {host} are up.")


@click.command()
@click.argument("names", nargs=-1)
@deployment_option
@machine_option
def restart(names: tuple[str, ...], deployment_file: Path, machine: str | None) -> None:
    """Restart this machine's servers one by one, losing no leg.

    NAMES are servers or roles; by default, all. Do one machine at a time. None is stopped unless the deployment file,
    the model and the keys suit them all.
    """
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator import machine as servers
    from fleettune.ops.operator import session

    deployment = Deployment.load(deployment_file)
    here = deployment.on(deployment.this_host(machine))
    if unknown := set(names) - {name for server in here for name in (server.name, server.role)}:
        raise UserError(f"This machine has no {min(unknown)}: choose from {', '.join(each.name for each in here)}.")
    chosen = [server for server in here if not names or server.name in names or server.role in names]
    try:
        session.run(servers.check_restart(deployment, chosen))
    except UserError as error:
        raise UserError(f"Nothing was restarted. {error}") from None
    for server in chosen:
        session.run(servers.restart(deployment, server))
        click.echo(f"{server.name} has been restarted.")


@click.command()
@click.option(
    "--secret",
    type=click.File("rb"),
    required=True,
    envvar="FLEETTUNE_SECRET_FILE",
    show_envvar=True,
    help="A copy of keys/pool.secret, or - for standard input.",
)
@click.option("--store", multiple=True, required=True, metavar="HOST:PORT", help="Any of the first three store nodes.")
@click.option("--servers", type=click.IntRange(1, 128), help="How many cores, or GPUs, compute.  [default: all cores]")
@click.option(
    "--host",
    type=IPv4Address,
    metavar="IP",
    help="This machine, as servers and proxies reach it.  [default: the address from which it reaches the store]",
)
@click.option("--logs", type=PATH, default="servers", show_default=True, help="A folder for the servers' logs.")
@click.option(
    "--set", "assignments", multiple=True, metavar="KEY=VALUE", help="Such as model=FOLDER or split.gpu=true."
)
def lend(
    secret: BinaryIO,
    store: tuple[str, ...],
    servers: int | None,
    host: IPv4Address | None,
    logs: Path,
    assignments: tuple[str, ...],
) -> None:
    """Run split servers on a machine that is in no deployment file.

    They join at once, even in mid-round. Ctrl-C or SIGTERM lets the legs under way end first.
    """
    from fleettune.ops.operator import lending, session

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%F %T")
    servers = servers or min(len(os.sched_getaffinity(0)), 128)
    session.run(lending.lend(secret.read(), store, host, servers, logs, assignments))
