"""A fleet's first calls of the night, made with the devices' own client from threads of a few processes.

A light device's HTTP/2 costs it as much as a check-in costs the coordinator, so it would measure itself.
"""

import gc
import json
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.crowd import PROCESSES, names
from fleettune.device.servers import Servers
from fleettune.launch.cluster import Cluster
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from tests.support.light import check_in

THREADS = 256
"""In all processes together, more than the coordinators' lobbies hold."""


def call(file: str, share: int, count: int, within_s: float) -> None:
    cluster = Cluster.load(Path(file))
    authority, addresses = Authority.load(cluster.authority), [each.address for each in cluster.of_role("coordinator")]
    devices = [
        (name, GrpcLink(authority.issue("device", name)), check_in(total=3000))
        for name in names(count)[share::PROCESSES]
    ]
    gc.freeze()
    print("ready", flush=True)
    sys.stdin.readline()
    started, cpu_s = time.monotonic(), time.process_time()

    def call_once(index: int) -> str:
        name, link, request = devices[index]
        time.sleep(max(0.0, started + within_s * index / len(devices) - time.monotonic()))
        servers = Servers(link, addresses, name)
        servers.hello()
        reply = servers.check_in(request)
        link.hang_up()
        return reply.WhichOneof("answer")

    with ThreadPoolExecutor(THREADS) as threads:
        tally = Counter(threads.map(call_once, range(len(devices))))
    print(json.dumps(tally | Counter(clients_cpu_s=round(time.process_time() - cpu_s))))


if __name__ == "__main__":
    *arguments, how = json.loads(sys.argv[1])
    call(*arguments, **how)
