"""A fleet's first calls of the night, against a deployment that is running on other machines.

    python -m benchmarks.callers DEPLOYMENT_FILE --shard 0/16 --at UNIX_TIME

Run each shard on a core of its own: a handshake costs a caller as much as it costs a coordinator. Shard 0 enrols the
devices and opens a round. Each device dials, says Hello and checks in once, with the devices' own client.
"""

import asyncio
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.crowd import names
from fleettune.device.servers import Servers
from fleettune.ledger import records
from fleettune.ops.launch.deployment import Deployment
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from tests.support.light import check_in

THREADS = 128
"""In all shards together, more than the coordinators' lobbies hold."""


async def open_round(deployment: Deployment, devices: list[str]) -> None:
    store = await Store.connect(deployment.store_addresses, deployment.operator_keys)
    async with Ledger.following(store) as ledger:
        await ledger.propose(records.Enroll(devices))
        await ledger.propose(records.OpenRound(1, 3600, 600))
    await store.close()


@click.command(help=__doc__)
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--shard", default="0/1")
@click.option("--at", type=float, required=True, help="When all shards begin.")
@click.option("--devices", default=40_000)
@click.option("--within", "within_s", default=40.0, help="The calls begin evenly over this many seconds.")
def main(file: Path, shard: str, at: float, devices: int, within_s: float) -> None:
    deployment, (share, shares) = Deployment.load(file), map(int, shard.split("/"))
    authority, addresses = (
        Authority.load(deployment.authority),
        [each.address for each in deployment.of_role("coordinator")],
    )
    fleet = [(name, GrpcLink(authority.issue("device", name))) for name in names(devices)[share::shares]]
    requests = [check_in(total=3000) for _ in fleet]
    if not share:
        asyncio.run(open_round(deployment, names(devices)))
    spare_s, cpu_s = at - time.time(), time.process_time()

    def call_once(index: int) -> str:
        name, link = fleet[index]
        time.sleep(max(0.0, at + within_s * index / len(fleet) - time.time()))
        servers = Servers(link, addresses, name)
        servers.hello()
        reply = servers.check_in(requests[index])
        link.hang_up()
        return reply.WhichOneof("answer")

    with ThreadPoolExecutor(THREADS) as threads:
        answers = Counter(threads.map(call_once, range(len(fleet))))
    times = {"seconds": time.time() - at, "ready_before_s": spare_s, "cpu_s": time.process_time() - cpu_s}
    click.echo(json.dumps(dict(answers) | {name: round(value, 1) for name, value in times.items()}))


if __name__ == "__main__":
    main()
