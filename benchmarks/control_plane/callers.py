"""A fleet of light devices that is too large to keep in memory: each exists only while it is calling.

Every call is real, with the device's own certificate and a whole handshake. A device calls again when it is told to,
or when its made-up leg is over. Only so many dial at once, so those that are due wait their turn here, whereas real
ones would be turned away before the handshake.
"""

import asyncio
import gc
import heapq
import json
import os
import ssl
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import uvloop

from benchmarks.control_plane.made_up_nights import CLUSTERS, device_name
from fleettune.device.servers import KEEP_LINE_S
from fleettune.ops.launch.deployment import Deployment
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import memory_file
from fleettune.wire.identity import Authority, Credentials
from tests.support.light import Light, check_in

EXAMPLES, LEGS = 3000, 3
DIALLING = 24


def leg_s(leg: int) -> float:
    """The same for the device and for whoever makes its records up."""
    return 150.0 + leg % 70


class Trusting(Light):
    """It does not check the server's certificate. That spares the client, and the server nothing."""

    def __init__(self, credentials: Credentials, coordinator: str) -> None:
        self.name, self.coordinator, self._lines = credentials.name, coordinator, {}
        self._tls = tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode, tls.minimum_version = False, ssl.CERT_NONE, ssl.TLSVersion.TLSv1_3
        tls.set_alpn_protocols(["h2"])
        with os.fdopen(memory_file("key"), "wb", buffering=0) as file:
            file.write(credentials.key_pem + credentials.certificate_pem)
            tls.load_cert_chain(f"/proc/self/fd/{file.fileno()}")

    async def connect(self) -> None:
        with suppress(OSError):
            self._lines["coordinator"] = self.coordinator, await self.dial(self.coordinator, "coordinator")


class Callers:
    def __init__(self, deployment: Deployment, numbers: range) -> None:
        self.tally: Counter[str] = Counter()
        self._authority, self._coordinators = Authority.load(deployment.authority), deployment.of_role("coordinator")
        self._due = [(0.0, number) for number in numbers]
        self._positions: dict[int, int] = {}
        self._dialling = asyncio.Semaphore(DIALLING)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                while not self._due or self._due[0][0] > time.monotonic():
                    await asyncio.sleep(0.01)
                await self._dialling.acquire()
                tasks.create_task(self._call(heapq.heappop(self._due)[1]))

    def overdue(self) -> int:
        now = time.monotonic()
        return sum(at < now - 1 for at, _ in self._due)

    async def _call(self, number: int) -> None:
        coordinator = self._coordinators[hash((number,)) % len(self._coordinators)].address
        device = Trusting(self._authority.issue("device", device_name(number)), coordinator)
        try:
            if number in self._positions:
                await device.connect()
            else:
                await device.insist([coordinator], calls.HELLO, pb.HelloRequest())
                self._positions[number] = 0
        finally:
            self._dialling.release()
        self.tally["connections"] += 1
        while (away_s := await self._check_in(device, number)) is not None and away_s <= KEEP_LINE_S:
            await asyncio.sleep(away_s)
        device.hang_up()
        if away_s is not None:
            heapq.heappush(self._due, (time.monotonic() + away_s, number))

    async def _check_in(self, device: Light, number: int) -> float | None:
        """How long until the next, if there is to be one."""
        request = check_in(1, EXAMPLES, self._positions[number], cluster=CLUSTERS[number % len(CLUSTERS)])
        reply = await device.insist([device.coordinator], calls.CHECK_IN, request)
        self.tally.update(["check_ins", answer := reply.WhichOneof("answer")])
        if answer == "ticket":
            self._positions[number] += EXAMPLES // LEGS
            return leg_s(pb.Ticket.FromString(reply.ticket.body).leg) + 10
        if answer == "position":
            self._positions[number] = reply.position
        return None if answer == "finished" else reply.call_again_s


async def main(file: str, first: int, devices: int, stride: int) -> None:
    """Begins at the first line of its input, and answers each later one with its tally."""
    callers = Callers(Deployment.load(Path(file)), range(first, devices, stride))
    for _ in range(1000):
        check_in()  # makes the fingerprints beforehand
    gc.freeze()
    gc.set_threshold(200_000)
    print("ready", flush=True)
    sys.stdin.readline()
    calling = asyncio.create_task(callers.run())
    while await asyncio.to_thread(sys.stdin.readline) and not calling.done():
        print(json.dumps(callers.tally | Counter(overdue=callers.overdue(), clients_cpu_s=round(time.process_time()))))
        sys.stdout.flush()
    calling.result()


if __name__ == "__main__":
    uvloop.run(main(sys.argv[1], *map(int, sys.argv[2:])))
