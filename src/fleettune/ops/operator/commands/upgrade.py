"""`fleettune upgrade`."""

import logging
from pathlib import Path

import click

from fleettune.ops.operator.options import PATH, deployment_option, machine_option


@click.command()
@deployment_option
@machine_option
@click.option(
    "--no-servers", is_flag=True, help="This is the operator's machine, and it is not in the deployment file."
)
@click.option(
    "--archive", type=PATH, help="Your folder of `fleettune archive`, to add the old ledger's last records to."
)
def upgrade(deployment_file: Path, machine: str | None, no_servers: bool, archive: Path | None) -> None:
    """Carry a deployment of an earlier release over to this one.

    Stop every server first. Then run it on each machine that has store nodes and on the operator's, at the same time.
    It takes a backup. If it is interrupted, run it again.
    """
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator import session, upgrading

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%F %T")
    deployment = Deployment.load(deployment_file)
    host = None if no_servers else deployment.this_host(machine)
    click.echo(session.run(upgrading.upgrade(deployment, deployment_file, host, archive)))
