"""The CPU that a server spends on a call that does nothing, and on a handshake, and its memory for a connection.

python -m benchmarks.speed.answering
"""

import asyncio
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import uvloop

from fleettune.lab.emulator.sizing import free_ports
from fleettune.model.heap import keep_freed_memory
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.serving import Limits, serving

CALLERS, CONNECTIONS = 8, 800
CALLS_OF_SIZE = {100: 6000, 20_000: 4000, 350_000: 800, 2_700_000: 160}


async def echo(address: str, keys: str) -> None:
    async def forward(_: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        return pb.ForwardReply(hidden=request.hidden)

    keep_freed_memory()
    own = Authority.load(Path(keys)).issue("split", "split")
    async with serving(address, own, {calls.FORWARD: forward}, Limits(1 << 24, 600, 2 * CONNECTIONS, 600)):
        print(flush=True)
        await asyncio.Future()


def measure(authority: Authority, address: str, server: psutil.Process) -> dict[str, float]:
    links = [GrpcLink(authority.issue("device", f"d{number}")) for number in range(CONNECTIONS)]

    def calling(size: int, times: int) -> Callable[[GrpcLink], object]:
        request = pb.ForwardRequest(hidden=bytes(size))
        return lambda link: [len(link.call(address, calls.FORWARD, request, 600).hidden) for _ in range(times)]

    def cpu_ms(callers: list[GrpcLink], size: int, times: int) -> float:
        before = sum(server.cpu_times()[:2])
        with ThreadPoolExecutor(CALLERS) as threads:
            list(threads.map(calling(size, times), callers))
        return round(1000 * (sum(server.cpu_times()[:2]) - before) / (len(callers) * times), 3)

    at_rest = server.memory_info().rss
    figures = {"ms_a_handshake_and_call": cpu_ms(links, 100, 1)}
    figures["kb_a_connection"] = round((server.memory_info().rss - at_rest) / CONNECTIONS / 1024)
    return figures | {f"ms_at_{size}": cpu_ms(links[:CALLERS], size, n // CALLERS) for size, n in CALLS_OF_SIZE.items()}


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, free_ports() as port:
        authority, address = Authority.create(Path(folder) / "keys"), f"127.0.0.1:{port}"
        command = [sys.executable, "-m", "benchmarks.speed.answering", address, f"{folder}/keys"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
            try:
                assert server.stdout and server.stdout.readline(), "the server did not start"
                print(json.dumps(measure(authority, address, psutil.Process(server.pid))))
            finally:
                server.kill()


if __name__ == "__main__":
    uvloop.run(echo(*sys.argv[1:])) if sys.argv[1:] else main()
