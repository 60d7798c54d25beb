"""Writes to a store until SIGTERM, and then checks that each node has all that was confirmed. You supply the faults.

python -m benchmarks.store.recording_writer CLUSTER_TOML

Its entries are no ledger's, so give it a new deployment of its own, run with `fleettune up --only store`.
It deletes nothing, and holds 5 MB more for each second that it runs.
"""

import asyncio
import math
import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from fleettune.ops.launch.deployment import Deployment
from fleettune.store.client import Store
from fleettune.store.context import running
from fleettune.store.errors import StoreUnavailable
from tests.support.store_traffic import Traffic, traffic_on


async def fill_segments(traffic: Traffic) -> NoReturn:
    """Prints each pause in the confirmations."""
    confirmed_at = time.time()
    while True:
        traffic.sent.add(data := os.urandom(50_000))
        with suppress(StoreUnavailable):
            await traffic.store.log.append(data)
            traffic.acknowledged.append(data)
            if (pause_s := time.time() - confirmed_at) > 1:
                print(f"{confirmed_at:.1f}: nothing confirmed for {pause_s:.1f} s", flush=True)
            confirmed_at = time.time()
        await asyncio.sleep(0.1)


async def main(deployment: Deployment) -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, (stopping := asyncio.Event()).set)
    [addresses], keys = deployment.store_addresses, deployment.operator_keys
    store = await Store.connect([addresses], keys)
    async with traffic_on(store, blobs_kept=math.inf) as traffic, running(fill_segments(traffic)):
        print("writing", flush=True)
        await stopping.wait()
    print(f"confirmed: {len(traffic.acknowledged)} entries, {len(traffic.blobs)} blobs", flush=True)
    nodes = [await Store.connect([[each] * len(addresses)], keys) for each in addresses]
    await traffic.check_nodes(nodes)
    print("every node has them all, once and in one order")
    await asyncio.gather(*(each.close() for each in [store, *nodes]))


if __name__ == "__main__":
    asyncio.run(main(Deployment.load(Path(sys.argv[1]))))
